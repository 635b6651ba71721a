// Package workload turns a workload file (workloads/README.md) into plain data:
// who trades, where validators are, what the indexes do, and every request that
// clients send.
//
// It knows nothing of how Halyard works. Everything is a function of the file, the
// seed and the scale; the number of validators changes only who connects where.
// Markets, accounts and orders are numbered from 1, validators and regions from 0.
// Every time is measured from time 0, the end of the preload.
package workload

import (
	"fmt"
	"math"
	"reflect"
	"time"
)

type (
	// Micros is money, in millionths of a USD.
	Micros int64
	// Ticks is an order's price, in steps of Markets.Tick.
	Ticks int64
	// Lots is a size, in hundredths of a contract.
	Lots int64
)

// What the format fixes for every workload.
const (
	USD             Micros = 1_000_000
	StartPrice             = 1000 * USD // of one contract, in every market
	LotsPerContract        = 100

	startLotValue = StartPrice / LotsPerContract
)

// Workload is a checked workload file, with defaults, overrides and the scale
// already applied to every field. It is read-only, so goroutines may share it.
type Workload struct {
	Text []byte // the file

	Seed     int64
	Scale    float64
	Network  Network
	Markets  Markets
	Accounts Accounts
	Clients  Clients
	Book     Book
	Flow     Flow // as written in [flow]; each phase has its own copy
	Phases   []Phase
	Variety  Variety
	Events   []Event
	Faults   []Fault
	Decrees  []Decree
	// DecreeNotice, unless it is 0, is how many blocks a decree is pending for. It extends the format.
	DecreeNotice int

	// Population has every account; see Account for their order.
	Population []Account
	// Index is the path of every market's index price.
	Index Index
}

// Markets is the file's [markets] table.
type Markets struct {
	Count             int
	Tick              Micros // per contract
	InitialMargin     float64
	MaintenanceMargin float64
	VolatilityBP      float64
	IndexInterval     time.Duration
}

// Accounts is the file's [accounts] table.
type Accounts struct {
	Count           int // of traders; the population has a few more
	Zipf            float64
	ZipfOffset      float64
	CollateralUSD   float64
	CollateralSigma float64
	QuoteCover      float64
	Leverage        []Weighted
	LongShare       float64
	// EIP712Share extends the format: the share of traders that sign with Ethereum wallets.
	EIP712Share float64
}

// Clients is the file's [clients] table.
type Clients struct {
	// Shipped gives each account a client.Client of its own, whose rules replace those below.
	// That tests what traders really run, and has no figure for its gain. It is off because the format defines its
	// own, plainer clients. Turn it on to measure sessions, proofs and resending. See journal/decisions/api/sessions.md.
	Shipped bool

	ValidatorZipf float64
	Copies        int
	Failover      time.Duration
	// Restless accounts move and resend even while no validator does better, as clients up to a55afadd do, and never resend an old cancel.
	// That is harder on a halted network, and gains nothing. It is off because measurements should have today's clients.
	// The fault tests turn it on. See journal/tests/review-of-flat-state-and-vaults.md.
	Restless bool
	// SeekOutcomes extends the format: an account also leaves a validator which says that it
	// lacks what was asked of it, as Halyard's own clients do.
	// In one run with lag, it cut the p99 of a cancel from 13.1 s to 2.4 s. It is off because the format's clients
	// stay, and so it flatters the results. Turn it on to see what Halyard's own clients would. See
	// journal/decisions/testing/lab-load.md.
	SeekOutcomes bool
}

// Book is the file's [book] table.
type Book struct {
	// MaxLife extends the format: unless 0, the chain lets no order live longer.
	MaxLife time.Duration

	RestingOrders int
	SizeLots      float64
	SizeSigma     float64
	ExpiryPad     time.Duration
	Tiers         []Tier
}

// meanOrderUSD is the mean value of an order at the starting price.
func (b Book) meanOrderUSD() float64 {
	return b.SizeLots * math.Exp(b.SizeSigma*b.SizeSigma/2) * float64(startLotValue/USD)
}

// Tier is one kind of resting order.
type Tier struct {
	Share   float64
	DepthBP Range
	Life    time.Duration
	Slack   time.Duration
}

// Flow is the file's [flow] table.
type Flow struct {
	Rate          float64 // messages a second
	MarketZipf    float64
	Mix           Mix
	Batch         []Weighted
	CrossShare    float64
	TakerSize     float64
	TakerBuyShare float64
	SlippageBP    float64
	SyncShare     float64
	Sync          time.Duration
}

// Mix is each kind of message's share of the flow.
type Mix struct {
	PostOnly, Limit, IOC, ReduceOnly, Cancel float64
}

func (m Mix) resting() float64 { return m.PostOnly + m.Limit }

// cancelled is the probability that a resting order gets a cancel.
func (m Mix) cancelled() float64 {
	if m.resting() == 0 {
		return 0
	}
	return m.Cancel / m.resting()
}

// Weighted is one entry of a weighted list.
type Weighted struct{ Value, Weight float64 }

// Range is a [low, high] pair.
type Range struct{ Low, High float64 }

// Phase is a stretch of the run with one flow.
type Phase struct {
	Start, Duration time.Duration
	Measure         bool
	Flow            Flow
}

// End is the first instant after the phase.
func (p Phase) End() time.Duration { return p.Start + p.Duration }

// Duration is the length of the run, without the preload.
func (w *Workload) Duration() time.Duration { return w.Phases[len(w.Phases)-1].End() }

// PhaseAt is the index of the phase that holds t, or -1 if t is outside the run.
func (w *Workload) PhaseAt(t time.Duration) int {
	for i, p := range w.Phases {
		if p.Start <= t && t < p.End() {
			return i
		}
	}
	return -1
}

// IsCalm reports whether a phase has the flow of [flow], and no fault, price jump or flood.
func (w *Workload) IsCalm(p Phase) bool {
	during := func(at, duration time.Duration) bool { return at < p.End() && p.Start < at+duration }
	for _, f := range w.Faults {
		if during(f.At, f.Duration) {
			return false
		}
	}
	for _, event := range w.Events {
		if jump, ok := event.(PriceJump); ok && during(jump.At, time.Nanosecond) {
			return false
		}
		if flood, ok := event.(Flood); ok && during(flood.At, flood.Duration) {
			return false
		}
	}
	return reflect.DeepEqual(p.Flow, w.Flow)
}

// Warnings lists what is legal in the file but probably not meant.
func (w *Workload) Warnings() []string {
	const tolerance = 0.05
	life := (1 - w.Flow.Mix.cancelled()) * w.Book.ExpiryPad.Seconds()
	for _, t := range w.Book.Tiers {
		life += t.Share * t.Life.Seconds()
	}
	steady := w.Flow.Rate * w.Flow.Mix.resting() * life
	if math.Abs(steady/float64(w.Book.RestingOrders)-1) <= tolerance {
		return nil
	}
	return []string{fmt.Sprintf("[flow] keeps about %.0f orders resting but the preload is %d, so the book will drift",
		steady, w.Book.RestingOrders)}
}
