package ledger

import "github.com/halyard-exchange/halyard/internal/core/wide"

// This file gives back what the pools of a settlement collected and did not need.
//
// A payer that has itself collected money would then have a surplus. So a refund follows a path of latest
// payments, until it reaches the fund or a pool that has collected nothing, and lowers every payment
// on the way alike. A path may instead run into a ring of pools that pay each other. Lowering the ring's payments
// alike changes nobody's equity, and ends one of them, after which the path goes on another way.
//
// Anyone can arrange a path as long as they have pools, and a refund for each pool on it. To walk every
// path would take minutes, so the latest payments are kept as the edges of a forest: see forest.go.

// refunds is how far the refunds have got. They go through the pools in the order of their turns.
type refunds struct {
	refunded int // turns
	unlinked int // turns, once all are refunded
	steps    int64
}

// continueRefunds takes one step, and finishes the plan if there is none left.
//
// A handover has two payments, each of which is linked once and ended once. A turn has a handover and takes
// three more steps. So a unit of workToRefund is enough for each step, and finishing takes up what is left.
func (p *planner) continueRefunds() {
	r := &p.refunds
	allowed := workToRefund * int64(len(p.handovers))
	switch {
	case r.refunded < len(p.turns):
		paid := p.turns[r.refunded]
		if paid.equity.Positive() && paid.hasCollected() {
			paid.refundSome()
		} else {
			r.refunded++
		}
	case r.unlinked < len(p.turns):
		if paid := p.turns[r.unlinked]; paid.isLinked {
			paid.unlink()
		}
		r.unlinked++
	default:
		p.work += allowed - r.steps
		p.finished = true
		return
	}
	if r.steps < allowed {
		r.steps++
		p.work++
	}
}

// refundSome makes the pool's path longer, or lowers a ring at its end, or else lowers the path itself.
func (p *plannedPool) refundSome() {
	end := p.node.root().pool
	if !end.hasCollected() {
		refund := wide.Min(p.equity, p.node.leastOnPath())
		p.equity = p.equity.Sub(refund)
		end.equity = end.equity.Add(refund)
		p.lowerPath(refund)
		return
	}
	latest := end.latestPayment()
	closesRing := latest.payer.node.root().pool == end
	if !closesRing {
		end.node.link(&latest.payer.node, *latest.amount)
		end.isLinked = true
		return
	}
	smallest := wide.Min(*latest.amount, latest.payer.node.leastOnPath())
	*latest.amount = latest.amount.Sub(smallest)
	latest.payer.lowerPath(smallest)
}

// lowerPath lowers every payment on the pool's path, and takes those that this ends out of the forest.
func (p *plannedPool) lowerPath(by wide.Int) {
	p.node.lowerPath(by)
	for !p.node.leastOnPath().Positive() {
		p.node.lastLeastOnPath().pool.unlink()
	}
}

// unlink takes the pool's latest payment out of the forest, and writes what is left of it to its handover.
func (p *plannedPool) unlink() {
	*p.latestPayment().amount = p.node.cut()
	p.isLinked = false
}

func (p *plannedPool) latestPayment() payment { return p.collected[len(p.collected)-1] }

// hasCollected reports whether any payment to the pool is left. It drops the latest ones that are zero.
func (p *plannedPool) hasCollected() bool {
	for len(p.collected) > 0 && !p.latestPayment().amount.Positive() {
		p.collected = p.collected[:len(p.collected)-1]
	}
	return len(p.collected) > 0
}
