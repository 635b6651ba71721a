package handover

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"sync"

	cmt "github.com/cometbft/cometbft/types"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

var (
	// ErrUntraced says that a height's true hash is not known yet. It is no evidence against a block.
	ErrUntraced = errors.New("its signers have retired, and no later block has been shown to descend from it")
	// ErrNoAncestor says that a block is false, whoever has signed it.
	ErrNoAncestor = errors.New("later blocks descend from another of that height")
)

const (
	// MaxAncestry is the most headers that a node gives at once.
	MaxAncestry = 256
	// maxHashes bounds a Lineage's memory.
	maxHashes = 8192
)

// A Lineage is the hashes that have been proved of the ancestors of one trusted block, its anchor.
// It rests on no signature of theirs, so retired keys are of no use against it. It is safe for concurrent use.
type Lineage struct {
	anchor cmt.Header

	mu     sync.Mutex
	hashes map[unit.Height]unit.Hash
}

// NewLineage trusts a header.
func NewLineage(anchor cmt.Header) *Lineage {
	l := &Lineage{anchor: anchor, hashes: map[unit.Height]unit.Hash{}}
	l.noteAnchor()
	return l
}

// Anchor is the height of the trusted block.
func (l *Lineage) Anchor() unit.Height { return unit.Height(l.anchor.Height) }

// Check returns nil if the block with that hash is the anchor or its ancestor, and else ErrUntraced or ErrNoAncestor.
func (l *Lineage) Check(height unit.Height, hash []byte) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.check(height, hash)
}

func (l *Lineage) check(height unit.Height, hash []byte) error {
	known, isTraced := l.hashes[height]
	switch {
	case !isTraced:
		return ErrUntraced
	case !bytes.Equal(known[:], hash):
		return ErrNoAncestor
	}
	return nil
}

// Nearest is the lowest height whose hash is known, from the given one up to the anchor's.
// Unless it is that very height, its header is the one to ask for next.
func (l *Lineage) Nearest(height unit.Height) unit.Height {
	l.mu.Lock()
	defer l.mu.Unlock()
	if _, isTraced := l.hashes[height]; isTraced {
		return height
	}
	nearest := l.Anchor()
	for known := range l.hashes {
		if known > height {
			nearest = min(nearest, known)
		}
	}
	return nearest
}

// HighestBelow is the highest height under the given one whose hash is known, or 0.
func (l *Lineage) HighestBelow(height unit.Height) (highest unit.Height) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for known := range l.hashes {
		if known < height {
			highest = max(highest, known)
		}
	}
	return highest
}

// Extend learns the hashes that some SignedHeaders name. Each must be of a block whose own hash is known by then.
// It is safe on hostile bytes, and keeps what it has learned before an error.
func (l *Lineage) Extend(headers ...[]byte) error {
	if len(headers) > MaxAncestry {
		return fmt.Errorf("%d headers are too many", len(headers))
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, encoded := range headers {
		header, err := decodeHeader(encoded)
		if err != nil {
			return err
		}
		if l.check(unit.Height(header.Height), header.Hash()) != nil {
			return fmt.Errorf("no later header names the one given for height %d", header.Height)
		}
		if len(l.hashes) >= maxHashes {
			l.thin()
		}
		maps.Insert(l.hashes, named(&header))
	}
	return nil
}

// Affirm takes the hash of a block to which no headers lead. The caller must have it from someone whom it trusts.
// One that headers have proved stands.
func (l *Lineage) Affirm(height unit.Height, hash unit.Hash) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if _, isTraced := l.hashes[height]; isTraced {
		return
	}
	if len(l.hashes) >= maxHashes {
		l.thin()
	}
	l.hashes[height] = hash
}

// thin forgets the hashes that take the fewest headers to prove again.
func (l *Lineage) thin() {
	for span := unit.Height(Stride); len(l.hashes) > maxHashes/2; span *= Stride {
		maps.DeleteFunc(l.hashes, func(height unit.Height, _ unit.Hash) bool { return height%span != 0 })
	}
	l.noteAnchor()
}

func (l *Lineage) noteAnchor() {
	l.hashes[l.Anchor()] = unit.Hash(l.anchor.Hash())
	maps.Insert(l.hashes, named(&l.anchor))
}
