package match_test

import (
	"testing"

	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A maker cancels all its orders in every block, and quotes 1% from the index. The book is restored before each block.
func TestARequotedPriceCountsForFundingOnlyIfTakersCouldSeeAndReachIt(t *testing.T) {
	for _, side := range []unit.Side{unit.Buy, unit.Sell} {
		limit := envelope.Order{Side: side, Price: 100_000 + unit.Ticks(side.Signed(1000)), Size: 3_500, Expiry: 1_000}
		postOnly, triggered, ioc := limit, limit, limit
		postOnly.TimeInForce = envelope.PostOnly
		triggered.Trigger, triggered.TriggerPrice = envelope.Stop, 100_000
		ioc.TimeInForce = envelope.IOC
		for name, c := range map[string]struct {
			orders []envelope.Order
			every  unit.Height
			counts bool
		}{
			"post-only in every block":            {[]envelope.Order{postOnly}, 1, true},
			"a limit order in every block":        {[]envelope.Order{limit}, 1, true},
			"flashed in every other block":        {[]envelope.Order{postOnly}, 2, false},
			"placed behind its owner's taker":     {[]envelope.Order{ioc, postOnly}, 1, false},
			"placed after takers, by its trigger": {[]envelope.Order{triggered}, 1, false},
		} {
			v := newVenue(t, testkit.Genesis(4, 1, "maker"))
			for v.height < 8 {
				actions := []envelope.Action{{Kind: envelope.CancelAll}}
				for _, o := range c.orders {
					if v.height%c.every == 0 {
						actions = append(actions, testkit.Place(o))
					}
				}
				var got, want unit.Ticks
				if c.counts && v.height > 2 {
					want = limit.Price
				}
				for _, impact := range v.commitBesideARestart([]*envelope.Envelope{v.sign("maker", actions...)}, nil).Body.Impacts {
					got = impact.Bid + impact.Ask
				}
				if got != want {
					t.Errorf("%s, to %v: block %d has the impact price %d, want %d", name, side, v.height-1, got, want)
				}
			}
		}
	}
}

// These tests fail if an order that cannot fill can set the funding rate.
// A lot is worth $10, and a tick is a cent.

// phantom is a bid for $10,000 at 4% over the index that lives for one block. Its
// trigger has been reached already, so it skips the test of margin and rests after
// all the block's placements. The next block samples it, and only then expires it.
func (v *venue) phantom(name string) *envelope.Envelope {
	bid := envelope.Order{Side: unit.Buy, Price: 104_000, Size: 1000, Expiry: v.height, Trigger: envelope.Stop, TriggerPrice: 1}
	return v.sign(name, envelope.Action{Kind: envelope.CancelAll}, testkit.Place(bid)) // a cancel carries it past the gate
}

// sample makes the last block of a minute, and leaves the next to be the one that samples.
func (v *venue) sample(minute int, envelopes func() []*envelope.Envelope) *match.Result {
	v.time = unit.TimeOf(v.g.Time) + unit.Time(minute)*60*unit.Second - v.g.Rules.BlockInterval
	return v.commit(envelopes()...)
}

// Nobody offers M0 within 4% of the index. An honest seller tries to hit the bid in both blocks.
func TestAuditATenDollarAccountCannotSetFunding(t *testing.T) {
	g := testkit.Genesis(4, 1)
	addAccount(g, "honest long", 2_000_000, 1_000_000)
	addAccount(g, "short", 2_000_000, -1_000_000)
	addAccount(g, "spoofer", 10, 0)
	addAccount(g, "seller", 1_000_000, 0)
	v, fills := newVenue(t, g), 0
	v.commit()
	hit := func() *envelope.Envelope {
		return v.sign("seller", testkit.Place(envelope.Order{Side: unit.Sell, TimeInForce: envelope.IOC, Price: 100_000, Size: 1, Expiry: v.height}))
	}
	for minute := 1; minute <= 60; minute++ {
		fills += len(v.sample(minute, func() []*envelope.Envelope { return []*envelope.Envelope{v.phantom("spoofer"), hit()} }).Fills)
		fills += len(v.commit(hit()).Fills)
	}
	if gain := v.equity("short", "spoofer") - 2_000_010*unit.USD; gain > 0 {
		t.Errorf("premium %v; the short gained $%v from the honest long in an hour, and its bids were hit %d times", v.state.Market(0).LastPremium, gain, fills)
	}
}

// A maker offers $1,000,000 at 5 bp over the index, and swaps that quote in each block. The
// spoofer is one lot short, so its reduce-only bid risks 40 cents whatever size it shows.
func TestAuditAnOrderThatCannotFillCannotLockOutPostOnlyMakers(t *testing.T) {
	g := testkit.Genesis(4, 1)
	addAccount(g, "honest long", 2_000_000, 1_000_001)
	addAccount(g, "short", 2_000_000, -1_000_000)
	addAccount(g, "spoofer", 10, -1)
	addAccount(g, "maker", 1_000_000, 0)
	v := newVenue(t, g)
	quote := func() *envelope.Envelope {
		ask := envelope.Order{Side: unit.Sell, TimeInForce: envelope.PostOnly, Price: 100_050, Size: 100_000, Expiry: v.height + 1000}
		return v.sign("maker", envelope.Action{Kind: envelope.CancelMarket}, testkit.Place(ask))
	}
	v.commit(quote())
	var shown unit.Lots
	for minute := 1; minute <= 60; minute++ {
		v.sample(minute, func() []*envelope.Envelope {
			bid := envelope.Order{Side: unit.Buy, ReduceOnly: true, Price: 104_000, Size: 90_000_000_000, Expiry: v.height}
			return []*envelope.Envelope{v.sign("spoofer", testkit.Place(bid)), quote()}
		})
		if bids, _ := v.matcher.Depth(0, 1); len(bids) > 0 {
			shown = bids[0].Size
		}
		v.commit(quote())
	}
	if gain := v.equity("short", "spoofer") - 2_000_010*unit.USD; gain > 0 {
		t.Errorf("premium %v; the short gained $%v in an hour; a $10 account showed a bid of %d lots", v.state.Market(0).LastPremium, gain, shown)
	}
}

// The index never moves. Funding walks the mule below maintenance, and its owner takes the liquidation.
func TestAuditTheFundCannotBeEmptiedAtAConstantIndex(t *testing.T) {
	g := testkit.Genesis(4, 1)
	g.Insurance = 1_000_000 * unit.USD
	addAccount(g, "mule", 10_070_001, 0)
	addAccount(g, "hedge", 10_100_000, 0)
	addAccount(g, "spoofer", 10, 0)
	v := newVenue(t, g)
	before := v.equity("mule", "hedge", "spoofer")
	const lots = 20_000_000
	v.commit(v.sign("hedge", testkit.Place(envelope.Order{Side: unit.Sell, Price: 100_000, Size: lots, Expiry: 10})),
		v.sign("mule", testkit.Place(envelope.Order{Side: unit.Buy, Price: 100_000, Size: lots, Expiry: 10})))
	v.commit(v.sign("hedge", testkit.Place(envelope.Order{Side: unit.Buy, ReduceOnly: true, Price: 97_500, Size: lots, Expiry: 10_000})))
	for minute := 1; minute <= 6*60; minute++ {
		v.sample(minute, func() []*envelope.Envelope { return []*envelope.Envelope{v.phantom("spoofer")} })
		v.commit()
	}
	if gain := v.equity("mule", "hedge", "spoofer") - before; gain > 0 {
		t.Errorf("the attacker gained $%v in six hours with no position left (open interest %d); the fund has $%v", gain, v.state.Market(0).OpenInterest, v.state.Funds().Insurance)
	}
}

// doc.go: an order counts for funding only if "its fill would pass every rule of a trade". The thief is short, and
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
