// Package milestone times an order's way to its proven fill, for operators and
// for the lab. Nothing that a validator does depends on it.
//
// Each milestone is timed from an earlier moment that travels with the data:
// the envelope's nonce, the batch's stamp or the cut's time. So no trace need be
// passed along, and the figures are as good as the clocks agree.
package milestone

import (
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

// The milestones, in the order that they are passed.
var (
	Admitted = define("admitted") // from an envelope's nonce: it is in this validator's lane
	Verified = define("verified") // from a batch's stamp: it has arrived, and its signatures are checked

	// These are from the cut's time.
	Asked     = define("asked")     // a witness has the request
	Read      = define("read")      // and its book and the gossip are ready
	Matched   = define("matched")   // and it has the result
	Proposed  = define("proposed")  // the proposer hands the block to consensus
	Received  = define("received")  // a voter has the block
	Checked   = define("checked")   // and its verdict
	Committed = define("committed") // and the 2/3+ signatures: fills are served from now on
)

// All is every milestone, in order.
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

	histogram    prometheus.Observer
	count, total atomic.Int64
}

func define(name string) *Milestone {
	m := &Milestone{Name: name, histogram: histograms.WithLabelValues(name)}
	All = append(All, m)
	return m
}

// Passed notes that the milestone has just been reached by something that began then.
func (m *Milestone) Passed(began unit.Time) {
	if took := time.Since(began.Clock()); took.Abs() <= longest {
		m.histogram.Observe(took.Seconds())
		m.total.Add(took.Microseconds())
		m.count.Add(1)
	}
}

// Totals is how often it has been passed, and the sum of the times.
func (m *Milestone) Totals() (count int64, total unit.Time) {
	return m.count.Load(), unit.Time(m.total.Load())
}
