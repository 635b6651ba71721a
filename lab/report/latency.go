package report

import (
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"time"
)

// Millis is a time in milliseconds. In JSON it is null if infinite.
type Millis float64

// MarshalJSON writes a number or null.
func (m Millis) MarshalJSON() ([]byte, error) {
	if math.IsInf(float64(m), 1) {
		return []byte("null"), nil
	}
	return json.Marshal(float64(m))
}

// UnmarshalJSON reads what MarshalJSON writes.
func (m *Millis) UnmarshalJSON(text []byte) error {
	*m = Millis(math.Inf(1))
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

// times holds milliseconds, in single precision because a phase can have 20 million.
type times []float32

func (t *times) add(d time.Duration) { *t = append(*t, float32(d.Seconds()*1000)) }
func (t *times) addNever()           { *t = append(*t, float32(math.Inf(1))) }

func (t times) summary() Latency {
	if len(t) == 0 {
		return Latency{}
	}
	slices.Sort(t)
	at := func(percent int) Millis { return Millis(round(float64(t[(len(t)*percent+99)/100-1]), 1)) }
	return Latency{at(50), at(99), at(100), len(t)}
}
