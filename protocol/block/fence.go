package block

import (
	"encoding/binary"
	"math"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

// MaxUnfenced is how many outcomes a statement may have and still stand beside another account's, from protocol 5.
//
// The proof that an account has no statement is the two on either side of where it would be. So a larger one has a
// fence on each side: a statement with no outcomes, at the very next address. It is then never part of such a proof.
const MaxUnfenced = 32

// Fenced adds the fences to a sorted list of statements. It returns the same list if that needs none.
//
// A fence's address is its statement's with one taken from, or added to, the last eight bytes. It is left out if that would
// wrap, or if the list has that address already. Its First is the sequence of the next outcome.
func Fenced(statements []Statement) []Statement {
	large := 0
	for i := range statements {
		if len(statements[i].Outcomes) > MaxUnfenced {
			large++
		}
	}
	if large == 0 {
		return statements
	}
	fenced := make([]Statement, 0, len(statements)+2*large)
	for i, s := range statements {
		if len(s.Outcomes) <= MaxUnfenced {
			fenced = append(fenced, s)
			continue
		}
		tail := binary.BigEndian.Uint64(s.Account[tailAt:])
		if below := withTail(s.Account, tail-1); tail > 0 && (i == 0 || fenced[len(fenced)-1].Account != below) {
			fenced = append(fenced, Statement{Account: below, First: s.First})
		}
		fenced = append(fenced, s)
		if above := withTail(s.Account, tail+1); tail < math.MaxUint64 && (i+1 == len(statements) || statements[i+1].Account != above) {
			fenced = append(fenced, Statement{Account: above, First: s.First + uint32(len(s.Outcomes))})
		}
	}
	return fenced
}

// tailAt is where an address's last eight bytes begin.
const tailAt = len(unit.Address{}) - 8

func withTail(account unit.Address, tail uint64) unit.Address {
	binary.BigEndian.PutUint64(account[tailAt:], tail)
	return account
}
