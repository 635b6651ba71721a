package floor

// This file follows hashes back from a claim. Nearly every claim lies on this validator's own chain, and takes no walk.

import (
	"cmp"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// markEvery is how far apart the batches are at which paths remembers its answers.
const markEvery = 16

// A paths finds which batches of a lane lead back to the committed cut. It is good until the store changes.
type paths struct {
	tally  *Tally
	origin unit.Validator
	chain  *chain
	beyond []*lane.Batch      // as much of the store's branch after the chain as has been asked for
	marked map[unit.Hash]bool // so that a liar's long branch is walked once, however many claim it
}

func (t *Tally) pathsIn(origin unit.Validator) paths {
	return paths{tally: t, origin: origin, chain: &t.chains[origin]}
}

// find is a claimed batch if that is linked, or nil. A brief claim is looked for only on the store's own branch.
func (p *paths) find(claim *Awaited) *lane.Batch {
	switch {
	case !p.isInReach(claim.Tip):
	case claim.IsBrief():
		if b := p.onOwnBranch(claim.Tip.Number); b != nil && claim.Is(b) {
			return b
		}
	case p.leadsBack(claim.Tip):
		if b := p.tally.store.At(p.origin, claim.Tip); b != nil {
			return b.Batch
		}
	}
	return nil
}

func (p *paths) onOwnBranch(number uint64) *lane.Batch {
	c := p.chain
	if b := c.at(number); b != nil {
		return b
	}
	end := cmp.Or(c.tipAt(len(c.links)), c.committed)
	for tip := end; uint64(len(p.beyond)) < number-end.Number; {
		if n := len(p.beyond); n > 0 {
			tip = p.beyond[n-1].Tip()
		}
		next := p.tally.store.Child(p.origin, tip)
		if next == nil {
			return nil
		}
		p.beyond = append(p.beyond, next.Batch)
	}
	return p.beyond[number-end.Number-1]
}

func (p *paths) isInReach(tip block.Tip) bool {
	return p.chain.isBeyond(tip) && tip.Number-p.chain.committed.Number <= maxClaimed+maxLead
}

// isLinked reports whether a batch is held, with all between it and the committed cut.
func (p *paths) isLinked(tip block.Tip) bool { return p.isInReach(tip) && p.leadsBack(tip) }

func (p *paths) leadsBack(tip block.Tip) bool {
	switch c := p.chain; {
	case !c.isBeyond(tip):
		return tip == c.committed
	case c.has(tip):
		return true
	}
	parent := p.tally.parentOf(p.origin, tip)
	if tip.Number%markEvery != 0 || parent == (block.Tip{}) {
		return p.leadsBack(parent)
	}
	isLinked, isMarked := p.marked[tip.Hash]
	if !isMarked {
		if p.marked == nil {
			p.marked = map[unit.Hash]bool{}
		}
		isLinked = p.leadsBack(parent)
		p.marked[tip.Hash] = isLinked
	}
	return isLinked
}

// parentOf is zero if the batch is not held.
func (t *Tally) parentOf(origin unit.Validator, tip block.Tip) block.Tip {
	if b := t.store.At(origin, tip); b != nil {
		return b.Parent()
	}
	return block.Tip{}
}

// ancestor is the uncommitted batch with that number which leads to tip, or zero if that cannot be told here.
func (t *Tally) ancestor(origin unit.Validator, tip block.Tip, number uint64) block.Tip {
	c := &t.chains[origin]
	if number <= c.committed.Number {
		return block.Tip{}
	}
	for tip.Number > number {
		if c.has(tip) {
			return c.tipAt(int(number - c.committed.Number))
		}
		tip = t.parentOf(origin, tip)
	}
	return tip
}
