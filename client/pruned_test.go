package client

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/protocol/block"
)

// pruned is a validator that has nothing of the blocks from 2 up to keptFrom.
func pruned(chain *chain, keptFrom uint64) *validator {
	return &validator{chain: chain, keptFrom: keptFrom, tamper: forgetting(2, keptFrom)}
}

func TestASessionGoesOnPastPrunedBlocks(t *testing.T) {
	chain := ordinaryChain()
	c := connectTo(t, patient, pruned(chain, 4), pruned(chain, 4))
	missed, heard := send(t, c, Transfer(low, 1)), send(t, c, Transfer(low, 2))
	chain.commit(contents{statements: among(missed.opening(block.Outcome{Status: block.Done}))})
	chain.commit(contents{})
	chain.commit(contents{})
	chain.commit(contents{ahead: time.Minute, statements: among(heard.opening(block.Outcome{Status: block.Done}))})

	expect(t, heard.Wait, ending{height: 5, status: block.Done})
	if r, err := missed.Wait(deadline(t)); !errors.Is(err, ErrNoOutcome) {
		t.Errorf("a transfer that was done in a pruned block: %+v, %v", r, err)
	}
}

func TestAStreamSaysWhenItsNextBlockIsPruned(t *testing.T) {
	chain, _ := tradingChain()
	_, err := collect(t, 2, connectTo(t, patient, pruned(chain, 5), pruned(chain, 4)).Fills(deadline(t), mine))
	if gone, ok := errors.AsType[*NotKeptError](err); !ok || gone.KeptFrom != 4 {
		t.Errorf("got %v", err)
	}
}

// The three honest validators are down for a while. That may cost time, but not an outcome.
func TestOneLiarOfFourCannotHaveOutcomesMarkedLostWhileTheOthersAreDown(t *testing.T) {
	chain := ordinaryChain()
	var areBack atomic.Bool
	down := func(context.Context, *showing) error {
		if areBack.Load() {
			return nil
		}
		return errors.New("down")
	}
	liar := &validator{chain: chain, tamper: forgetting(2, 1000)}
	c := connectTo(t, patient, liar, &validator{chain: chain, tamper: down}, &validator{chain: chain, tamper: down}, &validator{chain: chain, tamper: down})
	payment := send(t, c, Transfer(low, 1))
	chain.commit(contents{statements: among(payment.opening(block.Outcome{Status: block.Done}))})
	chain.commit(contents{ahead: time.Minute})
	for ctx := deadline(t); liar.sessions.Load() <= 2*roundsBeforeLost && ctx.Err() == nil; {
		time.Sleep(time.Millisecond)
	}
	areBack.Store(true)
	expect(t, payment.Wait, ending{height: 2, status: block.Done})
}
