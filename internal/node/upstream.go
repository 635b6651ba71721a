package node

// This file serves the follow port, on which a validator or an observer is the upstream of observers.

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/internal/orders/admission"
	"github.com/halyard-exchange/halyard/internal/orders/gate"
	"github.com/halyard-exchange/halyard/internal/orders/replica"
	"github.com/halyard-exchange/halyard/internal/serve/api"
	"github.com/halyard-exchange/halyard/internal/serve/follow"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// rereadAdmission is how soon a change to who may follow takes effect. A restart would lose the book.
const rereadAdmission = 2 * time.Second

// followLimits keeps one machine from taking all the connections of the follow port before it has shown its key.
var followLimits = api.Limits{Connections: 256, RequestsPerSecond: 5000}

func (n *node) listenForObservers() error {
	if n.Settings.Listen.Follow == "" {
		return nil
	}
	port, err := n.bind("follow", n.Settings.Listen.Follow)
	if err != nil {
		return err
	}
	limits := followLimits
	limits.Exempt = n.Settings.API.Exempt
	n.followPort = api.NewDoor(limits).Listener(port)
	return nil
}

// serveObservers serves the follow port, if there is one.
func (n *node) serveObservers(
	ctx context.Context, group *errgroup.Group, source follow.Source, previews *watch.Value[*follow.Preview],
) {
	if n.followPort == nil {
		return
	}
	admission := watch.New(n.Settings.Follow.Admission())
	server := follow.NewServer(follow.ServerConfig{
		Genesis: n.Genesis, Key: n.Key, Admission: admission.Load, Source: source, Previews: previews,
		Archive: n.archive, Seats: n.seats, Cuts: n.saved.Cuts, Head: n.voter.Head, Heed: n.heed, WouldHeed: n.wouldHeed, Logger: n.Logger,
		BookHeight: func() unit.Height { return n.replica.Position.Load().Height },
		SoughtTo:   func() unit.Height { return n.backfill.Status().LookedTo },
	})
	n.followServer.Store(server)
	group.Go(func() error { return server.Serve(ctx, n.followPort) })
	if n.ReloadFollow != nil {
		group.Go(func() error { return n.followAdmission(ctx, admission) })
	}
}

// followAdmission keeps the old list for as long as the config file is invalid.
func (n *node) followAdmission(ctx context.Context, admission *watch.Value[follow.Admission]) error {
	for watch.Sleep(ctx, rereadAdmission) == nil {
		settings, err := n.ReloadFollow()
		old := admission.Load()
		if err != nil || settings.Strangers == old.Strangers && slices.Equal(settings.Admit, old.Keys) {
			continue
		}
		admission.Store(settings.Admission())
		n.Logger.Info("changed who may follow", "admitted", len(settings.Admit), "strangers", settings.Strangers)
	}
	return ctx.Err()
}

func (n *node) downstreams() int {
	if server := n.followServer.Load(); server != nil {
		return server.Downstreams()
	}
	return 0
}

// validatorSource is a validator as its observers see it.
type validatorSource struct {
	*served
	port *api.Port
}

func (s validatorSource) Batches(height unit.Height) ([]lane.Checked, error) {
	return s.gossip.BatchesOf(height)
}

func (s validatorSource) AnswerBook(ctx context.Context, kind mesh.Kind, request []byte) []byte {
	switch kind {
	case mesh.KindAskVouch:
		return s.vouching.Relay(ctx, request)
	}
	return s.recovery.Answer(kind, request)
}

func (s validatorSource) Admit(ctx context.Context, envelopes []gate.Arrival) []error {
	return s.port.AdmitForwarded(ctx, envelopes)
}

func (s validatorSource) Standings(ctx context.Context, envelopes []unit.Fingerprint, wait time.Duration) []admission.Standing {
	return s.port.Standings(ctx, envelopes, wait)
}

func (s validatorSource) Entries(ctx context.Context, envelopes []unit.Fingerprint, wait time.Duration) []admission.Standing {
	return s.port.Entries(ctx, envelopes, wait)
}

func (s validatorSource) Status() follow.Status {
	status := s.statusForObservers(s.KeepsUp())
	status.TakesNoOrders = s.IsLeaving()
	return status
}

func (n *node) statusForObservers(current bool) follow.Status {
	return follow.Status{Current: current, Height: n.voter.Head.Load().Height, Bulletins: n.census.Relay(time.Now())}
}

// leadObservers is serveObservers for a validator.
func (n *node) leadObservers(ctx context.Context, group *errgroup.Group, running *served, port *api.Port) {
	if n.followPort == nil {
		return
	}
	previews := watch.New[*follow.Preview](nil)
	group.Go(func() error { return n.previewTrials(ctx, previews) })
	n.serveObservers(ctx, group, tapped[follow.Source](n.Taps.Follow, validatorSource{running, port}), previews)
}

// previewTrials makes a preview of each block that the book has matched on top of the committed one.
func (n *node) previewTrials(ctx context.Context, previews *watch.Value[*follow.Preview]) error {
	var last *ledger.State
	for {
		tried := func(p replica.Position) bool { return p.Next != nil && p.Next != last }
		book, err := n.replica.Position.Await(ctx, tried)
		if err != nil {
			return err
		}
		last = book.Next
		head := n.voter.Head.Load()
		if head.Height != book.Height {
			continue // that block has committed already
		}
		if batches, err := n.gossip.BatchesBetween(head.State.Cut(), last.Cut()); err == nil {
			previews.Store(follow.NewPreview(book.Height+1, last.Time(), last.Cut(), batches))
		}
	}
}
