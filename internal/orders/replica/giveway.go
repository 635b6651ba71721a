package replica

// Writing a checkpoint takes a core or two for some seconds, and every validator writes the same one at once when a
// peer comes back without a book. Votes wait for a witness's match, which can use every core. Go has no priorities,
// so the writing pauses of its own accord during such a match.

import (
	"context"
	"io"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/watch"
)

// A yieldingWriter pauses while the book matches a block for a proposer. In all it pauses for no longer than it has
// run, so a checkpoint takes at most twice as long even if the matches never stop.
type yieldingWriter struct {
	to         io.Writer
	isMatching *watch.Value[bool]
	began      time.Time
	paused     time.Duration
}

func (r *Replica) yielding(to io.Writer) io.Writer {
	return &yieldingWriter{to: to, isMatching: r.isMatching, began: time.Now()}
}

func (w *yieldingWriter) Write(p []byte) (int, error) {
	ran := time.Since(w.began) - w.paused
	if w.isMatching.Load() && w.paused < ran {
		began := time.Now()
		ctx, cancel := context.WithTimeout(context.Background(), ran-w.paused)
		_, _ = w.isMatching.Await(ctx, func(isMatching bool) bool { return !isMatching })
		cancel()
		w.paused += time.Since(began)
	}
	return w.to.Write(p)
}
