package report

import (
	"math"
	"time"

	"github.com/halyard-exchange/halyard/lab/record"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A second is what happened in one second of a run, for the plots.
type second struct {
	// By when they were scheduled.
	offered                              int
	fillLatency, cancelLatency, lateness times
	// By when clients learnt of them.
	settled, fills int
	// The longest wait for a block that overlaps it.
	blockGap time.Duration

	// From the samples: how many validators were at work, and the worst of each figure.
	voting, withBook map[int]bool
	cores            float64
	size             Size
	bookTrail        unit.Height
}

// A timeline has each second of a run, and one more that takes all other times.
type timeline []second

func newTimeline(run time.Duration) timeline {
	t := make(timeline, int(math.Ceil(run.Seconds()))+1)
	for i := range t {
		t[i].voting, t[i].withBook = map[int]bool{}, map[int]bool{}
	}
	return t
}

func (t timeline) at(since time.Duration) *second {
	if i := int(since / time.Second); since >= 0 && i < len(t) {
		return &t[i]
	}
	return &t[len(t)-1]
}

func (t timeline) addCommits(commits []time.Duration, end time.Duration) {
	var last time.Duration
	for i := 0; i <= len(commits); i++ {
		next := max(end, last)
		if i < len(commits) {
			next = commits[i]
		}
		for at := max(0, last).Truncate(time.Second); at < min(next, end); at += time.Second {
			t.at(at).blockGap = max(t.at(at).blockGap, next-last)
		}
		last = next
	}
}

// addSamples lets each sample stand for the time until its validator's next, unless that is overdue.
func (t timeline) addSamples(samples []record.Sample, zero unit.Time) {
	const overdue = 2 * unit.Second
	previous := map[int]record.Sample{}
	for _, s := range samples {
		before, span := previous[s.Validator], s.At-previous[s.Validator].At
		if previous[s.Validator] = s; !s.Up {
			continue
		}
		now := t.at((s.At - zero).Duration())
		now.size.takeWorse(s)
		if s.HasBook {
			now.bookTrail = max(now.bookTrail, s.Height-min(s.Height, s.BookHeight))
		}
		now.noteWork(s)
		if before.Up && span > 0 && span < overdue {
			now.cores = max(now.cores, (s.CPU-before.CPU).Seconds()/span.Duration().Seconds())
			t.at((before.At + span/2 - zero).Duration()).noteWork(before)
		}
	}
}

func (s *second) noteWork(sample record.Sample) {
	if sample.Voting {
		s.voting[sample.Validator] = true
	}
	if sample.HasBook {
		s.withBook[sample.Validator] = true
	}
}

// curve reads one figure off every second of the run.
func (t timeline) curve(name string, figure func(*second) float64) curve {
	c := curve{Name: name}
	for i := range len(t) - 1 {
		c.values = append(c.values, figure(&t[i]))
	}
	return c
}

// quantiles makes a curve each of the median and the 99th percentile of some times.
func (t timeline) quantiles(of func(*second) times) []curve {
	p50, p99 := curve{Name: "p50"}, curve{Name: "p99"}
	for i := range len(t) - 1 {
		l := of(&t[i]).summary()
		if l.Count == 0 {
			l.P50, l.P99 = Millis(math.NaN()), Millis(math.NaN())
		}
		p50.values, p99.values = append(p50.values, float64(l.P50)), append(p99.values, float64(l.P99))
	}
	return []curve{p50, p99}
}

func (t timeline) plots() []plot {
	count := func(name string, of func(*second) int) curve {
		return t.curve(name, func(s *second) float64 { return float64(of(s)) })
	}
	one := func(figure func(*second) float64) []curve { return []curve{t.curve("", figure)} }
	return []plot{
		{"Fill latency", "ms, by time of sending; a dot on the top edge is “never”", t.quantiles(func(s *second) times { return s.fillLatency })},
		{"Cancel latency", "ms, by time of sending", t.quantiles(func(s *second) times { return s.cancelLatency })},
		{"Messages", "per second", []curve{
			count("outcomes learnt", func(s *second) int { return s.settled }),
			count("offered", func(s *second) int { return s.offered }),
		}},
		{"Fills", "per second, by when a client first held them", []curve{count("", func(s *second) int { return s.fills })}},
		{"Wait for a block", "ms, the longest", one(func(s *second) float64 { return float64(s.blockGap.Milliseconds()) })},
		{"Validators at work", "", []curve{
			count("with a book", func(s *second) int { return len(s.withBook) }),
			count("voting", func(s *second) int { return len(s.voting) }),
		}},
		{"Book behind its ledger", "blocks, worst validator", one(func(s *second) float64 { return float64(s.bookTrail) })},
		{"CPU", "cores, busiest validator", one(func(s *second) float64 { return s.cores })},
		{"Memory", "MiB resident, largest validator", []curve{count("", func(s *second) int { return s.size.RSSMiB })}},
		{"Live ledger", "records, largest validator", []curve{count("", func(s *second) int { return s.size.LedgerRecords })}},
		{"Book", "resting orders, largest validator", []curve{count("", func(s *second) int { return s.size.BookOrders })}},
		{"The lab's own lateness", "ms; the latencies include it", t.quantiles(func(s *second) times { return s.lateness })},
	}
}
