package match

// This file encodes the results of a match that peers pass on, beside its statements. A block commits to their hashes.

import (
	"github.com/halyard-exchange/halyard/internal/core/grow"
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
	var endings []Ending
	for i := range statements {
		statement := &statements[i]
		for j := range statement.Outcomes {
			outcome, sequence := &statement.Outcomes[j], statement.First+uint32(j)
			if !outcome.Status.Ends() || int(sequence) >= len(terms) {
				continue
			}
			if its := &terms[sequence]; outcome.Filled > 0 || its.IsTWAP() {
				endings = append(endings, Ending{statement.Account, sequence, *outcome, *its})
			}
		}
	}
	return wire.AppendList(nil, endings)
}

// AppendTerms encodes the terms of a block's outcomes, and its changes of depth.
func AppendTerms(b []byte, terms []Terms, depth []block.Level) []byte {
	return wire.AppendList(wire.AppendList(b, terms), depth)
}

// digestsOf hashes a result's endings, terms and depth.
func (r *run) digestsOf(result *Result) (digests block.BookDigests) {
	r.crew.Do(
		func() {
			r.encodedTerms = AppendTerms(grow.Reuse(r.encodedTerms), result.Terms, result.Depth)
			digests.Terms = unit.Sum(r.encodedTerms)
		},
		func() { digests.Endings = unit.Sum(EncodeEndings(result.Statements, result.Terms)) },
	)
	return digests
}
