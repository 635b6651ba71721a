package merkle

import (
	"sync"

	"github.com/halyard-exchange/halyard/protocol/sha256x16"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A Forest builds trees side by side, which costs a fraction of taking their hashes one by one.
type Forest struct {
	// Hashes may be given other messages too. Finish flushes it.
	Hashes  sha256x16.Group
	growing []growth
}

// A growth is a tree from its highest level that has been hashed.
type growth struct {
	width int         // of that level
	nodes []unit.Hash // from its first on
}

var spareForests = sync.Pool{New: func() any { return new(Forest) }}

// NewForest returns an empty Forest, which is good until its Finish.
func NewForest() *Forest { return spareForests.Get().(*Forest) }

// AddLeaf has an item's Leaf written by the time of Finish. It does not keep the item.
func (f *Forest) AddLeaf(leaf *unit.Hash, item []byte) {
	f.Hashes.AddTagged((*[32]byte)(leaf), leafTag, item)
}

// Plant returns the tree of n leaves, which keeps room for Size(n) hashes. The leaves are the first of those.
// The tree must not be read before Finish.
func (f *Forest) Plant(room []unit.Hash, n int) Tree {
	nodes := room[:Size(n)]
	if n > 1 {
		f.growing = append(f.growing, growth{n, nodes})
	}
	return Tree{n, nodes}
}

// Finish completes every tree, and gives the Forest up.
func (f *Forest) Finish() {
	f.Hashes.Flush()
	for growing := f.growing; len(growing) > 0; {
		unfinished := growing[:0]
		for _, g := range growing {
			if g = f.grow(g); g.width > 1 {
				unfinished = append(unfinished, g)
			}
		}
		f.Hashes.Flush()
		growing = unfinished
	}
	clear(f.growing)
	f.growing = f.growing[:0]
	spareForests.Put(f)
}

// grow has the next level hashed.
func (f *Forest) grow(g growth) growth {
	level, above := g.nodes[:g.width], g.nodes[g.width:]
	for i := 0; i+1 < len(level); i += 2 {
		var pair [2 * len(unit.Hash{})]byte
		*(*unit.Hash)(pair[:]), *(*unit.Hash)(pair[len(unit.Hash{}):]) = level[i], level[i+1]
		f.Hashes.AddTagged((*[32]byte)(&above[i/2]), parentTag, pair[:])
	}
	if len(level)%2 == 1 {
		above[len(level)/2] = level[len(level)-1]
	}
	return growth{(len(level) + 1) / 2, above}
}
