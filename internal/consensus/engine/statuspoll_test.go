package engine

import (
	"bytes"
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/halyard-exchange/halyard/internal/consensus/signguard"
	"github.com/halyard-exchange/halyard/internal/consensus/signrecord"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

func TestOnlyAPeersOwnVotesShowItsHeight(t *testing.T) {
	addresses := []types.Address{{0}, {1}, {2}, {3}}
	voteOf := func(v int) p2p.Envelope {
		vote := &cmtproto.Vote{Type: cmtproto.PrevoteType, Height: 9, ValidatorAddress: addresses[v]}
		return p2p.Envelope{Message: &cmtcons.Vote{Vote: vote}}
	}
	const liar, relay = 1, 2
	proposal := &cmtcons.Proposal{Proposal: cmtproto.Proposal{Height: 9}}
	for name, c := range map[string]struct {
		carried p2p.Envelope
		counts  bool
	}{
		"its own vote":           {voteOf(relay), true},
		"another's vote":         {voteOf(liar), false},
		"a block part":           {p2p.Envelope{Message: &cmtcons.BlockPart{Height: 9}}, false},
		"another's proposal":     {p2p.Envelope{Message: proposal}, false},
		"a message with no vote": {p2p.Envelope{Message: &cmtcons.Vote{}}, false},
	} {
		seen := newSeenVotes(addresses, testConfig("", 0, make([]string, 4)).peerPowers(0))
		proposer := func(position) int { return liar }
		seen.note(liar, voteOf(liar), proposer)
		seen.note(relay, c.carried, proposer)
		if seen.overtaken(8) != c.counts || seen.overtaken(9) {
			t.Errorf("after %s, overtaken(8) = %v and overtaken(9) = %v", name, seen.overtaken(8), seen.overtaken(9))
		}
	}
}

func TestAPeerThatTheChainNeedsIsNotSkippedForSittingOut(t *testing.T) {
	const height, restarted, other = 20, 1, 2
	poll := newStatusPoll(testConfig("", 0, make([]string, 4)), 0, 9, signrecord.Record{}, pollNeeds{})
	for peer := 1; peer < 4; peer++ {
		poll.guard.Hear(peer, signguard.Answer{})
	}
	poll.guard.Review(time.Now()) // which leaves this validator in no doubt about that height
	poll.admit(restarted, &question{SignsFrom: height + 1})

	poll.reachable = func(int) bool { return true }
	if !poll.sitsOut(restarted, height) {
		t.Error("it is waited for, though the other three can decide without it")
	}
	poll.reachable = func(v int) bool { return v != other }
	if poll.sitsOut(restarted, height) {
		t.Error("it is skipped, though with another down there is no quorum without it")
	}
}

func FuzzMessages(f *testing.F) {
	cfg := testConfig("", 0, make([]string, 4))
	hash := bytes.Repeat([]byte{'a'}, 32)
	vote := &cmtproto.Vote{
		Type: cmtproto.PrecommitType, Height: 10, Round: 1, Timestamp: time.Unix(1_700_000_000, 0),
		BlockID: cmtproto.BlockID{Hash: hash, PartSetHeader: cmtproto.PartSetHeader{Total: 1, Hash: hash}},
	}
	signed := types.VoteSignBytes(cfg.ChainID, vote)
	vote.Signature = ed25519.Sign(cfg.Key, signed)
	f.Add((&answer{Open: 10, Votes: []*cmtproto.Vote{vote}, Proposal: &cmtproto.Proposal{Height: 10}}).Append(nil))
	f.Add((&sentBlock{Commit: &cmtproto.Commit{Height: 1}, Block: []byte("block")}).Append(nil))
	f.Fuzz(func(t *testing.T, b []byte) {
		if a, err := wire.Decode[answer](b); err == nil {
			guard := newStatusPoll(cfg, 0, 9, signrecord.Record{}, pollNeeds{}).guard
			guard.Hear(1, a.forGuard())
			for _, believed := range guard.HandedBack() {
				if !bytes.Equal(types.VoteSignBytes(cfg.ChainID, &believed), signed) {
					t.Errorf("believed a forged vote: %v", believed)
				}
			}
		}
		_, _ = wire.Decode[question](b)
		_, _ = wire.Decode[sentBlock](b)
	})
}

func TestARestartWaitsAMomentForThePeerThatKeptItsDisk(t *testing.T) {
	needs := pollNeeds{seen: newSeenVotes(nil, signguard.PeerPowers{}), reachable: func(int) bool { return true }}
	poll := newStatusPoll(testConfig("", 0, make([]string, 4)), 0, 2, signrecord.Record{}, needs)
	poll.began = time.Now().Add(time.Hour) // so that the moment does not pass, however slow the machine
	for _, wiped := range []int{1, 2} {
		poll.peers[wiped].owed = 1
		poll.hear(wiped, &answer{})
	}
	poll.review()
	if poll.guard.MayVote(5) {
		t.Error("it took the word of two peers with empty disks for how far the chain had come")
	}
	poll.began = time.Now().Add(-signguard.StragglerWait)
	poll.review()
	if !poll.guard.MayVote(5) {
		t.Error("it goes on waiting for a peer that may be down")
	}
}
