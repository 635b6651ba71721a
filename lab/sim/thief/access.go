package thief

// This file checks that the gang cannot crowd honest traders out of a block.

import (
	"cmp"
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// reopeningTime is how long after cancel-only blocks a stop that finds no quote must stay armed.
const reopeningTime = 5 * unit.Second

// reopeningGap is the gap between cuts beyond which the same holds, though no block is cancel-only.
const reopeningGap = 1500 * unit.Millisecond

// holdTime is how long it holds for any stop, from when that falls due.
const holdTime = 5 * unit.Second

// fillsThatSurelyFit is half of what a block is sure to have room for.
const fillsThatSurelyFit = 5_600

// A stop is an honest trader's armed order.
type stop struct {
	match.OpenOrder
	account unit.Address
}

func (s stop) isReachedBy(index unit.Ticks) bool {
	if s.Order.TriggersOnRise() {
		return index >= s.Order.TriggerPrice
	}
	return index <= s.Order.TriggerPrice
}

func (r *referee) armedStops() []stop {
	var stops []stop
	for _, holder := range r.honest.holders {
		for _, order := range r.matcher.OpenOrders(holder.address) {
			if order.Armed {
				stops = append(stops, stop{order, holder.address})
			}
		}
	}
	return stops
}

// checkStops requires that each stop whose price the index has reached was offered to the book,
// and that neither cancel-only blocks nor the empty book that they leave have ended it.
func (r *referee) checkStops(stops []stop, result *match.Result) {
	hasHalts := r.genesis.Rules.HaltGap > 0
	isFirstBlock := r.state.Time() == unit.TimeOf(r.genesis.Time)
	followsGap := hasHalts && !isFirstBlock && result.Header.Time-r.state.Time() > reopeningGap
	if (r.state.CancelOnly() || followsGap) && !result.Header.CancelOnly {
		r.reopened = result.Header.Time
	}
	reopening := result.Header.Time < r.reopened+reopeningTime
	wereDue := r.dueSince
	r.dueSince = map[block.Party]unit.Time{}
	if !result.Header.CancelOnly {
		// A stop can be due in the block that arms it. One in a bracket may have been armed after the triggers' turn.
		for _, s := range r.armedStops() {
			if name := (block.Party{Account: s.account, Order: s.ID}); s.Bracket == 0 && s.isReachedBy(result.State.Price(s.Order.Market)) {
				r.dueSince[name] = cmp.Or(wereDue[name], result.Header.Time)
			}
		}
	}
	for _, s := range stops {
		index := result.State.Price(s.Order.Market)
		reached := s.isReachedBy(index)
		held := reopening
		if reached && !s.Order.IsTWAP() && !result.Header.CancelOnly {
			name := block.Party{Account: s.account, Order: s.ID}
			r.dueSince[name] = cmp.Or(wereDue[name], result.Header.Time)
			held = held || result.Header.Time < r.dueSince[name]+holdTime
		}
		if held {
			r.checkHeldNearIndex(s, result)
		}
		if s.Order.IsTWAP() {
			r.checkTWAP(s, result)
			continue
		}
		if !reached || result.State.Stale(s.Order.Market) {
			continue
		}
		outcome, told := lastOutcome(result, s.account, s.ID)
		if result.Header.CancelOnly {
			r.report.Seen["stop that waits in a cancel-only block"]++
			if slices.Contains([]refusal.Code{refusal.CancelOnly, refusal.NoLiquidity, refusal.BlockFull}, outcome.Reason) {
				r.breach(StopsFire, "a cancel-only block ended the stop of %v", s.account)
			}
			continue
		}
		r.report.Seen["stop reached"]++
		if held && (outcome.Reason == refusal.NoLiquidity || outcome.Reason == refusal.OutsideBand) {
			r.breach(StopsFire, "the stop of %v ended with %v while it was held", s.account, outcome.Reason)
		}
		if held && !told && !r.hadQuoteFor(s, result) {
			r.report.Seen["stop that waits for quotes"]++
			continue
		}
		if r.isHeldByStalePosition(s, result) && (!told || outcome.Status == block.Armed) {
			r.report.Seen["stop that a stale position holds back"]++
			continue
		}
		if outcome.Status == block.Armed {
			r.checkWall(s, held, result)
		}
		lacksQuotes := reopening || held && !r.hadQuoteFor(s, result)
		if !lacksQuotes && outcome.Status == block.Armed && len(result.Fills) < fillsThatSurelyFit {
			r.breach(StopsFire, "the stop of %v was cut short in a block of only %d fills", s.account, len(result.Fills))
		}
		if !told && r.usedItsOwnShare(s.account, result) {
			r.report.Seen["stop that waits after its account's share"]++
			continue
		}
		if !told && result.State.Funds().Settling {
			r.report.Seen["stop that waits for a settlement"]++
			r.supposedParties[s.account] = true
			continue
		}
		if !told || outcome.Reason == refusal.BlockFull || outcome.Reason == refusal.MatchLimit {
			r.breach(StopsFire, "the stop of %v at %d did not fire at an index of %d", s.account, s.Order.TriggerPrice, index)
		}
	}
}

// checkSupposedParties requires that only its parties' stops have waited for a settlement.
func (r *referee) checkSupposedParties(result *match.Result) {
	for _, f := range result.Fills {
		if f.Kind == block.Deleverage {
			delete(r.supposedParties, f.Maker.Account)
			delete(r.supposedParties, f.Taker.Account)
		}
	}
	if result.State.Funds().Settling {
		return
	}
	for account := range r.supposedParties {
		r.breach(StopsFire, "the stop of %v waited for a settlement that had nothing to do with it", account)
	}
}

// usedItsOwnShare reports whether the block is full, and an account's other stops have left too little of its reserve for one more.
// Half of the triggers' room is reserved by equity, and rounded down. Only accounts with triggers share it.
func (r *referee) usedItsOwnShare(account unit.Address, result *match.Result) bool {
	const stepsOfAFill = 2 // one to fire, and one to meet an order
	used, first := roomUsedByTriggers(result)
	if len(result.Fills) < fillsThatSurelyFit || used[account] == 0 {
		return false
	}
	stakeOf := func(taker unit.Address) int { return int(max(r.equityBefore(first, taker, result), 0) / unit.USD) }
	stakes := 0
	for taker := range used {
		stakes += stakeOf(taker)
	}
	reserve := r.roomForTriggers(first, result) / 2 * stakeOf(account) / max(stakes, 1)
	return reserve-used[account] < stepsOfAFill
}

// roomUsedByTriggers is what each account paid for the triggers that traded in a block, and the place of the first such trade among its fills.
// A trigger pays a step to fire. A trade costs a step, and the room of the requests behind it.
func roomUsedByTriggers(result *match.Result) (used map[unit.Address]int, first int) {
	used, first = map[unit.Address]int{}, len(result.Fills)
	hasFired := map[uint32]bool{}
	for i, m := range result.Body.Matches {
		if m.Kind != block.Trade || !result.Body.Orders[m.Taker].Action.Order.HasTriggerPrice() {
			continue
		}
		maker, taker := &result.Body.Orders[m.Maker], &result.Body.Orders[m.Taker]
		if !hasFired[m.Taker] {
			hasFired[m.Taker] = true
			used[taker.Account]++
		}
		used[taker.Account] += 1 + ledger.RequestCost(maker.Request) + ledger.RequestCost(taker.Request)
		first = min(first, i)
	}
	return used, first
}

// roomForTriggers is the least of the steps, the trades and the requests that a block had left before one of its fills.
// The limits are those of docs/trading.
func (r *referee) roomForTriggers(fill int, result *match.Result) int {
	const (
		mostSteps    = 16_384
		mostTrades   = 49_152
		mostBytes    = 9 << 20
		mostRequests = 6_144
		requestUnit  = 512 // bytes
	)
	earlierOrders := 0 // the body lists orders by their first use
	for _, m := range result.Body.Matches[:fill] {
		if m.Kind == block.Trade {
			earlierOrders = max(earlierOrders, int(m.Maker)+1, int(m.Taker)+1)
		}
	}
	var scratch [block.MaxOrderBytes]byte
	var orderBytes, requestBytes int
	requests := map[string]bool{}
	for _, x := range result.Body.Orders[:earlierOrders] {
		orderBytes += block.OrderBytes(&x, &scratch)
		if x.Request != nil && !requests[x.Request.Encoding()] {
			requests[x.Request.Encoding()] = true
			requestBytes += len(x.Request.Encoding())
		}
	}
	tradesLeft := min(mostTrades-fill, (mostBytes-orderBytes)/(2*block.MaxOrderBytes))
	requestsLeft := mostRequests - max(len(requests), (requestBytes+requestUnit-1)/requestUnit)
	room := min(tradesLeft, requestsLeft)
	if r.mayHaveHadASlice(result) {
		room -= room / 4
	}
	return min(room, mostSteps)
}

// mayHaveHadASlice reports whether any TWAP was running in a block. It is then still open, or has an outcome there.
func (r *referee) mayHaveHadASlice(result *match.Result) bool {
	for account := range result.State.Addresses() {
		if slices.ContainsFunc(r.matcher.OpenOrders(account), func(o match.OpenOrder) bool { return o.Order.IsTWAP() }) {
			return true
		}
	}
	return slices.ContainsFunc(result.Terms, func(t match.Terms) bool { return t.Trigger == envelope.Clock })
}

// equityBefore is what an account had before one of a block's fills, at that block's prices.
func (r *referee) equityBefore(fill int, account unit.Address, result *match.Result) unit.Micros {
	view, _ := result.State.View(account)
	equity := view.Equity
	for _, f := range result.Fills[fill:] {
		takersGain := r.value(f.Market, result.State.Price(f.Market)-f.Price, f.TakerSide.Signed(f.Size))
		if f.Taker.Account == account {
			equity -= takersGain - f.Taker.Fee
		}
		if f.Maker.Account == account {
			equity -= -takersGain - f.Maker.Fee
		}
	}
	return equity
}

// isHeldByStalePosition reports whether a stop is an exit of a cross pool that could not bear both the loss of its
// stale positions and a fill at the stop's limit. Such a stop may wait, unless it had a quote at the index or better.
func (r *referee) isHeldByStalePosition(s stop, result *match.Result) bool {
	o, index := &s.Order, result.State.Price(s.Order.Market)
	view, _ := result.State.View(s.account)
	isCross := slices.ContainsFunc(openPositions(view), func(p ledger.PositionView) bool { return p.Market == o.Market && !p.Isolated })
	best, isQuoted := r.quoteFor(s, result)
	if !o.ReduceOnly || !isCross || isQuoted && o.Side.Accepts(index, best) {
		return false
	}
	atRisk := r.staleValue(view, result.State)
	worstLoss := r.value(o.Market, o.Price-index, o.Side.Signed(o.Size))
	return atRisk > 0 && view.CrossEquity-view.InitialMargin-max(worstLoss, 0) < atRisk
}

// hadQuoteFor reports whether a stop had a quote near the index.
func (r *referee) hadQuoteFor(s stop, result *match.Result) bool {
	best, isQuoted := r.quoteFor(s, result)
	return isQuoted && r.isNearIndex(&s.Order, best, result.State.Price(s.Order.Market))
}

// quoteFor is the best price that the block left, if that is within a stop's limit and was
// there for the stop to take. An order that a trigger put there may have come after the stop's turn.
func (r *referee) quoteFor(s stop, result *match.Result) (best unit.Ticks, isQuoted bool) {
	o := &s.Order
	bids, asks := r.matcher.Depth(o.Market, 1)
	quotes := bids
	if o.Side == unit.Buy {
		quotes = asks
	}
	if len(quotes) == 0 {
		return 0, false
	}
	best = quotes[0].Price
	return best, o.Side.Accepts(o.Price, best) && !triggerRestedAt(result, o.Market, best)
}

// isNearIndex reports whether a stop or a slice that is held may trade at a price.
func (r *referee) isNearIndex(o *envelope.Order, price, index unit.Ticks) bool {
	market := &r.genesis.Markets[o.Market]
	reach := index * unit.Ticks(min(2*market.Band, market.MaintenanceMargin)) / (2 * unit.Million)
	return unit.Ticks(o.Side.Signed(1))*(price-index) <= reach
}

// checkHeldNearIndex requires that a stop or a slice that is held has not gone to a far quote.
func (r *referee) checkHeldNearIndex(s stop, result *match.Result) {
	index := result.State.Price(s.Order.Market)
	for _, f := range result.Fills {
		if f.Taker.Account == s.account && f.Taker.Order == s.ID && !r.isNearIndex(&s.Order, f.Price, index) {
			r.breach(StopsFire, "while it was held, the stop of %v was filled at %d, with the index at %d", s.account, f.Price, index)
		}
	}
}

// triggerRestedAt reports whether a trigger fired in the block, and came to rest at that price.
func triggerRestedAt(result *match.Result, market unit.Market, price unit.Ticks) bool {
	for _, statement := range result.Statements {
		for i, outcome := range statement.Outcomes {
			terms := result.Terms[int(statement.First)+i]
			if outcome.Status == block.Resting && terms.Trigger.IsPrice() && terms.Market == market && terms.Price == price {
				return true
			}
		}
	}
	return false
}

// longestAfterHalt is how long blocks may stay cancel-only after a halt, in docs/trading/overload.md.
const longestAfterHalt = 20 * unit.Second

// checkCancelOnly requires that a cancel-only block fills no order. Stops wait in such a block, so it must also have a cause.
func (r *referee) checkCancelOnly(result *match.Result) {
	if gap := r.genesis.Rules.HaltGap; gap > 0 && r.time-r.state.Time() > gap {
		r.lastHalt = r.time
	}
	if !result.Header.CancelOnly {
		return
	}
	r.report.Seen["cancel-only block"]++
	followsHalt := r.time-r.lastHalt <= longestAfterHalt
	if !followsHalt && r.weather.backedUpFor == 0 {
		r.breach(StopsFire, "the block is cancel-only, though there was no halt and no cancels are backed up")
	}
	for _, fill := range result.Fills {
		if fill.Kind != block.Deleverage {
			r.breach(QuotesAreSafe, "it has the fill %+v", fill)
		}
	}
}

func lastOutcome(result *match.Result, account unit.Address, id unit.ID) (last block.Outcome, found bool) {
	for _, statement := range result.Statements {
		for _, outcome := range statement.Outcomes {
			if statement.Account == account && outcome.ID == id {
				last = outcome
				found = true
			}
		}
	}
	return last, found
}

// urgentActions is a block's deposits, revocations and top-ups.
func urgentActions(result *match.Result) []envelope.Excerpt {
	var urgent []envelope.Excerpt
	for _, x := range result.Body.Actions {
		kind := x.Action.Kind
		topUp := kind == envelope.MoveMargin && x.Action.Account.Amount > 0
		if topUp || kind == envelope.Deposit || kind == envelope.RevokeKey {
			urgent = append(urgent, x)
		}
	}
	return urgent
}

func (r *referee) checkUrgentActions(urgent []envelope.Excerpt, result *match.Result) {
	for _, wanted := range urgent {
		r.report.Seen["urgent action"]++
		isWanted := func(x envelope.Excerpt) bool { return x.Account == wanted.Account && x.ID() == wanted.ID() }
		if !slices.ContainsFunc(result.Body.Actions, isWanted) && !isMoot(&wanted, result) {
			outcome, _ := lastOutcome(result, wanted.Account, wanted.ID())
			r.breach(UrgentActionsGetIn, "an action of kind %d by %v was kept out (%v)",
				wanted.Action.Kind, wanted.Account, outcome.Reason)
		}
	}
}

// isMoot reports whether an action is a revocation by an account that this block left with no money
// and no keys, and in which it made no trade. Room for actions goes by equity, so such an account may
// get none. But its key has done nothing and is gone, which is all that the revocation could have achieved.
func isMoot(wanted *envelope.Excerpt, result *match.Result) bool {
	after, _ := result.State.View(wanted.Account)
	traded := slices.ContainsFunc(result.Body.Orders, func(x envelope.Excerpt) bool { return x.Account == wanted.Account })
	return wanted.Action.Kind == envelope.RevokeKey && after.Equity == 0 && len(after.Keys) == 0 && !traded
}
