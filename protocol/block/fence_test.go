package block

import (
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestALargeStatementHasAFenceAtEachFreeAddressBesideIt(t *testing.T) {
	const small, large = MaxUnfenced, MaxUnfenced + 1
	var statements []Statement
	first := uint32(0)
	for _, s := range [][2]uint64{{0, large}, {5, small}, {6, large}, {8, large}, {9, large}, {256, large}, {math.MaxUint64, large}} {
		statements = append(statements, Statement{withTail(unit.Address{7}, s[0]), first, make([]Outcome, s[1])})
		first += uint32(s[1])
	}
	var got []string
	for _, s := range Fenced(statements) {
		require.EqualValues(t, 7, s.Account[0])
		got = append(got, fmt.Sprintf("%x@%d+%d", s.Account[18:], s.First, len(s.Outcomes)))
	}
	require.Equal(t, []string{
		"0000@0+33", "0001@33+0", "0005@33+32", "0006@65+33", "0007@98+0", "0008@98+33", "0009@131+33", "000a@164+0",
		"00ff@164+0", "0100@164+33", "0101@197+0", "fffe@197+0", "ffff@197+33",
	}, got)
}
