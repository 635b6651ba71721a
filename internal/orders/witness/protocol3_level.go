package witness

// Until floors bind, a witness checks that a cut is level, and this file chooses cuts that are.
//
// Nor does a validator then give its word for a block whose takers pass a cancel that may have been called received. Those who
// lack such a cancel may be enough to witness a block, but are too few to save one (saved.go).

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/orders/voter"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// LevelLanes is the part of Lanes that only this file uses.
type LevelLanes interface {
	StartAfter(from block.Cut) block.Cut
	Fallback(from block.Cut, credits lane.Credits, room lane.Work) block.Cut
	Judge(from, to block.Cut, credits lane.Credits) error
	PassesAssured(from, to block.Cut, credits lane.Credits) bool
	Remind(proposer unit.Validator, from, to block.Cut, credits lane.Credits)
}

const (
	// In a stall of at least longStall, every emptyBlocksPerRenewal-th block is given a cut that reads nothing.
	longStall             = 5 * time.Second
	emptyBlocksPerRenewal = maxShrink + 2
)

// errPassesAssured refuses a level cut, since a witness gives its word too (saved.go). Only the match shows whether the block trades.
var errPassesAssured = errors.New("the cut leaves out cancels that may have been called received before a restart")

// isDueForRenewal reports whether an honest proposer may follow head with a cut that reads nothing.
func isDueForRenewal(head voter.Head) bool {
	stalled := time.Since(head.State.Time().Clock()) >= longStall
	return stalled && (head.Idle+1)%emptyBlocksPerRenewal == 0
}

// levelCutAfter is the cut that this validator proposes after head.
func (s *Service) levelCutAfter(head voter.Head) block.Cut {
	from := head.State.NextCut()
	start := s.Lanes.StartAfter(from)
	cut := slices.Clone(s.levelCutFrom(head, start))
	for origin := range cut {
		if cut[origin] == start[origin] { // A cut passes over nothing in a lane that it does not read.
			cut[origin] = from[origin]
		}
	}
	return cut
}

// levelCutFrom is the cut after head that reads the lanes from those places on.
func (s *Service) levelCutFrom(head voter.Head, from block.Cut) block.Cut {
	outlook := s.Outlook(head.Height + 1)
	credits := s.onlyHeld(head, from, head.State.Budget().Credits(), outlook)
	if outlook.MustBeCareful {
		credits = s.Lanes.OnlySpread(from, credits)
	}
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
	return s.Lanes.Choose(from, credits, min(s.room(head), lane.MaxBlockWork))
}

// judgeLevel checks that a cut is level. Nothing ever waives that check: a cut that
// could leave out old cancels would let liars take the quotes that they name.
func (d *desk) judgeLevel(from, to block.Cut, credits lane.Credits) error {
	err := d.Lanes.Judge(from, to, credits)
	if err == nil {
		return nil
	}
	if errors.Is(err, lane.ErrUnverified) || d.Lanes.Behind() {
		return errAbstain
	}
	return err
}

// passesAssured reports whether the takers of a block after head pass such a cancel.
func (s *Service) passesAssured(head voter.Head, header *block.Header, cut block.Cut) bool {
	return !hasFloors(head) && !header.CancelOnly && s.Lanes.PassesAssured(head.State.Cut(), cut, head.State.Budget().Credits())
}

// remindIfNotLevel sends the next round's proposer what a cut left out.
func (d *desk) remindIfNotLevel(ctx context.Context, head voter.Head, q *Request, why error) {
	for errors.Is(why, lane.ErrNotLevel) && d.Head.Load().Height < q.Height {
		if proposers := d.Outlook(q.Height).Proposers; proposers != nil {
			next := proposers[(slices.Index(proposers, int(d.proposer))+1)%len(proposers)]
			d.Lanes.Remind(unit.Validator(next), head.State.Cut(), q.Cut, head.State.Budget().Credits())
			return
		}
		if watch.Sleep(ctx, turnPoll) != nil {
			return
		}
	}
}
