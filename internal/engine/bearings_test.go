package engine

import (
	"testing"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"

	"github.com/halyard-exchange/halyard/protocol/wire"
)

func TestBeingCurrentNeedsRecentEvidence(t *testing.T) {
	b := bearings{council: testFence(60).council, proven: 9, applied: 9, peers: make([]bearing, 60)}
	now := epoch
	answer := func(peers int, height int64, asked time.Time) {
		clear(b.peers)
		for v := 1; v <= peers; v++ {
			b.peers[v] = bearing{asked: asked, height: height}
		}
		b.review(now)
	}
	expect := func(when string, want bool) {
		t.Helper()
		if b.current(now) != want {
			t.Errorf("%s: current = %v", when, !want)
		}
	}
	expect("at the start", false)
	answer(39, 9, now)
	expect("with less than a quorum level, as liars might claim", false)
	answer(40, 9, now)
	expect("with a quorum level", true)

	for range 10 {
		now = now.Add(currentFor / 2)
		answer(19, 9, now)
	}
	expect("halted, in touch with a third", true)
	answer(19, 1<<40, now)
	expect("after claims of a great height, with no commit", true)
	now = now.Add(currentFor)
	answer(18, 9, now)
	expect("cut off with less than a third", false)

	paused := now
	now = now.Add(time.Minute)
	answer(59, 9, paused)
	b.apply(10, paused, now)
	expect("on reading what piled up during a pause", false)
	b.apply(11, now, now)
	expect("with a block voted just now", true)
	b.proven = 11 + farLag + 1
	answer(59, 11, now)
	expect("with proof of later blocks, whatever peers say", false)
}

func FuzzMessages(f *testing.F) {
	vote := voteBy(0, cmtproto.PrecommitType, 1, 'a')
	f.Add((&answer{Open: 10, Votes: []*cmtproto.Vote{vote}, Proposal: &cmtproto.Proposal{Height: 10}}).Append(nil))
	f.Add((&sentBlock{Commit: &cmtproto.Commit{Height: 1}, Block: []byte("block")}).Append(nil))
	f.Fuzz(func(t *testing.T, b []byte) {
		if a, err := wire.Decode[answer](b); err == nil {
			fence := testFence(4)
			fence.hear(1, a)
			if lock := fence.past.lock; lock != nil && lock.Round != vote.Round {
				t.Errorf("believed a forged vote: %v", lock)
			}
		}
		_, _ = wire.Decode[question](b)
		_, _ = wire.Decode[sentBlock](b)
	})
}
