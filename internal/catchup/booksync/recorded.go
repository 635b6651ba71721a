package booksync

// This file proves a snapshot of the book. A header's digest of the book can be forged, so a snapshot needs the word of
// f+1 validators. Each votes in its lane for every snapshot that it writes, and the ledger records those on which f+1 agree
// (ledger/snapshots.go). Any one peer may then send it, and no later change of seats can weaken it.
//
// A book is fetched only as a recorded snapshot, or as a copy that begins with one, and that becomes its anchor. A validator
// keeps its anchor until the ledger records its next. So whoever has a book can prove it alone, even if no block follows.

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/halyard-exchange/halyard/internal/catchup/transfer"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/orders/voter"
	"github.com/halyard-exchange/halyard/protocol/block"
)

// repeatVoteAfter is how long a vote has to reach the ledger.
const repeatVoteAfter = time.Second

func (c Config) isRecorded(s transfer.Checkpoint) bool {
	return !c.needsSigners(s.Height) && c.Head.Load().State.HasSnapshot(s.Height, s.Chunks)
}

// isProven reports whether a checkpoint may be fetched.
func (c Config) isProven(m *certified) bool {
	if c.needsSigners(m.Height) {
		return m.valid(c.TermsAt(m.Height)) && !c.restsOnRetired(m)
	}
	return c.isRecorded(m.Checkpoint)
}

// provenAnchor is the one with which this validator's copy begins, or nil.
// After a restore the ledger may be from before the newest was recorded.
func (c Config) provenAnchor() *certified {
	for _, anchor := range []*certified{c.Anchors.anchor(), c.Anchors.previous.Load()} {
		if anchor != nil && (anchor.isEmpty() || c.needsSigners(anchor.Height) || c.isRecorded(anchor.Checkpoint)) {
			return anchor
		}
	}
	return nil
}

// A ballot gets this validator's votes into the ledger. It keeps none over a restart, since blocks may have been given up meanwhile.
type ballot struct {
	Config

	mu        sync.Mutex
	uncounted []castVote // oldest first
}

type castVote struct {
	block.Snapshot
	at time.Time
}

// cast votes for a snapshot that this validator's own book has just given.
func (b *ballot) cast(s block.Snapshot) {
	b.mu.Lock()
	defer b.mu.Unlock()
	isLikeIt := func(v castVote) bool { return v.IsAnchor == s.IsAnchor }
	if alike := slices.DeleteFunc(slices.Clone(b.uncounted), func(v castVote) bool { return !isLikeIt(v) }); len(alike) == ledger.OpenVotes {
		oldest := slices.IndexFunc(b.uncounted, isLikeIt)
		b.uncounted = slices.Delete(b.uncounted, oldest, oldest+1)
	}
	b.uncounted = append(b.uncounted, castVote{s, time.Now()})
	b.Vote(s)
}

// run repeats the votes that the ledger lacks, until ctx ends.
func (b *ballot) run(ctx context.Context) error {
	for {
		head, moved := b.Head.Watch()
		b.repeatOne(head)
		select {
		case <-moved:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// repeatOne repeats no more, since a block counts only the last vote of each lane.
func (b *ballot) repeatOne(head voter.Head) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.uncounted = slices.DeleteFunc(b.uncounted, func(v castVote) bool {
		return !head.State.LacksVote(block.SnapshotVote{Validator: b.Self, Snapshot: v.Snapshot})
	})
	for i, v := range slices.Backward(b.uncounted) {
		if time.Since(v.at) >= repeatVoteAfter {
			b.uncounted[i].at = time.Now()
			b.Vote(v.Snapshot)
			return
		}
	}
}
