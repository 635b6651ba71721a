package witness

// This file says how near a cut's time must be to a voter's clock. Witnesses have tighter bounds (desk.go), but one
// honest witness is enough for a block, and its clock may be wrong.

import (
	"context"
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// maxPostdating is how far ahead of a voter's clock a cut may be. Trading waits until that time has come, so this is
// the longest that liars and a few wrong clocks can stop it with one block.
const maxPostdating = 5 * unit.Second

// IsPremature reports whether a cut of that time is too far ahead to be voted for.
func IsPremature(cut unit.Time) bool {
	return cut > unit.TimeOf(time.Now())+maxPostdating
}

// NamedPrematureCut reports whether a proposer's last cut for that height was premature when it came. Its clock then
// explains the failure of its round, and no other cut need fail.
func (s *Service) NamedPrematureCut(proposer unit.Validator, height unit.Height) bool {
	heard := s.desks[proposer].of(height).heard.Load()
	return heard != nil && heard.height == height && heard.isPremature
}

// HasExpired reports whether a cut of that time is too old for any prevote that a quorum has not given before. Over a third may
// have prevoted for it just as a halt began, and its orders would otherwise fill when that ends, long after their deadlines.
//
// No honest turn takes so long, even by the measure of a voter that does not match. The rule lapses once every validator has had
// a round: one may be locked on the block, and the quorum's prevotes that would show that may be lost.
func (s *Service) HasExpired(cut unit.Time, height unit.Height) bool {
	if time.Since(cut.Clock()) <= cutLife+2*s.matchLimit() {
		return false
	}
	return s.Outlook(height).FailedRounds < len(s.seatedDesks())
}

// AwaitDate reports whether a cut of that time may begin a vote before ctx ends. After a wasted turn it may not until
// its time has come. The next turn begins an interval after that time, so each liar could otherwise put it off.
func (s *Service) AwaitDate(ctx context.Context, cut unit.Time, height unit.Height) bool {
	early := time.Until(cut.Clock())
	return early <= 0 || !s.Outlook(height).MayBeUnderAttack || watch.Sleep(ctx, early) == nil
}

// IsOutdated reports whether a cut of that time is too old to begin a vote, given the round's timeout.
// Liars could otherwise keep a witnessed cut, which lacks every later cancel, and propose it only if prices moved their way.
//
// An honest cut is at most cutLife old when its turn begins, and its block then comes within the timeout, the match, and
// the time that a rota.Wait adds for that match.
func (s *Service) IsOutdated(cut unit.Time, height unit.Height, timeout time.Duration) bool {
	excess := time.Since(cut.Clock()) - cutLife - timeout
	return !slices.ContainsFunc(s.seatedDesks(), func(d *desk) bool { return excess <= d.matchTime(height)+s.MatchTime(d.proposer, height) })
}
