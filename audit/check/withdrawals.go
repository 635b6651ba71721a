package check

import (
	"slices"

	"github.com/halyard-exchange/halyard/audit/record"
	"github.com/halyard-exchange/halyard/audit/wire"
)

// A pause is a span of block time in which no withdrawal is paid. Its cause is in the lab's markets,
// so the audit takes the word of honest validators for when it ends.
type pause struct{ from, until int64 }

func (c *checker) learnPause(s servedMarkets) {
	until := int64(s.WithdrawalsPausedUntil)
	p := pause{until - c.genesis.Rules.WithdrawalPause, until}
	if until != 0 && !slices.Contains(c.pauses, p) {
		c.pauses = append(c.pauses, p)
	}
}

// isPaused reports whether the last block is known to be in a pause.
func (c *checker) isPaused() bool {
	return slices.ContainsFunc(c.pauses, func(p pause) bool { return p.from <= c.last.Time && c.last.Time < p.until })
}

// checkPause requires that no withdrawal is paid in a pause, and that none is refused for one outside it.
func (c *checker) checkPause(r report) {
	if r.Status == wire.Done || r.Reason == withdrawalsPaused {
		c.expect(Receipts, c.isPaused() == (r.Status == wire.Refused),
			"height %d says %+v of a withdrawal, and the pauses are %v", c.last.Height, r.Outcome, c.pauses)
	}
}

// compareWithdrawable checks what a validator says may leave an account whose position is in its cross pool.
func (c *checker) compareWithdrawable(call *record.Call, a *account, s servedAccount) {
	if c.isPaused() {
		c.saw("accounts: served during a pause of withdrawals")
		c.expect(Balances, s.Withdrawable == 0, "validator %d serves %+v during a pause", call.Validator, s)
	}
	if a.isolated || s.WithdrawalsSuspended {
		return
	}
	value := c.market.Value(c.index[c.last.Height])
	unrealised := a.size*value - a.cost
	free := max(0, a.equity(value)-c.initial(a, value)-max(0, unrealised))
	if a.size != 0 { // then it cannot be emptied, so it must keep the least deposit
		free = min(free, max(0, a.equity(value)-int64(c.genesis.Rules.MinDeposit)))
	}
	c.expect(Balances, int64(s.Transferable) == free && s.Withdrawable <= s.Transferable,
		"validator %d serves %+v, but %d may leave that account", call.Validator, s, free)
}
