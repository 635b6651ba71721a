package engine

// This file tells who votes, for validators' pay and for their operators. Consensus does not depend on it.

import "time"

// silentAfter is how long a peer may send no vote for a block before it counts as not voting. A slow link does not take so long.
const silentAfter = 5 * time.Second

// Silent lists in order the peers that have stopped voting. It is empty unless this validator votes, and so could tell.
func (e *Engine) Silent() []int { return e.seen.silent(e.self) }

func (s *seenVotes) silent(self int) (peers []int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.couldHear(s.height) {
		return nil
	}
	for peer, highest := range s.highest {
		keepsUp := max(s.height-highest.backedHeight, highest.backedHeight-s.height) <= muteHeights
		if peer != self && !keepsUp && time.Since(highest.backedAt) >= silentAfter {
			peers = append(peers, peer)
		}
	}
	return peers
}

// missedVote reports whether this validator has cast no vote for a block at a height.
func (e *Engine) missedVote(height int64) bool {
	e.seen.mu.Lock()
	defer e.seen.mu.Unlock()
	return e.seen.sent.backedHeight < height
}
