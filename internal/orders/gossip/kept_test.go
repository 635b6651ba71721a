package gossip

import (
	"slices"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/core/lane/lanetest"
	"github.com/halyard-exchange/halyard/internal/orders/admission"
	"github.com/halyard-exchange/halyard/protocol/block"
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

	// While blocks are cancel-only, cancels are kept until their orders appear.
	g.write(func(now unit.Time) {
		g.terms.CancelOnly = true
		g.updateTerms()
		g.queue.Adopt(admission.NewBook(), now+10*unit.Second, now)
	})
	for _, e := range []*envelope.Envelope{forged, good} {
		lane := g.Lane()
		lane.Lock()
		kept, _ := lane.Keep(e, false)
		lane.Unlock()
		if !kept {
			t.Fatal("a cancel of an unseen order was not kept")
		}
	}
	g.write(func(unit.Time) {
		for _, e := range []*envelope.Envelope{forged, good} {
			resting := []block.Outcome{{ID: e.Actions[0].Target, Status: block.Resting}}
			g.queue.Followed([]block.Statement{{Account: e.Account, Outcomes: resting}}, nil)
		}
	})
	net.choose(1, good.Nonce)
}
