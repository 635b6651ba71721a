package replica

// This file reads the checkpoint. That takes seconds and needs nothing but its files, so a start may begin with it.

import (
	"io"
	"reflect"
	"time"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/internal/store/savedbook"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A Listing tells add of each open order of a book, and whether it is a guard.
type Listing = func(add func(unit.Address, unit.ID, unit.ClientID, unit.Market, bool))

// A Reading is a checkpoint that is being read. It changes nothing, and becomes the book only when a Replica takes it.
type Reading struct {
	Done  chan struct{} // closed once the disk is no longer used, and the rest has been set
	label *savedbook.Label

	matcher *match.Matcher
	state   *ledger.State
	adopted func(cutTime unit.Time)
	took    time.Duration
	err     error
}

// BeginReading reads the checkpoint that has that label. Summarise is as the Watcher's.
func BeginReading(from savedbook.Folder, g *genesis.Genesis, label *savedbook.Label, summarise func(Listing) (adopted func(unit.Time))) *Reading {
	r, began := &Reading{Done: make(chan struct{}), label: label}, time.Now()
	go func() {
		defer close(r.Done)
		r.state, r.err = from.Read(g, label.Ledger, func(bases []io.Reader, book io.Reader) (err error) {
			r.adopted = summarise(func(add func(unit.Address, unit.ID, unit.ClientID, unit.Market, bool)) {
				r.matcher, err = match.RestoreListing(g, bases, book, add)
			})
			return err
		})
		r.took = time.Since(began)
	}()
	return r
}

// isOf is false if r is nil.
func (r *Reading) isOf(label *savedbook.Label) bool {
	return r != nil && reflect.DeepEqual(r.label, label)
}
