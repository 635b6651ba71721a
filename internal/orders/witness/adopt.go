package witness

// This file lets a proposer name the cut of a failed round again, so that no book matches twice.
//
// A new cut would also read all that came during that round. In a crash in prices its match would then take several
// times as long as the one that it threw away, and the next cut would be larger still.

import (
	"time"

	"github.com/halyard-exchange/halyard/internal/core/floor"
	"github.com/halyard-exchange/halyard/internal/orders/voter"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// Another's cut is adopted only while it is younger than orphanLife, which leaves most of cutLife for the turn to begin.
	orphanLife = time.Second
	// The opener's is adopted for longer, since a round must have failed first.
	openersCutLife = cutLife - 300*time.Millisecond
)

// nextRequest is what this validator asks for after head, and the instant by which voters will judge it.
func (s *Service) nextRequest(head voter.Head) (*Request, floor.Instant) {
	now := s.Lanes.Now()
	if q := s.orphanedRequest(slotAfter(head)); q != nil && s.checkFloors(head, q.Cut, false, now+floor.Grace-owedAfter) == nil {
		return q, now
	}
	cut := s.cutAfter(head)
	if q, heard := s.openersRequest(head); q != nil && isWithin(q.Cut, cut) {
		return q, heard
	}
	return &Request{slot: slotAfter(head), Time: max(unit.TimeOf(time.Now()), head.Earliest()), Cut: cut}, now
}

// isWithin reports whether a cut reads no further than this validator's own. That one may be careful, or wait for laggards.
func isWithin(cut, own block.Cut) bool {
	for origin := range cut {
		if origin >= len(own) || own[origin].Before(cut[origin]) {
			return false
		}
	}
	return true
}

// openersRequest returns the request of round 0 and when it came, if this book holds a long match of it that round 1 can use.
//
// From protocol 5 voters judge that cut by when they heard of it from the opener. A lying opener may have told only this
// validator, and so spoil its turn. One that loses cuts therefore adopts none.
func (s *Service) openersRequest(head voter.Head) (*Request, floor.Instant) {
	next := slotAfter(head)
	outlook := s.Outlook(next.Height)
	if !outlook.FollowsOpener || head.State.ProtocolAt(next.Height) < genesis.Protocol5 || s.LosesCuts() {
		return nil, 0
	}
	d := s.desks[outlook.Proposers[0]]
	m, heard := d.of(next.Height).firstMatch.Load(), d.of(next.Height).heard.Load()
	if m == nil || heard == nil || m.request.slot != next || heard.name != nameOf(m.request, d.proposer, 0) {
		return nil, 0
	}
	q, tried := m.request, s.Replica.Position.Load().Next
	isInTheBook := m.ended.IsZero() || tried != nil && tried.Time() == q.Time
	age := time.Since(q.Time.Clock())
	isWorthIt := isInTheBook && d.matchTime(next.Height) >= longMatch && 0 <= age && age < openersCutLife
	if !isWorthIt || s.checkFloors(head, q.Cut, false, heard.at+owedAfter/2) != nil { // Others may have heard a crossing later.
		return nil, 0
	}
	return q, heard.at
}

// orphanedRequest returns a request for that slot which this book is still matching, though its proposer has crashed
// or declined. To name the same cut costs the books nothing, and any other would wait for this match and then take
// as long again. It is nil if there is none, or if liars may have made it to spoil the turn.
func (s *Service) orphanedRequest(next slot) *Request {
	if outlook := s.Outlook(next.Height); outlook.FailedRounds > 0 || outlook.MustBeCareful {
		return nil
	}
	for _, d := range s.seatedDesks() {
		m := d.of(next.Height).firstMatch.Load()
		if m == nil || !m.ended.IsZero() || m.request.slot != next {
			continue
		}
		if age := time.Since(m.request.Time.Clock()); 0 <= age && age < orphanLife {
			return m.request
		}
	}
	return nil
}
