package client

import (
	"testing"

	"github.com/halyard-exchange/halyard/protocol/block"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// The order takes 1 lot, rests, and is met for 2 in the same block and for 4 in the next. Then the book is reset.
func TestAResetDoesNotPassOffAPartialFillAsNone(t *testing.T) {
	hideFills := func(update *pb.SessionUpdate) { update.Blocks[0].Fills = nil }
	for want, tamper := range map[unit.Lots]func(*pb.SessionUpdate){7: nil, 1: hideFills} {
		chain := ordinaryChain()
		order := send(t, connectTo(t, patient, &validator{chain: chain, tamperUpdate: tamper}), Place(bid))
		own, other := block.Party{Account: trader, Order: order.ID}, block.Party{Account: low, Order: order.ID}
		chain.commit(contents{
			fills:      []block.Fill{{Size: 1, Maker: other, Taker: own}, {Size: 2, Maker: own, Taker: other}},
			statements: among(order.opening(block.Outcome{Status: block.Resting, Filled: 1})),
		})
		chain.commit(contents{fills: []block.Fill{{Size: 4, Maker: own, Taker: other}}})
		chain.commit(contents{reset: true})
		if r, err := order.Wait(deadline(t)); err != nil || r.Filled != want || !r.MayHaveFilledMore {
			t.Errorf("got %+v, %v; want at least %d filled", r, err, want)
		}
	}
}
