package explain

import (
	"fmt"

	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
)

type kindAndCode struct {
	kind envelope.Kind
	code refusal.Code
}

const (
	onlyTheLeader    = "only the vault's leader may do that, with its account's own key"
	nobodyCouldSpend = "the address is damaged, or nobody has its key, so the money would be lost; check it"
	followsOwner     = "a subaccount has its owner's builders and referrer, and only the owner's own key may approve a builder"
)

// ofVaultsAndRewards explains the codes that mean something else for those actions.
var ofVaultsAndRewards = map[kindAndCode]string{
	{envelope.Withdraw, refusal.NotForVault}:              "a vault can neither withdraw from the exchange nor be paid outside it; give a wallet's address, or to leave a vault withdraw from that vault",
	{envelope.Withdraw, refusal.KeyNotAllowed}:            "only the owner's key may withdraw, and not to a trading key, an API wallet or a subaccount; give a wallet's address",
	{envelope.Withdraw, refusal.Malformed}:                nobodyCouldSpend,
	{envelope.Transfer, refusal.Malformed}:                nobodyCouldSpend,
	{envelope.OpenVault, refusal.KeyNotAllowed}:           "only a main account may open a vault, with its own key",
	{envelope.VaultDeposit, refusal.StalePrices}:          "the account or the vault has a position in a market whose index is stale; try again when it is fresh",
	{envelope.VaultWithdraw, refusal.InsufficientFunds}:   "the account has nothing in that vault; list its holdings",
	{envelope.VaultWithdraw, refusal.LeaderStake}:         fmt.Sprintf("a leader must keep 5%% of its vault and $%v; to take out everything, close the vault", envelope.MinVaultOpening),
	{envelope.ConfigureVault, refusal.KeyNotAllowed}:      onlyTheLeader,
	{envelope.VaultDistribute, refusal.KeyNotAllowed}:     onlyTheLeader,
	{envelope.VaultDistribute, refusal.VaultBusy}:         "the vault's last distribution has yet to end; wait for it",
	{envelope.VaultDistribute, refusal.BadAmount}:         "a distribution must be at least a millionth of the vault, or 0 to close it",
	{envelope.VaultDistribute, refusal.InsufficientFunds}: "the vault's positions need that money, and a vault can close only once it has none; reduce them first",
	{envelope.ApproveBuilder, refusal.KeyNotAllowed}:      followsOwner,
	{envelope.SetReferrer, refusal.KeyNotAllowed}:         followsOwner,
	{envelope.ClaimRewards, refusal.InsufficientFunds}:    "there are no rewards to claim",
}
