package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/halyard-exchange/halyard/internal/consensus/engine"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/internal/orders/voter"
	"github.com/halyard-exchange/halyard/internal/store/seating"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// This file finds out who the validators are, for a node whose disk may not know; see package seating.

const (
	// seatsFile is in the archive's folder, so that a copy of an archive brings the proof of its own signers.
	// A validator has another beside its keys, which outlives its data and is in its backup.
	seatsFile = seating.FileName
	// While it is in doubt a validator asks enquiriesAtOnce of its peers, every enquireEvery.
	enquireEvery    = 600 * time.Millisecond
	enquiriesAtOnce = 3
	// maxEnquiries bounds those that slow peers keep open.
	maxEnquiries = 64
)

func (c *Config) openSeats() (*seating.Record, error) {
	seats, err := seating.Open(c.data().Path(archiveDir, seatsFile), c.Genesis, c.Logger)
	if err != nil || c.Record == "" || c.Settings.IsObserver() {
		return seats, err
	}
	return seats, seats.Add(c.ownSeatsPath(), c.Logger)
}

func (c *Config) ownSeatsPath() string { return filepath.Join(filepath.Dir(c.Record), seatsFile) }

// findSeat sets n.seats and n.self. A newcomer waits here until its peers can prove that a decree has added it.
func (n *node) findSeat(ctx context.Context) (err error) {
	if n.seats, err = n.openSeats(); err != nil {
		return err
	}
	n.seats.Succeed(n.lastSeats)
	key := signature.KeyOf(n.Key)
	isSeated := func() (found bool) {
		n.self, found = n.seats.Charters().Newest().Validators.Find(key)
		return found
	}
	switch {
	case isSeated():
		return nil
	case !n.Settings.Newcomer:
		return fmt.Errorf("%w: this key is not a validator in genesis", config.ErrInvalid)
	}
	unseated := &node{Config: n.Config, seats: n.seats, running: n.running}
	defer unseated.close()
	if err := unseated.listenUnseated(); err != nil {
		return err
	}
	n.Logger.Info("asking the peers for the decree that seats this validator", "node_key", key)
	return n.enquireUntil(ctx, isSeated)
}

// awaitSeatsOf waits until the validators of a ledger's next blocks are proved. They are unless it has lost its seatsFile.
func (n *node) awaitSeatsOf(ctx context.Context, head voter.Head) error {
	areProved := func() bool { return n.seats.Knows(head.State.Charters(), head.Height+2) }
	if !areProved() {
		n.Logger.Warn("the ledger has changes of validators that nothing here proves: asking the peers, or copy another node's file",
			"file", n.data().Path(archiveDir, seatsFile))
		if err := n.enquireUntil(ctx, areProved); err != nil {
			return err
		}
	}
	// It may have jumped past the place of a handover that was given up. Its peers' word then ends this life, and the file.
	if n.seats.Doubt() != nil && n.seats.HasHandoverLackedBy(head.State.Charters(), head.Height) {
		n.Logger.Warn("a file has a change of validators that the ledger lacks: asking the peers whether it was given up. If it was, and they cannot show that, remove it",
			"file", n.ownSeatsPath())
		return n.enquire(ctx, func() bool { return true })
	}
	return n.seats.Cover(head.State.Charters(), head.Height)
}

func (n *node) enquireUntil(ctx context.Context, isDone func() bool) error {
	asking, stop := context.WithCancel(ctx)
	defer stop()
	err := n.enquire(asking, func() bool {
		if isDone() {
			stop()
		}
		return asking.Err() == nil
	})
	if errors.Is(err, context.Canceled) {
		return ctx.Err()
	}
	return err
}

// enquire asks peers for changes of seats whenever it is in doubt, until ctx ends or the disk fails.
func (n *node) enquire(ctx context.Context, isInDoubt func() bool) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxEnquiries)
	for ctx.Err() == nil {
		changed := n.seats.Changed()
		if isInDoubt() {
			n.reloadPeers()
			addresses := n.controlAddresses()
			rand.Shuffle(len(addresses), func(i, j int) { addresses[i], addresses[j] = addresses[j], addresses[i] })
			for _, address := range addresses[:min(len(addresses), enquiriesAtOnce)] {
				group.TryGo(func() error { return n.enquireAt(ctx, address) })
			}
		}
		select {
		case <-time.After(enquireEvery):
		case <-changed:
		case <-ctx.Done():
		}
	}
	return cmp.Or(group.Wait(), ctx.Err())
}

func (n *node) enquireAt(ctx context.Context, address string) error {
	if _, isBeingAsked := n.enquiries.LoadOrStore(address, true); isBeingAsked {
		return nil
	}
	defer n.enquiries.Delete(address)
	question, hear := n.seats.Question(), n.seats.Learn
	if len(n.seats.Charters().Seatings()) > 0 && rand.N(enquiriesAtOnce) == 0 { // A peer answers one question at a time.
		question, hear = seating.PresentQuestion(), n.hearPresent
	}
	answer, err := mesh.Enquire(ctx, n.meshIdentity("control"), address, question)
	if err != nil {
		n.Logger.Debug("asking a peer for changes of seats", "address", address, "err", err)
		return nil
	}
	if err = hear(answer); errors.Is(err, seating.ErrFalse) {
		n.Logger.Debug("a peer sent false changes of seats", "address", address, "err", err)
		return nil
	}
	return err
}

// hearPresent takes a peer's newest block, which may show that a change of seats was given up.
// A newcomer whose own seat was has no other way to hear of that, since no peer knows its key any more.
func (n *node) hearPresent(answer []byte) error {
	if running := n.running.Load(); running != nil {
		running.engine().Heed(seating.HeaderIn(answer))
	}
	return n.seats.Weigh(answer)
}

// noteSeats must come before the head moves past a block, so that no part sees a ledger whose seats are not known.
func (n *node) noteSeats(d engine.Decided, result *ledger.Result) error {
	before := n.voter.Head.Load().State
	after := before
	if result != nil {
		after = result.State
	}
	return n.seats.Applied(unit.Height(d.Height), d.Commit, before, after)
}

// sitting lists every known seat, with its present power.
func (n *node) sitting() genesis.Validators { return n.seats.Sitting(n.voter.Head.Load().Height) }

// These count blocks of the usual interval before a validator's retirement.
const (
	// From leavingBlocks it sends its traders' sessions elsewhere, and still takes their cancels.
	leavingBlocks = 24
	// From closingBlocks it takes nothing, so that all which it has taken commits while its lane is open.
	closingBlocks = 16
)

func (n *node) retiresWithin(usualBlocks unit.Height) bool {
	soon := n.voter.Head.Load().Height + n.Genesis.Rules.Blocks(usualBlocks)
	return n.seats.Charters().TermsAt(soon).Validators.IsRetired(n.self)
}

// checkLaneStaysOpen refuses the orders of a validator that has retired, or is about to.
func (n *node) checkLaneStaysOpen() error {
	if n.retiresWithin(closingBlocks) {
		return refusal.Errorf(refusal.CatchingUp, "this validator is retiring, and takes no more orders; send them to another")
	}
	return nil
}
