package gossip

// This file makes falling behind cheap. Signatures are about half of a validator's work, and it
// checks them only so that it can witness. One whose book trails cannot witness anyway. So it
// parks the batches that are pushed to it, and takes them unchecked once a block vouches for them.

import (
	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Batches begin to be parked once the book lags by over parkAfter, and by parkAfterBlocks. They are parked until
// it has caught up altogether, or else a slow validator would stay at that lag for ever.
//
// Time alone will not do. One slow block can leave most books that late, and nobody claims a parked batch, so no cancel would get a receipt.
const (
	parkAfter       = unit.Second
	parkAfterBlocks = 3
)

// park reports false if the sender has too much waiting already.
func (g *intake) park(d *delivery) bool { return g.inbox.park(d, g.now()) }

// overhear tells admission of a parked batch. Without that, a validator that trails would take no cancel
// of a new order for urgent, and would carry every copy of an envelope that it was holding for another lane.
//
// What it decodes is kept for the book, unless that has very much to read first.
func (g *intake) overhear(d *delivery, b *lane.Batch) {
	contents := b.Decode()
	if contents == nil {
		return
	}
	g.mu.Lock()
	if d.parked && g.store.IsWorthDecoding(g.inbox.parkedWork()) {
		d.checked.Contents = contents
	}
	g.mu.Unlock()
	g.hear(laneNews{[]heardBatch{{b, contents}}, b.Work()})
}

// reviewParked must follow every move of the ledger or the book. It starts and stops the parking,
// and has those batches verified which cannot expect a block to vouch for them any longer.
func (g *intake) reviewParked() {
	lag, blocks := g.store.BookLag(g.now())
	g.parking = blocks > 0 && g.parking || blocks >= parkAfterBlocks && lag > parkAfter
	due := func(d *delivery) bool { return !g.parking || !g.store.MayBeVouched(d.checked.Batch) }
	released := g.inbox.unpark(due, g.now())
	if released {
		g.checkWake.raise()
		g.checkNow.raise()
	}
}

// takeVouched stores b unchecked if a committed block vouches for it, and reports whether it did.
// The batches before b are then vouched for too, and it takes those that wait in the inbox.
func (g *intake) takeVouched(b *lane.Batch, route lane.Route) bool {
	next, taken := g.addVouched(b, nil, route)
	if taken {
		g.takeVouchedFromInbox(next)
		g.wakeReaders()
	}
	return taken
}

// takeVouchedFromInbox follows a lane backwards from tip, for as long as the inbox has its batches.
func (g *intake) takeVouchedFromInbox(tip block.Tip) {
	for d := g.inbox.find(tip.Hash); d != nil; d = g.inbox.find(tip.Hash) {
		tip, d.vouched = g.addVouched(d.checked.Batch, d.parkedContents(), d.route)
	}
}

func (g *intake) addVouched(b *lane.Batch, contents *lane.Contents, route lane.Route) (next block.Tip, taken bool) {
	rival := g.store.Rival(b)
	next, taken = g.store.AddVouched(b, contents, route, g.now())
	if !taken || route == lane.Own {
		return next, taken
	}
	if rival != nil {
		g.expose(&lane.Fork{rival.SignedHeader(), b.SignedHeader()}, g.now())
	}
	if route == lane.Relayed {
		g.complain(b, g.now())
	}
	g.stats.Kept++
	g.stats.KeptBytes += uint64(len(b.Raw))
	g.stats.Vouched++
	return next, true
}
