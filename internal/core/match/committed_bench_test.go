package match

import (
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
)

// BenchmarkFollowCommitted matches each block as a book does that has not witnessed it: in turn with and without the voter's ledger.
//
//	go test ./internal/core/match -run '^$' -bench FollowCommitted -cpu 4 -benchtime 90x
func BenchmarkFollowCommitted(b *testing.B) {
	b.Run("peak", func(b *testing.B) {
		f := newFloor(b)
		f.span = time.Second / 4
		f.open(b, false).timeCommitted(b)
	})
	b.Run("big-crash", func(b *testing.B) { crashUntil(b, 40*time.Second, 0).timeCommitted(b) })
}

func (f *floor) timeCommitted(b *testing.B) {
	names := [2]string{"sealed", "known"}
	var wall, cpu, worst [2]time.Duration
	for block := 0; b.Loop(); block++ {
		in := f.second()
		result := f.matcher.Run(f.state, in)
		for turn := range names {
			way := (block + turn) % 2
			if in.Committed = nil; names[way] == "known" {
				in.Committed = &ledger.Committed{Header: result.Header, State: result.State}
			}
			f.matcher.Undo()
			began, cpuBefore := time.Now(), cpuTime()
			if again := f.matcher.Run(f.state, in); again.Header != result.Header || (again.State == result.State) != (in.Committed != nil) {
				b.Fatalf("block %d, %s, is not as it was", in.Height, names[way])
			}
			wall[way], cpu[way], worst[way] = wall[way]+time.Since(began), cpu[way]+cpuTime()-cpuBefore, max(worst[way], time.Since(began))
		}
		f.matcher.Commit()
		f.state = result.State
	}
	for way, name := range names {
		b.ReportMetric(milliseconds(wall[way])/float64(b.N), "ms-"+name)
		b.ReportMetric(milliseconds(cpu[way])/float64(b.N), "ms-cpu-"+name)
		b.ReportMetric(milliseconds(worst[way]), "ms-worst-"+name)
	}
	b.ReportMetric(0, "ns/op")
}
