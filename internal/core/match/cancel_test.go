package match_test

import (
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/eip712"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// In an overload the cancel of a replacement is carried alone, and ahead of other envelopes. So it often overtakes the old order.

// modifyByName is eve's modification of the orders with a client ID, signed a millisecond after the block's other requests.
func (v walletVenue) modifyByName(name unit.ClientID) *envelope.Envelope {
	moved := envelope.Order{Price: 98_000, Size: 10, ClientID: name, Replaces: 1}
	byName := func(m *eip712.Message) { m.Items[0].Target, m.Items[0].TargetName = 0, name }
	nonce := unit.ID(v.time + unit.Millisecond)
	return testkit.Request(v.g, testkit.Wallet("eve"), wallet("eve"), nonce, byName, testkit.Place(moved))
}

func (v walletVenue) evesOrders() (ids []unit.ID) {
	for _, o := range v.matcher.OpenOrders(wallet("eve")) {
		ids = append(ids, o.ID)
	}
	return ids
}

// Promise P8: no order fills in or after the block that committed its cancel, also if that is the cancel in a replacement.
func TestAModificationsCancelByClientIDReachesAQuoteOnItsWay(t *testing.T) {
	name := unit.ClientID{7}
	for when, isSameBlock := range map[string]bool{"in the same block": true, "in the next block": false} {
		t.Run(when, func(t *testing.T) {
			v := newWalletVenue(t)
			quote := v.request("eve", testkit.Place(envelope.Order{Price: 99_000, Size: 10, ClientID: name}))
			modification := v.modifyByName(name)
			sale := v.request("mal", testkit.Place(envelope.Order{Side: unit.Sell, TimeInForce: envelope.IOC, Price: 99_000, Size: 10}))
			envelopes := []*envelope.Envelope{modification.WithoutPlacements(), quote, sale}
			if !isSameBlock {
				v.commit(envelopes[0])
				envelopes = envelopes[1:]
			}
			if got := v.outcome(v.commit(envelopes...), quote); got != "cancelled replaced" {
				t.Fatalf("the quote is %q", got)
			}
			v.want("the modification, when it comes whole,", modification, "resting")
		})
	}
}

// Promise P58: a trigger order is never removed by a replacement that was shed.
func TestAShedReplacementSparesAStopOnItsWay(t *testing.T) {
	for when, isSameBlock := range map[string]bool{"in the same block": true, "in the next block": false} {
		t.Run(when, func(t *testing.T) {
			v := newGuardedVenue(t)
			stop := v.sign("long", testkit.Place(stopLoss(envelope.IOC, 97_000)))
			sale := v.sign("long", testkit.Place(envelope.Order{Side: unit.Sell, Price: 101_000, Size: 50, Expiry: 1000, Replaces: stop.Nonce}))
			envelopes := []*envelope.Envelope{sale.WithoutPlacements(), stop}
			if !isSameBlock {
				v.commit(envelopes[0])
				envelopes = envelopes[1:]
			}
			if got := v.outcome(v.commit(envelopes...), stop); got != "armed" {
				t.Fatalf("the stop is %q", got)
			}
			v.commit(sale)
			if open := v.openOrders("long"); !slices.Equal(open, []unit.ID{sale.Nonce}) {
				t.Errorf("when the replacement has come whole, the open orders are %v", open)
			}
		})
	}
}

// If that stop has ended in another way meanwhile, the replacement is not what ended it, and must not be placed.
func TestAShedReplacementIsNotPlacedForAStopThatItSpared(t *testing.T) {
	v := newGuardedVenue(t)
	stop := v.sign("long", testkit.Place(stopLoss(envelope.IOC, 97_000)))
	sale := v.sign("long", testkit.Place(envelope.Order{Side: unit.Sell, Price: 101_000, Size: 50, Expiry: 1000, Replaces: stop.Nonce}))
	v.commit(sale.WithoutPlacements(), stop)
	v.commit(v.sign("long", envelope.Action{Kind: envelope.Cancel, Target: stop.Nonce}))
	if got := v.outcome(v.commit(sale), sale); got != "dropped order_closed" {
		t.Errorf("the replacement is %q", got)
	}
}

func TestAShedReplacementEndsAQuoteOnItsWay(t *testing.T) {
	v := newGuardedVenue(t)
	quote := v.bid(10, 99_000)
	replacement := v.sign("maker", testkit.Place(envelope.Order{Price: 98_000, Size: 10, Expiry: 1000, Replaces: quote.Nonce}))
	v.commit(replacement.WithoutPlacements())
	if got := v.outcome(v.commit(quote), quote); got != "cancelled replaced" {
		t.Errorf("the quote is %q", got)
	}
	if got := v.outcome(v.commit(replacement), replacement); got != "resting" {
		t.Errorf("the replacement is %q", got)
	}
}

func TestAShedModificationSparesAStopBehindAQuoteOfItsName(t *testing.T) {
	name := unit.ClientID{7}
	v := newWalletVenue(t)
	quote := envelope.Order{Price: 99_000, Size: 10, ClientID: name}
	stop := envelope.Order{Price: 110_000, Size: 10, ClientID: name, Trigger: envelope.Stop, TriggerPrice: 105_000}
	orders := v.request("eve", testkit.Place(quote), testkit.Place(stop))
	v.commit(orders)
	v.commit(v.modifyByName(name).WithoutPlacements())
	if open := v.evesOrders(); !slices.Contains(open, orders.ID(1)) {
		t.Errorf("the stop is gone, and the open orders are %v", open)
	}
}

// The book keeps no more waiting cancels than the account may use IDs. Any further one ends its order at once, which uses that ID.
func TestTheCancelsThatAwaitOrdersAreBoundedByTheMessageRate(t *testing.T) {
	g := testkit.Genesis(4, 1)
	addAccount(g, "maker", 10, 0)
	v := newVenue(t, g)
	const bound, beyond = 20 * 30, 5
	var envelopes []*envelope.Envelope
	for range bound + beyond {
		old := v.sign("maker", testkit.Place(bidAt(99_000)))
		moved := bidAt(98_000)
		moved.Replaces = old.Nonce
		envelopes = append(envelopes, v.sign("maker", testkit.Place(moved)).WithoutPlacements())
	}
	r := v.commitPastTheGate(envelopes...)
	if len(r.Statements) != 1 || len(r.Statements[0].Outcomes) != beyond {
		t.Errorf("%d orders should have been ended at once, but the statements are %+v", beyond, r.Statements)
	}
}

// An order can have a higher ID than its cancel, if the two were signed by different clocks or the ID was mistyped.

// cancelsOf are the actions that end one order, by the word for an outcome that turns each down.
func cancelsOf(target unit.ID) map[string]envelope.Action {
	replacement := bidAt(98_000)
	replacement.Replaces = target
	return map[string]envelope.Action{
		"refused": {Kind: envelope.Cancel, Target: target},
		"dropped": testkit.Place(replacement),
	}
}

// A refusal would have to hold against a replay, which cannot be told from the cancel of a very slow clock.
func TestACancelOfAnOrderThatIsFarAheadIsNotRefusedAndIsNeverTooOld(t *testing.T) {
	const ahead = 2 * 3600 * unit.Second
	for _, word := range []string{"refused", "dropped"} {
		v := newGuardedVenue(t)
		order := testkit.Sign(testkit.Key("maker"), unit.ID(v.time+ahead), testkit.Place(bidAt(97_000)))
		cancel := v.sign("maker", cancelsOf(order.Nonce)[word])
		if said := v.outcome(v.commitPastTheGate(cancel), cancel); said != "none" {
			t.Errorf("the cancel is %q, although a replay of it will act", said)
		}
		v.time += ahead - 10*unit.Second
		v.haltAndReopen()
		v.commitPastTheGate(order)
		if open := v.openOrders("maker"); !slices.Equal(open, []unit.ID{order.Nonce}) {
			t.Fatalf("the order has come, and the open orders are %v", open)
		}
		v.commitPastTheGate(cancel)
		if open := v.openOrders("maker"); len(open) > 0 {
			t.Errorf("a block has had the cancel, two hours old, and the open orders are %v", open)
		}
	}
}

func TestACancelOfAnOrderThatIsALittleEarlyIsNotRefused(t *testing.T) {
	for _, word := range []string{"refused", "dropped"} {
		v := newGuardedVenue(t)
		order := testkit.Sign(testkit.Key("maker"), unit.ID(v.time+17*unit.Second), testkit.Place(bidAt(99_000)))
		cancel := v.sign("maker", cancelsOf(order.Nonce)[word])
		if said := v.outcome(v.commitPastTheGate(cancel, cancel.WithoutPlacements()), cancel); said != "none" {
			t.Errorf("the cancel is %q, although a replay of it will act", said)
		}
		v.time += 13 * unit.Second
		v.commit(order)
		v.commit(cancel)
		if slices.Contains(v.openOrders("maker"), order.Nonce) {
			t.Error("the order has outlived its cancel")
		}
	}
}

// Whatever the gate has received, the book keeps, even if the gate's clock is as far ahead of the block as it may be.
func TestACancelThatComesLongBeforeItsOrderIsRefusedOrEndsIt(t *testing.T) {
	for _, word := range []string{"refused", "dropped"} {
		for _, seconds := range []unit.Time{7, 15, 16, 25} {
			v := newGuardedVenue(t)
			order := testkit.Sign(testkit.Key("maker"), unit.ID(v.time+seconds*unit.Second), testkit.Place(bidAt(99_000)))
			cancel := v.sign("maker", cancelsOf(order.Nonce)[word])
			err := v.state.Admit(cancel, v.height-1, v.time+v.g.Rules.NonceAhead)
			if isRefused := refusal.CodeOf(err) == refusal.NonceTooNew; isRefused != (seconds > 15) {
				t.Errorf("%d s ahead, the gate says %v", seconds, err)
			}
			if err != nil {
				continue
			}
			v.commitPastTheGate(cancel)
			for v.time < order.Nonce.Time() {
				v.commit()
			}
			v.commit(order)
			if slices.Contains(v.openOrders("maker"), order.Nonce) {
				t.Errorf("%d s ahead, the order has outlived its early cancel", seconds)
			}
		}
	}
}

// shedAhead carries alone the cancel of a replacement whose old order has a higher ID, and is still on its way.
func (v *venue) shedAhead(o envelope.Order) (old, replacement *envelope.Envelope) {
	old = testkit.Sign(testkit.Key("maker"), unit.ID(v.time+4*unit.Second), testkit.Place(o))
	replacement = v.sign("maker", cancelsOf(old.Nonce)["dropped"])
	v.commitPastTheGate(replacement.WithoutPlacements())
	return old, replacement
}

func TestAShedReplacementSparesAStopWithAHigherID(t *testing.T) {
	stop := bidAt(110_000)
	stop.Trigger, stop.TriggerPrice = envelope.Stop, 105_000
	for want, o := range map[string]envelope.Order{"armed": stop, "cancelled replaced": bidAt(99_000)} {
		v := newGuardedVenue(t)
		old, replacement := v.shedAhead(o)
		if said := v.outcome(v.commit(old), old); said != want {
			t.Errorf("the old order is %q, want %q", said, want)
		}
		v.commit(replacement)
		if open := v.openOrders("maker"); !slices.Equal(open, []unit.ID{replacement.Nonce}) {
			t.Errorf("the replacement has come whole, and the open orders are %v", open)
		}
	}
}

// The book forgets the replacement's ID before the old order is too old to be placed.
func TestAShedReplacementEndsAQuoteWithAHigherIDHoweverLateItComes(t *testing.T) {
	v := newGuardedVenue(t)
	old, replacement := v.shedAhead(bidAt(99_000))
	for v.time < replacement.Nonce.Time()+v.g.Rules.NonceBehind+2*unit.Second {
		v.commit()
	}
	v.commit(old)
	if open := v.openOrders("maker"); len(open) > 0 {
		t.Errorf("the open orders are %v", open)
	}
}

// The block that passes over the entry drops its exit, so a later block must not place the entry unguarded.
func TestAnEntryWhoseOldOrderWasEarlyIsNotPlacedWithoutItsExit(t *testing.T) {
	v := newGuardedVenue(t)
	old := unit.ID(v.time + 17*unit.Second)
	entry, exit := bidAt(98_000), stopLoss(envelope.IOC, 97_000)
	entry.Link, entry.Replaces = envelope.Entry, old
	exit.Link, exit.Size = envelope.EntryExit, entry.Size
	bracket := v.sign("maker", testkit.Place(entry), testkit.Place(exit))
	v.commitPastTheGate(bracket)
	if open := v.openOrders("maker"); len(open) > 0 {
		t.Fatalf("the entry is early, and the open orders are %v", open)
	}
	v.time += 13 * unit.Second
	v.commit(bracket)
	if open := v.openOrders("maker"); len(open) == 1 {
		t.Errorf("only order %v of the bracket is open", open)
	}
}

// Promise P21: what has been refused or has ended never takes effect, however late its bytes come again.

func TestAModificationThatANoopVoidedCancelsNothingHoweverLateItComes(t *testing.T) {
	for name, c := range map[string]struct {
		noopAfter unit.Time // the modification's nonce
		late      unit.Time
		stays     bool
	}{
		"within the nonce window":             {late: 10 * unit.Second, stays: true},
		"beyond it":                           {late: 40 * unit.Second, stays: true},
		"after a day":                         {late: 24 * 3600 * unit.Second, stays: true},
		"control: a noop of an earlier nonce": {noopAfter: -unit.Millisecond, late: 40 * unit.Second},
		"control: a noop of a later nonce":    {noopAfter: unit.Millisecond, late: 10 * unit.Second},
	} {
		for _, shed := range []bool{false, true} {
			v := newWalletVenue(t)
			resting := v.request("eve", bid)
			v.commit(resting)
			modification := bid
			modification.Order.Replaces = resting.Nonce
			modify := v.request("eve", modification)
			v.want("the noop", v.requestAt(v.time+c.noopAfter, "eve", "eve", noop), "done")
			if shed {
				modify = modify.WithoutPlacements()
			}
			v.time += c.late
			v.commitPastTheGate(modify)
			if stays := slices.Contains(v.evesOrders(), resting.Nonce); stays != c.stays {
				t.Errorf("%s (shed: %v): that the old order stays is %v", name, shed, stays)
			}
		}
	}
}

// staysAfterNoops reports whether an order outlives its modification, which comes 40 s late. Before that there come
// a noop of its nonce if it is voided, and a number of noops of later nonces.
func staysAfterNoops(t *testing.T, isVoided bool, laterNoops int) bool {
	v := newWalletVenue(t)
	resting := v.request("eve", bid)
	v.commit(resting)
	modification := bid
	modification.Order.Replaces = resting.Nonce
	modify := v.request("eve", modification)
	if isVoided {
		v.want("its noop", v.request("eve", noop), "done")
	}
	for range laterNoops {
		v.want("a later noop", v.requestAt(v.time+unit.Millisecond, "eve", "eve", noop), "done")
	}
	v.time += 40 * unit.Second
	v.commitPastTheGate(modify)
	return slices.Contains(v.evesOrders(), resting.Nonce)
}

// Promise P8: a replacement that has committed ends its old order.
func TestNoopsOfOtherNoncesDoNotVoidALateModification(t *testing.T) {
	for _, noops := range []int{1, 64, 65, 400} {
		if staysAfterNoops(t, false, noops) {
			t.Errorf("after %d noops of other nonces, the old order stays", noops)
		}
	}
}

func TestALateModificationStaysVoidHoweverManyNoopsFollowItsOwn(t *testing.T) {
	for _, noops := range []int{63, 64, 65, 400} {
		if !staysAfterNoops(t, true, noops) {
			t.Errorf("after %d more noops, the old order is cancelled", noops)
		}
	}
}

func TestANoopThatTheBookCannotKeepIsRefusedUntilTheOldOrdersEnd(t *testing.T) {
	g := testkit.Genesis(4, 1)
	g.Accounts = append(g.Accounts, genesis.Account{Address: wallet("eve"), Collateral: 50 * unit.USD}) // for ten orders
	v := walletVenue{newVenue(t, g)}
	resting := v.request("eve", bid)
	v.want("the order", resting, "resting")
	for range 64 + 10 {
		v.want("a noop", v.request("eve", noop), "done")
	}
	v.time += 120 * unit.Second
	spared := v.request("eve", bid)
	v.want("one noop too many", v.request("eve", noop), "refused rate_limited")
	v.want("the order that it would have voided", spared, "resting")
	v.commit(v.request("eve", envelope.Action{Kind: envelope.Cancel, Target: resting.Nonce}))
	v.want("a noop once the old order has ended", v.request("eve", noop), "done")
}

func TestAModificationThatProtocol1VoidedStaysVoid(t *testing.T) {
	g := testkit.Genesis(4, 1)
	g.Accounts = append(g.Accounts, genesis.Account{Address: wallet("eve"), Collateral: 1000 * unit.USD})
	g.Upgrade.Height = 80
	v := walletVenue{newVenue(t, g)}
	resting := v.request("eve", bid)
	v.commit(resting)
	modification := bid
	modification.Order.Replaces = resting.Nonce
	modify := v.request("eve", modification)
	for v.height <= g.Upgrade.Height { // Protocol 1 forgets the first of these, which is the modification's own.
		v.want("a noop", v.request("eve", noop), "done")
	}
	v.time += 40 * unit.Second
	v.commitPastTheGate(modify)
	if !slices.Contains(v.evesOrders(), resting.Nonce) {
		t.Error("the old order is cancelled")
	}
}

func TestAModificationByAWalletThatABlockCannotNoteIsNotDroppedAndThenCarriedOut(t *testing.T) {
	v, crowd := newCrowdOfWallets(t)
	resting := v.request("eve", bid)
	v.commit(resting)
	modification := bid
	modification.Order.Replaces = resting.Nonce
	modify := v.request("bot", modification)

	first := v.outcome(v.commitUnsigned(append(crowd, modify)...), modify)
	if !slices.Contains(v.evesOrders(), resting.Nonce) {
		t.Error("the old order must stay until the new one can be placed")
	}
	second := v.outcome(v.commitPastTheGate(modify), modify)
	if first != "none" || second != "resting" {
		t.Errorf("the modification's outcome is %q in the full block and %q in the next, which leaves the orders %v", first, second, v.evesOrders())
	}
}

func TestARevocationBeyondTheRateIsNotRefusedAndThenCarriedOut(t *testing.T) {
	g := testkit.Genesis(4, 1, "ana")
	g.Rules.EquityPerMessage = genesis.MaxMoney
	v, key := newVenue(t, g), testkit.Address("bot")
	// These IDs use up the rate, and are about to leave the nonce window.
	old := unit.ID(v.time - g.Rules.NonceBehind + unit.Second)
	filler := slices.Repeat([]envelope.Action{{Kind: envelope.CancelAfter}}, 100)
	var flood []*envelope.Envelope
	for i := range unit.ID(ledger.MinMessageRate * g.Rules.NonceBehind / unit.Second / 100) {
		flood = append(flood, testkit.Sign(testkit.Key("ana"), old+100*i, filler...))
	}
	v.commitPastTheGate(flood...)

	revocation := v.sign("ana", revokeKey(key))
	first := v.outcome(v.commitPastTheGate(revocation), revocation)
	v.time += 2 * unit.Second
	grant := v.sign("ana", envelope.Action{Kind: envelope.GrantKey, Account: &envelope.AccountAction{Address: key, Until: v.time + 3600*unit.Second}})
	if got := v.outcome(v.commit(grant), grant); got != "done" {
		t.Fatalf("the grant is %q", got)
	}
	second := v.outcome(v.commitPastTheGate(revocation), revocation)
	if first != "none" || second != "none" || len(v.keysOf(testkit.Address("ana"))) != 1 {
		t.Errorf("the revocation's outcome is %q at first and %q after a later grant, which must stand", first, second)
	}
}
