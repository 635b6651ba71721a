package main

import (
	"context"
	"crypto/sha256"
	"fmt"
	"sync"
	"time"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// recoverWithin is how long after the last fault all must be well. It covers
	// clocks that drift back, checkpoints or a reset, and liars that go on lying.
	recoverWithin = 60 * time.Second
	// maxStall is the longest gap between blocks that are not empty, while at most f fail.
	maxStall = 15 * time.Second
	// maxClosed is the same for blocks in which an order can fill: P40 in audit/promises.md.
	maxClosed = 30 * time.Second
)

func (j *judge) watchProgress() {
	j.count("networks with at most f faulty")
	for {
		last, since := j.heights[len(j.heights)-1].state, now()
		ctx, cancel := context.WithTimeout(context.Background(), maxStall)
		if !j.await(ctx, func() bool { return j.heights[len(j.heights)-1].state != last }) {
			j.fail("trading has stopped for %v, though no more than f have failed", maxStall)
		}
		cancel()
		if stall := now().Sub(since); stall > maxStall/2 {
			j.note("a stall of %v", stall)
			j.count(fmt.Sprint("stalls over ", maxStall/2, " with at most f faulty"))
		}
	}
}

// watchTrading requires blocks that are neither empty nor cancel-only.
func (j *judge) watchTrading() {
	for {
		last := j.lastOpen
		ctx, cancel := context.WithTimeout(context.Background(), maxClosed)
		if !j.await(ctx, func() bool { return j.lastOpen != last }) {
			j.fail("no order could fill for %v, though no more than f have failed", maxClosed)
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
		case j.lastCarried[m.id] < unit.TimeOf(calm):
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
	books := map[string][]*machine{}
	var writing sync.WaitGroup
	for _, m := range j.machines {
		if m.liar != nil {
			continue
		}
		writing.Go(func() {
			ctx, cancel := context.WithTimeout(context.Background(), recoverWithin)
			defer cancel()
			hash := sha256.New()
			if err := m.process.Replica.WriteCheckpoint(ctx, height, hash); err != nil {
				j.fail("%v's book of height %d: %v", m, height, err)
			}
			sum := fmt.Sprintf("%.8x", hash.Sum(nil))
			books[sum] = append(books[sum], m)
		})
	}
	if writing.Wait(); len(books) != 1 {
		j.fail("books differ at height %d: %v", height, books)
	}
	j.requireOutcomes(height)
}
