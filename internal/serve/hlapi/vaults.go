package hlapi

import (
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/protocol/envelope"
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
