package hlapi

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/store/history"
)

func TestAJoinedFillHasTheBuildersFeesOfAllItsParts(t *testing.T) {
	var part history.Fill
	part.Price, part.Size, part.Fee, part.BuilderFee = 100_000, 1, 50, 20
	joined := newChain(t).serve().server.describeGroup(&fillGroup{part, part, part})
	require.Equal(t, []dollars{150, 60}, []dollars{joined.Fee, joined.BuilderFee})
}
