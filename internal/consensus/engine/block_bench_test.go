package engine

import (
	"bytes"
	"context"
	"crypto/sha256"
	"flag"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cometbft/cometbft/p2p"
)

var (
	benchValidators = flag.Int("validators", 4, "BenchmarkBlock: processes")
	benchDown       = flag.Int("down", 0, "BenchmarkBlock: validators that are known to be down")
	benchKiB        = flag.Int("kib", 32, "BenchmarkBlock: block size")
	benchPace       = flag.Duration("pace", 500*time.Millisecond, "BenchmarkBlock: time that Propose takes")
	benchDelay      = flag.Duration("delay", 0, "BenchmarkBlock: time that a vote, sketch or part travels")
	benchSketches   = flag.Bool("sketches", false, "BenchmarkBlock: validators complete sketches")
	benchProfile    = flag.String("profile", "", "BenchmarkBlock: file for the last validator's CPU profile")
)

// BenchmarkBlock measures what a block costs a whole network of processes. Its steps are medians, from when the
// proposer's app gave the block until another validator's app checks it, applies it, and is asked for the next.
//
//	go test ./internal/consensus/engine -run '^$' -bench Block -benchtime 20x -validators 60
//	go test ./internal/consensus/engine -run '^$' -bench Block -benchtime 20x -sketches -kib 8192 -delay 40ms
func BenchmarkBlock(b *testing.B) {
	common := spec{BlockBytes: *benchKiB << 10, Pace: *benchPace, Sketches: *benchSketches, Delay: *benchDelay}
	for v := range *benchDown {
		common.Down = append(common.Down, v)
	}
	f := newFleet(b, *benchValidators, common)
	last := len(f.specs) - 1
	f.specs[last].Profile = *benchProfile
	for v := *benchDown; v <= last; v++ {
		f.start(v)
	}
	f.advance(4)
	for b.Loop() {
		f.advance(1)
	}
	for _, stop := range f.stops[*benchDown:] {
		stop(false)
	}
	const first = 4
	end := first + b.N - 1
	running := f.seen[*benchDown:]
	var cpu time.Duration
	for _, seen := range running {
		cpu += seen[end].CPU - seen[first-1].CPU
	}
	proposersOf := func(i int) sighting {
		return slices.MaxFunc(running, func(x, y []sighting) int { return x[i].Proposed.Compare(y[i].Proposed) })[i]
	}
	steps := map[string][]time.Duration{}
	for i := first - 1; i < end; i++ {
		proposed := proposersOf(i).Proposed
		for _, seen := range running {
			if seen[i].Proposed.IsZero() && !seen[i].Checked.IsZero() {
				steps["check"] = append(steps["check"], seen[i].Checked.Sub(proposed))
				steps["apply"] = append(steps["apply"], seen[i].At.Sub(proposed))
			}
		}
		steps["turn"] = append(steps["turn"], proposersOf(i+1).Asked.Sub(proposed))
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(cpu.Seconds()/float64(b.N), "core-s/block")
	for name, times := range steps {
		slices.Sort(times)
		b.ReportMetric(times[len(times)/2].Seconds()*1000, name+"-ms")
	}
	b.ReportMetric(slices.Max(steps["turn"]).Seconds()*1000, "longest-turn-ms")
}

// A timedApp notes when it is called. Like a witness, it has its blocks' body ready and spends no time on that.
type timedApp struct {
	chainApp
	body     []byte
	bodyHash [32]byte
	seen     sighting
}

func newTimedApp(s spec) *timedApp {
	a := &timedApp{chainApp: chainApp{pace: s.Pace}, body: make([]byte, s.BlockBytes)}
	rand.NewChaCha8([32]byte{}).Read(a.body)
	a.bodyHash = sha256.Sum256(a.body)
	return a
}

func (a *timedApp) hashOf(tx []byte) [32]byte {
	if bytes.Equal(tx, a.body) {
		return a.bodyHash
	}
	return sha256.Sum256(tx)
}

func (a *timedApp) Propose(ctx context.Context, height uint64, round int32) [][]byte {
	a.seen.Asked = time.Now()
	txs := a.chainApp.Propose(ctx, height, round)
	txs[1] = a.body
	a.seen.Proposed = time.Now()
	return txs
}

func (a *timedApp) Check(uint64, [][]byte) error {
	a.seen.Checked = time.Now()
	return nil
}

func (a *timedApp) Apply(d Decided) ([32]byte, error) {
	d.Txs = slices.Clone(d.Txs[:min(1, len(d.Txs))])
	return a.chainApp.Apply(d)
}

func (a *timedApp) takeSighting() (seen sighting) {
	seen, a.seen = a.seen, sighting{}
	return seen
}

// distant is a reactor that hears everything a little later.
type distant struct {
	p2p.Reactor
	travelling chan travel
}

type travel struct {
	p2p.Envelope
	sent time.Time
}

func newDistant(r p2p.Reactor, delay time.Duration) distant {
	d := distant{r, make(chan travel, 1<<12)}
	go func() {
		for t := range d.travelling {
			time.Sleep(time.Until(t.sent.Add(delay)))
			r.Receive(t.Envelope)
		}
	}()
	return d
}

func (d distant) Receive(e p2p.Envelope) { d.travelling <- travel{e, time.Now()} }
