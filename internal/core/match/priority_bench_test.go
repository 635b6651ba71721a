package match

import (
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/core/book"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// BenchmarkOrderFeed times all that the book does for order-by-order subscribers at the peak: to list
// a block's changes if every market is followed, and to list one piece of the busiest market for a new copy.
//
//	go test ./internal/core/match -run '^$' -bench OrderFeed -cpu 8 -benchtime 30x
func BenchmarkOrderFeed(b *testing.B) {
	const pieces, pieceOrders = 20, 512
	f := newFloor(b, quarterOfThePeak...).open(b, false)
	var markets []unit.Market
	for m := range f.state.Terms().Markets {
		markets = append(markets, unit.Market(m))
	}
	spent := map[string]time.Duration{}
	timed := func(name string, do func()) {
		start := time.Now()
		do()
		spent[name] += time.Since(start)
	}
	for b.Loop() {
		in := f.second()
		timed("match", func() { f.state = f.matcher.Run(f.state, in).State })
		timed("changes", func() { f.matcher.QueueChanges(markets) })
		var piece []book.Queued
		for range pieces {
			timed("piece", func() { piece = f.matcher.NextInQueue(0, unit.Buy, piece, pieceOrders) })
		}
		timed("match", f.matcher.Commit)
	}
	spent["piece"] /= pieces
	for name, d := range spent {
		b.ReportMetric(milliseconds(d)/float64(b.N), "ms-"+name)
	}
}
