package eip712

import "github.com/halyard-exchange/halyard/protocol/wire"

// Actions on vaults. They are signed as trading actions are, but only by the owner's own key.
const (
	CreateVault     Type = "createVault"     // Name, Description, USD
	VaultTransfer   Type = "vaultTransfer"   // Address, Deposit, USD
	VaultModify     Type = "vaultModify"     // Address, AllowDeposits, AlwaysClose
	VaultDistribute Type = "vaultDistribute" // Address, USD
)

// Bounds on a vault's texts, in bytes. They hold any that Hyperliquid's clients allow.
const (
	MaxVaultName        = 150
	MaxVaultDescription = 750
)

// OnVaults reports whether t is an action on a vault.
func (t Type) OnVaults() bool {
	return t == CreateVault || t == VaultTransfer || t == VaultModify || t == VaultDistribute || t == VaultDeposit || t == VaultWithdraw
}

// OnRewards reports whether t is about builders or referrers.
func (t Type) OnRewards() bool {
	return t == ApproveBuilderFee || t == RegisterReferrer || t == SetReferrer || t == ClaimRewards
}

// A Choice sets a flag, or leaves it as it is.
type Choice uint8

// The choices.
const (
	Unchanged Choice = iota
	No
	Yes
)

// Choose is Unchanged for nil.
func Choose(flag *bool) Choice {
	if flag == nil {
		return Unchanged
	}
	return No + Choice(count(*flag))
}

// Or is the flag that c makes of one that stands.
func (c Choice) Or(standing bool) bool { return c == Yes || c == Unchanged && standing }

// ReadChoice decodes one.
func ReadChoice(r *wire.Reader) Choice { return wire.UpTo(r, Yes) }
