package witness

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/core/budget"
	"github.com/halyard-exchange/halyard/internal/core/floor"
	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/internal/orders/gossip"
	"github.com/halyard-exchange/halyard/internal/orders/replica"
	"github.com/halyard-exchange/halyard/internal/orders/voter"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Lanes chooses, reads and judges cuts; see package gossip.
type Lanes interface {
	floor.View
	LevelLanes
	BaseOf(from block.Cut, credits lane.Credits, owed lane.Owed) lane.Base
	Choose(from block.Cut, credits lane.Credits, room lane.Work) block.Cut
	CutWork(budget.Budget) lane.Work
	OnlySpread(from block.Cut, credits lane.Credits) lane.Credits
	OnlyEntering(from block.Cut, credits lane.Credits) lane.Credits
	OnlyHeld(from block.Cut, credits lane.Credits, voters []bool, longest time.Duration) lane.Credits
	Read(ctx context.Context, from, to block.Cut, source unit.Validator) (gossip.Span, error)
	GiveWay() (resume func())
	Hurry() (relax func())
	Behind() bool
	CheckCredit(from, to block.Cut, credits lane.Credits, claimed block.Cut) error
	Save(height unit.Height, from, to block.Cut) (wait func() error)
	Spread(from, to block.Cut)
}

// Turns knows whose turn it is to propose; see package engine.
type Turns interface {
	MayPropose(validator int, height uint64) bool
	OpensNext(validator int, height uint64) bool
	Opens(validator int, height uint64) bool
	Round() (height uint64, round int32)
}

// An Outlook says how the turns have been going, for the sake of one height's cut.
type Outlook struct {
	// FailedRounds counts the height's rounds so far, but for those whose proposers were down or declined.
	FailedRounds int
	// Unexplained is FailedRounds without those of proposers that have been caught lying, or whose clocks are far ahead.
	Unexplained int
	// MayBeUnderAttack says that turns have just been wasted, and that liars may be all that is wrong.
	MayBeUnderAttack bool
	// FollowsOpener says that this is round 1, and that no turn before the opener's was wasted.
	FollowsOpener bool
	// MustBeCareful says that this validator's cut must read only what the witnesses have already. Liars could
	// otherwise spoil one honest cut after another, with batches that they give to its proposer alone.
	MustBeCareful bool
	// Voters says of each validator whether it has prevoted for blocks lately, and has not been caught lying. It is nil if that is not known.
	Voters []bool
	// Proposers lists them by round. It is nil until the height is open.
	Proposers []int
}

// Config connects a Service.
type Config struct {
	Genesis *genesis.Genesis
	Self    unit.Validator
	Control mesh.Network
	Lanes   Lanes
	Head    *watch.Value[voter.Head]
	Replica *replica.Replica
	// Outlook must not block.
	Outlook func(unit.Height) Outlook
	// SaveOutcomes returns once what a block would do is on disk, apart from the book; see package archive.
	SaveOutcomes func(*match.Result) error
	// Rehearse is given each block that this validator has witnessed; see package voter.
	Rehearse  func(proposer unit.Validator, parent *ledger.State, witnessed *ledger.Result)
	Previewer Previewer
	Logger    *slog.Logger
}

// Service is one validator's part in witnessing cuts, its own and others'.
type Service struct {
	Config
	desks   []*desk                 // by proposer
	serving atomic.Pointer[serving] // set by Serve
	timing  timing
	restart restart
	savings chan saving
	ownCuts ownCuts

	firstHeight atomic.Uint64 // of the head when Serve began

	noting    sync.Mutex // held to change witnessed
	witnessed *watch.Value[witnessedHeaders]
	words     words
	previews  previews

	savingOutcomes sync.Mutex // Two desks get one block at once if a cut is adopted, and it is written only once.

	proposing sync.Mutex // held by Prepare and Propose
	early     *early
}

// New registers its messages with the mesh, which must not have started.
func New(cfg Config) *Service {
	s := &Service{Config: cfg, witnessed: watch.New(witnessedHeaders{}), savings: make(chan saving)}
	s.restart.begin(unit.TimeOf(time.Now()))
	for v := range genesis.MaxValidators { // A decree may add seats.
		s.desks = append(s.desks, newDesk(s, unit.Validator(v)))
	}
	s.Control.Handle(mesh.KindRequest, mesh.Decoded(func(from unit.Validator, q *Request) {
		s.desks[from].ask(q, func(*match.Result, error) {}) // The answer is a prevote, or none.
	}))
	s.Control.Handle(mesh.KindTrailing, mesh.Decoded(s.onTrailing))
	s.Control.Handle(mesh.KindWord, mesh.Decoded(s.onWord))
	s.Control.Handle(mesh.KindAskBody, mesh.Decoded(s.onAskBody))
	s.Control.Handle(mesh.KindBody, mesh.Decoded(s.onBody))
	return s
}

type serving struct {
	ctx   context.Context
	turns Turns
}

// Serve works for each round's proposer until ctx ends.
func (s *Service) Serve(ctx context.Context, turns Turns) error {
	group, ctx := errgroup.WithContext(ctx)
	s.firstHeight.Store(uint64(s.Head.Load().Height))
	s.serving.Store(&serving{ctx, turns})
	group.Go(func() error { return s.followHead(ctx) })
	group.Go(func() error { return s.serveSavings(ctx, group) })
	group.Go(func() error { return s.openDesks(ctx, group, turns) })
	return group.Wait()
}

// followHead reviews each block until ctx ends.
func (s *Service) followHead(ctx context.Context) error {
	var last voter.Head
	for {
		head, err := s.Head.Await(ctx, func(h voter.Head) bool { return h.Height > last.Height })
		if err != nil {
			return err
		}
		last = head
		if head.Idle == 0 {
			s.timing.committed(head.State.Time(), time.Now())
		}
		s.ownCuts.review(head.Height, head.State.Time(), time.Now())
		s.previews.review(head.Height, head.State.Root())
	}
}

// openDesks serves the desk of each seat, from when the ledger has it.
func (s *Service) openDesks(ctx context.Context, group *errgroup.Group, turns Turns) error {
	for open := 0; ; {
		seats := s.seatedDesks()
		for _, d := range seats[open:] {
			group.Go(func() error { return d.serve(ctx, turns) })
		}
		open = len(seats)
		if _, err := s.Head.Await(ctx, func(voter.Head) bool { return len(s.seatedDesks()) > open }); err != nil {
			return err
		}
	}
}

func (s *Service) seatedDesks() []*desk {
	return s.desks[:len(s.Head.Load().State.Charters().Newest().Validators)]
}

// CouldWitness reports whether this validator could begin at once on a cut that was taken now.
func (s *Service) CouldWitness() bool {
	head, now := s.Head.Load(), unit.TimeOf(time.Now())
	isDue := now >= head.Earliest() && !s.restartForbids(head, now)
	bookIsCurrent := s.Replica.Position.Load().HasBook && s.Replica.Lag() == 0
	return isDue && bookIsCurrent && !s.Lanes.Behind()
}

// parentOf waits until the book is ready to match a block, and returns what
// that would follow: the committed head, or the block being tried on top of it.
func (s *Service) parentOf(ctx context.Context, next slot) (voter.Head, bool) {
	height := next.Height - 1
	at, _ := s.Replica.Position.Await(ctx, func(p replica.Position) bool {
		return !p.HasBook || p.Height >= height || p.Expects(height, next.Parent)
	})
	if at.Expects(height, next.Parent) {
		return voter.Head{Height: height, State: at.Next}, true
	}
	head := s.Head.Load()
	return head, at.At(height) && slotAfter(head) == next
}
