package merkle

import (
	"crypto/sha256"
	"encoding/hex"
	"math/bits"
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

type item []byte

func (i *item) Append(b []byte) []byte { return append(b, *i...) }

// The leaves and roots by which Certificate Transparency implementations test RFC 6962.
func TestKnownRoots(t *testing.T) {
	var items []item
	for _, c := range []struct{ leaf, root string }{
		{"", "6e340b9cffb37a989ca544e6bb780a2c78901d3fb33738768511a30617afa01d"},
		{"00", "fac54203e7cc696cf0dfcb42c92a1d9dbaf70ad9e621f4bd8d98662f00e3c125"},
		{"10", "aeb6bcfe274b70a14fb067a5e5578264db0fa9b51af5e0ba159158f329e06e77"},
		{"2021", "d37ee418976dd95753c1c73862b9398fa2a2cf9b4ff0fdfe8b30cd95209614b7"},
		{"3031", "4e3bbb1f7b478dcfe71fb631631519a3bca12c9aefca1612bfce4c13a86264d4"},
		{"40414243", "76e67dadbcdf1e10e1b74ddc608abd2f98dfb16fbce75277b5232a127f2087ef"},
		{"5051525354555657", "ddb89be403809e325750d3d263cd78929c2942b7942a34b77e122c9594a74c8c"},
		{"606162636465666768696a6b6c6d6e6f", "5dc9da79a70659a9ad559cb701ded9a2ab9d823aad2f4960cfe370eff4604328"},
	} {
		leaf, _ := hex.DecodeString(c.leaf)
		items = append(items, leaf)
		if got := Of(items).Root().String(); got != c.root {
			t.Errorf("%d leaves: root %s, want %s", len(items), got, c.root)
		}
	}
}

// byDefinition is the root and audit path as RFC 6962, section 2.1, defines them.
func byDefinition(items []item, index int) (unit.Hash, []unit.Hash) {
	if len(items) == 1 {
		return sha256.Sum256(append([]byte{0}, items[0]...)), nil
	}
	split := 1 << (bits.Len(uint(len(items)-1)) - 1)
	left, leftPath := byDefinition(items[:split], index)
	right, rightPath := byDefinition(items[split:], index-split)
	root := sha256.Sum256(slices.Concat([]byte{1}, left[:], right[:]))
	if index < split {
		return root, append(leftPath, right)
	}
	return root, append(rightPath, left)
}

func numbered(n int) []item {
	items := make([]item, n)
	for i := range items {
		items[i] = slices.Repeat(item{byte(i)}, 1+9*i) // some outgrow Leaf's stack buffer
	}
	return items
}

func TestEveryPathIsTheRFCsAndProvesOnlyItsOwnPlace(t *testing.T) {
	for n := 1; n <= 34; n++ {
		items := numbered(n)
		tree := Of(items)
		for i := range items {
			root, want := byDefinition(items, i)
			path := tree.AppendPath(nil, i)
			if tree.Root() != root || !slices.Equal(path, want) || PathLen(i, n) != len(want) {
				t.Fatalf("leaf %d of %d: the root or path is not the RFC's", i, n)
			}
			for claimed := -1; claimed <= n; claimed++ {
				if got, ok := Climb(Leaf(items[i]), claimed, n, path); (ok && got == root) != (claimed == i) {
					t.Fatalf("leaf %d of %d, claimed at %d: wrong verdict", i, n, claimed)
				}
			}
		}
	}
}

func TestAnInnerNodeCannotPassForALeaf(t *testing.T) {
	items := numbered(2)
	left, right := Leaf(items[0]), Leaf(items[1])
	if Leaf(slices.Concat(left[:], right[:])) == Of(items).Root() {
		t.Error("a leaf hashes like an inner node")
	}
}

func TestNothingIsInAnEmptyTree(t *testing.T) {
	if _, ok := Climb(unit.Hash{}, 0, 0, nil); ok || Of([]item{}).Root() != (unit.Hash{}) {
		t.Error("an empty tree must have a zero root and no members")
	}
}

func FuzzClimb(f *testing.F) {
	f.Add(4, 5, uint8(1))
	f.Add(1<<30, 1<<31-1, uint8(31))
	f.Fuzz(func(t *testing.T, index, count int, length uint8) {
		if _, ok := Climb(unit.Hash{}, index, count, make([]unit.Hash, length)); ok && (index < 0 || index >= count) {
			t.Errorf("accepted leaf %d of %d", index, count)
		}
	})
}
