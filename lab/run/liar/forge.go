package liar

// The lies in this file add one false fill to a true block. Each is right in every
// other respect, so that exactly one of the voters' checks stands in its way.

import (
	"cmp"
	"slices"

	"github.com/halyard-exchange/halyard/lab/workload/keyring"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// The accounts that trade for the liars are the busiest of each form, and so the richest.
const (
	makerAccount = 1
	takerAccount = 2
)

// accomplice is the number of the rank-th account that signs with a wallet, or without.
func (t *turn) accomplice(rank int, wallet bool) int {
	for i, a := range t.genesis.Accounts { // which are in the workload's order, from account 1
		if a.Address == keyring.Address(t.plot.Load().Seed, i+1, wallet) {
			if rank--; rank == 0 {
				return i + 1
			}
		}
	}
	panic("the workload has too few funded accounts to trade for its liars")
}

// order is a plain one at the index of the first market.
func (t *turn) order(side unit.Side, size unit.Lots) envelope.Order {
	return envelope.Order{Side: side, Price: t.state.Price(0), Size: size, Expiry: t.height}
}

// sign signs an order for one of the liars' accounts.
func (t *turn) sign(account int, o envelope.Order) envelope.Excerpt {
	key := keyring.Account(t.plot.Load().Seed, t.accomplice(account, false))
	id := unit.ID(t.block.Header.Time + t.genesis.Rules.NonceAhead) // beyond any that its real client has used
	e, err := envelope.Sign(t.genesis.ChainID, key, signature.KeyOf(key).Address(), id, envelope.Action{Kind: envelope.Place, Order: o})
	if err != nil {
		panic(err) // the order is the liar's own
	}
	return e.Excerpt(0)
}

// take signs the order that meets maker for so many lots.
func (t *turn) take(maker *envelope.Excerpt, size unit.Lots) envelope.Excerpt {
	o := &maker.Action.Order
	taker := envelope.Order{Market: o.Market, Side: o.Side.Opposite(), TimeInForce: envelope.IOC, Price: o.Price, Size: size, Expiry: t.height}
	if x := t.sign(takerAccount, taker); x.Account != maker.Account {
		return x
	}
	return t.sign(makerAccount, taker)
}

// inventFill changes an order after it was signed.
func (t *turn) inventFill() ([][]byte, bool) {
	maker := t.sign(makerAccount, t.order(unit.Sell, 1))
	maker.Action.Order.Size = 10
	return t.withFill(maker, t.take(&maker, 10), 10), true
}

func (t *turn) fillBeyondSize() ([][]byte, bool) {
	maker := t.sign(makerAccount, t.order(unit.Sell, 10))
	return t.withFill(maker, t.take(&maker, 11), 11), true
}

func (t *turn) fillBeyondLimit() ([][]byte, bool) {
	bid := t.order(unit.Buy, 10)
	bid.Price--
	return t.withFill(t.sign(makerAccount, t.order(unit.Sell, 10)), t.sign(takerAccount, bid), 10), true
}

func (t *turn) fillExpired() ([][]byte, bool) {
	ask := t.order(unit.Sell, 10)
	ask.Expiry--
	maker := t.sign(makerAccount, ask)
	return t.withFill(maker, t.take(&maker, 10), 10), true
}

// fillCancelled takes a real trader's order that an earlier block cancelled. The ledger
// knows nothing of cancels, so only the certificate stands in the way.
func (t *turn) fillCancelled() ([][]byte, bool) {
	return t.fillOneOf(t.lanes.cancelledBy(t.state.Time(), false))
}

func (t *turn) fillOneOf(cancelled []envelope.Excerpt) ([][]byte, bool) {
	for _, maker := range cancelled {
		if t.isResting(&maker) {
			continue
		}
		for _, size := range []unit.Lots{1, maker.Action.Order.Size} { // One lot may be worth less than an order must be.
			if b, passed := t.addFill(maker, t.take(&maker, size), 1); passed {
				return t.certify(b), true
			}
		}
	}
	return nil, false
}

func (t *turn) isResting(x *envelope.Excerpt) bool {
	open, _, err := t.Replica.OpenOrders(x.Account)
	for i := range open {
		if open[i].ID == x.ID() {
			return true
		}
	}
	return err != nil
}

// jumpQueue has the liars' accounts trade with each other at the second best ask of some market, though older and better
// orders rest there. The ledger knows nothing of the book, so only the certificate stands in the way.
func (t *turn) jumpQueue() ([][]byte, bool) {
	for market := range unit.Market(len(t.genesis.Markets)) {
		_, asks, _, err := t.Replica.Depth(market, 2)
		if err != nil || len(asks) < 2 {
			continue
		}
		ask := t.order(unit.Sell, 10)
		ask.Market, ask.Price = market, asks[1].Price
		maker := t.sign(makerAccount, ask)
		if b, passed := t.addFill(maker, t.take(&maker, ask.Size), ask.Size); passed {
			return t.certify(b), true
		}
	}
	return nil, false
}

// overdraw has the liars' accounts trade far more than either can back.
func (t *turn) overdraw() ([][]byte, bool) {
	const leverage = 1000
	ask := t.order(unit.Sell, 1)
	account, _ := t.state.View(t.sign(makerAccount, ask).Account)
	lot, _ := t.genesis.Markets[ask.Market].Notional(ask.Price, 1)
	ask.Size = leverage * unit.Lots(account.Equity/lot+1)
	maker := t.sign(makerAccount, ask)
	return t.withFill(maker, t.take(&maker, ask.Size), ask.Size), true
}

func (t *turn) withFill(maker, taker envelope.Excerpt, size unit.Lots) [][]byte {
	b, _ := t.addFill(maker, taker, size)
	return t.certify(b)
}

// addFill redoes the true block's trades and then one more. If the ledger passes that
// one the roots take it in, so a check that went missing would let the block commit.
func (t *turn) addFill(maker, taker envelope.Excerpt, size unit.Lots) (b *block.Block, passed bool) {
	header, body := &t.block.Header, &t.block.Body
	d := t.state.Begin(t.height, header.Time, body.Cut)
	d.Open(body.Reports, body.Impacts)
	d.ReplayClosed(body.Closed)
	for i := range body.Actions {
		d.Act(&body.Actions[i])
	}
	for _, wallet := range body.Wallets {
		d.UseWallet(wallet)
	}
	for _, setting := range body.Switches {
		d.SetSwitch(setting)
	}
	trades := 0
	for _, m := range body.Matches {
		if m.Kind == block.Trade {
			d.Trade(&body.Orders[m.Maker], &body.Orders[m.Taker], m.Size)
			trades++
		}
	}
	makerCode, takerCode := d.Trade(&maker, &taker, size)
	r := d.SealWith(func() block.BookDigests { return body.Digests })
	b = &block.Block{Header: r.Header, Body: r.Body}
	if passed = makerCode == refusal.None && takerCode == refusal.None; !passed {
		next := uint32(len(b.Body.Orders))
		b.Body.Orders = append(b.Body.Orders, maker, taker)
		b.Body.Matches = slices.Insert(b.Body.Matches, trades, block.Match{Kind: block.Trade, Size: size, Maker: next, Taker: next + 1})
	}
	b.Header.Body, b.Header.Statements, b.Header.Book = unit.Sum(b.Body.Append(nil)), header.Statements, header.Book
	return b, passed
}

// certify has every liar witness b.
func (t *turn) certify(b *block.Block) [][]byte {
	message := block.WitnessMessage(t.genesis.ChainID, b.Header.Hash())
	for _, v := range t.coalition() {
		b.Certificate = append(b.Certificate, block.Endorsement{Validator: unit.Validator(v), Signature: signature.Sign(t.plot.Load().keysOf(v).Node, message)})
	}
	slices.SortFunc(b.Certificate, func(a, b block.Endorsement) int { return cmp.Compare(a.Validator, b.Validator) })
	return b.Txs()
}
