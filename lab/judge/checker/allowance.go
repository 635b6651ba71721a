package checker

// This file is the allowance for account actions, from internal/core/ledger/doc.go.

import (
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// An allowance is kept as the time at which it was empty, or would have been had it had no ceiling.
// So the zero value is full.
type allowance struct {
	emptyAt  unit.Time
	coming   unit.Time // what the payment at hand passes on to it
	liftedAt unit.Time // when its account was last paid while it was poor
}

// allowanceRule says how an allowance fills.
type allowanceRule struct {
	gainsOneEvery unit.Time
	holdsAtMost   unit.Time
}

var (
	ownAllowance    = allowanceRule{gainsOneEvery: 10 * unit.Second, holdsAtMost: 256}
	sharedAllowance = allowanceRule{gainsOneEvery: unit.Second / 16, holdsAtMost: 8192}
)

func (a allowance) hasOne(rule allowanceRule, now unit.Time) bool {
	return now-a.emptyAt >= rule.gainsOneEvery
}

func (a *allowance) spend(rule allowanceRule, now unit.Time) {
	a.emptyAt = max(a.emptyAt, now-rule.holdsAtMost*rule.gainsOneEvery) + rule.gainsOneEvery
}

// topUpAllowance leaves an account at least 16 actions after a deposit of min_deposit or more.
func (l *accounts) topUpAllowance(deposit *envelope.AccountAction) {
	if a := l.account(deposit.Address); deposit.Amount >= l.Genesis.Rules.MinDeposit {
		a.allowance.emptyAt = min(a.allowance.emptyAt, l.time-16*ownAllowance.gainsOneEvery)
	}
}

// isPoor reports whether an account has too little to use an allowance of its own.
func (l *accounts) isPoor(a *account) bool { return l.totalEquity(a) <= l.Genesis.Rules.MinDeposit/2 }

func (l *accounts) hasOwnAllowance(a *account) bool {
	return a.allowance.hasOne(ownAllowance, l.time) && !l.isPoor(a)
}

// spendAllowance pays for an account action that a block carries, before that is applied.
func (l *accounts) spendAllowance(h unit.Height, a *account, x *envelope.Excerpt) {
	if x.Action.Kind == envelope.Deposit || removesKey(a, x) {
		return
	}
	hasOwn := l.hasOwnAllowance(a)
	if l.fails(Allowance, hasOwn || l.shared.hasOne(sharedAllowance, l.time)) {
		l.broke(Allowance, h,
			"action %d of %v took effect, though its allowance and the shared one were spent", x.ID(), a.address)
	} else if hasOwn {
		a.allowance.spend(ownAllowance, l.time)
		l.passOnAllowance(h, a, x)
	} else {
		l.shared.spend(sharedAllowance, l.time)
	}
}

// passOnAllowance has a transfer to a poor account bring it half of the payer's actions, and at most 4.
func (l *accounts) passOnAllowance(h unit.Height, payer *account, x *envelope.Excerpt) {
	to := x.Action.Account.Address
	paysAccount := x.Action.Kind == envelope.Transfer && to != genesis.InsuranceAddress && to != genesis.TreasuryAddress
	if paysAccount && l.charters.ProtocolAt(h) >= genesis.Protocol3 && l.isPoor(l.account(to)) {
		each := ownAllowance.gainsOneEvery
		passed := min((l.time-payer.allowance.emptyAt)/each/2, 4) * each
		payer.allowance.emptyAt += passed
		l.account(to).allowance.coming = passed
	}
}

// pay credits an account. A payment to a poor one empties its allowance.
func (l *accounts) pay(a *account, amount unit.Micros) {
	if l.isPoor(a) {
		a.allowance = allowance{emptyAt: l.time - a.allowance.coming, liftedAt: l.time}
	}
	a.balance += amount
}

// poorParties lists the parties to a block's fills that are poor as it begins. Their allowances are
// emptied at its end.
func (l *accounts) poorParties(fills []block.Fill) (poor []*account) {
	for i := range fills {
		for _, party := range []block.Party{fills[i].Maker, fills[i].Taker} {
			if a := l.account(party.Account); l.isPoor(a) {
				poor = append(poor, a)
			}
		}
	}
	return poor
}

// checkRationing checks, after a block's account actions, that any which it refused as rate_limited
// had no allowance to draw on. An account's rate of messages gives the same refusal, so this is only
// for the variety's accounts, which keep well within theirs.
func (l *accounts) checkRationing(b *contents) {
	for i := range b.statements {
		t := l.trader(b.statements[i].Account)
		if !l.isSpecialist(t) {
			continue
		}
		a := l.account(t.address)
		for _, outcome := range b.statements[i].Outcomes {
			if outcome.Status != block.Refused || outcome.Reason != refusal.RateLimited {
				continue
			}
			l.Effects[AllowanceRefused]++
			// A payment later in the block may have lifted it out of poverty, and brought it actions.
			hadOne := l.hasOwnAllowance(a) && a.allowance.liftedAt != l.time || l.shared.hasOne(sharedAllowance, l.time)
			if l.fails(Allowance, !hadOne) {
				l.broke(Allowance, b.height,
					"action %d of %v was refused, though there was an allowance for it", outcome.ID, a.address)
			}
		}
	}
}
