package ledger

// Every block must find the accounts that are due for liquidation.
//
// A scan values them all. It also makes a watchlist, of those that could fall due while each price stays within a
// narrow range. Later blocks value only those, and add the accounts that they change, until a price leaves its range.

import (
	"iter"
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/grow"
	"github.com/halyard-exchange/halyard/internal/core/margin"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A watchlist has all the accounts that are overdue, or may be due at some marks within its ranges.
// It only spares a scan, so it is no part of the root. After a load it is empty, and has no ranges.
type watchlist struct {
	ranges   []margin.Range // by market
	accounts []unit.Address // in order
}

const (
	// A range reaches one part in rangeParts of its market's maintenance margin to each side.
	rangeParts = 4
	// To look up more than one in lookupCost of the accounts takes longer than to scan them.
	lookupCost = 4
)

// rangesAround are those of a new watchlist.
func rangesAround(markets []market) []margin.Range {
	ranges, ends := make([]margin.Range, len(markets)), make([][2]margin.Mark, len(markets))
	for i := range markets {
		m := &markets[i]
		reach := m.shareOfIndex(m.spec.MaintenanceMargin) / rangeParts
		ends[i] = [2]margin.Mark{m.markAt(m.index - reach), m.markAt(min(m.index+reach, m.maxPrice))}
		ranges[i] = margin.NewRange(&ends[i][0], &ends[i][1])
	}
	return ranges
}

// holdsAt reports whether the list has all the accounts that are due at the marks of some markets.
func (w *watchlist) holdsAt(markets []market) bool {
	if len(w.ranges) != len(markets) {
		return false
	}
	for i := range markets {
		if !w.ranges[i].Holds(&markets[i].mark) {
			return false
		}
	}
	return true
}

// wants reports whether an account belongs on the list.
func (w *watchlist) wants(a *Account) bool {
	return a.overdue != 0 || margin.MayBeDue(w.ranges, a.balance, a.positions)
}

// with adds some accounts, which are in order.
func (w watchlist) with(more []unit.Address) watchlist {
	if len(more) > 0 {
		w.accounts = union(w.accounts, more)
	}
	return w
}

// A survey is what a block finds among the accounts that it begins with, at its own prices.
type survey struct {
	watchlist
	// suspects are overdue, or would be due if the block left them alone. They are in order of address.
	suspects    []locatedAccount
	anyBankrupt bool
	// longestOverdue is that of the suspect which has waited longest.
	longestOverdue overdue
}

// BeginSurvey starts to rate, on other goroutines, the pools that are due, and to hash a settlement's parties.
// Liquidate and Seal would otherwise wait for those.
// Call it after Open, when there are cores to spare. It changes nothing but speed.
func (d *Draft) BeginSurvey() {
	_, hasBackstop := d.backstop()
	mayDeleverage := !d.liquidationsWait() && !hasBackstop
	willHash := d.committed == nil
	go func() {
		if d.rating(); mayDeleverage {
			d.scoreAhead()
		}
		if willHash {
			d.uneditedDirectory()
		}
	}()
}

func (d *Draft) surveyAfterClosing() survey {
	if len(d.handedOver.accounts) == 0 {
		return d.parentsSurvey()
	}
	return d.takeSurvey(d.accounts, d.parentsSurvey().with(d.handedOver.watched))
}

// takeSurvey reads of h only the marks, which do not change after Open. So any goroutine may run it.
func (h *head) takeSurvey(accounts directory, last watchlist) survey {
	var parts []iter.Seq2[locatedAccount, *Account]
	if last.holdsAt(h.markets) && len(last.accounts) <= max(accounts.len()/lookupCost, accountsPerPart) {
		for some := range slices.Chunk(last.accounts, itemsPerHelper) {
			parts = append(parts, accounts.lookUp(some))
		}
	} else {
		last.ranges = rangesAround(h.markets)
		for _, part := range accounts.parts() {
			parts = append(parts, readChosen(part, atRisk{}))
		}
	}
	marks := make([]margin.Range, len(h.markets))
	for i := range marks {
		marks[i] = margin.NewRange(&h.markets[i].mark, &h.markets[i].mark)
	}
	found := make([]survey, len(parts))
	scanCrew.Each(len(parts), func(i int) {
		own := survey{watchlist: watchlist{ranges: last.ranges}}
		for at, a := range parts[i] {
			own.consider(h, marks, at, a)
		}
		found[i] = own
	})
	return joinSurveys(last.ranges, found)
}

// consider adds an account, if it belongs on the watchlist. Each of the marks is a range of one.
func (s *survey) consider(h *head, marks []margin.Range, at locatedAccount, a *Account) {
	if !s.wants(a) {
		return
	}
	s.accounts = grow.Append(s.accounts, *at.address())
	if a.overdue != 0 || margin.MayBeDue(marks, a.balance, a.positions) {
		s.suspects = grow.Append(s.suspects, at)
		s.anyBankrupt = s.anyBankrupt || h.anyBankrupt(a)
		s.longestOverdue = longerOverdue(s.longestOverdue, a.overdue)
	}
}

func joinSurveys(ranges []margin.Range, parts []survey) (all survey) {
	watched, suspects := make([][]unit.Address, len(parts)), make([][]locatedAccount, len(parts))
	for i, part := range parts {
		watched[i], suspects[i] = part.accounts, part.suspects
		all.anyBankrupt = all.anyBankrupt || part.anyBankrupt
		all.longestOverdue = longerOverdue(all.longestOverdue, part.longestOverdue)
	}
	all.watchlist, all.suspects = watchlist{ranges, slices.Concat(watched...)}, slices.Concat(suspects...)
	return all
}

// atRisk chooses the accounts that a watchlist could want.
type atRisk struct{}

func (atRisk) prefetch(*accountPage)       {}
func (atRisk) choose(p *accountPage) slots { return p.isAtRisk }
