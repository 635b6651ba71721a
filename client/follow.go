package client

import (
	"context"
	"errors"
	"iter"
	"sync"
	"sync/atomic"
	"time"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	roundsBeforeLost = 2   // of asking every validator for a block's outcomes
	maxLostAtOnce    = 256 // blocks passed over before asking again
)

// ErrStalled is why a Client leaves a validator that has stopped proving new blocks to it.
var ErrStalled = errors.New("it is silent, or behind the others")

// Fills yields every block from sub.From on with its verified fills, with no
// gap or repeat, changing validators as needed. It yields an error, and stops,
// only if ctx ends, the Client is closed, the chain forks, or sub.From is zero
// and no validator can say where the chain is.
func (c *Client) Fills(ctx context.Context, sub Subscription) iter.Seq2[*Fills, error] {
	return follower[*Fills]{client: c, sub: sub, stream: (*Conn).Fills}.all(ctx)
}

// Outcomes is to outcomes what Fills is to fills. Validators keep outcomes for
// a limited time, so a block may come marked Lost.
func (c *Client) Outcomes(ctx context.Context, sub Subscription) iter.Seq2[*Outcomes, error] {
	return c.outcomeFollower(sub).all(ctx)
}

func (c *Client) outcomeFollower(sub Subscription) follower[*Outcomes] {
	return follower[*Outcomes]{client: c, sub: sub, stream: (*Conn).Outcomes, lost: func(b Block) *Outcomes {
		return &Outcomes{Block: b, Lost: b.Header.Statements.Count > 0}
	}}
}

// follower makes one unbroken stream of blocks out of many validators'.
type follower[B any] struct {
	client *Client
	sub    Subscription // From is the next block to yield
	stream func(*Conn, context.Context, Subscription) iter.Seq2[B, error]
	lost   func(Block) B // stands in for a block that nobody has kept; nil if all are kept
	leads  bool          // a validator that fails it is no longer preferred for anything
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
	if f.sub.From.Height == 0 {
		head, err := f.client.Head(ctx)
		if err != nil {
			return err
		}
		f.sub.From = Cursor{Height: head.Height + 1}
	}
	var keptFrom unit.Height // the least that any validator offers in place of the next block
	for r := f.client.newRota(); ; {
		before := f.sub.From
		err := f.readFrom(ctx, r, yield)
		if err == nil || errors.Is(err, ErrFork) {
			return err
		}
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		if f.sub.From != before {
			r.failures, keptFrom = 0, 0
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
			r.failures, keptFrom = 0, 0
		} else if err := r.pace(ctx); err != nil {
			return err
		}
	}
}

// readFrom follows one validator until it fails, or yield wants no more.
func (f *follower[B]) readFrom(ctx context.Context, r *rota, yield func(B) bool) error {
	ctx, cancel := context.WithCancelCause(ctx)
	var watching sync.WaitGroup
	defer func() { cancel(nil); watching.Wait() }()
	var next atomic.Uint64
	next.Store(uint64(f.sub.From.Height))
	watching.Go(func() { cancel(f.client.watch(ctx, r.index, r.patience(), &next)) })

	for b, err := range f.stream(r.conn(), ctx, f.sub) {
		if err != nil {
			return errors.Join(context.Cause(ctx), err)
		}
		f.client.saw(f.sub.From.Height)
		f.sub.From = Cursor{Height: unit.Height(next.Add(1))}
		if !yield(b) {
			break
		}
	}
	return nil
}

// watch returns when a stream stalls. In each span of patience the stream must
// give a block, and reach the height that was proved when the span began. We
// ask the other validators in turn for theirs, so a slow drip is caught too.
func (c *Client) watch(ctx context.Context, serving int, patience time.Duration, next *atomic.Uint64) error {
	for other := serving; ctx.Err() == nil; {
		due := max(next.Load(), c.head.Load())
		span, cancel := context.WithTimeout(ctx, patience)
		if other = (other + 1) % len(c.conns); other != serving {
			b, err := c.conns[other].Block(span, 0)
			if errors.Is(err, ErrFork) {
				cancel()
				return err
			}
			c.saw(b.Height)
		}
		<-span.Done()
		cancel()
		if next.Load() <= due {
			return ErrStalled
		}
	}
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
