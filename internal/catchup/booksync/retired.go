package booksync

// Nothing binds a retired key, so a book that needs its signature may be false, and is never taken.
// An anchor gathers every signature, so a true one does not need a leaver's.

import "errors"

var errRetiredSigners = errors.New("too few of the present validators signed its anchor")

// restsOnRetired reports whether a valid certificate has too few signers that still sit. An empty book needs none.
func (c Config) restsOnRetired(m *certified) bool {
	return m.Chunks.Count > 0 && !m.hasHonestSigner(c.Sitting())
}
