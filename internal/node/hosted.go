package node

import (
	"context"
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/consensus/engine"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/internal/orders/gossip"
	"github.com/halyard-exchange/halyard/internal/orders/replica"
	"github.com/halyard-exchange/halyard/internal/orders/voter"
	"github.com/halyard-exchange/halyard/internal/orders/witness"
	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/internal/store/manifest"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Hosted is a validator with no sockets, API, price feed or consensus engine.
// Its host, the simulator, plays those parts. All else is wired as Run wires it.
type Hosted struct {
	App     engine.App
	Monitor engine.Monitor
	Absent  func(validator int) bool
	Backs   func(ctx context.Context, txs [][]byte) bool
	// These are as in engine.Config.
	Fair     func(ctx context.Context, offer engine.Offer) bool
	Waiver   func(height uint64) int64
	Saves    func(ctx context.Context, txs [][]byte) bool
	Untimely func(txs [][]byte) bool

	Archive *archive.Archive
	Saver   *archive.Saver
	Gossip  *gossip.Gossip
	Replica *replica.Replica
	Voter   *voter.Voter

	node *node
}

// Host assembles validator self on these networks and this disk.
func Host(cfg Config, self unit.Validator, control, annex, orders mesh.Network, disk vfs.FS) (*Hosted, error) {
	n := &node{Config: cfg, self: self, started: time.Now(), control: control, annex: annex, orders: orders, disk: disk, hosted: true, running: watch.New[*served](nil)}
	n.manifest = new(manifest.Manifest)
	var err error
	if n.seats, err = n.openSeats(); err != nil {
		return nil, err
	}
	if err := n.assemble(); err != nil {
		n.close()
		return nil, err
	}
	return &Hosted{
		App: n.newApp(), Monitor: monitor{n}, Absent: monitor{n}.absent, Backs: n.backs, Saves: n.witness.AwaitSaved, Untimely: n.isUntimely,
		Fair: n.isFair, Waiver: n.witness.Waiver,
		Archive: n.archive, Saver: n.saver, Gossip: n.gossip, Replica: n.replica, Voter: n.voter, node: n,
	}, nil
}

// Run works until ctx ends, which is no error, or a part fails.
func (h *Hosted) Run(ctx context.Context, turns witness.Turns) error {
	group, running := errgroup.WithContext(ctx)
	h.node.startParts(running, group, turns, func() bool { return false })
	if err := group.Wait(); ctx.Err() == nil || !errors.Is(err, ctx.Err()) {
		return err
	}
	return nil
}

// Close releases the disk, once Run and all calls of App have returned.
func (h *Hosted) Close() { h.node.close() }
