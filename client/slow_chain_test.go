package client

import (
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/protocol/envelope"
)

// One slow block would otherwise have every client of the network reconnect at once, and again after each Patience.
func TestAClientStaysWithItsValidatorWhileTheWholeChainIsSlow(t *testing.T) {
	const patience = time.Second
	chain := ordinaryChain()
	chain.commit(contents{empty: true})
	validators := []*validator{{chain: chain}, {chain: chain}, {chain: chain}}
	c := connectTo(t, patience, validators...)
	ctx := deadline(t)
	if _, err := c.Send(ctx, envelope.Action{Kind: envelope.CancelAll}); err != nil {
		t.Fatal(err)
	}
	for i, v := range validators { // The cancel still goes to another validator after each Patience.
		select {
		case <-v.received:
		case <-ctx.Done():
			t.Fatalf("validator %d never got the cancel", i)
		}
	}
	if others := validators[1].sessions.Load() + validators[2].sessions.Load(); others != 0 || c.preferred.Load() != 0 {
		t.Errorf("the client opened %d sessions elsewhere, and prefers validator %d", others, c.preferred.Load())
	}
}
