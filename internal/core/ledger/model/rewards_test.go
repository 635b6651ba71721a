package model

// This file is the sections "Builders", "Referrers" and "Validators" of docs/trading/fees.md.

import (
	"slices"
	"strings"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// dealings are an account's with builders and referrers.
type dealings struct {
	approvals []ledger.BuilderApproval
	referrer  unit.Address
	code      string
	unclaimed num
}

// A seat is a validator's part in the pay.
type seat struct {
	payee unit.Address
	owed  num
}

func (x *exchange) dealingsOf(address unit.Address) *dealings {
	if x.dealings[address] == nil {
		x.dealings[address] = new(dealings)
	}
	return x.dealings[address]
}

// agreed are those that hold for an account's fills.
func (x *exchange) agreed(a *account) *dealings {
	if x.vaults[a.address] != nil {
		return new(dealings)
	}
	return x.dealingsOf(a.owner)
}

func (x *exchange) holderOfCode(code string) (holder unit.Address) {
	for address, d := range x.dealings {
		if d.code == strings.ToUpper(code) {
			holder = address
		}
	}
	return holder
}

func (x *exchange) deal(a *account, action *envelope.Action) verdict {
	d, args := x.dealingsOf(a.address), action.Account
	mayAgree, holder := a.owner == a.address && !x.dust(a), x.holderOfCode(args.Name)
	switch action.Kind {
	case envelope.ApproveBuilder:
		return x.approve(d, args, mayAgree)
	case envelope.RegisterReferrer:
		if d.code != "" || holder != (unit.Address{}) || x.dust(a) {
			return "code"
		}
		d.code = strings.ToUpper(args.Name)
	case envelope.SetReferrer:
		if d.referrer != (unit.Address{}) || holder == (unit.Address{}) || holder == a.address || !mayAgree {
			return "referrer"
		}
		d.referrer = holder
	default:
		if !x.seen.count(d.unclaimed.sign() > 0, "rewards: claimed") {
			return "no rewards"
		}
		x.receive(a.address, d.unclaimed)
		d.unclaimed = zero
	}
	return allowed
}

func (x *exchange) approve(d *dealings, args *envelope.AccountAction, mayAgree bool) verdict {
	var kept []ledger.BuilderApproval
	for _, old := range d.approvals {
		isOfKey := args.Key != unit.Address{} && old.Key == args.Key
		isOfBuilder := args.Key == unit.Address{} && old.Builder == args.Address && (old.Key == unit.Address{} || args.Rate == 0)
		if !isOfKey && !isOfBuilder {
			kept = append(kept, old)
		}
	}
	if args.Rate > 1000 || len(kept) == len(d.approvals) && !mayAgree {
		return "approval"
	}
	if args.Rate > 0 {
		kept = append(kept, ledger.BuilderApproval{Builder: args.Address, Rate: args.Rate, Key: args.Key})
	}
	d.approvals = kept
	return allowed
}

// payBuilder takes the builder's fee from an account that has just had a fill, and returns it.
func (x *exchange) payBuilder(a *account, e *envelope.Excerpt, lots unit.Lots, price unit.Ticks) (fee num) {
	approvals := x.agreed(a).approvals
	i := slices.IndexFunc(approvals, func(p ledger.BuilderApproval) bool { return p.Key == e.Signer })
	most := unit.Decimal(1000)
	if i < 0 && e.Request != nil && e.Request.Builder != nil {
		most = 10 * unit.Decimal(e.Request.Builder.Fee)
		i = slices.IndexFunc(approvals, func(p ledger.BuilderApproval) bool {
			return p.Key == unit.Address{} && p.Builder == e.Request.Builder.Address
		})
		x.seen.count(i >= 0, "builder: named and approved")
	}
	m, s := x.markets[e.Action.Order.Market], x.standing(a.cross())
	if i < 0 || x.accounts[approvals[i].Builder] == nil || x.vaults[approvals[i].Builder] != nil || m.stale || s.stale {
		return zero
	}
	whole := of(lots).mul(m.value(price)).mul(rate(min(approvals[i].Rate, most))).floor()
	fee = whole.min(s.equity.sub(s.initial)).min(x.equity(a).sub(x.dustLine())).min(x.freeAfterTheRest(a, e, lots)).max(zero)
	x.seen.count(fee.sign() > 0, "builder: paid")
	x.seen.count(fee.less(whole), "builder: paid only what is spare")
	a.cross().credit(fee.neg())
	builder := x.dealingsOf(approvals[i].Builder)
	builder.unclaimed = builder.unclaimed.add(fee)
	return fee
}

// freeAfterTheRest is the cross pool's free margin once the rest of an order has filled too, as a taker at its worst price.
func (x *exchange) freeAfterTheRest(a *account, e *envelope.Excerpt, lots unit.Lots) num {
	o, b := &e.Action.Order, a.copy()
	m, rest, p := x.markets[o.Market], x.left(e)-lots, b.poolOf(o.Market)
	var lacking num
	if rest > 0 && !o.ReduceOnly {
		band := of(m.index).mul(rate(m.Band)).floor().ticks()
		price := min(o.Price, m.index+band, m.highest())
		if o.Side == unit.Sell {
			price = max(o.Price, m.index-band, 1)
		}
		x.move(b, o.Market, signed(o.Side, of(rest)), price)
		p.credit(m.fee(rest, price, x.takerRate(m, x.volume(a.address))).neg())
		if s := x.standing(p); p.market != cross {
			lacking = s.initial.sub(s.equity).max(zero)
		}
	}
	s := x.standing(b.cross())
	return s.equity.sub(s.initial).sub(lacking)
}

// shareFees passes on part of the venue's fees on a trade.
func (x *exchange) shareFees(m *market, maker, taker *account, makersFee, takersFee num) {
	fees := makersFee.add(takersFee)
	left := fees.sub(fees.mul(rate(x.g.Rules.InsuranceShare)).ceil())
	take := func(from num, share unit.Decimal) num {
		part := from.mul(rate(share)).floor().min(left).max(zero)
		left, m.paidIn = left.sub(part), m.paidIn.sub(part)
		return part
	}
	x.pay = x.pay.add(take(fees, x.validatorsShare))
	for i, a := range []*account{taker, maker} {
		if referrer := x.agreed(a).referrer; x.accounts[referrer] != nil {
			part, d := take([]num{takersFee, makersFee}[i].min(fees), x.referrersShare), x.dealingsOf(referrer)
			x.seen.count(part.sign() > 0, "referrer: paid")
			d.unclaimed, x.treasury = d.unclaimed.add(part), x.treasury.sub(part)
		}
	}
}

// creditSeats ends a block.
func (x *exchange) creditSeats() {
	for i, validator := range x.g.Validators {
		r, hasReport := x.reports[unit.Validator(i)]
		part := x.pay.mul(of(validator.Power)).div(of(x.g.Validators.Power())).floor()
		isAtWork := hasReport && x.time-r.Time <= x.g.Rules.ReportLife && slices.Max(r.Prices) > 0
		isAtWork = isAtWork && !x.seen.count(2*x.powerThatMisses(i) > x.g.Validators.Power(), "pay: forgone for votes")
		if !x.seen.count(!isAtWork && part.sign() > 0, "pay: forgone") {
			x.seats[i].owed, x.treasury = x.seats[i].owed.add(part), x.treasury.sub(part)
		}
	}
	x.pay = zero
}

// silentIn lists the seats that a report names. They end its prices, in order.
func silentIn(r block.Report) (seats []int) {
	for _, price := range slices.Backward(r.Prices) {
		seat := int(-price) - 1
		if seat < 0 || len(seats) > 0 && seat >= seats[len(seats)-1] {
			break
		}
		seats = append(seats, seat)
	}
	return seats
}

func (x *exchange) powerThatMisses(seat int) (power int64) {
	for v, r := range x.reports {
		if x.time-r.Time <= x.g.Rules.ReportLife && slices.Contains(silentIn(r), seat) {
			power += x.g.Validators[v].Power
		}
	}
	return power
}

func (x *exchange) paySeats() {
	for i := range x.seats {
		if s := &x.seats[i]; x.seen.count(x.beginsHour && s.payee != unit.Address{} && x.mayReceive(s.payee, s.owed), "pay: paid") {
			x.receive(s.payee, s.owed)
			s.owed = zero
		}
	}
}

// held is the money that is in no account and no fund.
func (x *exchange) held() (sum num) {
	for _, v := range x.vaults {
		sum = sum.add(v.depositing(unit.Address{}))
	}
	for _, d := range x.dealings {
		sum = sum.add(d.unclaimed)
	}
	for _, s := range x.seats {
		sum = sum.add(s.owed)
	}
	return sum
}

func (x *exchange) hasMoneyElsewhere(a *account) bool {
	held, _ := x.vaultsOf(a.address)
	return x.vaults[a.address] != nil || held > 0 || !x.dealingsOf(a.address).unclaimed.less(x.dustLine())
}
