package timeline

import (
	"bytes"
	"slices"

	cmt "github.com/cometbft/cometbft/types"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A Place is where a committed block stands among the timelines. The zero Place is the genesis. Its file form is its JSON.
type Place struct {
	Height    unit.Height `json:"height"`
	Hash      unit.Hash   `json:"hash"` // of CometBFT's header
	Time      unit.Time   `json:"time"` // likewise
	Timelines List        `json:"timelines"`
	// MayOpen marks what may be an opening block, and is known only by its header. Timelines then lacks the one that it begins.
	MayOpen bool `json:"may_open,omitempty"`
}

// PlaceOf trusts a header and its hash. It is safe on a hostile one, which may have no hash.
func PlaceOf(header *cmt.Header, hash []byte) Place {
	p := Place{Height: unit.Height(header.Height), Time: unit.TimeOf(header.Time), Timelines: Of(header), MayOpen: MayOpen(header)}
	copy(p.Hash[:], hash)
	return p
}

// PlaceOfOpening puts an opening block on the timeline that it begins, and dates it by the median of the votes for it.
// Its header lists only the earlier timelines, and is dated before its restart.
func PlaceOfOpening(header *cmt.Header, voted unit.Time) Place {
	p := PlaceOf(header, header.Hash())
	p.Time, p.Timelines, p.MayOpen = voted, p.Timelines.After(header), false
	p.Timelines.Starts[len(p.Timelines.Starts)-1].Began = voted
	return p
}

// Follows reports whether p is on a later timeline than q. If a restart went back to before an earlier one, neither lists
// the other, so only dates tell. Both the timeline and the block must be the later, so that no replay of a given-up header passes.
func (p Place) Follows(q Place) bool {
	return p.Timelines.Last().Began > q.Timelines.Last().Began && p.Time > q.Time
}

// GivesUp reports whether the committed block at p shows that the one at q is no longer of the chain.
// If that is an opening block, q must be its PlaceOfOpening.
func (p Place) GivesUp(q Place) bool {
	return p.Timelines.Newest() != q.Timelines.Newest() && p.Follows(q) && p.Timelines.RulesOut(q)
}

// GivesUp is Place.GivesUp for one who has only headers, and so cannot judge an opening block.
func GivesUp(shown, own *cmt.Header) bool {
	if Of(shown).Newest() == Of(own).Newest() { // This spares the hashes.
		return false
	}
	return !MayOpen(own) && PlaceOf(shown, shown.Hash()).GivesUp(PlaceOf(own, own.Hash()))
}

// RulesOut reports whether the chain that has begun just these timelines cannot have a block.
func (l List) RulesOut(p Place) bool {
	for _, s := range slices.Backward(l.Starts) {
		switch {
		case p.Height > s.Kept+1:
			return p.Timelines.Newest() != s.ID
		case p.Height == s.Kept+1:
			return !bytes.HasPrefix(p.Hash[:], s.ID[:])
		case p.Height == s.Kept:
			return !bytes.HasPrefix(p.Hash[:], s.KeptHash[:])
		}
	}
	return p.Timelines.Count > l.unlisted()
}

// Reaches reports whether RulesOut is sure to know of a restart that gave up a block of that height.
func (l List) Reaches(height unit.Height) bool {
	return l.unlisted() == 0 || height >= l.Starts[0].Kept
}

func (l List) unlisted() uint32 { return l.Count - uint32(len(l.Starts)) }

// SharedWith is a height up to which the chains with two different lists have the same blocks.
func (l List) SharedWith(other List) unit.Height {
	shared := 0 // where l's own timelines begin
	for i, s := range l.Starts {
		if slices.Contains(other.Starts, s) {
			shared = i + 1
		}
	}
	if shared == 0 && l.unlisted()+other.unlisted() > 0 {
		return 0
	}
	parted := ^unit.Height(0)
	if shared < len(l.Starts) {
		parted = l.Starts[shared].Kept
	}
	// A restart may have gone back to before the other's later timelines began, or to after.
	if next := int(l.unlisted()) + shared - int(other.unlisted()); next >= 0 && next < len(other.Starts) {
		parted = min(parted, other.Starts[next].Kept)
	}
	return max(parted, 1) - 1
}
