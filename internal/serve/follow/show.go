package follow

// This file has an observer show its newest commit to an upstream that may have gone back to before that block.

import (
	"context"
	"sync"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/store/archive"
)

const showEvery = 500 * time.Millisecond

// ShowCommits works until ctx ends. An upstream that is up says that it is current, and so is shown nothing.
func (ups *Upstreams) ShowCommits(ctx context.Context, blocks *archive.Archive) error {
	var showing sync.WaitGroup
	for _, u := range ups.all {
		showing.Go(func() {
			for watch.Sleep(ctx, showEvery) == nil {
				height := blocks.Height()
				if u.standing() != down || u.height.Load() >= uint64(height) {
					continue
				}
				if newest, err := blocks.Block(height); err == nil {
					_, _ = u.call(ctx, statusWait, "/commit", newest.Commit, 0) // It may be off, or of an earlier release.
				}
			}
		})
	}
	showing.Wait()
	return ctx.Err()
}

func (s *Server) takeCommit(c *call) error {
	if s.Heed != nil {
		if err := s.Heed(c.request); err != nil {
			return err
		}
	}
	return c.reply(nil)
}
