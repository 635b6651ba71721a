package match_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// placeMany signs as many full envelopes as it takes to place an order so many times.
func (v *venue) placeMany(name string, o envelope.Order, count int) (envelopes []*envelope.Envelope) {
	for range count / envelope.MaxActions {
		envelopes = append(envelopes, v.sign(name, slices.Repeat([]envelope.Action{testkit.Place(o)}, envelope.MaxActions)...))
	}
	return envelopes
}

// A maker has $400,000 behind 2,048 bids of $500. A thief with $110,000 puts bids of its own in front of them and behind them,
// and sells down to the last. Its own bids use half its room and cost nothing, since an account does not trade with itself.
func TestAPoorerTakerCannotDropARicherMakersQuotes(t *testing.T) {
	g := testkit.Genesis(4, 1)
	addAccount(g, "maker", 400_000, 0)
	addAccount(g, "thief", 110_000, 0)
	v := newVenue(t, g)
	v.commit(v.placeMany("maker", envelope.Order{Price: 99_990, Size: 50, Expiry: 1000}, 2048)...)

	envelopes := v.placeMany("thief", envelope.Order{Price: 100_000, Size: 1, Expiry: 1000}, 1024)
	behind := v.sign("thief", testkit.Place(envelope.Order{Price: 99_980, Size: 200, Expiry: 1000}))
	sale := v.sign("thief", testkit.Place(envelope.Order{Side: unit.Sell, TimeInForce: envelope.IOC, Price: 99_980, Size: 30_000, Expiry: 1000}))
	r := v.commit(append(envelopes, behind, sale)...)

	dropped := 0
	for _, s := range r.Statements {
		for _, o := range s.Outcomes {
			if s.Account == testkit.Address("maker") && o.Status == block.Dropped && o.Reason == refusal.BlockFull {
				dropped++
			}
		}
	}
	if got := v.outcome(r, sale); dropped > 0 || got != "filled" {
		t.Errorf("the sale is %q after %d fills, and %d of the maker's bids were dropped", got, len(r.Fills), dropped)
	}
}

// A thief with $11,000 has a position in M0, which is stale, so its bids above the index of M1 are refused when they are met.
// Each is for over $1,000. They must not keep a trader with $120,000 from the real bid behind them.
func TestOrdersThatAStalePositionKeepsFromFillingAreNoShield(t *testing.T) {
	g := testkit.Genesis(4, 2, "maker")
	hold := func(name string, dollars unit.Micros, positions ...genesis.Position) {
		g.Accounts = append(g.Accounts, genesis.Account{Address: testkit.Address(name), Collateral: dollars * unit.USD, Positions: positions})
	}
	hold("victim", 120_000, genesis.Position{Market: 1, Size: 100_000})
	hold("thief", 11_000, genesis.Position{Size: 2_000}, genesis.Position{Market: 1, Size: -101})
	hold("short", 1_000_000, genesis.Position{Size: -2_000}, genesis.Position{Market: 1, Size: 101 - 100_000})
	v := newVenue(t, g)
	v.commit(v.sign("maker", testkit.Place(envelope.Order{Market: 1, Price: 99_950, Size: 100_000, Expiry: 1000})))

	v.index = 0 // no validator has a price for M0
	shield := v.placeMany("thief", envelope.Order{Market: 1, ReduceOnly: true, Price: 100_001, Size: 101, Expiry: 1000}, 2048)
	sale := v.sign("victim", testkit.Place(envelope.Order{
		Market: 1, Side: unit.Sell, TimeInForce: envelope.IOC, ReduceOnly: true, Price: 96_000, Size: 100_000, Expiry: 1000,
	}))
	r := v.commit(append(shield, sale)...)
	if !r.Index.Prices[0].Stale {
		t.Fatal("M0 is not stale")
	}
	if got := v.outcome(r, sale); got != "filled" {
		t.Errorf("the sale is %q after %d fills", got, len(r.Fills))
	}
}

// Promise P10: a taker meets resting orders best price first. A maker has $100,000 behind 2,048 bids of $10 at the index.
// A seller of $300,000 must fill those before it meets the large bid behind them, whoever is the richer.
func TestATakerMeetsTinyOrdersBeforeAWorsePrice(t *testing.T) {
	sell := func(t *testing.T, dollars int64) {
		const tinyBids, best, worse = 2048, 100_000, 99_980
		g := testkit.Genesis(4, 1)
		addAccount(g, "maker", 100_000, 0)
		addAccount(g, "behind", 1_000_000, 0)
		addAccount(g, "seller", dollars, 0)
		v := newVenue(t, g)
		v.commit(v.placeMany("maker", envelope.Order{Price: best, Size: 1, Expiry: 1000}, tinyBids)...)
		v.commit(v.sign("behind", testkit.Place(envelope.Order{Price: worse, Size: 30_000, Expiry: 1000})))

		sale := envelope.Order{Side: unit.Sell, TimeInForce: envelope.IOC, Price: worse, Size: 30_000, Expiry: 1000}
		r := v.commit(v.sign("seller", testkit.Place(sale)))
		sold := map[unit.Ticks]unit.Lots{}
		for _, fill := range r.Fills {
			sold[fill.Price] += fill.Size
		}
		if sold[best] == 0 {
			t.Fatal("nothing was sold at the best price")
		}
		if sold[worse] > 0 && sold[best] < tinyBids {
			t.Errorf("the sale reached a worse price with %d of %d better bids unfilled", tinyBids-sold[best], tinyBids)
		}
	}
	t.Run("control: the seller is poorer", func(t *testing.T) { sell(t, 90_000) })
	t.Run("the seller is richer", func(t *testing.T) { sell(t, 1_000_000) })
}

// A maker has $100,000 behind 14,080 bids of $10, which is more than half the steps of a stop or a slice. The block has room for them all.
func TestStopsAndSlicesFillTinyOrdersWhileTheBlockHasRoom(t *testing.T) {
	const tinyBids, best, worse = 110 * envelope.MaxActions, 100_000, 99_980
	stop := envelope.Order{Side: unit.Sell, TimeInForce: envelope.IOC, Price: worse, Size: 60_000, Expiry: 1000, Trigger: envelope.Stop, TriggerPrice: best}
	twap := envelope.Order{Side: unit.Sell, Price: 1, Size: 120_000, Expiry: 1000}
	twap.SetSchedule(envelope.Schedule{Slices: 2, Seconds: 30, Slippage: 20_000})
	for name, sale := range map[string]envelope.Order{"a stop": stop, "a slice": twap} {
		for protocol, dropsSome := range map[genesis.Protocol]bool{genesis.Protocol3: true, genesis.Protocol4: false} {
			t.Run(fmt.Sprint(name, " under protocol ", protocol), func(t *testing.T) {
				g := testkit.Genesis(4, 1)
				g.Upgrade.Founding = protocol
				addAccount(g, "maker", 100_000, 0)
				addAccount(g, "behind", 1_000_000, 0)
				addAccount(g, "seller", 10_000_000, 0)
				v := newVenue(t, g)
				v.commit(v.placeMany("maker", envelope.Order{Price: best, Size: 1, Expiry: 1000}, tinyBids)...)
				v.commit(v.sign("behind", testkit.Place(envelope.Order{Price: worse, Size: 60_000, Expiry: 1000})))
				sold := map[unit.Ticks]unit.Lots{}
				for _, fill := range v.commit(v.sign("seller", testkit.Place(sale))).Fills {
					sold[fill.Price] += fill.Size
				}
				if sold[worse] == 0 || (sold[best] < tinyBids) != dropsSome {
					t.Errorf("it sold %d lots to %d tiny bids, and %d at a worse price", sold[best], tinyBids, sold[worse])
				}
			})
		}
	}
}

// fillTheBlock has two accounts of $100,000 make more wash trades in M1 than a block has room for.
func (v *venue) fillTheBlock() (envelopes []*envelope.Envelope) {
	ask := envelope.Order{Market: 1, Side: unit.Sell, Price: 100_000, Size: 1, Expiry: v.height}
	purchase := envelope.Order{Market: 1, TimeInForce: envelope.IOC, Price: 100_000, Size: 1, Expiry: v.height}
	for range 120 {
		envelopes = append(envelopes, v.placeMany("left hand", ask, envelope.MaxActions)...)
		envelopes = append(envelopes, v.placeMany("right hand", purchase, envelope.MaxActions)...)
	}
	return envelopes
}

// saleInAFullBlock has a trader with $1 million sell $300,000, after wash trades have taken all the room that they can.
// 2,048 bids of $10 stand in front of a large one. It returns the lots sold at each of the two prices,
// and how many of the tiny bids are still open.
func saleInAFullBlock(t *testing.T, makerDollars int64) (toTinyBids, toLargeBid unit.Lots, open int) {
	const best, worse = 100_000, 99_980
	g := testkit.Genesis(4, 2, "behind", "seller")
	g.Markets[1] = genesis.NewMarket("M1", unit.USD/100, unit.Million/1000, 1000*unit.USD) // a lot is $1
	addAccount(g, "left hand", 100_000, 0)
	addAccount(g, "right hand", 100_000, 0)
	addAccount(g, "maker", makerDollars, 0)
	v := newVenue(t, g)
	v.commit(v.placeMany("maker", envelope.Order{Price: best, Size: 1, Expiry: 1000}, 2048)...)
	v.commit(v.sign("behind", testkit.Place(envelope.Order{Price: worse, Size: 30_000, Expiry: 1000})))

	wash := v.fillTheBlock()
	sale := v.sign("seller", testkit.Place(envelope.Order{Side: unit.Sell, TimeInForce: envelope.IOC, Price: worse, Size: 30_000, Expiry: 1000}))
	sold := map[unit.Ticks]unit.Lots{}
	for _, fill := range v.commit(append(wash, sale)...).Fills {
		if fill.Market == 0 {
			sold[fill.Price] += fill.Size
		}
	}
	return sold[best], sold[worse], len(v.openOrders("maker"))
}

// The block cannot hold a fill for each tiny bid. So either they keep a far richer trader from the book, or that trader
// does not fill them all. Promises P10 and P101 draw the line at $250 behind each.
func TestTinyOrdersInAFullBlock(t *testing.T) {
	t.Run("thinly backed ones are no shield, and none stays behind a worse fill", func(t *testing.T) {
		if tiny, large, open := saleInAFullBlock(t, 11_000); tiny+large < 30_000 || open > 0 {
			t.Errorf("%d of 30000 lots were sold, and %d better bids are still open", tiny+large, open)
		}
	})
	t.Run("well backed ones are filled or stay, and no worse price is reached", func(t *testing.T) {
		if tiny, large, open := saleInAFullBlock(t, 520_000); int(tiny)+open != 2048 || large > 0 && open > 0 {
			t.Errorf("of 2048 bids %d were filled and %d stay, and %d lots were sold at a worse price", tiny, open, large)
		}
	})
}

// The victim is long $1,000,000 on $60,000, with a stop at 990 whose limit is 960. The index falls 0.25% a block to 950,
// and a maker always bids for all of it. The thief has a fifth of the victim's money, in 512 accounts that are short.
// In each block they bid for one lot of $1 four times each, a tick above the maker.
func TestAPoorerThiefCannotKeepAStopFromTheBookUntilItsOwnerIsLiquidated(t *testing.T) {
	playShield(t, 512, 1)
}

func playShield(t *testing.T, mules int, scale int64) {
	const bidsEach, lotsShort = 4, 100
	size := unit.Lots(scale * 1_000_000)
	fall := func(attack bool) (victim unit.Micros, forced int, outcome string) {
		g := testkit.Genesis(4, 1, "maker")
		g.Markets[0] = genesis.NewMarket("M0", unit.USD/100, unit.Million/1000, 1000*unit.USD) // a lot is $1
		addAccount(g, "victim", scale*60_000, size)
		addAccount(g, "short", scale*1_000_000, unit.Lots(mules)*lotsShort-size)
		var names []string
		for i := range mules {
			names = append(names, fmt.Sprint("mule ", i))
			addAccount(g, names[i], 24, -lotsShort)
		}
		v := newVenue(t, g)
		stop := v.sign("victim", testkit.Place(envelope.Order{
			Side: unit.Sell, TimeInForce: envelope.IOC, ReduceOnly: true, Price: 96_000, Size: size, Expiry: 1000,
			Trigger: envelope.Stop, TriggerPrice: 99_000,
		}))
		v.commit(stop)
		for v.index > 95_000 {
			v.index -= 250
			envelopes := []*envelope.Envelope{v.sign("maker", testkit.Place(envelope.Order{Price: v.index - 50, Size: size, Expiry: v.height}))}
			small := testkit.Place(envelope.Order{ReduceOnly: true, Price: v.index - 49, Size: 1, Expiry: v.height})
			for i := 0; attack && i < mules; i++ {
				envelopes = append(envelopes, v.sign(names[i], slices.Repeat([]envelope.Action{small}, bidsEach)...))
			}
			r := v.commit(envelopes...)
			if got := v.outcome(r, stop); got != "none" {
				outcome = got
			}
			for _, f := range r.Fills {
				if f.Kind != block.Trade {
					forced++
				}
			}
		}
		return v.equity("victim"), forced, outcome
	}
	calm, forced, outcome := fall(false)
	if forced > 0 || outcome != "filled" {
		t.Fatalf("with no attack the stop is %q, and there are %d forced fills", outcome, forced)
	}
	if attacked, forced, outcome := fall(true); forced > 0 || attacked < calm*9/10 {
		t.Errorf("the stop is %q, and after %d forced fills the victim has $%v instead of $%v", outcome, forced, attacked, calm)
	}
}
