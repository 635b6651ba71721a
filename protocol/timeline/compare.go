package timeline

import (
	"bytes"
	"slices"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A Relation says how one committed block stands to another. A caller of [Compare] must handle all five.
type Relation uint8

// The relations. Unknown is the zero value, so that a comparison which was never made claims nothing.
const (
	// Unknown says that the two places do not show whether one chain has both blocks. It may be a reason to refuse or to
	// wait, and is never one to set data aside.
	Unknown Relation = iota
	// Same says that they are one block.
	Same
	// Before says that the second block descends from the first.
	Before
	// After says that the first block descends from the second.
	After
	// Forked says that no chain has both. [Place.GivesUp] tells whether one of them is proved to have been given up for the other.
	Forked
)

func (r Relation) String() string {
	return [...]string{"unknown", "same", "before", "after", "forked"}[r]
}

// Compare says how the block at p stands to that at q. Use it wherever a rollback may lie between two blocks, since heights
// are then used again.
//
// Only a rollback that began a timeline is sure to show. Another, as under protocol 3, shows only in two blocks of one height,
// or in a higher block that has the earlier date.
func Compare(p, q Place) Relation {
	switch {
	case p.Height < q.Height:
		return q.judge(p, Before)
	case p.Height > q.Height:
		return p.judge(q, After)
	case p.Height == 0:
		return Same
	case p.Hash == unit.Hash{} || q.Hash == unit.Hash{}:
		return Unknown
	case p.Hash == q.Hash:
		return Same
	}
	return Forked
}

// judge returns ifDescends if the block at p descends from a lower one. The timelines that p lists are those of its own
// ancestors, so they decide that whichever of the two is the later by date.
func (p Place) judge(lower Place, ifDescends Relation) Relation {
	isOpenedByLower := func(s Start) bool { return s.Kept+1 == lower.Height && bytes.HasPrefix(lower.Hash[:], s.ID[:]) }
	switch {
	case lower.Height == 0:
		return ifDescends
	case p.Hash == unit.Hash{} || lower.Hash == unit.Hash{}:
		return Unknown
	case p.Timelines.RulesOut(lower), p.Time != 0 && p.Time < lower.Time:
		return Forked
	case !p.Timelines.Reaches(lower.Height):
		return Unknown
	case lower.MayOpen && !slices.ContainsFunc(p.Timelines.Starts, isOpenedByLower):
		return Unknown // Before protocol 4 such a block opens nothing.
	case p.MayOpen && p.Height == lower.Height+1:
		return Unknown // The restart may have decided the height of its parent again.
	}
	return ifDescends
}
