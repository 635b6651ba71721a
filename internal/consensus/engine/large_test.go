package engine

import (
	"bytes"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cometbft/cometbft/consensus"
	cmted25519 "github.com/cometbft/cometbft/crypto/ed25519"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/halyard-exchange/halyard/internal/consensus/engine/comet"
)

// inLog counts the parts and the prevotes that are in the file of a validator's log.
func (w *network) inLog(v int, height int64) (parts, prevotes int) {
	log, err := os.ReadFile(w.logPath(v))
	if err != nil {
		w.t.Error(err)
	}
	for decoder := consensus.NewWALDecoder(bytes.NewReader(log)); ; {
		entry, err := decoder.Decode()
		if err != nil {
			return parts, prevotes
		}
		info, _ := comet.LoggedMessage(entry.Msg)
		if info == nil {
			continue
		}
		if info.Msg.GetBlockPart().GetHeight() == height {
			parts++
		}
		if vote := info.Msg.GetVote().GetVote(); vote.GetHeight() == height && vote.Type == cmtproto.PrevoteType {
			prevotes++
		}
	}
}

// Nobody hears a precommit of the height, so the block stays undecided until all have restarted.
func TestALargeBlockIsLoggedBeforeItsPrecommitAndStoredBehindIt(t *testing.T) {
	const height, parts = 4, 13
	w := sketchedNetwork(t, make([]byte, (parts-1)*types.BlockPartSizeBytes))
	var precommits atomic.Int32
	seats := w.configs[0].Validators
	for v := range w.configs {
		w.configs[v].ProposeTimeout = time.Hour
		w.sift(v, func(vote *cmtproto.Vote) bool {
			if vote.Height != height {
				return false
			}
			if vote.Type == cmtproto.PrevoteType {
				time.Sleep(50 * time.Millisecond) // so that the sync which follows a prevote does not take in the others'
				return false
			}
			if len(vote.BlockID.Hash) == 0 {
				return true
			}
			signer := slices.IndexFunc(seats, func(seat Validator) bool {
				return bytes.Equal(vote.ValidatorAddress, cmted25519.PubKey(seat.PubKey).Address())
			})
			if logged, prevotes := w.inLog(signer, height); logged < parts || prevotes < 3 {
				t.Errorf("validator %d precommitted with %d parts and %d prevotes in its log", signer, logged, prevotes)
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
		w.configs[v].Tap, w.configs[v].ProposeTimeout = nil, 0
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
