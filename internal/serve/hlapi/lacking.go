package hlapi

import (
	"context"
	"encoding/json"

	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// This file answers for what Halyard has no equal of: spot, staking and the like.
// A question about those gets the answer of an account that has none.

// There is no spot trading, but the clients do not start without a list of
// tokens, and one of them not without a pair. Nothing trades under its id.
const (
	spotMeta = `{"tokens":[{"name":"USDC","index":0,"szDecimals":6,"weiDecimals":6,"tokenId":"0x00000000000000000000000000000000",` +
		`"isCanonical":true,"evmContract":null,"fullName":null,"deployerTradingFeeShare":"0.0"}],` +
		`"universe":[{"name":"@0","tokens":[0,0],"index":0,"isCanonical":false}]}`
	spotContexts = `[{"coin":"@0","markPx":"1.0","midPx":"1.0","prevDayPx":"1.0","dayNtlVlm":"0.0","dayBaseVlm":"0.0",` +
		`"circulatingSupply":"0.0","totalSupply":"0.0"}]`
	spotState = `{"balances":[]}`
)

// emptyAnswers are by the type of query.
var emptyAnswers = map[string]string{
	"spotMeta":                   spotMeta,
	"spotMetaAndAssetCtxs":       "[" + spotMeta + "," + spotContexts + "]",
	"spotClearinghouseState":     spotState,
	"outcomeMeta":                `{"outcomes":[],"questions":[]}`,
	"perpDexs":                   `[null]`,
	"perpAnnotation":             `null`,
	"perpCategories":             `[]`,
	"perpConciseAnnotations":     `[]`,
	"borrowLendUserState":        `{"tokenToState":[],"health":"healthy","healthFactor":null}`,
	"allBorrowLendReserveStates": `[]`,
	"userAuthState":              `{"slhPubKey":null}`,
	"userAbstraction":            `"disabled"`,
	"userDexAbstraction":         `false`,
	"isVip":                      `false`,
	"userToMultiSigSigners":      `null`,
	"delegations":                `[]`,
	"delegatorHistory":           `[]`,
	"delegatorRewards":           `[]`,
	"delegatorSummary":           `{"delegated":"0.0","undelegated":"0.0","totalPendingWithdrawal":"0.0","nPendingWithdrawals":0}`,
	"maxMarketOrderNtls":         `[]`, // a market order has no limit of its own
	"liquidatable":               `[]`, // blocks liquidate, and leave nothing for a trader to take over
}

// replyTo finds how to answer a type of query.
func replyTo(kind string) (reply, error) {
	if how, ok := replies[kind]; ok {
		return how, nil
	}
	if text, ok := emptyAnswers[kind]; ok {
		return cheap(0, func(*presenter, request) any { return json.RawMessage(text) }), nil
	}
	return reply{}, unserved("queries", kind)
}

func unserved(what, kind string) error {
	return refusal.Errorf(refusal.BadRequest, "Halyard does not serve %s of type %.40q: it has perpetuals only, "+
		"and docs/api/hyperliquid-calls.md lists what it serves", what, kind)
}

// userRateLimit describes a budget of requests, which Halyard does not keep: its limit is a rate.
// So nothing is ever used up, and the cap is what that rate allows in a day.
func (s *presenter) userRateLimit(_ context.Context, r request) (any, error) {
	now, err := s.History.Valuation(r.user)
	openOrders, perSecond, _ := r.state.Limits(r.user)
	left := s.rateLeft(r.state, r.user)
	reply := object{
		"nRequestsUsed": 0, "nRequestsSurplus": 0,
		"nRequestsCap":     int64(perSecond) * int64(oneDay/unit.Second),
		"actionsPerSecond": perSecond, "maxOpenOrders": openOrders, "actionsLeft": left.Actions, "cancelsLeft": left.Cancels,
	}
	return s.addTotal(reply, r.present, "cumVlm", now.Volume, &now), err
}

// preTransferCheck says whether user can be paid any amount. If not, a payment must be large enough to open an account.
func (s *presenter) preTransferCheck(r request) any {
	_, exists := r.state.Account(r.user)
	answer := object{"fee": "0.0", "isSanctioned": false, "userExists": exists, "userHasSentTx": exists}
	if !exists {
		answer["minAmount"] = dollars(s.genesis.Rules.MinDeposit)
	}
	return answer
}
