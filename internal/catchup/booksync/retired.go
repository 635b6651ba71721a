package booksync

// This file serves only anchors from before protocol 4; see signed.go.
//
// Nothing binds a retired key, so a book that needs its signature may be false. An anchor gathers every signature, so
// a true one seldom does. If it does, its copy is taken only on other proof: the chain holds the hash of the book
// that it leads to, or its certificate was named to this validator while the signers still sat.

import (
	"errors"

	"github.com/halyard-exchange/halyard/internal/orders/voter"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

var errRetiredSigners = errors.New("too few of the present validators signed its anchor, and no later block holds the book's hash")

// restsOnRetired reports whether a valid certificate has too few signers that still sit. An empty book needs none.
func (c Config) restsOnRetired(m *certified) bool {
	return !m.isEmpty() && c.needsSigners(m.Height) && !m.hasHonestSigner(c.Sitting())
}

// hash covers the signatures too, so it shows that they had been made.
func (m *certified) hash() unit.Hash { return unit.Sum(m.Append(nil)) }

// A sighting is a certificate that an offer has named, and the seats when it first did.
type sighting struct {
	certificate unit.Hash
	seats       genesis.Validators
}

// checkSigners returns nil if a copy with that valid certificate is true once it has given every header up to the head.
func (c Config) checkSigners(anchor *certified, head voter.Head, seen sighting) error {
	signedWhileSitting := seen.certificate == anchor.hash() && len(seen.seats) >= len(c.TermsAt(anchor.Height).Validators) &&
		anchor.hasHonestSigner(seen.seats)
	if signedWhileSitting || !c.restsOnRetired(anchor) {
		return nil
	}
	since := anchor.Height
	for step, err := range c.stepsBetween(anchor.Height, head.Height) {
		if err != nil || head.State.HashesBook(since, step.Header.Height) {
			return err
		}
		since = step.Header.Height
	}
	return errRetiredSigners
}
