package book

import (
	"cmp"
	"slices"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A DueTime says when the trigger with that Arrival fell due.
type DueTime struct {
	Arrival uint64
	Since   unit.Time
}

func byArrival(x, y DueTime) int { return cmp.Compare(x.Arrival, y.Arrival) }

// DueSince is the time that the last block gave SetDueTimes for a trigger, or zero. A book of protocol 1 has none.
func (b *Book) DueSince(arrival uint64) unit.Time {
	if i, found := slices.BinarySearchFunc(b.dueTimes, DueTime{Arrival: arrival}, byArrival); found {
		return b.dueTimes[i].Since
	}
	return 0
}

// SetDueTimes keeps them for the next block. They must be of different triggers, and the list becomes the book's.
func (b *Book) SetDueTimes(times []DueTime) {
	for _, t := range times {
		b.history += mix(t.Arrival, uint64(t.Since))
	}
	slices.SortFunc(times, byArrival)
	b.dueTimes = times
}
