package admission

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// higherLane returns a lane that outranks the rig's for account 1.
func higherLane() unit.Validator {
	lane := unit.Validator(1)
	for !outranks(lane, 0, account(1)) {
		lane++
	}
	return lane
}

func (r *rig) hearHigherLane(e *envelope.Envelope) {
	r.Heard(higherLane(), r.now, []*envelope.Envelope{e}, r.now)
}

// standBy shows the Queue that a higher lane gets account 1's envelopes too.
func (r *rig) standBy() {
	r.total = 60 * rate
	r.wait(tick)
	for range 2 {
		e := r.envelope(1, place)
		_ = r.offer(e)
		r.hearHigherLane(e)
		r.Committed([]*envelope.Envelope{e})
	}
}

func TestAStandbyCarriesOnlyWhatTheOtherLaneFails(t *testing.T) {
	for _, c := range []struct {
		other              string
		carries, committed bool
	}{
		{"carries it, and it commits", true, true},
		{"shows it to this validator, and it never commits", true, false},
		{"drops it", false, false},
	} {
		r := newRig(t)
		r.standBy()
		r.wait(patience)
		e := r.envelope(1, place)
		if err := r.offer(e); err != nil || r.hasCarried(e) {
			t.Fatalf("a copy got %v, and was carried: %t", err, r.hasCarried(e))
		}
		if r.wait(100 * unit.Millisecond); c.carries {
			r.hearHigherLane(e)
		}
		if r.wait(500 * unit.Millisecond); c.committed {
			r.Committed([]*envelope.Envelope{e})
		}
		if r.wait(300 * unit.Millisecond); r.hasCarried(e) == c.committed {
			t.Errorf("the other lane %s; this one carried it: %t", c.other, r.hasCarried(e))
		}
		next := r.envelope(1, place)
		if _ = r.offer(next); r.hasCarried(next) == c.committed {
			t.Errorf("the other lane %s; this one carried the next at once: %t", c.other, r.hasCarried(next))
		}
	}
}

func TestACancelIsNeverHeldForAnotherLane(t *testing.T) {
	for name, prepare := range map[string]func(*rig, *envelope.Envelope){
		"the validator stands by": func(r *rig, _ *envelope.Envelope) { r.standBy() },
		"the other lane pretends to be slow": func(r *rig, _ *envelope.Envelope) {
			r.standBy()
			r.Heard(higherLane(), r.now-3600*unit.Second, nil, r.now)
		},
		"the book cannot follow the blocks": func(r *rig, _ *envelope.Envelope) {
			r.standBy()
			r.halted = true
			r.wait(2 * unit.Second)
		},
		"another lane has shown it": (*rig).hearHigherLane,
		"a trial is due while blocks are cancel-only": func(r *rig, _ *envelope.Envelope) {
			r.terms.CancelOnly = true
			r.rest(1, 8)
			sentToBoth := r.envelope(1, cancel(8))
			_ = r.offer(sentToBoth)
			r.hearHigherLane(sentToBoth)
		},
	} {
		for _, actions := range [][]envelope.Action{{cancel(7)}, {cancel(7), place}} {
			r := newRig(t)
			r.rest(1, 7)
			e := r.envelope(1, actions...)
			prepare(r, e)
			if verdict := r.offer(e); !r.hasCarried(e) {
				t.Errorf("%s: an envelope of %d actions got %v, and was not carried at once", name, len(actions), verdict)
			}
		}
	}
}

func TestALaneThatPretendsToBeSlowCannotHoldAnOrderForLong(t *testing.T) {
	r := newRig(t)
	r.standBy()
	e := r.envelope(1, place)
	_ = r.offer(e)
	for range (commitWait + 2*tick) / tick {
		r.Heard(higherLane(), r.now-3600*unit.Second, nil, r.now)
		r.wait(tick)
	}
	if !r.hasCarried(e) {
		t.Error("blocks have passed the order by, and it is still held")
	}
}

func TestALiarCannotMakeAValidatorStandByByEchoingIt(t *testing.T) {
	r := newRig(t)
	r.total = 60 * rate
	var placements, delayed int
	for range 120 * unit.Second / tick {
		before := len(r.carried)
		r.wait(tick)
		aCancel := r.envelope(1, cancel(7))
		if r.offer(aCancel) != nil || !r.hasCarried(aCancel) {
			t.Fatal("the account's cancel was held back")
		}
		order := r.envelope(1, place)
		_ = r.offer(order)
		placements++
		if !r.hasCarried(order) {
			delayed++
		}
		for _, e := range r.carried[before:] {
			r.hearHigherLane(e)
		}
		r.carried = nil
	}
	if delayed > 10 {
		t.Errorf("%d of %d placements were delayed", delayed, placements)
	}
}

// Three validators get every envelope at the same moment, so none is ever first. Half way through,
// gossip, blocks and books all become slow. Only what is on its way just then may be carried twice.
func TestCopiesAreCarriedOnceHoweverSlowTheNetworkIs(t *testing.T) {
	const accounts, slowAt, end = 40, 10 * unit.Second, 30 * unit.Second
	type batch struct {
		origin    unit.Validator
		stamp     unit.Time
		envelopes []*envelope.Envelope
	}
	for _, slowFromTheStart := range []bool{false, true} {
		rigs := []*rig{newRig(t), newRig(t), newRig(t)}
		for i, r := range rigs {
			r.self = unit.Validator(i)
			r.halted = true // The test makes the blocks.
		}
		random := rand.New(rand.NewPCG(1, 2))
		var unheard, uncommitted []batch
		var sent, carried int
		for elapsed := unit.Time(0); elapsed < end; elapsed += tick {
			now := rigs[0].now
			delay := 100 * unit.Millisecond
			if slowFromTheStart || elapsed > slowAt {
				delay = 1500 * unit.Millisecond
			}
			counts := elapsed > end/2
			for range 10 {
				e := rigs[0].envelope(random.IntN(accounts), place)
				for _, r := range rigs {
					_ = r.offer(e)
				}
				if counts {
					sent++
				}
			}
			for _, r := range rigs {
				sealed := batch{r.self, now, r.carried}
				unheard = append(unheard, sealed)
				uncommitted = append(uncommitted, sealed)
				if counts {
					carried += len(r.carried)
				}
				r.carried = nil
			}
			cutTime := now - delay - 500*unit.Millisecond
			for _, r := range rigs {
				for _, b := range unheard {
					if b.stamp <= now-delay && b.origin != r.self {
						r.Heard(b.origin, b.stamp, b.envelopes, now)
					}
				}
				for _, b := range uncommitted {
					if b.stamp <= cutTime {
						r.Committed(b.envelopes)
					}
				}
				r.SetTerms(Terms{Rate: rate, Total: 60 * rate, CutTime: now})
				r.Reached(cutTime)
				r.wait(tick)
			}
			unheard = slices.DeleteFunc(unheard, func(b batch) bool { return b.stamp <= now-delay })
			uncommitted = slices.DeleteFunc(uncommitted, func(b batch) bool { return b.stamp <= cutTime })
		}
		if carried != sent {
			t.Errorf("slow from the start: %t; %d envelopes were carried for %d sent", slowFromTheStart, carried, sent)
		}
	}
}
