package thief

// This file checks the promises about where money goes.

import (
	"maps"
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// pastIndexes are every market's, and the time until which they stood.
type pastIndexes struct {
	prices []unit.Ticks
	until  unit.Time
}

// noteIndexes records the indexes that a block has replaced, and forgets those that are too old to count.
func (r *referee) noteIndexes(next *ledger.State) {
	replaced := pastIndexes{until: next.Time()}
	for market := range unit.Market(len(r.genesis.Markets)) {
		replaced.prices = append(replaced.prices, r.state.Price(market))
	}
	oldest := next.Time() - 2*r.genesis.Rules.WithdrawalPause
	r.indexes = slices.DeleteFunc(append(r.indexes, replaced), func(p pastIndexes) bool { return p.until <= oldest })
}

// longestLeap is how far index is from the furthest recent one.
func (r *referee) longestLeap(market unit.Market, index unit.Ticks) (longest unit.Ticks) {
	for _, past := range r.indexes {
		from := past.prices[market]
		distance := max(index-from, from-index)
		longest = max(longest, distance)
	}
	return longest
}

// checkCrossPools requires that no cross pool loses money but by its own positions, fills and
// actions, or as the margin for lots that it has just added to an isolated position.
func (r *referee) checkCrossPools(b *blockAccounts) {
	explained := map[unit.Address]unit.Micros{}
	traded := map[unit.Address]bool{}
	for _, l := range b.legs {
		account := l.pool.account
		traded[account] = true
		switch {
		case !l.pool.isolated:
			explained[account] += l.bargain - l.fee
		case l.reduces():
			explained[account] -= l.builderFee
		default:
			// No margin is more than the whole value of the lots, or else the least that a position needs.
			// After a leap of the index, the volatility margin may be more.
			wholeValue := r.value(l.Market, b.State.Price(l.Market), l.Size)
			mostMargin := max(wholeValue, 2*r.genesis.Markets[l.Market].MinMargin)
			mostMargin = max(mostMargin, r.value(l.Market, r.longestLeap(l.Market, b.State.Price(l.Market)), l.Size))
			explained[account] -= mostMargin + max(l.fee, 0) + max(-l.bargain, 0)
		}
	}
	for _, x := range b.Body.Actions {
		explained[x.Account] -= r.drawnByLeverage(b, &x)
	}
	for account := range r.state.Addresses() {
		cross := pool{account: account}
		least := b.opening[cross] + b.paidIn[cross] + explained[account]
		missing := least - b.after[account].CrossEquity
		if missing <= 0 {
			continue
		}
		if len(openPositions(b.before[account])) == 0 && !traded[account] {
			r.breach(IdleMoneyIsSafe, "%v lost $%v", account, missing)
			continue
		}
		beyondMargin := deficit(b.opening, func(a unit.Address) bool { return a == account })
		r.breach(IsolationHolds, "$%v left the cross pool of %v, whose pools were $%v below zero",
			missing, account, beyondMargin)
	}
}

// drawnByLeverage is what an isolated position lacks for a leverage that x sets. From protocol 4 it draws that from the cross pool.
func (r *referee) drawnByLeverage(b *blockAccounts, x *envelope.Excerpt) unit.Micros {
	a := x.Action.Account
	if x.Action.Kind != envelope.SetLeverage || a.Leverage == 0 || r.genesis.Upgrade.Founding < genesis.Protocol4 {
		return 0
	}
	for _, p := range openPositions(b.before[x.Account]) {
		if isolated := poolOf(x.Account, p.Market, true); p.Isolated && p.Market == a.Market {
			perLot := r.value(p.Market, b.State.Price(p.Market), 1)/unit.Micros(a.Leverage) + 1
			return max(perLot*unit.Micros(abs(p.Size))-b.opening[isolated]-min(b.paidIn[isolated], 0), 0)
		}
	}
	return 0
}

func (r *referee) checkWithdrawals(b *blockAccounts) {
	var signed, paid unit.Micros
	for _, x := range b.Body.Actions {
		if x.Action.Kind == envelope.Withdraw {
			signed += x.Action.Account.Amount
		}
	}
	for _, receipt := range b.Withdrawals {
		paid += receipt.Amount
	}
	if paid != signed {
		r.breach(WithdrawalsPayInFull, "withdrawals of $%v were paid $%v", signed, paid)
	}
	if funds := b.State.Funds(); funds.Insurance+funds.Treasury < 0 {
		r.breach(WithdrawalsPayInFull, "custody is $%v short of the accounts", -funds.Insurance-funds.Treasury)
	}
}

func (r *referee) checkHaircuts(b *blockAccounts) {
	for _, l := range b.legs {
		if l.Kind != block.Deleverage || !l.isMaker {
			continue
		}
		lost := l.fee - l.bargain
		gained := max(r.gainBetween(r.lastSolvent, b.State, l.Market, -l.change), 0)
		if lost > 0 {
			r.report.Seen["haircut"]++
		}
		if lost > gained {
			r.breach(HaircutsAreBounded, "%v paid $%v for %d lots that had gained $%v", l.pool.account, lost, l.Size, gained)
		}
	}
}

// checkPaymentsToPools requires that a forced close pays a pool its deficit and nothing more. So a pool that
// is paid anything must be left with no equity, whether it was bankrupt at the index or became so by a haircut.
func (r *referee) checkPaymentsToPools(b *blockAccounts) {
	if !r.state.Funds().Settling {
		r.plannedEquity, r.kept = maps.Clone(b.opening), map[pool]unit.Micros{}
	}
	equity, kept := r.plannedEquity, r.kept
	for _, l := range b.legs {
		forced := l.Kind == block.Deleverage || l.Kind == block.Liquidation && !l.isMaker
		if !forced {
			continue
		}
		equity[l.pool] -= l.fee
		_, wasPaid := kept[l.pool]
		switch {
		case l.fee < 0:
			kept[l.pool] = equity[l.pool]
		case wasPaid && l.isMaker:
			kept[l.pool] -= l.fee
		}
	}
	if b.State.Funds().Settling {
		return // Haircuts may be yet to come.
	}
	for paid, surplus := range kept {
		if surplus > 0 {
			r.breach(OnlyDeficitsArePaid, "%v had $%v at the index, and was paid $%v more than it needed",
				paid.account, b.opening[paid], surplus)
		}
	}
}

func (r *referee) checkStaleMarkets(b *blockAccounts) {
	for _, l := range b.legs {
		if !b.State.Stale(l.Market) {
			continue
		}
		r.report.Seen["fill in a stale market"]++
		if !l.reduces() {
			r.breach(StaleOnlyReduces, "%v held %d lots and traded %d", l.pool.account, l.held, l.change)
		}
	}
}

// checkGangsGain works out what the gang took in a block: its gain, less what its net positions
// made and what it made by trading with the orders of others. Only a bankruptcy may make that positive.
func (r *referee) checkGangsGain(b *blockAccounts) {
	taken := r.rewardsEarned(b) + b.ownFeesBack
	for account := range r.gang.owns {
		taken += b.after[account].Equity
	}
	for p, equity := range b.opening {
		if r.inGang(p.account) {
			taken -= equity
		}
	}
	for p, amount := range b.paidIn {
		if r.inGang(p.account) {
			taken -= amount
		}
	}
	for _, l := range b.legs {
		if r.inGang(l.pool.account) && !r.inGang(l.other) && l.Kind != block.Deleverage {
			taken -= l.bargain + l.rebate
		}
	}
	bound := deficit(b.opening, r.inGang)
	if r.state.Funds().Settling {
		bound = max(bound, deficit(r.plannedEquity, r.inGang))
	}
	if taken > bound {
		r.breach(GangGainsNothing, "the gang took $%v, where its bankruptcies allow $%v", taken, bound)
	}
}

// checkBounds holds the block to the limits on what a bad price can cost.
func (r *referee) checkBounds(b *blockAccounts) {
	var mostInsured unit.Micros
	for i := range r.genesis.Markets {
		market, spec := unit.Market(i), &r.genesis.Markets[i]
		mostInsured += spec.InsurancePerDay
		before, after := r.state.Market(market), b.State.Market(market)
		open := r.value(market, after.Price, after.OpenInterest)
		if after.OpenInterest > before.OpenInterest && open > spec.OpenInterestCap {
			r.breach(BadPricesAreBounded, "open interest grew to $%v, past its cap of $%v", open, spec.OpenInterestCap)
		}
	}
	if lost := r.state.Funds().Insurance - b.State.Funds().Insurance; lost > mostInsured {
		r.breach(BadPricesAreBounded, "the fund lost $%v in one block, where the markets allow $%v a day", lost, mostInsured)
	}
	if owed := deficit(equities(b.after), everyone); owed > 0 && !b.State.Funds().Settling {
		r.breach(BadPricesAreBounded, "the block left pools $%v below zero", owed)
	}
}
