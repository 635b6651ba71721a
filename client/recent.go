package client

import (
	"context"
	"sync"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

// recentBlocks is how far behind the session a reader may fall before it needs a stream of its own.
const recentBlocks = 64

// A delivery is what a stream yields for one block: *Fills or *Outcomes.
type delivery[B any] interface {
	block() *Block
	// from returns a copy without the items before a cursor.
	from(Cursor) B
}

// recent holds the last blocks that the session gave of the Client's own account. Streams of that
// account read from here, so they cost the validator nothing, and a slow reader holds up no ticket.
type recent[B delivery[B]] struct {
	mu          sync.Mutex
	blocks      [recentBlocks]B // by height, modulo their number
	first, next unit.Height     // it holds those from first up to next
	grown       chan struct{}   // is closed when next rises; nil if nobody waits
}

// start says which block will be added first.
func (r *recent[B]) start(height unit.Height) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.first = height
	r.next = height
}

// add ignores a block that an earlier session has given. After a gap it forgets the blocks before.
func (r *recent[B]) add(b B) {
	r.mu.Lock()
	defer r.mu.Unlock()
	height := b.block().Height
	if height < r.next {
		return
	}
	if height > r.next {
		r.first = height
	}
	r.blocks[height%recentBlocks] = b
	r.next = height + 1
	if r.next-r.first > recentBlocks {
		r.first++
	}
	if r.grown != nil {
		close(r.grown)
		r.grown = nil
	}
}

// reaches reports whether the block at a height is here or still to come.
func (r *recent[B]) reaches(height unit.Height) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return height >= r.first
}

// await returns the block at a cursor, once it is here. It reports false if that is too old, or ctx has ended.
func (r *recent[B]) await(ctx context.Context, at Cursor) (b B, found bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for at.Height >= r.next && ctx.Err() == nil {
		if r.grown == nil {
			r.grown = make(chan struct{})
		}
		grown := r.grown
		r.mu.Unlock()
		select {
		case <-grown:
		case <-ctx.Done():
		}
		r.mu.Lock()
	}
	if at.Height < r.first || ctx.Err() != nil {
		return b, false
	}
	return r.blocks[at.Height%recentBlocks].from(at), true
}
