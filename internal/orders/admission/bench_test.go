package admission

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// BenchmarkSummary times all that a Queue is told of other lanes' messages. Three million orders rest, of 20,000 accounts
// as unequal as those of workloads/peak.toml. Each block has 100,000 messages, and half of them are cancels.
func BenchmarkSummary(b *testing.B) {
	for _, hasTradingKeys := range []bool{false, true} {
		b.Run(fmt.Sprint("trading keys=", hasTradingKeys), func(b *testing.B) {
			f := newBusyFlow(hasTradingKeys)
			for range 60 {
				f.block(50_000, false)
			}
			var spent time.Duration
			for b.Loop() {
				spent += f.block(50_000, true)
			}
			b.ReportMetric(float64(spent)/float64(b.N*100_000), "ns/message")
		})
	}
}

type busyFlow struct {
	*rig
	hasTradingKeys bool
	random         *rand.Rand
	trader         *rand.Zipf
	open           [20_000][]unit.ID
}

func newBusyFlow(hasTradingKeys bool) *busyFlow {
	f := &busyFlow{rig: &rig{Queue: New(haltGap, nonceBehind), now: 1_000_000 * unit.Second}, hasTradingKeys: hasTradingKeys}
	f.Adopt(NewBook(), f.now, f.now)
	f.random = rand.New(rand.NewPCG(1, 2))
	f.trader = rand.NewZipf(f.random, 1.1, 21, uint64(len(f.open)-1))
	return f
}

// block places so many orders, and returns the time that the Queue took.
func (f *busyFlow) block(orders int, cancelsAsMany bool) time.Duration {
	var envelopes []*envelope.Envelope
	outcomes := make([][]block.Outcome, len(f.open))
	for range orders {
		who := int(f.trader.Uint64())
		e, open := f.envelope(who, place), f.open[who]
		if f.hasTradingKeys {
			e.Signer = account(-who - 1)
		}
		if cancelsAsMany && len(open) > 0 {
			i := len(open) - 1 - min(int(f.random.ExpFloat64()*float64(len(open))/8), len(open)-1)
			e.Actions = append(e.Actions, cancel(open[i]))
			outcomes[who] = append(outcomes[who], block.Outcome{ID: open[i], Status: block.Cancelled})
			open[i], open = open[len(open)-1], open[:len(open)-1]
		}
		f.open[who] = append(open, e.Nonce)
		outcomes[who] = append(outcomes[who], block.Outcome{ID: e.Nonce, Status: block.Resting})
		envelopes = append(envelopes, e)
	}
	var statements []block.Statement
	count := 0
	for who, own := range outcomes {
		if len(own) > 0 {
			statements = append(statements, block.Statement{Account: account(who), First: uint32(count), Outcomes: own})
			count += len(own)
		}
	}
	terms := make([]match.Terms, count)
	f.now += 100 * unit.Millisecond

	began := time.Now()
	for batch := range slices.Chunk(envelopes, 300) {
		f.Heard(1, f.now, batch, f.now)
	}
	for part := range slices.Chunk(envelopes, 1024) {
		f.Committed(part)
	}
	for part := range slices.Chunk(statements, 128) {
		f.Followed(part, terms)
	}
	f.Reached(f.now)
	f.SetTerms(Terms{Rate: rate, CutTime: f.now})
	f.Tick(f.now)
	return time.Since(began)
}
