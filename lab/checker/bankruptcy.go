package checker

import (
	"cmp"
	"slices"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A bankruptTurn is what is left of one account's turn, in docs/trading.md#bankruptcy.
type bankruptTurn struct {
	account    *account
	lots       map[unit.Market]unit.Lots // still to close
	loss, owed unit.Micros               // on those lots, and the part that others must bear
}

// closeBankrupt applies and checks the fills with which a block closes bankrupt accounts,
// and returns how many there are. It does not check who is chosen to take the positions.
func (l *accounts) closeBankrupt(b *contents) (count int) {
	var turn bankruptTurn
	var covered unit.Micros
	for ; count < len(b.fills); count++ {
		f := &b.fills[count]
		if f.Kind != block.Deleverage || !l.known(b.height, f) {
			break
		}
		if a := l.pool(f.Taker.Account, f.Market); turn.account != a || turn.loss <= 0 {
			if l.deficit(a) <= 0 {
				break
			}
			turn = l.beginTurn(a)
		}
		covered += l.handOver(b.height, count, f, &turn)
	}
	if covered >= l.Genesis.Rules.PauseDeficit {
		l.pausedUntil = l.time + l.Genesis.Rules.WithdrawalPause
	}
	left := l.accountsThat(func(a *account) bool { return l.deficit(a) > 0 })
	l.held = len(left) > 0 && count == block.MaxMatches
	if len(left) > 0 && !l.held {
		l.broke(AllDue, b.height, "%v is bankrupt by %v, and was not deleveraged", left[0].address, l.deficit(left[0]))
	}
	return count
}

func (l *accounts) deficit(a *account) unit.Micros { return l.advances[a] - l.standing(a).equity }

// lossPerLot is what the last move cost one lot of a position of that size.
func (m *market) lossPerLot(size unit.Lots) unit.Micros {
	return -m.move * unit.Micros(cmp.Compare(size, 0))
}

func (l *accounts) beginTurn(a *account) bankruptTurn {
	var netLoss unit.Micros
	var losing []unit.Market
	for i, p := range a.positions {
		perLot := l.markets[i].lossPerLot(p.size)
		netLoss += unit.Micros(abs(p.size)) * perLot
		if perLot > 0 {
			losing = append(losing, unit.Market(i))
		}
	}
	weight := func(i unit.Market) unit.Micros {
		maintenance, _ := l.markets[i].margins(abs(a.positions[i].size), 0)
		return maintenance
	}
	slices.SortStableFunc(losing, func(i, j unit.Market) int { return cmp.Compare(weight(j), weight(i)) })

	turn := bankruptTurn{account: a, lots: map[unit.Market]unit.Lots{}}
	for _, i := range losing {
		lots, perLot := abs(a.positions[i].size), l.markets[i].lossPerLot(a.positions[i].size)
		if l.advances[a] == 0 {
			missing := max(0, netLoss-turn.loss)
			lots = min(lots, unit.Lots((missing+perLot-1)/perLot))
		}
		turn.lots[i] = lots
		turn.loss += unit.Micros(lots) * perLot
	}
	turn.owed = l.deficit(a) + turn.loss - netLoss
	return turn
}

// handOver applies one fill of a turn, and returns what it pays toward the deficit.
func (l *accounts) handOver(h unit.Height, sequence int, f *block.Fill, turn *bankruptTurn) (share unit.Micros) {
	m := &l.markets[f.Market]
	gained := unit.Micros(f.Size) * abs(m.move)
	grounds := f.Size <= turn.lots[f.Market] && f.Price == m.index
	if grounds {
		share = -scaled(-turn.owed, gained, turn.loss)
	}
	turn.lots[f.Market] -= f.Size
	turn.owed -= share
	turn.loss -= gained
	insured := min(share, l.insurance, m.paidIn, m.InsurancePerDay-m.insured)
	l.insurance -= insured
	m.paidIn -= insured
	m.insured += insured

	takerReduced := l.charge(h, sequence, f, f.Taker, f.TakerSide, -share)
	makerReduced := l.charge(h, sequence, f, f.Maker, f.TakerSide.Opposite(), share-insured)
	l.expect(OnlyDue, grounds && takerReduced && makerReduced, h, "fill %d, %+v, has no grounds: index %d, move %v", sequence, *f, m.index, m.move)
	l.expect(Fees, f.Maker.Fee <= gained, h, "fill %d takes a haircut of %v from lots that gained %v", sequence, f.Maker.Fee, gained)
	return share
}

// charge settles one side of a handover, which owes an amount and its advance as far as it can pay.
func (l *accounts) charge(h unit.Height, sequence int, f *block.Fill, party block.Party, side unit.Side, amount unit.Micros) (reduced bool) {
	a := l.pool(party.Account, f.Market)
	owed := amount + l.advances[a]
	fee := min(owed, l.standing(a).equity)
	l.expect(Fees, party.Fee == fee, h, "fill %d gives %v a haircut of %v, not %v", sequence, a.address, party.Fee, fee)
	_, reduced = l.settle(h, sequence, f, party, side)
	l.advances[a] = owed - fee
	return reduced
}
