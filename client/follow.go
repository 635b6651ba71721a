package client

import (
	"context"
	"errors"
	"iter"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	roundsBeforeLost = 2   // of asking every validator for a block's outcomes
	maxLostAtOnce    = 256 // blocks passed over before asking again

	// spansPerOpinion is how many spans of patience go by between second opinions on a stream that looks well.
	spansPerOpinion = 30
)

// ErrStalled is why a Client leaves a validator that has stopped proving new blocks to it.
var ErrStalled = errors.New("it is silent, or behind the others")

// These end the reading of a validator that has done nothing wrong.
var (
	errPassedOver = errors.New("another validator is now preferred")
	errCaughtUp   = errors.New("the session has the next block")
)

// Fills yields every block from sub.From on with its verified fills, with no
// gap or repeat, changing validators as needed. It yields an error, and stops,
// only if ctx ends, the Client is closed, the chain forks, or sub.From is zero
// and no validator can say where the chain is.
//
// A subscription to the Client's own account alone is served by its session, unless it is
// Complete. Blocks in which nothing happened to the account then come up to Config.Quiet late.
func (c *Client) Fills(ctx context.Context, sub Subscription) iter.Seq2[*Fills, error] {
	f := follower[*Fills]{client: c, sub: sub, stream: (*Conn).Fills}
	if c.isOwn(sub) && !sub.Complete {
		f.recent = &c.recentFills
	}
	return f.all(ctx)
}

// Outcomes is to outcomes what Fills is to fills, except that the session's outcomes are always complete.
// Validators keep outcomes for a limited time, so a block may come marked Lost.
func (c *Client) Outcomes(ctx context.Context, sub Subscription) iter.Seq2[*Outcomes, error] {
	f := c.outcomeFollower(sub)
	if c.isOwn(sub) {
		f.recent = &c.recentOutcomes
	}
	return f.all(ctx)
}

func (c *Client) isOwn(sub Subscription) bool {
	return len(sub.Accounts) == 1 && sub.Accounts[0] == c.Account()
}

func (c *Client) outcomeFollower(sub Subscription) follower[*Outcomes] {
	return follower[*Outcomes]{client: c, sub: sub, stream: (*Conn).Outcomes, lost: func(b Block) *Outcomes {
		return &Outcomes{Block: b, Lost: b.Header.Statements.Count > 0}
	}}
}

// follower makes one unbroken stream of blocks out of many validators'.
type follower[B delivery[B]] struct {
	client *Client
	sub    Subscription // From is the next block to yield
	stream func(*Conn, context.Context, Subscription) iter.Seq2[B, error]
	recent *recent[B]    // if set, stream is needed only for older blocks than these
	lost   func(Block) B // stands in for a block that nobody has kept; nil if all are kept
	leads  bool          // it stays with the preferred validator, and one that fails it is no longer preferred
}

func (f follower[B]) all(ctx context.Context) iter.Seq2[B, error] {
	return func(yield func(B, error) bool) {
		f := f
		ctx, cancel := f.client.during(ctx)
		defer cancel()
		if err := f.run(ctx, func(b B) bool { return yield(b, nil) }); err != nil {
			var none B
			yield(none, err)
		}
	}
}

// run returns nil when yield wants no more.
func (f *follower[B]) run(ctx context.Context, yield func(B) bool) error {
	if f.recent != nil && f.client.Connect(ctx) != nil {
		f.recent = nil // a stream of its own keeps trying
	}
	if f.sub.From.Height == 0 {
		head, err := f.client.Head(ctx)
		if err != nil {
			return err
		}
		f.sub.From = Cursor{Height: head.Height + 1}
	}
	for {
		if f.recent != nil && !f.readRecent(ctx, yield) {
			return nil
		}
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		err := f.readValidators(ctx, yield)
		if !errors.Is(err, errCaughtUp) && !errors.Is(err, errPassedOver) {
			return err
		}
	}
}

// readRecent yields what the session brings, until it has fallen too far behind that or ctx ends.
// It reports whether yield wants more.
func (f *follower[B]) readRecent(ctx context.Context, yield func(B) bool) bool {
	for {
		b, found := f.recent.await(ctx, f.sub.From)
		if !found {
			return true
		}
		f.sub.From = Cursor{Height: f.sub.From.Height + 1}
		if !yield(b) {
			return false
		}
	}
}

// readValidators reads from the preferred validator, and from the next whenever one fails.
func (f *follower[B]) readValidators(ctx context.Context, yield func(B) bool) error {
	var keptFrom unit.Height // the least that any validator offers in place of the next block
	for r := f.client.newRota(); ; {
		before := f.sub.From
		err := f.readFrom(ctx, r, yield)
		if err == nil || errors.Is(err, ErrFork) || errors.Is(err, errCaughtUp) || errors.Is(err, errPassedOver) {
			return err
		}
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		if f.sub.From != before {
			r.failures = 0
			keptFrom = 0
		}
		if e, ok := errors.AsType[*NotKeptError](err); ok && e.KeptFrom > f.sub.From.Height && (keptFrom == 0 || e.KeptFrom < keptFrom) {
			keptFrom = e.KeptFrom
		}
		if f.leads {
			f.client.demote(r.index, err)
		}
		r.next(err)
		if f.lost != nil && keptFrom != 0 && r.rounds() >= roundsBeforeLost {
			if !f.passOver(ctx, min(keptFrom, f.sub.From.Height+maxLostAtOnce), yield) {
				return nil
			}
			r.failures = 0
			keptFrom = 0
		} else if err := r.pace(ctx); err != nil {
			return err
		}
	}
}

// readFrom follows one validator until it fails, or yield wants no more.
func (f *follower[B]) readFrom(ctx context.Context, r *rota, yield func(B) bool) error {
	ctx, cancel := context.WithCancelCause(ctx)
	var watching sync.WaitGroup
	defer watching.Wait()
	defer cancel(nil)
	w := &watchdog{client: f.client, serving: r.index, patience: r.patience(), leads: f.leads}
	w.next.Store(uint64(f.sub.From.Height))
	w.suspect.Store(r.rounds() > 0)
	watching.Go(func() { cancel(w.watch(ctx)) })

	for b, err := range f.stream(r.conn(), ctx, f.sub) {
		if err != nil {
			return errors.Join(context.Cause(ctx), err)
		}
		f.client.saw(f.sub.From.Height)
		f.sub.From = Cursor{Height: unit.Height(w.next.Add(1))}
		w.suspect.Store(time.Since(b.block().Time.Clock()) > f.client.config.Patience)
		if !yield(b) {
			break
		}
		if f.recent != nil && f.recent.reaches(f.sub.From.Height) {
			return errCaughtUp
		}
	}
	return nil
}

// A watchdog decides when to leave the validator that serves a stream.
type watchdog struct {
	client   *Client
	serving  int
	patience time.Duration
	leads    bool

	next atomic.Uint64 // the height that the stream is to give next
	// suspect is set if the stream's last block was old when it came, or if every validator has just failed.
	suspect atomic.Bool
}

// watch returns when a stream stalls. In each span of patience the stream must give a block, and reach the
// height that was proved when the span began.
//
// A validator could also send true blocks ever later. A block's age shows that, but it proves nothing, since the
// chain may be slow or our clock wrong. So an old block makes us ask another validator for its newest, which the
// stream must then reach. We also ask now and then for no reason, in case a slow clock makes old blocks look new.
func (w *watchdog) watch(ctx context.Context) error {
	c := w.client
	other := w.serving
	for spans := rand.N(spansPerOpinion); ctx.Err() == nil; spans++ {
		due := max(w.next.Load(), c.head.Load())
		span, cancel := context.WithTimeout(ctx, w.patience)
		var err error
		if w.suspect.Load() || spans == spansPerOpinion {
			spans = 0
			other = w.nextAfter(other)
			err = w.askOpinion(span, other)
		}
		if err == nil {
			<-span.Done()
		}
		cancel()
		switch {
		case err != nil:
			return err
		case w.next.Load() <= due:
			return ErrStalled
		case w.leads && c.preferred.Load() != int64(w.serving):
			return errPassedOver
		}
	}
	return nil
}

// nextAfter goes round the validators other than the one that serves, if there are any.
func (w *watchdog) nextAfter(index int) int {
	index = (index + 1) % len(w.client.conns)
	if index == w.serving {
		index = (index + 1) % len(w.client.conns)
	}
	return index
}

// askOpinion raises the Client's head to another validator's. It fails only if that shows a fork.
func (w *watchdog) askOpinion(ctx context.Context, other int) error {
	if other == w.serving {
		return nil
	}
	b, err := w.client.conns[other].Block(ctx, 0)
	if errors.Is(err, ErrFork) {
		return err
	}
	w.client.saw(b.Height)
	return nil
}

// passOver yields stand-ins up to a height. Their headers are still fetched
// and checked, so that a reset of the book is never missed. It reports whether
// yield wants more.
func (f *follower[B]) passOver(ctx context.Context, end unit.Height, yield func(B) bool) bool {
	for f.sub.From.Height < end {
		b, err := f.client.Block(ctx, f.sub.From.Height)
		if err != nil {
			break // run asks for this height again
		}
		f.sub.From = Cursor{Height: b.Height + 1}
		if !yield(f.lost(b)) {
			return false
		}
	}
	return true
}
