package archive

// This file serves a devnet that keeps fewer blocks than steps. A copy of the book is checked against the records of all
// blocks since its anchor. So such an archive keeps a spare of each record for as long as its step, for its peers alone.

import (
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// spareBlocks is how many of the newest blocks have a spare at least, if any has.
func (a *Archive) spareBlocks() unit.Height { return unit.Height(KeptSteps * a.pace) }

// KeepAfter has the blocks above a height fetched and kept, as far back as peers have spares. It replaces any earlier call.
// The greatest Height asks for no more than Options.KeepBlocks.
func (a *Archive) KeepAfter(h unit.Height) { a.keptAfter.Store(&h) }

func (r *Record) putSpare(b *batch) {
	if b.store.keepsSpares && (r.Empty() || r.notes != nil) {
		b.put(numbered(spareSpace, r.Height), recordItem(r.encode(), r.notes))
	}
}

// spare is an item of Records, or nil.
func (a *Archive) spare(h unit.Height) ([]byte, error) {
	return a.ledgerStore.get(numbered(spareSpace, h))
}

// LastExported is LastHeld with the spares.
func (a *Archive) LastExported(part Part, last uint64) (uint64, error) {
	held, err := a.LastHeld(part, last)
	if err != nil || part != Records {
		return held, err
	}
	spare, err := a.ledgerStore.lastIn(spareSpace, last)
	return max(held, spare), err
}

func (a *Archive) blockOrSpare(h unit.Height) (*Record, error) {
	record, err := a.Block(h)
	if err != nil {
		if item, _ := a.spare(h); item != nil { // The archive reports its own damage.
			return DecodeBlock(Records, h, item)
		}
	}
	return record, err
}

func (a *Archive) pruneSpares(b *batch, head unit.Height) {
	if b.store.keepsSpares && head > a.spareBlocks() {
		b.deleteRange([]byte{spareSpace}, numbered(spareSpace, head-a.spareBlocks()))
	}
}
