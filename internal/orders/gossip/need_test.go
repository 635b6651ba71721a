package gossip

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/testkit/bubble"
)

func TestAValidatorLagsOnlyInMoreLanesThanLiarsHave(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		everyone := []int{0, 1, 2, 3, 4, 5, 6}
		net := runLate(t, nil, map[int][]int{0: everyone, 1: {5, 6}}, func(*Config) {})
		net.trade(time.Second)
		require.False(t, net.nodes[0].IsHeldUp())
		net.trade(lateBy)
		require.True(t, net.nodes[0].IsHeldUp())
		require.True(t, net.nodes[0].Lags())
		require.False(t, net.nodes[1].Lags())
		require.False(t, net.nodes[2].Lags())
	})
}
