package health

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/orders/feed"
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

func TestAFailingSourceAndAWrongClockShowInWordsProbesAndMetrics(t *testing.T) {
	r := Report{Started: true, Ledger: Ledger{Voting: true, Current: true}, Book: Book{Held: true}}
	r.Prices = &feed.Summary{
		Sources: []feed.SourceSummary{{Name: "kraken", Markets: 1}, {Name: "okx", Trouble: "it answered 451"}},
		Markets: []feed.MarketSummary{{Name: "BTC", Agreeing: 1}},
	}
	require.Empty(t, r.WhyNotReady(), "it serves traders as well with no prices")
	r.Machine.ClockIsWrong = true
	get := func(path string) string {
		w := httptest.NewRecorder()
		Handler(func() Report { return r }, http.NotFoundHandler()).ServeHTTP(w, httptest.NewRequest(http.MethodGet, path, nil))
		return fmt.Sprint(w.Code, " ", w.Body)
	}
	require.Contains(t, get("/readyz"), "503 not ready: its clock")
	for _, want := range []string{"reports 0 of 1 markets, and 1 of its 2 sources work", "okx is failing: it answered 451", "no price for BTC", "its clock"} {
		require.Contains(t, r.String(), want)
	}
	for _, want := range []string{`price_source_up{source="okx"} 0`, `price_source_up{source="kraken"} 1`, `price_sources_agreeing{market="BTC"} 1`, "unpriced_markets 1", "clock_wrong 1"} {
		require.Contains(t, get("/metrics"), "\nhalyard_"+want+"\n")
	}
}
