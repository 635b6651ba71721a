package follow

// This file has an observer show its newest commit to the upstreams and seeds that may have gone back to before that block.

import (
	"context"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/protocol/genesis"
)

// A validator in doubt listens for signguard.NewsWait, which is longer than two of either.
const showEvery, showSeedsEvery = 500 * time.Millisecond, time.Second

// maxShownBytes holds a header and a vote from every seat. Any connection may have that much read, so it is tight.
const maxShownBytes = 4<<10 + 128*genesis.MaxValidators

// ShowCommits works until ctx ends. An upstream that is up says that it is current, and so is shown nothing.
func (ups *Upstreams) ShowCommits(ctx context.Context, blocks *archive.Archive) error {
	showing, ctx := errgroup.WithContext(ctx)
	for _, u := range ups.all {
		showing.Go(func() error {
			for watch.Sleep(ctx, showEvery) == nil {
				if u.standing() == down && u.height.Load() < uint64(blocks.Height()) {
					u.showNewest(ctx, blocks)
				}
			}
			return ctx.Err()
		})
	}
	for _, seed := range ups.tree.Seeds {
		showing.Go(func() error { return ups.showSeed(ctx, seed, blocks) })
	}
	return showing.Wait()
}

// showSeed shows the newest commit whenever no block has come since its last look. A seed in doubt is not taken for
// a parent, and no parent can speak for it.
func (ups *Upstreams) showSeed(ctx context.Context, address Address, blocks *archive.Archive) error {
	seed, err := ups.newUpstream(address, nil)
	if err != nil {
		return err
	}
	for last := blocks.Height(); err == nil; err = watch.Sleep(ctx, showSeedsEvery) {
		height := blocks.Height()
		if height == last {
			seed.showNewest(ctx, blocks)
			seed.client.CloseIdleConnections() // A seed has too few connections to keep one for each observer of a tree.
		}
		last = height
	}
	return err
}

func (u *upstream) showNewest(ctx context.Context, blocks *archive.Archive) {
	if newest, err := blocks.Block(blocks.Height()); err == nil {
		_, _ = u.call(ctx, statusWait, "/commit", newest.Commit, 0) // It may be off, or of an earlier release.
	}
}

// takeCommit neither needs a place nor gives one. In a halt a whole tree calls, and must not oust those at its top.
func (s *Server) takeCommit(w http.ResponseWriter, r *http.Request) {
	controller := http.NewResponseController(w)
	_ = controller.SetReadDeadline(time.Now().Add(stallTimeout)) // fails only on a dead connection
	_ = controller.SetWriteDeadline(time.Now().Add(stallTimeout))
	if err := s.heedCommit(r); err != nil {
		turnAway(w, err)
	}
}

func (s *Server) heedCommit(r *http.Request) error {
	key, err := s.keyOfCaller(r)
	if err != nil {
		return err
	}
	if admission := s.Admission(); admission.Strangers == 0 && !slices.Contains(admission.Keys, key) {
		return errNotAdmitted
	}
	commit, err := readExactly(r.Body, r.ContentLength, maxShownBytes)
	if err != nil || s.Heed == nil {
		return err
	}
	s.heeding.Lock()
	defer s.heeding.Unlock()
	return s.Heed(commit)
}
