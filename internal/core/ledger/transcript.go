package ledger

import (
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/grow"
	"github.com/halyard-exchange/halyard/internal/core/margin"
	"github.com/halyard-exchange/halyard/internal/core/shard"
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

	holdings [shard.Count]holdings
}

// holdings are those of one shard's accounts.
type holdings struct {
	places map[holdingKey]int32 // in noted
	noted  []notedHolding
	_      shard.Padding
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
	first := len(t.leaves)
	t.leaves = slices.Grow(t.leaves, cap(fills)-first)[:len(fills)]
	lacking := len(fills) - first
	crew := crewFor(lacking)
	crew.Each(int(crew), func(part int) {
		var encoded []byte
		for i := first + lacking*part/int(crew); i < first+lacking*(part+1)/int(crew); i++ {
			t.leaves[i] = merkle.LeafOf(&fills[i], &encoded)
		}
	})
}

// treeOf is that of all a block's fills. It may run beside noteFills.
func (t *transcript) treeOf(fills []block.Fill) merkle.Tree {
	t.hashFills(fills)
	return merkle.Build(len(fills), func(i int) unit.Hash { return t.leaves[i] })
}

// noteFills adds the notes that are lacking, and returns them all. It takes the fills again, on copies of the positions alone.
func (t *transcript) noteFills(h *head, body *block.Body, fills []block.Fill, before accountFinder) []FillNote {
	first := len(t.notes)
	if t.notes == nil {
		t.notes = make([]FillNote, 0, cap(fills))
	}
	t.notes = append(t.notes, make([]FillNote, len(fills)-first)...)
	crew := crewFor(len(fills) - first)
	crew.Each(int(crew), func(part int) {
		for i := first; i < len(fills); i++ {
			f, n := &fills[i], &t.notes[i]
			note := func(effect *Effect, account unit.Address, change unit.Lots) {
				if own := shard.Of(account); own%int(crew) == part {
					holding := t.holdings[own].find(holdingKey{account, f.Market}, before, cap(fills)/shard.Count)
					*effect = holding.trade(change, margin.LotValue(h.markets[f.Market].spec, f.Price))
				}
			}
			note(&n.Maker, f.Maker.Account, -f.TakerSide.Signed(f.Size))
			note(&n.Taker, f.Taker.Account, f.TakerSide.Signed(f.Size))
		}
	})
	unmatched := body.Unmatched(len(fills))
	for i := max(first, unmatched); i < len(fills); i++ {
		f, match, n := &fills[i], &body.Matches[i-unmatched], &t.notes[i]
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
	}
	return t.notes
}

// find returns a holding that is valid until the next call. The first call makes room for as many as are expected.
func (hs *holdings) find(key holdingKey, before accountFinder, expected int) *notedHolding {
	if hs.places == nil {
		hs.places = make(map[holdingKey]int32, expected)
	}
	place, seen := hs.places[key]
	if !seen {
		var p margin.Position
		if a, ok := before(key.account); ok {
			p = a.position(key.market)
		}
		place = int32(len(hs.noted))
		hs.places[key], hs.noted = place, grow.Append(hs.noted, notedHolding{p.Size, p.Cost})
	}
	return &hs.noted[place]
}

func (h *notedHolding) trade(change unit.Lots, lotValue unit.Micros) Effect {
	start := h.size
	p := margin.Position{Size: h.size, Cost: h.cost} // Its funding is zero, as is the mark's, so none is settled.
	closed := p.Trade(new(margin.Mark), change, lotValue)
	h.size, h.cost = p.Size, p.Cost
	return Effect{StartPosition: start, ClosedPnL: closed.Micros()}
}
