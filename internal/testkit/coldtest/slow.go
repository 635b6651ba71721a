package coldtest

import (
	"context"
	"io"
	"sync/atomic"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/store/coldstore"
)

// Slow is a Backend whose reads are counted, and can be made to take a round trip.
type Slow struct {
	coldstore.Backend
	Reads atomic.Int64
	delay atomic.Int64
}

// SetDelay applies to the reads that begin after it.
func (s *Slow) SetDelay(d time.Duration) { s.delay.Store(int64(d)) }

// Store returns a new store on s.
func (s *Slow) Store() *coldstore.Store { return Adopt(s) }

// Get is that of coldstore.Backend.
func (s *Slow) Get(ctx context.Context, name string, offset, length int64) (io.ReadCloser, error) {
	s.Reads.Add(1)
	if err := watch.Sleep(ctx, time.Duration(s.delay.Load())); err != nil {
		return nil, err
	}
	return s.Backend.Get(ctx, name, offset, length)
}
