// Package booksync gets a book for a node that has lost its own, and gives one to others.
//
// A book is a snapshot and the blocks since. Every few minutes all nodes write a snapshot at the same height, and each
// keeps the newest that is proven, with the batches that follow it (writer.go, folder.go). A header's digest of the book
// can be forged, so the proof is the word of f+1 validators: they vote in their lanes, and the ledger records what they
// agree on. An empty book, at genesis or after a reset, needs nobody's word, since its ledger shows that it is empty.
//
// So whoever has a book can prove it alone, whether or not trading goes on, and a donor writes nothing for an asker.
// The asker takes the snapshot from any peers or from its own disk, and the cuts from its own chain (seeker.go, steps.go).
// It then pulls the batches as any book that trails does, and each match must give its block's header.
//
// If no book can be had, validators consent to a reset, which drops every resting order (despair.go).
//
// The files named protocol3_* are only for a network in which protocol 4 has not begun.
package booksync

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/halyard-exchange/halyard/internal/catchup/peering"
	"github.com/halyard-exchange/halyard/internal/catchup/reset"
	"github.com/halyard-exchange/halyard/internal/catchup/transfer"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// Config connects a Service.
type Config struct {
	peering.Node
	Snapshots *Folder
	Past      Past
	// Txs gives the transactions of a block of this node's own chain.
	Txs        func(unit.Height) ([][]byte, error)
	KeepBlocks uint64 // how many blocks this node keeps, or 0 for all

	// Upstreams is how many peers an observer has. It is 0 for a validator, which needs the rest.
	Upstreams int
	Vote      func(block.Snapshot) // puts a vote in this validator's lane
	Abstain   func(bool)           // stops this validator witnessing, or lets it go on
	// NobodyHas reports whether every validator has lately said that its book and its disk end before a block.
	NobodyHas func(unit.Height) bool
}

// Service is both sides of recovery: it seeks a book, and it helps those who do.
type Service struct {
	*reset.Consents // nil in an observer

	cfg        Config
	shelf      *transfer.Shelf
	seeker     *seeker
	steps      *stepSource
	signatures *signatures
	copies     *copyDonor

	mu    sync.Mutex
	asked map[unit.Validator]time.Time // when each last wanted a book
}

// New registers its messages with the meshes, which must not have started.
func New(cfg Config) *Service {
	s := &Service{
		cfg: cfg, shelf: transfer.NewShelf(cfg.Node, mesh.KindChunk), steps: newStepSource(cfg), signatures: newSignatures(cfg),
		asked: map[unit.Validator]time.Time{},
	}
	cfg.Snapshots.serveOn(s.shelf)
	s.seeker = newSeeker(cfg, s.steps, s.signatures)
	cfg.Orders.Handle(mesh.KindChunk, mesh.Decoded(s.seeker.fetcher.OnChunk))
	cfg.Orders.Handle(mesh.KindSteps, mesh.Decoded(s.steps.onSteps))
	if cfg.isObserver() {
		cfg.Control.Handle(mesh.KindOffer, mesh.Decoded(s.onUpstreamsOffer))
		return s
	}
	s.Consents = reset.New(cfg.Node)
	cfg.Control.Handle(mesh.KindWant, mesh.Decoded(s.onWant))
	cfg.Control.Handle(mesh.KindOffer, mesh.Decoded(s.seeker.fetcher.OnOffer))
	cfg.Control.Handle(mesh.KindGet, mesh.Decoded(s.shelf.OnGet))
	cfg.Control.Handle(mesh.KindGetSteps, mesh.Decoded(s.steps.onGetSteps))
	cfg.Control.Handle(mesh.KindBookless, mesh.Decoded(s.OnBookless))
	s.signatures.listen()
	s.seeker.copies.listen()
	s.copies = newCopyDonor(cfg, s.steps)
	return s
}

func (c Config) isObserver() bool { return c.Upstreams > 0 }

// Run works until ctx ends. syncing reports whether the ledger may be well behind the chain.
func (s *Service) Run(ctx context.Context, syncing func() bool) error {
	defer s.shelf.Stock()
	group, ctx := errgroup.WithContext(ctx)
	w := &writer{Config: s.cfg, signatures: s.signatures, areManyAsking: s.areManyAsking}
	group.Go(func() error { return w.run(ctx, syncing) })
	group.Go(func() error { return w.keepEmptyBooks(ctx) })
	group.Go(func() error { return s.seeker.run(ctx, syncing) })
	if !s.cfg.isObserver() {
		group.Go(func() error { return (&consenter{seeker: s.seeker, resets: s.Consents}).run(ctx, syncing) })
		group.Go(func() error { return w.abstainWhileStale(ctx) })
		group.Go(func() error { return s.copies.run(ctx) })
	}
	return group.Wait()
}

// Fetched is how many chunks of a book have come, of how many. Both are 0 unless one is coming.
func (s *Service) Fetched() (done, total uint32) { return s.seeker.fetcher.Fetched() }

// offer lists this node's snapshot even if it has no book, since another may have the batches that it lacks.
func (c Config) offer() *transfer.Offer {
	at := c.Replica.Position.Load()
	o := &transfer.Offer{HasBook: at.HasBook || at.Restoring}
	if own := c.ownSnapshot(); own != nil {
		o.Listings = []transfer.Listing{own.listing()}
	}
	return o
}

// offerFor is offer, with any older snapshot that the asker is using.
func (s *Service) offerFor(w *transfer.Want) *transfer.Offer {
	o := s.cfg.offer()
	used := s.cfg.Snapshots.noteUse(w.Using)
	if len(o.Listings) > 0 {
		older := slices.DeleteFunc(used, func(l transfer.Listing) bool { return l.Height >= o.Listings[0].Height })
		o.Listings = append(older[:min(len(older), transfer.MaxOffered-1)], o.Listings[0])
	}
	return o
}

func (s *Service) onWant(from unit.Validator, w *transfer.Want) {
	s.mu.Lock()
	s.asked[from] = time.Now()
	s.mu.Unlock()
	// These go first, so that the asker never takes this validator's book for one that it cannot have.
	s.copies.onWant(from, w)
	s.signatures.onWant(from, w)
	s.cfg.Control.Send(int(from), mesh.KindOffer, s.offerFor(w).Append(nil))
}

// areManyAsking reports whether f+1 validators want a book.
func (s *Service) areManyAsking() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	var power int64
	for v, at := range s.asked {
		if time.Since(at) < 2*transfer.OfferLife {
			power += s.cfg.Sitting().PowerOf(v)
		}
	}
	return power >= s.cfg.Sitting().OneHonest()
}

// Answer answers an observer's message of mesh.KindWant, mesh.KindGet or mesh.KindGetSteps.
// It returns nil if this node cannot. An observer should then ask its own upstream.
func (s *Service) Answer(kind mesh.Kind, request []byte) []byte {
	switch kind {
	case mesh.KindWant:
		w, err := wire.DecodeMessage[transfer.Want](request)
		if err != nil {
			return nil
		}
		offer := s.offerFor(w)
		isRecorded := len(offer.Listings) > 0 && !s.cfg.needsSigners(s.cfg.Head.Load().Height) // An observer gathers no signatures.
		if isRecorded || !s.cfg.isObserver() {
			return (&upstreamsOffer{s.signatures.forObserver(w), *offer}).Append(nil)
		}
	case mesh.KindGet:
		if g, err := wire.DecodeMessage[transfer.Get](request); err == nil {
			return s.shelf.Chunk(g)
		}
	case mesh.KindGetSteps:
		if g, err := wire.DecodeMessage[getSteps](request); err == nil {
			return s.steps.answer(g).Append(nil)
		}
	}
	return nil
}

func (s *Service) onUpstreamsOffer(from unit.Validator, o *upstreamsOffer) {
	s.signatures.onCertificates(from, &o.certificates)
	s.seeker.fetcher.OnOffer(from, &o.Offer)
}
