package thief

// This file checks the promises about vaults, builders and referrers.

import (
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const oneDay = 24 * 3600 * unit.Second

// vaultRecords is what the referee remembers of vaults and builders from block to block.
type vaultRecords struct {
	asked    map[block.Party]unit.Time     // when each request was made
	costs    map[unit.Address]float64      // the share of each vault that its fills have lately lost against the index
	approved map[unit.Address]unit.Decimal // the highest rate that each owner has ever signed for
	profits  map[[2]unit.Address]profit    // by vault and holder
}

// profit is the most that a holder has ever had, and had out, beyond what it put in.
type profit struct{ paidIn, takenOut, most unit.Micros }

// addMovements adds the money that vaults and rewards have moved, which no action states.
func (b *blockAccounts) addMovements() {
	for _, t := range b.notes.Transfers {
		if t.Kind.NeedsProtocol4() {
			b.paidIn[pool{account: t.From}] -= t.Amount
			b.paidIn[pool{account: t.To}] += t.Amount
		}
	}
	for i, n := range b.notes.Fills {
		maker, taker := &b.legs[2*i], &b.legs[2*i+1]
		maker.builderFee, taker.builderFee = n.Maker.BuilderFee, n.Taker.BuilderFee
		maker.rebate = max(min(maker.builderFee-maker.fee, taker.fee-taker.builderFee), 0)
	}
}

// rewardsEarned is what the gang has earned as builders and referrers in a block.
func (r *referee) rewardsEarned(b *blockAccounts) (earned unit.Micros) {
	for account := range r.gang.owns {
		earned += b.State.Rewards(account).Unclaimed - r.state.Rewards(account).Unclaimed
	}
	for _, t := range b.notes.Transfers {
		if t.Kind == envelope.ClaimRewards {
			earned += t.Amount
		}
	}
	return earned
}

func (r *referee) checkVaults(b *blockAccounts) {
	if r.vaults == nil {
		return
	}
	r.checkRequests(b)
	r.checkBuilders(b)
	for address := range r.state.Vaults(unit.Address{}) {
		vault, _ := r.state.Vault(address)
		legs := slices.DeleteFunc(slices.Clone(b.legs), func(l leg) bool { return l.pool.account != address })
		r.checkLeadersCosts(b, &vault, legs)
		r.checkFloor(b, &vault, legs)
		r.checkHolders(b, &vault, legs)
		r.checkPayments(b, &vault)
		r.checkFractions(b, &vault, legs)
	}
}

// checkRequests looks at who has been allowed to ask for what.
func (r *referee) checkRequests(b *blockAccounts) {
	codes := map[string]bool{}
	for _, x := range b.Body.Actions {
		kind, a := x.Action.Kind, x.Action.Account
		vault, _ := r.state.Vault(a.Address)
		holding, _ := r.state.Holding(a.Address, x.Account)
		isOwner := x.Signer == x.Account || x.Signer == b.after[x.Account].Owner || x.Signer == b.before[x.Account].Owner
		if kind.NeedsProtocol4() {
			r.asked[block.Party{Account: x.Account, Order: x.ID()}] = b.Header.Time
		}
		if kind == envelope.VaultDistribute {
			r.asked[block.Party{Account: a.Address}] = b.Header.Time
		}
		_, isOfVault := r.state.Vault(x.Account)
		switch {
		case isOfVault && kind != envelope.GrantKey && kind != envelope.RevokeKey && kind != envelope.Deposit && (kind != envelope.SetLeverage || a.Isolated):
			r.breach(LeadersAreBounded, "the vault %v took an action of kind %d", x.Account, kind)
		case kind >= envelope.OpenVault && kind <= envelope.ApproveBuilder && !isOwner:
			r.breach(SharesAreFair, "a trading key of %v took an action of kind %d", x.Account, kind)
		case (kind == envelope.ConfigureVault || kind == envelope.VaultDistribute) && vault.Opened != 0 && vault.Leader != x.Account:
			r.breach(LeadersAreBounded, "%v took an action of kind %d on another's vault", x.Account, kind)
		case kind == envelope.VaultWithdraw && b.Header.Time < holding.LockedUntil && !vault.Closed && !hasAction(b, envelope.VaultDistribute):
			r.breach(SharesAreFair, "%v withdrew before its lock had ended", x.Account)
		case kind == envelope.OpenVault:
			if opened, exists := b.State.Vault(x.Account.Vault(x.ID())); exists && opened.Terms != a.Terms {
				r.breach(LeadersAreBounded, "%v promised %+v, and its vault has %+v", x.Account, a.Terms, opened.Terms)
			}
		case kind == envelope.ApproveBuilder:
			r.approved[x.Account] = max(r.approved[x.Account], a.Rate)
		case kind == envelope.SetReferrer && r.state.Rewards(x.Account).Referrer != unit.Address{}:
			r.breach(RewardsAreEarned, "%v changed its referrer", x.Account)
		case kind == envelope.RegisterReferrer:
			for account := range r.gang.owns {
				codes[r.state.Rewards(account).Code] = true
			}
			if codes[a.Name] {
				r.breach(RewardsAreEarned, "%v took the code %q from another", x.Account, a.Name)
			}
			codes[a.Name] = true
		}
	}
}

func hasAction(b *blockAccounts, kind envelope.Kind) bool {
	return slices.ContainsFunc(b.Body.Actions, func(x envelope.Excerpt) bool { return x.Action.Kind == kind })
}

func (r *referee) checkBuilders(b *blockAccounts) {
	var paid, fees unit.Micros
	for _, l := range b.legs {
		payer := l.pool.account
		if _, isVault := b.State.Vault(payer); !isVault && b.after[payer].Owner != (unit.Address{}) {
			payer = b.after[payer].Owner
		}
		rate := min(r.approved[payer], envelope.MaxBuilderFee)
		if float64(l.builderFee) > float64(r.value(l.Market, l.Price, l.Size))*float64(rate)/unit.Million*(1+1e-12) {
			r.breach(RewardsAreEarned, "%v paid a builder $%v, having approved a rate of %v", l.pool.account, l.builderFee, rate)
		}
		if l.builderFee > 0 {
			r.report.Seen["builder's fee"]++
		}
		if paid += l.builderFee; l.Kind == block.Trade && r.inGang(l.pool.account) {
			fees += max(l.fee-l.builderFee, 0)
		}
	}
	earned := r.rewardsEarned(b)
	if earned > paid+fees/10 {
		r.breach(RewardsAreEarned, "the gang earned $%v, and paid builders $%v and the venue $%v", earned, paid, fees)
	}
	if earned > paid {
		r.report.Seen["referrer's share"]++
	}
}

// checkLeadersCosts keeps a bucket of its own, of what orders and the prices of liquidations have cost the vault.
func (r *referee) checkLeadersCosts(b *blockAccounts, vault *ledger.VaultView, legs []leg) {
	var cost unit.Micros
	for _, l := range legs {
		switch isLiquidated := l.Kind == block.Liquidation && !l.isMaker; {
		case l.Kind == block.Deleverage || l.isExit:
		case isLiquidated:
			cost -= l.bargain
		default:
			cost += l.fee - l.bargain
		}
	}
	limit := float64(vault.Terms.CostLimit) / unit.Million
	regained := limit * float64(b.Header.Time-r.state.Time()) / float64(oneDay)
	equity := max(b.opening[pool{account: vault.Address}], b.after[vault.Address].Equity+cost, 1)
	if deposits := b.paidIn[pool{account: vault.Address}]; deposits != 0 {
		equity += max(deposits, -deposits)
	}
	// This block's share is of what the earlier ones have left: two losses of a tenth take 19% of a holding.
	earlier := max(r.costs[vault.Address]-regained, 0)
	used := max(earlier+(1-earlier)*float64(cost)/float64(equity), 0)
	if cost < 0 && b.paidIn[pool{account: vault.Address}] != 0 {
		used = 0 // The equity that the gain was a share of is not known.
	}
	if r.costs[vault.Address] = used; used > limit/3 {
		r.report.Seen["vault near its cost limit"]++
	}
	if used > limit*1.0001 {
		r.breach(LeadersAreBounded, "fills have cost %v a share of %.6f, and its limit is %.6f", vault.Address, used, limit)
	}
}

// checkHolders requires that those who stay get all that the vault's positions gained, in a block in which it has traded only for withdrawals.
func (r *referee) checkHolders(b *blockAccounts, vault *ledger.VaultView, legs []leg) {
	if slices.ContainsFunc(legs, func(l leg) bool { return !l.isExit }) || vault.Equity <= 0 {
		return
	}
	if len(legs) > 0 {
		r.report.Seen["withdrawal that closes positions"]++
	}
	growth := float64(b.opening[pool{account: vault.Address}]) / float64(vault.Equity)
	for before := range r.state.Holders(vault.Address, unit.Address{}) {
		after, _ := b.State.Holding(vault.Address, before.Holder)
		has, asked := after.Value, false
		for _, t := range b.notes.Transfers {
			asked = asked || t.From == vault.Address && t.To == before.Holder
			if t.To == vault.Address && t.Destination == before.Holder.String() {
				has -= t.Amount
				asked = asked || len(openPositions(b.before[vault.Address])) > 0 // It may have paid for funding that is yet to come.
			}
		}
		if due := float64(before.Value) * growth; !asked && float64(has) < due*(1-1e-12)-3 {
			r.breach(SharesAreFair, "%v should have $%.6f in %v, and has $%v", before.Holder, due/unit.Million, vault.Address, has)
		}
	}
}

// checkPayments looks at the time of each deposit and withdrawal, and at the commission.
func (r *referee) checkPayments(b *blockAccounts, vault *ledger.VaultView) {
	before, after := openPositions(b.before[vault.Address]), openPositions(b.after[vault.Address])
	wasExposed := len(before) > 0 && len(after) > 0 && !slices.ContainsFunc(b.legs, func(l leg) bool { return l.pool.account == vault.Address && !l.isExit })
	isStale := slices.ContainsFunc(after, func(p ledger.PositionView) bool { return b.State.Stale(p.Market) })
	for _, t := range b.notes.Transfers {
		holder := t.To
		if t.To == vault.Address && t.Kind == envelope.VaultDeposit {
			holder, _ = unit.ParseAddress(t.Destination)
		} else if t.From != vault.Address {
			continue
		}
		if r.vaults.isSaver(holder) {
			r.report.Seen["payment of a saver's"]++
		}
		waited := b.Header.Time - r.asked[block.Party{Account: holder, Order: t.ID}]
		if t.Kind == envelope.VaultDistribute {
			waited = b.Header.Time - r.asked[block.Party{Account: vault.Address}]
		}
		// A leaver may go once it has waited long, if it gives up its part of the stale positions' whole value.
		x := t.Redeemed
		staleShare := float64(r.staleValue(b.after[vault.Address], b.State)) / float64(max(b.opening[pool{account: vault.Address}], 1))
		givesThemUp := t.Kind == envelope.VaultWithdraw && waited >= 900*unit.Second &&
			float64(x.ClosingCost) >= staleShare*float64(t.Amount+x.Commission)*0.99-3
		if (wasExposed || t.Kind == envelope.VaultDistribute && len(after) > 0) && (isStale && !givesThemUp || waited < r.genesis.Rules.ReportLife) {
			r.breach(SharesAreFair, "%v was served after %v, at an index that it could have known to be wrong", holder, waited.Duration())
		}
		r.checkCommission(b, vault, holder, &t)
	}
}

// checkCommission requires that a leader has had no more than its share of the highest profit that a holder has had.
func (r *referee) checkCommission(b *blockAccounts, vault *ledger.VaultView, holder unit.Address, t *ledger.Transfer) {
	key := [2]unit.Address{vault.Address, holder}
	p := r.profits[key]
	if t.To == vault.Address {
		p.paidIn += t.Amount
	} else {
		p.takenOut += t.Amount + t.Redeemed.Commission + t.Redeemed.ClosingCost
	}
	after, stays := b.State.Holding(vault.Address, holder)
	if t.Redeemed.Commission > 0 && !slices.ContainsFunc(b.legs, func(l leg) bool { return l.pool.account == vault.Address && !l.isExit }) {
		r.report.Seen["commission"]++
		p.most = max(p.most, p.takenOut+after.Value+after.Depositing-p.paidIn)
		if most := float64(p.most)*float64(vault.Terms.Commission)/unit.Million + 3; float64(t.Redeemed.Commission) > most && len(b.notes.Transfers) == 1 {
			r.breach(SharesAreFair, "%v paid a commission of $%v on a profit of at most $%v", holder, t.Redeemed.Commission, p.most)
		}
	}
	if r.profits[key] = p; !stays {
		delete(r.profits, key)
	}
}
