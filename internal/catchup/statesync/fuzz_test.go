package statesync

import (
	"bytes"
	"testing"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/testkit"
)

// FuzzLedger checks that a ledger which is read can be passed on with the same root.
func FuzzLedger(f *testing.F) {
	g := testkit.Genesis(2, 2, "ana", "ben")
	written := func(tb testing.TB, state *ledger.State) []byte {
		var out bytes.Buffer
		if err := WriteLedger(&out, state); err != nil {
			tb.Fatal(err)
		}
		return out.Bytes()
	}
	f.Add(written(f, ledger.New(g)))
	f.Fuzz(func(t *testing.T, b []byte) {
		state, err := ReadLedger(bytes.NewReader(b), g)
		if err != nil {
			return
		}
		if again, err := ReadLedger(bytes.NewReader(written(t, state)), g); err != nil || again.Root() != state.Root() {
			t.Errorf("%x does not survive being written out: %v", b, err)
		}
	})
}
