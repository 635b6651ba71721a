package floor

// This file lets claims bring word of the newest cuts. A voter whose claims come promptly, and whose proposals come
// late, would otherwise judge every cut by floors that its proposer could not have known.

import (
	"cmp"
	"slices"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

// keptNames is how many of each peer's names are remembered, which covers seconds of the fastest blocks.
const keptNames = 128

// A naming is a cut that a peer's frames have named, and when the first of those came.
type naming struct {
	cut unit.Hash
	at  Instant
}

// Name is that of View.
func (t *Tally) Name(cut unit.Hash) {
	if !slices.Contains(t.names, cut) {
		dropped := max(len(t.names)+1-maxNames, 0)
		t.names, t.toldNames = append(t.names[dropped:], cut), max(t.toldNames-dropped, 0)
	}
}

// takeNames lists those that no frame has had, or else all.
func (t *Tally) takeNames(all bool) []unit.Hash {
	told := t.toldNames
	if all {
		told = 0
	}
	t.toldNames = len(t.names)
	return slices.Clone(t.names[told:])
}

func (v *voice) noteNames(cuts []unit.Hash, now Instant) {
	for _, cut := range cuts {
		if _, found := v.namedAt(cut); !found {
			v.named = append(v.named[max(len(v.named)+1-keptNames, 0):], naming{cut, now})
		}
	}
}

func (v *voice) namedAt(cut unit.Hash) (Instant, bool) {
	for _, n := range slices.Backward(v.named) {
		if n.cut == cut {
			return n.at, true
		}
	}
	return 0, false
}

// Named is that of View. Liars alone do not count, or they could name many cuts early and pick one late.
func (t *Tally) Named(cut unit.Hash) (Instant, bool) {
	type word struct {
		at    Instant
		power int64
	}
	var words []word
	for v, seat := range t.terms.Seats {
		if at, found := t.voices[v].namedAt(cut); found {
			words = append(words, word{at, seat.Power})
		}
	}
	slices.SortFunc(words, func(a, b word) int { return cmp.Compare(a.at, b.at) })
	missing := t.terms.Seats.OneHonest()
	for _, w := range words {
		if missing -= w.power; missing <= 0 {
			return w.at, true
		}
	}
	return 0, false
}
