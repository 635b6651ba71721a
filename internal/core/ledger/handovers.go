package ledger

// This file makes the fills that settlement.go has planned.
//
// The plan has fixed every amount, so what a fill does to one party depends on no other account. So the parties close their
// lots side by side. Each does all of its own at once, while it is in the cache, and writes its half of each fill.

import (
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/grow"
	"github.com/halyard-exchange/halyard/internal/core/prefetch"
	"github.com/halyard-exchange/halyard/internal/core/wide"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// A handover is one planned fill. It closes losing lots of the taker against winning lots of the maker.
type handover struct {
	taker, maker unit.Address
	market       unit.Market
	lots         unit.Lots
	// The taker is paid both of these: the first by the fund, and the second by the maker.
	insured, haircut wide.Int
}

// No fill may leave a pool below zero. So a pool that would be is advanced the
// difference, which it repays from the haircuts that its own fills collect.
type advance struct{ amount wide.Int }

// The two roles in a handover.
const (
	asMaker = iota
	asTaker
)

// handovers are some fills of a plan, in order.
type handovers struct {
	list     []*handover
	accounts []unit.Address // their parties, once each, in order of first mention
	numbers  [][2]int32     // by handover and role: its party's place among those
}

// numberParties is for a list that no planner has numbered.
func numberParties(list []*handover) handovers {
	hs, places := handovers{list: list, numbers: make([][2]int32, len(list))}, map[unit.Address]int32{}
	for i, h := range list {
		for role, address := range [...]unit.Address{asMaker: h.maker, asTaker: h.taker} {
			place, isKnown := places[address]
			if !isKnown {
				place = int32(len(hs.accounts))
				places[address], hs.accounts = place, append(hs.accounts, address)
			}
			hs.numbers[i][role] = place
		}
	}
	return hs
}

// first is so many of hs.
func (hs handovers) first(count int) handovers {
	if count >= len(hs.list) {
		return hs
	}
	return numberParties(hs.list[:count])
}

// A handing is a block's work on some handovers.
type handing struct {
	*Draft
	handovers
	parties []party
	sides   []side // of all the parties, one's after another's

	isTakenOver []bool    // by handover: the backstop is its maker instead
	isClosed    [][2]bool // by handover and role: it has left no position
}

// A party is an account's part in a handing.
type party struct {
	*Trader
	first, count int32 // its sides

	crossAdvance     wide.Int
	isolatedAdvances []poolAdvance
}

// A side is one party's part in one handover.
type side struct{ handover, role int32 }

type poolAdvance struct {
	poolID
	amount wide.Int
}

// handOver makes a block's first fills, and returns what they pay toward deficits.
func (d *Draft) handOver(due handovers) (deficit wide.Int) {
	count := len(due.list)
	room := count + min(count, block.MaxMatches) // so that the block's other fills do not have them all moved
	d.fills, d.moves = make([]block.Fill, count, room), make([]fillMoves, count, room)
	g := &handing{Draft: d, handovers: due, parties: make([]party, len(due.accounts)), isTakenOver: make([]bool, count), isClosed: make([][2]bool, count)}
	for i, t := range d.takeUp(due.accounts) {
		g.parties[i].Trader = t
	}
	g.takeOverInsured()
	g.listSides()
	g.loadAdvances()
	tasks := slices.Collect(slices.Chunk(g.parties, itemsPerHelper))
	crewFor(count).Each(len(tasks), func(i int) {
		for j := range tasks[i] {
			prefetchTraders(tasks[i][j:], func(p party) *Trader { return p.Trader })
			g.closeAll(&tasks[i][j])
		}
	})
	g.storeAdvances()
	if d.protocol < genesis.Protocol4 || count <= block.MaxMatchedBankruptcyFills {
		for i := range d.fills {
			d.body.Matches = grow.Append(d.body.Matches, deleveragingOf(&d.fills[i]))
		}
	}
	return g.sumUp()
}

// listSides sorts the sides by party, and marks the accounts that will change.
func (g *handing) listSides() {
	sides := func(yield func(*party, side) bool) {
		for i, numbers := range g.numbers {
			if !g.isTakenOver[i] {
				yield(&g.parties[numbers[asMaker]], side{int32(i), asMaker})
			}
			yield(&g.parties[numbers[asTaker]], side{int32(i), asTaker})
		}
	}
	for p := range sides {
		p.count++
	}
	var all int32
	for i := range g.parties {
		prefetchTraders(g.parties[i:], func(p party) *Trader { return p.Trader })
		if p := &g.parties[i]; p.count > 0 {
			p.edit()
			g.handedOver = grow.Append(g.handedOver, p.Trader)
			p.first, p.count, all = all, 0, all+p.count
		}
	}
	g.sides = make([]side, all)
	for p, s := range sides {
		g.sides[p.first+p.count] = s
		p.count++
	}
}

// closeAll closes a party's lots at the index, which changes no pool's equity. So it values the account only when it has done.
func (g *handing) closeAll(p *party) {
	own := g.sides[p.first:][:p.count]
	for _, s := range own {
		prefetch.Of(g.list[s.handover])
		prefetch.Of(&g.fills[s.handover])
		prefetch.Line(&g.moves[s.handover])
	}
	for _, s := range own {
		h, fill, moves := g.list[s.handover], &g.fills[s.handover], &g.moves[s.handover]
		if s.role == asMaker {
			fill.Maker.Account = h.maker
			moves.maker, fill.Maker.Fee = p.closeAndCharge(h.market, h.lots, h.haircut)
			g.isClosed[s.handover][asMaker] = max(moves.maker.start, -moves.maker.start) == h.lots
			continue
		}
		fill.Kind, fill.Market, fill.Price, fill.Size, fill.Taker.Account = block.Deleverage, h.market, g.markets[h.market].index, h.lots, h.taker
		moves.taker, fill.Taker.Fee = p.closeAndCharge(h.market, h.lots, h.insured.Add(h.haircut).Neg())
		g.isClosed[s.handover][asTaker] = max(moves.taker.start, -moves.taker.start) == h.lots
		if moves.taker.start > 0 {
			fill.TakerSide = unit.Sell
		}
	}
	if len(own) > 0 {
		p.standing = g.standing(p.account())
	}
}

// closeAndCharge closes lots at the index, and takes a charge from their pool. A negative charge first repays the pool's
// advance. What the pool cannot pay adds to its advance. Of the party's standing it keeps only the cross pool's equity.
func (p *party) closeAndCharge(market unit.Market, lots unit.Lots, charge wide.Int) (_ move, fee unit.Micros) {
	a, mark := p.account(), &p.draft.markets[market].mark
	i, _ := a.find(market)
	position := &a.positions[i]
	balance, equity := &a.balance, p.cross.Equity
	if position.Isolated {
		balance, equity = &position.Margin, position.Equity(mark)
	}
	start := position.Size
	closed, funding := position.Trade(mark, position.ClosingSide().Signed(lots), mark.Value)

	lent := p.advanceTo(poolHolding(p.address, position))
	due := charge.Add(*lent)
	// A cross pool with an advance can have money: the margin of an isolated position that has just closed.
	// That must not repay the advance, or this fill would take more than its own haircut.
	paid := wide.Min(wide.Min(due, wide.Max(charge, wide.Zero)), equity)
	*lent, *balance = due.Sub(paid), balance.Add(closed).Sub(funding).Sub(paid)
	if !position.Isolated {
		p.cross.Equity = equity.Sub(paid)
	}
	if position.Size == 0 {
		a.balance, p.cross.Equity = a.balance.Add(position.Margin), p.cross.Equity.Add(position.Margin)
		position.Margin = wide.Zero
		a.setPosition(*position)
	}
	return move{start, closed.Micros()}, paid.Micros()
}

// advanceTo is that of one of the party's pools. It is valid until the next call.
func (p *party) advanceTo(id poolID) *wide.Int {
	if !id.isolated {
		return &p.crossAdvance
	}
	i := slices.IndexFunc(p.isolatedAdvances, func(a poolAdvance) bool { return a.poolID == id })
	if i < 0 {
		i, p.isolatedAdvances = len(p.isolatedAdvances), append(p.isolatedAdvances, poolAdvance{poolID: id})
	}
	return &p.isolatedAdvances[i].amount
}

// loadAdvances takes out of the table those that earlier blocks have lent to the parties.
func (g *handing) loadAdvances() {
	for i := 0; i < len(g.parties) && g.advances.Len() > 0; i++ {
		p := &g.parties[i]
		for id := range g.poolsOf(p.address, p.account()) {
			if lent, ok := g.advances.Get(id.key()); ok {
				*p.advanceTo(id), g.advanced = lent.amount, g.advanced.Sub(lent.amount)
				g.advances.Delete(id.key())
			}
		}
	}
}

// storeAdvances puts those that are unpaid in the table.
func (g *handing) storeAdvances() {
	store := func(id poolID, amount wide.Int) {
		g.advances.Set(id.key(), advance{amount})
		g.advanced = g.advanced.Add(amount)
	}
	for i := range g.parties {
		p := &g.parties[i]
		if p.crossAdvance != wide.Zero {
			store(poolID{address: p.address}, p.crossAdvance)
		}
		for _, lent := range p.isolatedAdvances {
			if lent.amount != wide.Zero {
				store(lent.poolID, lent.amount)
			}
		}
	}
}

// sumUp does what the fills do beyond their parties, and returns what they pay toward deficits.
func (g *handing) sumUp() (deficit wide.Int) {
	g.closed = slices.Grow(g.closed, cap(g.fills))
	for i, h := range g.list {
		m, side := &g.markets[h.market], g.fills[i].TakerSide
		if !g.isTakenOver[i] || side == unit.Sell { // The backstop has counted its own longs.
			m.openInterest -= h.lots
		}
		if h.insured != wide.Zero {
			m.paidIn = m.paidIn.Sub(h.insured)
			m.insuranceUsed += h.insured.Micros()
			g.insurance = g.insurance.Sub(h.insured)
		}
		deficit = deficit.Add(h.insured).Add(h.haircut)
		if g.isClosed[i][asTaker] {
			g.closed = append(g.closed, ClosedPosition{h.taker, h.market, side})
		}
		if g.isClosed[i][asMaker] {
			g.closed = append(g.closed, ClosedPosition{h.maker, h.market, side.Opposite()})
		}
	}
	return deficit
}

// AppendTo encodes a.
func (a advance) AppendTo(b []byte) []byte { return a.amount.Append(b) }

// AppendTo encodes h.
func (h *handover) AppendTo(b []byte) []byte {
	b = append(b, h.taker[:]...)
	b = append(b, h.maker[:]...)
	b = wire.AppendUint(b, h.market)
	b = wire.AppendInt(b, h.lots)
	b = h.insured.Append(b)
	return h.haircut.Append(b)
}

func readHandover(r *wire.Reader) *handover {
	h := new(handover)
	r.Fill(h.taker[:])
	r.Fill(h.maker[:])
	h.market = wire.Uint[unit.Market](r)
	h.lots = wire.Int[unit.Lots](r)
	h.insured = wide.Read(r)
	h.haircut = wide.Read(r)
	return h
}
