package ledger

import (
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A Trial finds out how much of some resting orders could really fill, one after
// another. It keeps its fills to itself, and changes no block.
type Trial struct{ scratch *Draft }

// Trial starts one at the last block's prices and accounts. It may be called before Open.
func (d *Draft) Trial() Trial { return Trial{d.parent.Begin(d.height, d.time, nil)} }

// Fill has a taker ask a resting order for lots, and returns how many it would get. An
// order fills at its own price and pays its fee, and uses up margin that the next cannot.
func (t Trial) Fill(maker *envelope.Excerpt, lots unit.Lots) unit.Lots {
	d, o := t.scratch, &maker.Action.Order
	if owner := d.Trader(maker.Account); owner != nil && o.ReduceOnly {
		lots = min(lots, -o.Side.Signed(owner.Position(o.Market)))
	}
	var l leg
	code := d.checkLeg(&l, maker, lots, false)
	if code == refusal.None {
		code = l.try(lots, o.Price, l.market.spec.MakerFee)
	}
	if code != refusal.None {
		return 0
	}
	l.store()
	return lots
}
