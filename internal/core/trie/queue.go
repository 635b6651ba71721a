package trie

import (
	"github.com/halyard-exchange/halyard/internal/core/prefetch"
	"github.com/halyard-exchange/halyard/protocol/sha256x16"
)

// A hashQueue gathers the hashing of many edits, so that hashes which do not depend on each other are worked out together.
// It belongs to one goroutine.
type hashQueue struct {
	rounds [][]branch // each needs only the hashes of earlier rounds
	text   []byte
	group  sha256x16.Group
}

// A branch is a hash that is yet to be worked out.
type branch struct {
	hash, left, right *[32]byte
	depth             depth
}

func (q *hashQueue) addBranch(round int, b branch) {
	if round == len(q.rounds) {
		q.rounds = append(q.rounds, nil)
	}
	prefetch.Line(b.left)
	prefetch.Line(b.right)
	q.rounds[round] = append(q.rounds[round], b)
}

// hashBranches works out all that are queued.
func (q *hashQueue) hashBranches() {
	for i, round := range q.rounds {
		for _, b := range round {
			q.text = appendBranch(q.text[:0], positionOf(b.depth), b.left, b.right)
			q.group.Add(b.hash, q.text)
		}
		q.group.Flush()
		clear(round)
		q.rounds[i] = round[:0]
	}
}

// hashLeaves sets each hash to that of the text which appendLeaf gives for its index.
func (q *hashQueue) hashLeaves(hashes [][32]byte, appendLeaf func(b []byte, i int) []byte) {
	for i := range hashes {
		q.text = appendLeaf(q.text[:0], i)
		q.group.Add(&hashes[i], q.text)
	}
	q.group.Flush()
}
