package client

// This file has the actions and queries of vaults, builders, referrers and validators' pay. They need protocol 4.

import (
	"context"

	"github.com/halyard-exchange/halyard/protocol/eip712"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// OpenVault opens one that the account leads, at Account().Vault(id), where id is this action's.
// To trade it, make a Client whose Config.Account is that address. envelope.UsualVaultTerms suit most.
func OpenVault(name, description string, amount unit.Micros, terms envelope.VaultTerms) envelope.Action {
	return accountAction(envelope.OpenVault, envelope.AccountAction{Name: name, Description: description, Amount: amount, Terms: terms})
}

// DepositInVault buys shares. If the vault has a position they are priced about 15 s after the outcome, or later: see Holdings.
func DepositInVault(vault unit.Address, amount unit.Micros) envelope.Action {
	return accountAction(envelope.VaultDeposit, envelope.AccountAction{Address: vault, Amount: amount})
}

// WithdrawFromVault redeems shares worth at most amount, which may be envelope.AllWithdrawable. It is priced as a deposit is.
// Closing positions for it may cost at most the share closingCost of it; envelope.UsualClosingCost suits most.
func WithdrawFromVault(vault unit.Address, amount unit.Micros, closingCost unit.Decimal) envelope.Action {
	return accountAction(envelope.VaultWithdraw, envelope.AccountAction{Address: vault, Amount: amount, Rate: closingCost})
}

// ConfigureVault says whether a vault takes others' deposits, and whether every withdrawal closes its share of the positions. Nil changes nothing.
func ConfigureVault(vault unit.Address, takesDeposits, alwaysCloses *bool) envelope.Action {
	return accountAction(envelope.ConfigureVault, envelope.AccountAction{
		Address: vault, TakesDeposits: eip712.Choose(takesDeposits), AlwaysCloses: eip712.Choose(alwaysCloses),
	})
}

// Distribute pays an amount of a vault to its holders, in proportion. An amount of 0 pays out everything, and ends the vault.
func Distribute(vault unit.Address, amount unit.Micros) envelope.Action {
	return accountAction(envelope.VaultDistribute, envelope.AccountAction{Address: vault, Amount: amount})
}

// ApproveBuilder has every order of one key pay a builder that share of its fills. With the zero key it sets the most that an
// EIP-712 order may name for that builder instead. A rate of 0 revokes.
func ApproveBuilder(builder unit.Address, rate unit.Decimal, key unit.Address) envelope.Action {
	return accountAction(envelope.ApproveBuilder, envelope.AccountAction{Address: builder, Rate: rate, Key: key})
}

// RegisterReferrer gives the account a referral code, for good.
func RegisterReferrer(code string) envelope.Action {
	return accountAction(envelope.RegisterReferrer, envelope.AccountAction{Name: code})
}

// SetReferrer names the account's referrer by its code, for good.
func SetReferrer(code string) envelope.Action {
	return accountAction(envelope.SetReferrer, envelope.AccountAction{Name: code})
}

// ClaimRewards moves what the account has earned as a builder or a referrer into it.
func ClaimRewards() envelope.Action {
	return accountAction(envelope.ClaimRewards, envelope.AccountAction{})
}

// Vaults is one validator's word on a page of the vaults.
func (c *Client) Vaults(ctx context.Context, request *halyardv1.ListVaultsRequest) (*halyardv1.ListVaultsResponse, error) {
	return query(ctx, c, exchange.ListVaults, request)
}

// Vault is one validator's word on a vault, and a page of its holders. Holdings gives its positions.
func (c *Client) Vault(ctx context.Context, request *halyardv1.GetVaultRequest) (*halyardv1.GetVaultResponse, error) {
	return query(ctx, c, exchange.GetVault, request)
}

// Rewards is one validator's word on an account's builders and referrer, and on what it has earned as either.
func (c *Client) Rewards(ctx context.Context, account unit.Address) (*halyardv1.GetRewardsResponse, error) {
	return query(ctx, c, exchange.GetRewards, &halyardv1.GetAccountRequest{Account: account.String()})
}

// Pay is one validator's word on what each seat has earned and missed.
func (c *Client) Pay(ctx context.Context) (*halyardv1.GetPayResponse, error) {
	return query(ctx, c, exchange.GetPay, &halyardv1.GetPayRequest{})
}
