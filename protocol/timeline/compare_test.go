package timeline

import (
	"testing"
	"time"

	cmt "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A testBlock is a header in a tree of chains. The genesis has none.
type testBlock struct {
	header  *cmt.Header
	parent  *testBlock
	voted   time.Time // the date of its child
	carried List      // what its child lists
}

type testTree struct {
	blocks []*testBlock
	now    time.Time
}

func newTestTree() *testTree {
	start := time.Unix(1000, 0)
	return &testTree{blocks: []*testBlock{{header: &cmt.Header{}, voted: start}}, now: start}
}

// grow adds blocks to a parent, of which the first may be an opening block.
func (t *testTree) grow(parent *testBlock, count int, opens bool) *testBlock {
	for range count {
		t.now = t.now.Add(time.Second)
		unique := unit.Sum([]byte(t.now.String()))
		h := &cmt.Header{Height: parent.header.Height + 1, Time: parent.voted, ValidatorsHash: unique[:], AppHash: parent.carried.Append(make([]byte, 40))}
		h.LastBlockID.Hash = parent.header.Hash()
		carried := Of(h)
		if nothing := unit.Sum(nil); opens {
			h.DataHash, h.EvidenceHash, opens = nothing[:], unique[:], false
			carried = carried.After(h)
		}
		parent = &testBlock{h, parent, t.now, carried}
		t.blocks = append(t.blocks, parent)
	}
	return parent
}

func (b *testBlock) place() Place {
	if b.parent == nil {
		return Place{}
	} else if MayOpen(b.header) {
		return PlaceOfOpening(b.header, unit.TimeOf(b.voted))
	}
	return PlaceOf(b.header, b.header.Hash())
}

func (b *testBlock) descendsFrom(other *testBlock) bool {
	return b.parent != nil && (b.parent == other || b.parent.descendsFrom(other))
}

func trueRelation(a, b *testBlock) Relation {
	switch {
	case a == b:
		return Same
	case b.descendsFrom(a):
		return Before
	case a.descendsFrom(b):
		return After
	}
	return Forked
}

func TestCompareIsRightInEveryTreeOfThreeTimelines(t *testing.T) {
	const length = 4
	for first := range length + 1 {
		for second := range 2*length + 1 {
			tree := newTestTree()
			tree.grow(tree.blocks[0], length, false)
			tree.grow(tree.blocks[first], length, true)
			tree.grow(tree.blocks[second], length, true)
			for i, a := range tree.blocks {
				for j, b := range tree.blocks {
					want := trueRelation(a, b)
					require.Equal(t, want, Compare(a.place(), b.place()), "restarts from blocks %d and %d: %d and %d", first, second, i, j)
					// Headers alone leave an opening block in doubt, and never give a wrong answer.
					got := Compare(PlaceOf(a.header, a.header.Hash()), PlaceOf(b.header, b.header.Hash()))
					if got != Unknown || !MayOpen(a.header) && !MayOpen(b.header) {
						require.Equal(t, want, got, "restarts from blocks %d and %d: the headers of %d and %d", first, second, i, j)
					}
				}
			}
		}
	}
}

func TestCompareCannotTellBelowTheListedTimelines(t *testing.T) {
	tree := newTestTree()
	early := tree.grow(tree.blocks[0], 2, false)
	newest := tree.grow(early, 2, false)
	for range MaxListed + 1 {
		newest = tree.grow(newest, 2, true)
	}
	require.Equal(t, Unknown, Compare(early.place(), newest.place()))
	require.Equal(t, After, Compare(newest.place(), newest.parent.parent.place()))
}

func TestCompareSeesARollbackWithNoTimelineByItsDates(t *testing.T) {
	tree := newTestTree()
	givenUp := tree.grow(tree.blocks[0], 9, false)
	again := tree.grow(tree.blocks[2], 3, false)
	require.Equal(t, Forked, Compare(again.place(), givenUp.place()))
	require.Equal(t, Unknown, Compare(Place{Height: 3}, givenUp.place()), "a height alone names no block")
}
