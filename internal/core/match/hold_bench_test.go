package match

import (
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// BenchmarkHeldStops times a block in which as many stops are due as it can look at, and all are held for want of bids.
func BenchmarkHeldStops(b *testing.B) {
	const stopsEach = 16
	g := testkit.Genesis(1, 1)
	keys := make([]unit.Key, blockLimits.dueTriggers/stopsEach)
	for i := range keys {
		keys[i] = unit.Key{byte(i), byte(i >> 8)}
		g.Accounts = append(g.Accounts, genesis.Account{Address: keys[i].Address(), Collateral: 1000 * unit.USD})
	}
	f := &floor{genesis: g, matcher: New(g), state: ledger.New(g)}
	input := func(height unit.Height) Input {
		now := f.timeOf(height)
		return Input{Height: height, Time: now, Cut: f.state.Cut(), Reports: testkit.Reports(g, now)}
	}
	stop := testkit.Place(envelope.Order{
		Side: unit.Sell, TimeInForce: envelope.IOC, Price: 95_000, Size: 1, Expiry: 1000, Trigger: envelope.Stop, TriggerPrice: 100_000,
	})
	first := input(1)
	for _, key := range keys {
		first.Envelopes = append(first.Envelopes, unsigned(key, key.Address(), unit.ID(first.Time), slices.Repeat([]envelope.Action{stop}, stopsEach)...))
	}
	f.follow(first)
	for b.Loop() {
		if held := f.matcher.Run(f.state, input(2)).Header.Book.Orders; int(held) != blockLimits.dueTriggers {
			b.Fatalf("%d stops are held", held)
		}
	}
}
