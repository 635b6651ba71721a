package ledger

import (
	"slices"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/merkle"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A transcript is what sealing needs of each fill, and can be worked out as soon as that fill is made. A shadow
// keeps its own up while it waits for more trades, so that little of it is left for the end of the block.
type transcript struct {
	notes  []FillNote
	leaves []unit.Hash // of the tree of fills
}

// A move is what a fill does to one party's position.
type move struct {
	start     unit.Lots
	closedPnL unit.Micros
}

// fillMoves are those of one fill.
type fillMoves struct{ maker, taker move }

// A storedMove has been made in an account, and waits for its fill to be recorded.
type storedMove struct {
	trader *Trader
	move
}

// takeMove removes the first of an account's stored moves. Fills are recorded in the order in which
// they were stored, so only the other party to its fill can come before it.
func (d *Draft) takeMove(account *unit.Address) move {
	r := d.rosterOf(account)
	moves := r.moves[r.movesTaken:]
	if !sameAddress(&moves[0].trader.address, account) {
		moves[0], moves[1] = moves[1], moves[0]
	}
	if !sameAddress(&moves[0].trader.address, account) {
		panic("a fill was recorded that no stake has stored")
	}
	if r.movesTaken++; r.movesTaken == len(r.moves) {
		r.moves, r.movesTaken = r.moves[:0], 0
	}
	return moves[0].move
}

// transcribe brings d's transcript up to date. No trade so far may be rolled back.
func (d *Draft) transcribe() {
	d.noteFills()
	d.transcript.hashFills(d.fills)
}

// hashFills adds the leaves that are lacking.
func (t *transcript) hashFills(fills []block.Fill) {
	first := len(t.leaves)
	t.leaves = slices.Grow(t.leaves, cap(fills)-first)[:len(fills)]
	lacking := len(fills) - first
	crew := crewFor(lacking)
	crew.Each(int(crew), func(part int) {
		forest, encoded := merkle.NewForest(), []byte(nil)
		for i := first + lacking*part/int(crew); i < first+lacking*(part+1)/int(crew); i++ {
			encoded = fills[i].Append(encoded[:0])
			forest.AddLeaf(&t.leaves[i], encoded)
		}
		forest.Finish()
	})
}

// treeOf is that of all a block's fills. It may run beside noteFills.
func (t *transcript) treeOf(fills []block.Fill) merkle.Tree {
	t.hashFills(fills)
	return merkle.Build(len(fills), func(i int) unit.Hash { return t.leaves[i] })
}

// noteFills adds the notes that are lacking, and returns them all.
func (d *Draft) noteFills() []FillNote {
	t, h, body, fills := &d.transcript, &d.head, &d.body, d.fills
	first := len(t.notes)
	t.notes = slices.Grow(t.notes, cap(fills)-first)[:len(fills)]
	for i := first; i < len(fills); i++ {
		maker, taker := d.moves[i].maker, d.moves[i].taker
		t.notes[i] = FillNote{
			Maker: Effect{StartPosition: maker.start, ClosedPnL: maker.closedPnL},
			Taker: Effect{StartPosition: taker.start, ClosedPnL: taker.closedPnL},
		}
	}
	unmatched := body.Unmatched(len(fills))
	for i := max(first, unmatched); i < len(fills); i++ {
		f, match, n := &fills[i], &body.Matches[i-unmatched], &t.notes[i]
		if f.Kind != block.Deleverage {
			n.Maker.ClientID = body.Orders[match.Maker].Action.Order.ClientID
		}
		if f.Kind == block.Liquidation || f.Kind == block.Deleverage && f.Price != h.Price(f.Market) {
			n.Taker.Index = h.Price(f.Market)
		}
		if f.HasBothOrders() {
			taker := &body.Orders[match.Taker].Action.Order
			n.Taker.ClientID = taker.ClientID
			n.Taker.Slice = taker.IsTWAP()
		}
	}
	return t.notes
}
