package gossip

import (
	"bytes"
	"testing"

	"github.com/halyard-exchange/halyard/internal/consensus/conduct"
	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/core/lane/lanetest"
	"github.com/halyard-exchange/halyard/internal/mesh/meshtest"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/envelope"
)

func TestABatchOfACharterToComeProvesNoLie(t *testing.T) {
	t.Parallel()
	lies := make(chan conduct.Lie, 16)
	net := newNetwork(t, 4, func(cfg *Config) {
		if cfg.Self == 0 {
			cfg.Caught = func(lie conduct.Lie) { lies <- lie }
		}
	})
	void := func(origin int, n charter.Number) *lane.Batch {
		net.nodes[origin].stop()
		cfg := net.nodes[origin].cfg
		contents := &lane.Contents{Charter: n, Envelopes: []*envelope.Envelope{lanetest.Tampered(11)}}
		return lane.Seal(lanetest.ChainID, cfg.Key, lane.Header{Origin: cfg.Self, Incarnation: 1, Number: 1}, contents)
	}
	early, current := void(2, charter.OfUpgrade+1), void(3, charter.OfUpgrade)
	net.hand(early, 0)
	meshtest.Eventually(t, "the early batch is judged", func() bool { return net.nodes[0].Stats().Void > 0 })
	net.hand(current, 0)
	if lie := <-lies; !bytes.Equal(lie.Proof[0], current.Raw) {
		t.Errorf("validator %d is accused", lie.Validator)
	}
}
