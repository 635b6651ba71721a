package follow

import (
	"bytes"
	"io"
	"log/slog"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/internal/testkit/bubble"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// An orderTaker is an upstream that receives one envelope in each call, after the next of its delays.
type orderTaker struct {
	delays []time.Duration
	calls  int
}

func (o *orderTaker) RoundTrip(r *http.Request) (*http.Response, error) {
	o.calls++
	if err := watch.Sleep(r.Context(), o.delays[o.calls%len(o.delays)]); err != nil {
		return nil, err
	}
	answer := new(verdicts{nil}).Append(nil)
	return &http.Response{StatusCode: http.StatusOK, ContentLength: int64(len(answer)), Body: io.NopCloser(bytes.NewReader(answer))}, nil
}

func TestAnUpstreamThatIsSlowWithOrdersIsShunnedIfAnotherIsNot(t *testing.T) {
	const prompt, justInTime = 10 * time.Millisecond, ordersWait - time.Millisecond
	for name, c := range map[string]struct {
		first, second []time.Duration
		wantShunned   bool
	}{
		"it answers at the last moment":  {[]time.Duration{justInTime}, []time.Duration{prompt}, true},
		"it does so at every third call": {[]time.Duration{justInTime, prompt, prompt}, []time.Duration{prompt}, true},
		"it is up, and never answers":    {[]time.Duration{time.Hour}, []time.Duration{prompt}, true},
		"it is a little slow":            {[]time.Duration{200 * time.Millisecond}, []time.Duration{prompt}, false},
		"both are overloaded":            {[]time.Duration{justInTime}, []time.Duration{800 * time.Millisecond}, false},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				addresses := []Address{{HostPort: "first:1"}, {HostPort: "second:1"}}
				ups, err := NewUpstreams(testkit.Genesis(1, 1), testkit.Key("observer"), addresses, slog.New(slog.DiscardHandler))
				if err != nil {
					t.Fatal(err)
				}
				for i, delays := range [][]time.Duration{c.first, c.second} {
					ups.all[i].client = &http.Client{Transport: &orderTaker{delays: delays}}
					ups.all[i].roundTrip.Store(int64(prompt))
					ups.all[i].setTrouble(nil)
				}
				f := NewForwarder(ups)
				go f.Run(t.Context())

				// Each upstream has a trader, whose order goes to no other.
				for i := range ups.all {
					go func() {
						for nonce := unit.ID(1); t.Context().Err() == nil; nonce++ {
							ups.all[i].setTrouble(nil) // as its next status would
							p := &parcel{Envelope: testkit.Sign(testkit.Key("ana"), 2*nonce+unit.ID(i), placement), done: new(sync.WaitGroup)}
							p.avoid = []*upstream{ups.all[1-i]}
							p.done.Add(1)
							f.route([]*parcel{p})
							p.done.Wait()
						}
					}()
				}
				time.Sleep(8*time.Second + time.Millisecond/2) // between two calls' ends
				if got := ups.all[0].standing() <= slow; got != c.wantShunned {
					t.Errorf("after 8 s, the first upstream's being shunned is %v", got)
				}
				if ups.all[1].standing() != good {
					t.Error("the second upstream is shunned")
				}
			})
		})
	}
}
