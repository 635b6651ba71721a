package booksync

// This file puts a fetched snapshot in the folder. Its ledger must be written and both files hashed, which takes many
// seconds on full cores, so that is done while the book is being made. Nothing in the folder changes until the book is.

import (
	"context"
	"sync"

	"github.com/halyard-exchange/halyard/internal/base/durable"
	"github.com/halyard-exchange/halyard/internal/catchup/transfer"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// fetchedFiles are the drafts of a snapshot. Their user may call keep, and must call close before it closes the book's draft.
type fetchedFiles struct {
	certificate
	folder    *Folder
	cancel    context.CancelFunc
	preparing sync.WaitGroup

	// These may be read once the preparing has ended.
	drafts map[string]*durable.Draft // by suffix
	hashes map[string][]unit.Hash    // likewise
	err    error
}

// prepare works in the background. The book is nil if it is empty, and may be read meanwhile.
func (f *Folder) prepare(ctx context.Context, c certificate, state *ledger.State, book *durable.Draft) *fetchedFiles {
	files := &fetchedFiles{certificate: c, folder: f, drafts: map[string]*durable.Draft{}, hashes: map[string][]unit.Hash{}}
	if book != nil {
		files.drafts[bookSuffix] = book
	}
	ctx, files.cancel = context.WithCancel(ctx)
	files.preparing.Go(func() { files.err = files.fill(ctx, state) })
	return files
}

func (f *fetchedFiles) fill(ctx context.Context, state *ledger.State) error {
	draft, err := f.folder.draft(f.Height, ledgerSuffix)
	if err != nil {
		return err
	}
	f.drafts[ledgerSuffix] = draft
	if err := encodeLedger(stoppable{ctx, draft}, state); err != nil {
		return err
	}
	for suffix, draft := range f.drafts {
		if f.hashes[suffix], err = transfer.HashChunks(stoppable{ctx, draft}); err != nil {
			return err
		}
	}
	return nil
}

// keep makes a snapshot that has given the book the folder's only one. It returns the path of its book, if it has one.
func (f *fetchedFiles) keep() (path string, err error) {
	if f.preparing.Wait(); f.err != nil {
		return "", f.err
	}
	for suffix, draft := range f.drafts {
		if err := f.folder.commit(draft, f.Height, suffix); err != nil {
			return "", err
		}
		f.folder.saveHashes(f.Height, suffix, f.hashes[suffix])
	}
	s, err := f.folder.open(f.Height, f.drafts[bookSuffix] != nil)
	if err != nil {
		return "", err
	}
	if s.certificate = f.certificate; s.book != nil {
		path = f.folder.path(f.Height, bookSuffix)
	}
	return path, f.folder.keep(func(kept []*snapshot) []*snapshot {
		if len(kept) > 0 && kept[0].book == nil && kept[0].Height > f.Height { // A reset has come meanwhile.
			s.close()
			return kept
		}
		return []*snapshot{s} // A later one did not give this book, and may be of blocks that were given up.
	})
}

func (f *fetchedFiles) close() {
	f.cancel()
	f.preparing.Wait()
	if draft := f.drafts[ledgerSuffix]; draft != nil {
		draft.Close()
	}
}

// A stoppable is a draft that fails once ctx has ended.
type stoppable struct {
	ctx   context.Context
	draft *durable.Draft
}

func (s stoppable) Write(p []byte) (int, error) {
	if err := s.ctx.Err(); err != nil {
		return 0, err
	}
	return s.draft.Write(p)
}

func (s stoppable) ReadAt(p []byte, offset int64) (int, error) {
	if err := s.ctx.Err(); err != nil {
		return 0, err
	}
	return s.draft.ReadAt(p, offset)
}
