package ledger

import (
	"cmp"
	"iter"
	"math"
	"slices"

	"github.com/tidwall/btree"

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
// index is no part of the ledger's root. It never changes once a State has it.
type dueIndex struct {
	byLevel   *btree.BTreeG[alarm]
	byAccount *btree.BTreeG[alarm]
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
	return cmp.Or(compareAddresses(a.address, b.address), cmp.Compare(a.market, b.market))
}

// newDueIndex indexes some alarms, which are in order of account. It sorts them.
func newDueIndex(alarms []alarm) dueIndex {
	load := func(compare func(a, b alarm) int) *btree.BTreeG[alarm] {
		tree := btree.NewBTreeGOptions(func(a, b alarm) bool { return compare(a, b) < 0 }, btree.Options{Degree: 16})
		for _, a := range alarms {
			tree.Load(a)
		}
		return tree
	}
	index := dueIndex{byAccount: load(byOwner)}
	slices.SortFunc(alarms, ringsFirst)
	index.byLevel = load(ringsFirst)
	return index
}

// clone returns an index that may be changed. It copies nodes only as they are written.
func (x dueIndex) clone() dueIndex { return dueIndex{x.byLevel.Copy(), x.byAccount.Copy()} }

// replace gives an account new alarms, which may be none. It returns how many alarms it has removed or set.
func (x dueIndex) replace(address unit.Address, alarms []alarm) int {
	var old []alarm
	x.byAccount.Ascend(alarm{address: address}, func(a alarm) bool {
		if a.address == address {
			old = append(old, a)
		}
		return a.address == address
	})
	for _, a := range old {
		x.byAccount.Delete(a)
		x.byLevel.Delete(a)
	}
	for _, a := range alarms {
		x.byAccount.Set(a)
		x.byLevel.Set(a)
	}
	return len(old) + len(alarms)
}

// ringing yields the owner of each alarm that rings at the markets' marks. It reads one more in each class that has any.
func (x dueIndex) ringing(markets []market) iter.Seq[unit.Address] {
	return func(yield func(unit.Address) bool) {
		cursor := x.byLevel.Iter()
		defer cursor.Release()
		for found := cursor.First(); found; {
			first := cursor.Item()
			worth := markets[first.market].mark.Worth(first.class).Int64()
			for a := first; found && a.market == first.market && a.class == first.class && a.level >= worth; a = cursor.Item() {
				if !yield(a.address) {
					return
				}
				found = cursor.Next()
			}
			found = cursor.Seek(alarm{market: first.market, class: first.class + 1, level: math.MaxInt64})
		}
	}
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
	alarms, unindexed := make([][]alarm, len(parts)), make([][]watched, len(parts))
	scanCrew.Each(len(parts), func(i int) {
		for address, a := range parts[i].scan(isPresent) {
			var isIndexed bool
			if alarms[i], isIndexed = s.appendAlarms(alarms[i], address, a); !isIndexed {
				unindexed[i] = append(unindexed[i], watched{address: address})
			}
		}
	})
	s.watchlist = watchlist{index: newDueIndex(slices.Concat(alarms...)), accounts: slices.Concat(unindexed...)}
}
