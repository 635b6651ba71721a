package ledger

// Every block must find the accounts that are due for liquidation. If any mark has changed, it values them all.
//
// That reads little: each page keeps an exposure for each open position, and they stream from memory.
// Only an account with many open positions, or one that turns out to be due, is read itself. If no mark has changed, only an account
// that was due in the last block or that changed in it can be due now, and the last block has listed those.

import (
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/grow"
	"github.com/halyard-exchange/halyard/internal/core/margin"
	"github.com/halyard-exchange/halyard/internal/core/prefetch"
	"github.com/halyard-exchange/halyard/internal/core/wide"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// An exposure is what a survey needs of one position. Those of a pool come together, and
// their sum is the pool's equity less its maintenance margin.
type exposure struct {
	fixed    wide.Int // the part that no mark changes, which for a cross pool's last includes its balance
	size     unit.Lots
	market   unit.Market
	slot     uint8
	endsPool bool
}

// maxListedPositions is the most open ones that an account with exposures has. A change of any account copies all its page's.
const maxListedPositions = 8

// listedPositions counts the open positions, unless they are too many. An old account has a closed one in each market that it has traded.
func (a *Account) listedPositions() (open int, isListed bool) {
	for i := range a.positions {
		if a.positions[i].Size != 0 {
			if open++; open > maxListedPositions {
				return 0, false
			}
		}
	}
	return open, true
}

// appendExposures leaves out what could never make a pool due.
func appendExposures(exposures []exposure, a *Account, i slot) []exposure {
	for j := range a.positions {
		if p := &a.positions[j]; p.Isolated && (p.Size != 0 || p.Fixed().Negative()) {
			exposures = append(exposures, exposure{p.Fixed(), p.Size, p.Market, uint8(i), true})
		}
	}
	before, fixed := len(exposures), a.balance
	for j := range a.positions {
		if p := &a.positions[j]; !p.Isolated {
			if fixed = fixed.Add(p.Fixed()); p.Size != 0 {
				exposures = append(exposures, exposure{size: p.Size, market: p.Market, slot: uint8(i)})
			}
		}
	}
	if len(exposures) == before {
		if !fixed.Negative() {
			return exposures
		}
		exposures = append(exposures, exposure{slot: uint8(i)})
	}
	last := &exposures[len(exposures)-1]
	last.fixed, last.endsPool = fixed, true
	return exposures
}

// A valuer chooses the accounts that may be suspects at the marks of some markets.
type valuer struct {
	markets []market
	plain   []margin.PlainExcess // by market
}

func newValuer(markets []market) *valuer {
	v := &valuer{markets, make([]margin.PlainExcess, len(markets))}
	for i := range markets {
		v.plain[i] = markets[i].mark.PlainExcess()
	}
	return v
}

func (*valuer) prefetch(p *accountPage) {
	prefetch.Slice(p.exposures)
	byTraits(isOverdue).prefetch(p)
}

func (v *valuer) choose(p *accountPage) slots {
	chosen := p.isUnlisted | p.having(isOverdue)
	var excess wide.Int
	for i := range p.exposures {
		x := &p.exposures[i]
		if plain, lots := &v.plain[x.market], max(x.size, -x.size); plain.Covers(lots) {
			excess = excess.Add(x.fixed).Add(plain.Of(x.size, lots))
		} else {
			excess = excess.Add(x.fixed).Add(v.markets[x.market].mark.ExcessOf(x.size))
		}
		if x.endsPool {
			if excess.Negative() {
				chosen |= 1 << (x.slot % maxPageAccounts)
			}
			excess = wide.Zero
		}
	}
	return chosen
}

// anyDue reports whether any of a's pools is below its maintenance margin. It works out nothing else.
func (v *valuer) anyDue(a *Account) bool {
	cross := a.balance
	for i := range a.positions {
		p := &a.positions[i]
		var excess wide.Int
		if plain := &v.plain[p.Market]; plain.Covers(p.Lots()) {
			excess = p.Fixed().Add(plain.Of(p.Size, p.Lots()))
		} else {
			excess = p.Excess(&v.markets[p.Market].mark)
		}
		if !p.Isolated {
			cross = cross.Add(excess)
		} else if excess.Negative() {
			return true
		}
	}
	return cross.Negative()
}

// A survey is what a block finds among its parent's accounts, at its own prices.
type survey struct {
	// suspects were due in the last block, or would be in this one if it left them alone.
	// They are in order of address.
	suspects    []addressedAccount
	anyBankrupt bool
}

// BeginSurvey starts to rate, on other goroutines, the pools that are due. Liquidate would otherwise wait for that.
// Call it after Open, when there are cores to spare. It changes nothing but speed.
func (d *Draft) BeginSurvey() {
	if _, hasBackstop := d.backstop(); d.liquidationsWait() || hasBackstop && d.handoverFills == 0 {
		go d.surveyedDue()
	} else {
		go d.rankAhead()
	}
}

// takeSurvey reads only the parent and the marks, neither of which changes after Open,
// so any goroutine may run it.
func (d *Draft) takeSurvey() (all survey) {
	v := newValuer(d.markets)
	if left := d.parent.leftDue; left.holdsAt(d.markets) {
		var room Account
		var copies grow.Pile[Account]
		for _, address := range left.accounts {
			if a := d.parent.directory.peek(address, &room); a != nil {
				all.consider(d, v, address, a, &copies)
			}
		}
		return all
	}
	parts := d.parent.directory.parts()
	found, suspects := make([]survey, len(parts)), make([][]addressedAccount, len(parts))
	scanCrew.Each(len(parts), func(i int) {
		var own survey
		var copies grow.Pile[Account]
		for address, a := range readChosen(parts[i].pages, v) {
			own.consider(d, v, address, a, &copies)
		}
		found[i], suspects[i] = own, own.suspects
	})
	return survey{slices.Concat(suspects...), slices.ContainsFunc(found, func(s survey) bool { return s.anyBankrupt })}
}

// consider adds a copy of an account, if it is a suspect.
func (s *survey) consider(d *Draft, v *valuer, address unit.Address, a *Account, copies *grow.Pile[Account]) {
	if a.overdue > 0 || v.anyDue(a) {
		kept := copies.New()
		*kept = *a
		s.suspects = grow.Append(s.suspects, addressedAccount{address, kept})
		s.anyBankrupt = s.anyBankrupt || d.anyBankrupt(a)
	}
}

// rateSuspects lists their pools that could be liquidated, in several lists that each have the worst first.
func (d *Draft) rateSuspects() [][]duePool {
	parts := slices.Collect(slices.Chunk(d.survey().suspects, accountsPerPart))
	due := make([][]duePool, len(parts))
	scanCrew.Each(len(parts), func(i int) { due[i] = d.rateDue(parts[i]) })
	return due
}

// leftDue lists, in order, all the accounts that a block may have left due or overdue at its marks. It only spares
// the next block a scan, so it is no part of the root. It is nil after a load, and if they were too many.
type leftDue struct {
	markets  []market
	accounts []unit.Address
}

// maxLeftDue is where looking them up one by one would take as long as the scan.
const maxLeftDue = 4096

func (l *leftDue) holdsAt(markets []market) bool {
	if l == nil || len(l.markets) != len(markets) {
		return false
	}
	for i := range markets {
		if l.markets[i].mark != markets[i].mark {
			return false
		}
	}
	return true
}

// listLeftDue is for a block whose accounts will change no more.
func (d *Draft) listLeftDue() *leftDue {
	suspects := d.survey().suspects
	if len(suspects) > maxLeftDue {
		return nil
	}
	left := &leftDue{markets: d.markets}
	for _, a := range suspects {
		left.accounts = append(left.accounts, a.address)
	}
	for _, t := range d.edited {
		if t.fields().overdue > 0 || t.isDue() {
			left.accounts = append(left.accounts, t.address)
		}
	}
	slices.SortFunc(left.accounts, compareAddresses)
	left.accounts = slices.Compact(left.accounts)
	return left
}
