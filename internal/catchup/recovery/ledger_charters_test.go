package recovery

import (
	"bytes"
	"errors"
	"testing"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

func TestOnlyAProvedCharterShowsThatAnUpgradeIsNeeded(t *testing.T) {
	g := testkit.WithOperators(testkit.Genesis(4, 1))
	state := ledger.New(g)
	proof := state.ProveCharters()
	proof.Charters = proof.Charters.Enact(testkit.Decree(g), 1)
	later := append(wire.AppendBytes([]byte{0}, proof.Append(nil)), "records in a layout to come"...)

	if _, err := ReadLedgerWithRoot(bytes.NewReader(later), g, charter.Notice, proof.Root()); !errors.Is(err, genesis.ErrUpgradeNeeded) {
		t.Errorf("a true ledger of a later protocol gets %v", err)
	}
	unproved := wire.AppendBytes([]byte{1, 0}, "halyard/protocol\x03")
	for _, lie := range [][]byte{later, unproved} {
		_, err := ReadLedgerWithRoot(bytes.NewReader(lie), g, charter.Notice, state.Root())
		if !errors.Is(err, ErrFalseLedger) || errors.Is(err, genesis.ErrUpgradeNeeded) {
			t.Errorf("a liar's ledger gets %v", err)
		}
	}
}
