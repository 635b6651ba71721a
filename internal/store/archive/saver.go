package archive

import (
	"context"
	"sync"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// saveEvery is how many blocks go to disk in one write. An account that trades in all of them is written once.
	saveEvery = 16
	// MaxUnsaved is the most blocks, for each unit of Options.Pace, that a crash can take from the archive: those of one write, and of the next.
	// The consensus engine must keep at least as many.
	MaxUnsaved = 2 * saveEvery
	// idleAfter is how long no block must come for the Saver to write what it holds.
	// It is twice the longest block interval that a genesis may set, so a chain that keeps its pace never waits so long.
	idleAfter = 2 * time.Second
)

// A Saver writes the ledger and the published blocks to disk, without holding up consensus.
//
// No block depends on it for safety. The consensus engine syncs each block to its own store before
// the block is applied, and after a crash it replays those that the archive lacks.
//
// A Saver belongs to one goroutine, beside which only Run and SaveThrough may run. Nobody may call Save while it is in use.
type Saver struct {
	// BeforeWrite, if it is set before the first block, may hold up the write of the blocks up to a height for a moment.
	BeforeWrite func(unit.Height)

	archive *Archive
	every   unit.Height
	phase   unit.Height

	mu      sync.Mutex
	applied snapshot
	saved   snapshot   // on disk
	writing snapshot   // on its way there, unless written is nil
	written chan error // receives once
}

// A snapshot is the ledger after the block of a height.
type snapshot struct {
	height unit.Height
	state  *ledger.State
}

// NewSaver continues from the ledger that LoadLedger gave. Validators write at
// different heights, so that they are not all busy with it during the same block.
func (a *Archive) NewSaver(height unit.Height, state *ledger.State, self unit.Validator) *Saver {
	loaded := snapshot{height, state}
	every := saveEvery * unit.Height(a.pace)
	if a.keepBlocks > 0 { // The engine keeps no more than that, and must be able to replay two writes.
		every = min(every, max(a.keepBlocks/4, saveEvery))
	}
	return &Saver{archive: a, every: every, phase: unit.Height(self*unit.Validator(a.pace)) % every, applied: loaded, saved: loaded}
}

// Applied takes the ledger after the block that was last published. It waits for the disk only if
// a write is due and the one before has not ended. After an error the node must stop.
func (s *Saver) Applied(height unit.Height, state *ledger.State) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.applied = snapshot{height, state}
	if s.saved.height == 0 {
		// An archive with no block is taken for a disk that has never held one, so the first must not wait.
		return s.flush()
	}
	if height%s.every == s.phase {
		return s.begin()
	}
	if len(s.written) > 0 {
		return s.finish()
	}
	return s.archive.fault()
}

// Run writes what has been applied whenever blocks stop coming, until ctx ends. Without it the archive would lack the
// last blocks for as long as a halt lasts, which is when operators make copies. After an error the node must stop.
func (s *Saver) Run(ctx context.Context) error {
	var seen unit.Height
	for {
		err := watch.Sleep(ctx, idleAfter)
		if err != nil {
			return err
		}
		seen, err = s.saveIfStillAt(seen)
		if err != nil {
			return err
		}
	}
}

// saveIfStillAt starts a write if no block has been applied since that height, and returns the height that it found.
// It never waits for the disk, since the next block would then wait for the lock.
func (s *Saver) saveIfStillAt(seen unit.Height) (unit.Height, error) {
	if !s.mu.TryLock() { // A block is being applied, and may be waiting for the disk.
		return seen, nil
	}
	defer s.mu.Unlock()
	height := s.applied.height
	if height != seen || s.isWriting() {
		return height, nil
	}
	if err := s.finish(); err != nil || s.saved == s.applied {
		return height, err
	}
	return height, s.begin()
}

// Saved is the height of a ledger that is known to be on disk.
func (s *Saver) Saved() unit.Height {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.saved.height
}

// Flush returns once all that has been applied is on disk.
func (s *Saver) Flush() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.flush()
}

// SaveThrough returns once the block of a height is on disk. Any goroutine may call it, for a block that has been applied
// or is being applied. Unlike Flush, it does not make the next block wait for the disk.
func (s *Saver) SaveThrough(height unit.Height) error {
	return s.SaveThroughWithin(context.Background(), height)
}

// SaveThroughWithin is SaveThrough until ctx ends.
func (s *Saver) SaveThroughWithin(ctx context.Context, height unit.Height) error {
	for {
		isSaved, err := s.hurry(height)
		if isSaved || err != nil {
			return err
		}
		if err := watch.Sleep(ctx, time.Millisecond); err != nil {
			return err
		}
	}
}

// hurry starts a write if one is needed for that height, and none is in hand.
func (s *Saver) hurry(height unit.Height) (isSaved bool, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.saved.height >= height || s.isWriting() {
		return s.saved.height >= height, nil
	}
	if err := s.finish(); err != nil || s.saved.height >= height || s.applied.height < height {
		return s.saved.height >= height, err
	}
	s.phase = s.applied.height % s.every // A write that fell due just after this one would make its block wait.
	return false, s.begin()
}

func (s *Saver) isWriting() bool { return s.written != nil && len(s.written) == 0 }

func (s *Saver) flush() error {
	if err := s.finish(); err != nil || s.saved == s.applied {
		return err
	}
	if err := s.begin(); err != nil {
		return err
	}
	return s.finish()
}

// begin starts a write, once the one before it has ended.
func (s *Saver) begin() error {
	if err := s.finish(); err != nil {
		return err
	}
	from := s.saved
	to := s.applied
	written := make(chan error, 1)
	go func() {
		if s.BeforeWrite != nil {
			s.BeforeWrite(to.height)
		}
		written <- s.archive.save(from.state, to.state, to.height)
	}()
	s.writing = to
	s.written = written
	return nil
}

// finish waits for the write in hand, if there is one.
func (s *Saver) finish() error {
	if s.written == nil {
		return nil
	}
	err := <-s.written
	s.written = nil
	if err == nil {
		s.saved = s.writing
	}
	return err
}
