package main

import (
	"fmt"
	"log"
	"path/filepath"
	"syscall"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"

	"github.com/halyard-exchange/halyard/internal/consensus/signrecord"
	"github.com/halyard-exchange/halyard/lab/upgrade/answers"
)

// A lock is a block that validators have precommitted.
type lock struct {
	height int64
	hash   string
}

func (n *network) lockOf(v *node) lock {
	vote := must(signrecord.Read(filepath.Join(v.home, signrecord.FileName), n.genesis.ChainID)).Record().Lock
	if vote == nil {
		return lock{}
	}
	return lock{vote.Height, string(vote.BlockID.Hash)}
}

// newestLock also says how many validators hold it.
func (n *network) newestLock() (newest lock, holders int64) {
	for _, v := range n.validators {
		if l := n.lockOf(v); l.height > newest.height {
			newest, holders = l, 1
		} else if l == newest {
			holders++
		}
	}
	return newest, holders
}

// freezeWhileLocked freezes the validators at a moment when too few are locked on a block to decide it,
// and too many for any other to be decided.
func (n *network) freezeWhileLocked(running []*node) {
	await("a block that is locked and not decided", func() error {
		last, _ := n.newestLock()
		for deadline := time.Now().Add(time.Second); time.Now().Before(deadline); time.Sleep(100 * time.Microsecond) {
			if l, _ := n.newestLock(); l != last {
				break
			}
		}
		signalAll(syscall.SIGSTOP, running...)
		// Let one run at a time. Those that have the prevotes waiting in their sockets will lock too.
		var holders int64
		for _, v := range running {
			time.Sleep(10 * time.Millisecond)
			if _, holders = n.newestLock(); holders >= n.genesis.Validators.OneHonest() {
				break
			}
			signalAll(syscall.SIGCONT, v)
			time.Sleep(20 * time.Millisecond)
			signalAll(syscall.SIGSTOP, v)
		}
		if holders >= n.genesis.Validators.OneHonest() && holders < n.genesis.Validators.Quorum() {
			return nil
		}
		signalAll(syscall.SIGCONT, running...)
		return fmt.Errorf("%d validators were locked", holders)
	})
}

// checkDecided requires that the chain has the locked block, and that this is not an empty one.
func (n *network) checkDecided(l lock) {
	var response struct {
		Block struct{ Proof struct{ SignedHeader []byte } }
		Txs   [][]byte
	}
	request := fmt.Sprintf(`{"height":%d,"withTxs":true,"format":"FORMAT_PROVED"}`, l.height)
	check(answers.Call(n.validators[0].api, "GetBlock", request, &response))
	var signed cmtproto.SignedHeader
	check(signed.Unmarshal(response.Block.Proof.SignedHeader))
	if hash := signed.GetCommit().GetBlockID().Hash; string(hash) != l.hash || len(response.Txs) == 0 {
		log.Panicf("block %d has the hash %x and %d transactions, but validators were locked on %x", l.height, hash, len(response.Txs), l.hash)
	}
}
