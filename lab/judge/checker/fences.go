package checker

import (
	"math/big"
	"slices"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// dropFences takes out the statements that have no outcomes. Each must be at the address next to one with over 32.
func (b *contents) dropFences() {
	guards := func(fence, other int) bool {
		if other < 0 || other == len(b.statements) || len(b.statements[other].Outcomes) <= 32 {
			return false
		}
		distance := new(big.Int).Sub(addressAsNumber(b.statements[other].Account), addressAsNumber(b.statements[fence].Account))
		return distance.Cmp(big.NewInt(int64(other-fence))) == 0
	}
	for i, s := range b.statements {
		if len(s.Outcomes) == 0 && !guards(i, i-1) && !guards(i, i+1) {
			b.broke(Committed, b.height, "statement %d has no outcomes, and is no fence", i)
		}
	}
	b.statements = slices.DeleteFunc(b.statements, func(s block.Statement) bool { return len(s.Outcomes) == 0 })
}

func addressAsNumber(account unit.Address) *big.Int { return new(big.Int).SetBytes(account[:]) }
