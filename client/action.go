package client

import (
	"crypto/ed25519"
	"math/big"
	"time"

	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Place places an order. If its Expiry is 0, Client.Send chooses one.
func Place(o envelope.Order) envelope.Action { return envelope.Action{Kind: envelope.Place, Order: o} }

// MarketOrder trades at once, at prices no worse than reference by more than
// slippage (a share of it, from 0 to 1), and drops what is left. Add a trigger
// at the reference price, and it is a stop-market or take-profit-market order.
func MarketOrder(m unit.Market, side unit.Side, size unit.Lots, reference unit.Ticks, slippage unit.Decimal) envelope.Order {
	room := big.NewInt(int64(reference))
	room.Mul(room, big.NewInt(int64(min(max(slippage, 0), unit.Million)))).Quo(room, big.NewInt(unit.Million))
	price := reference + unit.Ticks(room.Int64())
	if side == unit.Sell {
		price = max(1, reference-unit.Ticks(room.Int64()))
	}
	return envelope.Order{Market: m, Side: side, TimeInForce: envelope.IOC, Price: price, Size: size}
}

// Cancel cancels one order. It may safely overtake that order.
func Cancel(order unit.ID) envelope.Action {
	return envelope.Action{Kind: envelope.Cancel, Target: order}
}

// CancelByClientID cancels the orders with that name that were signed before it.
func CancelByClientID(id unit.ClientID) envelope.Action {
	return envelope.Action{Kind: envelope.CancelByClientID, Order: envelope.Order{ClientID: id}}
}

// CancelMarket cancels the orders in one market that were signed before it.
func CancelMarket(m unit.Market) envelope.Action {
	return envelope.Action{Kind: envelope.CancelMarket, Order: envelope.Order{Market: m}}
}

// CancelAll cancels all the orders that were signed before it.
func CancelAll() envelope.Action { return envelope.Action{Kind: envelope.CancelAll} }

// CancelAfter sets the dead-man switch: all orders are cancelled at deadline,
// unless it is set again first. The zero time disarms it.
func CancelAfter(deadline time.Time) envelope.Action {
	a := envelope.Action{Kind: envelope.CancelAfter}
	if !deadline.IsZero() {
		a.Deadline = unit.TimeOf(deadline)
	}
	return a
}

// Attest is one custodian's word that a deposit has arrived. Its index is its
// place in the genesis, and the chain is that genesis's AttestedChain.
func Attest(chainID string, index uint8, key ed25519.PrivateKey, number uint64, to unit.Address, amount unit.Micros) envelope.Attestation {
	return envelope.Attestation{Custodian: index, Signature: signature.Sign(key, envelope.DepositMessage(chainID, number, to, amount))}
}

// Deposit credits a deposit, given enough attestations in the custodians'
// order. Any key may send it.
func Deposit(number uint64, to unit.Address, amount unit.Micros, attestations ...envelope.Attestation) envelope.Action {
	return accountAction(envelope.Deposit, envelope.AccountAction{Number: number, Address: to, Amount: amount, Attestations: attestations})
}

// Withdraw takes money off the exchange, in full or not at all.
// Client.WithdrawalReceipt then gives the proof on which a custodian pays
// destination.
func Withdraw(amount unit.Micros, destination string) envelope.Action {
	return accountAction(envelope.Withdraw, envelope.AccountAction{Amount: amount, Destination: destination})
}

// Transfer moves money to another account.
func Transfer(to unit.Address, amount unit.Micros) envelope.Action {
	return accountAction(envelope.Transfer, envelope.AccountAction{Address: to, Amount: amount})
}

// OpenSubaccount opens the account's Subaccount(number), and moves amount into it.
func OpenSubaccount(number uint16, amount unit.Micros) envelope.Action {
	return accountAction(envelope.OpenSubaccount, envelope.AccountAction{Number: uint64(number), Amount: amount})
}

// GrantKey lets the key with that address trade for the account, but not move its money.
func GrantKey(key unit.Address, until time.Time) envelope.Action {
	return accountAction(envelope.GrantKey, envelope.AccountAction{Address: key, Until: unit.TimeOf(until)})
}

// RevokeKey ends a grant. The key's resting orders can no longer fill.
func RevokeKey(key unit.Address) envelope.Action {
	return accountAction(envelope.RevokeKey, envelope.AccountAction{Address: key})
}

// FreeKey ends a stranger's approval of the signer's own address as an API wallet, so that it can be paid. It needs no account.
func FreeKey(own unit.Address) envelope.Action {
	return accountAction(envelope.GrantKey, envelope.AccountAction{Address: own})
}

// SetLeverage sets the account's leverage and margin mode in one market.
func SetLeverage(m unit.Market, leverage uint16, isolated bool) envelope.Action {
	return accountAction(envelope.SetLeverage, envelope.AccountAction{Market: m, Leverage: leverage, Isolated: isolated})
}

// MoveMargin moves money into an isolated position, or out if amount is negative.
func MoveMargin(m unit.Market, amount unit.Micros) envelope.Action {
	return accountAction(envelope.MoveMargin, envelope.AccountAction{Market: m, Amount: amount})
}

func accountAction(kind envelope.Kind, arguments envelope.AccountAction) envelope.Action {
	return envelope.Action{Kind: kind, Account: &arguments}
}
