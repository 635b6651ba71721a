package budget

import (
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

const (
	// After a halt, blocks are cancel-only for one part in pauseShare of the gap, within these bounds. Validators read
	// the cancels that waited in their sockets meanwhile. The shortest outlasts the grace that voters give to a floor.
	pauseShare    = 4
	shortestPause = 1250 * unit.Millisecond
	longestPause  = 10 * unit.Second

	// A block that follows stalledBlocks empty ones, and a gap of over longestSlowGap, is cancel-only.
	stalledBlocks = 3

	// FreshReportAge is how much older than a cut a report may be, and still show that the gap before the cut was no halt.
	FreshReportAge = 2 * unit.Second

	// longestSlowGap is the longest gap between cuts that can count as a slow block, and not as a halt.
	longestSlowGap = 20 * unit.Second

	// Backed-up cancels can keep blocks cancel-only for maxSpell at a stretch, and for one
	// part in spellShare of all time. Whoever keeps them backed up, trading goes on.
	maxSpell   = 20 * unit.Second
	spellShare = 10

	// MaxSilence is how long a validator goes on taking orders while it has no cut, and hears no quorum.
	// After a longer gap between cuts, makers may have been able to cancel their quotes but not to place new ones.
	MaxSilence = 1500 * unit.Millisecond

	// reopeningTime is how long makers have to quote again, from the first ordinary block after such a gap or after cancel-only blocks.
	reopeningTime = 5 * unit.Second
)

// Mode says whether a block is cancel-only, which means that nothing in it may take liquidity.
// That protects makers whose cancels have been sent but have not reached a block.
// It is part of the ledger's state.
type Mode struct {
	CancelOnly bool

	// pausedUntil is when the pause after the last halt ends.
	pausedUntil unit.Time
	// height is that of the block, or 0 before there were pauses.
	height unit.Height
	resumption
	// lastGap is the time of the last block that came more than the halt gap after the one before, or 0.
	lastGap unit.Time
	// spellsUntil is when the cancel-only time so far will have been made up for by trading.
	spellsUntil unit.Time
	// reopeningUntil is when makers will have had their time to quote again, after they were last unable to.
	reopeningUntil unit.Time
}

// Reopening reports whether a block of this mode and time is an ordinary one that comes soon after
// cancel-only ones, or after a gap of over MaxSilence. Makers could not quote meanwhile, so the book may still be empty.
func (m Mode) Reopening(now unit.Time) bool { return !m.CancelOnly && now < m.reopeningUntil }

// A Step is what the mode of a block depends on, besides the mode of the last block with a cut.
type Step struct {
	Terms     *genesis.Genesis
	Height    unit.Height
	Last, Now unit.Time        // the times of the two cuts
	Reports   []*block.Report  // each validator's recent one, or nil
	Carried   []block.Report   // those that are in this block
	Read      []unit.Validator // those of whose lanes it reads anything
	// HeedsBacklogs is set from protocol 5 on, in which a pause waits for the cancels of any one lane.
	HeedsBacklogs bool
}

func (s Step) gap() unit.Time     { return s.Now - s.Last }
func (s Step) isFirstBlock() bool { return s.Last == unit.TimeOf(s.Terms.Time) }

// exceeds reports whether the gap is longer than limit, in a network that heeds gaps.
func (s Step) exceeds(limit unit.Time) bool {
	return s.Terms.Rules.HaltGap > 0 && s.gap() > limit && !s.isFirstBlock()
}

func (s Step) isLongGap() bool { return s.exceeds(s.Terms.Rules.HaltGap) }

// powerReporting is the power of the validators whose recent reports say something.
func (s Step) powerReporting(says func(*block.Report) bool) (power int64) {
	for i, report := range s.Reports {
		if report != nil && says(report) {
			power += s.Terms.Validators[i].Power
		}
	}
	return power
}

func isBackedUp(report *block.Report) bool { return report.Load.BackedUp }

// Next is the mode of the next block with a cut. A halt begins a pause, whose least length depends on the gap alone.
//
// Voters do not hold a cancel-only block to their floors. So if floors ever refuse every cut, the gap grows until
// blocks are cancel-only, and those read what the floors ask for. The rule for a long stall sees to that in any network.
func (m Mode) Next(s Step) Mode {
	isHalt := m.noteGap(s)
	if isHalt {
		m.pausedUntil = max(m.pausedUntil, s.Now+min(max(s.gap()/pauseShare, shortestPause), longestPause))
	}
	isLongStall := m.height != 0 && s.Height > m.height+stalledBlocks && s.gap() > longestSlowGap
	if m.resumed != 0 && m.height == 0 { // The last halt came under the rules before pauses, and was not over.
		m.pausedUntil = max(m.pausedUntil, m.resumed+longestPause)
	}
	isPaused := s.Now < m.pausedUntil || isLongStall
	m.height = s.Height
	if isHalt {
		m.resumed = s.Now
	}
	if s.HeedsBacklogs && m.resumed != 0 && m.awaitsBacklog(s) {
		isPaused = true
	}
	if !s.HeedsBacklogs || !isPaused {
		m.resumption = resumption{}
	}
	m.settle(s, isHalt, isPaused, isPaused)
	return m
}

// noteGap reports whether the gap before a block was a halt.
func (m *Mode) noteGap(s Step) (isHalt bool) {
	if !s.isLongGap() {
		return false
	}
	mayBeSlow := m.MayBeSlow(s.Last) && s.gap() <= longestSlowGap
	m.lastGap = s.Now
	return !mayBeSlow || !cancelsHaveFlowed(s.Terms, s.Carried, s.Now)
}

// settle decides whether the block is cancel-only, for a pause or for a spell of backed-up cancels.
// A pause that is charged uses up the allowance for spells, so that a full one cannot follow it at once.
func (m *Mode) settle(s Step, isHalt, isPaused, isCharged bool) {
	spell := s.gap()
	if isHalt || s.isFirstBlock() {
		spell = min(spell, blockTime) // A halt must not use up the protection that is needed after it.
	}
	spellsUntil := max(m.spellsUntil, s.Now) + spellShare*spell
	limit := s.Now + spellShare*maxSpell
	// One slow block can cost more than the allowance has left. It may still begin a spell, which later trading makes up for.
	mayBorrow := s.isLongGap() && !m.CancelOnly && m.spellsUntil+spellShare*blockTime <= limit
	protecting := s.powerReporting(isBackedUp) >= s.Terms.Validators.OneHonest() && (spellsUntil <= limit || mayBorrow)
	if protecting {
		m.spellsUntil = spellsUntil
	} else if isCharged {
		m.spellsUntil = max(m.spellsUntil, min(spellsUntil, limit))
	}
	wasCancelOnly := m.CancelOnly
	m.CancelOnly = protecting || isPaused
	if (wasCancelOnly || s.exceeds(MaxSilence)) && !m.CancelOnly {
		m.reopeningUntil = s.Now + reopeningTime
	}
}

// LastGap is the time of the last block that came more than the halt gap after the one before, or 0.
func (m Mode) LastGap() unit.Time { return m.lastGap }

// MayBeSlow reports whether a long gap that begins at that time could count as a slow block, and not as a halt.
// A gap on its own is always a halt. But if each of a series were one, nothing would ever trade.
func (m Mode) MayBeSlow(gapBegins unit.Time) bool {
	return m.lastGap != 0 && gapBegins-m.lastGap <= maxSpell
}

// cancelsHaveFlowed reports whether a cut of the time now has read a quorum's lanes up to its last moments, and
// those validators had been running and in touch for a while. A report follows the cancels that entered its
// lane before it, and says whether others are backed up. So such a cut has what the cancel-only blocks after
// a halt would wait for, and its block applies cancels first.
func cancelsHaveFlowed(g *genesis.Genesis, carried []block.Report, now unit.Time) bool {
	freshSince := now - min(FreshReportAge, g.Rules.HaltGap/2)
	var settled int64
	for _, report := range carried {
		if report.Time >= freshSince && !report.Load.Unsettled {
			settled += g.Validators[report.Validator].Power
		}
	}
	return settled >= g.Validators.Quorum()
}

// Append encodes m, in the layout that has pauses or in the one before.
func (m Mode) Append(b []byte, hasPauses bool) []byte {
	if hasPauses {
		b = wire.AppendUint(wire.AppendInt(b, m.pausedUntil), m.height)
	}
	b = wire.AppendBool(b, m.CancelOnly)
	b = wire.AppendInt(b, m.resumed)
	b = wire.AppendBool(b, m.quorumWasLost)
	b = wire.AppendInt(b, m.lastGap)
	b = wire.AppendInt(b, m.spellsUntil)
	return wire.AppendInt(b, m.reopeningUntil)
}

// ReadMode decodes a Mode.
func ReadMode(r *wire.Reader, hasPauses bool) Mode {
	var m Mode
	if hasPauses {
		m.pausedUntil, m.height = wire.Int[unit.Time](r), wire.Uint[unit.Height](r)
	}
	m.CancelOnly = r.Bool()
	m.resumed = wire.Int[unit.Time](r)
	m.quorumWasLost = r.Bool()
	m.lastGap = wire.Int[unit.Time](r)
	m.spellsUntil = wire.Int[unit.Time](r)
	m.reopeningUntil = wire.Int[unit.Time](r)
	return m
}
