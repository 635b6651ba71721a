package gossip

// A holder objects only to a cut that can hold a taker from after its cancel. A restart wipes the times of arrival by which
// it would tell, and a liar dates its batches as it likes. So the times of recent batches are saved along with the cancels.

import (
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/store/cancellog"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// sightingLife is longer than an honest cut trails the lanes. To forget a sighting costs at most a round.
const sightingLife = 3 * unit.Second

// A sighting says when a batch without cancels came. The entry of one with cancels says so itself.
type sighting struct {
	cancellog.Entry
	encoded []byte // nil until it is given to the file
}

// sightings is guarded by the Publisher's lock.
type sightings struct {
	recent  []*sighting
	earlier map[unit.Hash]unit.Time // what the file told of earlier runs, by batch
}

// cameAt is when a batch came that has just been verified or sealed.
func cameAt(b lane.Checked) unit.Time { return unit.TimeOf(time.Now()) - b.Waited }

func (s *sightings) note(b lane.Checked) {
	at := cameAt(b)
	for len(s.recent) > 0 && at-s.recent[0].Came > sightingLife {
		s.recent = s.recent[1:]
	}
	s.recent = append(s.recent, &sighting{Entry: cancellog.Entry{Origin: b.Origin, Tip: b.Tip(), Came: at}})
}

// settle forgets the batches that a committed cut has read or passed over.
func (s *sightings) settle(cut block.Cut) {
	s.recent = slices.DeleteFunc(s.recent, func(e *sighting) bool { return !tipOf(cut, e.Origin).Before(e.Tip) })
}

// toSave returns the entries that the file has been given, and those that it is given now.
func (s *sightings) toSave() (kept, added [][]byte) {
	for _, e := range s.recent {
		if e.encoded != nil {
			kept = append(kept, e.encoded)
		} else {
			e.encoded = e.Append(nil)
			added = append(added, e.encoded)
		}
	}
	return kept, added
}

// freshest is the time by which an earlier run had all that the cut to reads. A tip's hash fixes the batches before it.
func (s *sightings) freshest(from, to block.Cut) (at unit.Time, isKnown bool) {
	for origin, tip := range to {
		if tip == tipOf(from, unit.Validator(origin)) {
			continue
		}
		came, found := s.earlier[tip.Hash]
		if !found {
			return 0, false
		}
		at = max(at, came)
	}
	return at, true
}
