package follow

import (
	"bytes"
	"io"
	"net/http"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/halyard-exchange/halyard/internal/orders/gate"
	"github.com/halyard-exchange/halyard/internal/testkit/bubble"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// A recorder is an upstream that receives every envelope at once.
type recorder struct {
	mu     sync.Mutex
	nonces []unit.ID
}

func (rec *recorder) RoundTrip(r *http.Request) (*http.Response, error) {
	body, err := io.ReadAll(r.Body)
	if err != nil {
		return nil, err
	}
	lot, err := wire.Decode[orders](body)
	if err != nil {
		return nil, err
	}
	rec.mu.Lock()
	defer rec.mu.Unlock()
	for _, forwarded := range *lot {
		e, err := envelope.Decode(forwarded.Raw)
		if err != nil {
			return nil, err
		}
		rec.nonces = append(rec.nonces, e.Nonce)
	}
	answer := new(make(verdicts, len(*lot))).Append(nil)
	return &http.Response{StatusCode: http.StatusOK, ContentLength: int64(len(answer)), Body: io.NopCloser(bytes.NewReader(answer))}, nil
}

// A socket forwards its next order without waiting for the verdict on the last.
func TestAnAccountsOrdersStayInOrderWhenItsUpstreamFails(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f, _ := trackedCancel(t, 2, nil)
		f.Took(unit.TimeOf(time.Now()), []*envelope.Envelope{parcelOf(1, cancelAll).Envelope})
		silent, spare, received := f.ups.all[0], f.ups.all[1], new(recorder)
		silent.client = &http.Client{Transport: &orderTaker{delays: []time.Duration{time.Hour}}}
		spare.client = &http.Client{Transport: received}
		spare.setTrouble(errUntried)
		go f.Run(t.Context())
		var awaits []func() []error
		forward := func(nonce unit.ID, action envelope.Action) {
			awaits = append(awaits, f.Forward([]*envelope.Envelope{parcelOf(nonce, action).Envelope}))
			synctest.Wait()
		}

		began := time.Now()
		forward(11, placement)
		forward(12, placement)
		spare.setTrouble(nil)
		silent.setTrouble(errBehind)
		forward(13, cancelAll)
		if waited := time.Since(began); waited > 0 {
			t.Errorf("an order for the same upstream, or a cancel, waited for %v", waited)
		}
		forward(14, placement)
		for _, await := range awaits {
			if verdict := await()[0]; verdict != nil {
				t.Error(verdict)
			}
		}
		received.mu.Lock()
		defer received.mu.Unlock()
		if want := []unit.ID{13, 11, 12, 14}; !slices.Equal(received.nonces, want) {
			t.Errorf("the spare received %v, want %v", received.nonces, want)
		}
	})
}

// The orders fill several calls, and none waits for the verdict on the last.
func TestAHealthyConnectionKeepsItsOrder(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f, _ := receivedByFirst(t, 3, 0, placement)
		received := new(recorder)
		for _, u := range f.ups.all {
			u.client = &http.Client{Transport: received}
		}
		go f.Run(t.Context())
		var want []unit.ID
		var awaits []func() []error
		for i := range 3 * gate.MaxEnvelopes {
			nonce := unit.ID(100_000 - i) // Nonces need not rise.
			want = append(want, nonce)
			awaits = append(awaits, f.Forward([]*envelope.Envelope{parcelOf(nonce, placement).Envelope}))
			if i%100 == 0 && i > 2*gate.MaxEnvelopes {
				time.Sleep(ordersGap / 3)
			}
		}
		for _, await := range awaits {
			if verdict := await()[0]; verdict != nil {
				t.Fatal(verdict)
			}
		}
		received.mu.Lock()
		defer received.mu.Unlock()
		if !slices.Equal(received.nonces, want) {
			t.Errorf("the upstreams received %v", received.nonces)
		}
	})
}
