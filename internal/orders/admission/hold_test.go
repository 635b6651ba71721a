package admission

import (
	"testing"

	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A validator that wakes with full sockets can take seconds to read them, and no block commits meanwhile.
func TestAnOrderFromAPauseWaitsWhileCancelsFromItStillCome(t *testing.T) {
	for name, bring := range map[string]func(*rig, *envelope.Envelope){
		"in this lane": func(r *rig, e *envelope.Envelope) { _ = r.offer(e) },
		"in another":   (*rig).hear,
	} {
		for _, cutCommits := range []bool{false, true} {
			r := newRig(t)
			var stuck []*envelope.Envelope
			for maker := range 12 {
				r.rest(100+maker, 7)
			}
			r.HeardQuorum(r.now, r.now)
			r.halted = true
			r.wait(2 * unit.Second)
			for maker := range 12 {
				stuck = append(stuck, r.envelope(100+maker, cancel(7)))
			}
			taker := r.envelope(1, place)
			if err := r.offer(taker); err != nil {
				t.Fatal(err)
			}
			r.wait(tick)
			for i, e := range stuck {
				r.HeardQuorum(r.now, r.now)
				if r.wait(200 * unit.Millisecond); r.hasCarried(taker) {
					t.Fatalf("%s: the order passed cancel %d", name, i)
				}
				bring(r, e)
			}
			// Either the end of those cancels or a later cut ends the wait, so nobody can prolong it with old nonces.
			wait := drainedAfter + tick
			if r.halted = !cutCommits; cutCommits {
				wait = tick
			}
			if r.wait(wait); !r.hasCarried(taker) {
				t.Errorf("%s: the order is still held; a cut has committed: %v", name, cutCommits)
			}
		}
	}
}
