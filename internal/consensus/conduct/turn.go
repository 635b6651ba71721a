package conduct

import (
	"cmp"
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

// This file times the turn of the proposer that is awaited, and sets its deadline.

const (
	// A proposer's first act is to ask for witnesses. One that has not done so this long after its block was due
	// is frozen, catching up or stalling.
	askWithin = time.Second

	// leastDeadline is the deadline in a healthy network. It covers a witness round and the block's journey
	// halfway round the world. Every liar can waste about this long before it is passed over.
	leastDeadline = 450 * time.Millisecond
	// A starved validator allows at least starvedDeadline, since a block that has come may be waiting for a core.
	starvedDeadline = 2 * leastDeadline
	// The deadline is at least lateFactor times the median proposer's wait, so a slow network makes nobody late.
	lateFactor = 3
	// It is also at least travelTime, plus workFactor times as long as the median proposer's cut takes to read and
	// match here. The proposer's machine may be that much slower than this one.
	travelTime = 300 * time.Millisecond
	workFactor = 2
	// maxExcused bounds how long the clock stops for this validator's own work.
	maxExcused = time.Second

	// The deadline doubles with each wasted turn once a third of the power has wasted turns in a row. An honest
	// proposer is then among them, so the fault is the deadline's. Any sooner, liars could earn each other time.
	maxDoublings = 6
	// Validators whose books trail count towards that third, but leave at least likelyLiars turns to be wasted.
	likelyLiars = 4
	// One doubling is taken back after so many useful blocks.
	blocksToHalve = 32

	// A proposer is passed over once its turns have wasted this long in all, since its last useful block.
	wasteAllowance = 200 * time.Millisecond
	// A useful block is late if it was due for this long, and for lateFactor times as long as the median
	// proposer's. That can happen only while the deadline is lengthened.
	lateAfter = 1500 * time.Millisecond
	// A cut is stale if it leaves out what had been waiting for this long; see staleness.
	staleAfter = time.Second
	// calmAfter is how long after a wasted turn the network counts as calm again.
	calmAfter = 10 * time.Second
	// It is not calm if the median proposer's cut takes calmReading to read, as when liars withhold their batches.
	calmReading = 75 * time.Millisecond
)

// A turn is one proposer's chance at one height, as this validator saw it.
type turn struct {
	proposer unit.Validator
	height   unit.Height // 0 if no turn is open

	began    time.Time     // when its block fell due
	due      time.Duration // for how long that had been so, when Awaiting was last called
	lastStep time.Duration // by how much that call raised due
	excused  time.Duration // the part of due for which this validator was busy itself

	penalized bool
}

// Awaiting notes that v's block of that height has been due for so long.
func (s *Standing) Awaiting(v unit.Validator, height unit.Height, due time.Duration, now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.turn.height == height && s.turn.proposer != v {
		s.wasteTurn(now)
	}
	if s.turn.height != height || s.turn.proposer != v {
		s.turn = turn{proposer: v, height: height}
	}
	s.turn.began = now.Add(-due)
	s.turn.lastStep = max(due-s.turn.due, 0)
	s.turn.due += s.turn.lastStep

	r := &s.records[v]
	r.wait = sample{s.turn.due - s.turn.excused, height}
	if r.asked < height && due > askWithin {
		r.silent = true
	}
}

// Excuse says that this validator is busy with work of its own that the awaited block needs, so the time between
// the last two calls of Awaiting does not count against the proposer. Large blocks and slow machines thus get the
// time that they need, and an idle liar does not.
func (s *Standing) Excuse() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.turn.excused = min(s.turn.excused+s.turn.lastStep, maxExcused)
	s.turn.lastStep = 0
}

// Shortfall is the power that is down, and the power that is down or whose books trail, given who is which.
//
// Both lengthen the deadline, so a liar must not be able to use its own turn and lengthen the others' too. Whoever
// has wasted a turn since the last cut therefore does not count, and whoever has counted gets nothing for it.
func (s *Standing) Shortfall(isDown, trails []bool) (down, trailing int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for v := range s.records {
		r := &s.records[v]
		r.isUnfit = isDown[v] || trails[v]
		if !r.isUnfit || r.hasWasted {
			continue
		}
		r.wasUnfit = true
		trailing += s.validators[v].Power
		if isDown[v] {
			down += s.validators[v].Power
		}
	}
	// With a third unfit, the liars cannot be all of them.
	proposerCounted := s.turn.height != 0 && s.records[s.turn.proposer].wasUnfit
	if proposerCounted && trailing < s.validators.OneHonest() {
		return 0, 0
	}
	return down, trailing
}

// WastedInARow is how many turns have been wasted since the last block with a cut.
func (s *Standing) WastedInARow() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.wastedInARow
}

// Deadline is how long the awaited block may be due, given the voting power that is down, and that whose books trail.
//
// It is up to twice as long when either is a third. A block then needs nearly every vote or witness, so it waits for
// the slowest, and one validator that stopped waiting too soon could fail the round for all.
func (s *Standing) Deadline(down, trailing int64) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	doublings := max(s.doublings, min(s.turnsOf(s.wastedPower-s.liarsLeft(down, trailing)), maxDoublings))
	if s.hasEarnedTheDoublings() {
		doublings = 0
	}

	needed := max(s.allowedWait(), travelTime+workFactor*s.medianWork())
	deadline := max(needed, leastDeadline<<doublings)
	if s.isStarved() {
		deadline = max(deadline, starvedDeadline)
	}
	extra := time.Duration(s.partOfAThird(max(down, trailing)) * float64(deadline))
	if s.row.turns >= lengthenedTurns && s.liarsMayBeToBlame() {
		extra = 0
	}
	return deadline + extra + s.turn.excused - s.skipTime()
}

// liarsLeft is the power whose turns may be wasted before the deadline is blamed. The more validators are faulty
// in other ways, the fewer can be lying.
func (s *Standing) liarsLeft(down, trailing int64) int64 {
	mostFaulty := s.validators.OneHonest() - 1
	least := min(likelyLiars*s.averagePower(), max(mostFaulty-down, 0))
	return max(mostFaulty-max(down, trailing), least)
}

func (s *Standing) averagePower() int64 { return s.validators.Power() / int64(len(s.validators)) }

// turnsOf is how many validators of average power have that much, rounded up.
func (s *Standing) turnsOf(power int64) int {
	return int((max(power, 0) + s.averagePower() - 1) / s.averagePower())
}

// partOfAThird is that power as a part of a third of all, and at most 1.
func (s *Standing) partOfAThird(power int64) float64 {
	return min(float64(power)/float64(s.validators.OneHonest()), 1)
}

// IsCalm reports whether turns have lately been going well, and gossip has been keeping up with the cuts.
func (s *Standing) IsCalm(now time.Time) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	reading := s.median(func(r *record) sample { return r.reading })
	return s.doublings == 0 && now.Sub(s.lastPenalty) >= calmAfter && reading < calmReading
}

// Witnessed notes how long this validator took to read and match v's cut for that height.
func (s *Standing) Witnessed(v unit.Validator, height unit.Height, reading, matching time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.records[v].reading = sample{reading, height}
	s.records[v].work = sample{reading + matching, height}
}

// A sample is how long something took at a proposer's last height.
type sample struct {
	took   time.Duration
	height unit.Height // 0 if there has been none
}

func (s *Standing) medianWait() time.Duration {
	return s.median(func(r *record) sample { return r.wait })
}

func (s *Standing) medianWork() time.Duration {
	return s.median(func(r *record) sample { return r.work })
}

// median takes one sample of each proposer, so that liars count for no more than their number. It leaves out
// proposers that have had no turn lately. The liars may then be most of the rest, as just after a start, so it is
// never more than a third of the power has taken. The turns of a row do not count while it lasts.
func (s *Standing) median(sampleOf func(*record) sample) time.Duration {
	type entry struct {
		took  time.Duration
		power int64
	}
	lately := 2 * unit.Height(len(s.records))
	distrustsRow := s.liarsMayBeToBlame() && s.row.power < s.validators.OneHonest()
	var entries []entry
	for v := range s.records {
		if distrustsRow && s.records[v].isInRow {
			continue
		}
		last := sampleOf(&s.records[v])
		if last.height > 0 && last.height+lately > s.decided {
			entries = append(entries, entry{last.took, s.validators[v].Power})
		}
	}
	slices.SortFunc(entries, func(a, b entry) int { return cmp.Compare(b.took, a.took) })
	var power int64
	for i, e := range entries {
		power += e.power
		if i >= len(entries)/2 && power >= s.validators.OneHonest() {
			return e.took
		}
	}
	return 0
}

// A Decision is what a committed block says about the turns that led to it.
type Decision struct {
	Height unit.Height
	Maker  unit.Validator
	Empty  bool
	// IsFromEarlierRound says that this validator had gone on from the maker's round to a later one.
	IsFromEarlierRound bool
	// CutTime is the time in the block's header.
	CutTime time.Time
	// Asked is when this validator was asked to witness that very block, or zero if it has not witnessed it.
	Asked time.Time
	// LeftWaiting is how long the batches that the cut left out, though it had room, have been waiting here.
	LeftWaiting time.Duration
	// Renews says that the block was due to renew the lanes' credit, so its cut need not have read anything.
	Renews bool
}

// isPostdated reports whether the next cut has to wait for this one's time.
func (d Decision) isPostdated(now time.Time) bool { return d.CutTime.After(now) }

// Decided ends the open turn. The turn was useful only if it brought its own proposer's block, and that block let
// trading go on. Otherwise a liar could waste every turn by stopping just short of the deadline.
func (s *Standing) Decided(d Decision, now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	stale := s.staleness(d, now) > staleAfter
	if s.turn.height == d.Height {
		s.judgeTurn(d, now)
	}
	s.judgeOwnTurn(d, now)
	s.expectCare(d, now)
	if !d.Empty {
		s.noteTrading(now)
	}
	s.wasInARow = s.row.turns > 0
	if stale || d.isPostdated(now) {
		s.extendRow(d.Maker)
	} else if !d.Empty {
		s.endRow()
		s.grantPardons()
	}
	s.turn = turn{}
	s.decided = d.Height
	s.decidedAt = now
	s.lastMaker = d.Maker
}

// staleness is how long the batches that a block's cut left out had been waiting when its turn began, or when it was
// witnessed here if that was earlier. A cut is taken while its parent is being voted on, and a slow vote is not its proposer's fault.
func (s *Standing) staleness(d Decision, now time.Time) time.Duration {
	judgedAt := now
	if s.turn.height == d.Height {
		judgedAt = s.turn.began
	}
	if !d.Asked.IsZero() && d.Asked.Before(judgedAt) {
		judgedAt = d.Asked
	}
	return d.LeftWaiting - now.Sub(judgedAt)
}

// isBlamedForStaleness allows for a proposer that has left out what it could not be sure that the witnesses have. Its cut
// may still be too stale to end a row, or a liar could begin the count afresh with one that reads nothing.
func (s *Standing) isBlamedForStaleness(d Decision, now time.Time) bool {
	allowed := staleAfter
	if s.row.turns > 0 || s.wasInARow || s.records[d.Maker].mayBeCareful(now) {
		allowed += staleAfter
	}
	return s.staleness(d, now) > allowed && !d.Renews
}

func (s *Standing) judgeTurn(d Decision, now time.Time) {
	stale := s.isBlamedForStaleness(d, now)
	v := s.turn.proposer
	switch {
	case d.Maker != v && d.IsFromEarlierRound && !s.turn.penalized:
		s.excuseRepeater(now)
	case d.Maker != v, d.Empty:
		s.wasteTurn(now)
	case stale, d.isPostdated(now), s.records[v].wait.took > max(lateAfter, lateFactor*s.medianWait()):
		s.penalize(v, now)
	default:
		s.records[v].wasted = 0
		// It may have been overdue here for a batch that a liar kept from a few. A quorum had its block in time.
		s.records[v].isPardoned = s.records[v].isPardoned || s.turn.penalized
	}
}

// wasteTurn ends a turn that gave no block with a cut.
func (s *Standing) wasteTurn(now time.Time) {
	r := &s.records[s.turn.proposer]
	r.wasted += max(now.Sub(s.turn.began), s.turn.due)
	if r.wasted <= wasteAllowance {
		return
	}
	s.penalize(s.turn.proposer, now)
	s.warnIfSpoiled(now)
	r.hasWasted = true
	s.wastedInARow++
	s.wastedPower += s.validators[s.turn.proposer].Power
	s.extendRow(s.turn.proposer)
	counts := func(r *record) bool { return r.isUnfit && !r.hasWasted }
	// A doubling that outlasts the stall never comes before likelyLiars turns, however many are down.
	if s.wastedPower <= s.liarsLeft(0, s.powerOf(counts)) {
		return
	}
	s.doublings = min(s.doublings+1, maxDoublings)
	s.blocksSinceDoubling = 0
	for v := range s.records {
		other := &s.records[v]
		other.helpedToDouble = other.helpedToDouble || counts(other)
	}
}

// noteTrading ends a stall. The penalties that were earned in it run from now, or a long stall would outlast them.
func (s *Standing) noteTrading(now time.Time) {
	for v := range s.records {
		r := &s.records[v]
		if r.hasWasted && !r.forgiven {
			r.overdueUntil = now.Add(r.penalty)
		}
		r.hasWasted = false
		r.wasUnfit = false
		r.helpedToDouble = r.helpedToDouble && s.doublings > 0
	}
	s.forgiveExcess(now)
	s.wastedInARow = 0
	s.wastedPower = 0
	s.blocksSinceDoubling++
	if s.blocksSinceDoubling == blocksToHalve {
		s.doublings = max(s.doublings-1, 0)
		s.blocksSinceDoubling = 0
	}
}
