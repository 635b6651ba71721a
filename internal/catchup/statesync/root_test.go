package statesync

import (
	"bytes"
	"encoding/binary"
	"runtime"
	"testing"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// An observer takes a ledger from one upstream. A record can be 12 bytes as it is sent, and hundreds once it is loaded.
func TestAFalseLedgerIsRefusedBeforeItIsLoaded(t *testing.T) {
	g := testkit.Genesis(2, 2, "ana", "ben")
	state := ledger.New(g)
	var sent bytes.Buffer
	if err := WriteLedger(&sent, state); err != nil {
		t.Fatal(err)
	}
	if got, err := ReadLedgerWithRoot(bytes.NewReader(sent.Bytes()), g, 1, state.Root()); err != nil || got.Root() != state.Root() {
		t.Fatalf("the true ledger: %v", err)
	}

	const depositsTable = 5
	for number := range uint64(200_000) {
		key := binary.BigEndian.AppendUint64([]byte{depositsTable}, number)
		sent.Write(wire.AppendBytes(wire.AppendBytes(nil, key), []byte{1}))
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err := ReadLedgerWithRoot(bytes.NewReader(sent.Bytes()), g, 1, state.Root())
	runtime.ReadMemStats(&after)
	if err == nil {
		t.Error("a false ledger was taken")
	}
	if factor := int(after.TotalAlloc-before.TotalAlloc) / sent.Len(); factor > 6 {
		t.Errorf("refusing it took %d times its size in memory", factor)
	}
}
