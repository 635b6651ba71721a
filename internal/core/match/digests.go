package match

// This file encodes the results of a match that peers pass on, beside its statements. A block commits to their hashes.

import (
	"bytes"
	"crypto/sha256"
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/shard"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/merkle"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// An Ending is the last outcome of an order that had a fill, or of a TWAP. Such orders stay in a trader's history
// long after the other outcomes have gone, so their endings are kept for as long as their blocks.
type Ending struct {
	Account  unit.Address
	Sequence uint32 // of the outcome in its block
	Outcome  block.Outcome
	Terms    Terms
}

// Append encodes e.
func (e *Ending) Append(b []byte) []byte {
	b = wire.AppendUint(append(b, e.Account[:]...), e.Sequence)
	return e.Terms.Append(e.Outcome.Append(b))
}

// Read decodes e.
func (e *Ending) Read(r *wire.Reader) {
	r.Fill(e.Account[:])
	e.Sequence = wire.Uint[uint32](r)
	e.Outcome.Read(r)
	e.Terms.Read(r)
}

// EncodeEndings lists a block's endings. The terms are those of its outcomes, by sequence.
func EncodeEndings(statements []block.Statement, terms []Terms) []byte {
	items, count := appendEndings(nil, statements, terms)
	return append(wire.AppendUint(nil, uint64(count)), items...)
}

// appendEndings encodes the endings in some statements, and counts them.
func appendEndings(b []byte, statements []block.Statement, terms []Terms) (_ []byte, count int) {
	for i := range statements {
		statement := &statements[i]
		for j := range statement.Outcomes {
			outcome, sequence := &statement.Outcomes[j], statement.First+uint32(j)
			if !outcome.Status.Ends() || int(sequence) >= len(terms) {
				continue
			}
			if its := &terms[sequence]; outcome.Filled > 0 || its.IsTWAP() {
				ending := Ending{statement.Account, sequence, *outcome, *its}
				b = ending.Append(b)
				count++
			}
		}
	}
	return b, count
}

// AppendTerms encodes the terms of a block's outcomes, and its changes of depth.
func AppendTerms(b []byte, terms []Terms, depth []block.Level) []byte {
	return wire.AppendList(wire.AppendList(b, terms), depth)
}

// encodings are one desk's stretches of the lists that a result has in encoded form.
type encodings struct {
	statements, terms, endings []byte
	endingCount                int
	leaves                     []unit.Hash // of the statements

	_ shard.Padding
}

// encode writes them for some statements, while those are still in the cache, and the statements' leaves besides.
// The terms are those of the whole block.
func (e *encodings) encode(statements []block.Statement, terms []Terms, leaves []unit.Hash) {
	encoded, encodedTerms := e.statements[:0], e.terms[:0]
	forest := merkle.NewForest()
	for i := range statements {
		s, start := &statements[i], len(encoded)
		encoded = s.Append(encoded)
		forest.AddLeaf(&leaves[i], encoded[start:])
		for j := range s.Outcomes {
			encodedTerms = terms[int(s.First)+j].Append(encodedTerms)
		}
	}
	forest.Finish()
	e.statements, e.terms = encoded, encodedTerms
	e.endings, e.endingCount = appendEndings(e.endings[:0], statements, terms)
}

// partsOf lists the parts of what wire.AppendList would give for so many items, from one stretch of each desk.
func (r *run) partsOf(count int, stretchOf func(*encodings) []byte) [][]byte {
	parts := [][]byte{wire.AppendUint(nil, uint64(count))}
	for i := range r.encodings {
		parts = append(parts, stretchOf(&r.encodings[i]))
	}
	return parts
}

// encodeDepth encodes a block's changes of depth.
func encodeDepth(depth []block.Level) []byte {
	const levelBytes = 10 // about; only to spare regrowing
	return wire.AppendList(make([]byte, 0, levelBytes*len(depth)), depth)
}

// sumUp lists the block's outcomes and its changes of depth, with their encodings, and returns the hashes of those.
func (r *run) sumUp(result *Result) (digests block.BookDigests) {
	var hashes []unit.Hash
	var depth []byte
	r.crew.Do(
		func() { hashes = r.statements(result) },
		func() {
			result.Depth = r.depthChanges()
			depth = encodeDepth(result.Depth)
		},
	)
	accounts := len(result.Statements)
	r.crew.Do(
		func() { digests = r.digestsOf(result, depth) },
		func() {
			list := r.partsOf(accounts, func(e *encodings) []byte { return e.statements })
			result.EncodedStatements = bytes.Join(slices.Insert(list, 0, wire.AppendUint(nil, r.height)), nil)
		},
		func() {
			result.StatementTree = merkle.BuildIn(hashes, accounts, func(i int) unit.Hash { return hashes[i] })
		},
	)
	return digests
}

// digestsOf sets a result's EncodedTerms, and returns the hashes of those and of its endings.
func (r *run) digestsOf(result *Result, encodedDepth []byte) (digests block.BookDigests) {
	terms, endings := append(r.partsOf(len(result.Terms), func(e *encodings) []byte { return e.terms }), encodedDepth), 0
	for i := range r.encodings {
		endings += r.encodings[i].endingCount
	}
	r.crew.Do(
		func() { digests.Terms = sumOf(terms) },
		func() { result.EncodedTerms = bytes.Join(terms, nil) },
		func() { digests.Endings = sumOf(r.partsOf(endings, func(e *encodings) []byte { return e.endings })) },
	)
	return digests
}

// sumOf is the hash of some parts, one after another.
func sumOf(parts [][]byte) unit.Hash {
	hash := sha256.New()
	for _, part := range parts {
		hash.Write(part)
	}
	return unit.Hash(hash.Sum(nil))
}
