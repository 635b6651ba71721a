package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestOrdersNeverWaitForTheIndexUntilTheyMightBePruned(t *testing.T) {
	for _, c := range []struct {
		keepOutcomes time.Duration
		keepBlocks   uint64
		most         unit.Height
	}{{time.Hour, 0, 1024}, {time.Minute, 0, 30}, {time.Hour, 64, 8}} {
		cfg := Config{Genesis: testkit.Genesis(4, 1)}
		cfg.Settings.KeepOutcomes.Duration, cfg.Settings.KeepBlocks = c.keepOutcomes, c.keepBlocks
		require.Equal(t, c.most, cfg.mostUnindexed(), "with %+v", c)
	}
}
