package ledger

import (
	"github.com/halyard-exchange/halyard/internal/core/prefetch"
	"github.com/halyard-exchange/halyard/internal/core/wide"
)

// This file gives back what the pools of a settlement collected and did not need.
//
// A payer that has itself collected money would then have a surplus. So a refund follows a path of latest
// payments, until it reaches the fund or a pool that has collected nothing, and lowers every payment
// on the way alike. A path may instead run into a ring of pools that pay each other. Lowering the ring's payments
// alike changes nobody's equity, and ends one of them, after which the path goes on another way.
//
// Anyone can arrange a path as long as they have pools, and a refund for each pool on it. To walk every
// path would take minutes, so the latest payments are kept as the edges of a forest: see forest.go.

// refundSurpluses goes through the pools in the order of their turns.
func refundSurpluses(turns []*plannedPool) {
	for i, paid := range turns {
		prefetch.Of(turns[min(i+2*tradersAhead, len(turns)-1)])
		prefetch.Line(turns[min(i+tradersAhead, len(turns)-1)].latest)
		for paid.equity.Positive() && paid.hasCollected() {
			paid.refundSome()
		}
	}
	for _, paid := range turns {
		if paid.isLinked {
			paid.unlink()
		}
	}
}

// refundSome makes the pool's path longer, or lowers a ring at its end, or else lowers the path itself.
func (p *plannedPool) refundSome() {
	if latest := p.latest; !p.isLinked && !latest.payer.hasCollected() { // Most paths have one payment, and need no tree.
		refund := wide.Min(p.equity, *latest.amount)
		p.equity, latest.payer.equity, *latest.amount = p.equity.Sub(refund), latest.payer.equity.Add(refund), latest.amount.Sub(refund)
		return
	}
	end := p.node().root().pool
	if !end.hasCollected() {
		refund := wide.Min(p.equity, p.node().leastOnPath())
		p.equity = p.equity.Sub(refund)
		end.equity = end.equity.Add(refund)
		p.lowerPath(refund)
		return
	}
	latest := end.latest
	closesRing := latest.payer.node().root().pool == end
	if !closesRing {
		end.node().link(latest.payer.node(), *latest.amount)
		end.isLinked = true
		return
	}
	smallest := wide.Min(*latest.amount, latest.payer.node().leastOnPath())
	*latest.amount = latest.amount.Sub(smallest)
	latest.payer.lowerPath(smallest)
}

// lowerPath lowers every payment on the pool's path, and takes those that this ends out of the forest.
func (p *plannedPool) lowerPath(by wide.Int) {
	p.node().lowerPath(by)
	for !p.node().leastOnPath().Positive() {
		p.node().lastLeastOnPath().pool.unlink()
	}
}

// unlink takes the pool's latest payment out of the forest, and writes what is left of it to its handover.
func (p *plannedPool) unlink() {
	*p.latest.amount = p.node().cut()
	p.isLinked = false
}

// hasCollected reports whether any payment to the pool is left. It drops the latest ones that are zero.
func (p *plannedPool) hasCollected() bool {
	for p.latest != nil && !p.latest.amount.Positive() {
		p.latest = p.latest.earlier
	}
	return p.latest != nil
}

func (p *plannedPool) node() *treeNode {
	if p.inTree == nil {
		p.inTree = new(newRoot(p))
	}
	return p.inTree
}
