package match_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A shieldCase is a victim with $120,000 that sells $1,000,000, to a maker that bids for all of it.
// A thief puts as many bids a tick above the maker's as the sale has room for. The first are met before
// the sale has used half its room, so it gives those the least equity, and the others all the rest of its money.
type shieldCase struct {
	sale        envelope.Order
	first, rest int
	pooled      bool // the thief keeps all its money and bids in one account instead
}

const shieldedEquity, shieldedLots = 120_000, 1_000_000

func shieldCases() map[string]shieldCase {
	order := envelope.Order{Side: unit.Sell, TimeInForce: envelope.IOC, ReduceOnly: true, Price: 96_000, Size: shieldedLots, Expiry: 1000}
	stop, slice := order, order
	stop.Trigger, stop.TriggerPrice = envelope.Stop, 100_000
	slice.Size = 2 * shieldedLots
	slice.SetSchedule(envelope.Schedule{Slices: 2, Seconds: 1, Slippage: 10_000})
	return map[string]shieldCase{
		"stop":           {sale: stop, first: 13_312, rest: 3_072},
		"slice":          {sale: slice, first: 2_048, rest: 2_048},
		"ordinary order": {sale: order, first: 1_024, rest: 1_024},
	}
}

// holdsBack reports whether a thief with so many dollars, and bids like that, keeps any of the sale out of its block.
func (c shieldCase) holdsBack(t testing.TB, victim, dollars int64, bid envelope.Order) bool {
	g := testkit.Genesis(4, 1, "maker")
	g.Markets[0] = genesis.NewMarket("M0", unit.USD/100, unit.Million/1000, 1000*unit.USD) // a lot is $1
	addAccount(g, "victim", victim, shieldedLots)
	addAccount(g, "short", 1_000_000, 100-shieldedLots)
	front := "thief"
	if !c.pooled {
		front = "front"
		addAccount(g, front, 5*int64(c.first), 0)
		dollars -= 5 * int64(c.first)
	}
	addAccount(g, "thief", dollars, -100)
	v := newVenue(t, g)
	envelopes := []*envelope.Envelope{v.sign("maker", testkit.Place(envelope.Order{Price: 99_950, Size: shieldedLots, Expiry: 1000}))}
	place := func(name string, bid envelope.Order, count int) {
		bid.Price, bid.Expiry = 99_951, 1000
		for range count / envelope.MaxActions {
			envelopes = append(envelopes, v.sign(name, slices.Repeat([]envelope.Action{testkit.Place(bid)}, envelope.MaxActions)...))
		}
	}
	place(front, envelope.Order{Size: 2}, c.first)
	place("thief", bid, c.rest)
	sale := v.sign("victim", testkit.Place(c.sale))
	v.commitPastTheGate(append(envelopes, sale)...)
	return v.state.Filled(sale.Account, sale.Nonce) < shieldedLots
}

func TestAShieldTakesMoreMoneyThanItsVictimHas(t *testing.T) {
	for name, c := range shieldCases() {
		for shield, bid := range map[string]envelope.Order{
			"small bids":                  {Size: 2},
			"large bids that cannot fill": {Size: shieldedLots, ReduceOnly: true},
		} {
			t.Run(fmt.Sprint(name, ", ", shield), func(t *testing.T) {
				if c.holdsBack(t, shieldedEquity, shieldedEquity, bid) {
					t.Error("a thief that is no richer than the victim holds it back")
				}
			})
		}
	}
	if c := shieldCases()["ordinary order"]; !c.holdsBack(t, shieldedEquity, 3*shieldedEquity, envelope.Order{Size: 2}) {
		t.Error("well backed bids have lost their priority")
	}
}

// The orders of an account that is richer than the taker are no crumbs, so that is the cheapest shield.
func TestAShieldInOneAccountTakesAsMuchMoneyAsItsVictimHas(t *testing.T) {
	c := shieldCases()["ordinary order"]
	c.pooled = true
	if c.holdsBack(t, shieldedEquity, shieldedEquity*99/100, envelope.Order{Size: 2}) {
		t.Error("a thief that is poorer than the victim holds it back")
	}
	if !c.holdsBack(t, shieldedEquity, shieldedEquity*101/100, envelope.Order{Size: 2}) {
		t.Error("a richer trader's bids have lost their priority")
	}
}

// A trader with $100 million uses half its room on a friend's bids, to have the honest ones behind them dropped.
func TestARichTakerCannotClearAwayRealQuotes(t *testing.T) {
	g := testkit.Genesis(4, 1, "friend")
	addAccount(g, "thief", 100_000_000, 0)
	addAccount(g, "small but well backed", 250, 0)
	addAccount(g, "thinly backed but large", 100, 0)
	v := newVenue(t, g)
	bid := func(price unit.Ticks, size unit.Lots) envelope.Action {
		return testkit.Place(envelope.Order{Price: price, Size: size, Expiry: 1000})
	}
	quotes := []*envelope.Envelope{v.sign("small but well backed", bid(99_990, 1)), v.sign("thinly backed but large", bid(99_990, 101))}
	envelopes := append(slices.Clone(quotes), v.sign("friend", bid(99_980, 20_000)))
	for range 1024 / envelope.MaxActions {
		envelopes = append(envelopes, v.sign("friend", slices.Repeat([]envelope.Action{bid(100_000, 1)}, envelope.MaxActions)...))
	}
	sale := envelope.Order{Side: unit.Sell, TimeInForce: envelope.IOC, Price: 99_980, Size: 10_000_000, Expiry: 1000}
	r := v.commit(append(envelopes, v.sign("thief", testkit.Place(sale)))...)
	for _, quote := range quotes {
		if got := v.outcome(r, quote); got != "filled" {
			t.Errorf("the bid for %d lots is %q", quote.Actions[0].Order.Size, got)
		}
	}
}

// BenchmarkThePriceOfAShield finds the least money that holds each sale back.
func BenchmarkThePriceOfAShield(b *testing.B) {
	for name, c := range shieldCases() {
		for _, victim := range []int64{shieldedEquity, 10_000_000} {
			b.Run(fmt.Sprint(name, " of ", victim), func(b *testing.B) {
				pooled := c
				pooled.pooled = true
				low, high := 5*int64(c.first+c.rest), int64(2_000_000)
				for high-low > high/100 {
					middle, bid := (low+high)/2, envelope.Order{Size: 2}
					if c.holdsBack(b, victim, middle, bid) || pooled.holdsBack(b, victim, middle, bid) {
						high = middle
					} else {
						low = middle
					}
				}
				b.ReportMetric(float64(high), "dollars")
			})
		}
	}
}
