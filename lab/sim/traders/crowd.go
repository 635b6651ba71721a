package traders

import (
	"math/rand/v2"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/lab/sim/dice"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Compose is an envelope from one of the crowd. It mostly has orders near the index, and cancels of recent ones.
func (t *Traders) Compose() *envelope.Envelope {
	trader := rand.IntN(crowdSize)
	switch {
	case t.hasWallet(trader):
		return t.composeRequest(trader)
	case dice.Chance(0.05):
		return t.sign(trader, t.accountAction())
	case dice.Chance(0.3):
		return t.sign(trader, t.bracket(trader)...)
	}
	actions := make([]envelope.Action, dice.Between(1, 8))
	for i := range actions {
		actions[i] = t.action(trader)
	}
	return t.sign(trader, actions...)
}

func (t *Traders) action(trader int) envelope.Action {
	recent := t.placed[trader][max(0, len(t.placed[trader])-8):]
	switch roll := rand.IntN(100); {
	case len(recent) == 0 || roll < 70:
		return testkit.Place(t.order())
	case roll < 77:
		o := t.order()
		o.Replaces = dice.OneOf(recent...)
		return testkit.Place(o)
	case roll < 96:
		return envelope.Action{Kind: envelope.Cancel, Target: dice.OneOf(recent...)}
	case roll < 98:
		return envelope.Action{Kind: envelope.CancelMarket, Order: envelope.Order{Market: rand.N[unit.Market](crowdMarkets)}}
	case roll < 99:
		return envelope.Action{Kind: envelope.CancelAfter, Deadline: unit.TimeOf(t.now()) + dice.Between(0, 10*unit.Second)}
	}
	return envelope.Action{Kind: envelope.CancelAll}
}

func (t *Traders) order() envelope.Order {
	market := rand.N[unit.Market](crowdMarkets)
	o := envelope.Order{
		Market: market, Side: dice.OneOf(unit.Buy, unit.Sell), ReduceOnly: dice.Chance(0.05),
		TimeInForce: dice.OneOf(envelope.Limit, envelope.Limit, envelope.Limit, envelope.PostOnly, envelope.IOC, envelope.FOK),
		Price:       t.index[market] + 10*dice.Between[unit.Ticks](-5, 5),
		Size:        dice.Between[unit.Lots](1, 40),
		Expiry:      t.checker.Height() + unit.Height(dice.Between(1, dice.OneOf(5, 20, 1000))),
	}
	if dice.Chance(0.05) {
		o.Trigger, o.TriggerPrice = dice.OneOf(envelope.Stop, envelope.TakeProfit), t.index[market]+dice.Between[unit.Ticks](-30, 30)
	}
	return o
}

func (t *Traders) accountAction() envelope.Action {
	to, amount := dice.OneOf(t.genesis.Accounts[:crowdSize]...).Address, dice.Between(10*unit.USD, 20*unit.USD)
	switch rand.IntN(3) {
	case 0:
		return testkit.Deposit(1+rand.Uint64N(5), to, amount)
	case 1:
		return envelope.Action{Kind: envelope.Transfer, Account: &envelope.AccountAction{Address: to, Amount: amount}}
	}
	return envelope.Action{Kind: envelope.Withdraw, Account: &envelope.AccountAction{Amount: amount, Destination: "bank"}}
}
