package checker

import (
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// The most fills of a plan that one block makes, and for which its body has matches.
const (
	maxBankruptcyFills        = 262_144
	maxMatchedBankruptcyFills = 4096
)

// closeBankrupt applies and checks the fills with which a block closes bankrupt accounts,
// and returns how many there are.
func (l *accounts) closeBankrupt(b *contents) (count int) {
	isBankrupt := func(a *account) bool { return l.deficit(a) > 0 }
	var insurer backstop // which may take the fills that haircut nobody
	if len(l.planned) == 0 {
		bankrupt := l.accountsThat(isBankrupt)
		if len(bankrupt) == 0 {
			l.held = false
			return 0
		}
		l.planned = l.planSettlement(bankrupt)
		l.awaited = map[unit.Address]int{}
		for _, h := range l.planned {
			l.countAwaited(h, 1)
		}
		if named := l.backstopAt(b.height); named.account != nil && l.awaited[named.address] == 0 && len(l.planned) <= maxBankruptcyFills {
			insurer = named
		}
	}
	var covered unit.Micros
	for ; count < min(len(b.fills), maxBankruptcyFills) && len(l.planned) > 0; count++ {
		f := &b.fills[count]
		if f.Kind != block.Deleverage || !l.known(b.height, f) {
			break
		}
		planned := *l.planned[0]
		if planned.haircut == 0 && l.hasRoom(insurer, planned.market, f.TakerSide, planned.lots) {
			planned.maker = insurer.account
			l.takeovers++
		}
		covered += l.handOver(b.height, count, f, &planned, planned.maker == insurer.account)
		l.countAwaited(l.planned[0], -1)
		l.planned = l.planned[1:]
	}
	unmatched := 0
	if count > maxMatchedBankruptcyFills {
		unmatched = count
	}
	l.expect(Signed, b.unmatched() == unmatched, b.height, "%d fills have no match, where %d should have none", b.unmatched(), unmatched)
	if covered >= l.Genesis.Rules.PauseDeficit {
		l.pausedUntil = l.time + l.Genesis.Rules.WithdrawalPause
	}
	l.held = len(l.planned) > 0 && count == maxBankruptcyFills
	if l.held {
		return count
	}
	if left := l.accountsThat(isBankrupt); len(left) > 0 {
		l.broke(AllDue, b.height, "%v is bankrupt by %v, and was not deleveraged", left[0].address, l.deficit(left[0]))
	} else if len(l.planned) > 0 {
		l.broke(AllDue, b.height, "%v was not deleveraged as far as the rules say", l.planned[0].taker.address)
	}
	l.planned, l.awaited = nil, nil
	return count
}

func (l *accounts) countAwaited(h *handover, change int) {
	l.awaited[h.taker.address] += change
	l.awaited[h.maker.address] += change
}

// checkFillsWhileSettling checks those that follow a settling block's part of the plan.
func (l *accounts) checkFillsWhileSettling(h unit.Height, fills []block.Fill) {
	for i := range fills {
		f := &fills[i]
		isAmongOthers := l.awaited[f.Maker.Account] == 0 && l.awaited[f.Taker.Account] == 0
		if l.fails(Margin, f.HasBothOrders() && isAmongOthers) {
			l.broke(Margin, h, "%+v should have waited for the bankruptcies that were open", *f)
		}
	}
}

// markDrifted makes stale the markets whose reports have left their standing indexes behind.
func (p *prices) markDrifted(h unit.Height) {
	for i := range unit.Market(p.listed) {
		m := &p.markets[i]
		standing, wasStale, allowed := m.index, m.stale, m.reach(m.MaintenanceMargin)
		p.setIndex(h, i)
		m.stale = m.stale || wasStale || abs(m.index-standing) > allowed
		m.moveTo(standing)
	}
}

func (l *accounts) deficit(a *account) unit.Micros { return l.advances[a] - l.standing(a).equity }

// handOver applies one fill, which must be the planned one, and returns what it pays toward a deficit.
func (l *accounts) handOver(h unit.Height, sequence int, f *block.Fill, planned *handover, isTakeover bool) (share unit.Micros) {
	m := &l.markets[f.Market]
	l.insurance -= planned.insured
	m.paidIn -= planned.insured
	m.insured += planned.insured
	share = planned.insured + planned.haircut
	l.waits.closed[planned.taker] = true

	sameParties := f.Taker.Account == planned.taker.address && f.Maker.Account == planned.maker.address
	sameTerms := f.Market == planned.market && f.Size == planned.lots && f.Price == m.index
	takerReduced := l.charge(h, sequence, f, f.Taker, f.TakerSide, -share)
	makerReduced := l.charge(h, sequence, f, f.Maker, f.TakerSide.Opposite(), planned.haircut)
	l.expect(OnlyDue, sameParties && sameTerms && takerReduced && (makerReduced || isTakeover), h,
		"fill %d, %+v, has no grounds: %v should hand %d lots of market %d to %v",
		sequence, *f, planned.taker.address, planned.lots, planned.market, planned.maker.address)
	gained := unit.Micros(f.Size) * abs(m.move)
	l.expect(Fees, planned.haircut <= gained, h,
		"fill %d takes a haircut of %v from lots that gained %v", sequence, planned.haircut, gained)
	return share
}

// charge settles one side of a handover, which owes an amount and its advance as far as it can pay.
func (l *accounts) charge(h unit.Height, sequence int, f *block.Fill, party block.Party, side unit.Side, amount unit.Micros) (reduced bool) {
	a := l.pool(party.Account, f.Market)
	owed := amount + l.advances[a]
	fee := min(owed, max(amount, 0), l.standing(a).equity)
	l.expect(Fees, party.Fee == fee, h, "fill %d gives %v a haircut of %v, not %v", sequence, a.address, party.Fee, fee)
	_, reduced = l.settle(h, sequence, f, party, side)
	l.advances[a] = owed - fee
	return reduced
}
