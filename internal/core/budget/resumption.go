package budget

// This file has the wait for the cancels that a halt has left in some lane. It also has the rule by which protocols 1 to 3,
// which have no pause, end the cancel-only blocks after a halt. Their blocks are replayed by it.

import (
	"slices"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// resumeGrace is how long validators have, after a halt, to read the cancels that
	// waited in their sockets and to say whether those are backed up.
	resumeGrace = unit.Second

	// loneBacklogTime is how long after a halt blocks wait for lanes that are backed up, if those are under
	// a third. One of them may be a liar's, so that is less than maxSpell.
	loneBacklogTime = longestPause
)

// A resumption is the wait for the validators' reports after a halt. It is zero at other times.
type resumption struct {
	// resumed is the time of the first block after the halt.
	resumed unit.Time
	// quorumWasLost says that this halt was no mere row of liars' turns: an honest validator was out of touch in it.
	quorumWasLost bool
}

// awaitsBacklog reports whether trading must still wait for some lane's cancels. Liars can feign a backlog, and can make a gap
// with their turns. But they are too few to say that a quorum was lost, so they can prolong only a halt that they did not make.
func (r *resumption) awaitsBacklog(s Step) bool {
	if s.powerReporting(func(p *block.Report) bool { return p.Load.Unsettled }) >= s.Terms.Validators.OneHonest() {
		r.quorumWasLost = true
	}
	hasBacklog := s.powerReporting(isBackedUp) > 0 || r.readsSealedBacklog(s.Reports, s.Read)
	return r.quorumWasLost && hasBacklog && s.Now-r.resumed < loneBacklogTime
}

// NextByReports is Next for the protocols that have no pause.
func (m Mode) NextByReports(s Step) Mode {
	isHalt := m.noteGap(s)
	if isHalt {
		m.resumed = s.Now
	}
	awaitsBacklog := m.awaitsBacklog(s)
	heardSinceHalt := s.powerReporting(func(r *block.Report) bool { return r.Time >= m.resumed+resumeGrace })
	// Liars are too few to withhold a quorum's word.
	isOver := heardSinceHalt >= s.Terms.Validators.Quorum() && !awaitsBacklog
	if isOver || s.Now-m.resumed > maxSpell {
		m.resumption = resumption{}
	}
	// The wait for a backlog is charged, or a full spell could follow it with no trading in between.
	m.settle(s, isHalt, m.resumed != 0, awaitsBacklog)
	return m
}

// readsSealedBacklog reports whether a block reads a lane without coming to a report from after the halt. The lane may then hold
// more cancels from the halt. Its validator cannot say so in time, because a report goes behind all that it has sealed.
func (r resumption) readsSealedBacklog(reports []*block.Report, read []unit.Validator) bool {
	return slices.ContainsFunc(read, func(v unit.Validator) bool { return reports[v] == nil || reports[v].Time < r.resumed })
}
