// Package booksync gets a book from peers for a node that has lost its own, and gives one to others.
//
// A validator with no book, or one far behind, keeps asking its peers. They write a
// checkpoint at the next of the heights that all of them agree to use, and
// vote for its Merkle root. A root that the ledger records is an honest one (recorded.go), and each chunk
// is checked against it on arrival, so liars cost only time. While nobody
// asks, nobody writes a checkpoint, and whoever asks often waits longer (transfer.Ration).
//
// If too few books are left for that, trading stops, and one of them gives a copy
// that proves itself (anchor.go). If none can, the validator signs that
// it has none and can get none. A quorum of those lets a proposer reset the
// book. A validator with a book signs only if trading has stopped, and
// nobody can take that book from it; see despair.go.
package booksync

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/halyard-exchange/halyard/internal/catchup/peering"
	"github.com/halyard-exchange/halyard/internal/catchup/reset"
	"github.com/halyard-exchange/halyard/internal/catchup/transfer"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Config connects a Service.
type Config struct {
	peering.Node

	// Only a Service needs these.
	Anchors *AnchorFolder
	Blocks  Blocks
	Vote    func(block.Snapshot) // puts a vote in this validator's lane
	Abstain func(bool)           // stops this validator witnessing, or lets it go on

	SavedSteps SavedSteps // may be nil

	// KeepAfter, if set, is archive.Archive.KeepAfter.
	KeepAfter  func(unit.Height)
	KeepBlocks uint64 // how many blocks this validator keeps, or 0 for all
}

// Service is both sides of recovery: it seeks a book, and it helps those who do.
type Service struct {
	*reset.Consents
	ballot   *ballot
	donor    *donor
	seeker   *seeker
	agent    *agent
	anchorer *anchorer
	copies   *copyDonor
}

// New registers recovery's messages with the meshes, which must not have started.
func New(cfg Config) *Service {
	resets := reset.New(cfg.Node)
	votes := &ballot{Config: cfg}
	cfg.Vote = votes.cast // for all other parts
	s := &Service{Consents: resets, ballot: votes, donor: newDonor(cfg), seeker: newSeeker(cfg, resets)}
	s.agent = newAgent(s.donor)
	s.seeker.agent = s.agent
	s.anchorer = newAnchorer(cfg)
	s.copies = newCopyDonor(cfg)
	s.seeker.copies = newCopySeeker(cfg)
	s.copies.rebuilding = s.seeker.copies.tryingOwn.Load
	cfg.Control.Handle(mesh.KindAnchor, mesh.Decoded(s.anchorer.signer.onAnchor))
	cfg.Control.Handle(mesh.KindCopyOffer, mesh.Decoded(s.seeker.copies.onCopyOffer))
	cfg.Control.Handle(mesh.KindCopyGet, mesh.Decoded(s.copies.OnGet))
	cfg.Orders.Handle(mesh.KindCopyChunk, mesh.Decoded(s.seeker.copies.onChunk))
	cfg.Control.Handle(mesh.KindObserverWant, mesh.Decoded(s.donor.onObserverWant))
	cfg.Control.Handle(mesh.KindAttestation, mesh.Decoded(s.agent.onAttestations))
	cfg.Control.Handle(mesh.KindWant, mesh.Decoded(s.onWant))
	cfg.Control.Handle(mesh.KindOffer, mesh.Decoded(s.seeker.OnOffer))
	cfg.Control.Handle(mesh.KindCertified, s.seeker.lone.onCertified)
	cfg.Control.Handle(mesh.KindGet, mesh.Decoded(s.donor.OnGet))
	cfg.Orders.Handle(mesh.KindChunk, mesh.Decoded(s.seeker.OnChunk))
	cfg.Control.Handle(mesh.KindBookless, mesh.Decoded(resets.OnBookless))
	return s
}

func (s *Service) onWant(from unit.Validator, w *transfer.Want) {
	s.copies.onWant(from) // first, so that the asker never takes this validator's book for one that it cannot have
	s.donor.onWant(from, w)
}

// Run works until ctx ends. syncing reports whether the ledger may be well behind the chain.
func (s *Service) Run(ctx context.Context, syncing func() bool) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return s.donor.run(ctx, syncing) })
	group.Go(func() error { return s.seeker.run(ctx, syncing) })
	holding := &holder{seeker: s.seeker, agent: s.agent, copies: s.copies}
	group.Go(func() error { return holding.run(ctx, syncing) })
	group.Go(func() error { return s.anchorer.run(ctx) })
	group.Go(func() error { return s.anchorer.adoptRecorded(ctx) })
	group.Go(func() error { return s.anchorer.signer.gather(ctx) })
	group.Go(func() error { return s.ballot.run(ctx) })
	group.Go(func() error { return s.anchorer.anchorEmptyBooks(ctx) })
	return group.Wait()
}

// Fetched is how many chunks of a book have come, of how many. Both are 0 unless one is coming.
func (s *Service) Fetched() (done, total uint32) {
	if done, total := s.seeker.copies.fetched(); total > 0 {
		return done, total
	}
	return s.seeker.Fetched()
}
