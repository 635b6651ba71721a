package client

import (
	"testing"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/refusal"
)

// One block can arm a stop, fire it and drop it.
func TestFirstIsHowItsBlockLeftTheOrder(t *testing.T) {
	for _, last := range []block.Outcome{
		{Status: block.Armed},
		{Status: block.Filled, Filled: 1},
		{Status: block.Dropped, Reason: refusal.NoLiquidity},
	} {
		chain := ordinaryChain()
		order := send(t, connectTo(t, patient, &validator{chain: chain}), Place(bid))
		last.ID = order.ID
		chain.commit(contents{statements: among(order.opening(block.Outcome{Status: block.Waiting}), last)})
		chain.commit(contents{reset: true})
		expect(t, order.First, ending{height: 2, status: last.Status, reason: last.Reason})
	}
}
