package conduct

import (
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit"
)

func FuzzLie(f *testing.F) {
	f.Add((&Lie{Validator: 1, Kind: ForkedLane, Time: 2, Detail: "batch 3", Proof: [][]byte{{4}, {5}}}).Append(nil))
	f.Fuzz(func(t *testing.T, b []byte) { testkit.Canonical[Lie](t, b) })
}
