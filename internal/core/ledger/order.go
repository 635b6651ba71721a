package ledger

import (
	"github.com/halyard-exchange/halyard/internal/core/margin"
	"github.com/halyard-exchange/halyard/internal/core/wide"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// MaxOrderLots bounds an order's size, so that millions of them sum in an int64.
const MaxOrderLots = envelope.WholePosition

// CheckOrder says whether t may place o. The ledger knows no resting orders, so its
// test of margin is whether this order alone could fill in full at the index.
// An order with a trigger price is spared the tests that depend on the account, which
// may have changed by the time that it matters. Trade repeats all that counts.
func (d *Draft) CheckOrder(t *Trader, id unit.ID, o *envelope.Order) refusal.Code {
	return d.CheckSignedOrder(t, nil, id, o)
}

// CheckSignedOrder is CheckOrder with the window of the order's seal.
func (d *Draft) CheckSignedOrder(t *Trader, seal *envelope.Seal, id unit.ID, o *envelope.Order) refusal.Code {
	if code := d.checkID(seal, id, d.time, o.Trigger == envelope.NoTrigger, d.MayBeLate); code != refusal.None {
		return code
	}
	if id < t.fields().since && d.isKeptLong(seal) { // It could rest, and never fill.
		return refusal.NonceTooOld
	}
	if code := d.checkForm(o, d.height, d.time); code != refusal.None || o.HasTriggerPrice() {
		return code
	}
	if o.IsTWAP() && d.slicesAreTooSmall(o) {
		return refusal.BelowMinimum
	}
	size := o.Size
	if o.ReduceOnly {
		p := t.position(o.Market)
		if p == nil || p.Size == 0 || p.ClosingSide() != o.Side {
			return refusal.NothingToReduce
		}
		size = min(size, p.Lots())
	}
	if !t.CouldFill(o.Market, o.Side, size, wide.Zero) {
		return refusal.InsufficientMargin
	}
	return refusal.None
}

// CouldFill reports whether t has the margin to trade size at the index, and pay cost besides.
func (t *Trader) CouldFill(market unit.Market, side unit.Side, size unit.Lots, cost wide.Int) bool {
	if t.coversOutright(market, side, size, cost) {
		return true // the usual case, and a sufficient condition for the next
	}
	s := t.stake(market)
	return s.tryFill(side.Signed(size), s.market.index, cost)
}

// coversOutright reports whether the cross pool's free margin covers cost, and also the margin of
// size and of the present position together.
func (t *Trader) coversOutright(market unit.Market, side unit.Side, size unit.Lots, cost wide.Int) bool {
	m := &t.draft.markets[market]
	if t.coversEasily(m, side, size, cost) {
		return true
	}
	p := &margin.Position{}
	if held := t.position(market); held != nil {
		p = held // a copy would read a second cache line
	}
	free := t.cross.Free().Sub(cost)
	mostAdded := wide.Max(m.mark.InitialOf(p.Lots()+size, p.Leverage), m.mark.VolatilityOf(side.Signed(size)))
	return !p.Isolated && !free.Less(mostAdded)
}

// MakerCost is the most that lots which rest at a price take from their owner's equity as
// they fill: the fee, and what the price loses against the index. It is never negative.
func (d *Draft) MakerCost(market unit.Market, side unit.Side, price unit.Ticks, lots unit.Lots) wide.Int {
	m := &d.markets[market]
	value := margin.LotValue(m.spec, price)
	loss := unit.Micros(side.Signed(1)) * (value - m.mark.Value)
	if fee := unit.Micros(m.spec.MakerFee); fee > 0 {
		loss += (value*fee + unit.Million - 1) / unit.Million // a lot is worth too little to overflow
	}
	return wide.Product(lots, max(loss, 0))
}

// BeyondBand reports whether trading at price would cheat that side by more than the band allows.
func (d *Draft) BeyondBand(m unit.Market, side unit.Side, price unit.Ticks) bool {
	return d.markets[m].slippage(side, price) > d.markets[m].band
}

// checkID says whether an action with this ID can be in force at that time. One
// that is only now arriving must also be recent.
func (h *head) checkID(seal *envelope.Seal, id unit.ID, now unit.Time, arriving bool, mayBeLate lateness) refusal.Code {
	switch rules := &h.genesis.Rules; {
	case id > unit.MaxID || id.Time() > now+rules.NonceAhead:
		return refusal.NonceTooNew
	case arriving && id.Time() < now-rules.NonceBehind && (id.Time() < now-h.LongWindow() || !mayBeLate(seal)):
		return refusal.NonceTooOld
	case id <= h.floor:
		return refusal.BookReset
	}
	return refusal.None
}

// checkForm makes the tests that depend on neither the account nor the index.
func (h *head) checkForm(o *envelope.Order, height unit.Height, now unit.Time) refusal.Code {
	if int(o.Market) >= len(h.markets) || h.markets[o.Market].spec.IsSettled() {
		return refusal.UnknownMarket
	}
	m, rules := &h.markets[o.Market], &h.genesis.Rules
	deadline, timed := envelope.Deadline(o.Expiry)
	value, fits := m.spec.Notional(o.Price, o.Size)
	tooValuable := !fits || value > genesis.MaxMoney
	tooSmall := value < rules.MinOrderValue && !o.ReduceOnly
	tooHigh := o.Price > m.maxPrice
	if o.IsTWAP() { // its price may be NoLimit, and says nothing of its value
		tooValuable, tooSmall = false, false
		tooHigh = tooHigh && o.Price != envelope.NoLimit(o.Side)
	}
	switch {
	case o.Price < 1 || tooHigh:
		return refusal.BadPrice
	case o.HasTriggerPrice() && (o.TriggerPrice < 1 || o.TriggerPrice > m.maxPrice):
		return refusal.BadPrice
	case o.Size < 1 || o.Size > MaxOrderLots || tooValuable && !o.ClosesWholePosition():
		return refusal.BadSize
	case tooSmall:
		return refusal.BelowMinimum
	case envelope.Expired(o.Expiry, height, now):
		return refusal.Expired
	case timed && deadline-now > rules.MaxSpan(), !timed && o.Expiry-height > rules.MaxLifetime:
		return refusal.ExpiryTooFar
	}
	return refusal.None
}
