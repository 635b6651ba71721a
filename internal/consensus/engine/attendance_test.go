package engine

import (
	"bytes"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	cmted25519 "github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/halyard-exchange/halyard/internal/consensus/signguard"
)

func TestOnlyPeersThatHaveLongNotVotedAreSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const height = 100
		e, keys := &Engine{cfg: Config{ChainID: "test"}}, make([]cmted25519.PrivKey, 8)
		for i := range keys {
			keys[i] = cmted25519.GenPrivKeyFromSecret([]byte{byte(i)})
			e.cfg.Validators = append(e.cfg.Validators, Validator{PubKey: keys[i].PubKey().Bytes()})
			e.addresses = append(e.addresses, keys[i].PubKey().Address())
		}
		e.seen = newSeenVotes(e.addresses, signguard.PeerPowers{})
		e.seen.first, e.seen.height, e.seen.sent.backedHeight = 1, height, height-1
		send := func(peer int, height int64, signer int) {
			hash := bytes.Repeat([]byte{1}, 32)
			vote := &cmtproto.Vote{
				Type: cmtproto.PrevoteType, Height: height, ValidatorAddress: e.addresses[peer], ValidatorIndex: int32(peer),
				BlockID: cmtproto.BlockID{Hash: hash, PartSetHeader: cmtproto.PartSetHeader{Total: 1, Hash: hash}},
			}
			vote.Signature, _ = keys[signer].Sign(types.VoteSignBytes("test", vote))
			e.seen.note(peer, p2p.Envelope{Message: &cmtcons.Vote{Vote: vote}}, nil)
		}
		send(1, height-1, 1) // long ago, as all are in a halt
		send(3, height-10, 3)
		send(4, 1<<40, 4) // One vote for a far height does not last.
		time.Sleep(time.Hour)
		send(2, height-10, 2) // It trails, but still votes.
		send(6, height-50, 6) // far too late to be of use
		send(7, height, 6)    // not signed by its sender
		if got := e.Silent(); !slices.Equal(got, []int{3, 4, 5, 6, 7}) {
			t.Errorf("%v are silent", got)
		}
		e.seen.sent.backedHeight = height - 5
		if got := e.Silent(); got != nil {
			t.Errorf("a validator that does not vote itself calls %v silent", got)
		}
	})
}
