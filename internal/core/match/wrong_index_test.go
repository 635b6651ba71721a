package match_test

import (
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// The index is wrong for one block, and then it is back where it was. A long sells to a friend at the top.
// The short, who has ample margin, does nothing at all, and so should end with what it had.
func TestAnIndexThatIsWrongForOneBlockCannotBeCashedThroughAFriend(t *testing.T) {
	for _, percent := range []unit.Ticks{21, 20, 10} {
		g := testkit.Genesis(4, 1)
		addAccount(g, "long", 100_000, 100_000)
		addAccount(g, "friend", 62_000, 0)
		addAccount(g, "short", 1_000_000, -100_000)
		v := newVenue(t, g)
		v.commit()
		v.index += 1000 * percent
		v.commitPastTheGate(
			v.sign("long", testkit.Place(envelope.Order{Side: unit.Sell, Price: v.index, Size: 100_000, Expiry: v.height})),
			v.sign("friend", testkit.Place(envelope.Order{TimeInForce: envelope.IOC, Price: v.index, Size: 100_000, Expiry: v.height})))
		v.index = 100_000
		v.commit()
		if loss := 1_000_000*unit.USD - v.equity("short"); loss > 0 {
			t.Errorf("a spike of %d%%: the short has lost $%v, and the pair has gained $%v", percent, loss, v.equity("long", "friend")-162_000*unit.USD)
		}
	}
}

// docs/trading/prices.md: while a market is stale, no money leaves a pool that has a position in it. M0 is stale, and the long
// knows that it has really fallen 25%. It loses its spare money to a friend in M1, by trades far from M1's index.
func TestMoneyCannotBeTradedOutOfAPoolWithAStalePosition(t *testing.T) {
	for _, trick := range []bool{false, true} {
		g := testkit.Genesis(4, 2)
		addAccount(g, "long", 300_000, 100_000)
		addAccount(g, "friend", 200_000, 0)
		addAccount(g, "short", 1_000_000, -100_000)
		v := newVenue(t, g)
		v.commit()
		v.index = 0 // no validator has a price
		var trades []*envelope.Envelope
		order := func(name string, side unit.Side, price unit.Ticks) {
			trades = append(trades, v.sign(name, testkit.Place(envelope.Order{Market: 1, Side: side, Price: price, Size: 80_000, Expiry: v.height})))
		}
		if trick {
			order("friend", unit.Sell, 110_000)
			order("long", unit.Buy, 110_000)
			order("friend", unit.Buy, 90_000)
			order("long", unit.Sell, 90_000)
		}
		if r := v.commit(trades...); !r.Index.Prices[0].Stale {
			t.Fatal("M0 is not stale")
		}
		v.index = 75_000
		v.commit()
		if owed := 1_250_000*unit.USD - v.equity("short"); owed > 0 {
			t.Errorf("the trick: %v. The short is paid $%v less than it won", trick, owed)
		}
	}
}

// staleLong is long $1,000,000 of M0 and as much of M1 on so many dollars. M0 has just gone stale.
func staleLong(t *testing.T, dollars unit.Micros) *venue {
	g := testkit.Genesis(4, 2)
	hold := func(name string, dollars unit.Micros, positions ...genesis.Position) {
		g.Accounts = append(g.Accounts, genesis.Account{Address: testkit.Address(name), Collateral: dollars * unit.USD, Positions: positions})
	}
	hold("long", dollars, genesis.Position{Size: 100_000}, genesis.Position{Market: 1, Size: 100_000})
	hold("short", 1_000_000, genesis.Position{Size: -100_000}, genesis.Position{Market: 1, Size: -100_000})
	hold("friend", 200_000)
	v := newVenue(t, g)
	v.commit()
	v.index = 0 // no validator has a price
	return v
}

// The long knows that M0 has really fallen by more than all its money. It passes what it can of that to a friend, by closing
// M1 at a poor price: with an order, or by its liquidation. The short must be paid as much as if it had not tried.
func TestAStalePoolCannotLoseItsOtherPositionsMarginToAFriend(t *testing.T) {
	for how, dollars := range map[string]unit.Micros{"by an order": 100_000, "by its liquidation": 49_000} {
		t.Run(how, func(t *testing.T) {
			v := staleLong(t, dollars)
			trades := []*envelope.Envelope{v.sign("friend", testkit.Place(envelope.Order{Market: 1, Price: 97_600, Size: 100_000, Expiry: v.height}))}
			if how == "by an order" {
				sale := envelope.Order{Market: 1, Side: unit.Sell, TimeInForce: envelope.IOC, Price: 97_600, Size: 100_000, Expiry: v.height}
				trades = append(trades, v.sign("long", testkit.Place(sale)))
			}
			if r := v.commit(trades...); !r.Index.Prices[0].Stale {
				t.Fatal("M0 is not stale")
			}
			v.index = 75_000
			v.commit()
			if owed := (1_000_000+dollars)*unit.USD - v.equity("short"); owed > 0 {
				t.Errorf("the short is paid $%v less than the long had, and the friend has gained $%v", owed, v.equity("friend")-200_000*unit.USD)
			}
		})
	}
}

// That rule must not let a stale market end a stop in another. The stop trades at the index, or else waits.
func TestAStopThatAStalePositionHoldsBackStaysArmed(t *testing.T) {
	v := staleLong(t, 100_000)
	bid := func(price unit.Ticks, size unit.Lots) *envelope.Envelope {
		return v.sign("friend", testkit.Place(envelope.Order{Market: 1, Price: price, Size: size, Expiry: 1000}))
	}
	stop := v.sign("long", testkit.Place(envelope.Order{
		Market: 1, Side: unit.Sell, TimeInForce: envelope.IOC, ReduceOnly: true, Price: 90_000, Size: 100_000, Expiry: 1000,
		Trigger: envelope.Stop, TriggerPrice: 100_000,
	}))
	r := v.commit(bid(100_000, 10), bid(99_900, 100_000), stop)
	if got, filled := v.outcome(r, stop), v.state.Filled(stop.Account, stop.Nonce); got != "armed" || filled != 10 {
		t.Fatalf("while M0 is stale the stop is %q, with %d lots filled", got, filled)
	}
	v.index = 100_000
	if got := v.outcome(v.commit(), stop); got != "filled" {
		t.Errorf("once M0 is fresh the stop is %q", got)
	}
}

// Nor a stop that is not reduce-only, which many bots use to close a position.
func TestAPlainStopThatAStalePositionHoldsBackStaysArmed(t *testing.T) {
	v := staleLong(t, 100_000)
	bid := v.sign("friend", testkit.Place(envelope.Order{Market: 1, Price: 99_900, Size: 100_000, Expiry: 1000}))
	stop := v.sign("long", testkit.Place(envelope.Order{
		Market: 1, Side: unit.Sell, TimeInForce: envelope.IOC, Price: 90_000, Size: 100_000, Expiry: 1000,
		Trigger: envelope.Stop, TriggerPrice: 100_000,
	}))
	if got := v.outcome(v.commit(bid, stop), stop); got != "armed" {
		t.Fatalf("while M0 is stale the stop is %q", got)
	}
	v.index = 100_000
	if got := v.outcome(v.commit(), stop); got != "filled" {
		t.Errorf("once M0 is fresh the stop is %q", got)
	}
}

// A stop is as good as an order for passing money to a friend. The block is the same as that of the next test,
// in which the stop should fill. But here the bidder is the long's friend, and M0 has really fallen by 25%.
func TestAStalePoolCannotLoseItsMarginToAFriendByAStop(t *testing.T) {
	v := staleLong(t, 100_000)
	bid := v.sign("friend", testkit.Place(envelope.Order{Market: 1, Price: 99_900, Size: 100_000, Expiry: v.height}))
	stop := v.sign("long", testkit.Place(envelope.Order{
		Market: 1, Side: unit.Sell, TimeInForce: envelope.IOC, ReduceOnly: true, Price: 90_000, Size: 100_000, Expiry: 1000,
		Trigger: envelope.Stop, TriggerPrice: 100_000,
	}))
	v.commit(bid, stop)
	v.index = 75_000
	v.commit()
	if owed := 1_100_000*unit.USD - v.equity("short"); owed > 0 {
		t.Errorf("the short is paid $%v less than the long had, and the friend has gained $%v", owed, v.equity("friend")-200_000*unit.USD)
	}
}

// Promise P54: a stop fires in the first ordinary block in which the index has reached its price. M1 is fresh and has
// reached it, the block has room, and a bid for the whole position stands near the index. The stop may wait only if
// M0 is stale and the bid is worse than the index.
func TestAStopFiresThoughAnotherMarketIsStale(t *testing.T) {
	fire := func(t *testing.T, otherIndex, bidPrice unit.Ticks, want string) {
		v := staleLong(t, 100_000)
		v.index = otherIndex
		bid := v.sign("friend", testkit.Place(envelope.Order{Market: 1, Price: bidPrice, Size: 100_000, Expiry: 1000}))
		stop := v.sign("long", testkit.Place(envelope.Order{
			Market: 1, Side: unit.Sell, TimeInForce: envelope.IOC, ReduceOnly: true, Price: 90_000, Size: 100_000, Expiry: 1000,
			Trigger: envelope.Stop, TriggerPrice: 100_000,
		}))
		r := v.commit(bid, stop)
		if r.Index.Prices[0].Stale != (otherIndex == 0) || r.Index.Prices[1].Stale {
			t.Fatalf("the wrong markets are stale: %+v", r.Index.Prices)
		}
		if got := v.outcome(r, stop); got != want {
			t.Errorf("the index has reached the stop, and it is %q", got)
		}
		if want == "armed" {
			v.index = 100_000
			if got := v.outcome(v.commit(), stop); got != "filled" {
				t.Errorf("in the first block in which M0 is fresh, the stop is %q", got)
			}
		}
	}
	t.Run("M0 is fresh", func(t *testing.T) { fire(t, 100_000, 99_900, "filled") })
	t.Run("M0 is stale, and the bid is at the index", func(t *testing.T) { fire(t, 0, 100_000, "filled") })
	t.Run("M0 is stale, and the bid is worse", func(t *testing.T) { fire(t, 0, 99_900, "armed") })
}
