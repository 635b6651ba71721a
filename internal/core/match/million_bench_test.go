package match

import (
	"context"
	"runtime/pprof"
	"slices"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// BenchmarkMillionAccounts times the blocks after something has happened to a million accounts at once.
// Each has $10, a position of $100 and one order. Run it with -benchtime 1x.
// In a CPU profile, the blocks that count have the label phase.
func BenchmarkMillionAccounts(b *testing.B) {
	const accounts, moment, index = 1_000_000, 2000, 100_000 // It happens at that height.
	when := new(floor).timeOf(moment)
	bid := envelope.Order{Price: 99_000, Size: 1, Expiry: 2 * moment}
	quote := envelope.Order{TimeInForce: envelope.PostOnly, Price: 99_000, Size: 1, Expiry: 2 * moment}
	expiring := envelope.Order{Price: 99_000, Size: 1, Expiry: moment - 1}
	stop := envelope.Order{
		Side: unit.Sell, Price: 95_000, Size: 1, Expiry: 2 * moment, ReduceOnly: true, Trigger: envelope.Stop, TriggerPrice: 99_500,
	}
	grant := &envelope.AccountAction{Address: unit.Key{3: 1}.Address(), Until: when}
	for _, event := range []struct {
		name     string
		before   []envelope.Action // from each account, ahead of its order
		perBlock int
		order    envelope.Order
		index    unit.Ticks
	}{
		{"nothing", nil, 100_000, bid, index},
		{"orders expire", nil, 100_000, expiring, index},
		{"switches fire", []envelope.Action{{Kind: envelope.CancelAfter, Deadline: when}}, block.MaxSwitches, bid, index},
		{"switches for quotes fire", []envelope.Action{{Kind: envelope.CancelQuotesAfter, Deadline: when}}, 100_000, quote, index},
		{"keys expire", []envelope.Action{{Kind: envelope.GrantKey, Account: grant}}, block.MaxActions, bid, index},
		{"stops trigger", nil, 100_000, stop, 99_000},
		{"pools are due", nil, 100_000, bid, 91_000},
		{"pools are bankrupt", nil, 100_000, bid, 80_000},
	} {
		b.Run(event.name, func(b *testing.B) {
			g := testkit.Genesis(1, 1)
			g.Accounts = []genesis.Account{{
				Address: unit.Address{1}, Collateral: 100_000_000 * unit.USD, Positions: []genesis.Position{{Size: -10 * accounts}},
			}}
			keys := make([]unit.Key, accounts)
			for i := range keys {
				keys[i] = unit.Key{byte(i), byte(i >> 8), byte(i >> 16)}
				g.Accounts = append(g.Accounts,
					genesis.Account{Address: keys[i].Address(), Collateral: 10 * unit.USD, Positions: []genesis.Position{{Size: 10}}})
			}
			f := &floor{genesis: g, matcher: New(g), state: ledger.New(g)}
			commit := func(index unit.Ticks, envelopes []*envelope.Envelope) (*Result, time.Duration) {
				now := f.timeOf(f.height)
				in := Input{Height: f.height, Time: now, Cut: f.state.Cut(), Reports: testkit.Reports(g, now, index), Envelopes: envelopes}
				return f.follow(in)
			}
			var r *Result
			for some := range slices.Chunk(keys, event.perBlock) {
				f.height++
				var envelopes []*envelope.Envelope
				for _, key := range some {
					nonce, signer := unit.ID(f.timeOf(f.height)), key
					for _, a := range event.before {
						envelopes = append(envelopes, unsigned(key, key.Address(), nonce, a))
						if a.Kind == envelope.GrantKey {
							signer = unit.Key{3: 1}
						}
					}
					envelopes = append(envelopes, unsigned(signer, key.Address(), nonce+1, testkit.Place(event.order)))
				}
				r, _ = commit(index, envelopes)
			}
			if r.Header.Book.Orders != accounts {
				b.Fatalf("%d orders rest", r.Header.Book.Orders)
			}

			// The jump in time makes the first blocks cancel-only, so it comes well ahead.
			for f.height = moment - 60; f.height < moment-2; f.height++ {
				commit(index, nil)
			}
			var worst time.Duration
			for ; f.height < moment+30; f.height++ {
				var took time.Duration
				pprof.Do(b.Context(), pprof.Labels("phase", event.name), func(context.Context) { r, took = commit(event.index, nil) })
				worst = max(worst, took)
				if testing.Verbose() {
					b.Logf("block %d took %v", f.height, took)
				}
			}
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(worst.Seconds(), "worst-block-s")
			b.ReportMetric(float64(r.Header.Book.Orders), "orders-left")
		})
	}
}
