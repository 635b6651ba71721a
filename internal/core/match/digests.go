package match

// This file encodes the results of a match that peers pass on, beside its statements. A block commits to their hashes.

import (
	"bytes"
	"sync/atomic"

	"github.com/halyard-exchange/halyard/internal/core/shard"
	"github.com/halyard-exchange/halyard/protocol/block"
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
	return joinList(count, [][]byte{items})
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

// joinList gives what wire.AppendList would, from the count of the items and their encodings in stretches.
func joinList(count int, stretches [][]byte) []byte {
	return bytes.Join(append([][]byte{wire.AppendUint(nil, uint64(count))}, stretches...), nil)
}

// AppendTerms encodes the terms of a block's outcomes, and its changes of depth.
func AppendTerms(b []byte, terms []Terms, depth []block.Level) []byte {
	return wire.AppendList(wire.AppendList(b, terms), depth)
}

// digestsOf sets a result's EncodedTerms, and returns the hashes of those and of its endings.
// Every vote waits for it, so the crew encodes both lists in stretches.
func (r *run) digestsOf(result *Result) block.BookDigests {
	var endings atomic.Int64
	r.crew.Each(shard.Count, func(i int) {
		encoded, terms := r.encodedTerms[i][:0], stretchOf(result.Terms, i)
		for j := range terms {
			encoded = terms[j].Append(encoded)
		}
		r.encodedTerms[i] = encoded
		var count int
		r.encodedEndings[i], count = appendEndings(r.encodedEndings[i][:0], stretchOf(result.Statements, i), result.Terms)
		endings.Add(int64(count))
	})
	const levelBytes = 8 // about; only to spare regrowing
	depth := wire.AppendList(make([]byte, 0, levelBytes*len(result.Depth)), result.Depth)
	var digests block.BookDigests
	r.crew.Do(
		func() {
			result.EncodedTerms = joinList(len(result.Terms), append(r.encodedTerms[:], depth))
			digests.Terms = unit.Sum(result.EncodedTerms)
		},
		func() { digests.Endings = unit.Sum(joinList(int(endings.Load()), r.encodedEndings[:])) },
	)
	return digests
}

// stretchOf is the i-th of shard.Count nearly equal parts of a list.
func stretchOf[T any](list []T, i int) []T {
	return list[i*len(list)/shard.Count : (i+1)*len(list)/shard.Count]
}
