package ledger

import (
	"cmp"
	"iter"
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/margin"
	"github.com/halyard-exchange/halyard/internal/core/wide"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A poolID names an account's cross pool or one of its isolated positions.
type poolID struct {
	address  unit.Address
	isolated bool
	market   unit.Market // if isolated
}

// poolHolding names the pool that one of an account's positions is in.
func poolHolding(address unit.Address, p *margin.Position) poolID {
	if p.Isolated {
		return poolID{address, true, p.Market}
	}
	return poolID{address: address}
}

// slot orders one account's pools: the cross pool, and then the others by market.
func (id poolID) slot() int {
	if id.isolated {
		return 1 + int(id.market)
	}
	return 0
}

// key is the pool's in a table.
func (id poolID) key() []byte { return append(id.address[:], numberKey(uint64(id.slot()))...) }

// poolsOf yields each of an account's pools with its health.
func (h *head) poolsOf(address unit.Address, a *Account) iter.Seq2[poolID, margin.Health] {
	return func(yield func(poolID, margin.Health) bool) {
		if !yield(poolID{address: address}, h.standing(a).cross) {
			return
		}
		for i := range a.positions {
			p := &a.positions[i]
			if p.Isolated && !yield(poolHolding(address, p), p.Health(&h.markets[p.Market].mark)) {
				return
			}
		}
	}
}

// mayClose reports whether p is an open position of that pool, with a fresh index.
func (h *head) mayClose(id poolID, p *margin.Position) bool {
	return p.Size != 0 && !h.markets[p.Market].stale && poolHolding(id.address, p) == id
}

// hasLiquidable reports whether liquidable would list anything.
func (h *head) hasLiquidable(id poolID, a *Account) bool {
	for i := range a.positions {
		if p := &a.positions[i]; h.mayClose(id, p) && !h.markets[p.Market].isRiskless {
			return true
		}
	}
	return false
}

// eachClosable visits the positions that may be closed in one of a's pools.
func (h *head) eachClosable(id poolID, a *Account, visit func(*margin.Position)) {
	for i := range a.positions {
		if h.mayClose(id, &a.positions[i]) {
			visit(&a.positions[i])
		}
	}
}

// closable copies those positions, largest maintenance margin first. It overwrites room, which may be nil.
func (h *head) closable(room []margin.Position, id poolID, a *Account) []margin.Position {
	positions := room[:0]
	h.eachClosable(id, a, func(p *margin.Position) { positions = append(positions, *p) })
	if len(positions) > 1 {
		weight := func(p *margin.Position) wide.Int { return h.markets[p.Market].mark.MaintenanceOf(p.Lots()) }
		slices.SortStableFunc(positions, func(a, b margin.Position) int { return weight(&b).Cmp(weight(&a)) })
	}
	return positions
}

// A ratedPool is a pool with its ratio of equity to maintenance margin.
type ratedPool struct {
	poolID
	ratio wide.Int
}

func rate(id poolID, h margin.Health) ratedPool {
	needed := wide.Max(h.Maintenance, wide.Of(unit.Micros(1))) // A pool that a settlement has bankrupted may need none.
	return ratedPool{id, wide.Floor(h.Equity, margin.Million, needed)}
}

// worstFirst is the order in which pools are closed.
func worstFirst(a, b *ratedPool) int {
	if a.ratio != b.ratio {
		return a.ratio.Cmp(b.ratio)
	}
	return cmp.Or(compareAddresses(a.address, b.address), a.slot()-b.slot())
}

// A pool is a pool within one Draft.
type pool struct {
	poolID
	trader *Trader
}

// health changes nothing, so several goroutines may ask about one account's pools.
func (p pool) health() margin.Health {
	if p.isolated {
		position := cmp.Or(p.trader.position(p.market), &margin.Position{})
		return position.Health(&p.trader.draft.markets[p.market].mark)
	}
	return p.trader.cross
}

// liquidable is those of the closable positions whose closing would free some margin.
func (p pool) liquidable(room []margin.Position) []margin.Position {
	d := p.trader.draft
	return slices.DeleteFunc(d.closable(room, p.poolID, p.trader.account()), func(held margin.Position) bool { return d.markets[held.Market].isRiskless })
}
