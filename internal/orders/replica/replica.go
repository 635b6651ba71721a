// Package replica keeps this validator's copy of the book in step with the
// committed blocks.
//
// The book needs gossip and the ledger does not, so the book may trail. It
// therefore keeps its own ledger state, at its own height. It repeats the match
// of every committed block and must arrive at the same header, so a book that
// drifts is found in the very block where it does. For a recent block the same body and
// outcomes are enough, since the voter has worked out the ledger that they give.
//
// A validator's book moves only to heights that it could reach again from its own disk; see disk.go.
// So after a restart it is a book that trails, at the height of its last checkpoint.
//
// A replica may have no book: if its disk has none, or once it trails further than
// its peers keep gossip. It then waits to Adopt a snapshot, or for a reset.
package replica

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/internal/orders/gossip"
	"github.com/halyard-exchange/halyard/internal/orders/mirror"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Lanes is where the gossip below a cut comes from; see package gossip.
type Lanes interface {
	Watcher
	Read(ctx context.Context, from, to block.Cut, source unit.Validator) (gossip.Span, error)
	Followed(height unit.Height, cut block.Cut)
	Rebuilding(height unit.Height, cut block.Cut, since []lane.Step)
	Forgotten(height unit.Height, blank bool) bool
}

// Config connects a Replica.
type Config struct {
	Lanes Lanes
	// Publish receives what each followed block did to the book, in order. For an empty block or a reset, only Depth may be set.
	Publish func(unit.Height, *match.Result)
	Disk    *Disk             // nil if the book is not to outlive the process
	Known   *signature.Memory // or nil; see match.Input
	Logger  *slog.Logger
}

// Position is how far the book has come.
type Position struct {
	HasBook bool
	// Restoring says that there is no book yet, but one is being read from this validator's own disk.
	Restoring bool
	Height    unit.Height
	Book      block.BookSummary
	// Unreplayed is how many blocks a book that was read from the disk has yet to follow, of those committed by then.
	Unreplayed unit.Height
	// Next is the ledger after the block that is being tried at Height+1, if any,
	// unless a checkpoint of it is awaited: taking that would undo whatever built on it.
	Next *ledger.State
}

// Expects reports whether the block being tried has that height, and leaves the ledger with that root.
func (p Position) Expects(height unit.Height, root unit.Hash) bool {
	return p.Next != nil && p.Height+1 == height && p.Next.Root() == root
}

// At reports whether there is a book, and it has followed exactly that height.
func (p Position) At(height unit.Height) bool { return p.HasBook && p.Height == height }

// Replica is safe for concurrent use.
type Replica struct {
	Position *watch.Value[Position]
	Mirrors  *mirror.Set

	cfg        Config
	backlog    *backlog
	adoptedAt  atomic.Uint64             // see AdoptedAt
	movedAt    atomic.Pointer[time.Time] // when the book last reached a height, or nil
	orderTakes atomic.Int64              // the time.Duration that it took to read each order of the last large book, or 0
	saving     saving
	ahead      readAhead
	spent      timesheet
	matching   busyGauge
	matched    tally

	mu       sync.RWMutex
	matcher  *match.Matcher // nil with no book
	state    *ledger.State  // the ledger at the book's height
	trials   []trial        // uncommitted: of the next block, and perhaps the one after
	captures []capture
}

// New starts from the ledger at that height. There is a book at once only if the
// ledger shows that it is empty. One that is on the disk is read by Follow.
func New(cfg Config, height unit.Height, state *ledger.State) *Replica {
	r := &Replica{Position: watch.New(Position{Height: height}), cfg: cfg, backlog: newBacklog(height, state)}
	r.Mirrors = mirror.NewSet(r.readCommitted)
	r.findSavedBook(height, state)
	if StartsEmpty(state) {
		r.startEmpty(height, state)
	}
	return r
}

// StartsEmpty reports whether no cut has been committed since genesis or since
// the last reset, so that the book needs no recovering.
func StartsEmpty(state *ledger.State) bool {
	return state.Time() == unit.TimeOf(state.Genesis().Time) || state.FollowsReset()
}

// ErrMoved says that the book is not at the parent of the block to match.
var ErrMoved = errors.New("the book is elsewhere")

// Try matches a block without committing it. Its parent, named by the ledger's
// root, is the committed book or the block being tried on top of that. If the
// block is then committed, or tried again, that costs nothing more.
func (r *Replica) Try(parent unit.Hash, in match.Input) (*match.Result, error) {
	in.Shadowed, in.Known = true, r.cfg.Known // A block is tried in order to vote for it.
	r.mu.Lock()
	defer r.mu.Unlock()
	switch at := r.Position.Load(); {
	case at.At(in.Height-1) && r.state.Root() == parent:
		if r.isTrying(0, in) && r.trials[0].isPartial {
			return nil, ErrMoved // The block has committed, and the book is about to follow it.
		} else if r.isTrying(0, in) {
			return r.trials[0].Result, nil
		}
		if err := r.state.Charters().CheckProtocol(in.Height); err != nil {
			return nil, err
		}
		r.trials = []trial{r.try(r.matcher.Run, r.state, in)}
	case at.Expects(in.Height-1, parent):
		if r.isTrying(1, in) {
			return r.trials[1].Result, nil
		}
		if err := at.Next.Charters().CheckProtocol(in.Height); err != nil {
			return nil, err // or this witness would sign a match by the old rules
		}
		r.trials = []trial{r.trials[0], r.try(r.matcher.Stack, at.Next, in)}
	default:
		return nil, ErrMoved
	}
	r.announce(r.Position.Load().Height)
	return r.trials[len(r.trials)-1].Result, nil
}

// isTrying reports whether that trial is the match of in. After one parent, a
// time and a cut fix all the rest.
func (r *Replica) isTrying(trial int, in match.Input) bool {
	return trial < len(r.trials) && r.trials[trial].State.Time() == in.Time && slices.Equal(r.trials[trial].State.Cut(), in.Cut)
}

// announce publishes the position of a book that is at that height.
func (r *Replica) announce(height unit.Height) {
	at := Position{HasBook: true, Height: height, Book: r.matcher.Summary()}
	if !r.saving.readAt.IsZero() {
		at.Unreplayed = r.saving.replaysTo - min(height, r.saving.replaysTo)
	}
	if len(r.trials) > 0 && !r.captureAwaits(height+1) {
		at.Next = r.trials[0].State
	}
	r.Position.Store(at)
}

var errNoBook = refusal.Errorf(refusal.CatchingUp, "this validator is recovering its book; ask another")

// errLapsed refuses an answer that would show an order which has expired in an empty block. To leave the order out
// would not do: the streams tell of its end only with the next match, and a copy that began from that answer would be wrong.
var errLapsed = refusal.Errorf(refusal.CatchingUp, "an order has expired or its market has been settled in an empty block, and the next block that is not empty will end it; ask again")

// Depth is the best levels of a market's committed book, and its height.
func (r *Replica) Depth(market unit.Market, levels int) (bids, asks []block.Level, height unit.Height, err error) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	if r.matcher == nil {
		return nil, nil, 0, errNoBook
	}
	if r.matcher.DepthHasLapsed(market) {
		return nil, nil, 0, errLapsed
	}
	bids, asks = r.matcher.Depth(market, levels)
	if len(bids)+len(asks) > 0 && r.settledInEmptyBlocks()(market) {
		return nil, nil, 0, errLapsed
	}
	return bids, asks, r.Position.Load().Height, nil
}

// settledInEmptyBlocks tells the markets whose orders can never fill, though no match has ended them yet. Its caller holds the lock.
func (r *Replica) settledInEmptyBlocks() func(unit.Market) bool {
	matched, now := r.state.Terms().Markets, r.state.AsOf(r.Position.Load().Height).Terms().Markets
	return func(m unit.Market) bool {
		return int(m) < len(matched) && now[m].IsSettled() && !matched[m].IsSettled()
	}
}

// readCommitted is a mirror.Reader.
func (r *Replica) readCommitted(read func(*match.Matcher, unit.Height)) error {
	r.mu.RLock()
	defer r.mu.RUnlock()
	if r.matcher == nil {
		return errNoBook
	}
	read(r.matcher, r.Position.Load().Height)
	return nil
}

// OwesOutcome reports whether an order of the account has expired in an empty block, which cannot give it an outcome.
func (r *Replica) OwesOutcome(account unit.Address) bool {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.matcher != nil && r.matcher.AccountHasLapsed(account)
}

// HasForgotten reports whether the committed book is sure to pass over a request with that ID.
func (r *Replica) HasForgotten(account unit.Address, id unit.ID) bool {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.matcher != nil && r.matcher.HasForgotten(account, id)
}

// OpenOrders is an account's orders in the committed book that can still fill, and its height.
func (r *Replica) OpenOrders(account unit.Address) ([]match.OpenOrder, unit.Height, error) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	if r.matcher == nil {
		return nil, 0, errNoBook
	}
	orders := r.matcher.OpenOrders(account)
	isSettled := r.settledInEmptyBlocks()
	if slices.ContainsFunc(orders, func(o match.OpenOrder) bool { return r.matcher.HasLapsed(o) || isSettled(o.Order.Market) }) {
		return nil, 0, errLapsed
	}
	return orders, r.Position.Load().Height, nil
}

// UnfinishedOrders is OpenOrders with the dead ones that have yet to get their outcomes.
func (r *Replica) UnfinishedOrders(account unit.Address) ([]match.OpenOrder, unit.Height, error) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	if r.matcher == nil {
		return nil, 0, errNoBook
	}
	orders := r.matcher.UnfinishedOrders(account)
	isSettled := r.settledInEmptyBlocks()
	for i := range orders {
		orders[i].Dead = orders[i].Dead || r.matcher.HasLapsed(orders[i]) || isSettled(orders[i].Order.Market)
	}
	return orders, r.Position.Load().Height, nil
}
