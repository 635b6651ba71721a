package ledger

import (
	"math"
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/grow"
	"github.com/halyard-exchange/halyard/internal/core/margin"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Every block must find the accounts that are due for liquidation. It values those whose alarms ring in the
// dueIndex, and those that have changed lately. A busy account changes in every block, and setting its alarms
// takes longer than valuing it, so that waits until it has been quiet for a while.

const (
	// quietBlocks is how long that is, for each of its positions. Valuing it so often takes about as long as setting their alarms.
	quietBlocks = 8
	// alarmsPerBlock bounds the alarms that a block sets or removes. Other accounts are valued until their turn comes.
	alarmsPerBlock = 8192
)

// A watchlist covers every account that has a position: by its alarms, or else by listing it. It lists all that are overdue.
// It may list others too, so validators' lists can differ, and it is no part of the ledger's root.
type watchlist struct {
	index    dueIndex
	accounts []watched     // by address; some may have closed
	marks    []margin.Mark // by market: it lists every account with an alarm that rings at these
	floors   floors        // see cushion.go
}

type watched struct {
	address     unit.Address
	wait        uint8 // for how many more blocks it is listed, at least
	isCushioned bool
}

// with also lists the accounts that a block has changed, which come by address.
func (w watchlist) with(edits []addressedAccount) watchlist {
	changed := make([]watched, len(edits))
	for i, edit := range edits {
		changed[i] = watched{address: edit.address, wait: quietBlocks}
		if edit.Account != nil {
			changed[i].wait = uint8(min(quietBlocks*max(len(edit.positions), 1), math.MaxUint8))
		}
	}
	w.accounts = mergeWatched(w.accounts, changed)
	return w
}

// mergeWatched joins two lists that are in order of address. It keeps each address once, with its longest wait.
func mergeWatched(a, b []watched) []watched {
	merged := make([]watched, 0, len(a)+len(b))
	for len(a)+len(b) > 0 {
		if len(a) == 0 || len(b) > 0 && compareAddresses(b[0].address, a[0].address) < 0 {
			a, b = b, a
		}
		if last := len(merged) - 1; last >= 0 && merged[last].address == a[0].address {
			merged[last].wait = max(merged[last].wait, a[0].wait)
			merged[last].isCushioned = merged[last].isCushioned && a[0].isCushioned
		} else {
			merged = append(merged, a[0])
		}
		a = a[1:]
	}
	return merged
}

// A survey is what a block finds among its parent's accounts, at its own prices.
type survey struct {
	// suspects were due in the last block, or would be in this one if it left them alone.
	// They are in order of address.
	suspects []addressedAccount
	// due are their pools that could be liquidated, in several lists that each have the worst first.
	due         [][]duePool
	anyBankrupt bool
	// valued are all the accounts that it looked at, or passed over as cushioned by those floors. They are in order of address.
	valued []watched
	floors floors
}

// BeginSurvey starts to value, on other goroutines, the accounts that may be due. Liquidate would otherwise wait for that.
// Call it after Open, when there are cores to spare. It changes nothing but speed.
func (d *Draft) BeginSurvey() {
	go d.watching()
}

// takeSurvey reads only the parent and the marks, neither of which changes after Open,
// so any goroutine may run it.
func (d *Draft) takeSurvey() survey {
	ringing := d.parent.watchlist.index.ringing(d.markets, d.parent.watchlist.marks)
	slices.SortFunc(ringing, func(a, b watched) int { return compareAddresses(a.address, b.address) })
	valued := mergeWatched(d.parent.watchlist.accounts, ringing)

	floors := d.parent.watchlist.floors
	floorsHold := floors.hold(d.markets)
	if !floorsHold {
		floors = floorsBelow(d.markets)
	}
	var exposed []*watched
	for i := range valued {
		if w := &valued[i]; !floorsHold || !w.isCushioned {
			exposed = grow.Append(exposed, w)
		}
	}
	parts := slices.Collect(slices.Chunk(exposed, accountsPerPart))
	suspects := make([][]addressedAccount, len(parts))
	due, bankrupt := make([][]duePool, len(parts)), make([]bool, len(parts))
	scanCrew.Each(len(parts), func(i int) {
		for w, a := range d.parent.directory.peekAll(parts[i]) {
			w.isCushioned = a.overdue == 0 && floors.cushion(a)
			if !w.isCushioned && (a.overdue > 0 || d.anyDue(a)) {
				suspects[i] = grow.Append(suspects[i], addressedAccount{w.address, new(*a)})
			}
		}
		due[i], bankrupt[i] = d.rateDue(suspects[i])
	})
	return survey{slices.Concat(suspects...), due, slices.Contains(bankrupt, true), valued, floors}
}

// renewWatchlist sets the alarms of the surveyed accounts that are quiet and safe, and lists the others.
// It reads what takeSurvey does, and so knows nothing of this block's changes.
func (d *Draft) renewWatchlist() watchlist {
	s := d.survey()
	next := watchlist{index: d.parent.watchlist.index, accounts: make([]watched, 0, len(s.valued)), floors: s.floors}
	next.marks = make([]margin.Mark, len(d.markets))
	for i := range d.markets {
		next.marks[i] = d.markets[i].mark
	}
	suspects := s.suspects
	var alarms []alarm
	var edits []alarmEdit
	var account Account
	for _, w := range s.valued {
		isSuspect := len(suspects) > 0 && suspects[0].address == w.address
		if isSuspect {
			suspects = suspects[1:]
		}
		isIndexed := !isSuspect && w.wait == 0 && len(edits) < alarmsPerBlock
		if isIndexed {
			alarms = alarms[:0]
			if a := d.parent.directory.peek(w.address, &account); a != nil {
				alarms, isIndexed = d.appendAlarms(alarms, w.address, a)
			}
		}
		if isIndexed {
			edits = next.index.appendEdits(edits, w.address, alarms)
		} else {
			next.accounts = append(next.accounts, watched{w.address, max(w.wait, 1) - 1, w.isCushioned})
		}
	}
	next.index = next.index.with(edits)
	return next
}
