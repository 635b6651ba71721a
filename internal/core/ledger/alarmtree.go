package ledger

import (
	"slices"
	"sort"
)

// An alarmTree is an ordered set of alarms that never changes. It is a B-tree that takes a block's edits all at once, so its
// leaves are plain arrays with no slack. The general B-tree that the book uses takes over twice the memory, for every position.
type alarmTree struct {
	compare func(a, b alarm) int
	top     []alarmNode
}

// An alarmNode has either alarms or children, and is never empty.
type alarmNode struct {
	first    alarm
	alarms   []alarm
	children []alarmNode
}

// maxAlarmNode bounds the alarms or the children of a node.
const maxAlarmNode = 64

// An alarmEdit adds an alarm that the tree lacks, or removes one that it has.
type alarmEdit struct {
	alarm
	removes bool
}

// with returns the tree after some edits, which it sorts.
func (t alarmTree) with(edits []alarmEdit) alarmTree {
	slices.SortFunc(edits, func(a, b alarmEdit) int { return t.compare(a.alarm, b.alarm) })
	if len(t.top) == 0 {
		t.top = t.editLeaf(nil, edits)
	} else {
		t.top = t.editNodes(t.top, edits)
	}
	for len(t.top) > maxAlarmNode {
		t.top = parentsOf(t.top)
	}
	return t
}

// editNodes returns what takes the place of some neighbours.
func (t alarmTree) editNodes(nodes []alarmNode, edits []alarmEdit) []alarmNode {
	edited := make([]alarmNode, 0, len(nodes))
	for i, n := range nodes {
		own := 0
		for own < len(edits) && (i+1 == len(nodes) || t.compare(edits[own].alarm, nodes[i+1].first) < 0) {
			own++
		}
		switch {
		case own == 0:
			edited = append(edited, n)
		case n.children == nil:
			edited = append(edited, t.editLeaf(n.alarms, edits[:own])...)
		default:
			edited = append(edited, parentsOf(t.editNodes(n.children, edits[:own]))...)
		}
		edits = edits[own:]
	}
	return edited
}

// editLeaf returns the leaves that take the place of one.
func (t alarmTree) editLeaf(alarms []alarm, edits []alarmEdit) (leaves []alarmNode) {
	merged := make([]alarm, 0, len(alarms)+len(edits))
	for _, edit := range edits {
		for ; len(alarms) > 0 && t.compare(alarms[0], edit.alarm) < 0; alarms = alarms[1:] {
			merged = append(merged, alarms[0])
		}
		if edit.removes {
			alarms = alarms[1:]
		} else {
			merged = append(merged, edit.alarm)
		}
	}
	for _, part := range splitEvenly(append(merged, alarms...)) {
		leaves = append(leaves, alarmNode{first: part[0], alarms: part})
	}
	return leaves
}

func parentsOf(nodes []alarmNode) (parents []alarmNode) {
	for _, part := range splitEvenly(nodes) {
		parents = append(parents, alarmNode{first: part[0].first, children: part})
	}
	return parents
}

// splitEvenly copies items into the fewest parts that each fit a node.
func splitEvenly[T any](items []T) [][]T {
	parts := make([][]T, (len(items)+maxAlarmNode-1)/maxAlarmNode)
	for i := range parts {
		parts[i] = slices.Clone(items[len(items)*i/len(parts) : len(items)*(i+1)/len(parts)])
	}
	return parts
}

// ascend visits in order the alarms that are not below first, until visit returns false.
func (t alarmTree) ascend(first alarm, visit func(alarm) bool) { t.ascendIn(t.top, first, visit) }

func (t alarmTree) ascendIn(nodes []alarmNode, first alarm, visit func(alarm) bool) bool {
	later := sort.Search(len(nodes), func(i int) bool { return t.compare(nodes[i].first, first) > 0 })
	for i := max(later-1, 0); i < len(nodes); i++ {
		n := &nodes[i]
		if !t.ascendIn(n.children, first, visit) {
			return false
		}
		start, _ := slices.BinarySearchFunc(n.alarms, first, t.compare)
		for _, a := range n.alarms[start:] {
			if !visit(a) {
				return false
			}
		}
	}
	return true
}
