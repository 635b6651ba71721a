package gate

import (
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/time/rate"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// burstSeconds is how much of its rate an account may save up.
	burstSeconds = 10
	// Cancels have an allowance of their own, at cancelFactor times the rate, so
	// an account that has placed too fast can still take its orders back.
	cancelFactor = 2
	// strangersRate is shared by all senders that have no account, and so can
	// only be bringing deposits. Keys are free, so they get none each. A deposit
	// that is sent again weighs five actions or more.
	strangersRate = 2500
	// latecomersRate is shared by all envelopes from before the nonce window. A
	// cancel is never too old, so anyone can replay one. Were it charged to its
	// account, that would be a way to stop a trader from cancelling.
	// Those that would end an open order do not depend on it; see lateAllowances.
	latecomersRate = 100
	// Changes of an account's keys, which only its owner can sign, have a small
	// allowance too: a stolen key must not spend what it takes to revoke it.
	keysRate, keysBurst = 1, ledger.MaxKeys
	// Orders that only close positions fall back on an allowance of their own, so an account that has
	// quoted too fast can still get out. It counts orders, and holds enough to close many positions at once.
	closesRate, closesBurst = 2, 64
	// limitedAccounts bounds the accounts whose spending is remembered. The one
	// that has been silent longest is forgotten, and starts afresh.
	limitedAccounts = 1 << 16
)

// errLate is not rate_limited, which would have its sender slow down and send the same bytes.
var errLate = refusal.Errorf(refusal.NonceTooOld,
	"the cancel is old, and this node has no room for more that may be replays; sign it again, with the time as its nonce")

// limiter holds each account to the rate of actions that its equity earns, at
// this validator. It keeps a flood out of the lane; the book enforces the limit
// across all validators. It belongs to the gate's lock.
type limiter struct {
	accounts              *simplelru.LRU[unit.Address, *allowance]
	strangers, latecomers *allowance
}

type allowance struct {
	ledger                        unit.Hash       // the state that the rates are from
	cancels, others, keys, closes rate.Limiter    // by value, so that one fetch brings them
	late                          *lateAllowances // nil until the account needs them
}

func newLimiter() *limiter {
	accounts, _ := simplelru.NewLRU[unit.Address, *allowance](limitedAccounts, nil) // fails only for a size below 1
	return &limiter{accounts, newAllowance(0, strangersRate), newAllowance(0, latecomersRate)}
}

func newAllowance(openOrders, perSecond int) *allowance {
	others, cancels := bursts(openOrders, perSecond)
	return &allowance{
		others:  *rate.NewLimiter(rate.Limit(perSecond), others),
		cancels: *rate.NewLimiter(rate.Limit(cancelFactor*perSecond), cancels),
		keys:    *rate.NewLimiter(keysRate, keysBurst),
		closes:  *rate.NewLimiter(closesRate, closesBurst),
	}
}

// allowance is the account's, at its equity in state.
func (l *limiter) allowance(state *ledger.State, account unit.Address, now time.Time) *allowance {
	a, known := l.accounts.Get(account)
	if known && a.ledger == state.Root() {
		return a
	}
	openOrders, perSecond, exists := state.Limits(account)
	if !exists {
		return l.strangers
	}
	if !known {
		a = newAllowance(openOrders, perSecond)
		l.accounts.Add(account, a)
	}
	a.ledger = state.Root()
	a.earn(openOrders, perSecond, now)
	return a
}

// earn changes the rates, and keeps what has been saved up.
func (a *allowance) earn(openOrders, perSecond int, now time.Time) {
	others, cancels := bursts(openOrders, perSecond)
	a.others.SetLimitAt(now, rate.Limit(perSecond))
	a.others.SetBurstAt(now, others)
	a.cancels.SetLimitAt(now, rate.Limit(cancelFactor*perSecond))
	a.cancels.SetBurstAt(now, cancels)
}

// bursts lets an account cancel all its orders at once, one by one.
func bursts(openOrders, perSecond int) (others, cancels int) {
	return burstSeconds * perSecond, cancelFactor*burstSeconds*perSecond + openOrders
}

// coversKey reports whether c is one change of a key, and the allowance for those has room.
func (a *allowance) coversKey(c candidate, now time.Time) bool {
	kind := c.Actions[0].Kind
	return !c.othersPaid && len(c.Actions) == 1 && (kind == envelope.GrantKey || kind == envelope.RevokeKey) && a.keys.TokensAt(now) >= 1
}

// coversClose reports whether c only closes positions, and the allowance for that has room.
func (a *allowance) coversClose(c candidate, now time.Time) bool {
	return c.onlyCloses && a.closes.TokensAt(now) >= float64(len(c.Actions))
}

// onlyCloses reports whether each action of e is an order that would at once reduce a position that the account has.
func onlyCloses(e *envelope.Envelope, state *ledger.State) bool {
	for i := range e.Actions {
		a := &e.Actions[i]
		if a.Kind != envelope.Place || !a.Order.ClosesAtOnce() || !state.Reduces(e.Account, &a.Order) {
			return false
		}
	}
	return true
}

// fit returns as much of c as the allowance covers: all of it, or else its cancels.
func (a *allowance) fit(c candidate, now time.Time) (candidate, error) {
	err := a.check(c, now)
	if err == nil || c.OnlyCancels() || !c.HasCancel() {
		return c, err
	}
	c.Envelope = c.WithoutPlacements()
	return c, a.check(c, now)
}

func (a *allowance) coversCancels(c candidate, now time.Time) bool {
	_, err := a.fit(c, now)
	return err == nil
}

func (a *allowance) check(c candidate, now time.Time) error {
	if a.coversKey(c, now) {
		return nil
	}
	cancels, others := c.charges()
	tooManyCancels := a.cancels.TokensAt(now) < float64(cancels)
	tooManyOthers := a.others.TokensAt(now) < float64(others) && !a.coversClose(c, now)
	if c.late && !c.isCountersNext && (tooManyCancels || tooManyOthers) {
		return errLate
	}
	if tooManyCancels {
		return refusal.Errorf(refusal.RateLimited, "the account's equity allows %v cancels a second; one action can cancel a market, or everything", a.cancels.Limit())
	}
	if tooManyOthers {
		const text = "the account's equity allows %v actions a second, in bursts of %d: slow down or deposit more; " +
			"cancels still pass, and so do %d reduce-only IOC orders a second if they are sent apart from other actions"
		return refusal.Errorf(refusal.RateLimited, text, a.others.Limit(), a.others.Burst(), closesRate)
	}
	return nil
}

func (a *allowance) spend(c candidate, now time.Time) {
	if a.coversKey(c, now) {
		a.keys.AllowN(now, 1)
		return
	}
	cancels, others := c.charges()
	a.cancels.AllowN(now, cancels)
	if isPaid := a.others.AllowN(now, others); !isPaid && c.onlyCloses {
		a.closes.AllowN(now, len(c.Actions))
	}
}
