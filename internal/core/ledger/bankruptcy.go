package ledger

import (
	"bytes"
	"cmp"
	"iter"
	"slices"
	"sync"

	"github.com/halyard-exchange/halyard/internal/core/trie"
	"github.com/halyard-exchange/halyard/internal/core/wide"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// This file has bankrupt pools closed: settlement.go plans the fills, and handovers.go makes them.

// OpeningFills are those with which Open closed bankrupt pools.
func (d *Draft) OpeningFills() []block.Fill { return d.fills[:d.openingFills] }

// ForcedParties yields one shard's accounts that have so far had a fill with no order of theirs. Few come twice.
// With each it says whether those fills may have left it no equity. That shard may call it.
func (d *Draft) ForcedParties(own int) iter.Seq2[unit.Address, bool] {
	return func(yield func(unit.Address, bool) bool) {
		emptied := withinShard(d.handedOver.emptied, itsOwnAddress, own)
		for _, a := range withinShard(d.handedOver.accounts, (*addressedAccount).key, own) {
			isEmptied := len(emptied) > 0 && emptied[0].Is(&a.address)
			if isEmptied {
				emptied = emptied[1:]
			}
			if !yield(a.address, isEmptied) {
				return
			}
		}
		forced := cmp.Or(d.leader, d).rosters[own].forced
		for i, t := range forced {
			if prefetchStandings(forced[i:]); !yield(t.address, t.equity() == wide.Zero) {
				return
			}
		}
	}
}

// A closing is one block's share of a settlement. It follows from the parent and the block's head, and the matcher has no say in it.
// So it is made once, on a Draft of its own, from which the block's Draft and its shadow both take it.
type closing struct {
	headBefore []byte
	after      *Draft // never changes

	waiting  trie.Trie[*handover]
	advances trie.Trie[advance]
	hashed   func() directory // the parent's, with the parties as they are to be sealed; it runs once
}

// closeBankrupt must come before any Trader is made.
func (d *Draft) closeBankrupt() {
	if !d.unsettled && !d.parentsSurvey().anyBankrupt {
		return
	}
	before := d.head.append(nil)
	if c := d.closing; c != nil && bytes.Equal(c.headBefore, before) {
		d.fills, d.moves = cloneWithRoom(c.after.fills), cloneWithRoom(c.after.moves)
	} else {
		s := d.scratch(1)
		s.markets, s.waiting, s.advances = slices.Clone(d.markets), d.parent.waiting.Edit(), d.parent.advances.Edit()
		s.goOnSettling()
		d.closing = &closing{before, s, s.waiting.Freeze(), s.advances.Freeze(), sync.OnceValue(s.hashHandedOver)}
		d.fills, d.moves, d.closed = s.fills, s.moves, s.closed
	}
	d.takeOver(d.closing)
}

func (d *Draft) hashHandedOver() directory {
	return d.parent.directory.withSorted(d.handedOver.accounts)
}

// uneditedDirectory is the one that the block would have if it edited no Trader. After Open, any goroutine may call it.
func (d *Draft) uneditedDirectory() directory {
	if d.closing == nil {
		return d.parent.directory
	}
	return d.closing.hashed()
}

func cloneWithRoom[T any](s []T) []T { return append(make([]T, 0, cap(s)), s...) }

// takeOver takes all of a closing but its lists of fills.
func (d *Draft) takeOver(c *closing) {
	s := c.after
	d.head = s.head
	d.markets = slices.Clone(s.markets)
	d.waiting, d.advances, d.nextPlace = c.waiting.Edit(), c.advances.Edit(), s.nextPlace
	d.accounts, d.handedOver, d.body.Matches = s.accounts, s.handedOver, slices.Clip(s.body.Matches)
	d.openingFills = len(d.fills)
	for _, backstop := range s.edited {
		t := d.Trader(backstop.address)
		t.become(backstop)
		t.noteForced()
	}
}

// goOnSettling goes on with a settlement, or begins one. It makes no fill until the plan is complete, and then as many as the block has room for.
func (d *Draft) goOnSettling() {
	var due []*handover
	switch {
	case d.planningBlocks > 0:
		due = d.advancePlan()
	case d.unsettled:
		due = d.takeWaitingHandovers()
	default:
		d.plan = new(sharedPlan)
		due = d.advancePlan()
	}
	if d.planningBlocks > 0 {
		d.unsettled = true
		return
	}
	d.unsettled = d.waiting.Len() > 0
	deficit := d.handOver(due)
	d.noteParties()
	// Small deficits do not count, or anyone could keep withdrawals shut for a few dollars.
	if !deficit.Less(wide.Of(d.rules.PauseDeficit)) {
		d.pauseWithdrawals()
	}
}

func (h *head) anyBankrupt(a *Account) bool {
	for _, health := range h.poolsOf(unit.Address{}, a) {
		if health.Equity.Negative() {
			return true
		}
	}
	return false
}

// renewInsurance makes some of what the fund has paid in each market available again.
func (d *Draft) renewInsurance() {
	if d.planningBlocks > 0 {
		return // The plan depends on it.
	}
	for i := range d.markets {
		if m := &d.markets[i]; m.insuranceUsed > 0 {
			m.insuranceUsed = max(m.insuranceUsed-d.accrued(m.spec.InsurancePerDay, day), 0)
		}
	}
}
