package match

import (
	"cmp"
	"slices"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// This is the model's part for "The slices of a TWAP" in doc.go.

func (t *traffic) twap() envelope.Order {
	o := envelope.Order{
		Market: unit.Market(t.IntN(randomMarkets)), Side: unit.Side(t.IntN(2)), ReduceOnly: t.oneIn(5),
		Size: unit.Lots(1 + t.IntN(1<<t.IntN(9))), Expiry: t.height + unit.Height(t.IntN(40)),
	}
	o.Price = t.prices[o.Market] + unit.Ticks(t.IntN(2000)-1000)
	if t.oneIn(2) {
		o.Price = envelope.NoLimit(o.Side)
	}
	o.SetSchedule(envelope.Schedule{
		Slices: uint16(2 + t.IntN(8)), Seconds: uint16(1 + t.IntN(3)), Slippage: unit.Decimal(t.IntN(20_000)), Uneven: t.oneIn(3),
	})
	if t.oneIn(50) {
		t.spoil(&o)
	}
	return o
}

// sliceTime is when slice k comes due, counting from 0.
func (o *modelOrder) sliceTime(k int64) unit.Time {
	return o.x.ID().Time() + unit.Time(k)*unit.Time(o.Schedule().Seconds)*unit.Second
}

func (m *model) dueSlices() []*modelOrder {
	return m.where(func(o *modelOrder) bool { return o.IsTWAP() && o.sliceTime(o.slicesGone) <= m.Time })
}

// takeSlices takes the oldest slice of every market, then the next of every market, and so on.
func (m *model) takeSlices() {
	if m.draft.SlicesWait() {
		return
	}
	due := m.dueSlices()
	slices.SortStableFunc(due, func(x, y *modelOrder) int {
		return cmp.Compare(x.sliceTime(x.slicesGone), y.sliceTime(y.slicesGone))
	})
	place, count := map[*modelOrder]int{}, map[unit.Market]int{}
	for _, o := range due {
		place[o] = count[o.Market]
		count[o.Market]++
	}
	slices.SortFunc(due, func(x, y *modelOrder) int { return cmp.Or(place[x]-place[y], cmp.Compare(x.Market, y.Market)) })
	steps := m.room.triggerSteps
	m.room.triggerSteps, m.woken = m.room.sliceSteps, nil
	m.fireAll(due[:min(len(due), m.room.dueSlices)])
	m.room.triggerSteps = steps
	m.fireInPasses(m.woken)
}

func (m *model) takeSlice(o *modelOrder) (served bool) {
	all := int64(o.Schedule().Slices)
	if m.expired(o) || m.Time > o.sliceTime(all-1)+60*unit.Second {
		m.settle(o, block.Expired, refusal.None)
		return true
	}
	due := int64(0)
	for due < all && o.sliceTime(due) <= m.Time {
		due++
	}
	before := o.filled
	code := m.tradeSlice(o, due)
	switch {
	case o.filled == o.Size:
		m.seen["TWAP filled"]++
		m.settle(o, block.Filled, refusal.None)
	case code == refusal.BlockFull && o.filled == before:
		return false
	case code == refusal.BlockFull || due == all && m.reopening():
		m.seen["slice cut short"]++
		if o.filled > before {
			m.tell(o.x.Account, block.Outcome{ID: o.x.ID(), Filled: o.filled, ClientID: o.ClientID, Status: block.Armed})
		}
	case due == all:
		m.settle(o, block.Dropped, cmp.Or(code, refusal.NoLiquidity))
	case o.filled > before:
		m.seen["slice traded"]++
		o.slicesGone = due
		m.settle(o, block.Armed, refusal.None)
	default:
		o.slicesGone = due
		m.remove(o)
		m.orders = append(m.orders, o)
	}
	m.settleExits()
	return true
}

// tradeSlice has the order trade as if it had been signed for only its next slice.
func (m *model) tradeSlice(o *modelOrder, due int64) refusal.Code {
	if m.draft.Stale(o.Market) {
		return refusal.StalePrices
	}
	signed, s := o.Order, o.Schedule()
	defer func() { o.Order = signed }()
	all := unit.Lots(s.Slices)
	even := (signed.Size + all - 1) / all
	target := signed.Size * unit.Lots(due) / all
	if s.Uneven && unit.Lots(due) < all {
		target -= even * heldBackPercent(o.x.ID(), due) / 100
	}
	o.Size = min(target, o.filled+3*even)
	if o.Size <= o.filled {
		return refusal.None
	}
	index := m.draft.Price(o.Market)
	room := index * unit.Ticks(s.Slippage) / unit.Million
	if o.Side == unit.Buy {
		o.Price = min(o.Price, index+room)
	} else {
		o.Price = max(o.Price, index-room)
	}
	return m.take(o)
}
