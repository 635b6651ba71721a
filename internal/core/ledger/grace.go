package ledger

// A pool that is due has a grace of some blocks in which the book may take it. This file counts them.

import "github.com/halyard-exchange/halyard/protocol/genesis"

// overdue is how an account records its wait: its count of blocks, less the head's graceClock. It is 0 if the account does not wait,
// so a difference of 0 or less is recorded as one lower. Before protocol 4 the clock stands at 0, and each block rewrites each waiting account.
type overdue int32

// waitOf is for how many blocks an account has been due. It stops at one more than the grace.
func (h *head) waitOf(o overdue) uint32 {
	if o == 0 {
		return 0
	}
	if o < 0 {
		o++
	}
	return min(uint32(o)+h.graceClock, h.genesis.Rules.LiquidationGrace+1)
}

// overdueFor reverses waitOf, for a wait above 0.
func (h *head) overdueFor(wait uint32) overdue {
	o := overdue(wait - h.graceClock)
	if o <= 0 {
		o--
	}
	return o
}

func longerOverdue(a, b overdue) overdue {
	if a == 0 || b == 0 {
		return a + b
	}
	return max(a, b)
}

// usesUpGrace reports whether an account that is due in the next block will have waited too long.
func (h *head) usesUpGrace(o overdue) bool {
	return max(h.waitOf(o), h.listOverdue) >= h.genesis.Rules.LiquidationGrace
}

// advanceWaits moves on the head's two counts, given whether the block lists any pool, and whether it leaves any out.
func (d *Draft) advanceWaits(listsAny, leavesOut bool) {
	d.listOverdue = 0
	if leavesOut {
		d.listOverdue = d.waitAfter(d.parent.listOverdue)
	}
	if !listsAny {
		d.graceClock = 0
	} else if d.protocol >= genesis.Protocol4 && !d.liquidationsWait() {
		d.graceClock++
	}
}

// waitAfter is the count of an account that is due in this block. The grace is the book's time to
// take a position, so it stands still while liquidations wait. But the count is never 0.
func (d *Draft) waitAfter(before uint32) uint32 {
	if d.liquidationsWait() {
		return max(before, 1)
	}
	return min(before, d.rules.LiquidationGrace) + 1
}

// waitedUnlisted is for how many blocks a pool may have been due already, and left off a full list. Its grace has run
// meanwhile. In protocol 1 the last pools to be listed began theirs anew.
func (d *Draft) waitedUnlisted() uint32 {
	if d.protocol < genesis.Protocol2 {
		return 0
	}
	return d.parent.listOverdue
}
