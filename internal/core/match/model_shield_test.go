package match

import (
	"iter"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// This is the model's part for "Dust orders" in doc.go.

// inTheWay yields the makers that a taker meets, each with the steps that it takes, and drops the others.
// The caller adds those up in met.
func (m *model) inTheWay(o *modelOrder, makers []*modelOrder, met *int) iter.Seq2[*modelOrder, int] {
	firstRoom, firstUnreserved := m.sureSteps(o, 0), m.spareRoom(o)
	least := m.room.roomToClear
	if o.IsTWAP() {
		least /= 2
	}
	return func(yield func(*modelOrder, int) bool) {
		var aside []*modelOrder
		meetThoseAside := func() bool {
			for ; len(aside) > 0; aside = aside[1:] {
				if !yield(aside[0], 1) {
					return false
				}
			}
			return true
		}
		for _, maker := range makers {
			index := m.draft.Price(o.Market)
			reach := index * unit.Ticks(m.genesis.Markets[o.Market].MaintenanceMargin) / (2 * unit.Million)
			if isFar := unit.Ticks(o.Side.Signed(1))*(maker.Price-index) > reach; isFar && !meetThoseAside() {
				return
			}
			t := m.draft.Trader(o.x.Account)
			isPressed := firstRoom >= least && m.sureSteps(o, *met) <= firstRoom/2
			if isPressed && t != nil && m.room.crumbs > 0 && m.crumbs[o.x.Account] < t.MaxOpenOrders() && m.isCrumb(maker, o, firstRoom) {
				m.room.crumbs--
				m.crumbs[o.x.Account]++
				if o.armed && m.draft.Protocol() < genesis.Protocol4 || m.spareRoom(o) <= firstUnreserved/2 {
					aside = append(aside, maker)
					continue
				}
				m.seen["crumb met without a step"]++
				if !yield(maker, 0) {
					return
				}
				continue
			}
			m.dropCrumbs(aside)
			aside = nil
			if !yield(maker, 1) {
				return
			}
		}
		meetThoseAside()
	}
}

// sureSteps is a taker's room.
func (m *model) sureSteps(o *modelOrder, met int) int {
	requests := m.draft.RequestRoom() - m.keptRequests
	if o.armed {
		room := min(m.stepRoom(), requests)
		for _, reserve := range m.reserves {
			room -= reserve
		}
		return max(room, 0) + m.reserves[claimant{account: o.x.Account}]
	}
	return min(m.unreserved()+m.takersReserves[o.x.Account], m.room.steps-met)
}

// spareRoom is what neither a later phase nor another taker of that kind has a claim to.
func (m *model) spareRoom(o *modelOrder) int {
	if !o.armed {
		return m.unreserved()
	}
	room := min(m.tradeRoom()-m.keptTrades, m.draft.RequestRoom()-m.keptRequests)
	for _, reserve := range m.reserves {
		room -= reserve
	}
	return max(room, 0)
}

// unreserved is the room that any placement may use.
func (m *model) unreserved() int {
	room := min(m.tradeRoom()-m.keptTrades, m.draft.RequestRoom()-m.keptRequests)
	for _, reserve := range m.takersReserves {
		room -= reserve
	}
	return max(room, 0)
}

func (m *model) isCrumb(maker, taker *modelOrder, firstRoom int) bool {
	owner := m.draft.Trader(maker.x.Account)
	if owner == nil {
		return true
	}
	fitting := firstRoom / 2 / (2 + ledger.RequestCost(taker.x.Request))
	size := m.tradable(maker)
	if size > 0 && !owner.CouldMake(maker.Market, maker.Side, maker.Price, min(size, taker.Size-taker.filled)) {
		size = 0
	}
	if m.isOver(maker) {
		size = 0
	}
	weight := weightOf(maker.x.Account, m.whenTakerBegan)
	isThin := owner.Equity()*unit.Micros(fitting) < m.draft.Trader(taker.x.Account).Equity()*unit.Micros(weight)
	isThin = isThin && owner.Equity() < 50*m.genesis.Rules.EquityPerOrder*unit.Micros(weight)
	isThin = isThin && owner.Equity() <= m.draft.Trader(taker.x.Account).Equity()
	ownWeight := weightOf(maker.x.Account, []*modelOrder{maker})
	value, _ := m.genesis.Markets[maker.Market].Notional(maker.Price, size)
	isSmall := size*unit.Lots(fitting) < (taker.Size-taker.filled)*unit.Lots(ownWeight)
	return isThin && isSmall && value < 1000*m.genesis.Rules.MinOrderValue*unit.Micros(ownWeight)
}

func (m *model) dropCrumbs(crumbs []*modelOrder) {
	for _, crumb := range crumbs {
		if m.isOver(crumb) {
			m.removeWhatIsOver(crumb)
		} else {
			m.settle(crumb, block.Dropped, refusal.BlockFull)
		}
		m.evicted++
		m.crumbsDropped++
		m.seen["crumb dropped"]++
	}
}
