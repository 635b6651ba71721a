package report

import (
	"math"
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/lab/workload"
	"github.com/halyard-exchange/halyard/protocol/refusal"
)

// A tally is what the clients saw in one phase.
type tally struct {
	offered, accepted, settled           int
	fills, liquidationFills              int
	staleFills, excusedFills             int
	fillLatency, cancelLatency, lateness times
	usefulCancels                        UsefulCancels
	usefulLatency                        times
	receipts                             receiptTimes
	// The crossing IOCs that filled, and their total times to the cut and from it.
	crossings      int64
	toCut, fromCut time.Duration
	stragglers     stragglers
	misses         Misses
	refusals       [math.MaxUint8 + 1]int // by code
	failovers      map[string]int
	forgeries      int
}

func newTally() tally {
	return tally{failovers: map[string]int{}, usefulCancels: UsefulCancels{RefusedByCode: map[string]int{}}}
}

func (t *tally) refusalsByName() map[string]int {
	byName := map[string]int{}
	for code, count := range t.refusals {
		if count > 0 && refusal.Code(code) != refusal.None {
			byName[refusal.Code(code).String()] = count
		}
	}
	return byName
}

// sweep counts and forgets those of an account's messages that are complete. An order and its
// cancel go together, since how a cancel counts depends on its order.
func (h *history) sweep(a *account) {
	const leastGrowth = 32
	for i := range a.messages {
		m := &a.messages[i]
		if !m.isComplete() {
			continue
		}
		partner := a.partnerOf(m)
		if partner == nil || partner.isComplete() {
			h.count(a, i)
		}
	}
	a.dropCounted()
	a.sweepAt = len(a.messages) + max(leastGrowth, len(a.messages)/2)
}

// countTheRest counts the messages that are left when the whole log has been read,
// since only then is it known what was never answered.
func (h *history) countTheRest() {
	for i := range h.accounts {
		a := &h.accounts[i]
		for j := range a.messages {
			h.count(a, j)
		}
		a.ids = nil
		a.messages = nil
	}
}

// count adds an account's i-th message to the figures of the phase in which it was scheduled.
func (h *history) count(a *account, i int) {
	m := &a.messages[i]
	m.counted = true
	t := h.tallyAt(m.scheduled)
	t.offered++
	h.timeline.at(m.scheduled).offered++
	if m.committed() {
		t.settled++
		t.refusals[m.reason]++
		h.timeline.at(m.learntAt).settled++
	} else if !m.received {
		t.refusals[m.refusal]++
	}
	if m.accepted() {
		t.accepted++
	}
	t.receipts.count(m)
	if m.isCancel {
		h.countCancel(t, a, i)
	}
	if m.isCrossing && !m.filled {
		h.countMiss(t, a, i)
	}
}

func (h *history) countCancel(t *tally, a *account, i int) {
	cancel := &a.messages[i]
	// An order is forgotten before its cancel is sent only if it was accepted and has ended.
	order := a.partnerOf(cancel)
	if order != nil && !order.accepted() {
		return
	}
	useful := order != nil && !(order.status.Ends() && order.endedAt <= cancel.sentAt())
	if !useful && !cancel.accepted() {
		t.accepted++ // its order had already ended, so it needs no outcome
	}
	if !useful && !cancel.settled {
		return
	}

	latency := int32(infinite)
	if cancel.settled {
		latency = int32(delayOf(cancel.learntAt - cancel.scheduled))
	} else {
		t.stragglers.cancels.add(a.straggler(i))
	}
	t.cancelLatency.count(latency)
	h.timeline.at(cancel.scheduled).cancelLatency.count(latency)
	if useful {
		t.usefulLatency.count(latency)
		t.usefulCancels.add(cancel, order, a.lastGap != 0 && h.since(a.lastGap) > order.sentAt())
	}
}

func (u *UsefulCancels) add(cancel, order *message, mayHaveMissedItsEnd bool) {
	u.Sent++
	if !cancel.refusedByHonest {
		return
	}
	if cancel.received || cancel.settled {
		u.RefusedButReceived++
		return
	}
	u.Refused++
	switch {
	case order.status.Ends():
	case mayHaveMissedItsEnd:
		u.Unwatched++
	default:
		u.LeftOpen++
	}
	u.RefusedByCode[cancel.refusal.String()]++
}

func (h *history) countMiss(t *tally, a *account, i int) {
	m := &a.messages[i]
	lackedMargin := m.reason == refusal.InsufficientMargin || !m.received && m.refusal == refusal.InsufficientMargin
	switch {
	case lackedMargin:
		t.misses.LackedMargin++
	case m.reason == refusal.NoLiquidity && m.final == 0 && h.followsJump(m.scheduled):
		t.misses.AfterPriceJump++
	default:
		t.misses.Counted++
		t.fillLatency.addNever()
		h.timeline.at(m.scheduled).fillLatency.addNever()
		t.stragglers.missed.add(a.straggler(i))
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
