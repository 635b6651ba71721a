package health

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"
)

func TestWordsProbesAndMetricsAgree(t *testing.T) {
	notVoting := func(l Ledger) func(*Report) { return func(r *Report) { r.Ledger = l } }
	for want, change := range map[string]func(*Report){
		"Witnessing: yes":                  func(*Report) {},
		"it is reading its disk":           func(r *Report) { *r = Report{} },
		"its remote signer is not":         notVoting(Ledger{Current: true, SignerAway: true}),
		"ledger, and has 3 of 9 chunks":    notVoting(Ledger{Proven: 900, Fetched: Progress{3, 9}}),
		"at block 10 of 90, with 80 to go": notVoting(Ledger{Height: 10, Proven: 90}),
		"reaches 12 of its 59 peers":       notVoting(Ledger{AwaitsStatusPoll: true}),
		"before it started: 2 to go":       notVoting(Ledger{Current: true, Height: 10, Proven: 10, SitsOutTo: 12}),
		"it has no order book":             func(r *Report) { r.Book.Held = false },
		"book, and has 5 of 8 chunks":      func(r *Report) { r.Book = Book{Fetched: Progress{5, 8}} },
		"block 91 of 100, with 9 to go":    func(r *Report) { r.Book.Height = 91 },
	} {
		r := Report{
			Started: true, Ledger: Ledger{Voting: true, Current: true, Height: 100}, Book: Book{Held: true, Height: 92},
			Network: Network{Validators: 60, Peers: 12},
		}
		change(&r)
		get := func(path string) *httptest.ResponseRecorder {
			w := httptest.NewRecorder()
			Handler(func() Report { return r }, http.NotFoundHandler()).ServeHTTP(w, httptest.NewRequest(http.MethodGet, path, nil))
			return w
		}
		ready, probe := want == "Witnessing: yes", get("/readyz")
		if !strings.Contains(r.String(), want) {
			t.Errorf("want %q in:\n%s", want, &r)
		}
		if ready != (probe.Code == http.StatusOK) || !ready && !strings.Contains(probe.Body.String(), want) || get("/healthz").Code != http.StatusOK {
			t.Errorf("%s: /readyz gives %d %s", want, probe.Code, probe.Body)
		}
		if metrics := get("/metrics").Body.String(); !strings.Contains(metrics, map[bool]string{true: "\nhalyard_witnessing 1", false: "\nhalyard_witnessing 0"}[ready]) {
			t.Errorf("%s: the metrics are\n%s", want, metrics)
		}
	}
}

func TestAHaltIsSuspectedOnlyOnceBlocksAreMissed(t *testing.T) {
	for age, want := range map[time.Duration]bool{time.Second: false, time.Minute: true} {
		r := Report{Started: true, Ledger: Ledger{Age: age}, Network: Network{QuorumPower: 3, VotingPower: 1}}
		if strings.Contains(r.String(), "may have halted") != want {
			t.Errorf("%v after the start:\n%s", age, &r)
		}
	}
}
