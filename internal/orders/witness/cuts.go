package witness

// This file says which cut a proposer takes. A round has one cut, so the cut changes as rounds fail: whatever made one
// fail must not make every later one fail.

import (
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/internal/core/floor"
	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/orders/voter"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// A proposer reads what could have been a floor for owedAfter. The rest of the grace is for its cut to reach the voters.
	owedAfter = floor.Grace / 2

	// maxShrink bounds how often empty blocks halve the size of a cut.
	maxShrink = 4

	// After doubtVotersAfter failed turns, a cut no longer counts on those who have voted lately to save its batches.
	// Rounds of caught liars do not count: they fail whoever votes, and a cut at a laggard's pace can prolong a halt.
	doubtVotersAfter = 3
	// One failed turn in so many gives a cut that does not wait for laggards, in case liars keep others' floors ahead of these.
	doubtFloorsEvery = 4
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

// cutAfter is the cut that this validator proposes after head.
//
// Any cut that reaches the floors gets the votes, so the rest of this choice bears only on speed. Beyond its base a cut
// reads what is here, oldest first. After two failed turns, every other cut is a fallback, which liars cannot spoil.
// That is its base, and what has spread of the runs that no block has entered, since those have no floors.
func (s *Service) cutAfter(head voter.Head) block.Cut {
	if !hasFloors(head) {
		return s.levelCutAfter(head)
	}
	from, credits, outlook := head.State.NextCut(), head.State.Budget().Credits(), s.Outlook(head.Height+1)
	failed := head.Idle + outlook.FailedRounds
	isFallback := failed > 0 && failed%2 == 0

	held := s.onlyHeld(head, from, credits, outlook)
	doubtsOwnFloors := (head.Idle+outlook.Unexplained+1)%doubtFloorsEvery == 0
	waitsForLaggards := !slices.Equal(held, credits) && !doubtsOwnFloors
	owed := s.owed(head, waitsForLaggards)
	base := s.Lanes.BaseOf(from, held, owed)

	left := make(lane.Credits, len(held))
	for origin := range min(len(held), len(from)) {
		left[origin] = max(held[origin]-base.Work[origin], 0)
	}
	if isFallback && base.Total() > 0 {
		if left = s.Lanes.OnlyEntering(base.Cut, left); slices.Max(left) == 0 {
			return base.Cut
		}
	} else if isFallback || outlook.MustBeCareful {
		left = s.Lanes.OnlySpread(base.Cut, left)
	}
	room := s.room(head) - base.Total()
	if head.Idle <= 1 {
		room = max(room, base.Level)
	}
	cut := slices.Clone(s.Lanes.Choose(base.Cut, left, min(room, lane.HardBlockWork-base.Total())))

	// A block reads one run of a lane, so the next run waits until what is owed of this one has committed.
	for origin := range cut {
		leavesWhatIsOwed := owed.IsBeyond(origin, from[origin]) && cut[origin].Incarnation != from[origin].Incarnation
		if leavesWhatIsOwed {
			cut[origin] = base.Cut[origin]
		}
	}
	return cut
}

// owed is what voters may insist on by the time that they hear of a cut which is taken now.
//
// Liars may claim to others what they do not claim here, so any batch that has enough honest claims for a floor is
// owed. Laggards need not have those. So a cut that waits for laggards goes by this validator's own floors alone.
// It takes even the newest, since a laggard's claim is the last that a floor needs, and so its own floor rises first.
//
// But it does not wait for them with what came during a halt. The pause after that may be shorter than their lag, and
// trading would then resume before those cancels were read.
func (s *Service) owed(head voter.Head, waitsForLaggards bool) lane.Owed {
	validators := head.State.Charters().TermsAt(head.Height + 1).Validators
	mostFaulty := validators.OneHonest() - 1
	claimed := func() block.Cut { return s.Lanes.Claimed(floor.ThresholdsOf(validators).Floor - mostFaulty) }
	if !waitsForLaggards {
		return lane.Owed{Floors: s.Lanes.FloorsAt(s.Lanes.Now() - owedAfter), Claimed: claimed(), HeldFor: unit.Time(owedAfter)}
	}
	owed := lane.Owed{Floors: s.Lanes.FloorsAt(s.Lanes.Now())}
	if resumed := head.State.LastGap(); head.State.CancelOnly() && resumed != 0 {
		owed.Claimed, owed.HeldFor = claimed(), max(unit.TimeOf(time.Now())-resumed-unit.Time(owedAfter), 0)
	}
	return owed
}

// room is the most work that a cut should have. One empty block is most often a faulty proposer's, and leaves a backlog
// that needs a large cut. More may mean that the backlog is too large to witness, and it must not feed itself.
func (s *Service) room(head voter.Head) lane.Work {
	return s.Lanes.CutWork(head.State.Budget()) >> min(max(head.Idle-1, 0), maxShrink)
}

// onlyHeld lowers the credits if the cut must wait for laggards. A block needs its batches saved by f+2 voters (saved.go).
// If fewer keep up with gossip, the cut stops at what a laggard holds too, so that trading goes on at its pace.
func (s *Service) onlyHeld(head voter.Head, from block.Cut, credits lane.Credits, outlook Outlook) lane.Credits {
	voters := outlook.Voters
	if head.Idle+outlook.Unexplained >= doubtVotersAfter {
		voters = nil
	}
	return s.Lanes.OnlyHeld(from, credits, voters, firstLagLimit<<min(head.Idle, maxLagDoublings))
}
