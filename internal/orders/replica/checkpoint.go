package replica

import (
	"context"
	"io"
	"slices"
	"weak"

	"github.com/halyard-exchange/halyard/internal/base/background"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/internal/store/savedbook"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// capture is a wish for the book as it will be at a height.
type capture struct {
	height unit.Height
	taken  chan *captured // receives once: nil if the book skipped the height
}

// captured is the book and the ledger of one height.
type captured struct {
	*match.Checkpoint
	state *ledger.State
	of    weak.Pointer[match.Matcher]
}

// WriteCheckpoint waits for the book to reach a height that it has not yet
// passed, and writes the whole book as it is there. Every honest validator
// writes the same bytes. Matching goes on meanwhile.
func (r *Replica) WriteCheckpoint(ctx context.Context, height unit.Height, w io.Writer) error {
	_, err := r.WriteBase(ctx, height, w)
	return err
}

// A Base is a whole book that has been written out.
type Base struct {
	State *ledger.State // of the same height
	// KeptAt says that the bytes are in a file which is synced, and will never change. The saved book then leaves out what is there.
	KeptAt func(path string)
}

// WriteBase is WriteCheckpoint for a caller that keeps the bytes.
func (r *Replica) WriteBase(ctx context.Context, height unit.Height, w io.Writer) (Base, error) {
	checkpoint := r.capture(ctx, height)
	if checkpoint == nil {
		if err := ctx.Err(); err != nil {
			return Base{}, err
		}
		return Base{}, refusal.Errorf(refusal.NotKept, "the book is past height %d", height)
	}
	defer checkpoint.Release()
	checksum := savedbook.NewChecksum()
	if _, err := checkpoint.WriteTo(background.FileWriter(io.MultiWriter(checksum, w), nil)); err != nil {
		return Base{}, err
	}
	base, of := savedbook.Base{Arrivals: checkpoint.Arrivals(), Checksum: checksum.Sum32()}, checkpoint.of
	return Base{checkpoint.state, func(path string) {
		r.saving.bases.Store(&basesOf{[]savedbook.BaseFile{{Base: base, Path: path}}, of})
	}}, nil
}

// capture waits for the book to reach a height. It returns nil if the book passes over it, or ctx ends first.
func (r *Replica) capture(ctx context.Context, height unit.Height) *captured {
	c := capture{height, make(chan *captured, 1)}
	r.mu.Lock()
	r.captures = append(r.captures, c)
	if at := r.Position.Load(); at.HasBook {
		r.serveCaptures(at.Height)
		r.announce(at.Height)
	}
	r.mu.Unlock()

	defer context.AfterFunc(ctx, func() { r.withdraw(c) })()
	return <-c.taken
}

// withdraw answers c with nothing, unless it has been answered.
func (r *Replica) withdraw(c capture) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if i := slices.Index(r.captures, c); i >= 0 {
		r.captures = slices.Delete(r.captures, i, i+1)
		c.taken <- nil
	}
}

func (r *Replica) captureAwaits(height unit.Height) bool {
	return slices.ContainsFunc(r.captures, func(c capture) bool { return c.height == height })
}

// serveCaptures answers those that are due, the book being at that height.
func (r *Replica) serveCaptures(height unit.Height) {
	r.captures = slices.DeleteFunc(r.captures, func(c capture) bool {
		switch {
		case c.height == height:
			r.trials = nil // taking a checkpoint undoes them
			c.taken <- &captured{r.matcher.Checkpoint(), r.state, weak.Make(r.matcher)}
		case c.height < height:
			c.taken <- nil
		}
		return c.height <= height
	})
}
