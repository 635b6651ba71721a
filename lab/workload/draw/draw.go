// Package draw writes random workloads, so that Halyard is not tuned to a few fixed files.
//
// Every drawn workload tells the same story: calm, then trouble, then ten seconds in which the
// backlog may drain, and calm again. The ranges are listed in lab/workload/overload.md#drawn-workloads.
// Rates are those of scale 1, and the file's scale multiplies them as usual.
package draw

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
)

// The lengths of the phases, in seconds.
const (
	calmSeconds                     = 20
	drainSeconds                    = 10
	shortestTrouble, longestTrouble = 42, 69 // of all the troubled phases together
)

const (
	peakRate = 120_000 // messages a second

	// The format's default tiers give an order a mean life of tierLife seconds, and one that
	// gets no cancel rests for expiryPad more.
	tierLife  = 0.45*0.5 + 0.47*8 + 0.08*571
	expiryPad = 10
)

// batchings are the ways in which bots may group their messages: not at all, as at the peak, and heavily.
var batchings = []string{
	"[[1, 1.0]]",
	"[[1, 0.65], [2, 0.15], [4, 0.12], [10, 0.07], [40, 0.01]]",
	"[[1, 0.3], [4, 0.3], [10, 0.3], [40, 0.1]]",
}

// Workload returns the text of a workload file. The same arguments always give the same text.
// One seed gives the same story at every size, except that copies never exceed the validators.
func Workload(seed int64, validators int, scale float64) []byte {
	d := &drawer{random: rand.New(rand.NewPCG(uint64(seed), 0)), validators: validators}
	d.line("# Written by: halyard-lab draw --seed %d --validators %d --scale %v", seed, validators, scale)
	d.line("seed = %d", seed)
	d.line("scale = %v", scale)
	d.population()
	d.calmFlow()

	d.phase("calm", calmSeconds)
	phases := d.integer(2, 3)
	seconds := d.integer(shortestTrouble, longestTrouble) / phases
	for range phases {
		d.trouble(seconds)
	}
	d.phase("the backlog drains", drainSeconds)
	d.phase("calm again", calmSeconds)
	return []byte(d.text.String())
}

type drawer struct {
	random     *rand.Rand
	validators int
	text       strings.Builder
	elapsed    int // the seconds of all the phases so far
}

func (d *drawer) line(format string, args ...any) { fmt.Fprintf(&d.text, format+"\n", args...) }

func (d *drawer) oneIn(n int) bool                  { return d.random.IntN(n) == 0 }
func (d *drawer) integer(low, high int) int         { return low + d.random.IntN(high-low+1) }
func (d *drawer) uniform(low, high float64) float64 { return low + d.random.Float64()*(high-low) }
func (d *drawer) pick(choices ...string) string     { return choices[d.random.IntN(len(choices))] }

func (d *drawer) population() {
	d.line("\n[network]")
	d.line("validators = %d", d.validators)
	d.line("fault_order = %q", d.pick("random", "busiest", "region"))

	d.line("\n[accounts]")
	d.line("zipf = %.2f", d.uniform(0.9, 1.2))
	d.line("long_share = %.2f", d.uniform(0.35, 0.65))

	d.line("\n[clients]")
	d.line("validator_zipf = %.2f", d.uniform(0.3, 1.0))
	d.line("copies = %d", min(d.integer(1, 3), d.validators))
}

// calmFlow also sizes the preload, so that the book neither grows nor shrinks in calm.
func (d *drawer) calmFlow() {
	rate := d.integer(peakRate/2, peakRate)
	m := mixOf(d.integer(10, 25))
	d.line("\n[flow]")
	d.line("rate = %d", rate)
	d.line("mix = %v", m)
	d.line("batch = %s", d.pick(batchings...))
	d.line("market_zipf = %.2f", d.uniform(0.8, 1.3))

	neverCancelled := 1 - float64(m.cancel)/float64(m.resting())
	placedPerSecond := float64(rate) * float64(m.resting()) / perMille
	d.line("\n[book]")
	d.line("resting_orders = %.0f", math.Round(placedPerSecond*(tierLife+neverCancelled*expiryPad)))
}

// phase begins a phase, and returns the second at which it starts.
func (d *drawer) phase(comment string, seconds int) (start int) {
	start = d.elapsed
	d.elapsed += seconds
	d.line("\n[[phase]] # %d-%d s: %s", start, d.elapsed, comment)
	d.line("duration_s = %d", seconds)
	return start
}

const perMille = 1000

// A mix has each kind of message's share in thousandths, so that the shares sum to exactly 1.
type mix struct{ postOnly, limit, ioc, reduceOnly, cancel int }

// mixOf returns a mix like the peak's, with so many takers in a thousand messages.
func mixOf(takers int) mix {
	const limitOrders, neverCancelled = 40, 15
	m := mix{limit: limitOrders, reduceOnly: takers / 7}
	m.ioc = takers - m.reduceOnly
	m.cancel = (perMille - takers - neverCancelled) / 2
	m.postOnly = perMille - takers - m.cancel - m.limit
	return m
}

func (m mix) resting() int { return m.postOnly + m.limit }

func (m mix) String() string {
	share := func(n int) float64 { return float64(n) / perMille }
	return fmt.Sprintf("{ post_only = %v, limit = %v, ioc = %v, reduce_only = %v, cancel = %v }",
		share(m.postOnly), share(m.limit), share(m.ioc), share(m.reduceOnly), share(m.cancel))
}
