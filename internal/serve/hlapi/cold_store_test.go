package hlapi

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/store/coldstore"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestACheckForAReplayReadsTheStoreOnlyInItsTurns(t *testing.T) {
	var wasAllowed []bool
	err := newChain(t).serve().server.askHistory(t.Context(), func(ctx context.Context, _ unit.Height) error {
		err := coldstore.CheckAllowed(ctx)
		wasAllowed = append(wasAllowed, err == nil)
		return err
	})
	require.NoError(t, err)
	require.Equal(t, []bool{false, true}, wasAllowed)
}
