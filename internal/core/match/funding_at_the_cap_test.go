package match_test

import (
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// docs/trading/funding.md: an order counts for funding only if "its fill would pass every rule of a trade". The thief is short, and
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
	requote := func() *envelope.Envelope {
		bid := envelope.Order{TimeInForce: envelope.PostOnly, Price: 104_000, Size: 1_000, Expiry: 1_000}
		return v.sign("thief's bidder", envelope.Action{Kind: envelope.CancelAll}, testkit.Place(bid))
	}
	v.commit(requote())
	for range 3 {
		opening := []*envelope.Envelope{requote(), order("left hand", unit.Buy, 104_001), order("right hand", unit.Sell, 104_001)}
		sale := v.sign("arbitrageur", testkit.Place(envelope.Order{Side: unit.Sell, TimeInForce: envelope.IOC, Price: 100_000, Size: 1_000, Expiry: v.height}))
		r := v.commit(append(opening, sale, order("left hand", unit.Sell, 104_001), order("right hand", unit.Buy, 104_001))...)
		if got := v.outcome(r, sale); got != "dropped open_interest_cap" {
			t.Fatalf("a sale to the bid is %q", got)
		}
		if len(r.Body.Impacts) > 0 {
			t.Fatalf("no sale could reach the bid, and yet it gives the sample %+v", r.Body.Impacts)
		}
	}
	if open := v.openOrders("thief's bidder"); len(open) > 0 {
		t.Errorf("a bid that the cap kept from a seller is still open: %v", open)
	}
}

// The thief's own bid would reduce its position, so the cap allows it. But a bid of one lot stands in front, and the cap refuses
// that one's seller. The bid behind it counts for funding, so the seller must reach it.
func TestABidThatTheCapRefusesShieldsNoOther(t *testing.T) {
	v := newVenueAtTheCap(t)
	v.commit(
		v.sign("short", testkit.Place(envelope.Order{Price: 104_000, Size: 1_000, Expiry: 1_000})),
		v.sign("spoiler", testkit.Place(envelope.Order{Price: 104_001, Size: 1, Expiry: 1_000})),
	)
	sale := v.sign("arbitrageur", testkit.Place(envelope.Order{Side: unit.Sell, TimeInForce: envelope.IOC, Price: 100_000, Size: 1_000, Expiry: v.height}))
	if got := v.outcome(v.commit(sale), sale); got != "filled" || len(v.openOrders("spoiler")) > 0 {
		t.Errorf("a sale to the bid is %q, and the spoiler has the orders %v", got, v.openOrders("spoiler"))
	}
}

func TestTheCapDropsOnlyOrdersThatBeatTheIndex(t *testing.T) {
	for price, want := range map[unit.Ticks]string{99_000: "none", 100_000: "none", 100_001: "dropped open_interest_cap"} {
		v := newVenueAtTheCap(t)
		quote := v.sign("arbitrageur", testkit.Place(envelope.Order{Price: price, Size: 1_000, Expiry: 1_000}))
		v.commit(quote)
		sale := v.sign("spoiler", testkit.Place(envelope.Order{Side: unit.Sell, Price: 99_000, Size: 1, Expiry: 1_000}))
		r := v.commit(sale)
		if v.outcome(r, quote) != want || v.outcome(r, sale) != "dropped open_interest_cap" {
			t.Errorf("the bid at %d is %q, and the sale %q", price, v.outcome(r, quote), v.outcome(r, sale))
		}
	}
}

// An honest short bids 4% over the index to get out, and anybody could sell to it. The spoiler has the cap refuse it one lot
// in each block, which costs nothing.
func TestARefusalAtTheCapDoesNotHideATruePremium(t *testing.T) {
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
