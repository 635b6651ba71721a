package rota

// This file says who can take a turn, and whose failed turn was no lie.

import (
	"cmp"
	"slices"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// A validator is ready only if its last report is at most readyFor older than the others'.
	readyFor = 3 * unit.Second

	// A first strike is excused if its validator is unready within excuseWithin, which a crash takes readyFor to show.
	// Only excusedRest is then left of its rest. That outlasts a slow spell, and takes no place from a strike.
	excuseWithin = 5 * unit.Second
	excusedRest  = 30 * unit.Second
)

// reportedTo is the latest time that reports with a third of the power have reached. An honest report has reached it,
// and f validators that are down or lie cannot hold it back.
func (r *Rota) reportedTo(reports []*block.Report) (reached unit.Time, isKnown bool) {
	newestFirst := slices.DeleteFunc(slices.Clone(reports), func(p *block.Report) bool { return p == nil })
	slices.SortFunc(newestFirst, func(a, b *block.Report) int { return cmp.Compare(b.Time, a.Time) })
	var power int64
	for _, p := range newestFirst {
		if power += r.power(int(p.Validator)); power >= r.network.Validators.OneHonest() {
			return p.Time, true
		}
	}
	return 0, false
}

// saysReady goes by a validator's last report, if that is no older than since, and by the others' word on its votes.
func (r *Rota) saysReady(l Ledger, v int, since unit.Time) bool {
	isPardoned := slices.Contains(r.network.Pardoned, v)
	if v >= len(l.Reports) || l.Reports[v] == nil {
		return isPardoned
	}
	isSilent := l.Protocol >= genesis.Protocol5 && !isPardoned && slices.Contains(l.Silent, v)
	return !isSilent && !l.Reports[v].Load.IsUnready() && l.Reports[v].Time >= since
}

// noteReadiness compares each report with the others and not with a clock, so that a stall makes nobody unready.
// If so few are ready that all of them may be liars, everyone counts as ready.
func (r *Rota) noteReadiness(l Ledger) {
	reached, _ := r.reportedTo(l.Reports)
	saysReady := func(v int) bool { return r.saysReady(l, v, reached-readyFor) }
	areTooFew := r.powerOf(saysReady) < r.network.Validators.OneHonest()
	for v := range r.seats {
		r.seats[v].setReady(areTooFew || saysReady(v), l.Protocol)
	}
}

// forgetAges follows an empty block. Reports may seem old only because the others' clocks are ahead, and then just their
// own validators can date a cut that gets the votes. No later report could show that, since it takes a cut to bring one.
func (r *Rota) forgetAges(l Ledger) {
	if l.Protocol < genesis.Protocol5 {
		return
	}
	for v := range r.seats {
		r.seats[v].isReady = r.seats[v].isReady || r.saysReady(l, v, 0)
	}
}

// setReady also shortens the rest of a validator whose absence explains its first strike. A crash or a slow spell fails
// a turn before any report can show it. The strike stays, so a liar gains one turn by pretending.
//
// Before protocol 5 any absence during the rest ends it, though in an overload most validators are unready now and then.
func (s *seat) setReady(isReady bool, protocol genesis.Protocol) {
	isBack := isReady && !s.isReady
	switch {
	case protocol >= genesis.Protocol5:
		if !isReady && s.awaitsExcuse() {
			s.rest, s.ailing = excusedRest, excusedRest
		}
	case isBack && s.restsForFirstStrike():
		s.rest = 0
	}
	s.isReady = isReady
}

func (s *seat) restsForFirstStrike() bool {
	return s.strikes == 1 && s.restsForStrike() && s.rest <= firstStrikeRest
}

// awaitsExcuse also holds until the first fresh cut after the strike, since no report can come sooner.
func (s *seat) awaitsExcuse() bool {
	return s.restsForFirstStrike() && (s.hasWasted || s.rest >= firstStrikeRest-excuseWithin)
}

// AwaitsExcuse reports whether a validator has just had its first strike. From protocol 5, its rest is cut short if it now
// reports that it is unready.
func (r *Rota) AwaitsExcuse(v int) bool { return r.power(v) > 0 && r.seats[v].awaitsExcuse() }
