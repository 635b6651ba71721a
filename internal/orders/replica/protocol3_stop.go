package replica

import "context"

// SaveWhole replaces the checkpoint by one of the book's present height that is no delta, which is the only kind that
// release a55afadd reads. Follow must have returned. It does nothing if there is no book.
func (r *Replica) SaveWhole(ctx context.Context) error {
	at := r.Position.Load()
	if !at.HasBook {
		return nil
	}
	c := r.capture(ctx, at.Height)
	if c == nil {
		return ctx.Err()
	}
	r.saving.bases.Store(nil)
	return r.saveCheckpoint(ctx, at.Height, c)
}
