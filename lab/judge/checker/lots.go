package checker

// This file checks the order of different accounts within a block. Lots decide it, so no one block
// can be called wrong. But a validator that backdates its batches must not win more often than chance allows.

import (
	"math"
	"slices"

	"github.com/halyard-exchange/halyard/lab/workload"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// unbelievable is the chance under which a run of wins is taken for no luck.
const unbelievable = 1e-6

// lots counts the blocks in which a backdating liar's client and an honest validator's both took
// liquidity, and those in which the liar's went first.
type lots struct {
	contests, liarsWon int
	previous           unit.Time // the time of the last block that was not empty
}

// noteLots counts a block's contest, if it has one. The models must hold the block's orders.
func (r *replay) noteLots(b *contents) {
	previous := r.lots.previous
	r.lots.previous = b.Header.Time
	if !r.stampsAreFalse(b.Header.Time) {
		return
	}
	var takers []*order
	for _, f := range b.fills {
		if !f.HasBothOrders() {
			continue
		}
		if o := r.trader(f.Taker.Account).order(f.Taker.Order); o != nil && !o.hasTrigger() {
			takers = append(takers, o)
		}
	}
	r.lots.note(takers, r.liar, previous)
}

// note holds the liars' newest taker against the honest validators' oldest. Both are chosen without
// regard to their places, so each is first half of the time. Takers are in the order of their fills.
func (l *lots) note(takers []*order, liar []bool, previousBlock unit.Time) {
	lying, honest := -1, -1
	for i, o := range takers {
		switch {
		case liar[o.sentTo] && (lying < 0 || o.id > takers[lying].id):
			lying = i
		case !liar[o.sentTo] && (honest < 0 || o.id < takers[honest].id):
			honest = i
		}
	}
	if lying < 0 || honest < 0 {
		return
	}
	// A backdated batch is in a block's first slot, so it is rightly ahead of orders that came much later.
	inFirstSlot := takers[honest].id.Time() <= previousBlock
	if !inFirstSlot || takers[lying].id < takers[honest].id {
		return
	}
	l.contests++
	if lying < honest {
		l.liarsWon++
	}
}

func (c *checker) stampsAreFalse(at unit.Time) bool {
	elapsed := (at - c.Zero).Duration()
	return slices.ContainsFunc(c.Workload.Faults, func(f workload.Fault) bool {
		return f.At <= elapsed && elapsed < f.End() && slices.Contains(f.Behaviours, workload.FalseStamps)
	})
}

// check judges the whole run, whose last height is h.
func (l *lots) check(v *Verdict, h unit.Height) {
	if l.contests == 0 {
		return
	}
	if chanceOfHeads(l.contests, l.contests) >= unbelievable {
		v.note("the order within a block is unchecked: false stamps met only %d older orders", l.contests)
		return
	}
	v.expect(Priority, chanceOfHeads(l.liarsWon, l.contests) >= unbelievable, h,
		"with false stamps, a newer order went before an older one in %d blocks of %d", l.liarsWon, l.contests)
	v.measured("with false stamps, a newer order went before an older one in %d blocks of %d", l.liarsWon, l.contests)
}

// chanceOfHeads is the chance that a fair coin shows heads at least so often.
func chanceOfHeads(heads, tosses int) (chance float64) {
	logFactorial := func(n int) float64 {
		value, _ := math.Lgamma(float64(n + 1))
		return value
	}
	for k := heads; k <= tosses; k++ {
		chance += math.Exp(logFactorial(tosses) - logFactorial(k) - logFactorial(tosses-k) - float64(tosses)*math.Ln2)
	}
	return chance
}
