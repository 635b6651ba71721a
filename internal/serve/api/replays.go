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
	// fewAccounts is how many a filter may name and still take next to no time to search a block that is in memory.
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

// inTurn builds a stream's or a session's next messages from a height on, on its call's lease. The read should stop
// before the height end. It may be run again, or by another goroutine, but not after inTurn has returned.
//
// A few accounts' part of a new block needs no turn, unless it turns out to be large.
func (x *exchange) inTurn(ctx context.Context, height unit.Height, f filter, read func(end unit.Height) error) error {
	isNarrow := len(f.accounts) > 0 && len(f.accounts) <= fewAccounts
	switch {
	case x.isOld(height):
		return leaseOf(ctx).build(ctx, roomWait, func() error { return x.replay(ctx, height, isNarrow, read) })
	case !isNarrow:
		return x.render(ctx, func() error { return read(height + 1) })
	}
	if err := read(height + maxBlocksAhead); !lacksRoom(err) {
		return err
	}
	return x.render(ctx, func() error { return read(height + maxBlocksAhead) })
}

// render builds a stream's message of what is in memory, in its turn and on its call's lease.
func (x *exchange) render(ctx context.Context, build func() error) error {
	answer := leaseOf(ctx)
	return answer.build(ctx, roomWait, func() (err error) {
		if !x.renders.run(ctx, answer.inTurnOf(x.renders, func() { err = build() })) {
			return context.Cause(ctx)
		}
		return err
	})
}

// replay reads the rest of an old block's stretch, in its turn.
func (x *exchange) replay(ctx context.Context, height unit.Height, isNarrow bool, read func(end unit.Height) error) (err error) {
	ctx, cancel := context.WithTimeoutCause(ctx, x.replayWait, errNoReplay)
	defer cancel()
	stretch := x.genesis.Rules.Blocks(stretchHeights)
	end := height - height%stretch + stretch
	among, isShared := x.replays, isNarrow
	if x.isStored(height) {
		among, isShared = x.storeReads, false
	}
	task := leaseOf(ctx).inTurnOf(among, func() { err = read(end) })
	var hasRun bool
	if isShared {
		hasRun = x.sharedReplays.run(ctx, among, end, task)
	} else {
		hasRun = among.run(ctx, task)
	}
	if !hasRun {
		return context.Cause(ctx)
	}
	return err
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
func (s *sharedTurns) run(ctx context.Context, among *Turns, stretch unit.Height, task func()) bool {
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
