package hlapi

import (
	"cmp"
	"context"
	"encoding/json"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/store/history"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// describeVaultMovement is the delta of a transfer for a vault's shares, or of a claim of rewards.
func describeVaultMovement(t *ledger.Transfer) object {
	amount, x := dollars(t.Amount), &t.Redeemed
	other, _ := unit.ParseAddress(t.Destination)
	switch {
	case t.Kind == envelope.ClaimRewards:
		return object{"type": "rewardsClaim", "amount": amount, "token": "USDC"}
	case t.Kind == envelope.OpenVault:
		return object{"type": "vaultCreate", "vault": t.To, "usdc": amount, "fee": "0.0"}
	case t.Kind == envelope.VaultDistribute:
		return object{"type": "vaultDistribution", "vault": t.From, "usdc": amount}
	case t.Kind == envelope.VaultDeposit && t.To == unit.Address{}:
		return object{"type": "vaultDeposit", "vault": other, "usdc": amount}
	case t.Kind == envelope.VaultDeposit && !t.IsRefund:
		return object{"type": "vaultDeposit", "vault": t.To, "usdc": amount}
	}
	vault, asked, basis := t.From, min(x.Asked, t.Amount+x.Commission+x.ClosingCost), x.Basis
	if t.IsRefund {
		vault, asked, basis = other, t.Amount, t.Amount
	}
	return object{
		"type": "vaultWithdraw", "vault": vault, "user": t.To, "requestedUsd": dollars(asked), "netWithdrawnUsd": amount,
		"commission": dollars(x.Commission), "closingCost": dollars(x.ClosingCost), "basis": dollars(basis),
	}
}

// maxFollowers bounds those that vaultDetails lists, and maxSummaries the vaults of vaultSummaries. The native API has pages of all.
const maxFollowers, maxSummaries = 100, 10_000

var standsAlone = object{"type": "normal"}

func (s *presenter) vaultDetails(ctx context.Context, r request) (any, error) {
	address, err := unit.ParseAddress(r.VaultAddress)
	if err != nil {
		return nil, refusal.Errorf(refusal.BadRequest, "vaultAddress: %v", err)
	}
	user, err := unit.ParseAddress(cmp.Or(r.User, unit.Address{}.String()))
	if err != nil {
		return nil, refusal.Errorf(refusal.BadRequest, "user: %v", err)
	}
	v, exists := r.state.Vault(address)
	if !exists {
		return nil, nil
	}
	r.user = address
	valuations, err := s.valuations(ctx, r)
	details := object{
		"name": v.Name, "vaultAddress": address, "leader": v.Leader, "description": v.Description,
		"portfolio": portfolioOf(r.present, valuations), "apr": yearlyReturn(r.state.Time(), &v, valuations), "followerState": nil,
		"leaderFraction": number(v.LeaderShare), "leaderCommission": number(v.Terms.Commission),
		"maxDistributable": number(v.Distributable), "maxWithdrawable": 0, "isClosed": v.Closed, "relationship": standsAlone,
		"allowDeposits": v.TakesDeposits, "alwaysCloseOnWithdraw": v.AlwaysCloses,
		"costLimit": number(v.Terms.CostLimit), "lossLimit": number(v.Terms.LossLimit), // Halyard's own
	}
	if h, holds := r.state.Holding(address, user); holds {
		details["followerState"], details["maxWithdrawable"] = describeFollower(r.present, &h), number(h.Redeemable)
	}
	followers := []object{}
	for h := range r.state.Holders(address, unit.Address{}) {
		follower := describeFollower(r.present, &h)
		if h.Holder == v.Leader {
			follower["user"] = "Leader"
		}
		if followers = append(followers, follower); len(followers) == maxFollowers {
			break
		}
	}
	details["followers"] = followers
	return details, err
}

func number[N unit.Decimal | unit.Micros](millionths N) json.Number {
	return json.Number(unit.Decimal(millionths).String())
}

// yearlyReturn is that of the last 30 days, or of at least one, at the same pace for a year.
func yearlyReturn(now unit.Time, v *ledger.VaultView, valuations []history.Valuation) float64 {
	first := history.Return{Time: v.Opened, Growth: unit.Million}
	for _, r := range history.ReturnsOf(valuations) {
		if r.Time <= now-30*oneDay {
			first = r
		}
	}
	if first.Growth == 0 {
		return 0
	}
	return float64(v.SharePrice-first.Growth) / float64(first.Growth) * float64(365*oneDay) / float64(max(now-first.Time, oneDay))
}

// equityIn counts a deposit that waits for its price, since it has left the account.
func equityIn(h *ledger.HoldingView) unit.Micros { return h.Value + h.Depositing }

func describeFollower(p present, h *ledger.HoldingView) object {
	return object{
		"user": h.Holder, "vaultEquity": dollars(equityIn(h)), "pnl": dollars(h.Value - h.Basis), "allTimePnl": dollars(h.Value - h.Basis + h.Gained),
		"daysFollowing": int64((p.state.Time() - h.Since) / oneDay), "vaultEntryTime": millis(h.Since), "lockupUntil": millis(h.LockedUntil),
	}
}

func userVaultEquities(_ *presenter, r request) any {
	return each(r.state.Holdings(r.user), func(h *ledger.HoldingView) object {
		return object{"vaultAddress": h.Vault, "equity": dollars(equityIn(h)), "lockedUntilTimestamp": millis(h.LockedUntil)}
	})
}

func totalVaultEquity(p present, user unit.Address) (total dollars) {
	for _, h := range p.state.Holdings(user) {
		total += dollars(equityIn(&h))
	}
	return total
}

func leadingVaults(p present, user unit.Address) []object {
	led := []object{}
	for _, h := range p.state.Holdings(user) {
		if v, _ := p.state.Vault(h.Vault); v.Leader == user {
			led = append(led, object{"address": v.Address, "name": v.Name})
		}
	}
	return led
}

func (s *presenter) vaultSummaries(_ context.Context, r request) (any, error) {
	summaries := []object{}
	for address := range r.state.Vaults(unit.Address{}) {
		v, _ := r.state.Vault(address)
		summaries = append(summaries, object{
			"name": v.Name, "vaultAddress": address, "leader": v.Leader, "tvl": dollars(v.Equity), "isClosed": v.Closed,
			"relationship": standsAlone, "createTimeMillis": millis(v.Opened),
		})
		if len(summaries) == maxSummaries {
			break
		}
	}
	return summaries, nil
}
