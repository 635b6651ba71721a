package hlapi

import (
	"fmt"
	"strings"
	"testing"

	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// says checks that the text at a path has each of some phrases.
func (r reading) says(path string, phrases ...string) {
	r.t.Helper()
	for _, phrase := range phrases {
		if text := r.at(path); !strings.Contains(text, phrase) {
			r.t.Errorf("%s is %q, which lacks %q, in %s", path, text, phrase, r.text)
		}
	}
}

func TestABlocksRefusalGivesTheLimitAndWhatWouldWork(t *testing.T) {
	small := wallet("small")
	v := newChain(t, func(g *genesis.Genesis) {
		g.Rules.EquityPerOrder = 100 * unit.USD
		g.Accounts = append(g.Accounts, genesis.Account{Address: small.Address(), Collateral: 200 * unit.USD})
	}).serve()
	act := func(kind envelope.Kind, a envelope.AccountAction) reading {
		return v.trade(v.sign(small, envelope.Action{Kind: kind, Account: &a}))
	}
	act(envelope.SetLeverage, envelope.AccountAction{Leverage: 21}).says("response", "bad_leverage: in block", "choose from 1 to 20")
	act(envelope.Transfer, envelope.AccountAction{Address: nobody.Address(), Amount: unit.USD}).says("response", "must be at least $10")
	act(envelope.Transfer, envelope.AccountAction{Address: ana.Address(), Amount: 195 * unit.USD}).says("response", "must keep $10", "may now send $200")
	act(envelope.Withdraw, envelope.AccountAction{Destination: ana.Address().String(), Amount: 201 * unit.USD}).
		says("response", "Insufficient balance for withdrawal.", "may now withdraw $200")
	act(envelope.MoveMargin, envelope.AccountAction{Amount: unit.USD}).says("response", "open isolated position")

	v.rest(ana, sell(1, 1001))
	orders := v.sign(small, buy(1, 1001, postOnly), sell(1, 990, ioc), buy(3, 999), buy(2, 998), buy(1, 997), sell(1, 1010))
	answer := v.trade(orders)
	const statuses = "response.data.statuses."
	answer.says(statuses+"0.error", "Post only order would have immediately matched", "The best ask is now 1001")
	answer.says(statuses+"1.error", "allow a worse price", "The best bid is now 999")
	answer.says(statuses+"3.error", "all its orders on one side of M0", "could now buy 3.97 M0")
	answer.says(statuses+"5.error", "one order open for each $100 of equity", "may now have 2")
	v.about(small, "orderStatus", fmt.Sprintf(`,"oid":%d`, orders.ID(5))).says("order.explanation", "for each $100 of equity")
}

func TestWhatHalyardLacksIsNeverASilentOK(t *testing.T) {
	v := newChain(t).serve()
	request := func(action string) reading {
		return v.post("/exchange", fmt.Appendf(nil, `{"action":%s,"nonce":1,"signature":{"r":"0x1","s":"0x1","v":27}}`, action))
	}
	request(`{"type":"sendAsset","amount":"1"}`).has("status", "err").says("response", "usdSend")
	request(`{"type":"tokenDelegate"}`).has("status", "err").says("response", "perpetuals only")
}

// ccxt would repeat a refused approval before every order.
func TestAnApprovalThatCanHaveNoEffectGetsANote(t *testing.T) {
	approval := envelope.Action{Kind: envelope.ApproveBuilder, Account: &envelope.AccountAction{Address: ben.Address(), Rate: 100}}
	approved := fmt.Sprintf(`,"builder":"%v"`, ben.Address())
	old := newChain(t, func(g *genesis.Genesis) { g.Upgrade.Founding = genesis.Protocol3 }).serve()
	old.post("/exchange", old.sign(ana, approval).json).has("status", "ok").says("note", "no builder fees")

	v, bot := newChain(t).serve(), wallet("bot")
	v.trade(v.sign(ana, envelope.Action{Kind: envelope.GrantKey, Account: &envelope.AccountAction{Address: bot.Address()}})).has("status", "ok")
	v.post("/exchange", v.sign(bot, approval).json).has("status", "ok").says("note", "nothing has changed")
	if fee := v.about(ana, "maxBuilderFee", approved).text; string(fee) != "0" {
		t.Errorf("a wallet has approved %s", fee)
	}
	v.trade(v.sign(ana, approval)).has("status", "ok")
	if fee := v.about(ana, "maxBuilderFee", approved).text; string(fee) != "10" {
		t.Errorf("the owner has approved %s", fee)
	}
}
