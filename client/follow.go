package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	roundsBeforeLost = 2   // of asking every validator for a block that is known to exist
	maxLostAtOnce    = 256 // blocks passed over before asking again
	// pruningMargin is how far above the oldest block that is kept a session starts again, since pruning goes on meanwhile.
	pruningMargin = 16
	// longGone is a little less than the time for which nodes keep outcomes by default. One node's word that it has pruned
	// so old a block will do if the others are down, since they would have pruned it too.
	longGone = 50 * time.Minute

	// spansPerOpinion is how many spans of patience go by between second opinions on a stream that looks well.
	spansPerOpinion = 30

	// stallsBeforeDoubt is how many validators in a row must fail to bring a block before the link is suspected.
	stallsBeforeDoubt = 3
	// slowestFill is the pace at which a block's fills must come, if the block is to be waited for beyond the patience.
	slowestFill = time.Millisecond
	// maxGrace is the longest that one validator gets for one block.
	maxGrace = 10 * time.Minute
)

// ErrStalled is why a Client leaves a validator that has stopped proving new blocks to it.
var ErrStalled = errors.New("it is silent, or behind the others")

var errFalseHeight = fmt.Errorf("%w: it named a height that the chain has not reached", ErrStalled)

// These end the reading of a validator that has done nothing wrong.
var (
	errPassedOver = errors.New("another validator is now preferred")
	errCaughtUp   = errors.New("the session has the next block")
)

// Fills yields every block from sub.From on with its verified fills, with no
// gap or repeat, changing validators as needed. It yields an error, and stops,
// only if ctx ends, the Client is closed, the chain forks, the validators no longer
// keep the next block (a *NotKeptError), or sub.From is zero and no validator can say where the chain is.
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
	lost   func(Block) B // stands in for a block of which only the header is kept; nil if that cannot be
	skip   func(Block) B // stands in for a block and all before it, whose headers are gone too; nil if that is an error
	leads  bool          // it stays with the preferred validator, and one that fails it is no longer preferred

	stalls int           // the attempts at the next block that have run out of time
	wasted time.Duration // how long those took whose validator was in reach, and had the block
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
	var missing absence
	for r := f.client.newRota(); ; {
		before := f.sub.From
		proved := unit.Height(f.client.head.Load())
		began := time.Now()
		err := f.readFrom(ctx, r, yield)
		if f.sub.From == before {
			f.noteStall(ctx, r.conn(), time.Since(began))
		}
		if rollback := f.client.config.Verifier.RolledBack(); err != nil && rollback != nil {
			return rollback // The next block may not come for as long as the given-up ones took.
		}
		if err == nil || errors.Is(err, ErrFork) || errors.Is(err, errCaughtUp) || errors.Is(err, errPassedOver) {
			return err
		}
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		if f.sub.From != before {
			r.failures = 0
			missing = absence{}
		}
		missing.note(r.index, err, f.sub.From.Height, proved)
		if f.leads {
			f.client.demote(r.index, err)
		}
		if r.next(err); f.leads {
			r.index = int(f.client.preferred.Load())
		}

		if missing.isUncontested(len(f.client.conns)) {
			stuckAt := f.sub.From
			wantsMore, err := f.passOver(ctx, &missing, yield)
			if !wantsMore || err != nil {
				return err
			}
			if f.sub.From != stuckAt {
				missing, r.failures = absence{}, 0
				continue
			}
			missing.attempts, missing.proved = 0, 0
		}
		if missing.isClaimed() && proved < f.sub.From.Height {
			_, _ = f.client.Head(ctx) // it proves that the block exists, if it does
		}
		if err := r.pace(ctx); err != nil {
			return err
		}
	}
}

// noteStall takes an attempt that brought no block. If the validator has the block and answers promptly,
// the block may be too large for the link to bring in that time.
func (f *follower[B]) noteStall(ctx context.Context, conn *Conn, took time.Duration) {
	patience := f.client.config.Patience
	if took < patience {
		return
	}
	if f.stalls++; f.stalls < stallsBeforeDoubt {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if head, err := conn.Block(ctx, 0); err == nil && head.Height >= f.sub.From.Height {
		f.wasted += took
	}
}

// grace is how long the next validator may take over its first block, whatever the patience. It grows with the time that
// has been wasted. It grows more slowly with more validators, since a third of them may waste time on purpose.
func (f *follower[B]) grace() time.Duration {
	return min(2*f.wasted/time.Duration(len(f.client.conns)/3+1), maxGrace)
}

// An absence is the evidence that validators do not have what a stream needs next.
type absence struct {
	keptFrom map[int]unit.Height // for each validator that has said not_kept, the height that it offers instead
	// attempts counts the failures that began when the block was known to exist. Before that, an honest
	// validator has nothing to say. proved is the greatest height that was known at the first of them.
	attempts int
	proved   unit.Height
}

// note takes a validator's failure to give the block at a height, in an attempt that began when proved was the greatest known.
func (a *absence) note(validator int, err error, height, proved unit.Height) {
	if e, ok := errors.AsType[*NotKeptError](err); ok && e.KeptFrom > height {
		if a.keptFrom == nil {
			a.keptFrom = map[int]unit.Height{}
		}
		a.keptFrom[validator] = e.KeptFrom
	}
	if proved >= height {
		a.attempts++
		a.proved = cmp.Or(a.proved, proved)
	}
}

func (a *absence) isClaimed() bool { return len(a.keptFrom) > 0 }

// isVouchedFor reports whether over a third of the validators claim it, and so an honest one.
func (a *absence) isVouchedFor(validators int) bool { return 3*len(a.keptFrom) > validators }

// isUncontested reports whether it is claimed, and every validator has had its chances to give the block.
func (a *absence) isUncontested(validators int) bool {
	return a.isClaimed() && a.attempts >= roundsBeforeLost*validators
}

// covers reports whether the claims are enough to pass over a block, and all before it.
func (a *absence) covers(b Block, validators int) bool {
	return a.isVouchedFor(validators) || a.isClaimed() && time.Since(b.Time.Clock()) > longGone
}

// end is the first height that some validator says it has, or that did not exist when they were asked.
func (a *absence) end() unit.Height {
	return min(slices.Min(slices.Collect(maps.Values(a.keptFrom))), a.proved+1)
}

// readFrom follows one validator until it fails, or yield wants no more.
func (f *follower[B]) readFrom(ctx context.Context, r *rota, yield func(B) bool) error {
	ctx, cancel := context.WithCancelCause(ctx)
	var watching sync.WaitGroup
	defer watching.Wait()
	defer cancel(nil)
	w := &watchdog{client: f.client, serving: r.index, patience: r.patience(), leads: f.leads, first: uint64(f.sub.From.Height), grace: f.grace()}
	if f.leads {
		f.client.sessionIsBusy.Store(w.grace > 0)
	}
	w.next.Store(uint64(f.sub.From.Height))
	w.suspect.Store(r.rounds() > 0)
	watching.Go(func() { cancel(w.watch(ctx)) })

	sub := f.sub
	sub.checkedFills = &w.checkedFills
	for b, err := range f.stream(r.conn(), ctx, sub) {
		if err != nil {
			return errors.Join(context.Cause(ctx), err)
		}
		f.sub.From = Cursor{Height: unit.Height(w.next.Add(1))}
		f.stalls, f.wasted = 0, 0
		if f.leads {
			f.client.sessionIsBusy.Store(false)
		}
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
	first    uint64        // the height at which the stream began
	grace    time.Duration // for which it waits for that block, whatever else it learns

	next         atomic.Uint64 // the height that the stream is to give next
	checkedFills atomic.Int64  // in this span
	// suspect is set if the stream's last block was old when it came, or if every validator has just failed.
	suspect atomic.Bool
}

// watch returns when a stream stalls. In each span of patience the stream must give a block, and reach the
// height that was proved when the span began. It is excused if another validator has no newer block either. The whole
// chain is slow then, and if every client moved at once they would only add to the validators' work. It is also excused
// while one large block's fills arrive at a fair pace.
//
// A validator could also send true blocks ever later. A block's age shows that, but it proves nothing, since the
// chain may be slow or our clock wrong. So an old block makes us ask another validator for its newest, which the
// stream must then reach. We also ask now and then for no reason, in case a slow clock makes old blocks look new.
func (w *watchdog) watch(ctx context.Context) error {
	c := w.client
	other := w.serving
	began := time.Now()
	for spans := rand.N(spansPerOpinion); ctx.Err() == nil; spans++ {
		awaited := w.next.Load()
		due := max(awaited, c.head.Load())
		w.checkedFills.Store(0)
		span, cancel := context.WithTimeout(ctx, w.patience)
		var err error
		if w.suspect.Load() || spans == spansPerOpinion {
			spans = 0
			other = w.nextAfter(other)
			_, err = w.askOpinion(span, other)
		}
		if err == nil {
			<-span.Done()
		}
		cancel()
		var chainIsSlow bool
		if err == nil && w.next.Load() <= due && !w.isBehind() {
			other = w.nextAfter(other)
			chainIsSlow, err = w.confirmSlowChain(ctx, other)
		}
		switch {
		case err != nil:
			return err
		case w.next.Load() == w.first && time.Since(began) < w.grace:
		case w.next.Load() == awaited && w.checkedFills.Load() > int64(w.patience/slowestFill):
		case w.next.Load() <= due && !chainIsSlow:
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

// isBehind reports whether the block that the stream is to give next is known to exist.
func (w *watchdog) isBehind() bool { return w.client.head.Load() >= w.next.Load() }

// confirmSlowChain reports whether another validator promptly says that it lacks the stream's next block too.
func (w *watchdog) confirmSlowChain(ctx context.Context, other int) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, w.patience/2)
	defer cancel()
	answered, err := w.askOpinion(ctx, other)
	// The height of a stream without proofs may be a lie. A true one is at most a block above the other's.
	next := w.next.Load()
	if hasGivenOne := next != w.first && next > 0; answered && hasGivenOne && next-1 > w.client.head.Load()+1 {
		return false, errFalseHeight
	}
	return answered && !w.isBehind(), err
}

// askOpinion raises the Client's head to another validator's. It fails only if that shows a fork.
func (w *watchdog) askOpinion(ctx context.Context, other int) (answered bool, err error) {
	if other == w.serving {
		return false, nil
	}
	_, err = w.client.conns[other].Block(ctx, 0)
	if errors.Is(err, ErrFork) {
		return false, err
	}
	return err == nil, nil
}

// passOver yields stand-ins up to a height. Their headers are still fetched and checked, so that a reset
// of the book is never missed. It reports whether yield wants more. If it makes no progress and gives
// no error, the stream is asked for the same height again.
func (f *follower[B]) passOver(ctx context.Context, missing *absence, yield func(B) bool) (wantsMore bool, err error) {
	end := min(missing.end(), f.sub.From.Height+maxLostAtOnce)
	for f.sub.From.Height < end {
		b, pruned, err := f.client.keptBlock(ctx, f.sub.From.Height)
		if err != nil && pruned.isClaimed() {
			return f.skipPast(ctx, pruned, yield)
		}
		if err != nil || f.lost == nil || !missing.covers(b, len(f.client.conns)) {
			break
		}
		f.sub.From = Cursor{Height: b.Height + 1}
		if !yield(f.lost(b)) {
			return false, nil
		}
	}
	return true, nil
}

// skipPast goes on past blocks that validators have pruned, if the stream may have a gap.
func (f *follower[B]) skipPast(ctx context.Context, pruned *absence, yield func(B) bool) (wantsMore bool, err error) {
	keptFrom, validators := max(pruned.end(), f.sub.From.Height+1), len(f.client.conns)
	if f.skip == nil && !pruned.isVouchedFor(validators) {
		return true, nil
	}
	if f.skip == nil {
		gone := refusal.Errorf(refusal.NotKept, "the validators no longer keep block %d; they have those from %d on", f.sub.From.Height, keptFrom)
		return true, &NotKeptError{gone, keptFrom}
	}
	height := keptFrom
	if height+pruningMargin < unit.Height(f.client.head.Load()) {
		height += pruningMargin
	}
	b, err := f.client.Block(ctx, height)
	if err != nil || !pruned.covers(b, validators) {
		return true, nil
	}
	f.sub.From = Cursor{Height: b.Height + 1}
	return yield(f.skip(b)), nil
}

// keptBlock is Block, and also says which validators claim to have pruned it.
func (c *Client) keptBlock(ctx context.Context, height unit.Height) (b Block, pruned *absence, err error) {
	pruned = new(absence)
	err = c.ask(ctx, func(ctx context.Context, conn *Conn) (err error) {
		b, err = conn.Block(ctx, height)
		pruned.note(slices.Index(c.conns, conn), err, height, unit.Height(c.head.Load()))
		return err
	})
	return b, pruned, err
}
