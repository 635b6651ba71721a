package match_test

import (
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A stranger approves the victim's address while it has no account. The victim's bot sends one request before the
// deposit is credited, which is only a cancel. From then on, whatever the victim signs for itself acts for the stranger.
//
// Either the deposit must not open an account whose key is somebody's wallet, or the key must then trade for that account.
func TestTheOrdersOfAFundedAccountDoNotGoToAStranger(t *testing.T) {
	for _, sentEarly := range []bool{false, true} {
		v := newWalletVenue(t)
		v.commit(v.request("mal", approve("victim")))
		if sentEarly {
			v.commit(v.request("victim", envelope.Action{Kind: envelope.CancelByClientID, Order: envelope.Order{ClientID: unit.ClientID{1}}}))
		}
		v.commit(v.sign("courier", testkit.Deposit(1, wallet("victim"), 50_000*unit.USD)))
		if _, opened := v.state.View(wallet("victim")); !opened && sentEarly {
			continue
		}
		v.time += 3600 * unit.Second
		v.commit(v.request("eve", testkit.Place(envelope.Order{Side: unit.Sell, Price: 100_000, Size: 1_000})))

		purchase := v.request("victim", testkit.Place(envelope.Order{TimeInForce: envelope.IOC, Price: 100_000, Size: 1_000}))
		r := v.commit(purchase) // the gate admits it
		own, _ := v.state.View(wallet("victim"))
		strangers, _ := v.state.View(wallet("mal"))
		if len(own.Positions) != 1 || len(strangers.Positions) != 0 {
			t.Errorf("a request before the deposit: %v. The victim's order is %q, but it has %d positions and the stranger has %d",
				sentEarly, v.outcome(r, purchase), len(own.Positions), len(strangers.Positions))
		}
	}
}

// The victim's deposit is refused, which tells it. It frees its key, and sends the same deposit again.
func TestAKeyWithNoAccountCanFreeItselfAndDeposit(t *testing.T) {
	v := newWalletVenue(t)
	v.commit(v.request("mal", approve("victim")))
	v.commit(v.request("victim", bid))
	deposit := testkit.Deposit(1, wallet("victim"), 50_000*unit.USD)
	v.want("a deposit to a wallet that is in use", v.sign("courier", deposit), "refused key_not_allowed")
	v.want("its approval of itself", v.requestAt(v.time, "victim", "victim", approve("victim")), "done")
	v.want("the deposit", v.sign("courier", deposit), "done")
	v.time += v.g.Rules.NonceAhead
	v.want("its order", v.request("victim", bid), "resting")
	if own, strangers := v.matcher.OpenOrders(wallet("victim")), v.matcher.OpenOrders(wallet("mal")); len(own) != 1 || len(strangers) != 0 {
		t.Errorf("its account has %d orders, and the stranger's has %d", len(own), len(strangers))
	}
}
