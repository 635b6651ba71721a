// Package statesync gets a recent ledger from peers for a validator that is far behind, and gives one to others.
// No donor is trusted: a ledger must have the root that its committed block gives.
package statesync

import (
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/catchup/peering"
	"github.com/halyard-exchange/halyard/internal/catchup/transfer"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/internal/orders/replica"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

const (
	// ledgerPeriod is the distance between the heights at which the ledger is offered.
	ledgerPeriod = replica.LedgerPeriod
	// haltedAfter is how long a head must stand for the chain to count as halted.
	// The head itself is then offered: those who restarted have no earlier ledger.
	haltedAfter = 3 * time.Second
	// emptyHaltedAfter takes its place for an asker with no block at all, to which a needless jump costs nothing.
	emptyHaltedAfter = time.Second
	// freshOffersAfter is how long it takes for peers to hear a want, write out a ledger, and offer it.
	// Until then they offer only what they wrote for earlier askers, whose blocks they may have pruned since.
	freshOffersAfter = 3 * peering.AskEvery / 2
	// landingWait bounds the wait for the block that goes with a ledger.
	// The wait ends after landingPatience if there is a newer ledger to try.
	landingWait, landingPatience = 30 * time.Second, 5 * time.Second
	// strandedWithBook is how much longer a validator that is only a little behind waits for its next block
	// if its book has orders. It is time enough to ask every peer, and for a slow link to clear.
	strandedWithBook = time.Minute
	// MaxLedgerChunks bounds a ledger that is taken from one peer, to 512 MiB.
	MaxLedgerChunks = 1024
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

// Service is both sides of state sync. It works as the recovery of a book does,
// but a ledger is an immutable value, so its donors write out one that they
// already hold and nobody waits for a height to come.
type Service struct {
	peering.Node
	// PeerBook, if set before Seek, is the height of the book that a peer says that it has.
	PeerBook func(unit.Validator) unit.Height

	shelf  *transfer.Shelf
	finder *transfer.Finder
	lone   *loneSeeker

	mu     sync.Mutex
	ration *transfer.Ration // apart from the book's, since a validator that jumps needs both
}

// New registers its messages with the meshes, which must not have started.
func New(node peering.Node) *Service {
	l := &Service{
		Node:   node,
		shelf:  transfer.NewShelf(node, mesh.KindLedgerChunk),
		finder: transfer.NewFinder(node, mesh.KindLedgerGet),
		lone:   newLoneSeeker(node),
		ration: transfer.NewRation(node.Room(), node.Genesis.Rules.Pace()),
	}
	node.Control.Handle(mesh.KindLedgerWant, mesh.Decoded(l.onWant))
	node.Control.Handle(mesh.KindLedgerOffer, mesh.Decoded(l.finder.OnOffer))
	node.Control.Handle(mesh.KindLedgerGet, mesh.Decoded(l.shelf.OnGet))
	node.Orders.Handle(mesh.KindLedgerChunk, mesh.Decoded(l.onChunk))
	return l
}

func (l *Service) onWant(from unit.Validator, w *transfer.Want) {
	l.mu.Lock()
	l.ration.Ask(from, *w, l.Head.Load().Height, time.Now())
	l.mu.Unlock()
	l.Control.Send(int(from), mesh.KindLedgerOffer, (&transfer.Offer{Checkpoints: l.shelf.Checkpoints()}).Append(nil))
}

func (l *Service) onChunk(from unit.Validator, c *transfer.Chunk) {
	l.finder.OnChunk(from, c)
	l.lone.onChunk(from, c)
}

// Fetched is how many chunks of a ledger have come, of how many. Both are 0 unless one is coming.
func (l *Service) Fetched() (done, total uint32) {
	if done, total = l.finder.Fetched(); total > 0 {
		return done, total
	}
	return l.lone.fetched()
}

// Serve writes out the ledger for the peers that are due one, until ctx ends.
func (l *Service) Serve(ctx context.Context) error {
	defer l.shelf.Close()
	head, since := l.Head.Load(), time.Now()
	for watch.Sleep(ctx, peering.AskEvery/2) == nil {
		if now := l.Head.Load(); now.Height != head.Height {
			head, since = now, time.Now()
		}
		s := Snapshot{head.Height, head.State}
		halted := time.Since(since) >= haltedAfter
		if !halted {
			s.Height -= s.Height % ledgerPeriod
			s.State = l.Replica.LedgerAt(s.Height)
		}
		l.shelf.Restock(l.prepare(s, halted))
	}
	return ctx.Err()
}

// prepare writes out a ledger if anybody is due it, and charges them.
func (l *Service) prepare(s Snapshot, halted bool) *transfer.Shelved {
	l.mu.Lock()
	due := l.ration.DueLedger(s.Height, halted, time.Now())
	l.mu.Unlock()
	if s.State == nil || len(due) == 0 || l.shelf.Has(s.Height) {
		return nil
	}
	item, err := l.shelf.Write(s.Height, func(w io.Writer) error { return WriteLedger(w, s.State) })
	if err != nil {
		l.Logger.Warn("could not write out the ledger", "height", s.Height, "err", err)
		return nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.ration.Charge(due, item.Bytes/transfer.LedgerBytesPerOrder, time.Now())
	return item
}

// Seek waits until the chain is more than farBehind blocks ahead, or the next
// block cannot be had. It then returns a ledger to jump to, for which chain has
// been prepared. Blocks go on being applied meanwhile, and may win the race.
func (l *Service) Seek(ctx context.Context, chain Chain, farBehind uint64) (Snapshot, error) {
	defer l.lone.stop()
	need := jumpNeed{farBehind: farBehind}
	var wants wantRun
	for watch.Sleep(ctx, peering.AskEvery/2) == nil {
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
		behind, stranded := l.behind(chain, &need)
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
	transfer.Checkpoint
	state *ledger.State
	began time.Time // its download
}

// search asks for ledgers if one is needed, and fetches one that a third of the power offers. Failing that, it may begin
// tries of the others, and does not wait for them: peers discard a ledger for which nobody asks.
func (l *Service) search(ctx context.Context, chain Chain, need *jumpNeed, wants *wantRun) *fetchedLedger {
	targets, needed := l.targets(chain, need)
	if !needed {
		return nil
	}
	l.ask(targets.from)
	if wants.extend(time.Now()) < freshOffersAfter {
		return nil
	}
	offers := l.finder.Survey()
	best, donors := offers.Best(func(h unit.Height) bool { return h >= targets.from })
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

func (l *Service) ask(from unit.Height) {
	l.Control.Broadcast(mesh.KindLedgerWant, (&transfer.Want{From: from}).Append(nil))
}

// A wantRun is a series of wants with no pause so long that peers would stop writing out ledgers.
type wantRun struct{ first, last time.Time }

// extend notes a want, and returns how long the run has lasted.
func (r *wantRun) extend(now time.Time) time.Duration {
	if now.Sub(r.last) >= transfer.AskLife {
		r.first = now
	}
	r.last = now
	return now.Sub(r.first)
}

// behind is chain.Behind, which waits some seconds for the next block in case it is on its way. A validator with no orders
// to lose waits less if every peer says that it lacks that block, and the chain has halted and may be waiting for it.
func (l *Service) behind(chain Chain, need *jumpNeed) (blocks uint64, stranded bool) {
	blocks, stranded = chain.Behind()
	now := time.Now()
	need.noteTop(l.Head.Load().Height+unit.Height(blocks), now)
	hasHalted := need.hasHalted(now) || l.Head.Load().Height == 0 && now.Sub(need.topSince) >= emptyHaltedAfter
	waitsInVain := blocks > 0 && hasHalted && chain.NextBlockIsGone()
	return blocks, stranded || waitsInVain && !l.mayHaveOrders()
}

func (l *Service) mayHaveOrders() bool {
	book := l.Replica.Position.Load()
	return book.Book.Orders > 0 || book.Restoring
}

func (l *Service) targets(chain Chain, need *jumpNeed) (targets, bool) {
	behind, stranded := l.behind(chain, need)
	// A book is not worth waiting for once every peer has pruned the block that it needs next.
	hasOrders := l.mayHaveOrders() && !chain.NextBlockIsGone()
	head := l.Head.Load().Height
	need.hasSpareBook = false
	for v := 0; l.PeerBook != nil && v < l.Room(); v++ {
		need.hasSpareBook = need.hasSpareBook || l.PeerBook(unit.Validator(v)) >= head+unit.Height(behind)
	}
	return need.targets(head, behind, stranded, hasOrders, time.Now())
}

// A jumpNeed decides whether a validator should jump.
type jumpNeed struct {
	farBehind uint64
	following time.Time // when the validator was last not stranded

	top          unit.Height // the highest that is known to be decided
	topSince     time.Time
	hasSpareBook bool // a peer says that it has the book of that height, so this validator's is not the last
}

func (n *jumpNeed) noteTop(decided unit.Height, now time.Time) {
	if decided > n.top {
		n.top, n.topSince = decided, now
	}
}

// hasHalted reports whether the top has long been the same.
func (n *jumpNeed) hasHalted(now time.Time) bool {
	return n.top > 0 && now.Sub(n.topSince) >= haltedAfter
}

// targets are the heights that are worth a jump.
type targets struct {
	from, to unit.Height // to is the highest that is known to be decided
	urgent   bool        // the next block cannot be had, or the chain may be waiting for this validator
}

// allowLone reports whether a ledger is worth a try though only its donors vouch for it.
func (t targets) allowLone(c transfer.Checkpoint) bool {
	return t.from <= c.Height && c.Height <= t.to && c.Chunks.Count <= MaxLedgerChunks
}

func (n *jumpNeed) targets(head unit.Height, behind uint64, stranded, hasOrders bool, now time.Time) (t targets, needed bool) {
	if !stranded || n.following.IsZero() {
		n.following = now
	}
	// The next height is never worth a jump, which would need that block just the same.
	t = targets{from: head + 2, to: head + unit.Height(behind)}
	n.noteTop(t.to, now)
	guardsBook := hasOrders && behind <= n.farBehind && now.Sub(n.following) < strandedWithBook
	if stranded && !guardsBook {
		t.urgent = true
		return t, t.from <= t.to
	}
	t.from = max(t.from, head+unit.Height(n.farBehind/2)+1)
	// If all but a few have lost their disks, no third can offer a ledger, and nothing trades while every block is applied again.
	t.urgent = (!hasOrders || n.hasSpareBook) && n.hasHalted(now)
	return t, behind > n.farBehind
}

// fetch trusts no donor: the ledger must have the root that its committed block gives.
func (l *Service) fetch(ctx context.Context, chain Chain, c transfer.Checkpoint, donors []unit.Validator) (state *ledger.State, err error) {
	root, err := l.awaitRoot(ctx, chain, c.Height)
	if err != nil {
		return nil, err
	}
	err = l.finder.Fetch(ctx, c, donors, func(r io.Reader) (err error) {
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
func (l *Service) awaitRoot(ctx context.Context, chain Chain, height unit.Height) (unit.Hash, error) {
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
		_, donors := l.finder.Survey().Best(func(h unit.Height) bool { return h > height })
		if donors != nil {
			return root, errors.New("its block has not come, and a newer ledger is on offer")
		}
	}
}

// rootAfter is the ledger's root after the committed block of a height that is ahead. It waits only briefly for that block.
func rootAfter(ctx context.Context, chain Chain, height unit.Height) (root unit.Hash, err error) {
	ctx, cancel := context.WithTimeout(ctx, peering.AskEvery)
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
