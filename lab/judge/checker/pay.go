package checker

// This file is "Validators" of docs/trading/fees.md.

import (
	"slices"

	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const hour = 3600 * unit.Second

type payroll struct {
	blocksPay         unit.Micros // of the block at hand, so far
	owed              map[unit.Validator]unit.Micros
	earned, forfeited unit.Micros // by all seats, in the whole run
}

// creditSeats ends a block.
func (l *accounts) creditSeats(h unit.Height) {
	pay, seats := l.blocksPay, l.charters.TermsAt(h).Validators
	if l.blocksPay = 0; pay == 0 {
		return
	}
	if l.owed == nil {
		l.owed = map[unit.Validator]unit.Micros{}
	}
	for seat := range unit.Validator(len(seats)) {
		part := scaled(pay, seats[seat].Power, seats.Power())
		if !l.isAtWork(h, seat) {
			l.forfeited += part
			continue
		}
		l.owed[seat] += part
		l.earned, l.apart, l.treasury = l.earned+part, l.apart+part, l.treasury-part
	}
}

func (l *accounts) isAtWork(h unit.Height, seat unit.Validator) bool {
	seats := l.charters.TermsAt(h).Validators
	var hasPrices bool
	var missedBy int64
	for v := range unit.Validator(len(seats)) {
		r := &l.reports[v]
		if l.time-r.Time > l.Genesis.Rules.ReportLife {
			continue
		}
		hasPrices = hasPrices || v == seat && slices.Max(r.Prices) > 0
		if slices.Contains(r.Silent(), seat) {
			missedBy += seats[v].Power
		}
	}
	return hasPrices && 2*missedBy <= seats.Power()
}

// paySeats pays what is owed in the first block of an hour. Too little to open the payee's account goes on waiting,
// unless the seat has retired: from protocol 5 the treasury then gets it.
func (l *accounts) paySeats(h unit.Height, beginsHour bool) {
	for seat := unit.Validator(0); beginsHour && int(seat) < len(l.reports); seat++ {
		if amount := l.owed[seat]; amount > 0 {
			payee := l.account(l.charters.PayeeOf(seat, l.charters.At(h)))
			if amount >= l.rules.MinDeposit || l.totalEquity(payee) > 0 {
				l.pay(payee, amount)
				l.apart, l.owed[seat] = l.apart-amount, 0
			} else if l.charters.ProtocolAt(h) >= genesis.Protocol5 && l.charters.TermsAt(h).Validators[seat].Power == 0 {
				l.apart, l.treasury, l.owed[seat] = l.apart-amount, l.treasury+amount, 0
			}
		}
	}
}

// checkPayBegan keeps a run from passing whose decree on pay came too late to be tried.
func (l *accounts) checkPayBegan(last unit.Height) {
	if l.charters.TermsAt(last).FeeShares().Validators > 0 {
		l.expect(Trading, l.earned > 0, last, "validators have a share of the fees, and none has earned anything")
		l.note("validators earned %v, and forwent %v", l.earned, l.forfeited)
	}
}
