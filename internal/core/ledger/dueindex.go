package ledger

import (
	"cmp"
	"math"
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/grow"
	"github.com/halyard-exchange/halyard/internal/core/margin"
	"github.com/halyard-exchange/halyard/internal/core/wide"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A dueIndex finds the accounts that a move of the marks may have left due for liquidation, and reads no other.
//
// Each position has an alarm, at a level of its class's margin.Worth. A pool shares what it has above its maintenance
// margin among its positions, so it cannot be due until one of their alarms rings. For a pool of one position, that is
// at its liquidation price. Funding and a change of margins only move the Worth, and need no alarm to be set again.
//
// An alarm may ring early, or be of an account that has changed since. So validators' indexes can differ, and the
// index is no part of the ledger's root. It never changes.
type dueIndex struct {
	byLevel, byAccount alarmTree
}

// An alarm rings while its class's Worth is at or below its level. It has no pointers, for the collector's sake.
type alarm struct {
	level   int64
	address unit.Address
	market  unit.Market
	class   margin.Class
}

// ringsFirst orders alarms by market and class, and then from the highest level down.
func ringsFirst(a, b alarm) int {
	switch {
	case a.market != b.market:
		return cmp.Compare(a.market, b.market)
	case a.class != b.class:
		return cmp.Compare(a.class, b.class)
	case a.level != b.level:
		return cmp.Compare(b.level, a.level)
	}
	return compareAddresses(a.address, b.address)
}

func byOwner(a, b alarm) int {
	if order := compareAddresses(a.address, b.address); order != 0 {
		return order
	}
	return ringsFirst(a, b)
}

// with returns the index after some edits, which it reorders.
func (x dueIndex) with(edits []alarmEdit) dueIndex {
	copied := slices.Clone(edits)
	crewFor(len(edits)).Do(func() { x.byLevel = x.byLevel.with(copied) }, func() { x.byAccount = x.byAccount.with(edits) })
	return x
}

// appendEdits appends the edits that leave an account with just those alarms.
func (x dueIndex) appendEdits(edits []alarmEdit, address unit.Address, alarms []alarm) []alarmEdit {
	x.byAccount.ascend(alarm{address: address, level: math.MaxInt64}, func(old alarm) bool {
		if old.address != address {
			return false
		}
		for ; len(alarms) > 0 && byOwner(alarms[0], old) < 0; alarms = alarms[1:] {
			edits = append(edits, alarmEdit{alarm: alarms[0]})
		}
		if len(alarms) > 0 && alarms[0] == old {
			alarms = alarms[1:]
		} else {
			edits = append(edits, alarmEdit{old, true})
		}
		return true
	})
	for _, a := range alarms {
		edits = append(edits, alarmEdit{alarm: a})
	}
	return edits
}

// ringing lists the owner of each alarm that rings at the markets' marks, and did not at the earlier ones, of which there may be fewer.
// In a crash the same 100,000 would otherwise be listed in every block. It reads up to two more in each class that has any.
func (x dueIndex) ringing(markets []market, earlier []margin.Mark) (owners []watched) {
	for next, isLast := (alarm{level: math.MaxInt64}), false; !isLast; {
		isLast = true
		x.byLevel.ascend(next, func(a alarm) bool {
			worth := markets[a.market].mark.Worth(a.class).Int64()
			rangBefore, earlierWorth := false, int64(0)
			if a.level >= worth && int(a.market) < len(earlier) {
				earlierWorth = earlier[a.market].Worth(a.class).Int64()
				rangBefore = a.level >= earlierWorth
			}
			switch {
			case a.level < worth, rangBefore && earlierWorth <= worth:
				next, isLast = alarm{market: a.market, class: a.class + 1, level: math.MaxInt64}, false
			case rangBefore:
				next, isLast = alarm{market: a.market, class: a.class, level: earlierWorth - 1}, false
			default:
				owners = grow.Append(owners, watched{address: a.address})
			}
			return isLast
		})
	}
	return owners
}

// appendAlarms appends an account's alarms, by market. It reports false, and appends
// none, if the account is overdue or so near to being due that an alarm would ring at once.
func (h *head) appendAlarms(alarms []alarm, address unit.Address, a *Account) ([]alarm, bool) {
	spareOf := func(p *margin.Position, worth wide.Int) wide.Int { return worth.Mul(int64(p.Lots())).Add(p.Fixed()) }
	crossSpare := a.balance
	for i := range a.positions {
		p := &a.positions[i]
		if uint64(p.Lots()) > uint64(genesis.MaxOpenInterest) {
			return alarms, false // Only hostile records have that, and Load comes here before their root is checked.
		}
		if p.Size != 0 && !p.Isolated {
			crossSpare = crossSpare.Add(spareOf(p, h.markets[p.Market].mark.Worth(p.Class())))
		}
	}
	if a.overdue > 0 || crossSpare.Negative() {
		return alarms, false
	}
	before, crossNotional := len(alarms), h.crossNotional(a)
	for i := range a.positions {
		p := &a.positions[i]
		if p.Size == 0 {
			continue
		}
		mark := &h.markets[p.Market].mark
		worth, spare, notional := mark.Worth(p.Class()), crossSpare, crossNotional
		if p.Isolated {
			spare, notional = spareOf(p, worth), wide.Product(p.Lots(), mark.Value)
		}
		mayLose := wide.Floor(spare, wide.Of(mark.Value), notional).Int64() // each lot
		level := worth.Sub(wide.Of(mayLose)).Int64()
		if level >= worth.Int64() {
			return alarms[:before], false
		}
		alarms = grow.Append(alarms, alarm{level, address, p.Market, p.Class()})
	}
	return alarms, true
}

// watchAccounts makes the watchlist of a new or loaded state.
func (s *State) watchAccounts() {
	parts := s.directory.parts()
	edits, unindexed := make([][]alarmEdit, len(parts)), make([][]watched, len(parts))
	scanCrew.Each(len(parts), func(i int) {
		var alarms []alarm
		for address, a := range parts[i].scan(isPresent) {
			var isIndexed bool
			if alarms, isIndexed = s.appendAlarms(alarms, address, a); !isIndexed {
				unindexed[i] = append(unindexed[i], watched{address: address})
			}
		}
		edits[i] = make([]alarmEdit, len(alarms))
		for j, a := range alarms {
			edits[i][j].alarm = a
		}
	})
	empty := dueIndex{alarmTree{compare: ringsFirst}, alarmTree{compare: byOwner}}
	s.watchlist = watchlist{index: empty.with(slices.Concat(edits...)), accounts: slices.Concat(unindexed...)}
}

func (h *head) crossNotional(a *Account) wide.Int {
	_, notional := h.crossLeverage(a)
	return notional
}
