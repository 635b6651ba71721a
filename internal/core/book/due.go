package book

import (
	"slices"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

// DueTimes says when each of some triggers fell due, by its Arrival.
type DueTimes map[uint64]unit.Time

// arrivals are the keys of t, in order.
func (t DueTimes) arrivals() []uint64 {
	keys := make([]uint64, 0, len(t))
	for arrival := range t {
		keys = append(keys, arrival)
	}
	slices.Sort(keys)
	return keys
}

// DueTimes returns what the last block gave to SetDueTimes. A book of protocol 1 has none.
func (b *Book) DueTimes() DueTimes { return b.dueTimes }

// SetDueTimes keeps them for the next block. Nobody may change them afterwards.
func (b *Book) SetDueTimes(times DueTimes) {
	for arrival, since := range times { // A sum does not depend on the order.
		b.history += mix(arrival, uint64(since))
	}
	b.dueTimes = times
}
