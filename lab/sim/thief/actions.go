package thief

import (
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// kinds and deskKinds are every kind of action. A test fails if the protocol has one that is in neither.
var kinds = []envelope.Kind{
	envelope.Place, envelope.Cancel, envelope.CancelByClientID, envelope.CancelMarket, envelope.CancelAll,
	envelope.CancelAfter, envelope.Noop, envelope.Deposit, envelope.Withdraw, envelope.Transfer, envelope.OpenSubaccount,
	envelope.GrantKey, envelope.RevokeKey, envelope.SetLeverage, envelope.MoveMargin, envelope.NameSubaccount,
}

// someKind draws one of the kinds. The last of them came with TWAPs, and the games of lower seeds do not know it.
func (t *gang) someKind() envelope.Kind {
	if t.hasTWAPs {
		return pick(t.dice, kinds...)
	}
	return pick(t.dice, kinds[:len(kinds)-1]...)
}

// someAction draws an action of one kind. It is well formed, but it need not make sense.
func (t *gang) someAction(member player, kind envelope.Kind) envelope.Action {
	switch kind {
	case envelope.Place:
		order := t.someOrder(member)
		if t.hasTWAPs && t.oneIn(6) {
			order.Replaces = 0
			order.SetSchedule(t.someSchedule())
		}
		return testkit.Place(order)
	case envelope.Cancel:
		return envelope.Action{Kind: kind, Target: t.someOpenOrder(member)}
	case envelope.CancelByClientID:
		return envelope.Action{Kind: kind, Order: envelope.Order{ClientID: t.someClientID()}}
	case envelope.CancelMarket:
		return envelope.Action{Kind: kind, Order: envelope.Order{Market: t.someMarket()}}
	case envelope.CancelAfter:
		return envelope.Action{Kind: kind, Deadline: t.time + unit.Time(t.between(1, 600))*unit.Second}
	case envelope.Deposit:
		return t.someDeposit(member)
	}
	if kind.IsAccount() {
		return accountAction(kind, t.someArguments(member, kind))
	}
	return envelope.Action{Kind: kind}
}

func (t *gang) someOrder(member player) envelope.Order {
	order := t.someTrade(member)
	order.TimeInForce = pick(t.dice, envelope.Limit, envelope.Limit, envelope.PostOnly, envelope.IOC, envelope.FOK)
	order.ReduceOnly = t.oneIn(4)
	order.Expiry = t.height + pick[unit.Height](t.dice, 0, 1, 5, 100)
	if t.oneIn(3) {
		order.Trigger = pick(t.dice, envelope.Stop, envelope.TakeProfit)
		order.TriggerPrice = pick(t.dice, t.somePrice(order.Market), 1, 2*highestPrice)
	}
	if t.oneIn(8) {
		order.Replaces = t.someOpenOrder(member)
	}
	if t.oneIn(4) {
		order.ClientID = t.someClientID()
	}
	return order
}

// someOpenOrder is one of the member's, or if it has none a recent ID of anybody's.
func (t *gang) someOpenOrder(member player) unit.ID {
	if open := t.matcher.OpenOrders(member.address); len(open) > 0 {
		return pick(t.dice, open...).ID
	}
	return max(t.lastID, 1)
}

func (t *gang) someClientID() unit.ClientID { return unit.ClientID{byte(1 + t.IntN(3))} }

// someDeposit is true, or lacks its attestations, or has a forged one.
func (t *gang) someDeposit(member player) envelope.Action {
	t.lastDeposit++
	deposit := testkit.Deposit(t.lastDeposit, member.address, t.dollars(10, 1_000))
	switch t.IntN(3) {
	case 0:
		deposit.Account.Attestations = nil
	case 1:
		deposit.Account.Attestations[1].Signature[0]++
	}
	return deposit
}

func (t *gang) someArguments(member player, kind envelope.Kind) envelope.AccountAction {
	amount := unit.Micros(t.between(1, float64(max(t.view(member).Equity, unit.USD))))
	delegate := delegateOf(member)
	var key unit.Address
	if delegate.wallet != nil {
		key = delegate.wallet.Address()
	} else {
		key = signature.KeyOf(delegate.key).Address()
	}
	switch kind {
	case envelope.Withdraw:
		return envelope.AccountAction{Amount: amount, Destination: member.address.String()}
	case envelope.Transfer:
		return envelope.AccountAction{Address: t.someMember().address, Amount: amount}
	case envelope.OpenSubaccount:
		return envelope.AccountAction{Number: 1, Amount: amount}
	case envelope.NameSubaccount:
		return envelope.AccountAction{Name: pick(t.dice, "one", "two", "three")}
	case envelope.GrantKey:
		return envelope.AccountAction{Address: key, Until: t.time + unit.Time(t.between(1, 86_400))*unit.Second}
	case envelope.RevokeKey:
		return envelope.AccountAction{Address: key}
	case envelope.SetLeverage:
		return envelope.AccountAction{Market: t.someMarket(), Leverage: uint16(t.IntN(22)), Isolated: t.oneIn(2)}
	case envelope.MoveMargin:
		return envelope.AccountAction{Market: t.someMarket(), Amount: unit.Micros(t.sign()) * amount}
	}
	panic("the gang does not know this kind of account action")
}
