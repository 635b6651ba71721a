package ledger

// This file charges builders' fees, and shares the venue's own with referrers and validators.
//
// No ring of accounts gains by trading with itself. A builder's fee comes from the trader alone. The others come from what
// the treasury has had of the same fill, after any rebate. And what is passed on does not count as paid in, so the
// insurance fund will not pay it back a second time.

import (
	"github.com/halyard-exchange/halyard/internal/core/margin"
	"github.com/halyard-exchange/halyard/internal/core/wide"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A builderFee is part of what one party to a fill was charged.
type builderFee struct {
	builder unit.Address
	amount  unit.Micros
	fill    int
	isTaker bool
}

// noAgreements are those of an account that has none, and of every vault: a leader could name itself.
var noAgreements affiliate

// agreements are the approvals and the referrer that hold for t's fills. No account action may follow the first call.
func (t *Trader) agreements() *affiliate {
	if t.agreed == nil {
		t.agreed = &noAgreements
		if owner, r := t.Owner(), t.draft.registry; t.vault == nil && r.Len() > 0 {
			if a := lookUp[affiliate](r, affiliateSection.key(owner[:])); a != nil {
				t.agreed = a
			}
		}
	}
	return t.agreed
}

// builderOf says whom an order pays, and at what rate. A builder that it names gets no more than the owner has approved.
func (t *Trader) builderOf(x *envelope.Excerpt) (builder unit.Address, rate unit.Decimal) {
	for _, a := range t.agreements().builders {
		if a.hasKey() && a.Key == x.Signer {
			return a.Builder, a.Rate
		}
		if q := x.Request; !a.hasKey() && q != nil && q.Builder != nil && q.Builder.Address == a.Builder {
			builder, rate = a.Builder, min(a.Rate, unit.Decimal(q.Builder.Fee)*envelope.BuilderFeeUnit)
		}
	}
	return builder, rate
}

// chargeBuilder follows a fill that has passed. It takes only what the account can spare, so a builder's fee never stops
// a fill of its order, and is no way round the rules that keep money in an account.
func (l *leg) chargeBuilder(size unit.Lots, price unit.Ticks) {
	t, d := l.trader, l.trader.draft
	builder, rate := t.builderOf(l.excerpt)
	if rate == 0 {
		return
	}
	if payee := d.Trader(builder); payee == nil || payee.vault != nil {
		return // Nobody could claim it.
	}
	if l.market.stale || d.anyStale && d.crossIsStale(t.account()) {
		return
	}
	if l.position.Size == 0 {
		l.isolate(l.position.Margin.Neg()) // as store would
	}
	fee := wide.Floor(wide.Product(size, margin.LotValue(l.market.spec, price)), wide.Of(rate), margin.Million)
	fee = wide.Min(wide.Min(fee, l.standing().cross.Free()), l.aboveDust())
	if d.protocol >= genesis.Protocol5 && fee.Positive() {
		fee = wide.Min(fee, l.freeAfterTheRest(size))
	}
	if fee.Positive() {
		l.balance = l.balance.Sub(fee)
		l.toBuilder = builderFee{builder: builder, amount: fee.Micros()}
	}
}

// freeAfterTheRest is the cross pool's free margin if what this fill leaves of the order fills too, as dearly as it could.
func (l *leg) freeAfterTheRest(size unit.Lots) wide.Int {
	o, s := &l.excerpt.Action.Order, l.stake
	if rest := o.Size - l.filled - size; rest > 0 && !o.ReduceOnly {
		price := s.trader.draft.BandEdge(o.Market, o.Side)
		if !o.Side.Accepts(o.Price, price) {
			price = o.Price
		}
		s.trade(o.Side.Signed(rest), price)
		s.credit(margin.Share(wide.Product(rest, margin.LotValue(s.market.spec, price)), s.takerFee()).Neg())
		if s.position.Isolated {
			s.isolate(wide.Max(s.health().Free().Neg(), wide.Zero))
		}
	}
	return s.standing().cross.Free()
}

// noteBuilderFee must come just before the leg's fill is recorded.
func (d *Draft) noteBuilderFee(l *leg, isTaker bool) {
	if fee := l.toBuilder; fee.amount > 0 {
		fee.fill, fee.isTaker = len(d.fills), isTaker
		d.builderFees = append(d.builderFees, fee)
	}
}

// undoBuilderFees forgets those of the last fill, and returns their sum.
func (d *Draft) undoBuilderFees() (sum unit.Micros) {
	for last := len(d.builderFees) - 1; last >= 0 && d.builderFees[last].fill == len(d.fills)-1; last-- {
		sum += d.builderFees[last].amount
		d.builderFees = d.builderFees[:last]
	}
	return sum
}

// feeSharer deals out the fees of one block.
type feeSharer struct {
	*Draft
	referrers, validators unit.Decimal
	tab                   tab
	earned                []earnings
	places                map[unit.Address]int // in earned
	pay                   wide.Int
}

// shareFees credits the builders, the referrers and the validators, once all the block's fills have been made.
func (d *Draft) shareFees() {
	shares := d.genesis.FeeShares()
	if d.registry.Len() == 0 && shares.Validators == 0 {
		return
	}
	s := feeSharer{Draft: d, referrers: shares.Referrers, validators: shares.Validators, tab: tabIn(d.registry)}
	s.earned, s.places = make([]earnings, 0, s.tab.rows()), make(map[unit.Address]int, s.tab.rows())
	toBuilders := d.builderFees
	for i := range d.fills {
		f := &d.fills[i]
		if !f.HasBothOrders() {
			continue
		}
		maker, taker := f.Maker.Fee, f.Taker.Fee
		for ; len(toBuilders) > 0 && toBuilders[0].fill == i; toBuilders = toBuilders[1:] {
			if toBuilders[0].isTaker {
				taker -= toBuilders[0].amount
			} else {
				maker -= toBuilders[0].amount
			}
		}
		s.share(f, maker, taker)
	}
	for _, fee := range d.builderFees {
		s.earningsOf(fee.builder).asBuilder += fee.amount
	}
	var held wide.Int
	for _, e := range s.earned {
		held, d.treasury = held.Add(wide.Of(e.asBuilder+e.asReferrer)), d.treasury.Sub(wide.Of(e.asReferrer))
	}
	d.hold(held)
	d.addToTab(s.earned)
	if shares.Validators > 0 {
		d.creditValidators(s.pay)
	}
}

// earningsOf lasts until its next call.
func (s *feeSharer) earningsOf(account unit.Address) *earnings {
	i, found := s.places[account]
	if !found {
		i = len(s.earned)
		s.places[account], s.earned = i, append(s.earned, earnings{account: account})
	}
	return &s.earned[i]
}

// share takes the venue's fees on one trade.
func (s *feeSharer) share(f *block.Fill, maker, taker unit.Micros) {
	net := maker + taker
	treasurys := net - margin.Share(wide.Of(net), s.rules.InsuranceShare).Micros()
	left := treasurys
	take := func(of unit.Micros, rate unit.Decimal) unit.Micros {
		part := min(wide.Floor(wide.Of(of), wide.Of(rate), margin.Million).Micros(), left)
		left -= part
		return part
	}
	refer := func(account unit.Address, paid unit.Micros) {
		referrer := s.Trader(account).agreements().referrer
		if paid <= 0 || referrer == (unit.Address{}) {
			return
		}
		if exists := s.tab.has(referrer) || s.Trader(referrer) != nil; exists { // The tab is much the quicker to ask.
			s.earningsOf(referrer).asReferrer += take(min(paid, net), s.referrers)
		}
	}
	if left <= 0 {
		return
	}
	s.pay = s.pay.Add(wide.Of(take(net, s.validators)))
	refer(f.Taker.Account, taker)
	refer(f.Maker.Account, maker)
	m := &s.markets[f.Market]
	m.paidIn = m.paidIn.Sub(wide.Of(treasurys - left))
}
