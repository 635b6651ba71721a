package ledger

import (
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/grow"
	"github.com/halyard-exchange/halyard/internal/core/margin"
	"github.com/halyard-exchange/halyard/internal/core/wide"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/merkle"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A transcript is what sealing needs of each fill, and can be worked out as soon as that fill is made. A shadow
// keeps its own up while it waits for more trades, so that little of it is left for the end of the block.
type transcript struct {
	notes  []FillNote
	leaves []unit.Hash // of the tree of fills

	places   map[holdingKey]int32 // in holdings
	holdings []notedHolding
	encoded  []byte // scratch
}

type holdingKey struct {
	account unit.Address
	market  unit.Market
}

// A notedHolding is a position after the fills that have been noted.
type notedHolding struct {
	size unit.Lots
	cost wide.Int
}

// transcribe brings d's transcript up to date. No trade so far may be rolled back.
func (d *Draft) transcribe() {
	d.transcript.noteFills(&d.head, &d.body, d.fills, d.accountBefore)
	d.transcript.hashFills(d.fills)
}

// hashFills adds the leaves that are lacking.
func (t *transcript) hashFills(fills []block.Fill) {
	t.leaves = slices.Grow(t.leaves, cap(fills)-len(t.leaves))
	for i := len(t.leaves); i < len(fills); i++ {
		t.leaves = append(t.leaves, merkle.LeafOf(&fills[i], &t.encoded))
	}
}

// treeOf is that of all a block's fills. It may run beside noteFills.
func (t *transcript) treeOf(fills []block.Fill) merkle.Tree {
	t.hashFills(fills)
	return merkle.Build(len(fills), func(i int) unit.Hash { return t.leaves[i] })
}

// noteFills adds the notes that are lacking, and returns them all. It takes the fills again, on copies of the positions alone.
func (t *transcript) noteFills(h *head, body *block.Body, fills []block.Fill, before accountFinder) []FillNote {
	if t.places == nil {
		t.places, t.notes = make(map[holdingKey]int32, cap(fills)), make([]FillNote, 0, cap(fills))
	}
	for i := len(t.notes); i < len(fills); i++ {
		f, match := &fills[i], &body.Matches[i]
		lotValue := margin.LotValue(h.markets[f.Market].spec, f.Price)
		var n FillNote
		n.Maker = t.holding(holdingKey{f.Maker.Account, f.Market}, before).trade(-f.TakerSide.Signed(f.Size), lotValue)
		n.Taker = t.holding(holdingKey{f.Taker.Account, f.Market}, before).trade(f.TakerSide.Signed(f.Size), lotValue)
		if f.Kind != block.Deleverage {
			n.Maker.ClientID = body.Orders[match.Maker].Action.Order.ClientID
		}
		if f.Kind == block.Liquidation {
			n.Taker.Index = h.Price(f.Market)
		}
		if f.Kind == block.Trade {
			taker := &body.Orders[match.Taker].Action.Order
			n.Taker.ClientID = taker.ClientID
			n.Taker.Slice = taker.IsTWAP()
		}
		t.notes = append(t.notes, n)
	}
	return t.notes
}

// holding is valid until the next call.
func (t *transcript) holding(key holdingKey, before accountFinder) *notedHolding {
	place, seen := t.places[key]
	if !seen {
		var p margin.Position
		if a, ok := before(key.account); ok {
			p = a.position(key.market)
		}
		place = int32(len(t.holdings))
		t.places[key], t.holdings = place, grow.Append(t.holdings, notedHolding{p.Size, p.Cost})
	}
	return &t.holdings[place]
}

func (h *notedHolding) trade(change unit.Lots, lotValue unit.Micros) Effect {
	start := h.size
	p := margin.Position{Size: h.size, Cost: h.cost} // Its funding is zero, as is the mark's, so none is settled.
	closed := p.Trade(new(margin.Mark), change, lotValue)
	h.size, h.cost = p.Size, p.Cost
	return Effect{StartPosition: start, ClosedPnL: closed.Micros()}
}
