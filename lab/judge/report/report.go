// Package report works out a run's figures from its record, as workloads/README.md
// defines them.
//
// Where that leaves room, it reads it thus:
//
//   - A message belongs to the phase in which it was scheduled, and a fill to its
//     taker's, so that both sides of the comparison with the ideal engine count the same
//     orders. Liquidations are counted apart, on both sides.
//   - An outcome which says that the block had no room for a message does not make it accepted.
//     Nor does the outcome that a cancel gives to an order which no validator received.
//   - An order ends at the time of the block that ends it. The cancel of an order that had ended
//     is in cancel_ms only if it got an outcome.
//   - Whether a stale fill is excused depends on where its cancel had got to when the fill was made.
//   - A block commits when the first client holds its proof.
//   - Each figure under "validator" is the worst of any validator that no fault touched,
//     and "resting" is from the one furthest from the ideal engine.
package report

import (
	"context"
	"encoding/json"
	"errors"
	"iter"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/halyard-exchange/halyard/lab/judge/ideal"
	"github.com/halyard-exchange/halyard/lab/record"
	"github.com/halyard-exchange/halyard/lab/workload"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// File is the report's name in a run's folder.
const File = "report.json"

// Report is report.json. Fields that workloads/README.md names must stay as they are.
type Report struct {
	Validators int     `json:"validators"`
	Observers  int     `json:"observers,omitempty"`
	Scale      float64 `json:"scale"`
	Seed       int64   `json:"seed"`
	// Violations and FillsChecked are for the caller to set, from the safety checks.
	Violations   int     `json:"violations"`
	FillsChecked int     `json:"fills_checked"`
	Phases       []Phase `json:"phases"`         // the measured ones
	Lies         []Lie   `json:"lies,omitempty"` // see AddLies
	// Variety counts what the variety brought about, if the workload has one. It too is for the caller to set.
	Variety map[string]int `json:"variety,omitempty"`
	// Sizes follows memory and the live state through the whole run.
	Sizes []Size `json:"sizes"`
	// Targets are the limits that hold for every workload. Missing one does not fail the run.
	Targets []Target `json:"targets"`
	// Origin says what produced the report, and Workload is the text of the file that was played.
	Origin   record.Origin `json:"origin"`
	Workload string        `json:"workload"`

	commitAt  map[unit.Height]time.Duration
	workload  *workload.Workload
	timeline  timeline
	crossings []record.Crossing
}

// Phase is the figures of one measured phase.
type Phase struct {
	StartS         float64   `json:"start_s"`
	Sustained      bool      `json:"sustained"`
	OfferedPerS    float64   `json:"offered_per_s"`
	AcceptedPerS   float64   `json:"accepted_per_s"`
	FillsPerS      float64   `json:"fills_per_s"`
	IdealFillsPerS float64   `json:"ideal_fills_per_s"`
	Resting        int       `json:"resting"`
	StaleFillShare float64   `json:"stale_fill_share"`
	FillMS         Latency   `json:"fill_ms"`
	CancelMS       Latency   `json:"cancel_ms"`
	BlockMS        Latency   `json:"block_ms"`
	Validator      Resources `json:"validator"`

	// The rest is beyond what the format asks for.

	DurationS    float64 `json:"duration_s"`
	IdealResting int     `json:"ideal_resting"`
	// LongestWithoutFillMS is the longest time in which no client got a new fill. One that overlaps the phase counts whole.
	LongestWithoutFillMS Millis `json:"longest_without_fill_ms"`
	Spans                []Span `json:"spans,omitempty"`
	// RestingByValidator has every validator that no fault touched.
	RestingByValidator map[int]int `json:"resting_by_validator"`
	// ByValidator is what each validator that no fault touched used. Validator has the worst of each figure.
	ByValidator map[int]Resources `json:"resources_by_validator"`
	// Observer and ByObserver are the same for observers, whose bytes are those from their upstreams alone.
	Observer   Resources         `json:"observer,omitzero"`
	ByObserver map[int]Resources `json:"resources_by_observer,omitempty"`
	// BooksBehind lists those of them whose book was missing or far behind at the phase's end.
	// Their resting orders are those of the last sample in which it was not.
	BooksBehind []int `json:"books_behind,omitempty"`
	// StaleFills are those in StaleFillShare. ExcusedStaleFills are left out of it, because their
	// cancels reached only validators that lied, crashed, or were paused or cut off while others traded.
	StaleFills        int           `json:"stale_fills"`
	ExcusedStaleFills int           `json:"excused_stale_fills"`
	UsefulCancels     UsefulCancels `json:"useful_cancels"`
	Receipts          Receipts      `json:"receipts"`
	CancelOnly        CancelOnly    `json:"cancel_only"`
	// SettledPerS counts the messages whose clients learnt a committed outcome.
	SettledPerS float64 `json:"settled_per_s"`
	// Refusals counts messages that were refused or dropped, by reason.
	Refusals         map[string]int `json:"refusals"`
	LiquidationFills int            `json:"liquidation_fills"`
	// Misses are the crossing IOCs that never filled.
	Misses Misses `json:"misses"`
	// IdealMisses counts those that found nothing to trade with in the ideal engine. It excuses none of the Misses.
	IdealMisses int `json:"ideal_misses"`
	// TradingBlockMS is BlockMS without the empty blocks.
	TradingBlockMS Latency        `json:"trading_block_ms"`
	Failovers      map[string]int `json:"failovers"` // by cause
	// Forgeries counts what validators told clients and could not prove.
	Forgeries int `json:"forgeries"`
	// Gossip says how many times over validators received the order gossip.
	Gossip Gossip `json:"gossip_times_over"`
	// Stages says where a fill's time goes.
	Stages Stages `json:"stages_ms"`
	// Stragglers traces the slowest fills, and what was never answered.
	Stragglers Stragglers `json:"stragglers"`
	// SendLateMS is how far the lab itself fell behind its schedule. The latencies include it.
	SendLateMS Latency `json:"send_late_ms"`
}

// UsefulCancels counts the cancels of orders that were accepted and had not ended.
type UsefulCancels struct {
	Sent int `json:"sent"`
	// Refused counts those that a validator refused while it was honest, and that none received.
	Refused       int            `json:"refused"`
	RefusedByCode map[string]int `json:"refused_by_code"`
	// LeftOpen counts those of them whose orders never ended. Unwatched counts those whose orders were not seen to,
	// by a client that skipped some blocks. The others' orders ended without them.
	LeftOpen  int `json:"left_open,omitempty"`
	Unwatched int `json:"unwatched,omitempty"`
	// RefusedButReceived counts those that an honest validator refused, but of which a copy or a resend got through.
	RefusedButReceived int `json:"refused_but_received"`
	// MS is cancel_ms for the useful cancels alone.
	MS Latency `json:"ms"`
}

// CancelOnly counts the cancel-only blocks. Each lasts from its commit to that of the next block with a cut.
type CancelOnly struct {
	Blocks  int     `json:"blocks"`
	Seconds float64 `json:"seconds"`
}

// Misses sorts the crossing IOCs that never filled. Only Counted ones are in fill_ms.
type Misses struct {
	Counted        int `json:"counted"`
	LackedMargin   int `json:"lacked_margin"`
	AfterPriceJump int `json:"after_price_jump"`
}

// What makes a load sustained.
const (
	leastAccepted = 0.99
	mostOffIdeal  = 0.10
)

// Build reads the record in dir and plays its workload on the ideal engine. At full
// scale that takes a minute or two.
func Build(ctx context.Context, dir string) (*Report, error) {
	run, err := record.Open(dir)
	if err != nil {
		return nil, err
	}
	if run.Zero == 0 {
		return nil, errors.New("the run ended in its preload, so there is nothing to report")
	}
	samples, err := record.ReadSamples(dir)
	if err != nil {
		return nil, err
	}
	network, err := record.ReadNetwork(dir)
	if err != nil {
		return nil, err
	}
	clients, err := ReadClients(ctx, run, network.FaultOrder, run.Entries(), PlayIdeal(ctx, run.Workload))
	if err != nil {
		return nil, err
	}
	return clients.Report(samples, network.Origin)
}

// An Ideal waits for the ideal engine to finish a workload, and returns its figures.
type Ideal func() ([]ideal.Phase, error)

// PlayIdeal starts the ideal engine in the background. The engine needs nothing of the run, so it
// may start before the run does. It stops if ctx ends.
func PlayIdeal(ctx context.Context, w *workload.Workload) Ideal {
	wait := sync.OnceValues(func() ([]ideal.Phase, error) { return ideal.Run(ctx, w) })
	go wait()
	return wait
}

// Clients is the slow half of a report: all that comes of the clients' log and of the ideal engine.
type Clients struct {
	history    *history
	faultOrder []int
	ideals     Ideal
}

// ReadClients reads a run's log from entries, which may still be arriving.
func ReadClients(
	ctx context.Context, run *record.Run, faultOrder []int, entries iter.Seq2[record.Entry, error], ideals Ideal,
) (*Clients, error) {
	h, err := readHistory(ctx, run, faultOrder, entries)
	if err != nil {
		return nil, err
	}
	return &Clients{history: h, faultOrder: faultOrder, ideals: ideals}, nil
}

// WriteCrossings saves in dir what package timing needs of the clients' log.
func (c *Clients) WriteCrossings(dir string) error {
	return record.WriteCrossings(dir, c.history.crossings)
}

// Report adds the validators' side to the clients'.
func (c *Clients) Report(samples []record.Sample, origin record.Origin) (*Report, error) {
	ideals, err := c.ideals()
	if err != nil {
		return nil, err
	}
	clients, w := c.history, c.history.workload
	r := &Report{Validators: w.Network.Validators, Scale: w.Scale, Seed: w.Seed, Phases: []Phase{}}
	r.commitAt, r.workload, r.timeline = clients.commitAt, w, clients.timeline
	r.Observers = w.Network.Observers
	r.Origin, r.crossings = origin, clients.crossings
	r.Workload = string(w.Text)
	ofObserver := func(s record.Sample) bool { return w.Network.IsObserver(s.Validator) }
	r.timeline.addSamples(slices.DeleteFunc(slices.Clone(samples), ofObserver), clients.zero)
	r.Sizes = r.timeline.sizes()
	for i, phase := range w.Phases {
		if phase.Measure {
			p := clients.figures(i, ideals[i])
			p.addValidators(clients, phase, samples, w.Touched(phase, c.faultOrder))
			p.judge(&clients.tallies[i], ideals[i])
			r.Phases = append(r.Phases, p)
		}
	}
	last := w.Phases[len(w.Phases)-1]
	r.Targets = r.targets(last.Measure && w.IsCalm(last))
	return r, nil
}

func (h *history) figures(index int, want ideal.Phase) Phase {
	phase, t := h.workload.Phases[index], &h.tallies[index]
	p := Phase{
		StartS:            phase.Start.Seconds(),
		DurationS:         phase.Duration.Seconds(),
		OfferedPerS:       perSecond(t.offered, phase),
		AcceptedPerS:      perSecond(t.accepted, phase),
		SettledPerS:       perSecond(t.settled, phase),
		FillsPerS:         perSecond(t.fills, phase),
		IdealFillsPerS:    perSecond(want.Fills, phase),
		IdealResting:      want.Resting,
		Stages:            t.stages(),
		Stragglers:        t.stragglers.describe(h),
		FillMS:            t.fillLatency.summary(),
		CancelMS:          t.cancelLatency.summary(),
		BlockMS:           h.intervals(h.commits, phase).summary(),
		TradingBlockMS:    h.intervals(h.tradingCommits, phase).summary(),
		SendLateMS:        t.lateness.summary(),
		Refusals:          t.refusalsByName(),
		StaleFills:        t.staleFills,
		ExcusedStaleFills: t.excusedFills,
		UsefulCancels:     t.usefulCancels,
		Receipts:          t.receipts.summary(),
		CancelOnly:        h.cancelOnlyIn(phase),
		LiquidationFills:  t.liquidationFills,
		Misses:            t.misses,
		IdealMisses:       want.Misses,
		Failovers:         t.failovers,
		Forgeries:         t.forgeries,
	}
	p.LongestWithoutFillMS, p.Spans = h.longestWithoutFill(phase), h.spans(phase)
	p.UsefulCancels.MS = t.usefulLatency.summary()
	if t.staleFills > 0 {
		p.StaleFillShare = float64(t.staleFills) / float64(t.fills-t.excusedFills)
	}
	return p
}

func (p *Phase) judge(t *tally, want ideal.Phase) {
	near := func(got, want int) bool { return math.Abs(float64(got-want)) <= mostOffIdeal*float64(want) }
	// A fault may touch every validator, and then there is no book to judge.
	bookNear := len(p.RestingByValidator) == 0 || near(p.Resting, want.Resting)
	p.Sustained = float64(t.accepted) >= leastAccepted*float64(t.offered) && near(t.fills, want.Fills) && bookNear
}

func perSecond(count int, p workload.Phase) float64 {
	return round(float64(count)/p.Duration.Seconds(), 2)
}

func round(x float64, decimals int) float64 {
	return math.Round(x*math.Pow10(decimals)) / math.Pow10(decimals)
}

// Remove deletes the report of an earlier run from dir, if there is one.
func Remove(dir string) error {
	return errors.Join(os.RemoveAll(filepath.Join(dir, File)), os.RemoveAll(filepath.Join(dir, PageFile)))
}

// WriteCrossings saves in dir what package timing needs of the clients' log.
func (r *Report) WriteCrossings(dir string) error { return record.WriteCrossings(dir, r.crossings) }

// Write saves the report as report.json and report.html in dir.
func (r *Report) Write(dir string) error {
	text, err := json.MarshalIndent(r, "", "  ")
	if err != nil {
		return err
	}
	return errors.Join(os.WriteFile(filepath.Join(dir, File), append(text, '\n'), 0o644), r.writePage(dir))
}
