package block

import (
	"bytes"
	"iter"
	"math"
	"sort"

	"github.com/halyard-exchange/halyard/protocol/merkle"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// A Listing is a block's statements, still encoded, and where each lies. A reader that wants a few accounts' can so
// have them without decoding the rest. It is immutable.
type Listing struct {
	entries []listed
	encoded []byte
}

type listed struct {
	start, end uint32 // in the encoding
	reach      uint32 // the sequence after its last outcome
}

// Read finds the statements in a list of them, and keeps r's bytes. It is safe on any, but checks less of their form than Statement.Read.
func (l *Listing) Read(r *wire.Reader) {
	const leastBytes = len(unit.Address{}) + 2
	count := r.Count(min(len(r.Rest())/leastBytes, math.MaxInt32))
	*l = Listing{entries: make([]listed, 0, count), encoded: r.Rest()}
	for ; count > 0 && r.Err() == nil; count-- {
		start := len(l.encoded) - len(r.Rest())
		r.Skip(len(unit.Address{}))
		first, outcomes := wire.Uint[uint32](r), r.Count(math.MaxInt32)
		r.Skip(lengthOfOutcomes(r.Rest(), outcomes))
		l.entries = append(l.entries, listed{uint32(start), uint32(len(l.encoded) - len(r.Rest())), first + uint32(outcomes)})
	}
}

// lengthOfOutcomes follows Outcome.Append. It gives more than there is if b is cut short.
func lengthOfOutcomes(b []byte, count int) (length int) {
	const numbersEach = 5 // the last of which is the flags
	for range count {
		for left := numbersEach; left > 0; length++ {
			if length >= len(b) {
				return len(b) + 1
			}
			left -= int(^b[length] >> 7) // A number's last byte has no top bit.
		}
		flags := b[length-1]
		if flags&hasClientID != 0 {
			length += len(unit.ClientID{})
		}
		if flags&hasEnvelope != 0 {
			length += len(unit.Fingerprint{})
		}
	}
	return length
}

// Len is the number of statements.
func (l *Listing) Len() int { return len(l.entries) }

// Item is the encoding of a statement. The caller must not change it.
func (l *Listing) Item(i int) []byte { return l.encoded[l.entries[i].start:l.entries[i].end] }

// Account is that of a statement.
func (l *Listing) Account(i int) unit.Address { return unit.Address(l.encoded[l.entries[i].start:]) }

// Reach is the sequence after a statement's last outcome.
func (l *Listing) Reach(i int) uint32 { return l.entries[i].reach }

// First is the sequence of a statement's first outcome.
func (l *Listing) First(i int) uint32 {
	return wire.Uint[uint32](wire.NewReader(l.Item(i)[len(unit.Address{}):]))
}

// Outcomes decodes those of a statement from a sequence on, which must be within it. The listing must be of bytes
// that Statement.Append wrote. Each outcome is good only until the next.
func (l *Listing) Outcomes(i int, from uint32) iter.Seq[*Outcome] {
	return func(yield func(*Outcome) bool) {
		r := wire.NewReader(l.Item(i)[len(unit.Address{}):])
		first, _ := wire.Uint[uint32](r), r.Count(math.MaxInt32)
		r.Skip(lengthOfOutcomes(r.Rest(), int(from-first)))
		for o := new(Outcome); len(r.Rest()) > 0; {
			*o = Outcome{}
			if o.Read(r); r.Err() != nil || !yield(o) {
				return
			}
		}
	}
}

// Find gives the index of an account's statement, or else of where it would be.
func (l *Listing) Find(account unit.Address) (index int, found bool) {
	return sort.Find(l.Len(), func(i int) int { return bytes.Compare(account[:], l.Item(i)[:len(account)]) })
}

// Tree hashes the statements.
func (l *Listing) Tree() merkle.Tree {
	forest, nodes := merkle.NewForest(), make([]unit.Hash, merkle.Size(l.Len()))
	defer forest.Finish()
	for i := range l.entries {
		forest.AddLeaf(&nodes[i], l.Item(i))
	}
	return forest.Plant(nodes, l.Len())
}
