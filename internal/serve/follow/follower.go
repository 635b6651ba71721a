package follow

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	cmt "github.com/cometbft/cometbft/types"
	"golang.org/x/time/rate"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/catchup/statesync"
	"github.com/halyard-exchange/halyard/internal/consensus/engine"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/orders/replica"
	"github.com/halyard-exchange/halyard/internal/orders/voter"
	"github.com/halyard-exchange/halyard/internal/store/seating"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

const (
	// currentFor is how long after the votes for its newest block an observer answers. Validators use the same.
	currentFor = 4 * time.Second
	// It begins to answer once it has applied a block within freshFor of its votes.
	freshFor = 2 * time.Second

	// An upstream that sends no block for blockWait is left. Once all have failed, each has twice as long, up
	// to longestBlockWait: the chain may have halted, or the observer's own link may be slow.
	blockWait        = 1500 * time.Millisecond
	longestBlockWait = 12 * time.Second
	// An upstream that has not made the observer current for behindWait is left for another, however fast it gains.
	behindWait = 5 * time.Second
	// redialPause is the wait once every upstream has failed in turn.
	redialPause = 200 * time.Millisecond

	// An upstream that is withheldBlocks ahead, and keeps saying that the next block is not there yet, has that block
	// in a cold store that fails. The observer does not wait for the store.
	withheldBlocks = 32

	// keptDelays is how many blocks WorstDelay looks back.
	keptDelays = 32

	// maxPreviews is how many previews of one height are used. A height has one for each cut that is tried.
	maxPreviews = 4
	// After a preview that did not commit, none is matched for restFactor times as long as that one took.
	// So false previews take at most a tenth of the book's time.
	restFactor = 9

	// A ledger may be maxLedgerBytes, and must come at leastLedgerPace bytes a second after ledgerWait.
	// While another upstream is up, all of it must come within ledgerWait, which doubles after every two that have not.
	maxLedgerBytes    = 512 << 20
	ledgerWait        = 5 * time.Second
	leastLedgerPace   = 1 << 20
	longestLedgerWait = ledgerWait + maxLedgerBytes/leastLedgerPace*time.Second
	jumpRetry         = 10 * time.Second
)

// FollowerConfig connects a Follower.
type FollowerConfig struct {
	Genesis   *genesis.Genesis
	Upstreams *Upstreams
	Commits   *engine.Commits
	Seats     *seating.Record // optional
	Head      *watch.Value[voter.Head]
	Replica   *replica.Replica
	Lanes     *Lanes
	// Apply applies and saves the next block. Matched is what the block does, if the book has worked that out
	// already, and otherwise nil. An error stops the Follower.
	Apply func(d engine.Decided, matched *ledger.Result) error
	// Newest, if set, returns the commit of the observer's newest block, or nil if it has none.
	Newest func() []byte
	// JumpAfter is how many blocks behind the observer must be to fetch a recent ledger instead of the blocks.
	JumpAfter uint64
	// Previews is given each preview that fits the ledger, for this observer's own downstreams.
	Previews *watch.Value[*Preview]
	Logger   *slog.Logger
}

// A Follower takes the blocks from an upstream, and leaves it for another if it lies, lags or falls silent.
type Follower struct {
	cfg     FollowerConfig
	guesses *watch.Value[*guess] // the newest cut to match ahead of its commit
	jumps   *rate.Limiter
	// slowLedgers counts the ledgers that were given up for their time. It belongs to Run.
	slowLedgers int
	// newest is the header of the last block that it has applied, or nil. It belongs to Run too.
	newest *cmt.Header

	mu           sync.Mutex
	matched      *ledger.Result // of the last guess
	currentUntil time.Time
	delay        time.Duration
	delays       [keptDelays]time.Duration // of the newest blocks, as a ring
	appliedCount int
}

// A guess is a preview that fits the ledger.
type guess struct {
	*input
	time   unit.Time
	parent unit.Hash
	// committed is the header of its height. It is set only if no later guess was made for that height.
	committed atomic.Pointer[[]byte]
}

// NewFollower has applied nothing, and is not current.
func NewFollower(cfg FollowerConfig) *Follower {
	return &Follower{cfg: cfg, guesses: watch.New[*guess](nil), jumps: rate.NewLimiter(rate.Every(jumpRetry), 1)}
}

// Behind reports whether the ledger may be well behind the chain. Only recent votes show that it is not,
// so an observer that is cut off or misled finds that out, although it hears nothing.
func (f *Follower) Behind() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return !f.isCurrent(time.Now())
}

// isCurrent needs the lock. It looks at the wall clock too, since the monotonic one stops while a machine sleeps.
func (f *Follower) isCurrent(now time.Time) bool {
	return now.Before(f.currentUntil) && now.Round(0).Before(f.currentUntil)
}

// Delay is how long after its votes the newest block was applied.
func (f *Follower) Delay() time.Duration {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.delay
}

// WorstDelay is the longest Delay of the last keptDelays blocks.
func (f *Follower) WorstDelay() time.Duration {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.Max(f.delays[:])
}

func (f *Follower) applied(voted time.Time) {
	f.mu.Lock()
	defer f.mu.Unlock()
	now := time.Now()
	f.delay = now.Sub(voted)
	f.delays[f.appliedCount%keptDelays] = f.delay
	f.appliedCount++
	switch {
	case f.delay < -freshFor: // The clock is wrong, so it cannot show that the observer is current.
		f.currentUntil = time.Time{}
	case f.delay < freshFor || f.isCurrent(now):
		f.currentUntil = now.Add(currentFor - max(f.delay, 0))
	}
}

// A fatal error is the observer's own, and no other upstream would do better.
type fatal struct{ error }

func (e fatal) Unwrap() error { return e.error }

var errFarBehind = errors.New("the observer is far behind")

// Run follows until ctx ends or a block cannot be applied. It also returns, with no error,
// when it has a ledger for the observer to start again from.
func (f *Follower) Run(ctx context.Context) (statesync.Snapshot, error) {
	ctx, cancel := context.WithCancel(ctx)
	var matching sync.WaitGroup
	defer matching.Wait()
	defer cancel()
	matching.Go(func() { f.matchAhead(ctx) })

	ups := f.cfg.Upstreams
	var failures int                // in a row, with no block applied
	dropped := map[*upstream]bool{} // those that say that they cannot give the next block
	for ctx.Err() == nil {
		u := ups.source.Load()
		before := f.cfg.Head.Load().Height
		rounds := failures / len(ups.all)
		err := f.follow(ctx, u, min(blockWait<<min(rounds, 4), longestBlockWait))
		if _, ours := errors.AsType[fatal](err); ours {
			return statesync.Snapshot{}, err
		}
		if f.cfg.Head.Load().Height == before && f.isGivenUp(ctx, u) {
			return statesync.Snapshot{}, engine.ErrGivenUp
		}
		if f.cfg.Head.Load().Height > before {
			failures = 0
			clear(dropped)
		}
		failures++

		// A jump costs the book, so one upstream's word that a block is gone is not enough while others are up.
		isFarAhead := unit.Height(u.height.Load()) > f.cfg.Head.Load().Height+withheldBlocks
		dropped[u] = errors.Is(err, errNotKept) || errors.Is(err, errNotYet) && isFarAhead && rounds > 1
		mayHold := func(u *upstream) bool { return !dropped[u] && u.standing() != down }
		stranded := dropped[u] && (!slices.ContainsFunc(ups.all, mayHold) || rounds > 1)
		if stranded || errors.Is(err, errFarBehind) {
			worthwhile := f.cfg.Head.Load().Height
			if !stranded {
				worthwhile += unit.Height(f.cfg.JumpAfter / 2)
			}
			var snapshot statesync.Snapshot
			if snapshot, err = f.fetchLedger(ctx, u, worthwhile); err == nil || errors.Is(err, genesis.ErrUpgradeNeeded) || errors.Is(err, engine.ErrGivenUp) {
				return snapshot, err
			}
			f.cfg.Logger.Warn("could not fetch the ledger", "upstream", u.String(), "err", err)
		}
		if ctx.Err() == nil {
			ups.leave(u, err)
		}
		if failures%len(ups.all) == 0 {
			_ = watch.Sleep(ctx, redialPause) // the loop looks at ctx
		}
	}
	return statesync.Snapshot{}, ctx.Err()
}

// follow applies the blocks of one upstream, and returns why it stopped.
func (f *Follower) follow(ctx context.Context, u *upstream, wait time.Duration) error {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	go func() {
		_, _ = f.cfg.Upstreams.source.Await(ctx, func(source *upstream) bool { return source != u })
		stop(errors.New("it has been left"))
	}()
	silence := time.AfterFunc(wait, func() { stop(errors.New("it sends no block")) })
	defer silence.Stop()
	explain := func(err error) error {
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		return err
	}

	response, err := u.open(ctx, fmt.Sprint("/blocks/", f.cfg.Head.Load().Height+1), nil)
	if err != nil {
		return explain(err)
	}
	defer response.Body.Close()
	frames := bufio.NewReader(response.Body)
	pace := newPace(time.Now())
	lastCurrent := time.Now()
	for previews := 0; ; {
		kind, message, err := readFrame(frames)
		if err != nil {
			return explain(err)
		}
		if kind == previewFrame {
			previews++
			if previews > maxPreviews {
				continue
			}
			if err := f.onPreview(message); err != nil {
				return lie(err)
			}
			continue
		}
		silence.Stop() // the time that the observer itself takes is no fault of the upstream's
		voted, err := f.onBlock(ctx, message)
		if err != nil {
			return err
		}
		if pace.tooSlow(voted, time.Now()) && f.cfg.Upstreams.hasOther(u) {
			return errors.New("its blocks come late")
		}
		if !f.Behind() {
			lastCurrent = time.Now()
		}
		if time.Since(lastCurrent) > behindWait && f.cfg.Upstreams.hasOther(u) {
			return errors.New("the observer stays behind")
		}
		if f.cfg.Upstreams.hasBetter(u) {
			return errors.New("another is nearer, or in better standing")
		}
		previews = 0
		silence.Reset(wait)
	}
}

func (f *Follower) prove(message []byte) (engine.Proven, error) {
	b, err := wire.DecodeMessage[Block](message)
	if err != nil {
		return engine.Proven{}, lie(err)
	}
	proven, err := f.cfg.Commits.Prove(b.Commit, b.Txs)
	if err != nil {
		return proven, lie(err)
	}
	return proven, nil
}

// onBlock checks and applies the next block, and returns when it was voted on.
func (f *Follower) onBlock(ctx context.Context, message []byte) (voted time.Time, err error) {
	b, err := f.prove(message)
	if err != nil {
		return voted, err
	}
	head := f.cfg.Head.Load()
	if unit.Height(b.Height) != head.Height+1 {
		return voted, lie(fmt.Errorf("block %d came after block %d", b.Height, head.Height))
	}
	if err := f.awaitAncestry(ctx, b); err != nil {
		return voted, err
	}
	if err := f.checkTimeline(b); err != nil {
		return voted, err
	}
	if root := head.State.Root(); !bytes.Equal(b.RootBefore, root[:]) {
		err := fmt.Errorf("block %d follows the ledger %x, but this one is %v", b.Height, b.RootBefore, root)
		return voted, fatal{err}
	}
	if g := f.guesses.Load(); g != nil && g.height == head.Height+1 && len(b.Txs) > 0 {
		g.committed.Store(&b.Txs[0])
	}
	if err := f.cfg.Apply(b.Decided, f.matchOf(b.Txs)); err != nil {
		return voted, fatal{err}
	}
	f.newest = b.Header
	decided := f.dateOf(b)
	f.applied(decided)
	if f.seemsFarBehind(decided) {
		return b.Voted, errFarBehind
	}
	return b.Voted, nil
}

// dateOf is the time by which the age of the block that has just been applied is judged. That is the time of its votes,
// if they can be believed. But fewer wrong clocks than a quorum can postdate those, and the votes for later blocks
// inherit the date. The newest cut is a little older than the votes, but it takes a quorum of clocks to postdate one.
func (f *Follower) dateOf(b engine.Proven) time.Time {
	if b.VotedIsInherited || time.Until(b.Voted) > freshFor {
		return f.cfg.Head.Load().State.Time().Clock()
	}
	return b.Voted
}

// matchOf is the result of the last guess, if that gave the very header that has committed.
// A header names its parent and its body by their hashes, so it was then a match of the same block.
func (f *Follower) matchOf(txs [][]byte) *ledger.Result {
	f.mu.Lock()
	defer f.mu.Unlock()
	matched := f.matched
	f.matched = nil
	if matched == nil || len(txs) == 0 || !bytes.Equal(matched.Header.Append(nil), txs[0]) {
		return nil
	}
	return matched
}

// onPreview keeps the batches of the next block, and has them matched.
func (f *Follower) onPreview(message []byte) error {
	p, err := wire.DecodeMessage[Preview](message)
	if err != nil {
		return err
	}
	head := f.cfg.Head.Load()
	if p.Height != head.Height+1 {
		return fmt.Errorf("a preview of block %d came after block %d", p.Height, head.Height)
	}
	if err := head.State.CheckCut(p.Time, p.Cut); err != nil {
		return err
	}
	in, err := f.cfg.Lanes.expect(head.State.Cut(), p)
	if err != nil {
		return err
	}
	f.cfg.Previews.Store(p)
	f.guesses.Store(&guess{input: in, time: p.Time, parent: head.State.Root()})
	return nil
}

// matchAhead matches each guess, so that its outcomes are ready when its commit comes.
func (f *Follower) matchAhead(ctx context.Context) {
	var last *guess
	var tried effort
	var restUntil time.Time
	for {
		g, err := f.guesses.Await(ctx, func(g *guess) bool { return g != last })
		if err != nil {
			return
		}
		if tried.wastedOn(last) {
			restUntil = tried.ended.Add(restFactor * tried.took)
		}
		last = g
		tried = effort{}
		book := f.cfg.Replica.Position.Load()
		near := book.HasBook && book.Height+2 >= g.height // or else it has older blocks to follow first
		if near && time.Now().After(restUntil) {
			tried = f.match(ctx, g)
		}
	}
}

// An effort is the work that went into one guess.
type effort struct {
	took   time.Duration
	ended  time.Time
	header []byte // nil if it came to no match
}

// wastedOn can tell once a later guess has been made.
func (e effort) wastedOn(g *guess) bool {
	if e.took == 0 {
		return false
	}
	committed := g.committed.Load()
	return committed == nil || !bytes.Equal(*committed, e.header)
}

func (f *Follower) match(ctx context.Context, g *guess) effort {
	began := time.Now()
	span := f.cfg.Lanes.merge(g.input)
	e := effort{took: time.Since(began), ended: time.Now()}
	charters := f.cfg.Head.Load().State.Charters()
	span, _ = span.Under(charters, charters.At(g.height))
	if !fullyJudged(span.Sound, g.unsound) {
		return e
	}
	atParent := func(book replica.Position) bool { return !book.HasBook || book.Height+1 >= g.height }
	awhile, cancel := context.WithTimeout(ctx, blockWait)
	defer cancel()
	_, _ = f.cfg.Replica.Position.Await(awhile, atParent) // if it is not, Try refuses

	began = time.Now()
	matched, err := f.cfg.Replica.Try(g.parent, replica.InputOf(g.height, g.time, g.to, span))
	e.took += time.Since(began)
	e.ended = time.Now()
	if err == nil {
		e.header = matched.Result.Header.Append(nil)
		f.mu.Lock()
		f.matched = matched.Result
		f.mu.Unlock()
	}
	return e
}

// fullyJudged reports whether each lane either was verified, or was matched as sound. The header says which lanes
// are sound, so if it commits, it proves that no signature which was taken on trust was bad.
func fullyJudged(sound []bool, verified block.Bits) bool {
	for origin := range sound {
		if !sound[origin] && !verified.Has(origin) {
			return false
		}
	}
	return true
}

// seemsFarBehind judges by the age of a block. The chain may only have halted since, so it says so at most once
// in each jumpRetry, and the upstream must still prove the height of its ledger.
func (f *Follower) seemsFarBehind(voted time.Time) bool {
	far := time.Duration(f.cfg.JumpAfter) * f.cfg.Genesis.Rules.BlockInterval.Duration()
	return time.Since(voted) > far && f.jumps.Allow()
}

// fetchLedger gets an upstream's newest ledger, if that is above a height.
// Its root is in a committed block, so one upstream will do.
func (f *Follower) fetchLedger(ctx context.Context, u *upstream, above unit.Height) (statesync.Snapshot, error) {
	var snapshot statesync.Snapshot
	began := time.Now()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	timer := time.AfterFunc(ledgerWait, cancel)
	defer timer.Stop()
	// A ledger can be checked only once it is whole, so a liar could drip a long one for minutes.
	allowed := ledgerWait << (f.slowLedgers / 2)
	turn := time.AfterFunc(allowed, func() {
		if f.cfg.Upstreams.hasOther(u) {
			cancel()
		}
	})
	defer func() {
		if ranOut := !turn.Stop(); ranOut && allowed < longestLedgerWait {
			f.slowLedgers++
		}
	}()
	response, err := u.open(ctx, "/ledger", nil)
	if err != nil {
		return snapshot, err
	}
	defer response.Body.Close()
	body := bufio.NewReader(&pacedReader{Reader: response.Body, timer: timer, deadline: began.Add(ledgerWait)})
	_, message, err := readFrame(body)
	if err != nil {
		return snapshot, err
	}
	if err := f.askForSeats(ctx, u); err != nil { // Validators that are unknown here may have signed the block.
		return snapshot, err
	}
	b, err := f.prove(message)
	if err != nil {
		return snapshot, err
	}
	snapshot.Height = unit.Height(b.Height)
	if snapshot.Height <= above {
		return snapshot, errors.New("its ledger is not far enough ahead")
	}
	if err := cmp.Or(f.checkAncestry(b), f.checkTimeline(b)); err != nil {
		return snapshot, err
	}
	var root unit.Hash
	copy(root[:], b.RootBefore) // which an empty block leaves as it is
	if len(b.Txs) > 0 {
		header, err := wire.Decode[block.Header](b.Txs[0])
		if err != nil {
			return snapshot, lie(err)
		}
		root = header.Ledger
	}
	snapshot.State, err = statesync.ReadLedgerWithRoot(io.LimitReader(body, maxLedgerBytes), f.cfg.Genesis, snapshot.Height, root)
	if errors.Is(err, statesync.ErrFalseLedger) {
		return snapshot, lie(err)
	}
	if err != nil {
		return snapshot, err
	}
	f.cfg.Logger.Info("fetched the ledger", "height", b.Height, "upstream", u.String(), "took", time.Since(began))
	return snapshot, nil
}

// A pacedReader puts a timer off for as long as bytes come at leastLedgerPace. At most ledgerWait can be saved up.
type pacedReader struct {
	io.Reader
	timer    *time.Timer
	deadline time.Time
}

func (r *pacedReader) Read(p []byte) (int, error) {
	n, err := r.Reader.Read(p)
	r.deadline = r.deadline.Add(time.Duration(n) * time.Second / leastLedgerPace)
	if latest := time.Now().Add(ledgerWait); r.deadline.After(latest) {
		r.deadline = latest
	}
	r.timer.Reset(time.Until(r.deadline))
	return n, err
}
