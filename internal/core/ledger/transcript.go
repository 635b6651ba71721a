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
	notes     []byte      // the FillNotes, encoded
	noted     int         // how many
	feesNoted int         // of the builderFees
	leaves    []unit.Hash // of the tree of fills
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
	if !moves[0].trader.address.Is(account) {
		moves[0], moves[1] = moves[1], moves[0]
	}
	if !moves[0].trader.address.Is(account) {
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
func (d *Draft) noteFills() []byte {
	const noteBytes = 16 // about; only to spare regrowing
	t, unmatched := &d.transcript, d.body.Unmatched(len(d.fills))
	if t.notes == nil {
		t.notes = make([]byte, 0, noteBytes*cap(d.fills))
	}
	for ; t.noted < len(d.fills); t.noted++ {
		maker, taker := d.moves[t.noted].maker, d.moves[t.noted].taker
		var n FillNote
		n.Maker.StartPosition, n.Maker.ClosedPnL, n.Taker.StartPosition, n.Taker.ClosedPnL = maker.start, maker.closedPnL, taker.start, taker.closedPnL
		if t.noted >= unmatched {
			d.noteMatch(&n, &d.fills[t.noted], &d.body.Matches[t.noted-unmatched])
		}
		for ; t.feesNoted < len(d.builderFees) && d.builderFees[t.feesNoted].fill == t.noted; t.feesNoted++ {
			if fee := &d.builderFees[t.feesNoted]; fee.isTaker {
				n.Taker.BuilderFee = fee.amount
			} else {
				n.Maker.BuilderFee = fee.amount
			}
		}
		t.notes = n.Append(t.notes)
	}
	return t.notes
}

// noteMatch adds to a fill's note what its orders and its price say.
func (d *Draft) noteMatch(n *FillNote, f *block.Fill, match *block.Match) {
	if f.Kind != block.Deleverage {
		n.Maker.ClientID = d.orders[match.Maker].Action.Order.ClientID
	}
	if f.Kind == block.Liquidation || f.Kind == block.Deleverage && f.Price != d.Price(f.Market) {
		n.Taker.Index = d.Price(f.Market)
	}
	if f.HasBothOrders() {
		taker := &d.orders[match.Taker].Action.Order
		n.Taker.ClientID, n.Taker.Slice = taker.ClientID, taker.IsTWAP()
	}
}
