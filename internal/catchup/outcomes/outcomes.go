// Package outcomes gets from peers the statements of committed blocks that this
// validator's book has not followed, so that its traders hear what became of
// their orders whatever the book is doing.
//
// A block's header commits to its statements, so any one peer will do as a donor,
// and liars cost only time. Nothing else is taken from a peer.
//
// Requests and refusals are a few bytes on the control mesh. Statements are
// megabytes, and have a connection of their own: gossip's may be the very thing
// that is cut, and on any other they would hold up a block.
package outcomes

import (
	"context"
	"log/slog"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// Config connects a Service.
type Config struct {
	Self           unit.Validator
	Validators     int
	Seats          func() int // optional: how many of Validators are in use so far
	Pace           int        // see genesis.Rules.Pace; 0 means 1
	Control, Annex mesh.Network
	Archive        *archive.Archive
	// BookLag is how long a committed block has been waiting for this validator's book.
	BookLag func() time.Duration
	// BookAdvances, if set, reports whether that book is being read from the disk, or has just followed a block.
	BookAdvances func() bool
	// PeerBook is the height that a peer claims for its book.
	PeerBook func(unit.Validator) unit.Height
	// Fetched, if set, is given the time and the checked statements of each block whose statements came from a peer.
	Fetched func(unit.Time, []block.Statement)
	Logger  *slog.Logger
}

// blocks is how many blocks stand for so many of the usual interval.
func (c *Config) blocks(usual unit.Height) unit.Height { return usual * unit.Height(max(c.Pace, 1)) }

// Service is both sides: it fetches statements, and serves those who do.
type Service struct {
	fetcher *fetcher
	donor   *donor
}

// New registers its messages with the meshes, which must not have started.
func New(cfg Config) *Service {
	s := &Service{newFetcher(cfg), newDonor(cfg)}
	on(cfg.Control, mesh.KindAskStatements, func(from int, h unit.Height, _ []byte) { s.donor.onAsk(from, h) })
	on(cfg.Control, mesh.KindNoStatements, func(from int, h unit.Height, _ []byte) { s.fetcher.onRefusal(from, h) })
	on(cfg.Annex, mesh.KindStatements, s.fetcher.onStatements)
	return s
}

// Run works until ctx ends. syncing reports whether the ledger may be well behind the chain.
func (s *Service) Run(ctx context.Context, syncing func() bool) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return s.donor.run(ctx) })
	group.Go(func() error { return s.fetcher.run(ctx, syncing) })
	return group.Wait()
}

// on names a handler. Every message begins with a height, and only statements have more.
func on(m mesh.Network, kind mesh.Kind, handle func(from int, h unit.Height, msg []byte)) {
	m.Handle(kind, func(from int, msg []byte) {
		r := wire.NewReader(msg)
		if h := wire.Uint[unit.Height](r); r.Err() == nil {
			handle(from, h, msg)
		}
	})
}
