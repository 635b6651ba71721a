package link

import (
	"math"
	"time"
)

// Bucket i of a Lateness counts up to latenessUnit × latenessGrowth^i. The last
// starts at about four minutes, and has no end.
const (
	latenessUnit    = 100 * time.Microsecond
	latenessGrowth  = 1.05
	latenessBuckets = 300
)

// Stats is what relays have done since they started.
type Stats struct {
	Connections int // open now
	Writes      uint64
	Bytes       uint64
	Lateness    Lateness
}

func (s *Stats) add(other *Stats) {
	s.Connections += other.Connections
	s.Writes += other.Writes
	s.Bytes += other.Bytes
	s.Lateness.Max = max(s.Lateness.Max, other.Lateness.Max)
	for i, count := range other.Lateness.Counts {
		s.Lateness.Counts[i] += count
	}
}

// Lateness is the distribution of how much longer than the path asked the relay
// held what it passed on. It is an upper bound: bytes are taken to have arrived
// just after the relay last looked. Time spent waiting for a receiver that does
// not read is left out.
type Lateness struct {
	Counts [latenessBuckets]uint64
	Max    time.Duration
}

func (l *Lateness) note(d time.Duration) {
	bucket := math.Log(max(1, float64(d)/float64(latenessUnit))) / math.Log(latenessGrowth)
	l.Counts[min(int(math.Ceil(bucket)), latenessBuckets-1)]++
	l.Max = max(l.Max, d)
}

// Quantile is a lateness that the share q of all writes did not exceed.
func (l *Lateness) Quantile(q float64) time.Duration {
	var total, below uint64
	for _, count := range l.Counts {
		total += count
	}
	for i, count := range l.Counts[:latenessBuckets-1] {
		if below += count; float64(below) >= q*float64(total) {
			return min(time.Duration(float64(latenessUnit)*math.Pow(latenessGrowth, float64(i))), l.Max)
		}
	}
	return l.Max
}
