package ledger

import "github.com/halyard-exchange/halyard/internal/core/wide"

// A treeNode is one node of a forest in which the edge from each node to its parent has a weight. A node's
// path leads from it to its root. Every operation takes amortised logarithmic time, however long that is.
//
// It is a link-cut tree (Sleator and Tarjan, 1985). The forest is split into paths, and each is kept as a
// splay tree, in which the nodes that are nearer the root are on the left.
type treeNode struct {
	pool *plannedPool

	children [2]*treeNode // in its splay tree
	up       *treeNode    // its parent in the splay tree; for the top of that, the parent in the forest of the leftmost node
	weight   wide.Int     // a root's is far above any other
	least    wide.Int     // of the weights in its part of the splay tree
	unpassed wide.Int     // what has been taken off its weight, and not yet off those below it in the splay tree
}

// The places in treeNode.children.
const (
	nearer  = 0
	further = 1
)

// newRoot is a node that has no edge.
func newRoot(p *plannedPool) treeNode {
	return treeNode{pool: p, weight: wide.Highest, least: wide.Highest}
}

// link gives a root a parent, which must be in another tree.
func (n *treeNode) link(parent *treeNode, weight wide.Int) {
	n.expose()
	n.weight = weight
	n.update()
	n.up = parent
}

// cut removes the edge from n to its parent, and returns its weight.
func (n *treeNode) cut() wide.Int {
	n.expose()
	weight := n.weight
	n.children[nearer].up = nil
	*n = newRoot(n.pool)
	return weight
}

// root is the end of n's path.
func (n *treeNode) root() *treeNode {
	n.expose()
	for n.children[nearer] != nil {
		n = n.children[nearer]
	}
	n.splay()
	return n
}

// leastOnPath is the least weight on n's path.
func (n *treeNode) leastOnPath() wide.Int {
	n.expose()
	return n.least
}

// lastLeastOnPath is the node nearest to the root whose edge has that weight.
func (n *treeNode) lastLeastOnPath() *treeNode {
	least := n.leastOnPath()
	for {
		n.passDown()
		switch left := n.children[nearer]; {
		case left != nil && left.least == least:
			n = left
		case n.weight == least:
			n.splay()
			return n
		default:
			n = n.children[further]
		}
	}
}

// lowerPath takes an amount off every weight on n's path.
func (n *treeNode) lowerPath(by wide.Int) {
	n.expose()
	n.lower(by)
}

// expose makes n the top of a splay tree that holds exactly its path.
func (n *treeNode) expose() {
	var below *treeNode
	for at := n; at != nil; at = at.up {
		at.splay()
		at.children[further] = below
		at.update()
		below = at
	}
	n.splay()
}

// splay brings n to the top of its splay tree.
func (n *treeNode) splay() {
	for !n.isTop() {
		parent := n.up
		if parent.isTop() {
			n.rotate()
			break
		}
		if parent.side() == n.side() {
			parent.rotate()
		} else {
			n.rotate()
		}
		n.rotate()
	}
	n.passDown()
}

// rotate makes n change places with its parent in the splay tree. The nodes below the two stay
// the same, so what a node above them has yet to pass down can wait.
func (n *treeNode) rotate() {
	parent, side := n.up, n.side()
	parent.passDown()
	n.passDown()
	if !parent.isTop() {
		parent.up.children[parent.side()] = n
	}
	n.up = parent.up
	inner := n.children[1-side]
	parent.children[side] = inner
	if inner != nil {
		inner.up = parent
	}
	n.children[1-side] = parent
	parent.up = n
	parent.update()
	n.update()
}

func (n *treeNode) isTop() bool {
	return n.up == nil || n.up.children[nearer] != n && n.up.children[further] != n
}

// side is n's place among the children of its parent in the splay tree.
func (n *treeNode) side() int {
	if n.up.children[nearer] == n {
		return nearer
	}
	return further
}

func (n *treeNode) lower(by wide.Int) {
	n.weight = n.weight.Sub(by)
	n.least = n.least.Sub(by)
	n.unpassed = n.unpassed.Add(by)
}

func (n *treeNode) passDown() {
	for _, child := range n.children {
		if child != nil {
			child.lower(n.unpassed)
		}
	}
	n.unpassed = wide.Zero
}

// update works out least. Nothing may be unpassed.
func (n *treeNode) update() {
	n.least = n.weight
	for _, child := range n.children {
		if child != nil {
			n.least = wide.Min(n.least, child.least)
		}
	}
}
