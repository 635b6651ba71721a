package match

import (
	"bytes"
	"math/big"
	"slices"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// withFences states the rule of fences again, for the model, whose addresses are never next to each other.
func withFences(protocol genesis.Protocol, statements []block.Statement) []block.Statement {
	beside := func(account unit.Address, step int64) (next unit.Address) {
		new(big.Int).Add(new(big.Int).SetBytes(account[:]), big.NewInt(step)).FillBytes(next[:])
		return next
	}
	for _, s := range statements {
		if protocol >= genesis.Protocol5 && len(s.Outcomes) > 32 {
			statements = append(statements,
				block.Statement{Account: beside(s.Account, -1), First: s.First},
				block.Statement{Account: beside(s.Account, 1), First: s.First + uint32(len(s.Outcomes))})
		}
	}
	slices.SortFunc(statements, func(x, y block.Statement) int { return bytes.Compare(x.Account[:], y.Account[:]) })
	return statements
}

// withoutFences is the statements of the accounts that have outcomes.
func withoutFences(r *Result) []block.Statement {
	return slices.DeleteFunc(slices.Clone(r.Statements), func(s block.Statement) bool { return len(s.Outcomes) == 0 })
}
