package ledger

// This file makes the fills that settlement.go has planned.
//
// The plan has fixed every amount, so what a fill does to one party depends on no other account. So the parties close their
// lots side by side, in order of address. Each does all of its own at once, and gets no Trader: most have no order in the block.

import (
	"cmp"
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/grow"
	"github.com/halyard-exchange/halyard/internal/core/margin"
	"github.com/halyard-exchange/halyard/internal/core/prefetch"
	"github.com/halyard-exchange/halyard/internal/core/trie"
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

// handedOver is what some handovers have done to their parties. Each list is in order of address.
type handedOver struct {
	accounts []addressedAccount // all of them, as they are to be sealed if nothing else changes them
	notable  []unit.Address     // those whose sealing reaches beyond their accounts: see Draft.parties
	emptied  []unit.Address     // those that have no equity
	watched  []unit.Address     // those that belong on the watchlist
	advances []poolAdvance      // those that may have changed

	room grow.Pile[Account]
}

type poolAdvance struct {
	poolID
	amount wide.Int
}

// A handing is a block's work on some handovers.
type handing struct {
	*Draft
	list        []*handover
	isTakenOver []bool // by handover: the backstop is its maker instead
	watchlist   watchlist
}

// A side is one party's part in one handover. No account is on both, since it has one position in a market.
type side struct {
	address unit.Address
	place   int32 // of its handover
	*handover
}

func (s *side) party() *unit.Address { return &s.address }

func (s side) compare(other side) int {
	return cmp.Or(compareAddresses(s.address, other.address), int(s.place-other.place))
}

// handOver makes a block's first fills, and returns what they pay toward deficits.
func (d *Draft) handOver(due []*handover) (deficit wide.Int) {
	count := len(due)
	room := count + min(count, block.MaxMatches) // so that the block's other fills do not have them all moved
	d.fills, d.moves = make([]block.Fill, count, room), make([]fillMoves, count, room)
	g := &handing{d, due, make([]bool, count), d.parentsSurvey().watchlist}
	g.takeOverInsured()
	sides, done := g.listSides(), make([]handedOver, trie.Sections)
	d.accounts.table = d.accounts.table.Showing(crewFor(count), func(i int, pages pageList) { done[i] = g.closeSection(pages, sides[i]) })
	crewFor(count).Do(g.describeFills, func() { deficit = g.sumUp() }, func() { g.join(done) })
	if d.protocol < genesis.Protocol4 || count <= block.MaxMatchedBankruptcyFills {
		for i := range d.fills {
			d.body.Matches = grow.Append(d.body.Matches, deleveragingOf(&d.fills[i]))
		}
	}
	return deficit
}

// handoversPerPart is how many one goroutine takes at a time.
const handoversPerPart = 4096

func (g *handing) parts() int { return (len(g.list) + handoversPerPart - 1) / handoversPerPart }

// part yields the handovers of one, with their places.
func (g *handing) part(n int) func(yield func(int, *handover) bool) {
	return func(yield func(int, *handover) bool) {
		for i := n * handoversPerPart; i < min((n+1)*handoversPerPart, len(g.list)) && yield(i, g.list[i]); {
			i++
		}
	}
}

// listSides lists them by the sections of their parties' addresses.
func (g *handing) listSides() [][]side {
	return dealOut(g.parts(), trie.Sections, func(part int, deal func(int, side)) {
		for i, h := range g.part(part) {
			if !g.isTakenOver[i] {
				deal(int(h.maker[0]), side{h.maker, int32(i), h})
			}
			deal(int(h.taker[0]), side{h.taker, int32(i), h})
		}
	})
}

// closeSection carries out the sides of one section's parties, and replaces their pages in its list.
func (g *handing) closeSection(pages pageList, sides []side) (done handedOver) {
	sortByAddress(sides, (*side).party, side.compare)
	addresses := make([]unit.Address, 0, len(sides))
	for i := range sides {
		if i == 0 || !sides[i].address.Is(&sides[i-1].address) {
			addresses = append(addresses, sides[i].address)
		}
	}
	done.accounts = make([]addressedAccount, 0, len(addresses))
	accounts, overlay := make([]Account, len(addresses)), pageOverlay{pages: pages}
	var positions grow.Pile[margin.Position]
	for at, before := range g.parent.directory.lookUp(addresses) {
		a := &accounts[len(done.accounts)]
		*a = *before
		a.copyPositions(&positions)
		p := g.newParty(*at.address(), a)
		beganNearlyEmpty := g.isNearlyEmpty(p.equity)
		for ; len(sides) > 0 && sides[0].address.Is(&p.address); sides = sides[1:] {
			g.prefetchSide(&sides[min(sidesAhead, len(sides)-1)])
			g.closeSide(&p, &sides[0])
		}
		overlay.put(at, a, beganNearlyEmpty)
		done.add(g, &p, beganNearlyEmpty)
	}
	overlay.finishPage()
	return done
}

const sidesAhead = 8

func (g *handing) prefetchSide(s *side) {
	prefetch.Of(s.handover)
	prefetch.Of(&g.fills[s.place])
	prefetch.Line(&g.moves[s.place])
}

// closeSide also writes what the side has done to its fill.
func (g *handing) closeSide(p *party, s *side) {
	h, fill, moves := s.handover, &g.fills[s.place], &g.moves[s.place]
	if mark := &g.markets[h.market].mark; s.address.Is(&h.taker) {
		moves.taker, fill.Taker.Fee = p.closeAndCharge(h.market, mark, h.lots, h.insured.Add(h.haircut).Neg())
	} else {
		moves.maker, fill.Maker.Fee = p.closeAndCharge(h.market, mark, h.lots, h.haircut)
	}
}

// add lists a party that has closed all its lots.
func (done *handedOver) add(g *handing, p *party, beganNearlyEmpty bool) {
	sealed, isDust := p.Account, g.isDust(p.equity)
	if beganNearlyEmpty || isDust {
		sealed = done.room.New()
		*sealed = *p.Account
	}
	if beganNearlyEmpty {
		sealed.spent = g.time // as resetAllowances would
	}
	if isDust && sealed.hasSettings() {
		sealed.dropSettings() // as stripDust would
	}
	done.accounts = append(done.accounts, addressedAccount{p.address, sealed})
	if isDust && len(p.keys) > 0 || p.isSubaccount() {
		done.notable = grow.Append(done.notable, p.address)
	}
	if p.equity == wide.Zero {
		done.emptied = grow.Append(done.emptied, p.address)
	}
	if g.watchlist.wants(p.Account) {
		done.watched = grow.Append(done.watched, p.address)
	}
	noteAdvance := func(lent poolAdvance) {
		if lent.amount != wide.Zero || g.parent.advances.Len() > 0 {
			done.advances = append(done.advances, lent)
		}
	}
	noteAdvance(poolAdvance{poolID{address: p.address}, p.crossAdvance})
	for _, lent := range p.isolatedAdvances {
		noteAdvance(lent)
	}
}

// A party is an account that is closing its lots.
type party struct {
	address unit.Address
	*Account
	equity, crossEquity wide.Int

	crossAdvance     wide.Int
	isolatedAdvances []poolAdvance
}

// newParty takes an account that it may change. It finds what earlier blocks have lent to its pools.
func (g *handing) newParty(address unit.Address, a *Account) party {
	standing := g.standing(a)
	p := party{address: address, Account: a, equity: standing.equity(), crossEquity: standing.cross.Equity}
	if g.parent.advances.Len() > 0 {
		for id := range g.poolsOf(address, a) {
			if lent, ok := g.parent.advances.Get(id.key()); ok {
				*p.advanceTo(id) = lent.amount
			}
		}
	}
	return p
}

// closeAndCharge closes lots at the index, which changes no pool's equity, and takes a charge from their pool.
// A negative charge first repays the pool's advance. What the pool cannot pay adds to its advance.
func (p *party) closeAndCharge(market unit.Market, mark *margin.Mark, lots unit.Lots, charge wide.Int) (_ move, fee unit.Micros) {
	i, _ := p.find(market)
	position := &p.positions[i]
	balance, equity := &p.balance, p.crossEquity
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
	*lent, *balance, p.equity = due.Sub(paid), balance.Add(closed).Sub(funding).Sub(paid), p.equity.Sub(paid)
	if !position.Isolated {
		p.crossEquity = equity.Sub(paid)
	}
	if position.Size == 0 {
		p.balance, p.crossEquity = p.balance.Add(position.Margin), p.crossEquity.Add(position.Margin)
		position.Margin = wide.Zero
		p.setPosition(*position)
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

// join gives the Draft what all the sections have done.
func (g *handing) join(sections []handedOver) {
	all, count := &g.handedOver, 0
	for i := range sections {
		count += len(sections[i].accounts)
	}
	all.accounts = make([]addressedAccount, 0, count)
	for _, done := range sections {
		all.accounts, all.notable = append(all.accounts, done.accounts...), append(all.notable, done.notable...)
		all.emptied, all.watched = append(all.emptied, done.emptied...), append(all.watched, done.watched...)
		for _, lent := range done.advances {
			g.setAdvance(lent)
		}
	}
}

// setAdvance keeps in the table those that are unpaid.
func (d *Draft) setAdvance(lent poolAdvance) {
	key := lent.key()
	before, _ := d.advances.Get(key)
	if d.advanced = d.advanced.Add(lent.amount).Sub(before.amount); lent.amount == wide.Zero {
		d.advances.Delete(key)
	} else {
		d.advances.Set(key, advance{lent.amount})
	}
}

// closingSide is the side on which a fill of a settlement has traded.
func (m move) closingSide() unit.Side { return (&margin.Position{Size: m.start}).ClosingSide() }

// describeFills writes all of each that its sides have not.
func (g *handing) describeFills() {
	scanCrew.Each(g.parts(), func(part int) {
		for i, h := range g.part(part) {
			f := &g.fills[i]
			f.Kind, f.Market, f.Size, f.Price = block.Deleverage, h.market, h.lots, g.markets[h.market].index
			if f.Taker.Account, f.TakerSide = h.taker, g.moves[i].taker.closingSide(); !g.isTakenOver[i] {
				f.Maker.Account = h.maker
			}
		}
	})
}

// sumUp does what the fills do beyond their parties, and returns what they pay toward deficits.
func (g *handing) sumUp() (deficit wide.Int) {
	g.closed = slices.Grow(g.closed, cap(g.fills))
	for i, h := range g.list {
		m, moves := &g.markets[h.market], &g.moves[i]
		side := moves.taker.closingSide()
		if !g.isTakenOver[i] || side == unit.Sell { // The backstop has counted its own longs.
			m.openInterest -= h.lots
		}
		if h.insured != wide.Zero {
			m.paidIn = m.paidIn.Sub(h.insured)
			m.insuranceUsed += h.insured.Micros()
			g.insurance = g.insurance.Sub(h.insured)
		}
		deficit = deficit.Add(h.insured).Add(h.haircut)
		if moves.taker.start == -side.Signed(h.lots) {
			g.closed = append(g.closed, ClosedPosition{h.taker, h.market, side})
		}
		if moves.maker.start == side.Signed(h.lots) && !g.isTakenOver[i] {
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
