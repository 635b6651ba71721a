package report

import (
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/lab/workload"
	"github.com/halyard-exchange/halyard/protocol/refusal"
)

// A tally is what the clients saw in one phase.
type tally struct {
	offered, accepted, settled           int
	fills, staleFills, liquidationFills  int
	fillLatency, cancelLatency, lateness times
	// The crossing IOCs that filled, and their total times to the cut and from it.
	crossings           int64
	toCut, fromCut      time.Duration
	stragglers          stragglers
	misses              Misses
	refusals, failovers map[string]int
	forgeries           int
}

func newTally() tally { return tally{refusals: map[string]int{}, failovers: map[string]int{}} }

// noRoom lists the reasons by which the exchange sheds load. A message that ends with
// one was not accepted, whatever its receipt said.
var noRoom = []refusal.Code{refusal.TooManyOrders, refusal.RateLimited, refusal.BlockFull, refusal.NonceTooOld}

// countActions tallies the messages that are left when the whole log has been read,
// since only then is it known what was never answered.
func (h *history) countActions() {
	for _, account := range h.accounts {
		for _, a := range account.actions {
			h.count(a)
		}
	}
}

func (h *history) count(a *action) {
	sent := a.request
	t, then, reason := sent.tally, h.timeline.at(sent.scheduled), a.reason
	if !a.settled && !sent.received {
		reason = sent.refusal
	}
	t.offered++
	then.offered++
	if (a.settled || sent.received) && !slices.Contains(noRoom, reason) {
		t.accepted++
	}
	if a.settled {
		t.settled++
	} else if a.isCancel {
		t.cancelLatency.addNever()
		then.cancelLatency.addNever()
		t.stragglers.addUnanswered(a)
	}
	if reason != refusal.None {
		t.refusals[reason.String()]++
	}
	switch {
	case !a.isCrossing || a.filled:
	case reason == refusal.InsufficientMargin:
		t.misses.LackedMargin++
	case h.followsJump(sent.scheduled):
		t.misses.AfterPriceJump++
	default:
		t.misses.Counted++
		t.fillLatency.addNever()
		then.fillLatency.addNever()
		t.stragglers.addMissed(a)
	}
}

// jumpGrace is how long after a price jump one side of a book may be empty.
const jumpGrace = 30 * time.Second

func (h *history) followsJump(t time.Duration) bool {
	return slices.ContainsFunc(h.workload.Events, func(e workload.Event) bool {
		jump, ok := e.(workload.PriceJump)
		return ok && jump.At <= t && t < jump.At+jumpGrace
	})
}
