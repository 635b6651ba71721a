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
