package api

// This file rations the reads of streams and sessions.
//
// Nearly all the cost of an old block is in decoding it, and when a node's connections drop, thousands of clients want the
// same few blocks. So the past is divided into stretches, and whoever gets a turn also reads for all who wait for the
// same stretch. The work of a round of the queue then follows the number of stretches, and not the number of clients.

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// recentHeights is how many of the newest blocks the archive holds in memory, with their outcomes.
	recentHeights = 8
	// fewAccounts is how many a filter may name and still cost next to nothing in a block that is in memory.
	fewAccounts = 64
	// stretchHeights is such that the archive keeps a stretch decoded for the whole of its turn.
	stretchHeights = archive.RereadRecords / maxReplays
	// replayWait is about the time that the chain takes to make a stretch. Whoever waits longer for one is losing ground.
	replayWait = 4 * time.Second
)

var errNoReplay = refusal.Errorf(refusal.CatchingUp, "this node cannot read old blocks fast enough for you to catch up; resume at another")

// isOld reports whether a block must be read from the disk.
func (x *exchange) isOld(height unit.Height) bool {
	return height+x.genesis.Rules.Blocks(recentHeights) <= x.archive.Height()
}

// isStored reports whether a block, or any after it, may have to be read from the cold store.
func (x *exchange) isStored(height unit.Height) bool {
	return x.archive.HasStore() && x.isOld(height) && height <= x.archive.StoredUpTo()
}

// inTurn runs a stream's or a session's read from a height on, in its turn if it is costly. The read should stop
// before the height end. It may be run by another goroutine, but not after inTurn has returned.
func (x *exchange) inTurn(ctx context.Context, height unit.Height, f filter, read func(end unit.Height)) error {
	isCheap := len(f.accounts) > 0 && len(f.accounts) <= fewAccounts
	if !x.isOld(height) {
		if isCheap {
			read(height + maxBlocksAhead)
		} else if !x.renders.run(ctx, func() { read(height + 1) }) {
			return context.Cause(ctx)
		}
		return nil
	}

	ctx, cancel := context.WithTimeoutCause(ctx, x.replayWait, errNoReplay)
	defer cancel()
	stretch := x.genesis.Rules.Blocks(stretchHeights)
	end := height - height%stretch + stretch
	task := func() { read(end) }
	var hasRun bool
	switch {
	case x.isStored(height):
		hasRun = x.storeReads.run(ctx, task)
	case isCheap:
		hasRun = x.sharedReplays.run(ctx, x.replays, end, task)
	default:
		hasRun = x.replays.run(ctx, task)
	}
	if !hasRun {
		return context.Cause(ctx)
	}
	return nil
}

// sharedTurns holds the cheap tasks that wait for a turn, by the end of their stretch. Its zero value is ready for use.
type sharedTurns struct {
	mu      sync.Mutex
	waiting map[unit.Height]map[*sharedTask]bool
}

type sharedTask struct {
	task        func()
	stopWaiting context.CancelFunc
	isClaimed   atomic.Bool // by a turn, or by its owner, who then gives it up
	ended       chan bool   // says whether it has run to its end
}

func (t *sharedTask) runUnlessClaimed() {
	if t.isClaimed.Swap(true) {
		return
	}
	defer close(t.ended)
	t.stopWaiting()
	t.task()
	t.ended <- true
}

// run runs task in its own turn, or in any earlier turn of a task of the same stretch. It reports false if ctx ends first.
func (s *sharedTurns) run(ctx context.Context, among *turns, stretch unit.Height, task func()) bool {
	ctx, stopWaiting := context.WithCancel(ctx)
	defer stopWaiting()
	own := &sharedTask{task: task, stopWaiting: stopWaiting, ended: make(chan bool, 1)}
	s.join(stretch, own)
	defer s.leave(stretch, own)

	among.run(ctx, func() {
		for _, t := range s.tasksOf(stretch) {
			t.runUnlessClaimed()
		}
	})
	hadTurn := own.isClaimed.Swap(true)
	return hadTurn && <-own.ended
}

func (s *sharedTurns) join(stretch unit.Height, t *sharedTask) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.waiting == nil {
		s.waiting = map[unit.Height]map[*sharedTask]bool{}
	}
	if s.waiting[stretch] == nil {
		s.waiting[stretch] = map[*sharedTask]bool{}
	}
	s.waiting[stretch][t] = true
}

func (s *sharedTurns) leave(stretch unit.Height, t *sharedTask) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.waiting[stretch], t)
	if len(s.waiting[stretch]) == 0 {
		delete(s.waiting, stretch)
	}
}

func (s *sharedTurns) tasksOf(stretch unit.Height) []*sharedTask {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Collect(maps.Keys(s.waiting[stretch]))
}
