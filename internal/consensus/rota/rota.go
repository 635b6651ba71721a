package rota

import (
	"cmp"
	"slices"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// A cut is stale if the reports that it has read are over staleAfter older than its own time.
	staleAfter = 1500 * unit.Millisecond

	// leastPar is the least that par is taken to be, so that a quick network is not held to its own best pace.
	leastPar = 700 * unit.Millisecond
	// maxCost bounds the cost of a turn, and so what an outage can do to par.
	maxCost = 6 * unit.Second

	// A turn that costs over 1.25 times par earns restPerExcess times the excess as rest, up to longestSlowRest.
	// That is less than a strike earns, so that slow turns do not crowd failed ones out of the places for resting.
	restPerExcess   = 1000
	longestSlowRest = 120 * unit.Second
	// The first strike earns firstStrikeRest, and each further one four times as much as the last.
	firstStrikeRest = 240 * unit.Second
	maxStrikes      = 3
	// Every strikeLife, each validator loses one strike.
	strikeLife = 2 * 3600 * unit.Second
)

// nobody stands in for a validator's number.
const nobody = -1

// A Network is what a Rota takes from the charter of its height.
type Network struct {
	Validators genesis.Validators
	// Draw lists every validator once, in the order in which they open heights.
	Draw []int
	// Pace is how many of its blocks stand for one of 250 ms; 0 means 1.
	Pace int
	// Pardoned lists validators that never rest, are waited for even if they do not vote, and are ready until they first report.
	// It is for test rigs, whose liars need many turns.
	Pardoned []int
}

// A Rota says who proposes at one height, which is called the open one. It is immutable.
type Rota struct {
	network Network

	seats   []seat         // by validator
	openers [Lookahead]int // who has round 0 of the open height, and of the next ones
	drawn   uint64         // how many places of the endlessly repeated draw have been used or passed
	failed  int            // how many turns have failed since the last block with a cut

	time unit.Time // of the last block
	last turn      // that block's, which is charged once the next block shows when it committed

	order []int // the open height's proposers, by round. It follows from the rest, and is not encoded.
}

// A seat is what the rota remembers of one validator.
type seat struct {
	isReady   bool
	hasWasted bool      // a turn, since the last fresh cut
	strikes   int       // one for each failed turn
	rest      unit.Time // what is left of it, in whole seconds
	ailing    unit.Time // how much of that is for its own word that it is slow; 0 before protocol 5
	cost      unit.Time // of its last turn in whole milliseconds, or 0 if it has had none
}

// A turn is one that gave a block with a cut.
type turn struct {
	maker    int       // or nobody, after an empty block
	began    unit.Time // when the block fell due, or 0 if it was made in a later round
	cutTime  unit.Time
	earliest unit.Time // for the next cut
}

// A Block is what the rota needs to know of a committed block.
type Block struct {
	Height unit.Height
	// Maker is the proposer that its header names. The round of its commit is of no use, since validators can differ on it.
	Maker int
	// Time is the median time of the votes that committed its parent.
	Time    unit.Time
	IsEmpty bool
	Ledger
}

// Ledger is what the rota needs to know of the ledger after a block.
type Ledger struct {
	CutTime  unit.Time       // of the last block that had a cut
	Earliest unit.Time       // the least time that the next cut may have
	Reports  []*block.Report // each validator's latest, or nil
	// Silent lists the validators whose votes over half of the power says that it is not getting.
	Silent   []int
	Protocol genesis.Protocol
}

// First returns the rota of the first height that has one. Everyone is ready, and nobody rests.
func First(network Network, height unit.Height) *Rota {
	r := &Rota{network: network, seats: make([]seat, len(network.Validators)), last: turn{maker: nobody}}
	r.noteReadiness(Ledger{})
	for range Lookahead {
		r.drawOpener(false)
	}
	r.order = r.drawRounds(height)
	return r
}

// After returns the rota of the next height, given the block that the open height has committed.
func (r *Rota) After(b Block) *Rota {
	next := *r
	next.seats = slices.Clone(r.seats)
	next.passTime(b.Time)
	due := max(b.Time, r.last.earliest)
	next.charge(r.last, due)

	round := max(slices.Index(r.order, b.Maker), 0)
	failures := r.order[:round]
	if b.IsEmpty {
		failures = r.order[:round+1]
	}
	for _, v := range failures {
		next.strike(v, r.par())
	}
	next.last = turn{maker: nobody}
	if b.IsEmpty {
		next.forgetAges(b.Ledger)
	} else {
		next.noteCut(b, round, due)
	}
	next.drawOpener(b.Protocol >= genesis.Protocol5)
	next.order = next.drawRounds(b.Height + 1)
	return &next
}

// passTime shortens every rest, and forgives strikes when that is due.
func (r *Rota) passTime(now unit.Time) {
	now = max(now, r.time)
	rested := (now/unit.Second - r.time/unit.Second) * unit.Second
	forgiven := int(min(now/strikeLife-r.time/strikeLife, maxStrikes))
	for v := range r.seats {
		s := &r.seats[v]
		s.rest, s.ailing = max(s.rest-rested, 0), max(s.ailing-rested, 0)
		s.strikes = max(s.strikes-forgiven, 0)
	}
	r.time = now
}

// charge works out the cost of a turn: how long it lasted, plus the age of its cut when it ended. It ends when the
// next block falls due, so a cut that is dated ahead counts against its own maker, and not against the next.
//
// A later round's turn is not charged, since no block shows when it began.
func (r *Rota) charge(t turn, ended unit.Time) {
	if t.maker == nobody || t.began == 0 {
		return
	}
	cost := (ended - t.began) + (ended - t.cutTime)
	if isParKnown := r.medianCost() > 0; isParKnown {
		r.restForSlowness(t.maker, cost-r.parForRests()*5/4)
	}
	r.seats[t.maker].setCost(cost)
}

func (s *seat) setCost(cost unit.Time) {
	s.cost = max(min(cost, maxCost)/unit.Millisecond, 1) * unit.Millisecond
}

func (r *Rota) restForSlowness(v int, excess unit.Time) {
	earned := restPerExcess * min(max(excess, 0), longestSlowRest/restPerExcess)
	r.seats[v].rest = max(r.seats[v].rest, earned/unit.Second*unit.Second)
}

// strike notes a turn that gave no block, or an empty one. It costs twice par, so if most validators fail, the
// timeout doubles.
func (r *Rota) strike(v int, par unit.Time) {
	s := &r.seats[v]
	if !s.restsForStrike() { // A long stall comes to the resting too, and one outage must not count several times.
		s.strikes++
	}
	s.strikes = min(max(s.strikes, 1), maxStrikes)
	s.rest = max(s.rest, firstStrikeRest<<(2*(s.strikes-1)))
	s.hasWasted = true
	s.setCost(2 * par)
	r.failed++
}

// restsForStrike reports whether more of a rest is left than slowness can earn.
func (s *seat) restsForStrike() bool { return s.rest > longestSlowRest }

// noteCut takes a block with a cut, which was made in that round of a height that fell due at that time.
func (r *Rota) noteCut(b Block, round int, due unit.Time) {
	if r.failed > 0 && r.followsOutage(b.Reports) {
		r.forgiveStall()
	}
	r.failed = 0
	r.last = turn{maker: b.Maker, cutTime: b.CutTime, earliest: b.Earliest}
	if round == 0 {
		r.last.began = due
	}
	r.noteReadiness(b.Ledger)
	r.restForStrain(b.Ledger)

	readTo, isKnown := r.reportedTo(b.Reports)
	if isKnown && b.CutTime-readTo > staleAfter {
		r.seats[b.Maker].hasWasted = true
		r.restForSlowness(b.Maker, b.CutTime-readTo-staleAfter)
		return
	}
	for v := range r.seats {
		r.seats[v].hasWasted = false
	}
}

// followsOutage reports whether a third of the power has just restarted, or been cut off.
func (r *Rota) followsOutage(reports []*block.Report) bool {
	isUnsettled := func(v int) bool { return v < len(reports) && reports[v] != nil && reports[v].Load.Unsettled }
	return r.powerOf(isUnsettled) >= r.network.Validators.OneHonest()
}

// forgiveStall takes back the first strikes of a stall in which no proposer could have found witnesses.
func (r *Rota) forgiveStall() {
	for v := range r.seats {
		if s := &r.seats[v]; s.hasWasted && s.strikes == 1 {
			s.strikes, s.rest, s.ailing = 0, 0, 0
		}
	}
}

// par is the usual cost of a turn.
func (r *Rota) par() unit.Time { return max(r.medianCost(), leastPar) }

// parForRests has a lower floor where blocks are quicker, or a host that doubled every wait would never seem slow.
// The timeout keeps the higher floor, since a failed round costs more than a slow one.
func (r *Rota) parForRests() unit.Time {
	return max(r.medianCost(), leastPar/unit.Time(max(r.network.Pace, 1)))
}

// medianCost takes one cost from each ready validator, so that liars count for no more than their power, however
// many of the turns they have had. It is 0 until half of that power has had a turn.
func (r *Rota) medianCost() unit.Time {
	return medianOfReady(r, func(v int) unit.Time { return r.seats[v].cost })
}

// medianOfReady is the median of a figure among the ready validators, by power.
func medianOfReady[T cmp.Ordered](r *Rota, figureOf func(v int) T) (median T) {
	ready := r.those(r.isReady)
	slices.SortFunc(ready, func(a, b int) int { return cmp.Compare(figureOf(a), figureOf(b)) })
	left := r.powerOf(r.isReady)
	for _, v := range ready {
		if left -= 2 * r.power(v); left <= 0 {
			return figureOf(v)
		}
	}
	return median
}

func (r *Rota) isReady(v int) bool { return r.seats[v].isReady }

func (r *Rota) power(v int) int64 { return r.network.Validators.PowerOf(unit.Validator(v)) }

// those lists the validators that have any power and pass a test, in the order of the draw.
func (r *Rota) those(passes func(v int) bool) []int {
	return slices.DeleteFunc(slices.Clone(r.network.Draw), func(v int) bool { return r.power(v) == 0 || !passes(v) })
}

func (r *Rota) powerOf(counts func(v int) bool) (power int64) {
	for v := range r.seats {
		if counts(v) {
			power += r.power(v)
		}
	}
	return power
}
