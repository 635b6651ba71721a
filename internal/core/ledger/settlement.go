package ledger

import (
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/grow"
	"github.com/halyard-exchange/halyard/internal/core/margin"
	"github.com/halyard-exchange/halyard/internal/core/prefetch"
	"github.com/halyard-exchange/halyard/internal/core/wide"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// This file plans a settlement: all the fills that close one move's bankrupt pools, and what each pays.
// Planning changes no account. handovers.go carries the plan out.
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
	draft   *Draft
	winners queues

	turns []*plannedPool // the bankrupt pools, worst first, and then those that haircuts have ruined
	handovers

	// What the fund may still pay, in all and in each market.
	fund      wide.Int
	insurable []wide.Int
	insurer   *plannedPool // stands for the fund as a payer

	payers []*plannedPool // by queueID: that of the first winner in rank, or nil

	poolRoom     grow.Slab[plannedPool]
	handoverRoom grow.Slab[handover]
	paymentRoom  grow.Slab[payment]
}

// A plannedPool is a pool as the handovers so far would leave it.
type plannedPool struct {
	pool
	equity  wide.Int
	netLoss wide.Int     // what the move cost the lots that it still holds. Until addLosses it counts only those that have gone
	losing  []losingLots // those still held, largest maintenance margin first; see addLosses
	hadTurn bool

	sibling *plannedPool // the next of its account's, or nil
	number  int32        // its account's among the plan's parties, plus one; 0 until it is known

	latest   *payment // the last that it has collected, or nil
	node     treeNode // see refund.go
	isLinked bool     // its latest payment is its node's edge, and the amount in the handover is out of date
}

func newPlannedPool() *plannedPool { return new(plannedPool).of(pool{}, wide.Zero) }

// of sets p up for a pool that no handover has touched.
func (p *plannedPool) of(real pool, equity wide.Int) *plannedPool {
	p.pool, p.equity, p.node = real, equity, newRoot(p)
	if t := real.trader; t != nil {
		p.sibling, t.planned = t.planned, p
	}
	return p
}

// losingLots is a position that lost money in the move.
type losingLots struct {
	queue      queueID // of the winners
	lots       unit.Lots
	lossPerLot unit.Micros
}

// A payment is the haircut of one handover, or the fund's part in it.
type payment struct {
	payer   *plannedPool
	amount  *wide.Int // in the handover
	earlier *payment  // to the same pool, or nil
}

// planSettlement makes the plan that leaves no pool below zero. The suspects must include every bankrupt account.
func (d *Draft) planSettlement(suspects []locatedAccount) *plan {
	p := &planner{draft: d, winners: newQueues(len(d.markets)), fund: d.insurance, insurer: newPlannedPool()}
	p.payers = make([]*plannedPool, len(p.winners))
	for i := range d.markets {
		p.insurable = append(p.insurable, d.markets[i].insurable())
	}
	bankrupt := d.bankruptPools(suspects)
	expected := 0 // Nearly every handover closes one of its two positions.
	for _, debtor := range bankrupt {
		expected += len(debtor.losing)
		for _, lost := range debtor.losing {
			p.winners[lost.queue].wanted += lost.lots
		}
	}
	scanCrew.Do(func() {
		d.rankHolders(p.winners)
		d.takeUpFronts(p.winners)
	}, func() { p.lineUp(bankrupt) })
	for i := range p.winners {
		expected += len(p.winners[i].front)
	}
	p.list, p.numbers = make([]*handover, 0, expected), make([][2]int32, 0, expected)
	for turn := 0; turn < len(p.turns); turn++ { // A turn may add others.
		p.prefetchTurns(turn)
		if turn >= len(bankrupt) && !p.turns[turn].hadTurn {
			p.turns[turn].addLosses()
		}
		p.takeTurn(p.turns[turn])
	}
	refundSurpluses(p.turns)
	return &plan{handovers: p.handovers, bankruptPools: len(bankrupt)}
}

// A bankruptPool has what decides its turn.
type bankruptPool struct {
	*plannedPool
	rated ratedPool
}

// bankruptPools finds those of some accounts, side by side.
func (d *Draft) bankruptPools(suspects []locatedAccount) []bankruptPool {
	parts := slices.Collect(slices.Chunk(suspects, itemsPerHelper))
	addresses := make([][]unit.Address, len(parts))
	scanCrew.Each(len(parts), func(i int) {
		for j, a := range readLocated(parts[i]) {
			if d.anyBankrupt(a) {
				addresses[i] = append(addresses[i], *parts[i][j].address())
			}
		}
	})
	traders := slices.Collect(slices.Chunk(d.takeUp(slices.Concat(addresses...)), itemsPerHelper))
	found := make([][]bankruptPool, len(traders))
	scanCrew.Each(len(traders), func(i int) {
		room := make([]plannedPool, 0, len(traders[i]))
		for _, t := range traders[i] {
			for id, health := range d.poolsOf(t.address, t.account()) {
				if !health.Equity.Negative() {
					continue
				}
				if len(room) == cap(room) {
					room = make([]plannedPool, 0, len(room))
				}
				room = room[:len(room)+1]
				debtor := room[len(room)-1].of(pool{id, t}, health.Equity)
				debtor.addLosses()
				found[i] = append(found[i], bankruptPool{debtor, rate(id, health)})
			}
		}
	})
	return slices.Concat(found...)
}

// lineUp gives the bankrupt pools their turns.
func (p *planner) lineUp(bankrupt []bankruptPool) {
	order := make([]*bankruptPool, len(bankrupt))
	for i := range bankrupt {
		order[i] = &bankrupt[i]
	}
	slices.SortFunc(order, func(a, b *bankruptPool) int { return worstFirst(&a.rated, &b.rated) })
	p.turns = make([]*plannedPool, len(order))
	for i, debtor := range order {
		p.turns[i] = debtor.plannedPool
	}
}

// prefetchTurns brings later turns nearer to the cache.
func (p *planner) prefetchTurns(turn int) {
	if turn+2*tradersAhead < len(p.turns) {
		prefetch.Of(p.turns[turn+2*tradersAhead])
		prefetch.Slice(p.turns[turn+tradersAhead].losing)
		prefetch.Line(&p.turns[turn+tradersAhead].trader.planned)
	}
}

// addLosses counts in the pool's positions, which only one that is to have a turn needs.
func (p *plannedPool) addLosses() {
	d := p.trader.draft
	positions := d.closable(nil, p.poolID, p.trader.account()) // Stale markets did not move.
	p.losing = make([]losingLots, 0, len(positions))
	for i := range positions {
		position := &positions[i]
		lossPerLot := d.markets[position.Market].move
		if position.Size > 0 {
			lossPerLot = -lossPerLot
		}
		p.netLoss = p.netLoss.Add(wide.Product(position.Lots(), lossPerLot))
		if lossPerLot > 0 {
			p.losing = append(p.losing, losingLots{queueFor(position.Market, position.ClosingSide()), position.Lots(), lossPerLot})
		}
	}
}

// takeTurn closes losing lots of a bankrupt pool. They collect what its cushion does not cover of their loss.
func (p *planner) takeTurn(debtor *plannedPool) {
	cushion := debtor.equity.Add(debtor.netLoss)

	// A pool's winning positions may yet be haircut, so its first turn keeps losing lots to match them.
	// Its second keeps none, and so it never has a third. A ring of pools could otherwise pass one small
	// deficit round and round, a few lots at a time.
	target := debtor.netLoss
	if debtor.hadTurn {
		target = wide.Highest
	}
	debtor.hadTurn = true
	var few [8]losingLots
	closing, loss := debtor.takeLosingLots(few[:0], target)

	owed := loss.Sub(cushion)
	debtor.equity = debtor.equity.Add(owed)
	debtor.netLoss = debtor.netLoss.Sub(loss)
	for _, c := range closing {
		for c.lots > 0 {
			payer, lots := p.takeWinningLots(c.queue, c.lots)
			lost := wide.Product(lots, c.lossPerLot)
			share := wide.Ceil(owed, lost, loss)
			payer.netLoss = payer.netLoss.Add(lost)
			p.addHandover(debtor, payer, c.queue.market(), lots, share)
			c.lots -= lots
			owed, loss = owed.Sub(share), loss.Sub(lost)
		}
	}
}

// takeWinningLots takes up to the wanted lots from the first winner in a queue.
func (p *planner) takeWinningLots(id queueID, wanted unit.Lots) (*plannedPool, unit.Lots) {
	q := &p.winners[id]
	if q.rest.items == nil {
		p.rankOtherWinners()
	}
	first := q.first(p.draft)
	if p.payers[id] == nil {
		p.payers[id] = p.planned(pool{poolHolding(first.address, &margin.Position{Market: id.market(), Isolated: first.isolated}), first.trader})
	}
	payer, lots := p.payers[id], min(wanted, first.lots)
	if first.lots -= lots; first.lots == 0 {
		q.dropFirst()
		p.payers[id] = nil
	}
	return payer, lots
}

// rankOtherWinners is for when a haircut has ruined a pool that lost where no bankrupt pool did.
// It ranks all such markets, so that a chain of pools cannot have the accounts read once for each.
func (p *planner) rankOtherWinners() {
	for i := range p.draft.markets {
		losersClose := unit.Sell
		if p.draft.markets[i].move > 0 {
			losersClose = unit.Buy
		}
		if q := &p.winners[queueFor(unit.Market(i), losersClose)]; q.rest.items == nil && p.draft.markets[i].move != 0 {
			q.wanted = 1
		}
	}
	p.draft.rankHolders(p.winners)
}

// planned finds a pool in the plan, or adds it as it stands.
func (p *planner) planned(real pool) *plannedPool {
	for known := real.trader.planned; known != nil; known = known.sibling {
		if known.poolID == real.poolID {
			return known
		}
	}
	return p.poolRoom.New().of(real, real.health().Equity)
}

// numberOf is that of a pool's account among the plan's parties.
func (p *planner) numberOf(party *plannedPool) int32 {
	if party.number == 0 {
		for other := party.trader.planned; other != nil; other = other.sibling {
			party.number = max(party.number, other.number)
		}
	}
	if party.number == 0 {
		p.accounts = grow.Append(p.accounts, party.address)
		party.number = int32(len(p.accounts))
	}
	return party.number - 1
}

// takeLosingLots removes the pool's losing lots until their loss reaches target, appends them to taken, and returns that loss too.
func (p *plannedPool) takeLosingLots(taken []losingLots, target wide.Int) (_ []losingLots, loss wide.Int) {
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

	h := p.handoverRoom.New()
	h.taker, h.maker, h.market, h.lots = debtor.address, payer.address, market, lots
	h.insured, h.haircut = insured, share.Sub(insured)
	p.list = append(p.list, h)
	p.numbers = append(p.numbers, [2]int32{asMaker: p.numberOf(payer), asTaker: p.numberOf(debtor)})
	p.notePayment(debtor, p.insurer, &h.insured)
	p.notePayment(debtor, payer, &h.haircut)

	wasSolvent := !payer.equity.Negative()
	payer.equity = payer.equity.Sub(h.haircut)
	if wasSolvent && payer.equity.Negative() {
		p.turns = append(p.turns, payer)
	}
}

// notePayment keeps it for the refunds, unless there is nothing to refund.
func (p *planner) notePayment(debtor, payer *plannedPool, amount *wide.Int) {
	if amount.Positive() {
		noted := p.paymentRoom.New()
		noted.payer, noted.amount, noted.earlier = payer, amount, debtor.latest
		debtor.latest = noted
	}
}
