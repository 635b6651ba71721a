package match_test

import (
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestBeyondItsRateAnAccountCanReduceAPositionOnceInEachBlock(t *testing.T) {
	g := testkit.Genesis(4, 1)
	addAccount(g, "long", 100, 10)
	addAccount(g, "short", 10_000, -10)
	v := newVenue(t, g)
	ioc := func(side unit.Side, reduceOnly bool) envelope.Action {
		return testkit.Place(envelope.Order{Side: side, Price: 99_000, Size: 1, Expiry: 100, TimeInForce: envelope.IOC, ReduceOnly: reduceOnly})
	}
	flood := []*envelope.Envelope{v.sign("short", testkit.Place(envelope.Order{Price: 99_900, Size: 10, Expiry: 100}))}
	for range 20 {
		flood = append(flood, v.sign("long", slices.Repeat([]envelope.Action{ioc(unit.Buy, false)}, 100)...))
	}
	v.commit(flood...)

	for range 2 {
		plain, wrongSide := v.sign("long", ioc(unit.Sell, false)), v.sign("long", ioc(unit.Buy, true))
		first, second := v.sign("long", ioc(unit.Sell, true)), v.sign("long", ioc(unit.Sell, true))
		r := v.commit(plain, wrongSide, first, second)
		got := []string{v.outcome(r, plain), v.outcome(r, wrongSide), v.outcome(r, first), v.outcome(r, second)}
		const limited = "dropped rate_limited"
		if want := []string{limited, limited, "filled", limited}; !slices.Equal(got, want) {
			t.Errorf("the outcomes are %q, want %q", got, want)
		}
		if replay := v.outcome(v.commit(first), first); replay != "none" {
			t.Errorf("a replay of the order that filled is %q", replay)
		}
	}
}

// A desk's hedger and its quoter have different clocks, or use different validators.
func TestAClosingOrderPassesThoughOrdersBeyondTheRateHaveOvertakenIt(t *testing.T) {
	g := testkit.Genesis(4, 1)
	addAccount(g, "long", 100, 10)
	addAccount(g, "short", 10_000, -10)
	v := newVenue(t, g)
	quotes := func(count int) *envelope.Envelope {
		quote := testkit.Place(envelope.Order{Price: 99_000, Size: 1, Expiry: 100, TimeInForce: envelope.IOC})
		return v.sign("long", slices.Repeat([]envelope.Action{quote}, count)...)
	}
	flood := []*envelope.Envelope{v.sign("short", testkit.Place(envelope.Order{Price: 99_900, Size: 10, Expiry: 100}))}
	for range 20 {
		flood = append(flood, quotes(100))
	}
	closing := v.sign("long", testkit.Place(envelope.Order{Side: unit.Sell, Price: 99_000, Size: 1, Expiry: 100, TimeInForce: envelope.IOC, ReduceOnly: true}))
	flood = append(flood, quotes(64))
	v.commit(flood...)

	if got := v.outcome(v.commit(closing), closing); got != "filled" {
		t.Errorf("the closing order is %q", got)
	}
	if replays := v.commit(append(flood, closing)...); len(replays.Statements) != 0 {
		t.Errorf("replays have %d outcomes", len(replays.Statements[0].Outcomes))
	}
}

func TestARevocationBeyondTheRateStopsTheGrantThatItOvertook(t *testing.T) {
	g := testkit.Genesis(4, 1)
	addAccount(g, "poor", 100, 0)
	v := newVenue(t, g)
	sign := func(at unit.Time, actions ...envelope.Action) *envelope.Envelope {
		return testkit.Sign(testkit.Key("poor"), unit.ID(at), actions...)
	}
	quote := testkit.Place(envelope.Order{Price: 99_000, Size: 1, Expiry: 100, TimeInForce: envelope.IOC})
	var flood []*envelope.Envelope
	for i := range unit.Time(20) {
		flood = append(flood, sign(v.time+100*i, slices.Repeat([]envelope.Action{quote}, 100)...))
	}
	key := &envelope.AccountAction{Address: testkit.Address("bot")}
	grant := sign(v.time+3*unit.Second, envelope.Action{Kind: envelope.GrantKey, Account: key})
	v.commit(flood...)
	v.commit(sign(v.time+4*unit.Second, envelope.Action{Kind: envelope.RevokeKey, Account: key}))

	v.time += g.Rules.NonceBehind // The flood no longer counts against the rate.
	if got := v.outcome(v.commit(grant), grant); got != "refused rate_limited" {
		t.Errorf("the grant is %q", got)
	}
}

func TestAReplacementBeyondTheRateLeavesItsStop(t *testing.T) {
	for _, when := range []string{"open", "moved in the same block"} {
		g := testkit.Genesis(4, 1)
		addAccount(g, "maker", 1000, 0)
		v := newVenue(t, g)
		stop := buyStop
		stop.Size, stop.Expiry = 1, 1000
		first := v.sign("maker", testkit.Place(stop))
		v.commit(first)
		move, next := v.moves(first)
		stays := first
		var envelopes []*envelope.Envelope
		if when != "open" {
			envelopes, stays, move = append(envelopes, move), move, next
		}
		for range 20 { // with lower IDs, so that the book remembers the replacement's
			cancels := slices.Repeat([]envelope.Action{{Kind: envelope.Cancel, Target: 1}}, 100)
			envelopes = append(envelopes, testkit.Sign(testkit.Key("maker"), first.Nonce-unit.ID(100*len(envelopes)+100), cancels...))
		}
		r := v.commit(append(envelopes, move, move)...)
		if got := v.outcome(r, move); got != "dropped rate_limited" || !slices.Contains(r.Unheeded, move) {
			t.Errorf("the stop is %s: its replacement is %q, and %d envelopes are unheeded", when, got, len(r.Unheeded))
		}
		for copies := range 3 {
			if open := v.openOrders("maker"); !slices.Equal(open, []unit.ID{stays.Nonce}) {
				t.Errorf("the stop is %s: after %d later copies the open orders are %v, want %v", when, copies, open, stays.Nonce)
			}
			v.commitPastTheGate(move)
		}
	}
}

func TestACancelByClientIDBeyondTheRateLeavesAPositionItsStop(t *testing.T) {
	mine, other := unit.ClientID{1}, unit.ClientID{2}
	for _, c := range []struct {
		stop, cancelled unit.ClientID
		blockBefore     bool // whether the cancel comes a block before the replacement, or after it in its block
		atRate          bool // whether it is beyond the rate, and not just counted so
		outcome, stays  string
	}{
		{cancelled: other, atRate: true, outcome: "armed", stays: "new"},
		{stop: mine, cancelled: other, atRate: true, outcome: "armed", stays: "new"},
		{stop: mine, cancelled: mine, atRate: true, outcome: "cancelled"},
		{cancelled: other, outcome: "armed", stays: "new"},
		{cancelled: other, blockBefore: true, outcome: "armed", stays: "new"},
		{stop: mine, cancelled: other, outcome: "armed", stays: "new"},
		{stop: mine, cancelled: other, blockBefore: true, outcome: "dropped rate_limited", stays: "old"},
		{stop: mine, cancelled: mine, outcome: "cancelled"},
		{stop: mine, cancelled: mine, blockBefore: true, outcome: "dropped order_closed"},
	} {
		g := testkit.Genesis(4, 1)
		addAccount(g, "maker", 1000, 0)
		v := newVenue(t, g)
		stop := buyStop
		stop.Size, stop.Expiry, stop.ClientID = 1, 1000, c.stop
		first := v.sign("maker", testkit.Place(stop))
		v.commit(first)
		move, _ := v.moves(first)

		envelopes := []*envelope.Envelope{v.sign("maker", envelope.Action{Kind: envelope.Cancel, Target: 1})}
		cancelOf := func(name unit.ClientID) envelope.Action {
			return envelope.Action{Kind: envelope.CancelByClientID, Order: envelope.Order{ClientID: name}}
		}
		if c.atRate {
			for range 20 {
				envelopes = append(envelopes, v.sign("maker", slices.Repeat(envelopes[0].Actions, 100)...))
			}
			envelopes = append(envelopes, v.sign("maker", cancelOf(c.cancelled)))
		} else { // A second name under one used ID counts as beyond the rate, and leaves room for the replacement's ID.
			for _, name := range []unit.ClientID{{3}, c.cancelled} {
				envelopes = append(envelopes, testkit.Sign(testkit.Key("maker"), envelopes[0].Nonce, cancelOf(name)))
			}
		}
		if c.blockBefore {
			v.commitPastTheGate(envelopes...)
			envelopes = nil
		}
		if got := v.outcome(v.commitPastTheGate(slices.Insert(envelopes, 0, move)...), move); got != c.outcome {
			t.Errorf("%+v: the replacement is %q", c, got)
		}
		want := map[string][]unit.ID{"old": {first.Nonce}, "new": {move.Nonce}}[c.stays]
		for copies := range 2 {
			if open := v.openOrders("maker"); !slices.Equal(open, want) {
				t.Errorf("%+v: after %d later copies the open orders are %v, want %v", c, copies, open, want)
			}
			v.commitPastTheGate(move)
		}
	}
}
