package gate

// This file says who pays for a cancel or a request from before the nonce window. Its account's usual allowance
// never does, because anyone can replay it.

import (
	"time"

	"golang.org/x/time/rate"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/orders/admission"
	"github.com/halyard-exchange/halyard/protocol/envelope"
)

// The allowance for late cancels that may be replays is small, so that it is no way to flood the lane.
const (
	unsureInterval = 5 * time.Second
	unsureBurst    = 8
)

// An Appraiser is a Node that knows which orders are open.
type Appraiser interface {
	// Appraise says what the cancels of an envelope from before the nonce window would end.
	Appraise(*envelope.Envelope) admission.Effect
}

// lateAllowances are one account's, for when the allowance that all latecomers share is spent.
type lateAllowances struct {
	// useful is for cancels that reach an open order. A replay reaches none, since its first copy has ended them.
	// There is a limit all the same, or an owner could escape its rate by backdating its cancels.
	useful *allowance
	// unseen is as large, and is for cancels of orders that a trailing book cannot know, and for all at an observer. Replays can spend it.
	unseen *allowance
	// unsure is for other cancels that may end orders, and may be replays.
	unsure *allowance
	// counted is as large as the usual one, and is for requests that go on from their wallet's last nonce here.
	// Replays can spend it only at a node that the wallet does not use.
	counted *allowance
}

// allowanceFor returns the allowance that a candidate is charged to. It also says whether that is an account's allowance
// which replays can spend. It needs the lock.
func (g *Gate) allowanceFor(c candidate, state *ledger.State, now time.Time) (_ *allowance, replaysSpendIt bool) {
	if !c.late && c.allowance != nil && c.allowance.ledger == state.Root() {
		return c.allowance, false
	}
	if !c.late {
		return g.limiter.allowance(state, c.Account, now), false
	}
	if c.isCountersNext {
		if counted := g.limiter.lateAllowances(state, c, now).counted; !c.HasCancel() || counted.coversCancels(c, now) {
			return counted, false
		}
	}
	shared := g.limiter.latecomers
	if !c.HasCancel() || shared.coversCancels(c, now) {
		return shared, false
	}
	effect := admission.MayEndUnseenOrders // An observer leaves it to its upstream to tell.
	if g.appraiser != nil {
		effect = g.appraiser.Appraise(c.Envelope)
	}
	switch effect {
	case admission.EndsAnOrder:
		return g.limiter.lateAllowances(state, c, now).useful, false
	case admission.MayEndUnseenOrders:
		return g.limiter.lateAllowances(state, c, now).unseen, true
	case admission.MayEndOrders:
		return g.limiter.lateAllowances(state, c, now).unsure, true
	}
	return shared, false
}

// lateAllowances are those of the candidate's account, at its equity in state.
func (l *limiter) lateAllowances(state *ledger.State, c candidate, now time.Time) *lateAllowances {
	openOrders, perSecond, exists := state.Limits(c.Account)
	if !exists {
		return &lateAllowances{useful: l.latecomers, unseen: l.latecomers, unsure: l.latecomers, counted: l.latecomers}
	}
	a := l.allowance(state, c.Account, now)
	if a.late == nil {
		a.late = &lateAllowances{
			useful: newAllowance(openOrders, perSecond), unseen: newAllowance(openOrders, perSecond), unsure: newAllowance(0, 0),
			counted: newAllowance(openOrders, perSecond),
		}
		a.late.unsure.cancels = *rate.NewLimiter(rate.Every(unsureInterval), unsureBurst)
	}
	a.late.useful.earn(openOrders, perSecond, now)
	a.late.unseen.earn(openOrders, perSecond, now)
	a.late.counted.earn(openOrders, perSecond, now)
	return a.late
}
