package checker

// This file is "Builders" and "Referrers" of docs/trading/fees.md. A workload approves builders only for keys.

import (
	"strings"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// An affiliate is what an account has agreed and earned.
type affiliate struct {
	approvals map[unit.Address]*envelope.AccountAction // by key
	referrer  *account
	hasCode   bool
	unclaimed unit.Micros
}

func (a *account) asAffiliate() *affiliate {
	if a.affiliate == nil {
		a.affiliate = &affiliate{approvals: map[unit.Address]*envelope.AccountAction{}}
	}
	return a.affiliate
}

const referrersShare = unit.Million / 10

func (l *accounts) actOnRewards(h unit.Height, a *account, action *envelope.Action) {
	args, code := action.Account, strings.ToUpper(action.Account.Name)
	switch own := a.asAffiliate(); action.Kind {
	case envelope.ApproveBuilder:
		l.expect(Fees, args.Rate <= envelope.MaxBuilderFee, h, "%v approved a builder's fee of %v", a.address, args.Rate)
		own.approvals[args.Key] = args
	case envelope.RegisterReferrer:
		l.expect(Fees, !own.hasCode && l.codes[code] == nil, h, "%v registered %q, though it has a code or that is taken", a.address, code)
		own.hasCode, l.codes[code] = true, a
	case envelope.SetReferrer:
		l.expect(Fees, own.referrer == nil && l.codes[code] != nil && l.codes[code] != a, h, "%v may not name the referrer %q", a.address, code)
		own.referrer = l.codes[code]
	default:
		l.expect(Conserved, own.unclaimed > 0, h, "%v claimed rewards, and has none", a.address)
		l.pay(a, own.unclaimed)
		l.apart, own.unclaimed = l.apart-own.unclaimed, 0
		l.Effects[RewardsClaimed]++
	}
}

// builderOf says whom one side of a fill has agreed to pay, and how much at most.
func (l *accounts) builderOf(f *block.Fill, party block.Party) (builder *account, most unit.Micros) {
	a, m := l.account(party.Account), &l.markets[f.Market]
	if a.affiliate == nil || m.stale || l.staleValue(a) > 0 {
		return nil, 0
	}
	if o := l.trader(party.Account).order(party.Order); o != nil {
		if approval := a.affiliate.approvals[o.signer(a.address)]; approval != nil {
			return l.account(approval.Address), scaled(unit.Micros(f.Size)*m.value(f.Price), approval.Rate, unit.Million)
		}
	}
	return nil, 0
}

func (l *accounts) earn(a *account, amount unit.Micros, as Effect) {
	if amount > 0 {
		a.asAffiliate().unclaimed += amount
		l.apart += amount
		l.Effects[as]++
	}
}

// passOnFees gives validators and referrers their parts of the venue's fees on a trade, which shareFees has shared.
func (l *accounts) passOnFees(h unit.Height, f *block.Fill, makers, takers unit.Micros) {
	validators := l.charters.TermsAt(h).FeeShares().Validators
	if len(l.codes) == 0 && validators == 0 {
		return
	}
	net := makers + takers
	left := net - shareOf(net, l.rules.InsuranceShare)
	pay := max(0, min(scaled(net, validators, unit.Million), left))
	left, l.blocksPay = left-pay, l.blocksPay+pay
	l.markets[f.Market].paidIn -= pay
	for _, side := range []struct {
		*account
		amount unit.Micros
	}{{l.account(f.Taker.Account), takers}, {l.account(f.Maker.Account), makers}} {
		if side.affiliate != nil && side.affiliate.referrer != nil && side.amount > 0 && left > 0 {
			share := min(scaled(min(side.amount, net), unit.Decimal(referrersShare), unit.Million), left)
			left, l.treasury = left-share, l.treasury-share
			l.markets[f.Market].paidIn -= share
			l.earn(side.affiliate.referrer, share, ReferrerPaid)
		}
	}
}
