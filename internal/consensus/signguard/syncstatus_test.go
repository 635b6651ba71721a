package signguard

import (
	"testing"
	"time"
)

func TestBeingCurrentNeedsRecentEvidence(t *testing.T) {
	s := NewSyncStatus(equalPowers(60), 9)
	now := epoch
	answer := func(peers int, height int64, asked time.Time) {
		clear(s.peers)
		for v := 1; v <= peers; v++ {
			s.Hear(v, PeerStatus{Asked: asked, Height: height})
		}
		s.Review(now)
	}
	expect := func(when string, want bool) {
		t.Helper()
		if s.Current(now) != want {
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
		answer(20, 9, now)
	}
	expect("halted, in touch with a third that liars cannot make up", true)
	answer(20, 1<<40, now)
	expect("after claims of a great height, with no commit", true)
	now = now.Add(currentFor)
	answer(19, 9, now)
	expect("cut off with less than a third", false)

	paused := now
	now = now.Add(time.Minute)
	answer(59, 9, paused)
	s.Apply(10, paused, now)
	expect("on reading what piled up during a pause", false)
	s.Apply(11, now, now)
	expect("with a block voted just now", true)
	s.Prove(11 + farLag + 1)
	answer(59, 11, now)
	expect("with proof of later blocks, whatever peers say", false)
}

func TestABlockIsGoneOnlyOnEveryPeersFreshWord(t *testing.T) {
	s := NewSyncStatus(equalPowers(4), 2)
	pruned := PeerStatus{Asked: epoch, Base: 50, Height: 114}
	s.Hear(1, pruned)
	s.Hear(2, pruned)
	if s.Gone(3, nobody, epoch) {
		t.Error("it is gone, though one peer has not answered")
	}
	s.Hear(3, PeerStatus{Asked: epoch, Base: 1, Height: 2})
	if !s.Gone(3, nobody, epoch) || s.Gone(2, nobody, epoch) || s.Gone(3, nobody, epoch.Add(freshFor)) {
		t.Error("it is not gone, or one that a peer holds is, or old answers count")
	}
}

func nobody(int) bool { return false }

func TestARetiredPeerNeedNotSayThatABlockIsGone(t *testing.T) {
	s := NewSyncStatus(equalPowers(4), 2)
	hasRetired := func(peer int) bool { return peer == 3 }
	pruned := PeerStatus{Asked: epoch, Base: 50, Height: 114}
	s.Hear(1, pruned)
	if s.Gone(3, hasRetired, epoch) {
		t.Error("it is gone, though a sitting peer has not answered")
	}
	s.Hear(2, pruned)
	if !s.Gone(3, hasRetired, epoch) {
		t.Error("the retired peer is waited for")
	}
	s.Hear(3, PeerStatus{Asked: epoch, Base: 1, Height: 20})
	if s.Gone(3, hasRetired, epoch) {
		t.Error("it is gone, though the retired peer holds it")
	}
}

// Bug 4244.
func TestVotesFromTheFutureCostAValidatorNoTurn(t *testing.T) {
	s, now := NewSyncStatus(equalPowers(4), 9), epoch
	if s.Apply(10, now.Add(-time.Minute), now); s.KeepsUp(now) {
		t.Error("it keeps up by an old block")
	}
	if s.Apply(11, now.Add(7*time.Second), now); !s.KeepsUp(now) || s.InTouch(now) || s.KeepsUp(now.Add(currentFor)) {
		t.Error("votes from the future count for its answers, not for its turns, or for ever")
	}
	if s.Prove(20); s.KeepsUp(now) {
		t.Error("it keeps up though later blocks are proven")
	}
}
