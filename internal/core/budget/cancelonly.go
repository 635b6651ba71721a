package budget

import (
	"slices"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

const (
	// resumeGrace is how long validators have, after a halt, to read the cancels that
	// waited in their sockets and to say whether those are backed up.
	resumeGrace = unit.Second

	// FreshReportAge is how much older than a cut a report may be, and still show that the gap before the cut was no halt.
	FreshReportAge = 2 * unit.Second

	// longestSlowGap is the longest gap between cuts that can count as a slow block, and not as a halt.
	longestSlowGap = 20 * unit.Second

	// Backed-up cancels can keep blocks cancel-only for maxSpell at a stretch, and for one
	// part in spellShare of all time. Whoever keeps them backed up, trading goes on.
	maxSpell   = 20 * unit.Second
	spellShare = 10

	// loneBacklogTime is how long after a halt blocks wait for lanes that are backed up, if those are under
	// a third. One of them may be a liar's, so that is less than maxSpell.
	loneBacklogTime = 10 * unit.Second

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

	// resumed is the time of the first block after a halt, until its cancels are taken to be through.
	resumed unit.Time
	// quorumWasLost says that this halt was no mere row of liars' turns: an honest validator was out of touch in it.
	quorumWasLost bool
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

// Next is the mode of a block that has the time now, and follows one of the time last.
// Reports holds each validator's recent report, or nil if it has none. Carried holds those that are in this block.
// Read lists the validators of whose lanes this block reads anything.
func (m Mode) Next(
	g *genesis.Genesis, reports []*block.Report, carried []block.Report, read []unit.Validator, last, now unit.Time,
) Mode {
	isFirstBlock := last == unit.TimeOf(g.Time)
	isLongGap := g.Rules.HaltGap > 0 && now-last > g.Rules.HaltGap && !isFirstBlock
	mayBeSlow := m.MayBeSlow(last) && now-last <= longestSlowGap
	isHalt := isLongGap && !(mayBeSlow && cancelsHaveFlowed(g, carried, now))
	if isHalt {
		m.resumed = now
	}
	if isLongGap {
		m.lastGap = now
	}
	var heardSinceHalt, backedUp, unsettled int64
	for i, report := range reports {
		if report != nil && report.Time >= m.resumed+resumeGrace {
			heardSinceHalt += g.Validators[i].Power
		}
		if report != nil && report.Load.BackedUp {
			backedUp += g.Validators[i].Power
		}
		if report != nil && report.Load.Unsettled {
			unsettled += g.Validators[i].Power
		}
	}
	if unsettled >= g.Validators.OneHonest() {
		m.quorumWasLost = true
	}
	hasBacklog := backedUp > 0 || m.readsSealedBacklog(reports, read)
	awaitsBacklog := m.quorumWasLost && hasBacklog && now-m.resumed < loneBacklogTime
	// Liars are too few to withhold a quorum's word, or to say that a quorum was lost.
	isOver := heardSinceHalt >= g.Validators.Quorum() && !awaitsBacklog
	if isOver || now-m.resumed > maxSpell {
		m.resumed = 0
		m.quorumWasLost = false
	}
	spell := now - last
	if isHalt || isFirstBlock {
		spell = min(spell, blockTime) // A halt must not use up the protection that is needed after it.
	}
	spellsUntil := max(m.spellsUntil, now) + spellShare*spell
	limit := now + spellShare*maxSpell
	// One slow block can cost more than the allowance has left. It may still begin a spell, which later trading makes up for.
	mayBorrow := isLongGap && !m.CancelOnly && m.spellsUntil+spellShare*blockTime <= limit
	protecting := backedUp >= g.Validators.OneHonest() && (spellsUntil <= limit || mayBorrow)
	if protecting {
		m.spellsUntil = spellsUntil
	} else if awaitsBacklog {
		// That wait uses up the allowance too, or a full spell could follow it with no trading in between.
		m.spellsUntil = max(m.spellsUntil, min(spellsUntil, limit))
	}
	wasCancelOnly := m.CancelOnly
	m.CancelOnly = protecting || m.resumed != 0
	mayHaveShedQuotes := g.Rules.HaltGap > 0 && now-last > MaxSilence && !isFirstBlock
	if (wasCancelOnly || mayHaveShedQuotes) && !m.CancelOnly {
		m.reopeningUntil = now + reopeningTime
	}
	return m
}

// readsSealedBacklog reports whether a block reads a lane without coming to a report from after the halt. The lane may then hold
// more cancels from the halt. Its validator cannot say so in time, because a report goes behind all that it has sealed.
func (m Mode) readsSealedBacklog(reports []*block.Report, read []unit.Validator) bool {
	return slices.ContainsFunc(read, func(v unit.Validator) bool { return reports[v] == nil || reports[v].Time < m.resumed })
}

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

// Append encodes m.
func (m Mode) Append(b []byte) []byte {
	b = wire.AppendBool(b, m.CancelOnly)
	b = wire.AppendInt(b, m.resumed)
	b = wire.AppendBool(b, m.quorumWasLost)
	b = wire.AppendInt(b, m.lastGap)
	b = wire.AppendInt(b, m.spellsUntil)
	return wire.AppendInt(b, m.reopeningUntil)
}

// ReadMode decodes a Mode.
func ReadMode(r *wire.Reader) Mode {
	var m Mode
	m.CancelOnly = r.Bool()
	m.resumed = wire.Int[unit.Time](r)
	m.quorumWasLost = r.Bool()
	m.lastGap = wire.Int[unit.Time](r)
	m.spellsUntil = wire.Int[unit.Time](r)
	m.reopeningUntil = wire.Int[unit.Time](r)
	return m
}
