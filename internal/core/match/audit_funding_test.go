package match_test

import (
	"testing"

	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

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
