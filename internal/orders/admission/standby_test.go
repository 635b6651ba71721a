package admission

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// backup makes an envelope of account 1 that its sender has flagged.
func (r *rig) backup(actions ...envelope.Action) *envelope.Envelope {
	e := r.envelope(1, actions...)
	e.IsBackup = true
	return e
}

// newRoomyRig is a rig whose network has room, and has just been heard.
func newRoomyRig(t *testing.T) *rig {
	r := newRig(t)
	r.total = 60 * rate
	r.wait(tick)
	r.Heard(1, r.now, nil, r.now)
	return r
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
		r := newRoomyRig(t)
		e := r.backup(place)
		if err := r.offer(e); err != nil || r.hasCarried(e) {
			t.Fatalf("a backup got %v, and was carried: %t", err, r.hasCarried(e))
		}
		if r.wait(100 * unit.Millisecond); c.carries {
			r.hear(e)
		}
		if r.wait(500 * unit.Millisecond); c.committed {
			r.Committed([]*envelope.Envelope{e})
		}
		if r.wait(300 * unit.Millisecond); r.hasCarried(e) == c.committed {
			t.Errorf("the other lane %s; this one carried it: %t", c.other, r.hasCarried(e))
		}
	}
}

func TestACancelIsNeverHeldForAnotherLane(t *testing.T) {
	for name, prepare := range map[string]func(*rig, *envelope.Envelope){
		"all is well":                        func(*rig, *envelope.Envelope) {},
		"the other lane pretends to be slow": func(r *rig, _ *envelope.Envelope) { r.Heard(1, r.now-3600*unit.Second, nil, r.now) },
		"the book cannot follow the blocks": func(r *rig, _ *envelope.Envelope) {
			r.halted = true
			r.wait(2 * unit.Second)
		},
		"another lane has shown it": (*rig).hear,
		"blocks are cancel-only":    func(r *rig, _ *envelope.Envelope) { r.terms.CancelOnly = true },
	} {
		for _, actions := range [][]envelope.Action{{cancel(7)}, {cancel(7), place}} {
			r := newRoomyRig(t)
			r.rest(1, 7)
			e := r.backup(actions...)
			prepare(r, e)
			if verdict := r.offer(e); !r.hasCarried(e) {
				t.Errorf("%s: an envelope of %d actions got %v, and was not carried at once", name, len(actions), verdict)
			}
		}
	}
}

func TestALaneThatPretendsToBeSlowCannotHoldAnOrderForLong(t *testing.T) {
	for honestLanes, longest := range map[unit.Validator]unit.Time{0: commitWait, 2: hearWait} {
		r := newRoomyRig(t)
		e := r.backup(place)
		_ = r.offer(e)
		for range (longest + 2*tick) / tick {
			r.Heard(1, r.now-3600*unit.Second, nil, r.now)
			for lane := range honestLanes {
				r.Heard(2+lane, r.now, nil, r.now)
			}
			r.wait(tick)
		}
		if !r.hasCarried(e) {
			t.Errorf("with %d honest lanes, the order is still held after %v", honestLanes, longest)
		}
	}
}

func TestALiarCannotMakeAValidatorStandByByEchoingIt(t *testing.T) {
	r := newRoomyRig(t)
	for range 120 * unit.Second / tick {
		r.wait(tick)
		for _, action := range []envelope.Action{cancel(7), place} {
			e := r.envelope(1, action)
			if r.offer(e) != nil || !r.hasCarried(e) {
				t.Fatal("the account's envelope was held back")
			}
			r.hear(e)
		}
		r.carried = nil
	}
}

// Three validators get every envelope at the same moment, two of them as a backup. Half way through,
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
		for _, r := range rigs {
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
				from := random.IntN(accounts)
				e := rigs[0].envelope(from, place)
				for i, r := range rigs {
					flagged := *e
					flagged.IsBackup = i != from%len(rigs)
					_ = r.offer(&flagged)
				}
				if counts {
					sent++
				}
			}
			for i, r := range rigs {
				sealed := batch{unit.Validator(i), now, r.carried}
				unheard = append(unheard, sealed)
				uncommitted = append(uncommitted, sealed)
				if counts {
					carried += len(r.carried)
				}
				r.carried = nil
			}
			cutTime := now - delay - 500*unit.Millisecond
			for i, r := range rigs {
				for _, b := range unheard {
					if b.stamp <= now-delay && b.origin != unit.Validator(i) {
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
