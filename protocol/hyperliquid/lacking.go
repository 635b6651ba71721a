package hyperliquid

import (
	"cmp"

	"github.com/halyard-exchange/halyard/protocol/eip712"
	"github.com/halyard-exchange/halyard/protocol/refusal"
)

const (
	oneBalance = "an account has one balance, in USDC, and it is for perpetuals; pay another account with usdSend"
	oneMode    = "every account has one balance and one set of markets, so there is nothing to set"
)

// alternatives say what a trader can do in place of an action that Halyard has no equal of.
var alternatives = map[eip712.Type]string{
	"sendAsset":                 oneBalance,
	"agentSendAsset":            oneBalance,
	"trailingStop":              "place a stop, and move it with modify",
	"spotSend":                  oneBalance,
	"usdClassTransfer":          oneBalance,
	"subAccountSpotTransfer":    "there are no spot balances; use subAccountTransfer",
	"topUpIsolatedOnlyMargin":   "add an amount with updateIsolatedMargin instead",
	"reserveRequestWeight":      "the rate limit follows the account's equity, so deposit more to raise it",
	"userSetAbstraction":        oneMode,
	"agentSetAbstraction":       oneMode,
	"userDexAbstraction":        oneMode,
	"agentEnableDexAbstraction": oneMode,
	"userPortfolioMargin":       oneMode,
}

// Unsupported is the refusal of a type of action that Halyard has no equal of.
func Unsupported(t eip712.Type) error {
	const otherwise = "Halyard has perpetuals only, and docs/api/hyperliquid-calls.md lists the actions that it takes"
	return refusal.Errorf(refusal.BadRequest, "action type %.40q is not supported: %s", t, cmp.Or(alternatives[t], otherwise))
}
