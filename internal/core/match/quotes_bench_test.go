package match_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// BenchmarkRequote has ten makers move 20 levels a side in 40 markets, or in a tenth of them, in every block, with
// an envelope for each market. Its figures are for one ladder. The time is that of decoding, matching and committing it.
func BenchmarkRequote(b *testing.B) {
	for _, way := range []string{"cancels", "replacements", "mass-quote"} {
		b.Run(way, func(b *testing.B) { benchmarkRequote(b, way, 1) })
		b.Run(way+"-in-a-tenth", func(b *testing.B) { benchmarkRequote(b, way, 10) })
	}
}

// benchmarkRequote moves each ladder once in so many blocks.
func benchmarkRequote(b *testing.B, way string, period int) {
	const makers, markets, levels, index = 10, 40, 40, 100_000
	g := testkit.Genesis(1, markets)
	prices := make([]unit.Ticks, markets)
	for i := range prices {
		prices[i] = index
	}
	for i := range makers {
		addAccount(g, fmt.Sprint("maker", i), 100_000_000, 0)
	}
	v := newVenue(b, g)
	var old [makers * markets]unit.ID // the first level of each ladder
	var spent time.Duration
	var ladders, bytes, ids float64
	for b.Loop() {
		in := match.Input{Height: v.height, Time: v.time, Cut: v.state.Cut(), Reports: testkit.Reports(g, v.time, prices...)}
		var signed []*envelope.Envelope
		for n := range old {
			if old[n] != 0 && (n+int(v.height))%period != 0 {
				continue
			}
			market := unit.Market(n % markets)
			var actions []envelope.Action
			if way == "mass-quote" {
				actions = append(actions, envelope.Action{Kind: envelope.Quote, Order: envelope.Order{Market: market}})
			}
			for i := 0; i < levels && way == "cancels" && old[n] != 0; i++ {
				actions = append(actions, envelope.Action{Kind: envelope.Cancel, Target: old[n] + unit.ID(i)})
			}
			for i := range levels {
				side := unit.Side(i / (levels / 2))
				away := side.Signed(unit.Lots(10*(1+i%(levels/2))) + unit.Lots(v.height%7))
				o := envelope.Order{Market: market, Side: side, TimeInForce: envelope.PostOnly, Price: index - unit.Ticks(away), Size: 100, Expiry: v.height + 1_000_000}
				if way == "replacements" && old[n] != 0 {
					o.Replaces = old[n] + unit.ID(i)
				}
				actions = append(actions, testkit.Place(o))
			}
			e := v.sign(fmt.Sprint("maker", n/markets), actions...)
			signed, old[n] = append(signed, e), e.ID(len(actions)-levels)
			ladders, bytes, ids = ladders+1, bytes+float64(len(e.Raw)), ids+float64(e.Weight())
		}
		start := time.Now()
		for _, e := range signed {
			decoded, _ := envelope.Decode(e.Raw)
			in.Envelopes = append(in.Envelopes, decoded)
		}
		result := v.matcher.Run(v.state, in)
		v.matcher.Commit()
		spent += time.Since(start)
		if open := result.Header.Book.Orders; open != makers*markets*levels {
			b.Fatalf("%d orders rest", open)
		}
		v.state, v.height, v.time = result.State, v.height+1, v.time+g.Rules.BlockInterval
	}
	b.ReportMetric(float64(spent.Microseconds())/ladders, "µs/ladder")
	b.ReportMetric(bytes/ladders, "bytes/ladder")
	b.ReportMetric(ids/ladders, "IDs/ladder")
	b.ReportMetric((ids+bytes/lane.BytesPerWork)/ladders, "work/ladder")
}
