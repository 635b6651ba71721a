package booksync

// This file rebuilds a lost book from the validator's own anchor and batches. Its checkpoint may be damaged, or be ahead
// of its ledger, as in a copy that was made while it ran. If no other validator has a book, they are the last trace of it.

import (
	"context"
	"io"
	"sync"
)

// tryOwn makes one try for each ledger. Meanwhile the validator promises a copy, so that no reset comes first.
func (s *copySeeker) tryOwn(ctx context.Context, ask func()) {
	head, anchor := s.Head.Load(), s.Anchors.anchor()
	if anchor == nil || anchor.Height > head.Height || s.triedOwn == head.State.Root() {
		return
	}
	s.triedOwn = head.State.Root()
	if s.checkSigners(anchor, head, sighting{}) != nil {
		return
	}
	s.isTryingOwn.Store(true)
	defer s.isTryingOwn.Store(false)
	from, to := io.Pipe()
	var writing sync.WaitGroup
	defer writing.Wait()
	defer from.Close()
	writing.Go(func() { to.CloseWithError(writeSections(to, io.Discard, s.Config, anchor, head)) })
	if err := s.adopt(ctx, &copyTry{head: head, copy: from}, ask); err != nil {
		s.Logger.Info("this validator's own anchor does not give the book", "anchor", anchor.Height, "err", err)
		return
	}
	s.Logger.Info("recovered the book from this validator's own anchor", "anchor", anchor.Height)
}
