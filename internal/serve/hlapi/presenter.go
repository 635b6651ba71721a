package hlapi

import (
	"context"
	"sync/atomic"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/orders/gate"
	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/internal/store/history"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A describer writes Halyard's values in Hyperliquid's forms. It knows only the network's terms, and never waits.
type describer struct {
	genesis *genesis.Genesis // as founded; see terms
	ledger  func() (*ledger.State, unit.Height)
	listing atomic.Pointer[listing]
}

// A presenter works out the answers to queries and the messages of channels, from the node's ledger, book and history.
// It knows nothing of requests, sockets or who is asking.
type presenter struct {
	*describer
	Node     Node
	Archive  *archive.Archive
	History  *history.Index
	rateLeft func(*ledger.State, unit.Address) gate.RateLeft

	times   timeouts
	memo    atomic.Pointer[memo]
	stopped context.Context // ends when the Server does
}
