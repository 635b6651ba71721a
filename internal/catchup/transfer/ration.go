package transfer

import (
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/internal/catchup/peering"
	"github.com/halyard-exchange/halyard/internal/orders/replica"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// The heights at which checkpoints are written. Every step is a power of two, so
// donors that see slightly different sizes or debts still meet, at the larger.
const (
	// The period is at least MinPeriod blocks, and more for a large book, so
	// that it comes to at most ordersPerBlock written out for each block of the usual interval.
	MinPeriod      = 8
	ordersPerBlock = 100_000
	// An asker that cannot use the last checkpoint need not wait for the period.
	// After a quiet one the step is quietStep: donors whose ledgers are within two
	// blocks of each other then choose between two heights, so one has half of them,
	// which is f+1 of any quorum. Otherwise some may still be writing, and it is a
	// period over busySteps.
	quietStep, busySteps = 2, 4
	// maxBurst checkpoints in as many periods leave only the period's own heights.
	maxBurst = 3
)

// What a validator may ask for, in orders written out. A liar's first requests look
// just like an honest validator's, so all have credit: two books at the design peak,
// which is one checkpoint and another if the donors did not agree on its height.
const (
	Credit = 4_000_000
	// Beyond its credit an asker's period doubles, and again with each doublingDebt.
	// It is never refused: LongestWait doublings is the most.
	doublingDebt, LongestWait = 1_500_000, 4
	MaxDebt                   = Credit + LongestWait*doublingDebt
	repaidPerHour             = 1_000_000
)

// A ledger is charged as one order for every LedgerBytesPerOrder of its size. At the
// design peak it then costs an asker about as much as a book, though it is far smaller.
const LedgerBytesPerOrder = 4

// AskLife is how long a validator counts as asking after its last want.
const AskLife = 2 * peering.AskEvery

// A Ration decides at which heights a donor writes a checkpoint. Those for whom one
// is written share the debt, so an outage of many costs each of them little, and
// what liars can have written in all is bounded by their number.
type Ration struct {
	pace   int
	askers []asker               // by validator
	recent [maxBurst]unit.Height // of the last checkpoints, newest first; 0 for none
	// Stalled says that trading has stopped, perhaps for want of the very book that is asked for. No debt then counts.
	Stalled bool
	// LeastStep, if set, is what every height must be a multiple of. See LeastStepOf.
	LeastStep unit.Height
}

type asker struct {
	heard   time.Time
	since   unit.Height // the ledger's height when it began to ask
	from    unit.Height // the oldest checkpoint that it can use
	clearAt time.Time   // when its debt will have been repaid
}

func (a *asker) asking(now time.Time) bool { return now.Sub(a.heard) < AskLife }

func (a *asker) debt(now time.Time) uint64 {
	if !a.clearAt.After(now) {
		return 0
	}
	return uint64(a.clearAt.Sub(now) / (time.Hour / repaidPerHour))
}

func (a *asker) borrow(orders uint64, now time.Time) {
	a.clearAt = now.Add(time.Duration(min(a.debt(now)+orders, MaxDebt)) * (time.Hour / repaidPerHour))
}

// doublings is how often the asker's period is doubled, for its debt beyond its credit.
func (a *asker) doublings(now time.Time) uint64 {
	debt := a.debt(now)
	if debt < Credit {
		return 0
	}
	return min(1+(debt-Credit)/doublingDebt, LongestWait)
}

// NewRation is for so many askers, on a network of that pace.
func NewRation(validators, pace int) *Ration {
	return &Ration{askers: make([]asker, validators), pace: pace}
}

// Ask notes a want, which came when the ledger was at head.
func (r *Ration) Ask(v unit.Validator, w Want, head unit.Height, now time.Time) {
	a := &r.askers[v]
	if !a.asking(now) {
		a.since = head
	}
	a.heard, a.from = now, w.From
}

// WantOf is a validator's last want, and whether it still counts.
func (r *Ration) WantOf(v unit.Validator, now time.Time) (_ Want, isAsking bool) {
	return Want{r.askers[v].from}, r.askers[v].asking(now)
}

// AskedSince reports whether a validator's last want came after that time.
func (r *Ration) AskedSince(v unit.Validator, t time.Time) bool { return r.askers[v].heard.After(t) }

// AnyAskedSince reports whether anybody's did.
func (r *Ration) AnyAskedSince(t time.Time) bool {
	return slices.ContainsFunc(r.askers, func(a asker) bool { return a.heard.After(t) })
}

// Grant returns those who are due a checkpoint of that height and size. If there
// are any, it takes the checkpoint as written, and charges them.
func (r *Ration) Grant(height unit.Height, orders uint64, now time.Time) (due []unit.Validator) {
	for v := range r.askers {
		a := &r.askers[v]
		if a.asking(now) && height > max(a.since, r.recent[0]) && height%max(r.step(a, height, PeriodOf(orders, r.pace), now), r.LeastStep) == 0 {
			due = append(due, unit.Validator(v))
		}
	}
	r.Charge(due, orders, now)
	if due != nil {
		r.recent = [maxBurst]unit.Height(slices.Insert(r.recent[:], 0, height))
	}
	return due
}

// Charge shares the cost of one checkpoint among those for whom it was written.
func (r *Ration) Charge(due []unit.Validator, orders uint64, now time.Time) {
	for _, v := range due {
		r.askers[v].borrow(orders/uint64(len(due)), now)
	}
}

// DueLedger returns those who are due the ledger of that height. A halted chain
// has no other height to wait for, so then everyone who asks is due its head.
func (r *Ration) DueLedger(height unit.Height, halted bool, now time.Time) (due []unit.Validator) {
	for v := range r.askers {
		a := &r.askers[v]
		period := unit.Height(replica.LedgerPeriod) << a.doublings(now)
		if a.asking(now) && (halted || height%period == 0) {
			due = append(due, unit.Validator(v))
		}
	}
	return due
}

// step is what a height must be a multiple of for an asker to be due it.
func (r *Ration) step(a *asker, height, period unit.Height, now time.Time) unit.Height {
	within := func(h, blocks unit.Height) bool { return h > 0 && height <= h+blocks }
	burstSpent := within(r.recent[maxBurst-1], maxBurst*period)
	switch doublings, last := a.doublings(now), r.recent[0]; {
	case r.Stalled && burstSpent:
		return MinPeriod
	case r.Stalled:
		return quietStep
	case doublings > 0:
		return period << doublings
	case !within(last, period):
		return quietStep
	case last >= a.from, burstSpent:
		return period
	}
	return period / busySteps
}

// PeriodOf is the distance between checkpoints of a book with so many orders.
func PeriodOf(orders uint64, pace int) unit.Height {
	period := unit.Height(MinPeriod)
	for uint64(period)*ordersPerBlock < orders*uint64(pace) {
		period *= 2
	}
	return period
}

// LeastStepOf is 0 unless blocks come so fast that a checkpoint would be off offer before its asker had looked again.
// The asker needs the offers and the signatures of the same one, and gets those up to peering.AskEvery apart.
func LeastStepOf(blockInterval time.Duration) (step unit.Height) {
	for blockInterval > 0 && (OfferedCheckpoints-1)*time.Duration(max(step, MinPeriod))*blockInterval <= peering.AskEvery {
		step = 2 * max(step, MinPeriod)
	}
	return step
}
