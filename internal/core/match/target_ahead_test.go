package match_test

import (
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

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
