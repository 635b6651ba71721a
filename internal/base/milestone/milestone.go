// Package milestone times an order's way to its proven fill, for operators and
// for the lab. Nothing that a validator does depends on it.
//
// The main milestones have histograms. Each is timed from an earlier moment that travels with the data:
// the envelope's nonce, the batch's stamp or the cut's time. So no trace need be
// passed along, and the figures are as good as the clocks agree.
//
// Every passing is also kept for a while as an Event (trace.go), which shows why one block or one order was slow.
package milestone

import (
	"encoding/binary"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/halyard-exchange/halyard/internal/base/cputime"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// The milestones, in the order that they are passed.
var (
	Admitted = OfEnvelope{timed("admitted")} // it is in this validator's lane
	Sealed   = OfEnvelope{traced("sealed")}  // and in a batch
	Verified = OfBatch{timed("verified")}    // it has arrived, and its signatures are checked

	Cut      = OfCut{traced("cut")}      // the proposer has sent it to all
	Asked    = OfCut{timed("asked")}     // a witness has the request
	Ready    = OfCut{traced("ready")}    // and its book is at the block before
	Read     = OfCut{timed("read")}      // and it has the gossip
	Computed = OfCut{traced("computed")} // and the result
	Matched  = OfCut{timed("matched")}   // and has saved the batches and the outcomes
	Proposed = OfCut{timed("proposed")}  // the proposer hands the block to consensus

	Arrived  = OfRound{traced("arrived")} // a voter has the whole block
	Received = OfCut{timed("received")}   // and has stopped holding it back
	Checked  = OfCut{timed("checked")}    // and has its verdict

	Prevoted     = OfRound{traced("prevoted")}     // its prevote for the block is on disk, and sent
	Polka        = OfRound{traced("polka")}        // it has a quorum's prevotes
	Precommitted = OfRound{traced("precommitted")} // its precommit is on disk, and sent
	Decided      = OfRound{traced("decided")}      // it has a quorum's precommits
	Committed    = OfCut{timed("committed")}       // and has stored the block: fills are served from now on
)

// All is every milestone that has a histogram, in order.
var All []*Milestone

var histograms = promauto.NewHistogramVec(prometheus.HistogramOpts{
	Name:    "halyard_milestone_seconds",
	Help:    "Time to a milestone: from the nonce (admitted), the batch's stamp (verified) or the cut's time (all others).",
	Buckets: prometheus.ExponentialBucketsRange(0.002, longest.Seconds(), 24),
}, []string{"milestone"})

// longest bounds a sample. Anything later is a replay of old data, or a false clock.
const longest = 5 * time.Second

// Milestone is one point on the way.
type Milestone struct {
	Name string

	histogram    prometheus.Observer // nil if it is only traced
	count, total atomic.Int64
}

func traced(name string) *Milestone { return &Milestone{Name: name} }

func timed(name string) *Milestone {
	m := &Milestone{Name: name, histogram: histograms.WithLabelValues(name)}
	All = append(All, m)
	return m
}

// Totals is how often it has been passed, and the sum of the times.
func (m *Milestone) Totals() (count int64, total unit.Time) {
	return m.count.Load(), unit.Time(m.total.Load())
}

// pass counts something that began then and has just got here. It returns the time.
func (m *Milestone) pass(began unit.Time) unit.Time {
	now := unit.TimeOf(time.Now())
	if took := (now - began).Duration(); m.histogram != nil && took.Abs() <= longest {
		m.histogram.Observe(took.Seconds())
		m.total.Add(took.Microseconds())
		m.count.Add(1)
	}
	return now
}

// OfEnvelope is a milestone of envelopes. Only their IOC orders are traced, by ID and AccountKey.
type OfEnvelope struct{ *Milestone }

// Passed notes that e has just got here.
func (m OfEnvelope) Passed(e *envelope.Envelope) { m.PassedAt(m.pass(e.Nonce.Time()), e) }

// PassedAt traces envelopes that got here at a known time.
func (m OfEnvelope) PassedAt(at unit.Time, envelopes ...*envelope.Envelope) {
	for _, e := range envelopes {
		for i := range e.Actions {
			if a := &e.Actions[i]; a.Kind == envelope.Place && a.Order.TimeInForce == envelope.IOC {
				recent.add(Event{Name: m.Name, At: at, Of: uint64(e.ID(i)), Key: AccountKey(e.Account)})
			}
		}
	}
}

// AccountKey is enough of an address to tell apart two orders that have one ID.
func AccountKey(a unit.Address) int64 { return int64(binary.BigEndian.Uint16(a[len(a)-2:])) }

// OfBatch is a milestone of batches, which are traced by origin and stamp.
type OfBatch struct{ *Milestone }

// Passed notes that a batch has just got here. One that came by a longer way is traced, but not counted.
func (m OfBatch) Passed(origin unit.Validator, stamp unit.Time, isDirect bool) {
	now := unit.TimeOf(time.Now())
	if isDirect {
		now = m.pass(stamp)
	}
	recent.add(Event{Name: m.Name, At: now, Of: uint64(origin), Key: int64(stamp)})
}

// OfCut is a milestone of blocks, which are traced by height and the cut's time.
type OfCut struct{ *Milestone }

// Passed notes that a block has just got here.
func (m OfCut) Passed(height unit.Height, cut unit.Time) {
	recent.add(Event{Name: m.Name, At: m.pass(cut), Of: uint64(height), Key: int64(cut), CPU: cputime.Used()})
}

// OfRound is a milestone in consensus, which knows nothing of cuts. Its blocks are traced by height and round.
type OfRound struct{ *Milestone }

// Passed notes that a block has just got here.
func (m OfRound) Passed(height int64, round int32) {
	recent.add(Event{Name: m.Name, At: unit.TimeOf(time.Now()), Of: uint64(height), Key: int64(round), CPU: cputime.Used()})
}
