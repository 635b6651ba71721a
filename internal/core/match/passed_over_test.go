package match_test

import (
	"testing"

	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/internal/testkit/knownbug"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Blocks come 2 s apart, and their cuts read no fresh report.
func TestSlicesTradeWheneverOtherOrdersDo(t *testing.T) {
	v := newGuardedVenue(t)
	twap := envelope.Order{Side: unit.Sell, Size: 300, Price: 1, Expiry: 1000}
	twap.SetSchedule(envelope.Schedule{Slices: 30, Seconds: 1, Slippage: 20_000})
	v.commit(v.bid(1000, 99_900), v.sign("long", testkit.Place(twap)))
	const takerSize = 7
	var takers, slices int
	for range 10 {
		v.time = v.state.Time() + 2*unit.Second
		taker := v.sign("long", testkit.Place(envelope.Order{Side: unit.Sell, Size: takerSize, Price: 99_900, Expiry: 1000}))
		r := v.matcher.Run(v.state, match.Input{Height: v.height, Time: v.time, Cut: v.state.Cut(), Envelopes: []*envelope.Envelope{taker}})
		v.matcher.Commit()
		v.state, v.height = r.State, v.height+1
		for _, fill := range r.Fills {
			if fill.Size == takerSize {
				takers++
			} else {
				slices++
			}
		}
	}
	if slices == 0 {
		t.Errorf("in 20 s, %d takers traded, and no slice", takers)
	}
}

func TestTinyOrdersAreMetBeforeAWorsePrice(t *testing.T) {
	if knownbug.Open(t, 116, "the sale reached a worse price") {
		return
	}
	if tiny, large, _ := saleInAFullBlock(t, 11_000); large > 0 && tiny < 2048 {
		t.Errorf("the sale reached a worse price with %d of 2048 better bids unfilled", 2048-tiny)
	}
}

// The first bid went to a validator that was then cut off, and the second to another, so their lanes bring them in the other order.
func TestAnAccountsOrdersKeepTheirOrderAcrossAFailover(t *testing.T) {
	if knownbug.Open(t, 3924, "the later bid has filled first") {
		return
	}
	v := newGuardedVenue(t)
	first, second := v.bid(10, 99_900), v.bid(10, 99_900)
	v.commit(second)
	v.commit(first)
	v.commit(v.sign("long", testkit.Place(envelope.Order{Side: unit.Sell, Size: 10, Price: 99_900, Expiry: 1000})))
	if v.state.Filled(second.Account, second.Nonce) > v.state.Filled(first.Account, first.Nonce) {
		t.Error("the later bid has filled first")
	}
}

// The book has no bids for 6 s after the stop falls due.
func TestAStopOutlastsMakersWhoAreAwayForOverFiveSeconds(t *testing.T) {
	if knownbug.Open(t, 3916, "before the maker is back") {
		return
	}
	v := newGuardedVenue(t)
	stop := v.sign("long", testkit.Place(stopLoss(envelope.IOC, 89_100)))
	v.commit(stop)
	v.index = 98_000
	for end := v.time + 6*unit.Second; v.time < end; {
		if got := v.outcome(v.commit(), stop); got != "none" {
			t.Fatalf("the stop is %q before the maker is back", got)
		}
	}
}
