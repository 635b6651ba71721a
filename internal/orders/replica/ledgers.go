package replica

// This file says which blocks of the backlog keep their ledgers. Each pins all that later blocks have changed,
// which is 100 MB a second in a crash of prices. A book that has none for a block works it out, with a sixth more CPU.

import (
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// The book is kept the ledgers of its next leastLedgers blocks, and of more as long as all pin at most mostPinned bytes.
	leastLedgers, mostPinned = 2, 256 << 20
	// A block changes about so many bytes of the ledger, and so many more for each fill.
	pinnedByBlock, pinnedByFill = 2 << 20, 2 << 10

	// LedgerPeriod is the distance between the heights whose ledgers are offered to peers.
	LedgerPeriod = 16
	// Before protocol 4 a snapshot may come without its ledger. So those of such heights are kept for protocol3Blocks.
	protocol3Blocks = 64
)

// dropLedgers forgets all but the newest, the one that peers may be offered, and those that the book will soon need. It needs the lock.
func (b *backlog) dropLedgers(newest unit.Height) {
	horizon := b.horizon()
	b.withLedger = slices.DeleteFunc(b.withLedger, func(height unit.Height) bool {
		s := b.steps[height]
		if s.after == nil {
			return true
		}
		isForBook := s.header != nil && b.passed < height && height <= horizon
		isForSnapshot := height%LedgerPeriod == 0 && height >= b.oldestForSnapshot(newest) && s.after.ProtocolAt(height) < genesis.Protocol4
		if height == newest || height == newest-newest%LedgerPeriod || isForBook || isForSnapshot {
			return false
		}
		s.after = nil
		b.steps[height] = s
		return true
	})
}

// horizon is the last height whose ledger is kept for the book. It needs the lock.
func (b *backlog) horizon() (last unit.Height) {
	if !b.hasBook {
		return 0
	}
	next, _ := slices.BinarySearch(b.full, b.passed+1)
	pinned := 0
	for i, height := range b.full[next:] {
		pinned += pinnedByBlock + pinnedByFill*int(b.steps[height].header.Fills.Count)
		if i >= leastLedgers && pinned > mostPinned {
			break
		}
		last = height
	}
	return last
}

// pass says that the book is at that height.
func (b *backlog) pass(height unit.Height) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.passed, b.hasBook = height, true
	b.dropLedgers(b.newest.Load())
}

// loseBook says that there is none, until the next pass.
func (b *backlog) loseBook() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.hasBook = false
	b.dropLedgers(b.newest.Load())
}

// head is the newest block's height, and the ledger after it.
func (b *backlog) head() (unit.Height, *ledger.State) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.newest.Load(), b.steps[b.newest.Load()].after
}

// oldestForSnapshot needs the lock. No book that is older than the last can be adopted while that lasts.
func (b *backlog) oldestForSnapshot(newest unit.Height) unit.Height {
	kept := protocol3Blocks * unit.Height(b.pace)
	return max(max(newest+1, b.first+kept)-kept, b.passed)
}

// LedgerAt is the ledger after the newest block, or after the newest whose height is a multiple of LedgerPeriod.
// It may be nil for any other.
func (r *Replica) LedgerAt(height unit.Height) *ledger.State {
	s, _ := r.backlog.get(height)
	return s.after
}

// OldestLedger is the height from which, before protocol 4, LedgerAt has the ledger of each multiple of LedgerPeriod.
func (r *Replica) OldestLedger() unit.Height {
	r.backlog.mu.Lock()
	defer r.backlog.mu.Unlock()
	return r.backlog.oldestForSnapshot(r.backlog.newest.Load())
}
