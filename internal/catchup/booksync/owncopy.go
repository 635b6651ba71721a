package booksync

// This file rebuilds a lost book from the validator's own anchor and batches. Its checkpoint may be damaged, or be ahead
// of its ledger, as in a copy that was made while it ran. If no other validator has a book, they are the last trace of it.

import (
	"context"
	"io"
	"sync"

	"github.com/halyard-exchange/halyard/internal/orders/voter"
)

// tryOwn makes one try for each anchor and ledger. Meanwhile the validator promises a copy, so that no reset comes first.
func (s *copySeeker) tryOwn(ctx context.Context, ask func()) {
	head := s.Head.Load()
	for _, anchor := range []*certified{s.Anchors.anchor(), s.Anchors.previous.Load()} {
		if anchor == nil || anchor.Height > head.Height || s.triedOwn[anchor.Height] == head.State.Root() {
			continue
		}
		s.triedOwn[anchor.Height] = head.State.Root()
		err := s.adoptOwn(ctx, anchor, head, ask)
		if err == nil {
			s.Logger.Info("recovered the book from this validator's own anchor", "anchor", anchor.Height)
			return
		}
		s.Logger.Info("this validator's own anchor does not give the book", "anchor", anchor.Height, "err", err)
	}
}

func (s *copySeeker) adoptOwn(ctx context.Context, anchor *certified, head voter.Head, ask func()) error {
	s.tryingOwn.Store(anchor)
	defer s.tryingOwn.Store(nil)
	if err := s.checkSigners(anchor, head, sighting{}); err != nil {
		return err
	}
	from, to := io.Pipe()
	var writing sync.WaitGroup
	defer writing.Wait()
	defer from.Close()
	writing.Go(func() { to.CloseWithError(writeSections(to, io.Discard, s.Config, anchor, head)) })
	return s.adopt(ctx, &copyTry{head: head, copy: from}, ask)
}
