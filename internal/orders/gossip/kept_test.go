package gossip

import (
	"slices"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/core/lane/lanetest"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// One bad signature would void the validator's batch at every peer.
func TestAKeptForgeryNeverEntersTheLane(t *testing.T) {
	t.Parallel()
	const inSignature = 60
	net := newNetwork(t, 2, nil)
	g := net.nodes[0]
	nonce := unit.ID(unit.TimeOf(time.Now()))
	good := lanetest.Cancels(nonce, 1)
	raw := slices.Clone(lanetest.Cancels(nonce+1, 1).Raw)
	raw[inSignature] ^= 1
	forged, err := envelope.Decode(raw)
	if err != nil {
		t.Fatal(err)
	}

	// The other lane shows both to this validator, and then blocks pass without them.
	g.write(func(now unit.Time) { g.queue.Heard(1, now, []*envelope.Envelope{forged, good}, now) })
	for _, e := range []*envelope.Envelope{forged, good} {
		if kept, _ := g.Keep(e); !kept {
			t.Fatal("a copy was not kept")
		}
	}
	g.Took(unit.TimeOf(time.Now().Add(time.Second)), nil, nil, nil)
	net.choose(1, good.Nonce)
}
