package thief

// This file has both sides' TWAP orders, and checks that the gang can neither hurry nor end an honest one.

import (
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/eip712"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// someSchedule has from 2 to 20 slices, and a slippage of up to 3%.
func (g *game) someSchedule() envelope.Schedule {
	return envelope.Schedule{
		Slices: uint16(2 + g.IntN(19)), Seconds: uint16(1 + g.IntN(5)),
		Slippage: unit.Decimal(g.IntN(30_000)), Uneven: g.oneIn(2),
	}
}

func (h *honest) startTWAP(holder player) {
	market, side := h.someMarket(), h.side()
	order := envelope.Order{
		Market: market,
		Side:   side,
		Price:  envelope.NoLimit(side),
		Size:   h.lotsWorth(market, h.dollars(1_000, 10_000)),
		Expiry: h.height + 1000,
	}
	order.SetSchedule(h.someSchedule())
	h.place(holder, order)
}

// feedTWAP starts a TWAP with a wide slippage, and has another member wait for its slices. They go on
// through whatever happens to the first member's margin meanwhile.
func (t *gang) feedTWAP(member player) {
	quote := t.someTrade(member)
	quote.Expiry = t.height + 100
	t.place(t.someMember(), quote)

	side := quote.Side.Opposite()
	order := envelope.Order{
		Market: quote.Market, Side: side, Price: envelope.NoLimit(side), Size: quote.Size, ReduceOnly: t.oneIn(4), Expiry: t.height + 100,
	}
	schedule := t.someSchedule()
	schedule.Slippage = pick(t.dice, schedule.Slippage, unit.Million)
	if member.wallet != nil {
		schedule = envelope.ScheduleOf(&eip712.Message{Minutes: 5})
	}
	order.SetSchedule(schedule)
	t.place(member, order)
}

// blockSlices puts more small orders at the index than one taker may meet in a block.
func (t *gang) blockSlices(member player) {
	const envelopes = 40
	if !t.oneIn(25) { // it is slow to play
		return
	}
	market := t.someMarket()
	small := testkit.Place(envelope.Order{
		Market: market, Side: t.side(), Price: t.weather.index(market),
		Size: t.lotsWorth(market, 2*t.genesis.Rules.MinOrderValue), Expiry: t.height + 3,
	})
	for range envelopes {
		t.send(member, slices.Repeat([]envelope.Action{small}, envelope.MaxActions)...)
	}
}

// checkTWAP takes a TWAP as the last block left it.
func (r *referee) checkTWAP(twap stop, result *match.Result) {
	s, o := twap.Order.Schedule(), &twap.Order
	elapsed := (result.Header.Time - twap.ID.Time()) / (unit.Time(s.Seconds) * unit.Second)
	due := min(1+unit.Lots(elapsed), unit.Lots(s.Slices))
	index := result.State.Price(o.Market)
	filled := twap.Filled
	for _, fill := range result.Fills {
		if fill.Taker.Account != twap.account || fill.Taker.Order != twap.ID {
			continue
		}
		r.report.Seen["slice"]++
		filled += fill.Size
		tooSoon := filled*unit.Lots(s.Slices) > o.Size*due
		tooFar := float64(fill.Price-index)*direction(o.Side) > float64(index)*float64(s.Slippage)/unit.Million
		if tooSoon || tooFar || result.State.Stale(o.Market) {
			r.breach(TWAPsKeepToTheirTerms, "%+v of %v traded at %d, with the index at %d", twap.OpenOrder, twap.account, fill.Price, index)
		}
	}
	// Its owner can end it by losing the money that each open order needs.
	outcome, _ := lastOutcome(result, twap.account, twap.ID)
	endedEarly := outcome.Status == block.Dropped && due < unit.Lots(s.Slices)
	endedWithItsMarket := outcome.Reason == refusal.UnknownMarket && result.State.Spec(o.Market).IsSettled()
	if endedEarly && outcome.Reason != refusal.TooManyOrders && !endedWithItsMarket {
		r.breach(TWAPsKeepToTheirTerms, "a TWAP of %v was dropped before its last slice (%v)", twap.account, outcome.Reason)
	}
	crowdedOut := outcome.Reason == refusal.BlockFull || outcome.Reason == refusal.MatchLimit
	if crowdedOut {
		r.breach(TWAPsKeepToTheirTerms, "others' orders ended the last slice of a TWAP of %v (%v)", twap.account, outcome.Reason)
	}
}
