package follow

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/orders/admission"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/internal/testkit/bubble"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// inMemory serves requests with no socket, so that a test can run on the fake clock.
type inMemory struct{ http.Handler }

func (m inMemory) RoundTrip(r *http.Request) (*http.Response, error) {
	recorder := httptest.NewRecorder()
	m.ServeHTTP(recorder, r)
	response := recorder.Result()
	response.ContentLength = int64(recorder.Body.Len())
	return response, nil
}

// forwardCancel has one upstream take a cancel. That upstream answers questions about it with standings.
func forwardCancel(t *testing.T, standings http.HandlerFunc) (*Forwarder, *envelope.Envelope) {
	return forwardAction(t, envelope.Action{Kind: envelope.CancelAll}, standings)
}

func forwardAction(t *testing.T, action envelope.Action, standings http.HandlerFunc) (*Forwarder, *envelope.Envelope) {
	mux := http.NewServeMux()
	mux.Handle("/orders", answerWith(nil))
	mux.Handle("/standings", standings)
	return forwardTo(t, mux, action)
}

func forwardTo(t *testing.T, mux *http.ServeMux, action envelope.Action) (*Forwarder, *envelope.Envelope) {
	addresses := []Address{{HostPort: "upstream.invalid:1"}}
	ups, err := NewUpstreams(testkit.Genesis(1, 1), testkit.Key("observer"), addresses, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	ups.all[0].client = &http.Client{Transport: inMemory{mux}}

	f := NewForwarder(ups)
	go f.Run(t.Context())
	cancel := parcelOf(1, action).Envelope
	require.NoError(t, f.Forward([]*envelope.Envelope{cancel})()[0])
	return f, cancel
}

func TestAnObserverAsksUntilItsUpstreamSaysThatACancelIsAssured(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		answers := make(chan admission.Standing, 3)
		answers <- admission.Pending
		answers <- admission.Pending
		answers <- admission.Assured
		close(answers)
		f, cancel := forwardCancel(t, func(w http.ResponseWriter, _ *http.Request) {
			w.Write((&cancelStandings{<-answers}).Append(nil))
		})
		standing, changed := f.Standing(cancel.Fingerprint)
		require.Equal(t, admission.Pending, standing)
		select {
		case <-changed:
		case <-time.After(admission.AssuranceWait):
			t.Fatal("the cancel is not assured in time for its receipt")
		}
		standing, _ = f.Standing(cancel.Fingerprint)
		require.Equal(t, admission.Assured, standing)
		require.Empty(t, answers, "it was assured before the upstream said so")
	})
}

func TestOnlyABlockAssuresACancelIfTheUpstreamCannotSay(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		asked := make(chan struct{}, 16)
		f, cancel := forwardCancel(t, func(w http.ResponseWriter, r *http.Request) {
			http.NotFound(w, r)
			asked <- struct{}{}
		})
		synctest.Wait()
		require.NotEmpty(t, asked)
		standing, changed := f.Standing(cancel.Fingerprint)
		require.Equal(t, admission.Pending, standing)
		f.Took(1, []*envelope.Envelope{cancel})
		<-changed
		standing, _ = f.Standing(cancel.Fingerprint)
		require.Equal(t, admission.Assured, standing)
	})
}

func TestABlockAssuresAReplacementOnlyIfItTakesItWhole(t *testing.T) {
	for _, reduceOnly := range []bool{false, true} {
		bubble.Test(t, func(t *testing.T) {
			f, e := forwardAction(t, testkit.Place(envelope.Order{Replaces: 7, ReduceOnly: reduceOnly}), http.NotFound)
			f.Took(1, []*envelope.Envelope{e.WithoutPlacements()})
			standing, _ := f.Standing(e.Fingerprint)
			require.Equal(t, admission.Pending, standing)
			f.Took(2, []*envelope.Envelope{e})
			standing, _ = f.Standing(e.Fingerprint)
			require.Equal(t, admission.Assured, standing)
		})
	}
}

func TestABlockDoesNotAssureACancelThatItLeavesUndone(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f, cancel := forwardCancel(t, http.NotFound)
		f.Unheeded([]*envelope.Envelope{cancel})
		f.Took(1, []*envelope.Envelope{cancel})
		standing, _ := f.Standing(cancel.Fingerprint)
		require.Equal(t, admission.Doubtful, standing)
	})
}

func TestAnObserverAsksAboutAPaymentAsAboutACancel(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		payment := envelope.Action{Kind: envelope.Transfer, Account: &envelope.AccountAction{Address: testkit.Address("bo"), Amount: 1}}
		f, e := forwardAction(t, payment, func(w http.ResponseWriter, _ *http.Request) {
			w.Write((&cancelStandings{admission.Assured}).Append(nil))
		})
		time.Sleep(standingsWait)
		standing, _ := f.Standing(e.Fingerprint)
		require.Equal(t, admission.Assured, standing)
	})
}

// Bug 4020.
func TestAnObserverAsksAboutAnOrderThatWaitsAtItsUpstream(t *testing.T) {
	for said, want := range map[admission.Standing]admission.Standing{admission.Assured: admission.Assured, admission.Doubtful: admission.Pending} {
		bubble.Test(t, func(t *testing.T) {
			mux := http.NewServeMux()
			mux.Handle("/orders", answerWith(admission.ErrWaiting))
			mux.HandleFunc("/entries", func(w http.ResponseWriter, _ *http.Request) {
				time.Sleep(standingsWait)
				w.Write((&cancelStandings{said}).Append(nil))
			})
			f, order := forwardTo(t, mux, testkit.Place(envelope.Order{}))
			entry, _ := f.Entry(order.Fingerprint)
			require.Equal(t, admission.Pending, entry)
			time.Sleep(2 * standingsWait)
			entry, _ = f.Entry(order.Fingerprint)
			require.Equal(t, want, entry)
		})
	}
}

func TestAnEarlierObserverTakesAWaitingOrderForReceived(t *testing.T) {
	all := make(verdicts, maxFlaggedOrders+1)
	for i := range all {
		all[i] = admission.ErrWaiting
	}
	encoded := all.Append(nil)
	read, err := wire.DecodeMessage[verdicts](encoded)
	require.NoError(t, err)
	require.True(t, isWaiting((*read)[maxFlaggedOrders-1]))
	require.False(t, hasIt((*read)[maxFlaggedOrders]), "there is no flag for it")

	earlier, err := wire.DecodeMessage[verdicts](encoded[:len(encoded)-wire.MaxGrowth])
	require.NoError(t, err)
	require.NoError(t, (*earlier)[0])
}
