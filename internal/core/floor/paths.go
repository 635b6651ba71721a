package floor

// This file follows hashes back from a claim. Nearly every claim lies on this validator's own chain, and takes no walk.

import (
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
	marked map[unit.Hash]bool // so that a liar's long branch is walked once, however many claim it
}

func (t *Tally) pathsIn(origin unit.Validator) paths {
	return paths{tally: t, origin: origin, chain: &t.chains[origin]}
}

// isLinked reports whether a batch is held, with all between it and the committed cut.
func (p *paths) isLinked(tip block.Tip) bool {
	c := p.chain
	if !c.isBeyond(tip) || tip.Number-c.committed.Number > maxClaimed+maxLead {
		return false
	}
	return p.leadsBack(tip)
}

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
