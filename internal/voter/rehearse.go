package voter

import (
	"context"

	"github.com/halyard-exchange/halyard/internal/ledger"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A rehearsal is the check of a block's contents, begun before it was proposed.
type rehearsal struct {
	block  *ledger.Result
	done   chan struct{}
	failed error // set before done is closed
}

// Rehearse checks a block that this validator has witnessed on top of parent,
// while the others' signatures and then the proposal are still on their way.
// It is the same check, only earlier. It returns at once, and any goroutine may
// call it. While one rehearsal runs, further ones are declined.
func (v *Voter) Rehearse(parent *ledger.State, witnessed *ledger.Result) {
	v.bodies.Store([2]body{{witnessed.Header.Body, &witnessed.Body}, v.bodies.Load()[0]})
	if !v.rehearsing.TryLock() {
		return
	}
	r := &rehearsal{block: witnessed, done: make(chan struct{})}
	v.rehearsals[witnessed.Header.Height%2].Store(r)
	go func() {
		defer v.rehearsing.Unlock()
		defer close(r.done)
		_, r.failed = parent.CheckContents(witnessed.Header.Height, &block.Block{Header: witnessed.Header, Body: witnessed.Body}, v.Known)
	}()
}

type body struct {
	hash unit.Hash
	*block.Body
}

// Recall waits until this validator has witnessed the block whose body has that
// hash, and returns the body, which so need not be downloaded. It returns nil
// if ctx ends first.
func (v *Voter) Recall(ctx context.Context, hash [32]byte) (encoded []byte) {
	_, _ = v.bodies.Await(ctx, func(bodies [2]body) bool {
		for _, b := range bodies {
			if b.Body != nil && b.hash == hash {
				encoded = b.Append(nil)
				break
			}
		}
		return encoded != nil
	})
	return encoded
}

// check is the ledger's verdict on b. The header names the parent and the body
// by hash, so a rehearsal of the same header was one of the same block.
func (v *Voter) check(head Head, b *block.Block) (*ledger.Result, error) {
	if err := b.Certificate.Verify(head.State.Genesis(), &b.Header); err != nil {
		return nil, err
	}
	height := head.Height + 1
	r := v.rehearsals[height%2].Load()
	if r == nil || r.block.Header != b.Header || b.Header.Height != height || b.Header.Parent != head.State.Root() {
		return head.State.CheckContents(height, b, v.Known)
	}
	if <-r.done; r.failed != nil {
		return nil, r.failed
	}
	return r.block, nil
}
