// Package witness runs the round that comes before a proposal.
//
// The proposer names a cut. Every validator whose book is current matches it
// and signs the header that results. A block needs one honest witness, so that
// below its cut priority held and every cancel was honoured. Voters can check
// neither from the block alone. They learn of that witness in one of two ways:
//
//   - While all is calm, the proposer does not wait for anyone. It proposes its own match, and each
//     validator prevotes once its own match agrees, or f+1 others have prevoted; see package engine.
//   - Otherwise it first gathers f+1 equal signatures, the block's certificate. That takes a
//     round trip, but it can try another cut if one fails, and nobody's vote waits for a match.
//
// A block also needs its batches on two honest disks; see saved.go and laggards.go.
//
// The proposer is simply one of its own witnesses. So one whose book trails
// runs the same round: it borrows a cut, and fetches the block from a witness.
//
// The round for a block begins while the block before is still being voted on,
// on the guess that it will commit. A header names its parent, so if the guess
// is wrong the block is worthless, and the round is run again. The cut is timed so
// that the block is ready just as its parent commits (timing.go).
//
// The judgements made here (clocks, whether a cut is level, whose turn it is)
// are local and may differ between honest validators. That can cost a round or
// an empty block. It cannot split a vote for good, since a vote on a certified
// block depends only on its date (dates.go) and on batches that can be fetched, and a failed round ends the calm.
package witness

import (
	"context"
	"crypto/ed25519"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/consensus/rota"
	"github.com/halyard-exchange/halyard/internal/core/budget"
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
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// Lanes chooses, reads and judges cuts; see package gossip.
type Lanes interface {
	Choose(from block.Cut, credits lane.Credits, room lane.Work) block.Cut
	CutWork(budget.Budget) lane.Work
	Fallback(from block.Cut, credits lane.Credits, room lane.Work) block.Cut
	OnlySpread(from block.Cut, credits lane.Credits) lane.Credits
	OnlyHeld(from block.Cut, credits lane.Credits, longest time.Duration) lane.Credits
	IsHeld(from, cut block.Cut) bool
	HoldsOnlyPart(from, part, whole block.Cut) bool
	NeedsLaggard(from block.Cut) bool
	Lags(v unit.Validator, from block.Cut) bool
	Read(ctx context.Context, from, to block.Cut, source unit.Validator) (gossip.Span, error)
	GiveWay() (resume func())
	Behind() bool
	LeftWaiting(cut block.Cut) time.Duration
	Judge(from, to block.Cut, credits lane.Credits) error
	Remind(proposer unit.Validator, from, to block.Cut, credits lane.Credits)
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

// An Outlook knows how the turns have been going. Its methods must not block.
type Outlook interface {
	// IsCalm reports whether no turn has failed lately, and a quorum is ready to witness.
	IsCalm() bool
	// Failed is how many turns have failed since the last block with a cut.
	Failed() int
	// MayBeUnderAttack reports whether turns have just been wasted, and liars may be all that is wrong.
	MayBeUnderAttack() bool
	// MustBeCareful reports whether this validator's cuts must be ones that liars cannot spoil.
	MustBeCareful() bool
	// IsLiar reports whether a validator has been caught in a lie.
	IsLiar(unit.Validator) bool
}

// Config connects a Service.
type Config struct {
	Genesis *genesis.Genesis
	Self    unit.Validator
	Key     ed25519.PrivateKey
	Control mesh.Network
	Lanes   Lanes
	Head    *watch.Value[voter.Head]
	Replica *replica.Replica
	Outlook Outlook
	// SaveOutcomes returns once what a block would do is on disk, apart from the book; see package archive.
	SaveOutcomes func(*match.Result) error
	// Rehearse is given each block that this validator signs; see package voter.
	Rehearse func(proposer unit.Validator, parent *ledger.State, witnessed *ledger.Result)
	Logger   *slog.Logger
}

// Service is one validator's part in witness rounds, its own and others'.
type Service struct {
	Config
	desks   []*desk                 // by proposer
	answers atomic.Pointer[answers] // set while this validator proposes
	serving atomic.Pointer[serving] // set by Serve
	handle  map[mesh.Kind]func(from int, msg []byte)
	matched [2]atomic.Pointer[takenUp] // see lastMatched
	timing  timing
	restart restart

	savings      chan saving
	firstVotedOn atomic.Pointer[sighting] // of the newest height's first proposal whose certificate did not show its batches to be safe

	laggardNeeded atomic.Pointer[time.Time] // when a block last needed one, or nil; see laggards.go
	lastCommit    atomic.Pointer[time.Time] // when Committing was last called, or nil

	signing       sync.Mutex                // held to change signedHeaders
	signedHeaders *watch.Value[[]unit.Hash] // newest first

	proposing sync.Mutex // held by Prepare and Propose
	early     *early

	// Only the round in progress uses these.
	lastRequest unit.Time
	lenders     lenders
}

// New registers the round's messages with the mesh, which must not have started.
func New(cfg Config) *Service {
	s := &Service{Config: cfg, handle: map[mesh.Kind]func(int, []byte){}, signedHeaders: watch.New[[]unit.Hash](nil)}
	s.savings = make(chan saving)
	s.restart.begin(unit.TimeOf(time.Now()))
	for v := range cfg.Genesis.Validators {
		s.desks = append(s.desks, newDesk(s, unit.Validator(v)))
	}
	on(s, mesh.KindBorrow, func(from unit.Validator, m *borrow) { s.desks[from].inbox.Store(m) })
	on(s, mesh.KindRequest, func(from unit.Validator, m *request) {
		s.desks[from].inbox.Store(&arrival{m, unit.TimeOf(time.Now())})
	})
	on(s, mesh.KindFetch, func(from unit.Validator, m *fetch) { s.desks[from].deliver(m.Header) })
	on(s, mesh.KindLoan, func(from unit.Validator, m *loan) { s.answered(from, m) })
	on(s, mesh.KindVerdict, func(from unit.Validator, m *verdict) { s.answered(from, m) })
	on(s, mesh.KindResult, func(from unit.Validator, m *result) { s.answered(from, m) })
	return s
}

type serving struct {
	ctx   context.Context
	turns Turns
}

// Serve works for each round's proposer until ctx ends.
func (s *Service) Serve(ctx context.Context, turns Turns) error {
	group, ctx := errgroup.WithContext(ctx)
	s.serving.Store(&serving{ctx, turns})
	group.Go(func() error { return s.timing.follow(ctx, s.Head) })
	group.Go(func() error { return s.serveSavings(ctx, group) })
	for _, d := range s.desks {
		group.Go(func() error { return d.serve(ctx, turns) })
	}
	return group.Wait()
}

// CouldWitness reports whether this validator could begin at once on a cut that was taken now.
func (s *Service) CouldWitness() bool {
	head, now := s.Head.Load(), unit.TimeOf(time.Now())
	isDue := now >= head.Earliest() && !s.restart.forbids(head.State, now)
	bookIsCurrent := s.Replica.Position.Load().HasBook && s.Replica.Lag() == 0
	return isDue && bookIsCurrent && !s.Lanes.Behind()
}

// on handles one kind of message, from a peer or from this validator itself.
func on[T any, P wire.Item[T]](s *Service, kind mesh.Kind, handle func(unit.Validator, *T)) {
	s.handle[kind] = mesh.Decoded[T, P](handle)
	s.Control.Handle(kind, s.handle[kind])
}

func (s *Service) send(to unit.Validator, kind mesh.Kind, msg []byte) {
	if to == s.Self {
		s.handle[kind](int(to), msg)
		return
	}
	s.Control.Send(int(to), kind, msg)
}

// takenUp is a request that a witness has agreed to match, and who made it.
type takenUp struct {
	request
	proposer unit.Validator
}

// lastMatched holds the last request that this validator took up as a witness for a
// slot, or one for another slot. Two heights can be under way at once.
func (s *Service) lastMatched(of slot) *atomic.Pointer[takenUp] { return &s.matched[of.Height%2] }

// maxShrink bounds how often empty blocks halve the size of the first cut.
const maxShrink = 4

const (
	// In a stall of at least longStall, every emptyBlocksPerRenewal-th block is given a cut that reads nothing.
	longStall             = 5 * time.Second
	emptyBlocksPerRenewal = maxShrink + 2
)

// IsDueForRenewal reports whether an honest proposer may follow head with a cut that reads nothing.
func IsDueForRenewal(head voter.Head) bool {
	stalled := time.Since(head.State.Time().Clock()) >= longStall
	return stalled && (head.Idle+1)%emptyBlocksPerRenewal == 0
}

// firstCut is the cut with which this validator begins its turn. It changes as turns fail, so that whatever made one
// cut fail does not make every later one fail.
func (s *Service) firstCut(head voter.Head) block.Cut {
	failed := s.Outlook.Failed()
	switch {
	case IsDueForRenewal(head) && !s.Outlook.MayBeUnderAttack():
		// A cut that reads nothing is always level, and its block gives the lanes new credit.
		// In an attack the empty blocks may all be liars', who could so make the first honest turn useless.
		return head.State.Cut()
	case failed > rota.LikelyLiars && failed%2 == 1:
		// The timeout may be ending each turn before its fallback is tried.
		return s.fallback(head)
	}
	return s.choose(head)
}

// choose is the cut that this validator would propose after head: one block's part of the
// budget, and half as much for each empty block in a row but the first. One is most often a
// faulty proposer's, and leaves a backlog that needs a large cut. More may mean that the
// backlog is too large to witness, and it must not feed itself.
func (s *Service) choose(head voter.Head) block.Cut {
	room := s.Lanes.CutWork(head.State.Budget()) >> min(max(head.Idle-1, 0), maxShrink)
	return s.Lanes.Choose(head.State.Cut(), s.credits(head), room)
}

// fallback is the cut that this validator tries when another has failed. It is not held to one block's part of the
// budget. After a partition, or on starved hosts, witnesses may have got a backlog in such different
// orders that no part of it is level for enough of them. Those orders never change, so waiting does not help.
func (s *Service) fallback(head voter.Head) block.Cut {
	return s.Lanes.Fallback(head.State.Cut(), s.credits(head), lane.MaxBlockWork)
}

// credits is how much of each lane this validator's cuts may read. For a careful cut that is only what the witnesses
// have already, or liars could spoil one honest cut after another with batches that they give to its proposer alone.
func (s *Service) credits(head voter.Head) lane.Credits {
	credits := head.State.Budget().Credits()
	if s.WaitsForLaggards() {
		credits = s.Lanes.OnlyHeld(head.State.Cut(), credits, lagLimit(head))
	}
	if s.Outlook.MustBeCareful() {
		return s.Lanes.OnlySpread(head.State.Cut(), credits)
	}
	return credits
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
