package main

import (
	"context"
	"fmt"
	"time"

	"github.com/halyard-exchange/halyard/internal/orders/replica"
	"github.com/halyard-exchange/halyard/lab/sim/checker"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// recoverWithin is how long after the last fault all must be well. It covers
// clocks that drift back, checkpoints or a reset, and liars that go on lying.
const recoverWithin = 60 * time.Second

func (j *judge) watchProgress() {
	j.count("networks with at most f faulty")
	for {
		last, since := j.Top().State, now()
		ctx, cancel := context.WithTimeout(context.Background(), checker.LongestStall)
		if !j.await(ctx, func() bool { return j.Top().State != last }) {
			j.fail("trading has stopped for %v, though no more than f have failed", checker.LongestStall)
		}
		cancel()
		if stall := now().Sub(since); stall > checker.LongestStall/2 {
			j.note("a stall of %v", stall)
			j.count(fmt.Sprint("stalls over ", checker.LongestStall/2, " with at most f faulty"))
		}
	}
}

// watchTrading requires blocks that are neither empty nor cancel-only.
func (j *judge) watchTrading() {
	for {
		last := j.lastOpen
		ctx, cancel := context.WithTimeout(context.Background(), checker.LongestStall)
		if !j.await(ctx, func() bool { return j.lastOpen != last }) {
			j.fail("no order could fill for %v, though no more than f have failed", checker.LongestStall)
		}
		cancel()
	}
}

// awaitRecovery returns once trading has resumed, and all honest books are equal byte for byte.
func (j *judge) awaitRecovery() {
	calm := now()
	for complaint := j.unwell(calm); complaint != ""; complaint = j.unwell(calm) {
		if now().Sub(calm) > recoverWithin {
			j.fail("%v after the last fault, %s", recoverWithin, complaint)
		}
		time.Sleep(250 * time.Millisecond)
	}
	for _, limit := range []time.Duration{15 * time.Second, 30 * time.Second} {
		if now().Sub(calm) > limit {
			j.note("recovery took over %v", limit)
			j.count(fmt.Sprint("recoveries slower than ", limit))
		}
	}
	j.compareBooks()
}

func (j *judge) unwell(calm time.Time) (complaint string) {
	for _, m := range j.machines {
		switch {
		case m.liar != nil:
		case !m.hasBook():
			return fmt.Sprint(m, " has no book")
		case int(m.process.Replica.Position.Load().Height)+1 < len(j.chain.decided):
			return fmt.Sprint(m, "'s book trails")
		case j.LastCarried(m.id) < unit.TimeOf(calm):
			return fmt.Sprint(m, "'s lane has not reached a block")
		}
	}
	if j.lastTraded.Time() < unit.TimeOf(calm) {
		return "no new order has traded"
	}
	return ""
}

func (j *judge) compareBooks() {
	height := unit.Height(len(j.chain.decided) + 1)
	books := make([]*replica.Replica, len(j.machines))
	for v, m := range j.machines {
		if m.liar == nil {
			books[v] = m.process.Replica
		}
	}
	j.CompareBooks(books, height, recoverWithin)
	j.requireOutcomes(height)
}
