package bridge

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/bridge/contract"
	"github.com/halyard-exchange/halyard/protocol/timeline"
)

// Bug 4283. Each try costs the custodians gas.
func TestAReturnToAnEmptyAccountIsTriedOnceForEachRollback(t *testing.T) {
	var tries returnTries
	var orphan, refusedAgain contract.Payment
	orphan.Number, refusedAgain.Number = 1, 2
	require.False(t, tries.isFirst(timeline.ID{}, orphan))
	require.True(t, tries.isFirst(timeline.ID{1}, orphan))
	require.False(t, tries.isFirst(timeline.ID{1}, refusedAgain))
	require.True(t, tries.isFirst(timeline.ID{1}, orphan), "its claim may have been lost")
	require.True(t, tries.isFirst(timeline.ID{2}, refusedAgain))
}
