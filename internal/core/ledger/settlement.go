package ledger

import (
	"github.com/halyard-exchange/halyard/internal/core/grow"
	"github.com/halyard-exchange/halyard/internal/core/margin"
	"github.com/halyard-exchange/halyard/internal/core/wide"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// This file plans a settlement: all the fills that close one move's bankrupt pools, and what each pays.
// Planning changes no account. It goes in small steps, which planning.go shares among blocks. bankruptcy.go carries the plan out.
//
// A pool is bankrupt when its equity is below zero. Only a move of the indexes or of
// funding can make it so, and a block deals with that before anyone can act or trade.
// So the deficit is at most what the pool's positions lost in that one move. The opposite
// positions gained exactly that, and have had no chance to pass it on. Closing the losing
// lots against them, with a haircut of at most their gain, therefore always covers it.
//
// The proof rests on one invariant: every pool would be solvent if the move were undone on
// the lots that it still holds. Call that equity its cushion. A counterparty gives back at
// most its closed lots' gain, so its cushion does not fall. A bankrupt pool pays its whole
// cushion toward the loss on its closed lots, and no more.
//
// A hedged pool may thus collect more than its deficit, in case its winning lots are haircut later.
// Once no pool is bankrupt, the plan gives every such surplus back (refund.go). So a pool that is paid
// anything ends with an equity of exactly zero.

// A planner works out one settlement.
type planner struct {
	*head
	directory directory
	work      int64 // done so far; see planning.go
	finished  bool
	room      Account // for peek

	unexamined    []directory // its parts whose winners are yet to be ranked
	bankruptFound int         // pools
	bankrupt      ranking[duePool]
	winners       []ranking[winner] // by market
	isRanked      []bool            // likewise: whether its winners are wanted, since a bankrupt pool has lost there

	pools     map[poolID]*plannedPool
	turns     []*plannedPool // those begun
	ruined    []*plannedPool // by haircuts, and waiting for their turns
	turn      turn
	handovers []*handover
	refunds   refunds

	// What the fund may still pay, in all and in each market.
	fund      wide.Int
	insurable []wide.Int
	insurer   *plannedPool // stands for the fund as a payer
}

// A winner is a position that gained in the move.
type winner struct {
	holder
	market   unit.Market
	isolated bool
	lots     unit.Lots // that no handover has taken
}

// A turn is what is left to do for one bankrupt pool.
type turn struct {
	debtor  *plannedPool
	closing []losingLots
	loss    wide.Int // of those lots
	owed    wide.Int // what they are to collect
}

// A plannedPool is a pool as the handovers so far would leave it.
type plannedPool struct {
	address unit.Address
	equity  wide.Int
	netLoss wide.Int     // what the move cost the lots that it still holds
	losing  []losingLots // those still held, largest maintenance margin first
	hadTurn bool

	collected []payment // in the order of its handovers
	node      treeNode  // see refund.go
	isLinked  bool      // its latest payment is its node's edge, and the amount in the handover is out of date
}

func newPlannedPool() *plannedPool {
	p := new(plannedPool)
	p.node = newRoot(p)
	return p
}

// losingLots is a position that lost money in the move.
type losingLots struct {
	market     unit.Market
	lots       unit.Lots
	lossPerLot unit.Micros
}

// A payment is the haircut of one handover, or the fund's part in it.
type payment struct {
	payer  *plannedPool
	amount *wide.Int // in the handover
}

// newPlanner begins the plan that leaves none of those accounts' pools below zero. The head must not change.
// The suspects must include every bankrupt account.
func newPlanner(h *head, accounts directory, suspects []addressedAccount) *planner {
	p := &planner{
		head:       h,
		directory:  accounts,
		unexamined: accounts.parts(),
		bankrupt:   ranking[duePool]{compare: worstDueFirst, items: make([]duePool, 0, len(suspects))},
		pools:      make(map[poolID]*plannedPool, min(len(suspects), block.MaxMatches)),
		fund:       h.insurance,
		insurer:    newPlannedPool(),
	}
	byRank := func(a, b *winner) int { return highestScoreFirst(&a.holder, &b.holder) }
	for i := range h.markets {
		p.insurable = append(p.insurable, h.markets[i].insurable())
		p.winners = append(p.winners, ranking[winner]{compare: byRank})
	}
	p.isRanked = make([]bool, len(h.markets))
	for _, a := range suspects {
		p.addIfBankrupt(a)
	}
	return p
}

// step does the next small piece of the plan.
func (p *planner) step() {
	switch {
	case len(p.unexamined) > 0:
		p.examineMore()
	case len(p.turn.closing) > 0:
		p.continueTurn()
	case len(p.bankrupt.items) > 0:
		p.beginTurn(p.planned(p.bankrupt.first().poolID, p.bankrupt.first().account))
		p.bankrupt.dropFirst()
	case len(p.ruined) > 0:
		p.beginTurn(p.ruined[0])
		p.ruined = p.ruined[1:]
	default:
		p.continueRefunds()
	}
}

// addIfBankrupt ranks an account's bankrupt pools, and notes where it has lost.
func (p *planner) addIfBankrupt(a addressedAccount) {
	for id, health := range p.poolsOf(a.address, a.Account) {
		if !health.Equity.Negative() {
			continue
		}
		p.bankrupt.add(duePool{rate(id, health), a.Account})
		p.bankruptFound++
		for i := range a.positions {
			if position := &a.positions[i]; wide.Product(position.Size, p.markets[position.Market].move).Negative() {
				p.isRanked[position.Market] = true
			}
		}
	}
}

// partsPerStep is how many parts of the directory one step examines, side by side.
const partsPerStep = 2 * int(scanCrew)

// examineMore ranks the winners among the next accounts. Its work counts all their positions, whether or not it reads them.
func (p *planner) examineMore() {
	parts := p.unexamined[:min(partsPerStep, len(p.unexamined))]
	p.unexamined = p.unexamined[len(parts):]
	p.rankWinners(parts, p.isRanked)
	for _, part := range parts {
		p.work += workPerPosition * int64(part.top.open)
	}
}

// rankWinners ranks the positions of some accounts that gained in the chosen markets.
func (p *planner) rankWinners(parts []directory, isChosen []bool) {
	var wanted traits
	for m := range isChosen {
		if isChosen[m] {
			wanted |= holds(unit.Market(m))
		}
	}
	found := make([][]winner, len(parts))
	scanCrew.Each(len(parts), func(i int) {
		var winners []winner
		gained := func(position *margin.Position) bool {
			return isChosen[position.Market] && wide.Product(position.Size, p.markets[position.Market].move).Positive()
		}
		p.scorePositions(parts[i].scan(wanted), gained, func(h holder, position *margin.Position) {
			winners = grow.Append(winners, winner{h, position.Market, position.Isolated, position.Lots()})
		})
		found[i] = winners
	})
	for _, winners := range found {
		for _, w := range winners {
			p.winners[w.market].add(w)
		}
	}
}

// planned finds a pool in the plan, or adds it as it stands. Its account may be given, to spare the search.
func (p *planner) planned(id poolID, a *Account) *plannedPool {
	if known, ok := p.pools[id]; ok {
		return known
	}
	if a == nil {
		a = p.directory.peek(id.address, &p.room)
	}
	added := newPlannedPool()
	added.address = id.address
	for each, health := range p.poolsOf(id.address, a) {
		if each == id {
			added.equity = health.Equity
		}
	}
	for _, position := range p.closable(id, a) { // stale markets did not move
		lossPerLot := p.markets[position.Market].move
		if position.Size > 0 {
			lossPerLot = -lossPerLot
		}
		added.netLoss = added.netLoss.Add(wide.Product(position.Lots(), lossPerLot))
		if lossPerLot > 0 {
			losing := losingLots{position.Market, position.Lots(), lossPerLot}
			added.losing = append(added.losing, losing)
		}
	}
	p.pools[id] = added
	return added
}

// beginTurn chooses losing lots of a bankrupt pool to close. They collect what its cushion does not cover of their loss.
func (p *planner) beginTurn(debtor *plannedPool) {
	p.turns = append(p.turns, debtor)
	cushion := debtor.equity.Add(debtor.netLoss)

	// A pool's winning positions may yet be haircut, so its first turn keeps losing lots to match them.
	// Its second keeps none, and so it never has a third. A ring of pools could otherwise pass one small
	// deficit round and round, a few lots at a time.
	target := debtor.netLoss
	if debtor.hadTurn {
		target = wide.Highest
	}
	debtor.hadTurn = true
	closing, loss := debtor.takeLosingLots(target)

	owed := loss.Sub(cushion)
	debtor.equity = debtor.equity.Add(owed)
	debtor.netLoss = debtor.netLoss.Sub(loss)
	p.turn = turn{debtor: debtor, closing: closing, loss: loss, owed: owed}
}

// continueTurn closes the turn's next lots against the first winner in rank. Longs equal shorts, so there is one.
func (p *planner) continueTurn() {
	t := &p.turn
	c := &t.closing[0]
	if c.lots == 0 {
		t.closing = t.closing[1:]
		return
	}
	payer, lots := p.takeWinningLots(c.market, c.lots)
	lost := wide.Product(lots, c.lossPerLot)
	share := wide.Ceil(t.owed, lost, t.loss)
	payer.netLoss = payer.netLoss.Add(lost)
	p.addHandover(t.debtor, payer, c.market, lots, share)
	c.lots -= lots
	t.owed = t.owed.Sub(share)
	t.loss = t.loss.Sub(lost)
}

// takeWinningLots takes up to the wanted lots from the first winner in a market.
func (p *planner) takeWinningLots(market unit.Market, wanted unit.Lots) (*plannedPool, unit.Lots) {
	if !p.isRanked[market] { // A haircut has ruined a pool that lost here.
		p.isRanked[market] = true
		only := make([]bool, len(p.markets))
		only[market] = true
		p.rankWinners(p.directory.parts(), only)
	}
	first := p.winners[market].first()
	from := p.planned(poolHolding(first.address, &margin.Position{Market: market, Isolated: first.isolated}), nil)
	lots := min(wanted, first.lots)
	first.lots -= lots
	if first.lots == 0 {
		p.winners[market].dropFirst()
	}
	return from, lots
}

// takeLosingLots removes the pool's losing lots until their loss reaches target, and returns that loss too.
func (p *plannedPool) takeLosingLots(target wide.Int) (taken []losingLots, loss wide.Int) {
	for i := 0; i < len(p.losing) && loss.Less(target); i++ {
		part := p.losing[i]
		missing := target.Sub(loss)
		if missing.Less(wide.Product(part.lots, part.lossPerLot)) {
			part.lots = unit.Lots(wide.Ceil(missing, wide.Of[int64](1), wide.Of(part.lossPerLot)).Int64())
		}
		p.losing[i].lots -= part.lots
		taken = append(taken, part)
		loss = loss.Add(wide.Product(part.lots, part.lossPerLot))
	}
	return taken, loss
}

// addHandover plans one fill, which pays the debtor its share. The fund bears what it may, and the rest
// is the payer's haircut. A payer that cannot afford that gets a turn of its own.
func (p *planner) addHandover(debtor, payer *plannedPool, market unit.Market, lots unit.Lots, share wide.Int) {
	insured := wide.Min(share, wide.Min(p.insurable[market], p.fund))
	p.insurable[market] = p.insurable[market].Sub(insured)
	p.fund = p.fund.Sub(insured)

	h := &handover{
		taker: debtor.address, maker: payer.address, market: market, lots: lots,
		insured: insured, haircut: share.Sub(insured),
	}
	p.handovers = append(p.handovers, h)
	p.work += workToPlan
	debtor.collected = append(debtor.collected, payment{p.insurer, &h.insured}, payment{payer, &h.haircut})

	wasSolvent := !payer.equity.Negative()
	payer.equity = payer.equity.Sub(h.haircut)
	if wasSolvent && payer.equity.Negative() {
		p.ruined = append(p.ruined, payer)
	}
}
