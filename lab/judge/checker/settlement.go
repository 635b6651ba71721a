package checker

// This file is the plan of internal/core/ledger/doc.go: who closes which lots against whom, and who pays.

import (
	"bytes"
	"cmp"
	"maps"
	"math/big"
	"slices"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A handover is one planned fill, which pays its taker insured and haircut.
type handover struct {
	taker, maker     *account
	market           unit.Market
	lots             unit.Lots
	insured, haircut unit.Micros
}

// A settlement is a plan in the making. It changes no account.
type settlement struct {
	*accounts
	turns     []*account
	handovers []*handover
	collected map[*account][]*handover // by taker
	received  map[*account]unit.Micros // less what it pays
	closed    map[holding]unit.Lots
	winners   map[unit.Market][]*account // in rank, without those whose lots are all closed
	insuredIn map[unit.Market]unit.Micros
	fund      unit.Micros
}

type holding struct {
	pool   *account
	market unit.Market
}

// planSettlement lists the fills that must close bankrupt accounts.
func (l *accounts) planSettlement(bankrupt []*account) []*handover {
	s := &settlement{
		accounts:  l,
		turns:     slices.Clone(bankrupt),
		collected: map[*account][]*handover{},
		received:  map[*account]unit.Micros{},
		closed:    map[holding]unit.Lots{},
		winners:   map[unit.Market][]*account{},
		insuredIn: map[unit.Market]unit.Micros{},
		fund:      l.insurance,
	}
	sortPools(s.turns, l.ratio)
	for turn := 0; turn < len(s.turns); turn++ {
		s.planTurn(s.turns[turn])
	}
	for _, a := range s.turns {
		s.refund(a)
	}
	return s.handovers
}

// sortPools puts the lowest key first. Ties go by address, and then the cross pool comes before the isolated ones.
func sortPools(pools []*account, key func(*account) *big.Int) {
	keys := map[*account]*big.Int{}
	for _, a := range pools {
		keys[a] = key(a)
	}
	isolatedMarket := func(a *account) int {
		if a.cross == nil {
			return -1
		}
		return int(a.positions[0].market)
	}
	slices.SortFunc(pools, func(a, b *account) int {
		if order := cmp.Or(keys[a].Cmp(keys[b]), bytes.Compare(a.address[:], b.address[:])); order != 0 {
			return order
		}
		return isolatedMarket(a) - isolatedMarket(b)
	})
}

// lossPerLot is what the last move cost one lot of a position of that size.
func (m *market) lossPerLot(size unit.Lots) unit.Micros {
	return -m.move * unit.Micros(cmp.Compare(size, 0))
}

func (s *settlement) equity(a *account) unit.Micros { return s.standing(a).equity + s.received[a] }

func (s *settlement) lotsLeft(a *account, m unit.Market) unit.Lots {
	return abs(a.position(m).size) - s.closed[holding{a, m}]
}

func (s *settlement) planTurn(a *account) {
	var netLoss unit.Micros
	weights := map[unit.Market]unit.Micros{} // of the losing positions
	for _, p := range a.positions {
		m := p.market
		perLot := s.markets[m].lossPerLot(p.size)
		netLoss += unit.Micros(s.lotsLeft(a, m)) * perLot
		if perLot > 0 {
			weights[m], _ = s.markets[m].margins(abs(p.size), 0)
		}
	}
	losing := slices.SortedFunc(maps.Keys(weights), func(m, n unit.Market) int {
		return cmp.Or(cmp.Compare(weights[n], weights[m]), cmp.Compare(m, n))
	})

	var loss unit.Micros
	toClose := map[unit.Market]unit.Lots{}
	isFirstTurn := len(s.collected[a]) == 0
	for _, m := range losing {
		perLot := abs(s.markets[m].move)
		toClose[m] = s.lotsLeft(a, m)
		if isFirstTurn {
			missing := max(0, netLoss-loss)
			toClose[m] = min(toClose[m], unit.Lots((missing+perLot-1)/perLot))
		}
		loss += unit.Micros(toClose[m]) * perLot
	}

	owed := loss - netLoss - s.equity(a)
	for _, m := range losing {
		for toClose[m] > 0 {
			winner := s.nextWinner(m)
			if winner == nil { // longs and shorts differ, so an earlier fill has broken a promise
				break
			}
			lots := min(toClose[m], s.lotsLeft(winner, m))
			lost := unit.Micros(lots) * abs(s.markets[m].move)
			share := -scaled(-owed, lost, loss)
			s.add(&handover{taker: a, maker: winner, market: m, lots: lots}, share)
			toClose[m] -= lots
			owed -= share
			loss -= lost
		}
	}
}

// nextWinner is the first in rank who still has lots that gained in that market.
func (s *settlement) nextWinner(m unit.Market) *account {
	ranked, known := s.winners[m]
	if !known {
		ranked = s.accountsThat(func(a *account) bool { return s.markets[m].lossPerLot(a.position(m).size) < 0 })
		sortPools(ranked, func(a *account) *big.Int { return new(big.Int).Neg(s.score(a, m)) })
	}
	for len(ranked) > 0 && s.lotsLeft(ranked[0], m) == 0 {
		ranked = ranked[1:]
	}
	s.winners[m] = ranked
	if len(ranked) == 0 {
		return nil
	}
	return ranked[0]
}

// score is that of "Who takes the position" in internal/core/ledger/doc.go.
func (l *accounts) score(a *account, m unit.Market) *big.Int {
	equity := l.standing(a).equity
	if equity <= 0 {
		return new(big.Int).Lsh(big.NewInt(-1), 200)
	}
	p := a.position(m)
	score := times(unit.Micros(p.size)*l.markets[m].lot-p.cost, int64(unit.Million))
	score.Div(score, big.NewInt(int64(max(abs(p.cost), 1))))
	if score.Sign() <= 0 {
		return score
	}
	var notional unit.Micros
	for _, each := range a.positions {
		notional += unit.Micros(abs(each.size)) * l.markets[each.market].lot
	}
	score.Mul(score, big.NewInt(int64(notional)))
	return score.Div(score, big.NewInt(int64(equity)))
}

// add plans a handover that pays share.
func (s *settlement) add(h *handover, share unit.Micros) {
	m := &s.markets[h.market]
	h.insured = min(share, s.fund, min(m.paidIn, m.InsurancePerDay-m.insured)-s.insuredIn[h.market])
	h.haircut = share - h.insured
	s.fund -= h.insured
	s.insuredIn[h.market] += h.insured

	if equity := s.equity(h.maker); 0 <= equity && equity < h.haircut {
		s.turns = append(s.turns, h.maker)
	}
	s.received[h.taker] += share
	s.received[h.maker] -= h.haircut
	s.closed[holding{h.taker, h.market}] += h.lots
	s.closed[holding{h.maker, h.market}] += h.lots
	s.collected[h.taker] = append(s.collected[h.taker], h)
	s.handovers = append(s.handovers, h)
}

// latestPayment is the last amount above 0 that a is paid, and who pays it. The payer is nil for the fund.
func (s *settlement) latestPayment(a *account) (amount *unit.Micros, payer *account) {
	for _, h := range slices.Backward(s.collected[a]) {
		if h.haircut > 0 {
			return &h.haircut, h.maker
		}
		if h.insured > 0 {
			return &h.insured, nil
		}
	}
	return nil, nil
}

// refund gives back what a was paid beyond its deficit.
func (s *settlement) refund(a *account) {
	for s.equity(a) > 0 {
		var path []*unit.Micros
		refund := s.equity(a)
		from, to := a, a
		for amount, payer := s.latestPayment(to); amount != nil; amount, payer = s.latestPayment(to) {
			if ring := slices.Index(path, amount); ring >= 0 {
				path = path[ring:]
				refund = *amount
				from = to
				break
			}
			path = append(path, amount)
			to = payer
		}
		if len(path) == 0 {
			return
		}
		for _, amount := range path {
			refund = min(refund, *amount)
		}
		for _, amount := range path {
			*amount -= refund
		}
		s.received[from] -= refund
		s.received[to] += refund
	}
}
