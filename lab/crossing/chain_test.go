package crossing

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/bridge/evm"
	"github.com/halyard-exchange/halyard/internal/devnet/anvil"
)

// The programs take this for granted, and lock the contract if it is not so.
func TestTheLocalChainHasOneStateForEachBlock(t *testing.T) {
	const readers, rounds = 2, 40
	r := newRig(t, plan{validators: 1, custodians: 1, threshold: 1, dispute: time.Minute, blockClock: time.Second})
	var balances sync.Map // of the contract, by the block's hash
	var reading sync.WaitGroup
	defer reading.Wait()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	read := func() {
		v, err := r.contract.View(ctx, evm.Latest)
		if err != nil {
			return // its block has been undone
		}
		if first, _ := balances.LoadOrStore(v.Block.Hash.String(), v.Balance); first != v.Balance {
			t.Errorf("after block %v the contract holds both %v and %v", v.Block.Hash, first, v.Balance)
		}
	}
	for range readers {
		reading.Go(func() {
			for ctx.Err() == nil {
				read()
			}
		})
	}
	mint := anvil.Mint(r.token, r.contract.Address, 1)
	mint.From, mint.Gas = new(r.wallet.Key.Address()), "0x40000"
	r.mining.Lock()
	defer r.mining.Unlock()
	for round := range rounds {
		must(t, r.chain.Node.Do(ctx, nil, "eth_sendTransaction", mint))
		must(t, r.chain.Node.Do(ctx, nil, "evm_mine"))
		read()
		if round%2 == 0 {
			must(t, r.chain.Node.Do(ctx, nil, "anvil_reorg", 1, []any{}))
		}
	}
	if got := r.view().Balance; got != rounds/2 {
		t.Errorf("the contract holds %v", got)
	}
}
