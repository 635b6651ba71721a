package statesync

// This file gives a ledger to peers. A ledger is an immutable value, so a donor writes out one that it already holds.

import (
	"context"
	"io"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/catchup/peering"
	"github.com/halyard-exchange/halyard/internal/catchup/transfer"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/internal/orders/replica"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// ledgerPeriod is the distance between the heights at which the ledger is offered.
	ledgerPeriod = replica.LedgerPeriod
	// A peer may have chunksPerHour written for it. Beyond that it gets only the heights of debtorsPeriod, or a halted chain's.
	chunksPerHour, debtorsPeriod = 32, 16 * ledgerPeriod
	// askLife is how long a peer counts as asking after its last want.
	askLife = 2 * peering.AskEvery
	// More ledgers are kept than offered, for the downloads that are under way, until none has been asked for in keepUnused.
	keptLedgers, keepUnused = 8, time.Minute
)

type donor struct {
	peering.Node
	shelf *transfer.Shelf

	mu      sync.Mutex
	askers  map[unit.Validator]*asker
	lastUse time.Time
}

type asker struct {
	asked  time.Time
	credit *rate.Limiter // in chunks
}

func newDonor(node peering.Node) *donor {
	return &donor{Node: node, shelf: transfer.NewShelf(node, mesh.KindLedgerChunk), askers: map[unit.Validator]*asker{}}
}

func (d *donor) onWant(from unit.Validator, w *transfer.Want) {
	d.mu.Lock()
	if d.askers[from] == nil {
		d.askers[from] = &asker{credit: rate.NewLimiter(rate.Every(time.Hour/chunksPerHour), chunksPerHour)}
	}
	d.askers[from].asked, d.lastUse = time.Now(), time.Now()
	d.mu.Unlock()
	var offer transfer.Offer
	files := d.shelf.Files()
	newest := slices.Clone(files[max(len(files)-transfer.MaxOffered, 0):])
	older := files[:len(files)-len(newest)]
	if i := slices.IndexFunc(older, func(f *transfer.File) bool { return slices.Contains(w.Using, f.Height) }); i >= 0 {
		newest[0] = older[i]
	}
	for _, f := range newest {
		offer.Listings = append(offer.Listings, transfer.Listing{Name: f.Name})
	}
	d.Control.Send(int(from), mesh.KindLedgerOffer, offer.Append(nil))
}

func (d *donor) onGet(from unit.Validator, g *transfer.Get) {
	d.mu.Lock()
	d.lastUse = time.Now()
	d.mu.Unlock()
	d.shelf.OnGet(from, g)
}

// Serve writes out the ledger for the peers that are due one, until ctx ends.
func (d *donor) Serve(ctx context.Context) error {
	defer d.shelf.Stock()
	head, since := d.Head.Load(), time.Now()
	for watch.Sleep(ctx, peering.AskEvery/2) == nil {
		if now := d.Head.Load(); now.Height != head.Height {
			head, since = now, time.Now()
		}
		s := Snapshot{head.Height, head.State}
		halted := time.Since(since) >= haltedAfter
		usual := head.Height - head.Height%ledgerPeriod
		state := d.Replica.LedgerAt(usual)
		hasOnlyItsHead := state == nil && len(d.shelf.Files()) == 0 // as in the first blocks after a restart
		if !halted && !hasOnlyItsHead {
			s = Snapshot{usual, state}
		}
		d.restock(d.prepare(s, halted))
	}
	return ctx.Err()
}

// restock adds a ledger, if it is given one, and discards what is no longer to be kept.
func (d *donor) restock(added *transfer.File) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if files := d.shelf.Files(); added != nil {
		d.shelf.Stock(append(slices.Clone(files[max(len(files)+1-keptLedgers, 0):]), added)...)
	} else if time.Since(d.lastUse) > keepUnused {
		d.shelf.Stock()
	}
}

// prepare writes out a ledger if anybody is due it.
func (d *donor) prepare(s Snapshot, halted bool) *transfer.File {
	due := d.dueAt(s.Height, halted)
	if s.State == nil || len(due) == 0 || slices.ContainsFunc(d.shelf.Files(), func(f *transfer.File) bool { return f.Height == s.Height }) {
		return nil
	}
	file, err := transfer.WriteFile(d.Dir, s.Height, func(w io.Writer) error { return WriteLedger(w, s.State) })
	if err != nil {
		d.Logger.Warn("could not write out the ledger", "height", s.Height, "err", err)
		return nil
	}
	shareCost(due, int(file.Chunks.Count))
	return file
}

func (d *donor) dueAt(height unit.Height, halted bool) (due []*asker) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, a := range d.askers {
		if time.Since(a.asked) < askLife && (halted || height%debtorsPeriod == 0 || a.credit.Tokens() >= 1) {
			due = append(due, a)
		}
	}
	return due
}

// shareCost leaves an asker up to an hour in debt. A chunk of credit would otherwise buy a ledger of any size.
func shareCost(due []*asker, chunks int) {
	for _, a := range due {
		for range min(chunks/len(due)+1, int(a.credit.Tokens())+chunksPerHour) {
			a.credit.Reserve()
		}
	}
}
