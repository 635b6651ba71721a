package checker

// This file is the model of internal/core/ledger/doc.go: what a block's decree may order, and what follows when its charter begins.

import (
	"bytes"
	"slices"

	"github.com/halyard-exchange/halyard/lab/workload/keyring"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Bounds on what one block does to settled markets.
const (
	maxClosingFills  = 4096
	maxSettledOrders = 1 << 17
)

// takeDecree follows the one that a block carries, if it does.
func (l *accounts) takeDecree(b *contents) {
	if b.Body.Decree == nil {
		return
	}
	d, g := b.Body.Decree.Action.Account.Decree, l.charters.TermsAt(b.height)
	var power int64
	for _, s := range d.Signatures {
		operator := signature.KeyOf(keyring.Operator(l.Workload.Seed, int(s.Seat)))
		if int(s.Seat) < len(g.Validators) && signature.Verify(operator, d.Message(g.ChainID), s.Signature) {
			power += g.Validators[s.Seat].Power
		}
	}
	l.expect(Signed, 3*power > 2*g.Validators.Power(), b.height, "a decree is enacted that a power of only %d has signed", power)
	err := l.charters.Admit(d, g.Hash(), b.height, l.time)
	if l.expect(Signed, err == nil, b.height, "a decree is enacted that should be refused: %v", err) {
		l.charters = l.charters.Enact(d, b.height, &g.Rules)
		l.note("decree %d committed at height %d, for height %d", l.charters.Last()-charter.OfUpgrade, b.height, l.charters[l.charters.Last()].Height)
	}
}

// followCharters gives the rules and markets the terms of a block. Those that were listed before wait while prices stand.
func (p *prices) followCharters(h unit.Height) {
	if !p.held {
		p.marginsAt = p.charters.MarginsTime(p.charters.At(h), p.marginsAt, p.time)
	}
	terms, newest := p.charters.TermsAt(h).AsOf(p.marginsAt), p.charters.Newest()
	p.rules, p.feeTiers, p.withdrawalFee = &terms.Rules, terms.FeeTiers, terms.WithdrawalFee
	for i := range terms.Markets {
		m := &p.markets[i]
		if !p.held || i >= p.listed {
			m.Market = &terms.Markets[i]
			m.insured = min(m.insured, m.InsurancePerDay)
			m.moveTo(m.index)
		}
		m.awaitsSettlement = newest.Markets[i].IsSettled() && !m.IsSettled()
	}
	p.listed = len(terms.Markets)
}

// closeSettled applies and checks the fills that close the positions of settled markets. They follow the first count, and it returns the new count.
func (l *accounts) closeSettled(b *contents, count int) int {
	end := count + min(maxClosingFills, block.MaxMatches-count+b.unmatched())
	for number := range unit.Market(l.listed) {
		m := &l.markets[number]
		if !m.IsSettled() || m.openInterest == 0 {
			continue
		}
		longs, shorts := l.holders(number, unit.Buy), l.holders(number, unit.Sell)
		for ; count < end && len(longs) > 0; count++ {
			long, short := longs[0], shorts[0]
			want := block.Fill{
				Kind: block.Deleverage, Market: number, TakerSide: unit.Sell, Price: m.Settlement,
				Size:  min(long.position(number).size, -short.position(number).size),
				Taker: block.Party{Account: long.address}, Maker: block.Party{Account: short.address},
			}
			if !l.expect(AllDue, count < len(b.fills) && b.fills[count] == want, b.height, "fill %d should settle a position: %+v", count, want) {
				return count
			}
			l.settle(b.height, count, &want, want.Taker, unit.Sell)
			l.settle(b.height, count, &want, want.Maker, unit.Buy)
			m.closingFills++
			if long.position(number).size == 0 {
				longs = longs[1:]
			}
			if short.position(number).size == 0 {
				shorts = shorts[1:]
			}
		}
	}
	return count
}

// holders lists the pools whose positions in a market are on one side, by address.
func (l *accounts) holders(market unit.Market, side unit.Side) []*account {
	pools := l.accountsThat(func(a *account) bool { return side.Signed(a.position(market).size) > 0 })
	slices.SortFunc(pools, func(x, y *account) int { return bytes.Compare(x.address[:], y.address[:]) })
	return pools
}

// payOut makes the payouts of the charters that have begun.
func (l *accounts) payOut(h unit.Height) {
	for l.paid < l.charters.At(h) {
		l.paid++
		for _, p := range l.charters.Payouts(l.paid) {
			l.treasury -= p.Amount
			l.payTo(p.To, p.Amount)
			l.expect(Conserved, l.treasury >= 0, h, "a payout leaves the treasury with %v", l.treasury)
		}
	}
}

func (l *accounts) payTo(address unit.Address, amount unit.Micros) {
	switch address {
	case genesis.InsuranceAddress:
		l.insurance += amount
	case genesis.TreasuryAddress:
		l.treasury += amount
	default:
		l.pay(l.account(address), amount)
	}
}

// checkSettledBooks requires that no order is left in a settled market, unless the block has dropped all that it could.
func (l *accounts) checkSettledBooks(h unit.Height, resting *book, dropped int) {
	for number := range unit.Market(l.listed) {
		if m := &l.markets[number]; m.IsSettled() && resting != nil && dropped < maxSettledOrders {
			left := resting.best(number, unit.Buy) != nil || resting.best(number, unit.Sell) != nil
			l.expect(Outcomes, !left, h, "%s is settled, and orders still rest in it", m.Name)
		}
	}
}

// checkDecreesTookEffect keeps a run from passing in which the changes came too late to be tried.
func (l *accounts) checkDecreesTookEffect(last unit.Height) {
	if len(l.Workload.Decrees) == 0 {
		return
	}
	l.checkSeats(last)
	l.checkPayBegan(last)
	begun := int(l.charters.At(last) - charter.OfUpgrade)
	l.expect(Trading, begun == len(l.Workload.Decrees), last, "only %d of the %d decrees have taken effect", begun, len(l.Workload.Decrees))
	for i := range l.markets {
		switch m := &l.markets[i]; {
		case i >= len(l.Genesis.Markets):
			l.expect(Trading, m.trades > 0, last, "%s was listed, and never traded", m.Name)
			l.note("%s was listed, and had %d trades", m.Name, m.trades)
		case m.IsSettled():
			l.expect(AllDue, m.openInterest == 0, last, "%s is settled, and has %d lots of open interest", m.Name, m.openInterest)
			l.note("%s was settled: %d fills closed its positions, and %d resting orders were dropped", m.Name, m.closingFills, m.droppedOrders)
		default:
			l.expect(Trading, len(m.Scheduled) == 0, last, "%s's new margins never began", m.Name)
		}
	}
}
