package match_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// These tests fail if a few dollars can keep every account action out of a block.

// Eight $10 accounts spend their saved allowances on settings that change nothing.
func TestAuditFreeActionsCannotCrowdOutATopUpOrARevocation(t *testing.T) {
	g := testkit.Genesis(4, 1, "rich")
	addAccount(g, "victim", 100, 0)
	for i := range 8 {
		addAccount(g, fmt.Sprint("bot ", i), 10, 0)
	}
	v, key := newVenue(t, g), testkit.Address("stolen")
	v.commit(v.sign("rich", envelope.Action{Kind: envelope.GrantKey, Account: &envelope.AccountAction{Address: key, Until: v.time + 3600*unit.Second}}))
	var envelopes []*envelope.Envelope
	for i := range 16 {
		nothing := envelope.Action{Kind: envelope.SetLeverage, Account: &envelope.AccountAction{}}
		envelopes = append(envelopes, v.sign(fmt.Sprint("bot ", i%8), slices.Repeat([]envelope.Action{nothing}, 128)...))
	}
	topUp := v.sign("rich", envelope.Action{Kind: envelope.Transfer, Account: &envelope.AccountAction{Address: testkit.Address("victim"), Amount: 1000 * unit.USD}})
	revocation := v.sign("rich", envelope.Action{Kind: envelope.RevokeKey, Account: &envelope.AccountAction{Address: key}})
	r := v.commit(append(envelopes, topUp, revocation)...)
	if a, b := v.outcome(r, topUp), v.outcome(r, revocation); a != "done" || b != "done" {
		t.Errorf("the top-up is %q and the revocation is %q; the attacker still has $%v a bot", a, b, v.equity("bot 0"))
	}
}

// A cancel in the envelope carries forged deposits past the gate. They spend no allowance,
// so 410 accounts of $10 can do this in every block within their message rates.
func TestAuditForgedDepositsCannotCrowdOutARealOne(t *testing.T) {
	g := testkit.Genesis(4, 1)
	addAccount(g, "victim", 100, 0)
	for i := range 17 {
		addAccount(g, fmt.Sprint("bot ", i), 10, 0)
	}
	v := newVenue(t, g)
	v.commit()
	var envelopes []*envelope.Envelope
	for i := range 17 {
		forged := envelope.Action{Kind: envelope.Deposit, Account: &envelope.AccountAction{Number: 1 << 40, Amount: 10 * unit.USD}} // with no attestation at all
		envelopes = append(envelopes, v.sign(fmt.Sprint("bot ", i), append(slices.Repeat([]envelope.Action{forged}, 127), envelope.Action{Kind: envelope.CancelAll})...))
	}
	deposit := v.sign("victim", testkit.Deposit(1, testkit.Address("victim"), 1000*unit.USD))
	if got := v.outcome(v.commit(append(envelopes, deposit)...), deposit); got != "done" {
		t.Errorf("a properly attested deposit is %q", got)
	}
}

// This test fails if a trading key can use up the ID of its own revocation.
// The thief must see the revocation before its block and get ahead of it, which
// one lying validator can arrange by backdating a batch.
func TestAuditAStolenKeyCannotShadowItsRevocation(t *testing.T) {
	g := testkit.Genesis(4, 1, "owner", "thief")
	v, owner, key := newVenue(t, g), testkit.Address("owner"), testkit.Address("stolen")
	v.commit(v.sign("owner", envelope.Action{Kind: envelope.GrantKey, Account: &envelope.AccountAction{Address: key, Until: v.time + 3600*unit.Second}}))

	revocation := v.sign("owner", envelope.Action{Kind: envelope.RevokeKey, Account: &envelope.AccountAction{Address: key}})
	shadow := testkit.SignFor(testkit.Key("stolen"), owner, revocation.Nonce, envelope.Action{Kind: envelope.SetLeverage, Account: &envelope.AccountAction{}})
	told := v.outcome(v.commit(shadow, revocation), revocation)
	v.commit(revocation) // sending it again does nothing

	if view, _ := v.state.View(owner); told != "done" || len(view.Keys) > 0 {
		t.Errorf("the owner's proved outcome is %q, and the account has %d keys", told, len(view.Keys))
	}

	// The key tries to trade the account away at the band's edge. Honest gates refuse
	// it now, so its orders come through the lying validator's lane.
	before := v.equity("thief")
	for range 3 {
		size := unit.Lots(v.equity("owner") / unit.USD * 45 / 100)
		for _, o := range []envelope.Order{{Side: unit.Sell, Price: 110_000}, {Side: unit.Buy, Price: 90_000}} {
			o.Size, o.Expiry = size, v.height
			maker := v.sign("thief", testkit.Place(o))
			o.Side, v.nonce = o.Side.Opposite(), v.nonce+1
			v.commitPastTheGate(maker, testkit.SignFor(testkit.Key("stolen"), owner, v.nonce, testkit.Place(o)))
		}
	}
	if taken := v.equity("thief") - before; taken != 0 {
		t.Errorf("the key still works, and took $%v of $1000000", taken)
	}
}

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
