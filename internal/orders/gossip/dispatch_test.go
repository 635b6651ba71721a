package gossip

import (
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/core/lane/lanetest"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// aLaneAmongSixty is a Publisher with nothing around it.
func aLaneAmongSixty(protocol genesis.Protocol, directRate int) *Publisher {
	var keys []ed25519.PrivateKey
	for v := range 60 {
		keys = append(keys, lanetest.Key("validator", v))
	}
	g := lanetest.Genesis(keys)
	g.Upgrade.Founding = protocol
	p := newPublisher(&Config{Genesis: g, Key: keys[0], DirectRate: directRate}, time.Now())
	p.followCharter(charter.Founding(g), 1)
	return p
}

func TestHintsGoOnlyToPeersThatReadThemAndOnlyWithUploadToSpare(t *testing.T) {
	hasHints := func(protocol genesis.Protocol, directRate int) bool {
		p := aLaneAmongSixty(protocol, directRate)
		p.writer.Add(lanetest.Cancels(1, 1))
		d := p.dispatch(p.writer.Seal(unit.TimeOf(time.Now())))[0]
		require.True(t, d.isDirect)
		return len(d.hinted) > 0
	}
	require.True(t, hasHints(genesis.Protocol4, DefaultDirectRate))
	require.False(t, hasHints(genesis.Protocol3, DefaultDirectRate))
	require.False(t, hasHints(genesis.Protocol4, 1))
}
