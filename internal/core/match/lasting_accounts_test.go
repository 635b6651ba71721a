package match_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// One $10 goes from a hub to a new account and is traded back, again and again. Whatever accounts are left a day
// later are in every validator's memory for ever, and in the work of every block. So each should have cost real money.
func TestAnAccountThatIsKeptForEverCostsAtLeastADollar(t *testing.T) {
	const husks = 200
	g := testkit.Genesis(4, 1)
	addAccount(g, "hub", 1_000, 0)
	v := newVenue(t, g)
	order := func(name string, side unit.Side, price unit.Ticks) *envelope.Envelope {
		return v.sign(name, testkit.Place(envelope.Order{Side: side, Price: price, Size: 5, Expiry: v.height}))
	}
	for i := range husks {
		husk := fmt.Sprint("husk ", i)
		payment := &envelope.AccountAction{Address: testkit.Address(husk), Amount: g.Rules.MinDeposit}
		v.commit(v.sign("hub", envelope.Action{Kind: envelope.Transfer, Account: payment}))
		v.commitPastTheGate(order("hub", unit.Sell, 109_950), order(husk, unit.Buy, 109_950), order("hub", unit.Buy, 90_050), order(husk, unit.Sell, 90_050))
	}
	v.time += 24 * 3600 * unit.Second
	for range 100 {
		v.commit()
	}
	kept := unit.Micros(len(slices.Collect(v.state.Addresses())) - 1)
	if spent := 1_000*unit.USD - v.equity("hub"); spent < kept*unit.USD {
		t.Errorf("%d accounts are kept, at $%v each, counting what is left in them", kept, spent/kept)
	}
}

// Nor may a liquidation pass the last dollar on. The husk is just due, and its friend bids at every price down to its bankruptcy.
func TestALiquidationDoesNotPassAnAccountsLastDollarToAFriend(t *testing.T) {
	for price := unit.Ticks(97_500); price <= 100_000; price += 20 {
		g := testkit.Genesis(4, 1)
		addAccount(g, "hub", 1_000, -17)
		addAccount(g, "husk", 4, 17)
		v := newVenue(t, g)
		v.commit(v.sign("hub", testkit.Place(envelope.Order{Price: price, Size: 17, Expiry: 1000})))
		if spent := 1_004*unit.USD - v.equity("hub"); spent < unit.USD {
			t.Fatalf("with a bid at %d the husk has cost $%v, counting what is left in it", price, spent)
		}
	}
}

// A real gap can take the last dollar, and give it to the friend who holds the other side.
func TestAnAccountThatAGapLeavesEmptyIsClosedWithinADay(t *testing.T) {
	g := testkit.Genesis(4, 1)
	addAccount(g, "hub", 1_000, -4)
	addAccount(g, "husk", 1, 4)
	addAccount(g, "saver", 1, 0)
	v := newVenue(t, g)
	v.index = 97_000
	v.commit()
	if husk, isOpen := v.state.View(testkit.Address("husk")); !isOpen || husk.Equity != 0 {
		t.Fatalf("after the gap the husk is %+v", husk)
	}
	v.time += 24 * 3600 * unit.Second
	v.commit()
	if _, isOpen := v.state.View(testkit.Address("husk")); isOpen || v.equity("saver") != unit.USD {
		t.Errorf("a day later the husk is open: %v, and the saver has $%v", isOpen, v.equity("saver"))
	}
}
