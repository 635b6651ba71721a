package witness

// This file says which cut a proposer takes. A round has one cut, so the cut changes as rounds fail: whatever made one
// fail must not make every later one fail.

import (
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/orders/voter"
	"github.com/halyard-exchange/halyard/protocol/block"
)

const (
	// maxShrink bounds how often empty blocks halve the size of a cut.
	maxShrink = 4

	// In a stall of at least longStall, every emptyBlocksPerRenewal-th block is given a cut that reads nothing.
	longStall             = 5 * time.Second
	emptyBlocksPerRenewal = maxShrink + 2

	// After doubtVotersAfter failed turns, a cut no longer counts on those who have voted lately to save its batches.
	// Rounds of caught liars do not count: they fail whoever votes, and a cut at a laggard's pace can prolong a halt.
	doubtVotersAfter = 3
	// A cut waits for laggards for at most firstLagLimit. Each empty block in a row doubles the limit.
	firstLagLimit   = 4 * time.Second
	maxLagDoublings = 4

	// A height gets an empty block after longFailure if several rounds have failed unexplained, and after twice that if one has.
	longFailure = 3 * time.Second
)

// CutsSeemToFail reports whether another cut would probably fail too, so long after the last block.
//
// An empty block keeps the chain going, but it spends an honest turn and trades nothing. On slow hosts a few liars' rounds
// take seconds, so time alone must not call for one: every honest turn would then follow such rounds, and be empty.
func (o Outlook) CutsSeemToFail(sinceLastBlock time.Duration) bool {
	if o.MayBeUnderAttack || o.Unexplained == 0 {
		return false
	}
	return sinceLastBlock >= 2*longFailure || o.Unexplained > 1 && sinceLastBlock >= longFailure
}

// isDueForRenewal reports whether an honest proposer may follow head with a cut that reads nothing.
func isDueForRenewal(head voter.Head) bool {
	stalled := time.Since(head.State.Time().Clock()) >= longStall
	return stalled && (head.Idle+1)%emptyBlocksPerRenewal == 0
}

// cutAfter is the cut that this validator proposes after head.
func (s *Service) cutAfter(head voter.Head) block.Cut {
	from := head.State.NextCut()
	start := s.Lanes.StartAfter(from)
	cut := slices.Clone(s.cutFrom(head, start))
	for origin := range cut {
		if cut[origin] == start[origin] { // A cut passes over nothing in a lane that it does not read.
			cut[origin] = from[origin]
		}
	}
	return cut
}

// cutFrom is the cut after head that reads the lanes from those places on.
func (s *Service) cutFrom(head voter.Head, from block.Cut) block.Cut {
	outlook := s.Outlook(head.Height + 1)
	credits := s.credits(head, from, outlook)
	switch failed := head.Idle + outlook.FailedRounds; {
	case isDueForRenewal(head) && !outlook.MayBeUnderAttack:
		// A cut that reads nothing is always level, and its block gives the lanes new credit.
		// In an attack the empty blocks may all be liars', who could so make the first honest turn useless.
		return from
	case failed > 0 && failed%2 == 0:
		// The fallback is not held to one block's part of the budget. After a partition, or on starved hosts, witnesses
		// may have got a backlog in such different orders that no part of it is level for enough of them.
		return s.Lanes.Fallback(from, credits, lane.MaxBlockWork)
	}
	// One empty block is most often a faulty proposer's, and leaves a backlog that needs a large cut. More may mean that
	// the backlog is too large to witness, and it must not feed itself.
	room := s.Lanes.CutWork(head.State.Budget()) >> min(max(head.Idle-1, 0), maxShrink)
	return s.Lanes.Choose(from, credits, room)
}

// credits is how much of each lane this validator's cut may read.
//
// A block needs its batches saved by f+2 voters (saved.go). If fewer keep up with gossip, the cut stops at what a laggard
// holds too, so that trading goes on at its pace. A careful cut reads only what the witnesses have already, or liars
// could spoil one honest cut after another with batches that they give to its proposer alone.
func (s *Service) credits(head voter.Head, from block.Cut, outlook Outlook) lane.Credits {
	voters := outlook.Voters
	if head.Idle+outlook.Unexplained >= doubtVotersAfter {
		voters = nil
	}
	lagLimit := firstLagLimit << min(head.Idle, maxLagDoublings)
	credits := s.Lanes.OnlyHeld(from, head.State.Budget().Credits(), voters, lagLimit)
	if outlook.MustBeCareful {
		return s.Lanes.OnlySpread(from, credits)
	}
	return credits
}
