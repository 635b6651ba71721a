package client

import (
	"sync/atomic"
	"testing"

	"github.com/halyard-exchange/halyard/protocol/block"
)

func TestAClientLeavesASlowValidatorAndSendsNothingTwice(t *testing.T) {
	chain := ordinaryChain()
	const never = 1000
	slow, prompt := &validator{chain: chain, isSlow: true, run: never}, &validator{chain: chain}
	c, _ := connected(t, patient, slow, prompt)
	first := send(t, c, Place(bid))
	chain.commit(contents{statements: among(first.opening(block.Outcome{Status: block.Filled}))})
	expect(t, first.Wait, ending{height: 2, status: block.Filled})
	send(t, c, Place(bid))
	if len(slow.received) != 1 || len(prompt.received) != 1 {
		t.Errorf("the slow validator got %d orders and the other %d, want one each", len(slow.received), len(prompt.received))
	}
}

func TestAClientComesToRestIfAllItsValidatorsAreSlow(t *testing.T) {
	for validators, wantMoves := range map[int]int64{1: 0, 3: 3} {
		chain := ordinaryChain()
		var all []*validator
		for range validators {
			all = append(all, &validator{chain: chain, isSlow: true})
		}
		c := connectTo(t, patient, all...)
		var moves atomic.Int64
		c.config.Trace.Moved = func(int, int, error) { moves.Add(1) }
		for range 10 {
			order := send(t, c, Place(bid))
			b := chain.commit(contents{statements: among(order.opening(block.Outcome{Status: block.Filled}))})
			if result, err := order.Wait(deadline(t)); err != nil || result.Status != block.Filled {
				t.Fatalf("block %d: %v, %v", b.signed.Height, result, err)
			}
		}
		if moves.Load() != wantMoves {
			t.Errorf("%d moves among %d validators, want %d", moves.Load(), validators, wantMoves)
		}
	}
}
