package history_test

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/internal/testkit/solo"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestAnOrderIsFoundThatWasCancelledLongBeforeItsID(t *testing.T) {
	chain := solo.New(t, testkit.Genesis(1, 1, "ana"))
	index := chain.OpenHistory()
	var indexing sync.WaitGroup
	indexing.Go(func() { _ = index.Run(t.Context()) })
	t.Cleanup(indexing.Wait)
	now := unit.ID(chain.Commit().Header.Time)
	id := now + unit.ID(14*unit.Second)
	chain.Commit(testkit.Sign(testkit.Key("ana"), now, envelope.Action{Kind: envelope.Cancel, Target: id}))
	require.Eventually(t, func() bool { // The index follows the chain by itself.
		order, found, _ := index.Order(t.Context(), testkit.Address("ana"), id)
		return found && order.Status == block.Cancelled
	}, 20*time.Second, 10*time.Millisecond)
}
