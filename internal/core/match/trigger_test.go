package match_test

import (
	"fmt"
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// These tests fail if a stranger can keep a stop-loss from working.
// A lot is worth $10, and a tick is a cent.

// The victim is long $1,000,000 on $60,000, with a stop at 990. The index falls 0.25% a block to 950.
func TestAuditStrangersCannotStarveAStop(t *testing.T) {
	const bots, markets = 2080, 40
	fall := func(attack bool) (victim, cost unit.Micros, liquidations int) {
		g := testkit.Genesis(4, markets)
		addAccount(g, "victim", 60_000, 100_000)
		addAccount(g, "maker", 10_000_000, -100_000)
		var names []string
		for i := range bots {
			names = append(names, fmt.Sprint("bot ", i))
			addAccount(g, names[i], 10, 0)
		}
		v := newVenue(t, g)
		v.commit(v.sign("victim", testkit.Place(envelope.Order{
			Side: unit.Sell, TimeInForce: envelope.IOC, ReduceOnly: true, Price: 90_000, Size: 100_000, Expiry: 1000, Trigger: envelope.Stop, TriggerPrice: 99_000,
		})))
		for v.index > 95_000 {
			v.index -= 250
			bid := envelope.Order{Side: unit.Buy, Price: v.index - 50, Size: 100_000, Expiry: v.height}
			envelopes := []*envelope.Envelope{v.sign("maker", testkit.Place(bid))}
			for i := 0; attack && i < bots; i++ {
				// One on each of a market's two ladders, ahead of any real stop. Neither can trade.
				m := unit.Market(i % markets)
				envelopes = append(envelopes, v.sign(names[i],
					testkit.Place(envelope.Order{Market: m, Side: unit.Sell, TimeInForce: envelope.IOC, Price: 200_000, Size: 1, Expiry: v.height, Trigger: envelope.Stop, TriggerPrice: 200_000}),
					testkit.Place(envelope.Order{Market: m, Side: unit.Buy, TimeInForce: envelope.IOC, Price: 50_000, Size: 1, Expiry: v.height, Trigger: envelope.Stop, TriggerPrice: 1})))
			}
			for _, f := range v.commit(envelopes...).Fills {
				if f.Taker.Order == 0 {
					liquidations++
				}
			}
		}
		return v.equity("victim"), bots*10*unit.USD - v.equity(names...), liquidations
	}
	calm, _, _ := fall(false)
	if attacked, cost, liquidations := fall(true); attacked < calm {
		t.Errorf("the victim ends with $%v instead of $%v, after %d liquidations; the attacker spent $%v", attacked, calm, liquidations, cost)
	}
}

// Wash trades use up the block's room for requests. A stop that fires then is not kept armed, but ended.
func TestAuditAFullBlockDoesNotEndAStop(t *testing.T) {
	g := testkit.Genesis(4, 2)
	g.Markets[1] = genesis.NewMarket("M1", unit.USD/100, unit.Million/1000, 1000*unit.USD) // a lot is $1
	victim, left, right := testkit.Wallet("victim"), testkit.Wallet("left"), testkit.Wallet("right")
	g.Accounts = []genesis.Account{
		{Address: victim.Address(), Collateral: 60_000 * unit.USD, Positions: []genesis.Position{{Size: 100_000}}},
		{Address: left.Address(), Collateral: 40_000 * unit.USD}, {Address: right.Address(), Collateral: 40_000 * unit.USD},
	}
	addAccount(g, "maker", 10_000_000, -100_000)
	v := newVenue(t, g)
	v.time += 10 * unit.Second
	stop := testkit.Request(g, victim, victim.Address(), unit.ID(v.time), nil, testkit.Place(envelope.Order{
		Side: unit.Sell, TimeInForce: envelope.IOC, ReduceOnly: true, Price: 90_000, Size: 100_000, Trigger: envelope.Stop, TriggerPrice: 99_000,
	}))
	v.commit(stop, v.sign("maker", testkit.Place(envelope.Order{Side: unit.Buy, Price: 98_900, Size: 100_000, Expiry: 1000})))

	var wash []*envelope.Envelope
	for i := range 3072 {
		nonce := unit.ID(v.time - unit.Time(i)*unit.Millisecond)
		wash = append(wash,
			testkit.Request(g, left, left.Address(), nonce, nil, testkit.Place(envelope.Order{Market: 1, Side: unit.Sell, Price: 100_000, Size: 1})),
			testkit.Request(g, right, right.Address(), nonce, nil, testkit.Place(envelope.Order{Market: 1, Side: unit.Buy, Price: 100_000, Size: 1})))
	}
	v.index = 98_950
	r := v.commit(wash...)
	v.commit()
	if view, _ := v.state.View(victim.Address()); len(view.Positions) > 0 && len(v.matcher.OpenOrders(victim.Address())) == 0 {
		f := v.state.Funds()
		t.Errorf("the stop is %q and the victim still holds %d lots with no order; the attacker paid $%v", v.outcome(r, stop), view.Positions[0].Size, f.Insurance+f.Treasury)
	}
}
