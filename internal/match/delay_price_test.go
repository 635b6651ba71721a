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
// A thief puts so many bids a tick above the maker's, which is a few more than the sale has room for.
type shieldCase struct {
	sale envelope.Order
	bids int
}

const shieldedEquity, shieldedLots = 120_000, 1_000_000

func shieldCases() map[string]shieldCase {
	order := envelope.Order{Side: unit.Sell, TimeInForce: envelope.IOC, ReduceOnly: true, Price: 96_000, Size: shieldedLots, Expiry: 1000}
	stop, slice := order, order
	stop.Trigger, stop.TriggerPrice = envelope.Stop, 100_000
	slice.Size = 2 * shieldedLots
	slice.SetSchedule(envelope.Schedule{Slices: 2, Seconds: 1, Slippage: 10_000})
	return map[string]shieldCase{"stop": {stop, 16_384}, "slice": {slice, 4_096}, "ordinary order": {order, 2_048}}
}

// holdsBack reports whether a thief with so many dollars, and bids like that, keeps any of the sale out of its block.
func (c shieldCase) holdsBack(t testing.TB, dollars int64, bid envelope.Order) bool {
	g := testkit.Genesis(4, 1, "maker")
	g.Markets[0] = genesis.NewMarket("M0", unit.USD/100, unit.Million/1000, 1000*unit.USD) // a lot is $1
	addAccount(g, "victim", shieldedEquity, shieldedLots)
	addAccount(g, "short", 1_000_000, 100-shieldedLots)
	addAccount(g, "thief", dollars, -100)
	v := newVenue(t, g)
	envelopes := []*envelope.Envelope{v.sign("maker", testkit.Place(envelope.Order{Price: 99_950, Size: shieldedLots, Expiry: 1000}))}
	bid.Price, bid.Expiry = 99_951, 1000
	for range c.bids / envelope.MaxActions {
		envelopes = append(envelopes, v.sign("thief", slices.Repeat([]envelope.Action{testkit.Place(bid)}, envelope.MaxActions)...))
	}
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
				if c.holdsBack(t, shieldedEquity, bid) {
					t.Error("a thief that is no richer than the victim holds it back")
				}
			})
		}
	}
	if c := shieldCases()["ordinary order"]; !c.holdsBack(t, 100*shieldedEquity, envelope.Order{Size: 2}) {
		t.Error("well backed bids have lost their priority")
	}
}

// BenchmarkThePriceOfAShield finds the least money that holds each sale back, as a multiple of the victim's.
func BenchmarkThePriceOfAShield(b *testing.B) {
	for name, c := range shieldCases() {
		b.Run(name, func(b *testing.B) {
			low, high := int64(5_000), int64(20*shieldedEquity)
			for high-low > high/50 {
				if middle := (low + high) / 2; c.holdsBack(b, middle, envelope.Order{Size: 2}) {
					high = middle
				} else {
					low = middle
				}
			}
			b.ReportMetric(float64(high)/shieldedEquity, "x-victim")
		})
	}
}
