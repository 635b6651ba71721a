package booksync

// This file decides when a retired key's signature counts. Nothing binds such a key, so a book that needs it may be
// false. But it may also be the last copy, whose anchor a leaver helped to sign. So it is put off, and never refused for good.

import (
	"errors"
	"sync/atomic"
)

// lastResortWait is the longest that such a book is put off once trading has stopped.
const lastResortWait = unprovenWait

var errRetiredSigners = errors.New("too few of the present validators signed its anchor, so it is put off while another book may come")

// A lastResort lasts for one search for a book. copySeeker.weighLastResort says when it has come.
type lastResort struct {
	hasCome   atomic.Bool
	isOffered atomic.Bool // some peer has offered a book that rests on retired keys
}

func (l *lastResort) forget() {
	l.hasCome.Store(false)
	l.isOffered.Store(false)
}

// restsOnRetired reports whether a valid certificate has too few signers that still sit. An empty book needs none.
func (c Config) restsOnRetired(m *certified) bool {
	return m.Chunks.Count > 0 && !m.hasHonestSigner(c.Sitting())
}

// putOff reports whether a valid certificate must wait for the last resort, and notes its offer.
func (c Config) putOff(m *certified) bool {
	if !c.restsOnRetired(m) {
		return false
	}
	c.lastResort.isOffered.Store(true) // first, so that the last resort cannot come without seeing a book that is put off
	return !c.lastResort.hasCome.Load()
}
