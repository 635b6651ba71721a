package node

import (
	"net/http"

	"connectrpc.com/connect"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/consensus/engine"
	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/internal/orders/gossip"
	"github.com/halyard-exchange/halyard/internal/orders/replica"
	"github.com/halyard-exchange/halyard/internal/orders/voter"
	"github.com/halyard-exchange/halyard/internal/orders/witness"
	"github.com/halyard-exchange/halyard/internal/serve/follow"
	"github.com/halyard-exchange/halyard/internal/store/archive"
)

// Taps let a test rig stand between the parts of a validator. Each is optional,
// and no setting of the halyard command leads to any.
type Taps struct {
	Control, Orders func(mesh.Network) mesh.Network
	Annex           func(mesh.Network) mesh.Network
	Consensus       engine.Tap
	Monitor         func(engine.Monitor) engine.Monitor
	Seal            lane.Sealer
	Lanes           func(witness.Lanes) witness.Lanes // as the witness round sees them
	App             func(engine.App, Parts) engine.App
	Follow          func(follow.Source) follow.Source // as its observers see it
	API             []connect.Interceptor
	Admin           func(http.Handler) http.Handler
	// Pardoned lists validators that never rest. It must be the same on every validator, for the life of the chain.
	Pardoned []int
}

// Parts is the state behind an App.
type Parts struct {
	Head    *watch.Value[voter.Head]
	Replica *replica.Replica
	Gossip  *gossip.Gossip
	Archive *archive.Archive
	// Turn is the one whose block this validator now awaits.
	Turn func() engine.Turn
}

func tapped[T any](tap func(T) T, part T) T {
	if tap == nil {
		return part
	}
	return tap(part)
}

func (n *node) tappedApp() engine.App {
	if n.Taps.App == nil {
		return n.newApp()
	}
	return n.Taps.App(n.newApp(), Parts{n.voter.Head, n.replica, n.gossip, n.archive, monitor{n}.turn})
}
