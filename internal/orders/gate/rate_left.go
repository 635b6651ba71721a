package gate

import (
	"time"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// RateLeft is how much an account could send through this gate at once.
type RateLeft struct {
	Actions, Cancels, Closes int
	// Actions grows by PerSecond, up to MaxActions.
	PerSecond, MaxActions int
}

// RateLeft reports false if the account does not exist. Anyone may ask, so asking makes the gate remember no account.
func (g *Gate) RateLeft(state *ledger.State, account unit.Address) (RateLeft, bool) {
	openOrders, perSecond, exists := state.Limits(account)
	if !exists {
		return RateLeft{}, false
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	now := time.Now()
	a, known := g.limiter.accounts.Peek(account)
	if !known {
		a = newAllowance(openOrders, perSecond)
	}
	maxActions, maxCancels := bursts(openOrders, perSecond) // its equity may have fallen since it last sent anything
	return RateLeft{
		Actions:   min(int(a.others.TokensAt(now)), maxActions),
		Cancels:   min(int(a.cancels.TokensAt(now)), maxCancels),
		Closes:    int(a.closes.TokensAt(now)),
		PerSecond: perSecond, MaxActions: maxActions,
	}, true
}
