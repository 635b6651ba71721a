package thief

// This file checks the loss limit, of "What a leader can take" in docs/trading/vaults.md.

import (
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A floor is the lowest that the one under a share's price can be. It follows the price up in each block in which the vault has a fill.
type floor struct {
	price float64 // in millionths of the first
	asOf  unit.Time
}

func (f floor) at(now unit.Time, limit float64) float64 {
	return f.price * max(1-limit*float64(now-f.asOf)/float64(oneDay), 0)
}

// checkFloor requires that no order of a vault's adds to a position and leaves its shares below their floor.
// So a leader that has passed that much to a friend, by whatever means, can make no new bet for it.
func (r *referee) checkFloor(b *blockAccounts, vault *ledger.VaultView, legs []leg) {
	now, limit := b.Header.Time, float64(vault.Terms.LossLimit)/unit.Million
	lowest := r.floors[vault.Address].at(now, limit)
	after, exists := b.State.Vault(vault.Address)
	if !exists {
		delete(r.floors, vault.Address)
		return
	}
	if float64(after.SharePrice) < lowest {
		r.report.Seen["vault below its floor"]++
	}
	if len(legs) > 0 {
		r.floors[vault.Address] = floor{max(lowest, float64(after.SharePrice)*(1-limit)), now}
	}
	changesShares := func(t ledger.Transfer) bool { return t.From == vault.Address || t.To == vault.Address }
	if vault.Equity <= 0 || slices.ContainsFunc(b.notes.Transfers, changesShares) {
		return // The number of shares at each fill is not known.
	}
	perMicro := float64(vault.SharePrice+1) / float64(vault.Equity) // A view's price is rounded down.
	equity := b.opening[pool{account: vault.Address}]
	start := equity
	for _, l := range legs {
		if equity += l.bargain - l.fee; l.Kind == block.Deleverage {
			start = min(start, equity) // No leader chooses a haircut.
		}
		if l.reduces() {
			continue
		}
		price, least := float64(equity+1)*perMicro, max(lowest, float64(start)*perMicro*(1-limit))
		if price < least*(1-1e-9) {
			r.breach(LeadersAreBounded, "%v added to a position with its shares at %.6f, below their floor of %.6f", vault.Address, price/unit.Million, least/unit.Million)
		} else if price < least*1.03 {
			r.report.Seen["added risk near a vault's floor"]++
		}
	}
}
