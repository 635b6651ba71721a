package thief

// This file checks that a vault serves each request by one fraction, as far as a block that serves only that request can show it.

import (
	"math"
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func (r *referee) checkFractions(b *blockAccounts, vault *ledger.VaultView, legs []leg) {
	after, exists := b.State.Vault(vault.Address)
	if !exists || after.Closed || b.State.Protocol() < genesis.Protocol5 { // A vault that closes may pay its leader a block later.
		return
	}
	served := slices.DeleteFunc(slices.Clone(b.notes.Transfers), func(t ledger.Transfer) bool { return t.From != vault.Address && t.To != vault.Address })
	isOther := func(t ledger.Transfer) bool { return t.Kind != envelope.VaultDistribute }
	switch {
	case len(served) == 0:
	case !slices.ContainsFunc(served, isOther):
		r.checkDistribution(vault, served)
	case len(served) > 1:
	case served[0].Kind == envelope.VaultDeposit && served[0].Destination != vault.Leader.String() && after.LeaderShare < envelope.LeaderStake:
		r.breach(SharesAreFair, "a deposit left the leader of %v with %v of it", vault.Address, after.LeaderShare)
	case served[0].Kind == envelope.VaultWithdraw && !slices.ContainsFunc(legs, func(l leg) bool { return !l.isExit }):
		r.checkClosing(b, vault, &served[0], legs)
	}
}

func gross(t *ledger.Transfer) float64 {
	return float64(t.Amount + t.Redeemed.Commission + t.Redeemed.ClosingCost)
}

// checkClosing requires that a withdrawal has closed no greater fraction of any position than it has taken of the vault.
func (r *referee) checkClosing(b *blockAccounts, vault *ledger.VaultView, t *ledger.Transfer, legs []leg) {
	const slack = 1.05 // Funding that has built up lowers what a leaver gets.
	taken := slack * gross(t) / float64(max(b.opening[pool{account: vault.Address}], 1))
	for _, p := range openPositions(b.before[vault.Address]) {
		var closed unit.Lots
		for _, l := range legs {
			if l.Market == p.Market {
				closed += l.Size
			}
		}
		if float64(closed) > taken*float64(abs(p.Size))+1 {
			r.breach(SharesAreFair, "a withdrawal of %.6f of %v closed %d of its %d lots", taken, vault.Address, closed, p.Size)
		}
	}
}

// checkDistribution requires that each holder has been paid in proportion to its holding.
func (r *referee) checkDistribution(vault *ledger.VaultView, payments []ledger.Transfer) {
	if vault.Equity < unit.USD {
		return
	}
	paid, all := map[unit.Address]float64{}, 0.0
	for i := range payments {
		paid[payments[i].To], all = gross(&payments[i]), all+gross(&payments[i])
	}
	r.report.Seen["distribution"]++
	for h := range r.state.Holders(vault.Address, unit.Address{}) {
		due := all * float64(h.Value) / float64(vault.Equity)
		if math.Abs(paid[h.Holder]-due) > 10*(1+all/float64(vault.Equity))+due*1e-9 {
			r.breach(SharesAreFair, "%v had %.0f micros of a distribution of %v, and its share is %.0f", h.Holder, paid[h.Holder], vault.Address, due)
		}
	}
}
