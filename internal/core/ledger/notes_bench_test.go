package ledger

import (
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// BenchmarkFundingNotes is what a block that pays funding adds to its notes,
// with 20,000 accounts of ten positions each. Package history tests the notes.
func BenchmarkFundingNotes(b *testing.B) {
	g, paid := testkit.Genesis(1, 10), make([]FundingPaid, 10)
	var positions []genesis.Position
	for m := range paid {
		paid[m].PerLot, positions = 1, append(positions, genesis.Position{Market: unit.Market(m), Size: 1000})
	}
	for i := range 20_000 {
		g.Accounts = append(g.Accounts, genesis.Account{Address: unit.Key{byte(i), byte(i >> 8)}.Address(), Positions: positions})
	}
	for s := New(g); b.Loop(); {
		(&Notes{Holders: s.holders(paid)}).Append(nil)
	}
}
