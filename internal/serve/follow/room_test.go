package follow

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/orders/gate"
	"github.com/halyard-exchange/halyard/internal/testkit/bubble"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// idleForwarder has two upstreams, and tracks nothing.
func idleForwarder(t *testing.T) *Forwarder {
	f, cancel := trackedCancel(t, 2, nil)
	f.Took(unit.TimeOf(time.Now()), []*envelope.Envelope{cancel.Envelope})
	return f
}

// isCalledReceived has an upstream give a parcel a verdict, and reports what the trader is then told.
func isCalledReceived(t *testing.T, f *Forwarder, upstream int, p *parcel, verdict error) bool {
	f.tracker.sent(f.ups.all[upstream], []*parcel{p}, verdicts{verdict}, time.Now())
	p.settle(verdict)
	if p.verdict != nil && !errors.Is(p.verdict, gate.ErrInDoubt) {
		t.Fatalf("an envelope that an upstream has is refused: %v", p.verdict)
	}
	return p.verdict == nil
}

// fillShare has the first upstream receive orders like one until the observer has no room. It returns the nonces that were called received.
func fillShare(t *testing.T, f *Forwarder, like *parcel, accounts int, verdict error) map[unit.ID]bool {
	received := map[unit.ID]bool{}
	for i := 0; ; i++ {
		p := copyOf(like, i%accounts, i)
		if !isCalledReceived(t, f, 0, p, verdict) {
			return received
		}
		received[p.Nonce] = true
		if len(received) > 4*maxTracked {
			t.Fatal("every order is called received, however many are waiting")
		}
	}
}

// Bug 226. So many orders do not fit in the second upstream's queue at once.
func TestEveryOrderThatACrowdedObserverCalledReceivedIsSentAgain(t *testing.T) {
	for name, like := range map[string]*parcel{"orders": parcelOf(2, placement), "replacements": replacement()} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				f := idleForwarder(t)
				like.Raw = make([]byte, 4096)
				owed := fillShare(t, f, like, 1000, nil)
				if len(owed)*len(like.Raw) < 2*maxWaitingBytes {
					t.Fatalf("only %d were called received", len(owed))
				}
				time.Sleep(12 * time.Second)
				f.Took(unit.TimeOf(time.Now()), nil)
				f.ups.all[0].setTrouble(errBehind)
				for range 15 {
					f.route(f.tracker.sweep(time.Now()))
					for _, p := range f.queues[1].takeAll() {
						f.tracker.sent(f.ups.all[1], []*parcel{p}, verdicts{nil}, time.Now())
						if isWhole(p) {
							delete(owed, p.Nonce)
						}
					}
					time.Sleep(time.Second)
					f.Took(unit.TimeOf(time.Now()), nil)
				}
				if len(owed) > 0 {
					t.Errorf("%d that were called received are lost", len(owed))
				}
			})
		})
	}
}

func TestNoOneSenderTakesTheRoomOfTheOthers(t *testing.T) {
	// The most that docs/operating/observers.md has one observer carry in a second, were it all orders.
	const busySecond, traders = 42_000, 7000
	replayed := refusal.Errorf(refusal.Replayed, "it has it")
	for name, c := range map[string]struct {
		accounts, bytes int
		verdict         error
		othersUse       int // the upstream
		othersSend      int
	}{
		"one account":                   {1, 100, nil, 0, busySecond},
		"one account's large envelopes": {1, 32 << 10, nil, 0, busySecond},
		"replays of everyone's orders":  {traders, 100, replayed, 0, busySecond},
		"an upstream that drops orders": {traders, 100, nil, 1, 3 * busySecond / 4},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				f := idleForwarder(t)
				flood := parcelOf(2, placement)
				flood.Raw = make([]byte, c.bytes)
				fillShare(t, f, flood, c.accounts, c.verdict)
				order := parcelOf(1<<30, placement)
				for i := range c.othersSend {
					if !isCalledReceived(t, f, c.othersUse, copyOf(order, 1+i%traders, i), nil) {
						t.Fatalf("the others have room for only %d orders", i)
					}
				}
			})
		})
	}
}

func TestAnUpstreamThatHasFilledItsShareIsStillShunnedForLosingOrders(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := idleForwarder(t)
		order := parcelOf(2, placement)
		order.Raw = make([]byte, 32<<10)
		crowd(f, order, 2*maxTrackedBytes/len(order.Raw))
		for i := range 2 * manyLost {
			time.Sleep(2 * sampleEvery)
			if isCalledReceived(t, f, 0, copyOf(order, i, 1<<30), nil) {
				t.Fatal("the upstream's share is not full")
			}
		}
		time.Sleep(2 * lostAfter.Duration())
		f.Took(unit.TimeOf(time.Now()), nil)
		if f.ups.all[0].standing() > shunned {
			t.Error("the upstream has lost every order, and is not shunned")
		}
	})
}

func TestAnOrderIsOfferedAgainToAnUpstreamThatHadNoRoomForIt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := strand(t, parcelOf(2, placement), time.Second)
		f.ups.all[0].setTrouble(errBehind)
		f.route(f.tracker.sweep(time.Now()))
		answerQueued(f, refusal.Errorf(refusal.Overloaded, "no room"))
		passCuts(f, 10)
		if asked := answerQueued(f, nil); !slices.Equal(asked, []int{1}) {
			t.Errorf("the order is sent to %v", asked)
		}
	})
}

func TestAnOrderOutlastsBlocksThatTheObserverPassesOver(t *testing.T) {
	for name, passOver := range map[string]func(*Forwarder) *Forwarder{
		"its book skips": func(f *Forwarder) *Forwarder {
			f.Skipped()
			return f
		},
		"its ledger jumps": func(before *Forwarder) *Forwarder {
			after := NewForwarder(before.ups)
			after.Inherit(before)
			return after
		},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				f := passOver(strand(t, parcelOf(2, placement), time.Second))
				f.ups.all[0].setTrouble(errBehind)
				f.route(f.tracker.sweep(time.Now()))
				if asked := answerQueued(f, nil); !slices.Equal(asked, []int{1}) {
					t.Errorf("the order is sent to %v", asked)
				}
			})
		})
	}
}
