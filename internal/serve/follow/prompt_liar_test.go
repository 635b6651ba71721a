package follow

import (
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/internal/testkit/bubble"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// In a short overload every honest upstream answers late. A liar does no work, and so is prompt.
// It then has all the orders, and drops them.
func TestALiarThatAloneIsPromptCannotKeepTheOrdersOrTheBlocks(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f, _ := trackedCancel(t, 3, nil)
		liar, honest := f.ups.all[0], f.ups.all[1:]
		for _, u := range f.ups.all {
			u.roundTrip.Store(int64(time.Millisecond))
		}
		for range 4 {
			time.Sleep(900 * time.Millisecond)
			for _, u := range honest {
				f.ups.noteOrdersTook(u, 900*time.Millisecond)
			}
		}
		if !f.ups.hasOther(liar) {
			t.Error("the observer would stay with the liar, however late its blocks came")
		}

		var lastSwallowed time.Duration
		began := time.Now()
		for nonce := range unit.ID(100) {
			time.Sleep(250 * time.Millisecond)
			f.route([]*parcel{{Envelope: testkit.Sign(testkit.Key("ana"), 10+nonce, placement)}})
			for _, p := range f.queues[liar.index].takeAll() {
				f.tracker.sent(liar, []*parcel{p}, verdicts{nil}, time.Now())
				if !p.HasCancel() {
					lastSwallowed = time.Since(began)
				}
			}
			f.Took(unit.TimeOf(time.Now()), nil)
		}
		if lastSwallowed > 5*time.Second {
			t.Errorf("the liar has dropped every order for %v, and is still given them", lastSwallowed)
		}
	})
}
