package gossip

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/halyard-exchange/halyard/internal/base/cores"
	"github.com/halyard-exchange/halyard/internal/base/cputime"
	"github.com/halyard-exchange/halyard/internal/consensus/conduct"
	"github.com/halyard-exchange/halyard/internal/core/budget"
	"github.com/halyard-exchange/halyard/internal/core/floor"
	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/internal/store/cancellog"
	"github.com/halyard-exchange/halyard/internal/store/cutlog"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Defaults for what a Config leaves zero.
const (
	DefaultRetainBytes = 320 << 20
	DefaultRetainFor   = 2 * time.Minute
)

// defaultSealInterval grows with the network, so that a validator gets no more
// than so many batches a second. Each costs it a packet and a signature.
func defaultSealInterval(validators int) time.Duration {
	const least, batchesPerSecond = 25 * time.Millisecond, 1500
	return max(least, time.Duration(validators)*time.Second/batchesPerSecond)
}

// tickInterval paces adverts and repair.
const tickInterval = 50 * time.Millisecond

// Errors of Read and Judge.
var (
	ErrBadCut   = lane.ErrBadCut
	ErrTooLarge = lane.ErrTooLarge
	ErrNotLevel = lane.ErrNotLevel
)

// Span is one block's input.
type Span = lane.Span

// Config is what a Gossip needs.
type Config struct {
	Genesis         *genesis.Genesis
	Self            unit.Validator
	Key             ed25519.PrivateKey
	Orders, Control mesh.Network  // not yet started; kinds 1 to 15 of each are gossip's
	Cuts            *cutlog.Log   // where the cuts that this validator witnesses or follows are saved
	SealInterval    time.Duration // the longest that an envelope waits for its batch
	DirectRate      int           // the upload in bytes a second beyond which this validator's lane goes through relays
	// The batches of committed blocks are kept for laggards within both of these.
	// Until a quorum's books are past them they may take twice RetainBytes.
	RetainBytes int
	RetainFor   time.Duration
	// HasObservers keeps in memory what the disk has too, since BatchesOf does not read the disk.
	HasObservers bool
	Logger       *slog.Logger // optional
	// Caught, if set, hears of each forked lane and void batch. It must not block.
	Caught func(conduct.Lie)
	Known  *signature.Memory // optional; it learns of the signatures that are verified
	Seal   lane.Sealer       // optional
	// Cancels, if set, is where the cancels of uncommitted batches are saved; see protocol3_saved_cancels.go.
	Cancels *cancellog.Log
	// Liars, if set, lists those that have been caught lying, as long as they are at most f.
	Liars func() []unit.Validator
	// Wary, if set, reports whether liars may be spoiling turns just now; see branches.go.
	Wary func() bool
	// Unready, if set, reports whether this validator should be given no turns to propose. Its reports say so.
	Unready func() bool
	// Silent, if set, lists in order the seats whose votes this validator is not getting. Its reports name them.
	Silent func() []unit.Validator
	// Strain, if set, is what its reports say of the time that its book spends matching; see block.Load.Strain.
	Strain func() int
	// Matched, if set, is the work that its book has matched since the last call, and how long that took. It must not wait for a match.
	Matched func() (unit.Work, time.Duration)
	// Proposers, if set, lists the validators that are about to propose; see adverts.go.
	Proposers func() []unit.Validator
	// Capacity is the work a second that the operator says this validator can do. With 0 it goes by the number of cores.
	Capacity lane.Work
	// CPU, if set, gives the processor time that the whole validator has used. That shows whether its cores are full.
	CPU func() cputime.Reading
	// RestoredTo is the newest block of the last archive that the operator restored from a copy, or 0; see Forgotten.
	RestoredTo unit.Height
	// IsFirstRun says that this validator's lane has had no earlier run. No disk can show that; see restartDelay.
	IsFirstRun bool
}

// Stats counts what gossip has done since it started, and what it holds now.
type Stats struct {
	Sealed         uint64 // batches of our own
	Entrusted      uint64 // those of them that went through relays
	Received       uint64 // batches from peers, whatever became of them
	ReceivedBytes  uint64
	Duplicates     uint64
	DuplicateBytes uint64
	Kept           uint64 // each is distinct from all that were held when it came
	KeptBytes      uint64
	Vouched        uint64 // those of them that were not verified, because a committed block vouched for them
	Rounds         uint64 // of verification
	Dropped        uint64 // for want of room, or because no block can use them
	Void           uint64
	Forged         uint64 // also those that could not be parsed
	Pulls          uint64 // stretches of a lane asked for
	ServedBytes    uint64 // in answer to pulls, or spread

	Load block.Load // as last reported

	Backlog       lane.Work // ours, not yet committed
	Loose         lane.Work // everyone's, not known to be committed
	RetainedBytes int
}

// Gossip is one validator's end of all lanes. Any goroutine may call its methods.
//
// Each of its parts has one job. The Gossip itself runs them, advertises what they hold, and chooses and reads cuts.
type Gossip struct {
	*holdings
	*intake
	*relayer
	*puller
	*server
	*reloader
	*claimer

	abstains atomic.Bool // see Abstain
	seatedBy seatedBy    // only Committed uses it

	// Guarded by mu.
	credits lane.Credits // as of the last block
	doubt   doubt
}

// New registers gossip's handlers, so call it before starting the meshes.
func New(cfg Config) *Gossip {
	cfg.SealInterval = cmp.Or(cfg.SealInterval, defaultSealInterval(cfg.Genesis.Validators.Sitting()))
	cfg.DirectRate = cmp.Or(cfg.DirectRate, DefaultDirectRate)
	cfg.RetainBytes = cmp.Or(cfg.RetainBytes, DefaultRetainBytes)
	cfg.RetainFor = cmp.Or(cfg.RetainFor, DefaultRetainFor)
	cfg.Capacity = budget.Capacity(cfg.Capacity, cores.Count(), cfg.Genesis.Rules.BlockInterval)
	cfg.Logger = cmp.Or(cfg.Logger, slog.New(slog.DiscardHandler))
	n, now := len(cfg.Genesis.Validators), time.Now()
	held := &holdings{cfg: cfg, started: now, store: lane.NewStore(n).AtPace(cfg.Genesis.Rules.Pace()), peers: newPeers(n)}
	held.stopwatch.started, held.claimWake, held.tally = now, newSignal(), floor.NewTally(cfg.Self, held.store)
	held.Publisher = newPublisher(&held.cfg, now)
	g := &Gossip{holdings: held}
	g.server = &server{holdings: held, ration: newRation(n)}
	g.reloader = &reloader{holdings: held, diskWake: newSignal()}
	g.claimer = &claimer{holdings: held, floorsRose: newSignal()}
	g.intake = &intake{holdings: held, checkWake: newSignal(), checkNow: newSignal(), inbox: newInbox(n)}
	g.puller = &puller{
		holdings: held, intake: g.intake, reloader: g.reloader,
		pullWake: newSignal(), repair: repair{requests: map[stretch]*request{}},
	}
	g.onAnswered = g.answered
	g.relayer = &relayer{
		holdings: held, intake: g.intake,
		router: newRouter(cfg.Genesis.Validators, cfg.Self), forwardUpload: rate.NewLimiter(maxForwardRate, maxForwardBurst),
	}

	g.handle(cfg.Orders, mesh.KindPush, func(from int, msg []byte) { g.onBatch(unit.Validator(from), lane.Direct, msg) })
	g.handle(cfg.Orders, mesh.KindRelay, func(from int, msg []byte) { g.onBatch(unit.Validator(from), lane.Relayed, msg) })
	g.handle(cfg.Orders, mesh.KindEntrust, mesh.Decoded(g.onEntrusted))
	g.handle(cfg.Orders, mesh.KindForward, func(from int, msg []byte) { g.onForwarded(unit.Validator(from), msg) })
	g.handle(cfg.Orders, mesh.KindClaims, mesh.Decoded(g.onClaims))
	g.handle(cfg.Control, mesh.KindMissed, mesh.Decoded(g.onMissed))
	g.handle(cfg.Orders, mesh.KindServed, mesh.Decoded(g.onServed))
	g.handle(cfg.Control, mesh.KindAdvert, mesh.Decoded(g.onAdvert))
	g.handle(cfg.Control, mesh.KindPull, mesh.Decoded(g.onPull))
	g.handle(cfg.Control, mesh.KindForks, mesh.Decoded(g.onForks))
	return g
}

// Run seals, verifies and repairs until ctx ends.
func (g *Gossip) Run(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	running.Go(func() { g.sendLoop(ctx) })
	running.Go(func() { g.verifyLoop(ctx) })
	running.Go(func() { g.followBook(ctx) })
	running.Go(func() { g.followPeers(ctx) })
	running.Go(func() { g.checkDueLoop(ctx) })
	running.Go(func() { g.reloadLoop(ctx) })
	running.Go(func() { g.saveFloorsLoop(ctx) })
	if g.cfg.Cancels != nil {
		running.Go(func() { g.saveCancelsLoop(ctx) })
	}
	if g.cfg.CPU != nil {
		running.Go(func() { g.watchCores(ctx) })
	}

	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	for tick := 0; ; {
		select {
		case <-ticker.C:
			tick++
			g.advertise(tick)
			g.probe(tick)
			g.tickQueue()
		case <-g.pullWake:
		case <-ctx.Done():
			return
		}
		g.pull()
	}
}

// Choose is the newest level cut after from whose batches are all here and
// verified, with at most that much work.
func (g *Gossip) Choose(from block.Cut, credits lane.Credits, room lane.Work) block.Cut {
	g.mu.Lock()
	defer g.mu.Unlock()
	credits = g.holdBack(from, credits)
	g.explainForks()
	return g.store.Choose(from, credits, room)
}

// Fallback is the cut to try when that of Choose has failed; see lane.Store.Fallback.
func (g *Gossip) Fallback(from block.Cut, credits lane.Credits, room lane.Work) block.Cut {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.explainForks()
	return g.store.Fallback(from, credits, room)
}

// Read returns what the lanes carry after from and up to to. It waits until all
// of that is here, pulling from source first and then from others. Every batch has
// been verified, unless a committed block vouches for it. Judge refuses a cut with one of those.
//
// It is safe on any cuts. It fails with ErrBadCut or ErrTooLarge as soon as
// that shows, and waits until ctx ends for a batch that nobody has.
func (g *Gossip) Read(ctx context.Context, from, to block.Cut, source unit.Validator) (Span, error) {
	g.mu.Lock()
	began, named := g.now(), g.firstNamed(to)
	r := &reader{walk: g.store.Walk(from, to, named), to: to, source: source, done: newSignal()}
	if !r.walk.Done() {
		g.readers = append(g.readers, r)
		g.mu.Unlock()
		g.checkNow.raise()
		firstPull := time.AfterFunc(gapGrace.Duration(), g.pullWake.raise)
		r.done.wait(ctx)
		firstPull.Stop()
		g.mu.Lock()
		g.readers = slices.DeleteFunc(g.readers, func(other *reader) bool { return other == r })
		g.noteWithheld(r.walk.Pulled(), g.now()-began)
	}
	g.store.Close(r.walk)
	if !r.walk.Done() {
		if int(source) < len(g.peers) {
			g.peers[source].abandoned = namedCut{to, named}
		}
		g.mu.Unlock()
		return Span{}, ctx.Err()
	}
	batches, err := r.walk.Batches()
	g.mu.Unlock()
	known := g.charters.Load()
	return lane.MergeAmong(batches, len(to), lane.WeightsUnder(known.History, known.next)), err
}

// Judge, after a Read of the same cuts, returns ErrNotLevel if to leaves out
// batches that had long been here when its freshest arrived.
func (g *Gossip) Judge(from, to block.Cut, credits lane.Credits) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.store.Judge(from, to, credits)
}

// A Ledger is what gossip needs to know of a committed state.
type Ledger interface {
	Cut() block.Cut
	Time() unit.Time
	Budget() budget.Budget
	CancelOnly() bool
	LatestReports() []*block.Report
	Charters() charter.History
}

// Committed gives the newest state of the ledger: first at start-up, then after each block.
// Usage is what that block's witnesses vouch for, and nil if it had none or is not at hand. Fills is how many it made.
func (g *Gossip) Committed(height unit.Height, state Ledger, usage []block.Usage, fills int) {
	g.followSeats(state.Charters(), height+1)
	backlog := g.commitToStore(height, state, usage)
	g.committed(height, state, usage, fills, backlog)
	g.commitClaims(state)
}

// commitToStore does the part of Committed that concerns all lanes. It returns the work that they still have uncommitted.
func (g *Gossip) commitToStore(height unit.Height, state Ledger, usage []block.Usage) (backlog lane.Work) {
	g.mu.Lock()
	defer g.mu.Unlock()
	cut := state.Cut()
	g.setShares(state.Budget())
	g.store.Commit(height, cut, g.now())
	for _, tip := range g.store.Vouch(height, usage) {
		g.takeVouchedFromInbox(tip)
	}
	g.wakeReaders()
	g.diskWake.raise() // It may have witnessed this block before its last start.
	g.reviewParked()
	quorumPast := g.quorumBookHeight()
	g.prune(quorumPast)
	g.cfg.Cuts.Committed(height, cut, quorumPast)
	return g.totalBacklog()
}

// setShares says how much of what each peer sends counts as the network's load, and how much
// of it is forwarded: what its lane could commit.
func (g *Gossip) setShares(b budget.Budget) {
	g.credits = b.Credits()
	now := time.Now()
	for i, l := range b.Lanes {
		for _, limiter := range []*rate.Limiter{g.peers[i].share, g.peers[i].entrustable} {
			limiter.SetLimitAt(now, rate.Limit(l.Rate))
			limiter.SetBurstAt(now, int(max(l.Credit, lane.MaxBatchWork)))
		}
	}
}

// Followed says that the book is now at this height and cut, by applying a
// block or by starting there. From the first call on, the batches of the next
// committed blocks are fetched without waiting for a Read.
func (g *Gossip) Followed(height unit.Height, cut block.Cut) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.hasNoBook = false
	g.store.Follow(height, cut)
	g.diskWake.raise()
	g.reviewParked()
}

// Rebuilding is Followed for a book that is being made from a snapshot, and that this validator does not claim yet.
// The first call gives the blocks since the snapshot.
func (g *Gossip) Rebuilding(height unit.Height, cut block.Cut, since []lane.Step) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.hasNoBook = true
	g.store.Rewind(height, cut, since, g.now())
	if len(since) > 0 {
		g.reloaded, g.reloadTo = height, since[len(since)-1].Height
	}
	g.diskWake.raise()
	g.pullWake.raise()
	g.reviewParked()
}

// Stats returns the counters.
func (g *Gossip) Stats() Stats {
	load, backlog := g.loadAndBacklog()

	g.mu.Lock()
	defer g.mu.Unlock()
	stats := g.stats
	stats.Load = load
	stats.Backlog, stats.Loose, stats.RetainedBytes = backlog, g.store.LooseWork(), g.store.RetainedBytes()
	return stats
}

// A signal wakes one goroutine. Raising it twice is the same as raising it once.
type signal chan struct{}

func newSignal() signal { return make(signal, 1) }

func (s signal) raise() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// wait reports false if ctx ended first.
func (s signal) wait(ctx context.Context) bool {
	select {
	case <-s:
		return true
	case <-ctx.Done():
		return false
	}
}
