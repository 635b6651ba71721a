package charter

import (
	"bytes"
	"slices"

	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// Kind says what a Term sets. Numbers are part of the protocol: add new kinds at the end.
type Kind uint32

// The kinds. The value of each from KindListings on is the encoding of a field of Amendment.
const (
	KindProtocol    Kind = 1 // the protocol's number
	KindOperators   Kind = 2 // a key for each seat, one after another; zero if the seat has none
	KindListings    Kind = 3
	KindMarkets     Kind = 4
	KindMargins     Kind = 5
	KindRules       Kind = 6
	KindSettlements Kind = 7
	KindPayouts     Kind = 8
	KindSeats       Kind = 10
	KindCustodians  Kind = 11
	KindFees        Kind = 12
	KindSharing     Kind = 13
	KindBackstop    Kind = 14
)

// Bounds on a list of terms.
const (
	maxTerms     = 64
	maxTermBytes = 1 << 20
)

const keyBytes = len(unit.Key{})

// A Term is one thing that a charter sets.
type Term struct {
	Kind  Kind
	Value []byte
}

// Changes has at most one Term of each kind, in the order of the kinds.
type Changes []Term

// Find returns the term of a kind.
func (cs Changes) Find(kind Kind) (Term, bool) {
	for _, t := range cs {
		if t.Kind == kind {
			return t, true
		}
	}
	return Term{}, false
}

// ProtocolTerm sets the protocol.
func ProtocolTerm(p genesis.Protocol) Term { return Term{KindProtocol, wire.AppendUint(nil, p)} }

// Protocol is the one that t sets. It is 0 if t is of another kind or is malformed.
func (t Term) Protocol() genesis.Protocol {
	r := wire.NewReader(t.Value)
	p := wire.Uint[genesis.Protocol](r)
	if t.Kind != KindProtocol || r.Close() != nil {
		return 0
	}
	return p
}

// operatorsTerm gives the seats beyond the keys a zero key, so that a missing key and a zero one are the same term.
func operatorsTerm(keys []unit.Key, seats int) Term {
	value := make([]byte, seats*keyBytes)
	for seat, key := range keys[:min(len(keys), seats)] {
		copy(value[seat*keyBytes:], key[:])
	}
	return Term{KindOperators, value}
}

func (t Term) operators() (keys []unit.Key) {
	for key := range slices.Chunk(t.Value, keyBytes) {
		if len(key) == keyBytes {
			keys = append(keys, unit.Key(key))
		}
	}
	return keys
}

// Append encodes t.
func (t *Term) Append(b []byte) []byte { return wire.AppendBytes(wire.AppendUint(b, t.Kind), t.Value) }

// Read decodes t, which shares no memory with the input.
func (t *Term) Read(r *wire.Reader) {
	t.Kind = wire.Uint[Kind](r)
	t.Value = bytes.Clone(r.Bytes(maxTermBytes))
}

func readChanges(r *wire.Reader) Changes {
	terms := wire.List[Term](r, maxTerms)
	for i := 1; i < len(terms); i++ {
		if terms[i].Kind <= terms[i-1].Kind {
			r.Fail("terms are repeated or out of order")
		}
	}
	return terms
}
