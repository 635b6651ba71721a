// Package timing shows where a run's time went, as tables in Markdown. For each measured phase they give:
//
//   - a crossing order's way from its send to its proven fill, beside the limit (orders.go, limit.go);
//   - when half, a quorum, 90% and all of the validators had passed each step of a block (spread.go);
//   - what the validators were doing meanwhile (activity.go), and their machines (machines.go);
//   - why the last were last (last.go).
//
// They come from the validators' traces of milestones, which are first put on one clock. A step that a validator left out,
// as one does that votes on the others' word, takes no time there, and the wait shows in its next step.
package timing

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/halyard-exchange/halyard/lab/record"
	"github.com/halyard-exchange/halyard/lab/workload"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// File is the tables' name in a run's folder.
const File = "time.md"

// A run is all that the tables are made from. Its times are from time 0, on the collector's clock.
type run struct {
	*workload.Workload
	network   *record.Network
	zero      unit.Time
	samples   [][]record.Sample // by validator
	crossings []record.Crossing
	traces
}

// Write makes the tables from the record in dir, saves them there and returns them.
func Write(dir string) (string, error) {
	r, err := open(dir)
	if err != nil {
		return "", err
	}
	text := r.describe()
	return text, os.WriteFile(filepath.Join(dir, File), []byte(text), 0o644)
}

func open(dir string) (*run, error) {
	described, err := record.OpenWithoutGenesis(dir)
	if err != nil {
		return nil, err
	}
	network, networkErr := record.ReadNetwork(dir)
	samples, samplesErr := record.ReadSamples(dir)
	crossings, crossingsErr := record.ReadCrossings(dir)
	if err := errors.Join(networkErr, samplesErr, crossingsErr); err != nil {
		return nil, fmt.Errorf("%s holds no run that has been judged: %w", dir, err)
	}
	events := make([][]record.Event, described.Workload.Network.Validators)
	for v := range events {
		if events[v], err = record.ReadTrace(dir, v); err != nil {
			return nil, err
		}
	}
	return newRun(described, network, samples, crossings, events), nil
}

func newRun(described *record.Run, network *record.Network, samples []record.Sample, crossings []record.Crossing, events [][]record.Event) *run {
	r := &run{Workload: described.Workload, network: network, zero: described.Zero, crossings: crossings}
	r.samples = make([][]record.Sample, r.Network.Nodes())
	for _, s := range samples {
		r.samples[s.Validator] = append(r.samples[s.Validator], s)
	}
	for i := range crossings {
		c := &crossings[i]
		local := r.zero + unit.Time(c.Scheduled.Microseconds())
		ahead := (local - network.Clocks.OfAccount(c.Account, local)).Duration()
		c.Scheduled, c.Sent, c.Held = c.Scheduled-ahead, c.Sent-ahead, c.Held-ahead
	}
	r.traces = indexTraces(events, r.since)
	for _, b := range r.blocks {
		b.limit = r.limitOf(b)
	}
	return r
}

// since turns a time on a validator's clock into one of the run's.
func (r *run) since(validator int, t unit.Time) time.Duration {
	return (r.network.Clocks.OfValidator(validator, t) - r.zero).Duration()
}

func (r *run) quorum() int { return 2*r.Network.Validators/3 + 1 }

func (r *run) region(validator int) string { return r.Network.Regions[r.Network.RegionOf[validator]] }

func (r *run) describe() string {
	var p page
	p.line("# Where the time went\n\n%d validators, scale %v, seed %d. Times are in ms.\n\n%v", r.Network.Validators, r.Scale, r.Seed, r.network.Origin)
	p.line("%s", howLimitsAreCounted)
	for _, phase := range r.Phases {
		if !phase.Measure {
			continue
		}
		p.line("## From %v to %v s", phase.Start.Seconds(), phase.End().Seconds())
		blocks := r.blocksIn(phase)
		if len(blocks) == 0 {
			p.line("No block with a cut was traced.")
			continue
		}
		machines := r.machinesIn(phase)
		r.describeOrders(&p, phase)
		r.describeSpread(&p, phase, blocks)
		r.describeActivity(&p, blocks)
		describeMachines(&p, machines)
		r.describeLast(&p, blocks, machines)
		r.describeSlowBlocks(&p, blocks)
	}
	return p.String()
}

func holds(p workload.Phase, t time.Duration) bool { return p.Start <= t && t < p.End() }
