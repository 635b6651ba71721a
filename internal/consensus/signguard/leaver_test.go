package signguard

import (
	"testing"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/stretchr/testify/require"
)

// All have rebooted while they were locked on a handover. The opening block is then for the next validators to decide.
func TestAGoAheadLastsBeyondAHandover(t *testing.T) {
	g := restarting(4)
	g.EndAt(10)
	for peer := 1; peer < 4; peer++ {
		g.Hear(peer, Answer{Open: 10, SignsFrom: unknown, Disk: Doubted, Lock: voteBy(peer, cmtproto.PrecommitType, 0, 'a')})
		g.ProveLock(peer)
	}
	certify(t, g, 1, 2)
	require.False(t, g.SittingOut(), "it does not sign the handover")

	cfg := g.cfg
	cfg.Record = g.Learnt()
	next := New(cfg, 11, epoch)
	next.Succeed(g)
	require.True(t, next.HasGoAhead())
}
