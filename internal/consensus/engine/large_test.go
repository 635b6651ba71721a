package engine

import (
	"bytes"
	"crypto/ed25519"
	"os"
	"sync/atomic"
	"testing"

	"github.com/cometbft/cometbft/consensus"
	cmted25519 "github.com/cometbft/cometbft/crypto/ed25519"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
)

// partsInLog counts the parts that are in the file of a validator's log.
func (w *network) partsInLog(v int, height int64) (parts uint32) {
	log, err := os.ReadFile(w.logPath(v))
	if err != nil {
		w.t.Error(err)
	}
	for decoder := consensus.NewWALDecoder(bytes.NewReader(log)); ; {
		entry, err := decoder.Decode()
		if err != nil {
			return parts
		}
		if encoded, _ := consensus.WALToProto(entry.Msg); encoded.GetMsgInfo() != nil && encoded.GetMsgInfo().Msg.GetBlockPart().GetHeight() == height {
			parts++
		}
	}
}

// Nobody hears a precommit of the height, so the block stays undecided until all have restarted.
func TestALargeBlockIsLoggedBeforeItsPrecommitAndStoredBehindIt(t *testing.T) {
	const height, parts = 4, 13
	w := sketchedNetwork(t, make([]byte, (parts-1)*types.BlockPartSizeBytes))
	var precommits atomic.Int32
	for v := range w.configs {
		w.sift(v, func(vote *cmtproto.Vote) bool {
			isPrecommit := vote.Height == height && vote.Type == cmtproto.PrecommitType
			if !isPrecommit || len(vote.BlockID.Hash) == 0 {
				return isPrecommit
			}
			for signer := range w.configs {
				if bytes.Equal(vote.ValidatorAddress, cmted25519.PubKey(testKey(signer).Public().(ed25519.PublicKey)).Address()) && w.partsInLog(signer, height) < parts {
					t.Errorf("validator %d precommitted a block that its log lacked", signer)
				}
			}
			precommits.Add(1)
			return true
		})
	}
	w.start(w.all()...)
	await(t, "a quorum to have stored the parts of the block that they precommitted", func() bool {
		stored := 0
		for _, e := range w.engines {
			if e.stores.Blocks.LoadBlockPart(height, parts-1) != nil {
				stored++
			}
		}
		return stored >= 3 && precommits.Load() >= 3
	})
	for v, e := range w.engines {
		if _, err := e.Block(height); err == nil {
			t.Errorf("validator %d serves a block that is not decided", v)
		}
		e.Stop()
	}
	for v := range w.configs {
		w.configs[v].Tap = nil
	}
	w.start(w.all()...)
	w.reach(height+2, w.all()...)
	for v, e := range w.engines {
		for h := 1; h <= height+1; h++ {
			stored, err := e.Block(uint64(h))
			w.check(err)
			if applied, _ := w.apps[v].block(h); !bytes.Equal(bytes.Join(stored.Txs, nil), bytes.Join(applied.Txs, nil)) {
				t.Errorf("validator %d has stored another block %d than it applied", v, h)
			}
		}
	}
}
