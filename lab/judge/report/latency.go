package report

import (
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"
)

// Millis is a time in milliseconds. In JSON it is null if infinite.
type Millis float64

var never = Millis(math.Inf(1))

func millis(d time.Duration) Millis { return Millis(d.Round(tenth)/tenth) / 10 }

// MarshalJSON writes a number or null.
func (m Millis) MarshalJSON() ([]byte, error) {
	if math.IsInf(float64(m), 1) {
		return []byte("null"), nil
	}
	return json.Marshal(float64(m))
}

// UnmarshalJSON reads what MarshalJSON writes.
func (m *Millis) UnmarshalJSON(text []byte) error {
	*m = never
	return json.Unmarshal(text, (*float64)(m)) // null leaves it as it is
}

func (m Millis) String() string {
	if math.IsInf(float64(m), 1) {
		return "never"
	}
	return fmt.Sprintf("%.0f", float64(m))
}

// Latency summarises some times by nearest rank. With no times it is all zeros.
type Latency struct {
	P50   Millis `json:"p50"`
	P99   Millis `json:"p99"`
	Max   Millis `json:"max"`
	Count int    `json:"count"`
}

// times counts durations by tenths of a millisecond, which is all that a report shows.
// A phase can have 30 million.
type times map[int32]int32

const (
	tenth    = 100 * time.Microsecond
	infinite = math.MaxInt32
)

func (t *times) add(d time.Duration) { t.count(int32(d.Round(tenth) / tenth)) }
func (t *times) addNever()           { t.count(infinite) }

func (t *times) count(tenths int32) {
	if *t == nil {
		*t = times{}
	}
	(*t)[tenths]++
}

func (t times) merge(other times) {
	for tenths, n := range other {
		t[tenths] += n
	}
}

func (t times) summary() (l Latency) {
	for _, n := range t {
		l.Count += int(n)
	}
	sorted := slices.Sorted(maps.Keys(t))
	at := func(percent int) Millis {
		rank := (l.Count*percent + 99) / 100
		for _, tenths := range sorted {
			if rank -= int(t[tenths]); rank <= 0 && tenths != infinite {
				return Millis(tenths) / 10
			}
		}
		return never
	}
	if l.Count > 0 {
		l.P50, l.P99, l.Max = at(50), at(99), at(100)
	}
	return l
}
