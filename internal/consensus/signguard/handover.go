package signguard

// This file has rule 7.

// EndAt notes the last height that the guard's validators decide.
func (g *Guard) EndAt(height int64) { g.lastHeight = height }

// Succeed gives a new guard what the guard of the validators before had settled. That one must have signed nothing at
// this one's open height.
func (g *Guard) Succeed(last *Guard) {
	doubted, settled := last.LastInDoubt()
	if settled && max(doubted, last.highestSigned, g.highestSigned) < g.open.height {
		g.lastInDoubt, g.settled = g.open.height-1, true
	}
	g.hold, g.hold.isNeeded = last.hold, false
	g.Prove(last.decidedHeight, last.decidedHash)
}

// Succeed gives a new status the evidence that the status of the validators before had.
func (s *SyncStatus) Succeed(last *SyncStatus) {
	s.current, s.inTouch = last.current, last.inTouch
	s.Prove(last.proven)
}
