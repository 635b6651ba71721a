package follow

import (
	"fmt"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/internal/testkit/bubble"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A liar knows which accounts come to it. Its friend uses others, and sends what honest validators do not carry:
// cancels that end nothing, or orders beyond an allowance that it has spent with them directly.
// Once the honest upstreams are shunned for that, the liar drops every order.
func TestALiarCannotKeepTheOrdersByHavingHonestUpstreamsShunned(t *testing.T) {
	for name, bait := range map[string]envelope.Action{"cancels": cancelAll, "orders": placement} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				f, _ := trackedCancel(t, 3, nil)
				f.Took(unit.TimeOf(time.Now()), []*envelope.Envelope{parcelOf(1, cancelAll).Envelope})
				liar, honest := f.ups.all[0], f.ups.all[1:]
				nonce := unit.ID(10)
				step := func(carried ...*envelope.Envelope) {
					time.Sleep(2 * sampleEvery) // so that every envelope is a sample
					f.Took(unit.TimeOf(time.Now()), carried)
					answerQueued(f, nil)
				}
				sendBait := func() {
					for _, u := range honest {
						nonce++
						if u.standing() > shunned {
							f.tracker.sent(u, []*parcel{parcelOf(nonce, bait)}, verdicts{nil}, time.Now())
						}
					}
				}
				liarHasAll := func() bool { return !f.ups.hasOther(liar) }
				for i := 0; i < 100 && !liarHasAll(); i++ {
					sendBait()
					step()
				}

				var hadAllFor time.Duration
				for i := range 300 {
					if liarHasAll() {
						hadAllFor += 2 * sampleEvery
					}
					sendBait()
					order := &parcel{Envelope: testkit.Sign(testkit.Key(fmt.Sprint("trader", i)), 1, placement)}
					f.route([]*parcel{order})
					if swallowed := f.queues[liar.index].takeAll(); len(swallowed) > 0 {
						f.tracker.sent(liar, swallowed, verdicts{nil}, time.Now())
						step()
					} else {
						answerQueued(f, nil)
						step(order.Envelope)
					}
				}
				if hadAllFor > 5*time.Second {
					t.Errorf("the liar has dropped every order, and was still given all of them for %v of a minute", hadAllFor)
				}
			})
		})
	}
}

func TestAnUpstreamThatHasLiedIsNotTakenBackWhenTheOthersLoseOrders(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f, _ := trackedCancel(t, 2, nil)
		liar, honest := f.ups.all[0], f.ups.all[1]
		liar.shun(liarShunned)
		for nonce := range unit.ID(50) {
			time.Sleep(2 * sampleEvery)
			f.tracker.sent(honest, []*parcel{parcelOf(10+nonce, placement)}, verdicts{nil}, time.Now())
			f.Took(unit.TimeOf(time.Now()), nil)
		}
		if liar.standing() != shunned || honest.standing() != good {
			t.Errorf("the liar's standing is %v, and the other's %v", liar.standing(), honest.standing())
		}
	})
}

// The liar's time of being shunned is over, but all that is known of it is that it drops orders.
func TestAnUpstreamThatLosesOrdersDoesNotHaveAnotherShunnedForItsCancels(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f, _ := trackedCancel(t, 2, nil)
		liar, honest := f.ups.all[0], f.ups.all[1]
		f.Took(unit.TimeOf(time.Now()), []*envelope.Envelope{parcelOf(1, cancelAll).Envelope})
		nonce := unit.ID(10)
		lose := func(u *upstream, action envelope.Action) {
			for range 30 {
				time.Sleep(2 * sampleEvery)
				nonce++
				f.tracker.sent(u, []*parcel{parcelOf(nonce, action)}, verdicts{nil}, time.Now())
				f.Took(unit.TimeOf(time.Now()), nil)
				answerQueued(f, nil)
			}
		}
		lose(liar, placement)
		time.Sleep(2 * lostAfter.Duration())
		f.Took(unit.TimeOf(time.Now()), nil)
		if liar.standing() != shunned {
			t.Fatal("the liar was not shunned")
		}
		time.Sleep(loserShunned)
		lose(honest, cancelAll)
		if honest.standing() != good {
			t.Error("the honest upstream is shunned, so the liar has every order again")
		}
	})
}
