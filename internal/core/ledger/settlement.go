package ledger

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/halyard-exchange/halyard/internal/core/grow"
	"github.com/halyard-exchange/halyard/internal/core/margin"
	"github.com/halyard-exchange/halyard/internal/core/prefetch"
	"github.com/halyard-exchange/halyard/internal/core/shard"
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
	*head
	accounts directory
	winners  []winners // by queueID

	pools [shard.Count]hashedSet[plannedPool] // see setOf
	turns []*plannedPool                      // the bankrupt pools, worst first, and then those that haircuts have ruined
	list  []*handover

	// What the fund may still pay, in all and in each market.
	fund      wide.Int
	insurable []wide.Int
	insurer   *plannedPool // stands for the fund as a payer

	losses       lossCounter
	handoverRoom grow.Pile[handover]
	paymentRoom  grow.Pile[payment]
}

// winners are the holders of one queue, as the handovers so far would leave them.
type winners struct {
	queue
	payer *plannedPool // that of the first, or nil
	lots  unit.Lots    // that it still has
}

// A lossCounter is one goroutine's room for addLosses.
type lossCounter struct {
	*head
	losing    grow.Pile[losingLots]
	positions []margin.Position
}

// A plannedPool is a pool as the handovers so far would leave it.
type plannedPool struct {
	poolID
	hadTurn  bool
	isLinked bool // its latest payment is its node's edge, and the amount in the handover is out of date

	equity  wide.Int
	netLoss wide.Int     // what the move cost the lots that it still holds. Until addLosses it counts only those that have gone
	losing  []losingLots // those still held, largest maintenance margin first; see addLosses

	latest *payment  // the last that it has collected, or nil
	inTree *treeNode // nil until a refund reaches it: see refund.go
}

func (id *poolID) hash() uint64 { return hashOf(&id.address, unit.ID(id.slot())) }

// setOf says which of a planner's sets has the pool with that hash. Addresses could crowd one.
func setOf(hash uint64) int { return int(hash >> 32 % shard.Count) }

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
func (h *head) planSettlement(accounts directory, suspects []locatedAccount) *plan {
	p := &planner{head: h, accounts: accounts, winners: make([]winners, 2*len(h.markets)), fund: h.insurance, insurer: new(plannedPool)}
	p.losses.head = h
	for i := range h.markets {
		p.insurable = append(p.insurable, h.markets[i].insurable())
	}
	bankrupt, lots := p.findBankrupt(suspects)
	expected := 0
	crewFor(len(suspects)).Do(func() { expected = p.rankWinners(lots) }, func() { p.lineUp(bankrupt) })
	first := len(p.turns)
	p.list = make([]*handover, 0, expected+first) // Nearly every handover closes one of its two positions.
	p.indexBankrupt(bankrupt, expected+first)
	for turn := 0; turn < len(p.turns); turn++ { // A turn may add others.
		p.prefetchTurns(turn)
		debtor := p.turns[turn]
		if turn >= first && !debtor.hadTurn {
			var room Account
			p.losses.addLosses(debtor, accounts.peek(debtor.address, &room))
		}
		p.takeTurn(debtor)
	}
	refundSurpluses(p.turns)
	return &plan{list: p.list, bankruptPools: first}
}

// A bankruptPool has what decides its turn.
type bankruptPool struct {
	ratedPool
	planned *plannedPool
}

// findBankrupt lists the bankrupt pools, in several lists that each have the worst first. It also sums up their losing lots, by queueID.
func (p *planner) findBankrupt(suspects []locatedAccount) (found [][]bankruptPool, lots []unit.Lots) {
	const lists = 2 * int(scanCrew)
	found, lots = make([][]bankruptPool, lists), make([]unit.Lots, len(p.winners))
	var summing sync.Mutex
	crewFor(len(suspects)).Each(lists, func(i int) {
		own := suspects[len(suspects)*i/lists : len(suspects)*(i+1)/lists]
		pools, ownLots, losses := make([]bankruptPool, 0, len(own)), make([]unit.Lots, len(lots)), lossCounter{head: p.head}
		var room grow.Pile[plannedPool]
		for j, a := range readLocated(own) {
			for id, health := range p.poolsOf(*own[j].address(), a) {
				if health.Equity.Negative() {
					debtor := room.New()
					debtor.poolID, debtor.equity = id, health.Equity
					losses.addLosses(debtor, a)
					debtor.countLosingLots(ownLots)
					pools = append(pools, bankruptPool{rate(id, health), debtor})
				}
			}
		}
		slices.SortFunc(pools, func(a, b bankruptPool) int { return worstFirst(&a.ratedPool, &b.ratedPool) })
		summing.Lock()
		defer summing.Unlock()
		for id := range lots {
			lots[id] += ownLots[id]
		}
		found[i] = pools
	})
	return found, lots
}

func (p *plannedPool) countLosingLots(byQueue []unit.Lots) {
	for _, lost := range p.losing {
		byQueue[lost.queue] += lost.lots
	}
}

// indexBankrupt puts those pools in the sets, with room for so many in all.
func (p *planner) indexBankrupt(bankrupt [][]bankruptPool, expected int) {
	ofSet := dealOut(len(bankrupt), len(p.pools), func(list int, deal func(int, hashed[plannedPool])) {
		for i := range bankrupt[list] {
			hash := bankrupt[list][i].hash()
			deal(setOf(hash), hashed[plannedPool]{hash, bankrupt[list][i].planned})
		}
	})
	crewFor(expected).Each(len(p.pools), func(i int) { p.pools[i].adopt(ofSet[i], expected/len(p.pools)) })
}

// lineUp gives the bankrupt pools their turns.
func (p *planner) lineUp(bankrupt [][]bankruptPool) {
	for debtor := range inOrder(bankrupt, func(a, b *bankruptPool) int { return worstFirst(&a.ratedPool, &b.ratedPool) }) {
		p.turns = grow.Append(p.turns, debtor.planned)
	}
}

// rankWinners fills the queues against which some lots are to be closed, and orders each that far. It returns how many holders those are.
func (p *planner) rankWinners(lots []unit.Lots) int {
	var reached atomic.Int64
	scored := p.scoreAll(p.accounts, sidesWith(lots))
	scanCrew.Each(len(lots), func(id int) {
		if lots[id] == 0 {
			return
		}
		q, place := &p.winners[id].queue, 0
		q.ranks = scored[id]
		for left := lots[id]; left > 0; place++ {
			left -= q.at(place).lots
			prefetch.Line(q.later(place + holdersAhead))
		}
		reached.Add(int64(place))
	})
	return int(reached.Load())
}

// prefetchTurns brings later turns nearer to the cache.
func (p *planner) prefetchTurns(turn int) {
	if turn+2*tradersAhead < len(p.turns) {
		prefetch.Of(p.turns[turn+2*tradersAhead])
		prefetch.Slice(p.turns[turn+tradersAhead].losing)
	}
}

// addLosses counts in the positions of a pool of that account, which only one that is to have a turn needs.
func (c *lossCounter) addLosses(debtor *plannedPool, a *Account) {
	c.positions = c.closable(c.positions, debtor.poolID, a) // Stale markets did not move.
	debtor.losing = c.losing.Take(len(c.positions))[:0]
	for i := range c.positions {
		position := &c.positions[i]
		lossPerLot := c.markets[position.Market].move
		if position.Size > 0 {
			lossPerLot = -lossPerLot
		}
		debtor.netLoss = debtor.netLoss.Add(wide.Product(position.Lots(), lossPerLot))
		if lossPerLot > 0 {
			debtor.losing = append(debtor.losing, losingLots{queueFor(position.Market, position.ClosingSide()), position.Lots(), lossPerLot})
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
	if q.ranks == nil {
		p.rankOtherWinners()
	}
	if q.lots == 0 {
		first := q.first()
		q.payer, q.lots = p.planned(first), first.lots
		q.next++
		prefetch.Line(q.later(holdersAhead))
		if soon := q.later(holdersAhead / 2); soon != nil {
			hash := new(soon.pool()).hash()
			p.pools[setOf(hash)].prefetch(hash)
		}
	}
	lots := min(wanted, q.lots)
	q.lots -= lots
	return q.payer, lots
}

// rankOtherWinners is for when a haircut has ruined a pool that lost where no bankrupt pool did.
// It ranks all such markets, so that a chain of pools cannot have the accounts read once for each.
func (p *planner) rankOtherWinners() {
	wanted := make(wantedSides, len(p.winners))
	for i := range p.markets {
		id := queueFor(unit.Market(i), p.markets[i].losersClose())
		wanted[id] = p.winners[id].ranks == nil && p.markets[i].move != 0
	}
	for id, ranks := range p.scoreAll(p.accounts, wanted) {
		if wanted[id] {
			p.winners[id].ranks = ranks
		}
	}
}

// planned finds a holder's pool in the plan, or adds it as it stands.
func (p *planner) planned(h *holder) *plannedPool {
	id := h.pool()
	hash := id.hash()
	set := &p.pools[setOf(hash)]
	for known := range set.withHash(hash) {
		if known.poolID == id {
			return known
		}
	}
	added := set.add(hash, 0)
	added.poolID, added.equity = id, h.equity
	return added
}

func (h *holder) pool() poolID {
	if h.isolated {
		return poolID{h.address, true, h.queue.market()}
	}
	return poolID{address: h.address}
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
	p.list = grow.Append(p.list, h)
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
