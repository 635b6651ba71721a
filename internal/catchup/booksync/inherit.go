package booksync

// This file gives a fetched book its anchor. Whatever proved the book to this validator can prove it to the next: a
// proven checkpoint, or a copy's anchor with its batches. That is saved before the book is
// used, so a validator never has a book that it could not pass on by itself.

import (
	"io"

	"github.com/halyard-exchange/halyard/internal/base/durable"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
)

// An inheritance is a peer's anchor on its way into the folder. There is one at a time, and its user must close it.
type inheritance struct {
	folder *AnchorFolder
	anchor *certified
	book   *durable.Draft
}

// inherit begins to take over an anchor that is proven. From now on the batches after it are kept.
func (f *AnchorFolder) inherit(anchor *certified) (*inheritance, error) {
	f.setIncoming(anchor)
	book, err := durable.NewDraft(f.path(anchor.Height, bookSuffix), 0o600)
	if err != nil {
		f.setIncoming(nil)
		return nil, err
	}
	return &inheritance{f, anchor, book}, nil
}

func (f *AnchorFolder) setIncoming(anchor *certified) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.incoming = anchor
	f.tidy()
}

// commit makes it the folder's anchor, once all of its book has been written. The ledger is that of its height.
func (in *inheritance) commit(state *ledger.State) error {
	f := in.folder
	if err := in.book.Commit(); err != nil {
		return err
	}
	if err := f.writeLedger(in.anchor.Height, state); err != nil {
		return err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if current := f.anchor(); current != nil && current.Chunks.Count > 0 {
		return f.replace(in.anchor) // A later one did not give this book, and may be of blocks that were given up.
	}
	return f.adopt(in.anchor) // A reset may have come meanwhile.
}

func (in *inheritance) Write(b []byte) (int, error)                { return in.book.Write(b) }
func (in *inheritance) ReadAt(b []byte, offset int64) (int, error) { return in.book.ReadAt(b, offset) }

// Commit is that of replica.Keeper.
func (in *inheritance) Commit(state *ledger.State) (path string, err error) {
	return in.folder.path(in.anchor.Height, bookSuffix), in.commit(state)
}

func (in *inheritance) close() {
	in.book.Close()
	in.folder.setIncoming(nil)
}

// adoptAsAnchor reads a proven checkpoint, and makes it both the book and the anchor.
func (s *seeker) adoptAsAnchor(c *certified, book io.Reader) error {
	if s.Anchors == nil { // An observer gives nobody a copy.
		return s.Replica.Adopt(c.Height, book)
	}
	in, err := s.Anchors.inherit(c)
	if err != nil {
		return err
	}
	defer in.close()
	return s.Replica.AdoptInto(in, c.Height, book)
}
