package match_test

import (
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/internal/testkit/knownbug"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// docs/trading.md: an order counts for funding "only if the fill would pass every rule of a trade". The thief is short, and
// open interest is at its cap. Its other account bids 4% over the index, where no seller but a present long can reach it.
func TestABidThatTheCapShieldsDoesNotSetFunding(t *testing.T) {
	g := testkit.Genesis(4, 1, "thief's bidder", "arbitrageur")
	g.Markets[0].OpenInterestCap = 2_000_000 * unit.USD
	addAccount(g, "honest long", 1_000_000, 200_000)
	addAccount(g, "thief", 1_000_000, -200_000)
	v := newVenue(t, g)
	v.commit(v.sign("thief's bidder", testkit.Place(envelope.Order{Price: 104_000, Size: 1_000, Expiry: 1_000})))
	for range 3 {
		sale := v.sign("arbitrageur", testkit.Place(envelope.Order{Side: unit.Sell, TimeInForce: envelope.IOC, Price: 100_000, Size: 1_000, Expiry: v.height}))
		r := v.commit(sale)
		if got := v.outcome(r, sale); got != "filled" && len(r.Body.Impacts) > 0 {
			t.Fatalf("a sale to the bid is %q, and yet the bid gives the sample %+v", got, r.Body.Impacts)
		}
	}
}

// The thief takes the last of the room under the cap as each block's trades begin, and gives it back as they end.
// So the ledger shows room between blocks, though no seller finds any.
func TestABidThatTheCapShieldsOnlyDuringBlocksDoesNotSetFunding(t *testing.T) {
	g := testkit.Genesis(4, 1, "thief's bidder", "left hand", "right hand", "arbitrageur")
	g.Markets[0].OpenInterestCap = 2_010_000 * unit.USD
	addAccount(g, "honest long", 1_000_000, 200_000)
	addAccount(g, "thief", 1_000_000, -200_000)
	v := newVenue(t, g)
	order := func(name string, side unit.Side, price unit.Ticks) *envelope.Envelope {
		return v.sign(name, testkit.Place(envelope.Order{Side: side, Price: price, Size: 1_000, Expiry: v.height}))
	}
	v.commit(v.sign("thief's bidder", testkit.Place(envelope.Order{Price: 104_000, Size: 1_000, Expiry: 1_000})))
	for range 3 {
		opening := []*envelope.Envelope{order("left hand", unit.Buy, 104_001), order("right hand", unit.Sell, 104_001)}
		sale := order("arbitrageur", unit.Sell, 100_000)
		r := v.commit(append(opening, sale, order("left hand", unit.Sell, 104_001), order("right hand", unit.Buy, 104_001))...)
		if got := v.outcome(r, sale); got != "dropped open_interest_cap" {
			t.Fatalf("a sale to the bid is %q", got)
		}
		if len(r.Body.Impacts) > 0 {
			t.Fatalf("no sale could reach the bid, and yet it gives the sample %+v", r.Body.Impacts)
		}
	}
	v.commit()
	if r := v.commit(); len(r.Body.Impacts) == 0 {
		t.Error("the bid gives no sample after a block in which it could be taken")
	}
}

// The thief's own bid would reduce its position, so the cap allows it. But a bid of one lot stands in front, and the cap refuses
// that one's seller. So it is not enough to count, after a refusal, only the orders that the cap allows.
func TestABidBehindOneThatTheCapRefusesDoesNotSetFunding(t *testing.T) {
	v := newVenueAtTheCap(t)
	v.commit(
		v.sign("short", testkit.Place(envelope.Order{Price: 104_000, Size: 1_000, Expiry: 1_000})),
		v.sign("spoiler", testkit.Place(envelope.Order{Price: 104_001, Size: 1, Expiry: 1_000})),
	)
	for range 3 {
		sale := v.sign("arbitrageur", testkit.Place(envelope.Order{Side: unit.Sell, TimeInForce: envelope.IOC, Price: 100_000, Size: 1_000, Expiry: v.height}))
		r := v.commit(sale)
		if got := v.outcome(r, sale); got != "dropped open_interest_cap" {
			t.Fatalf("a sale to the bid is %q", got)
		}
		if len(r.Body.Impacts) > 0 {
			t.Fatalf("no sale could reach the bid, and yet it gives the sample %+v", r.Body.Impacts)
		}
	}
}

// An honest short bids 4% over the index to get out, and anybody could sell to it. The spoiler has the cap refuse it one lot
// in each block, which costs nothing.
func TestARefusalAtTheCapDoesNotHideATruePremium(t *testing.T) {
	if knownbug.Open(t, 145, "gives no sample after a refusal") {
		return
	}
	v := newVenueAtTheCap(t)
	v.commit(
		v.sign("short", testkit.Place(envelope.Order{Price: 104_000, Size: 1_000, Expiry: 1_000})),
		v.sign("arbitrageur", testkit.Place(envelope.Order{Side: unit.Sell, Price: 104_100, Size: 1, Expiry: 1_000})),
	)
	v.commit()
	for round := range 3 {
		purchase := v.sign("spoiler", testkit.Place(envelope.Order{TimeInForce: envelope.IOC, Price: 104_100, Size: 1, Expiry: v.height}))
		r := v.commit(purchase)
		if got := v.outcome(r, purchase); got != "dropped open_interest_cap" {
			t.Fatalf("the spoiler's order is %q", got)
		}
		switch hasSample := len(r.Body.Impacts) > 0; {
		case !hasSample && round == 0:
			t.Fatal("the bid does not count even before the spoiler has come")
		case !hasSample:
			t.Fatal("a bid that anybody could take gives no sample after a refusal")
		}
	}
}

func newVenueAtTheCap(t *testing.T) *venue {
	g := testkit.Genesis(4, 1, "spoiler", "arbitrageur")
	g.Markets[0].OpenInterestCap = 2_000_000 * unit.USD
	addAccount(g, "long", 1_000_000, 200_000)
	addAccount(g, "short", 1_000_000, -200_000)
	return newVenue(t, g)
}
