package gate

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/cores"
	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/orders/admission"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A busyValidator has a real lock on its lane, and adds up how long the gate holds that.
type busyValidator struct {
	*lockingValidator
	mu    sync.Mutex
	since time.Time
	held  time.Duration
}

func (v *busyValidator) Lane() HeldLane   { return v }
func (v *busyValidator) LaneIsLate() bool { return false }

func (v *busyValidator) Expect(e *envelope.Envelope) { v.queue.Expect(e) }

func (v *busyValidator) Lock() {
	v.mu.Lock()
	v.waits++
	v.since = time.Now()
}

func (v *busyValidator) Unlock() {
	v.held += time.Since(v.since)
	v.mu.Unlock()
}

func (v *busyValidator) Fate(f unit.Fingerprint) (<-chan struct{}, error) {
	return nil, v.queue.Fate(f)
}

// compete stands for the rest of a validator at five times the peak. For two thirds of the time matches fill the cores and
// empty their caches, while its book and its gossip take turns with the lane's lock.
func (v *busyValidator) compete(ctx context.Context, group *sync.WaitGroup) {
	memory := make([]uint64, 1<<24)
	for i := range memory {
		memory[i] = rand.Uint64()
	}
	work := func(d time.Duration) {
		at := rand.Uint64()
		for began := time.Now(); time.Since(began) < d; {
			for i := range uint64(64) {
				at += memory[(at+i)%uint64(len(memory))]
			}
		}
	}
	inSpells := func(step func()) {
		for ctx.Err() == nil {
			for time.Duration(time.Now().UnixNano())%(300*time.Millisecond) < 200*time.Millisecond {
				step()
			}
			time.Sleep(time.Millisecond)
		}
	}
	for range cores.Count() {
		group.Go(func() { inSpells(func() { work(10 * time.Millisecond) }) })
	}
	for range 2 {
		group.Go(func() {
			inSpells(func() {
				v.mu.Lock()
				defer v.mu.Unlock()
				work(time.Millisecond)
			})
		})
	}
}

// BenchmarkBusyGate offers 3,000 envelopes a second for each core, on one stream or many, and gives their wait for a verdict.
// Each moves a quote of one of 20,000 accounts, which are as unequal as those of workloads/peak.toml.
func BenchmarkBusyGate(b *testing.B) {
	cores.AddSpareThreads()
	b.Run("one stream", func(b *testing.B) { benchmarkBusyGate(b, 1) })
	b.Run("32 streams", func(b *testing.B) { benchmarkBusyGate(b, 32) })
}

func benchmarkBusyGate(b *testing.B, streams int) {
	const accounts, lasts = 20_000, 3 * time.Second
	var names []string
	for i := range accounts {
		names = append(names, fmt.Sprint("trader ", i))
	}
	terms, trader := testkit.Genesis(1, 1, names...), rand.NewZipf(rand.New(rand.NewPCG(1, 2)), 1.1, 21, accounts-1)
	all := make([]Arrival, 3_000*cores.Count()*int(lasts/time.Second))
	for i := range all {
		nonce := unit.ID(clock()) + 2*unit.ID(i)
		all[i].Raw = testkit.Sign(testkit.Key(names[trader.Uint64()]), nonce, []envelope.Action{cancelOf(nonce - 99), buy}...).Raw
	}
	var waits []time.Duration
	var held time.Duration
	for b.Loop() {
		v := &busyValidator{lockingValidator: &lockingValidator{queuedValidator: newQueuedValidator(), isHeld: true}}
		v.validator = newValidator(terms)
		book := admission.NewBook()
		for i := range 3_000_000 {
			book.Add(unit.Address{byte(i)}, unit.ID(1+i), unit.ClientID{}, 0, false)
		}
		v.queue.Adopt(book, clock(), clock())
		v.queue.SetTerms(admission.Terms{Rate: unit.MaxWork / 8, Total: unit.MaxWork / 8, Room: lane.MaxBlockWork, CutTime: clock()})
		v.queue.Tick(clock() - 3600*unit.Second)
		ctx, stop := context.WithCancel(b.Context())
		var rivals, senders sync.WaitGroup
		v.compete(ctx, &rivals)
		g, began, waited := New(v), time.Now(), make([]time.Duration, len(all))
		each := len(all) / streams
		for s := range streams {
			from := trusted(b)
			callerOf(from).good.Store(trustedAfter)
			senders.Go(func() { stream(from, g, all[s*each:][:each], waited[s*each:], began, lasts/time.Duration(each)) })
		}
		senders.Wait()
		stop()
		rivals.Wait()
		equal(b, "envelopes in the lane", len(v.lane), streams*each)
		waits, held = append(waits, waited[:streams*each]...), held+v.held
	}
	slices.Sort(waits)
	b.ReportMetric(waits[len(waits)/2].Seconds()*1000, "p50-ms")
	b.ReportMetric(waits[len(waits)*99/100].Seconds()*1000, "p99-ms")
	b.ReportMetric(float64(held)/float64(len(waits)), "locked-ns/envelope")
}

// stream gives the gate whatever has fallen due, as the API does, and notes how long each envelope has waited.
func stream(from context.Context, g *Gate, arrivals []Arrival, waited []time.Duration, began time.Time, apart time.Duration) {
	var answers sync.WaitGroup
	defer answers.Wait()
	for next := 0; next < len(arrivals); {
		time.Sleep(time.Duration(next+1)*apart - time.Since(began))
		due := min(int(time.Since(began)/apart), next+1024, len(arrivals))
		await := g.Admit(from, arrivals[next:due])
		answers.Go(func() { await() })
		for ; next < due; next++ {
			waited[next] = time.Since(began) - time.Duration(next+1)*apart
		}
	}
}
