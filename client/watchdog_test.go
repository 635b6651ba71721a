package client

import (
	"context"
	"iter"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestAFeedLeavesAValidatorThatGaveAFalseHeightAndFellSilent(t *testing.T) {
	chain := ordinaryChain()
	c := connectTo(t, 5*hasty, &validator{chain: chain}, &validator{chain: chain})
	read := func(ctx context.Context, conn *Conn) iter.Seq2[unit.Height, error] {
		return func(yield func(unit.Height, error) bool) {
			if yield(map[*Conn]unit.Height{c.conns[0]: 1_000_000, c.conns[1]: 1}[conn], nil) {
				<-ctx.Done()
				yield(0, ctx.Err())
			}
		}
	}
	feed := presentFollower[unit.Height]{client: c, read: read, heightOf: func(h unit.Height) unit.Height { return h }}
	for height, err := range feed.all(deadline(t)) {
		if err != nil {
			t.Fatalf("the honest validator was never heard: %v", err)
		}
		if height == 1 {
			break
		}
	}
}

func TestABlockThatTakesFarLongerThanThePatienceArrives(t *testing.T) {
	t.Parallel()
	chain := ordinaryChain()
	slowLink := func(ctx context.Context, _ *showing) error {
		select {
		case <-time.After(25 * hasty):
		case <-ctx.Done():
		}
		return ctx.Err()
	}
	chain.commit(contents{fills: []block.Fill{trade(low, high, 1)}})
	c := connectTo(t, hasty, &validator{chain: chain, tamper: slowLink}, &validator{chain: chain, tamper: slowLink})
	for b, err := range c.Fills(deadline(t), Subscription{From: Cursor{Height: 2}}) {
		if err != nil || len(b.Fills) != 1 {
			t.Errorf("got %v, %v", b, err)
		}
		break
	}
}
