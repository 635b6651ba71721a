package follow

// This file has an observer show its newest commit to the upstreams and seeds that may have gone back to before that block.

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/internal/store/seating"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// A validator in doubt listens for signguard.NewsWait, which is longer than two of either.
const showEvery, showSeedsEvery = 500 * time.Millisecond, time.Second

// maxShownBytes holds a header and a vote from every seat. Any connection may have that much read, so it is tight.
const maxShownBytes = 4<<10 + 128*genesis.MaxValidators

// maxSeatsBeingRead bounds the memory that strangers' proofs of seats can take.
const maxSeatsBeingRead = 4

// Holdings are what an observer has to show.
type Holdings struct {
	ChainID string
	Blocks  *archive.Archive
	Seats   *seating.Record
}

// mayBeNewerThan holds at any height once the chain has been restarted, since an upstream's higher blocks may be given up.
func (held Holdings) mayBeNewerThan(u *upstream) bool {
	return u.height.Load() < uint64(held.Blocks.Height()) || held.Blocks.Timelines(held.ChainID).Count > 0
}

// ShowCommits works until ctx ends. An upstream that is up says that it is current, and so is shown nothing.
func (ups *Upstreams) ShowCommits(ctx context.Context, held Holdings) error {
	showing, ctx := errgroup.WithContext(ctx)
	for _, u := range ups.all {
		showing.Go(func() error {
			for watch.Sleep(ctx, showEvery) == nil {
				if u.standing() == down && held.mayBeNewerThan(u) {
					u.showNewest(ctx, held)
				}
			}
			return ctx.Err()
		})
	}
	for _, seed := range ups.tree.Seeds {
		showing.Go(func() error { return ups.showSeed(ctx, seed, held) })
	}
	return showing.Wait()
}

// showSeed shows the newest commit whenever no block has come since its last look. A seed in doubt is not taken for
// a parent, and no parent can speak for it.
func (ups *Upstreams) showSeed(ctx context.Context, address Address, held Holdings) error {
	seed, err := ups.newUpstream(address, nil)
	if err != nil {
		return err
	}
	for last := held.Blocks.Height(); err == nil; err = watch.Sleep(ctx, showSeedsEvery) {
		height := held.Blocks.Height()
		if height == last {
			seed.showNewest(ctx, held)
			seed.client.CloseIdleConnections() // A seed has too few connections to keep one for each observer of a tree.
		}
		last = height
	}
	return err
}

// showNewest follows a commit that was not taken with the proof of its signers, who may have been seated since.
func (u *upstream) showNewest(ctx context.Context, held Holdings) {
	newest, err := held.Blocks.Block(held.Blocks.Height())
	if err != nil {
		return
	}
	if _, err := u.call(ctx, statusWait, "/commit", newest.Commit, 0); err == nil {
		return
	}
	if seats := held.Seats.Whole(); len(seats) > 0 {
		request := append(wire.AppendBytes(nil, newest.Commit), seats...)
		_, _ = u.call(ctx, statusWait, "/seated-commit", request, 0) // It may be off, or of an earlier release.
	}
}

// takeShown neither needs a place nor gives one. In a halt a whole tree calls, and must not oust those at its top.
func (s *Server) takeShown(heed func(*http.Request) error) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		controller := http.NewResponseController(w)
		_ = controller.SetReadDeadline(time.Now().Add(stallTimeout)) // fails only on a dead connection
		_ = controller.SetWriteDeadline(time.Now().Add(stallTimeout))
		err := s.checkMayShow(r)
		if err == nil {
			err = heed(r)
		}
		if err != nil {
			turnAway(w, err)
		}
	}
}

func (s *Server) checkMayShow(r *http.Request) error {
	key, err := s.keyOfCaller(r)
	if admission := s.Admission(); err == nil && admission.Strangers == 0 && !slices.Contains(admission.Keys, key) {
		return errNotAdmitted
	}
	return err
}

func (s *Server) heedCommit(r *http.Request) error {
	commit, err := readExactly(r.Body, r.ContentLength, maxShownBytes)
	if err != nil {
		return err
	}
	return s.heed(commit, nil)
}

func (s *Server) heedSeatedCommit(r *http.Request) error {
	defer s.seatsBeingRead.Add(-1)
	if s.seatsBeingRead.Add(1) > maxSeatsBeingRead || s.WouldHeed == nil || !s.WouldHeed() {
		return errors.New("no proof of seats is wanted now")
	}
	request, err := readExactly(r.Body, r.ContentLength, seating.MaxBytes)
	if err != nil {
		return err
	}
	parts := wire.NewReader(request)
	commit := parts.Bytes(maxShownBytes)
	return s.heed(commit, parts.Rest())
}

func (s *Server) heed(commit, seats []byte) error {
	if s.Heed == nil {
		return nil
	}
	s.heeding.Lock()
	defer s.heeding.Unlock()
	return s.Heed(commit, seats)
}
