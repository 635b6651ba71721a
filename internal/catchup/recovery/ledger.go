package recovery

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"math"
	"sync"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/internal/orders/replica"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

const (
	// ledgerPeriod is the distance between the heights at which the ledger is offered.
	ledgerPeriod = replica.LedgerPeriod
	// haltedAfter is how long a head must stand for the chain to count as halted.
	// The head itself is then offered: those who restarted have no earlier ledger.
	haltedAfter = 3 * time.Second
	// freshOffersAfter is how long it takes for peers to hear a want, write out a ledger, and offer it.
	// Until then they offer only what they wrote for earlier askers, whose blocks they may have pruned since.
	freshOffersAfter = 3 * askEvery / 2
	// landingWait bounds the wait for the block that goes with a ledger.
	// The wait ends after landingPatience if there is a newer ledger to try.
	landingWait, landingPatience = 30 * time.Second, 5 * time.Second
	// strandedWithBook is how much longer a validator that is only a little behind waits for its next block
	// if its book has orders. It is time enough to ask every peer, and for a slow link to clear.
	strandedWithBook = time.Minute
	// maxLedgerChunks bounds a ledger that is taken from one peer, to 512 MiB.
	maxLedgerChunks = 1024
)

// Chain is the consensus engine; see package engine.
type Chain interface {
	Behind() (blocks uint64, stranded bool)
	NextBlockIsGone() bool
	BlockAhead(ctx context.Context, height uint64) (txs [][]byte, rootBefore []byte, err error)
	PrepareJump(ctx context.Context, height uint64) error
}

// A Snapshot is the ledger after the block of a height.
type Snapshot struct {
	Height unit.Height
	State  *ledger.State
}

// Ledgers is both sides of state sync. It works as the recovery of a book does,
// but a ledger is an immutable value, so its donors write out one that they
// already hold and nobody waits for a height to come.
type Ledgers struct {
	Config
	shelf  *shelf
	finder *finder
	lone   *loneSeeker

	mu     sync.Mutex
	ration *ration // apart from the book's, since a validator that jumps needs both
}

// NewLedgers registers its messages with the meshes, which must not have started.
func NewLedgers(cfg Config) *Ledgers {
	l := &Ledgers{
		Config: cfg,
		shelf:  newShelf(cfg, mesh.KindLedgerChunk),
		finder: newFinder(cfg, mesh.KindLedgerGet),
		lone:   newLoneSeeker(cfg),
		ration: newRation(cfg.room(), cfg.Genesis.Rules.Pace()),
	}
	cfg.Control.Handle(mesh.KindLedgerWant, mesh.Decoded(l.onWant))
	cfg.Control.Handle(mesh.KindLedgerOffer, mesh.Decoded(l.finder.onOffer))
	cfg.Control.Handle(mesh.KindLedgerGet, mesh.Decoded(l.shelf.onGet))
	cfg.Orders.Handle(mesh.KindLedgerChunk, mesh.Decoded(l.onChunk))
	return l
}

func (l *Ledgers) onWant(from unit.Validator, w *want) {
	l.mu.Lock()
	l.ration.ask(from, *w, l.Head.Load().Height, time.Now())
	l.mu.Unlock()
	l.Control.Send(int(from), mesh.KindLedgerOffer, (&offer{Checkpoints: l.shelf.checkpoints()}).Append(nil))
}

func (l *Ledgers) onChunk(from unit.Validator, c *chunk) {
	l.finder.onChunk(from, c)
	l.lone.onChunk(from, c)
}

// Fetched is how many chunks of a ledger have come, of how many. Both are 0 unless one is coming.
func (l *Ledgers) Fetched() (done, total uint32) {
	if done, total = l.finder.fetched(); total > 0 {
		return done, total
	}
	return l.lone.fetched()
}

// Serve writes out the ledger for the peers that are due one, until ctx ends.
func (l *Ledgers) Serve(ctx context.Context) error {
	defer l.shelf.close()
	head, since := l.Head.Load(), time.Now()
	for watch.Sleep(ctx, askEvery/2) == nil {
		if now := l.Head.Load(); now.Height != head.Height {
			head, since = now, time.Now()
		}
		s := Snapshot{head.Height, head.State}
		halted := time.Since(since) >= haltedAfter
		if !halted {
			s.Height -= s.Height % ledgerPeriod
			s.State = l.Replica.LedgerAt(s.Height)
		}
		l.shelf.restock(l.prepare(s, halted))
	}
	return ctx.Err()
}

// prepare writes out a ledger if anybody is due it, and charges them.
func (l *Ledgers) prepare(s Snapshot, halted bool) *shelved {
	l.mu.Lock()
	due := l.ration.dueLedger(s.Height, halted, time.Now())
	l.mu.Unlock()
	if s.State == nil || len(due) == 0 || l.shelf.has(s.Height) {
		return nil
	}
	item, err := l.shelf.write(s.Height, func(w io.Writer) error { return WriteLedger(w, s.State) })
	if err != nil {
		l.Logger.Warn("could not write out the ledger", "height", s.Height, "err", err)
		return nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.ration.charge(due, item.bytes/ledgerBytesPerOrder, time.Now())
	return item
}

// Seek waits until the chain is more than farBehind blocks ahead, or the next
// block cannot be had. It then returns a ledger to jump to, for which chain has
// been prepared. Blocks go on being applied meanwhile, and may win the race.
func (l *Ledgers) Seek(ctx context.Context, chain Chain, farBehind uint64) (Snapshot, error) {
	defer l.lone.stop()
	need := jumpNeed{farBehind: farBehind}
	var wants wantRun
	for watch.Sleep(ctx, askEvery/2) == nil {
		f := l.lone.found()
		if f == nil {
			f = l.search(ctx, chain, &need, &wants)
		}
		if err := l.lone.outdated.Load(); err != nil {
			return Snapshot{}, *err
		}
		if f == nil {
			continue
		}
		if err := prepareJump(ctx, chain, f.Height); err != nil {
			l.Logger.Warn("could not fetch the ledger", "height", f.Height, "err", err)
			continue
		}
		// A jump costs the book in memory, so it is made only if the blocks have not come meanwhile.
		behind, stranded := chain.Behind()
		if !stranded && behind <= farBehind/2 {
			l.Logger.Info("not jumping to the ledger that was fetched: the blocks came first", "height", f.Height)
			continue
		}
		l.Logger.Info("fetched the ledger", "height", f.Height, "chunks", f.Chunks.Count, "took", time.Since(f.began))
		return Snapshot{f.Height, f.state}, nil
	}
	return Snapshot{}, ctx.Err()
}

// A fetchedLedger has the root that its committed block gives.
type fetchedLedger struct {
	checkpoint
	state *ledger.State
	began time.Time // its download
}

// search asks for ledgers if one is needed, and fetches one that a third of the power offers. Failing that, it may begin
// tries of the others, and does not wait for them: peers discard a ledger for which nobody asks.
func (l *Ledgers) search(ctx context.Context, chain Chain, need *jumpNeed, wants *wantRun) *fetchedLedger {
	targets, needed := l.targets(chain, need)
	if !needed {
		return nil
	}
	l.ask(targets.from)
	if wants.extend(time.Now()) < freshOffersAfter {
		return nil
	}
	offers := l.finder.survey()
	best, donors := offers.best(func(h unit.Height) bool { return h >= targets.from })
	if donors == nil {
		if targets.urgent {
			rootAt := func(ctx context.Context, h unit.Height) (unit.Hash, error) { return l.awaitRoot(ctx, chain, h) }
			l.lone.beginTries(ctx, offers, targets.allowLone, rootAt)
		}
		return nil
	}
	l.lone.stop()
	began := time.Now()
	state, err := l.fetch(ctx, chain, best, donors)
	if err != nil {
		l.Logger.Warn("could not fetch the ledger", "height", best.Height, "err", err)
		return nil
	}
	return &fetchedLedger{best, state, began}
}

func (l *Ledgers) ask(from unit.Height) {
	l.Control.Broadcast(mesh.KindLedgerWant, (&want{from}).Append(nil))
}

// A wantRun is a series of wants with no pause so long that peers would stop writing out ledgers.
type wantRun struct{ first, last time.Time }

// extend notes a want, and returns how long the run has lasted.
func (r *wantRun) extend(now time.Time) time.Duration {
	if now.Sub(r.last) >= askLife {
		r.first = now
	}
	r.last = now
	return now.Sub(r.first)
}

func (l *Ledgers) targets(chain Chain, need *jumpNeed) (targets, bool) {
	behind, stranded := chain.Behind()
	book := l.Replica.Position.Load()
	mayHaveOrders := book.Book.Orders > 0 || book.Restoring
	// A book is not worth waiting for once every peer has pruned the block that it needs next.
	hasOrders := mayHaveOrders && !chain.NextBlockIsGone()
	return need.targets(l.Head.Load().Height, behind, stranded, hasOrders, time.Now())
}

// A jumpNeed decides whether a validator should jump.
type jumpNeed struct {
	farBehind uint64
	following time.Time // when the validator was last not stranded
}

// targets are the heights that are worth a jump.
type targets struct {
	from, to unit.Height // to is the highest that is known to be decided
	urgent   bool        // the next block cannot be had, so nothing but a jump will do
}

// allowLone reports whether a ledger is worth a try though only its donors vouch for it.
func (t targets) allowLone(c checkpoint) bool {
	return t.from <= c.Height && c.Height <= t.to && c.Chunks.Count <= maxLedgerChunks
}

func (n *jumpNeed) targets(head unit.Height, behind uint64, stranded, hasOrders bool, now time.Time) (t targets, needed bool) {
	if !stranded || n.following.IsZero() {
		n.following = now
	}
	// The next height is never worth a jump, which would need that block just the same.
	t = targets{from: head + 2, to: head + unit.Height(behind)}
	guardsBook := hasOrders && behind <= n.farBehind && now.Sub(n.following) < strandedWithBook
	if stranded && !guardsBook {
		t.urgent = true
		return t, t.from <= t.to
	}
	t.from = max(t.from, head+unit.Height(n.farBehind/2)+1)
	return t, behind > n.farBehind
}

// fetch trusts no donor: the ledger must have the root that its committed block gives.
func (l *Ledgers) fetch(ctx context.Context, chain Chain, c checkpoint, donors []unit.Validator) (state *ledger.State, err error) {
	root, err := l.awaitRoot(ctx, chain, c.Height)
	if err != nil {
		return nil, err
	}
	err = l.finder.fetch(ctx, c, donors, func(r io.Reader) (err error) {
		state, err = l.lone.read(r, c.Height, root)
		return err
	})
	return state, err
}

func prepareJump(ctx context.Context, chain Chain, height unit.Height) error {
	ctx, cancel := context.WithTimeout(ctx, landingWait)
	defer cancel()
	return chain.PrepareJump(ctx, uint64(height))
}

// awaitRoot waits for the block that gives a ledger's root. Every peer may have pruned that block,
// and nothing proves so. If it does not come soon, peers are therefore asked for a newer ledger.
func (l *Ledgers) awaitRoot(ctx context.Context, chain Chain, height unit.Height) (unit.Hash, error) {
	for began := time.Now(); ; {
		root, err := rootAfter(ctx, chain, height)
		waited := time.Since(began)
		if !errors.Is(err, context.DeadlineExceeded) || ctx.Err() != nil || waited > landingWait {
			return root, err
		}
		if waited < landingPatience {
			continue
		}
		l.ask(height + 1)
		_, donors := l.finder.survey().best(func(h unit.Height) bool { return h > height })
		if donors != nil {
			return root, errors.New("its block has not come, and a newer ledger is on offer")
		}
	}
}

// rootAfter is the ledger's root after the committed block of a height that is ahead. It waits only briefly for that block.
func rootAfter(ctx context.Context, chain Chain, height unit.Height) (root unit.Hash, err error) {
	ctx, cancel := context.WithTimeout(ctx, askEvery)
	defer cancel()
	txs, rootBefore, err := chain.BlockAhead(ctx, uint64(height))
	if err != nil {
		return root, err
	}
	if len(txs) == 0 { // An empty block changes nothing.
		copy(root[:], rootBefore)
		return root, nil
	}
	header, err := wire.Decode[block.Header](txs[0])
	if err != nil {
		return root, err
	}
	return header.Ledger, nil
}

// WriteLedger writes the same bytes on every validator: the proof of its charters, if it has one, and its records in key order.
func WriteLedger(w io.Writer, state *ledger.State) (err error) {
	var record []byte
	put := func(key, value []byte) {
		if err == nil {
			record = wire.AppendBytes(wire.AppendBytes(record[:0], key), value)
			_, err = w.Write(record)
		}
	}
	if proof := state.ProveCharters(); proof != nil {
		put(nil, proof.Append(nil))
	}
	state.Changes(nil, put)
	return err
}

// ReadLedger reads what WriteLedger wrote. The caller must compare its root with one that it trusts.
func ReadLedger(from io.Reader, g *genesis.Genesis) (*ledger.State, error) {
	encoded, err := io.ReadAll(from)
	if err != nil {
		return nil, err
	}
	return loadLedger(encoded, g)
}

// ErrFalseLedger says that a ledger which has come whole is not the one that was expected.
var ErrFalseLedger = errors.New("a false ledger")

// ReadLedgerWithRoot is ReadLedger for bytes that nobody vouches for. It checks their
// root before it loads them, since a loaded ledger can take twenty times their size.
// Its error wraps genesis.ErrUpgradeNeeded only if the root proves that this binary cannot go on from that height.
func ReadLedgerWithRoot(from io.Reader, g *genesis.Genesis, height unit.Height, root unit.Hash) (*ledger.State, error) {
	encoded, err := io.ReadAll(from)
	if err != nil {
		return nil, err
	}
	if err := checkCharters(encoded, root, height); err != nil {
		return nil, err
	}
	r := wire.NewReader(encoded)
	got, err := ledger.RootOf(g, recordsIn(r))
	if err := errors.Join(err, r.Err()); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrFalseLedger, err)
	}
	if got != root {
		return nil, wrongRoot(got, root)
	}
	return loadLedger(encoded, g)
}

func wrongRoot(got, want unit.Hash) error {
	return fmt.Errorf("%w: its ledger has the root %v, but the block gives %v", ErrFalseLedger, got, want)
}

// checkCharters reads the proof that begins a ledger, under an empty key. Its layout is the same in every protocol
// from 2 on, so it can be checked even if the records that follow cannot.
func checkCharters(encoded []byte, root unit.Hash, height unit.Height) error {
	const maxProofBytes = 16 << 20
	r := wire.NewReader(encoded)
	if key := r.Bytes(math.MaxInt32); len(key) > 0 {
		return nil
	}
	proof, err := wire.Decode[block.CharterProof](r.Bytes(maxProofBytes))
	if err != nil {
		return fmt.Errorf("%w: the proof of its charters is %w", ErrFalseLedger, err)
	}
	if got := proof.Root(); got != root {
		return wrongRoot(got, root)
	}
	return proof.Charters.CheckProtocol(height + 1)
}

func loadLedger(encoded []byte, g *genesis.Genesis) (*ledger.State, error) {
	r := wire.NewReader(encoded)
	state, err := ledger.Load(g, recordsIn(r))
	return state, errors.Join(err, r.Err())
}

// recordsIn yields keys and values until r ends or fails. It leaves out the proof of the charters.
func recordsIn(r *wire.Reader) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		for len(r.Rest()) > 0 && r.Err() == nil {
			key := r.Bytes(math.MaxInt32)
			value := r.Bytes(math.MaxInt32)
			if len(key) > 0 && !yield(key, value) {
				return
			}
		}
	}
}
