package hlapi

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"

	"github.com/halyard-exchange/halyard/internal/base/contain"
	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/internal/serve/api"
	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// maxWaitingActions bounds the actions whose requests wait for a block. Those
// that only cancel may fill twice that, and beyond it they are sent on and not awaited.
const maxWaitingActions = 1 << 17

var (
	errTooManyWaiting = refusal.Errorf(refusal.Overloaded, "too many requests wait for a block here; nothing was sent, so try again or try another validator")
	errAlreadyWaiting = refusal.Errorf(refusal.Replayed, "this very request already waits for a block")
)

// A ticket is a request that waits for a block.
type ticket struct {
	*envelope.Envelope
	after  unit.Height // no block up to this one can hold it
	done   chan struct{}
	reader *reader
	share  api.Share // of its sender's address
	// hasRival says that another ticket had one of its IDs when it was issued.
	hasRival bool

	// These belong to the lock of answers until the ticket is done or withdrawn.
	results []result // for each action
	blind   bool     // a block that might hold it could not be read
}

// answers reads each block's outcomes for all tickets at once.
type answers struct {
	archive *archive.Archive
	genesis *genesis.Genesis
	limit   int
	places  *api.Bound // for actions; it only keeps one address from taking all of the limit
	// Only an order's terms tell it from another with its ID, and only this validator's
	// book has those. All else, cancels above all, needs just the statements.
	orders, others *reader

	mu      sync.Mutex
	tickets map[unit.Address]map[unit.Fingerprint]*ticket
	claims  map[accountID]int // how many tickets have each ID
	waiting int               // actions
}

// An accountID is one of an account's IDs.
type accountID struct {
	account unit.Address
	id      unit.ID
}

// A reader goes through the blocks for its own tickets.
type reader struct {
	needsBook bool
	passed    *watch.Value[unit.Height] // the last block read
	wake      chan struct{}
}

func newReader(needsBook bool) *reader {
	return &reader{needsBook, watch.New[unit.Height](0), make(chan struct{}, 1)}
}

func newAnswers(a *archive.Archive, g *genesis.Genesis) *answers {
	return &answers{
		archive: a, genesis: g, limit: maxWaitingActions, places: api.NewBound(2 * maxWaitingActions),
		orders: newReader(true), others: newReader(false),
		tickets: map[unit.Address]map[unit.Fingerprint]*ticket{}, claims: map[accountID]int{},
	}
}

// issue must come before the envelope is published, so that its block cannot be
// missed. Different requests may share IDs, since an outcome names the envelope that it is of.
func (a *answers) issue(ctx context.Context, e *envelope.Envelope) (*ticket, error) {
	t := &ticket{Envelope: e, done: make(chan struct{}), reader: a.others, results: make([]result, len(e.Actions))}
	if slices.ContainsFunc(e.Actions, func(action envelope.Action) bool { return action.Kind == envelope.Place }) {
		t.reader = a.orders
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.waiting >= 2*a.limit || (a.waiting >= a.limit && !e.OnlyCancels()) {
		return nil, errTooManyWaiting
	}
	own := a.tickets[e.Account]
	if own[e.Fingerprint] != nil {
		return nil, errAlreadyWaiting
	}
	t.share = a.places.ShareOf(ctx)
	if !t.share.TryAcquire(int64(len(e.Actions))) {
		return nil, errTooManyWaiting
	}
	if own == nil {
		own = map[unit.Fingerprint]*ticket{}
		a.tickets[e.Account] = own
	}
	own[e.Fingerprint] = t
	for i := range e.Actions {
		id := accountID{e.Account, e.ID(i)}
		t.hasRival = t.hasRival || a.claims[id] > 0
		a.claims[id]++
	}
	signal(t.reader.wake)
	a.waiting += len(e.Actions)
	t.after = a.archive.Height()
	return t, nil
}

// withdraw ends the wait, if a block has not. The ticket is then the caller's to read.
func (a *answers) withdraw(t *ticket) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.remove(t)
}

func (a *answers) remove(t *ticket) {
	own := a.tickets[t.Account]
	if own[t.Fingerprint] != t {
		return
	}
	delete(own, t.Fingerprint)
	for i := range t.Actions {
		id := accountID{t.Account, t.ID(i)}
		a.claims[id]--
		if a.claims[id] == 0 {
			delete(a.claims, id)
		}
	}
	t.share.Release(int64(len(t.Actions)))
	if a.waiting -= len(t.Actions); len(own) == 0 {
		delete(a.tickets, t.Account)
	}
}

func (a *answers) run(ctx context.Context, r *reader, logger *slog.Logger) {
	for ctx.Err() == nil {
		height, wanted := a.next(r)
		if !wanted {
			select {
			case <-r.wake:
			case <-ctx.Done():
			}
			continue
		}
		err := contain.Panics(func() error { return a.read(ctx, r, height) })
		if errors.Is(err, archive.ErrClosed) {
			return
		}
		if errors.Is(err, contain.ErrPanicked) {
			logger.Error("reading a block for the requests that wait", "height", height, "err", err)
		}
		if err != nil {
			a.miss(r, height)
		}
		r.passed.Store(height)
	}
}

// next is the first block not yet read that could hold a ticket.
func (a *answers) next(r *reader) (height unit.Height, wanted bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, own := range a.tickets {
		for _, t := range own {
			if t.reader == r && (!wanted || t.after < height) {
				height, wanted = t.after, true
			}
		}
	}
	return max(height, r.passed.Load()) + 1, wanted
}

// load waits for what r needs of a block. There are terms only if it needs the book.
func (a *answers) load(ctx context.Context, r *reader, height unit.Height) (*archive.Record, *archive.Outcomes, []match.Terms, error) {
	await := a.archive.AwaitOutcomes
	if r.needsBook {
		await = a.archive.AwaitBook
	}
	if err := await(ctx, height); err != nil {
		return nil, nil, nil, err
	}
	record, err := a.archive.Block(height)
	if err != nil {
		return nil, nil, nil, err
	}
	if !r.needsBook {
		outcomes, err := a.archive.Outcomes(record)
		return record, outcomes, nil, err
	}
	book, err := a.archive.Book(record)
	if err != nil {
		return nil, nil, nil, err
	}
	return record, &book.Outcomes, book.Terms, nil
}

func (a *answers) read(ctx context.Context, r *reader, height unit.Height) error {
	record, outcomes, terms, err := a.load(ctx, r, height)
	if err != nil {
		return err
	}
	a.mu.Lock()
	accounts := slices.Collect(maps.Keys(a.tickets))
	a.mu.Unlock()
	for _, account := range accounts {
		if s := statementOf(outcomes, account); s != nil {
			a.settle(r, newNews(cmp.Or(a.archive.Terms(), a.genesis), record, s, terms))
		}
	}
	return nil
}

// statementOf is an account's statement in a block, or nil.
func statementOf(outcomes *archive.Outcomes, account unit.Address) *block.Statement {
	i, found := slices.BinarySearchFunc(outcomes.Statements, account, func(s block.Statement, account unit.Address) int {
		return bytes.Compare(s.Account[:], account[:])
	})
	if !found {
		return nil
	}
	return &outcomes.Statements[i]
}

func (a *answers) settle(r *reader, n *news) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, t := range a.tickets[n.account] {
		if t.reader == r && t.after < n.height && n.decide(t.Envelope, t.results) {
			a.remove(t)
			close(t.done)
		}
	}
}

// miss notes a block whose outcomes this validator does not have, as after a lost book.
func (a *answers) miss(r *reader, height unit.Height) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, own := range a.tickets {
		for _, t := range own {
			if t.reader == r && t.after < height {
				t.blind = true
				if !isHeld(t.Envelope) { // A later block may still place an order.
					a.remove(t)
					close(t.done)
				}
			}
		}
	}
}

// signal wakes whoever waits on a channel with room for one, now or next.
func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
