package thief

// This file checks "Validators" of docs/trading/fees.md.

import (
	"math"
	"slices"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const oneHour = 3600 * unit.Second

// blockPay is what a block's trades owe to all the seats together.
type blockPay struct {
	all, fromOthers float64 // The second leaves out the gang's trades with itself.
	rounding        float64 // the most by which a seat's part may differ
}

func (r *referee) payFor(b *blockAccounts) blockPay {
	// The share comes out of the treasury's part, and stops when that is used up.
	rate := min(r.genesis.FeeShares().Validators, unit.Million-r.genesis.Rules.InsuranceShare)
	pay := blockPay{rounding: 1}
	for sides := range slices.Chunk(b.legs, 2) {
		maker, taker := sides[0], sides[1]
		if maker.Kind != block.Trade {
			continue
		}
		fees := maker.fee - maker.builderFee + taker.fee - taker.builderFee
		part := float64(max(fees, 0)) * float64(rate) / unit.Million
		pay.all += part
		pay.rounding++
		if !r.inGang(maker.pool.account) || !r.inGang(taker.pool.account) {
			pay.fromOthers += part
		}
	}
	return pay
}

// checkPay requires that each seat earns its share of the power if it is at work, and otherwise nothing.
func (r *referee) checkPay(b *blockAccounts) {
	for _, p := range b.Body.Reports {
		p.Time = min(p.Time, b.Header.Time+r.genesis.Rules.NonceAhead) // No date can make a report count for longer.
		r.heard[p.Validator] = p
	}
	validators, pay, seen := r.genesis.Validators, r.payFor(b), r.report.Seen
	before, after := r.state.Pay(), b.State.Pay()
	wages := map[unit.Address]unit.Micros{}
	for i, v := range r.seats.all {
		wage := after[i].Paid - before[i].Paid
		wages[v.payee] += wage
		r.checkWage(b, i, before[i].Owed, wage)

		share := float64(validators[i].Power) / float64(validators.Power())
		earned := after[i].Owed - before[i].Owed + wage
		hasPrices, namedBy := r.attendance(unit.Validator(i), b.Header.Time)
		votes := 2*namedBy <= validators.Power()
		if !hasPrices || !votes {
			share = 0
		}
		if due := share * pay.all; math.Abs(float64(earned)-due) > pay.rounding || share == 0 && earned != 0 {
			r.breach(PayIsEarned, "seat %d earned $%v, and is due $%.6f: it has %d of %d power, is named by %d, and has prices: %t",
				i, earned, due/unit.Million, validators[i].Power, validators.Power(), namedBy, hasPrices)
		}
		if v.ofGang {
			b.ownFeesBack += max(earned-unit.Micros(math.Ceil(share*pay.fromOthers)), 0)
		}
		for what, happened := range map[string]bool{
			"pay among unequal powers":    earned > 0 && areUnequal(validators),
			"pay of a slandered seat":     earned > 0 && !v.ofGang && namedBy > 0,
			"pay on the gang's own fees":  earned > 0 && v.ofGang && pay.fromOthers < pay.all,
			"pay lost for want of votes":  pay.all > 0 && hasPrices && !votes,
			"pay lost for want of prices": pay.all > 0 && !hasPrices && votes,
		} {
			if happened {
				seen[what]++
			}
		}
	}
	for payee, wage := range wages {
		b.paidIn[pool{account: payee}] += wage
		// An honest payee does nothing else. The gang's are held to GangGainsNothing.
		if got := b.after[payee].Equity - b.before[payee].Equity; !r.inGang(payee) && got != wage {
			r.breach(PayIsEarned, "%v got $%v of a wage of $%v", payee, got, wage)
		}
	}
}

// attendance says whether a seat has reported a price within report_life, and how much power says that it does not vote.
func (r *referee) attendance(seat unit.Validator, now unit.Time) (hasPrices bool, namedBy int64) {
	for reporter, p := range r.heard {
		if now-p.Time > r.genesis.Rules.ReportLife {
			continue
		}
		hasPrices = hasPrices || reporter == seat && slices.Max(p.Prices) > 0
		if slices.Contains(p.Silent(), seat) {
			namedBy += r.genesis.Validators[reporter].Power
		}
	}
	return hasPrices, namedBy
}

// checkWage requires that the first block of an hour pays all that a seat was owed, and that no other pays anything.
func (r *referee) checkWage(b *blockAccounts, seat int, owed, wage unit.Micros) {
	start := unit.TimeOf(r.genesis.Time)
	beginsHour := (b.Header.Time-start)/oneHour > (r.state.Time()-start)/oneHour
	mayWait := owed < r.genesis.Rules.MinDeposit || r.state.Funds().Settling || b.State.Funds().Settling
	isRight := wage == 0 && (!beginsHour || mayWait) || wage == owed && beginsHour
	if !isRight {
		r.breach(PayIsEarned, "seat %d was owed $%v and was paid $%v, in a block that begins an hour: %t", seat, owed, wage, beginsHour)
	}
	if wage > 0 && r.seats.all[seat].ofGang {
		r.report.Seen["wage of the gang's"]++
	} else if wage > 0 {
		r.report.Seen["wage"]++
	}
}
