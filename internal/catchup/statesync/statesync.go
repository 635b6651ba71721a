// Package statesync gets a recent ledger from peers for a validator that is far behind, and gives one to others.
// No donor is trusted: a ledger must have the root that its committed block gives.
package statesync

import (
	"context"
	"errors"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/durable"
	"github.com/halyard-exchange/halyard/internal/catchup/peering"
	"github.com/halyard-exchange/halyard/internal/catchup/transfer"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

const (
	// haltedAfter is how long a head must stand for the chain to count as halted.
	// The head itself is then offered: those who restarted have no earlier ledger.
	haltedAfter = 3 * time.Second
	// freshOffersAfter is how long it takes for peers to hear a want, write out a ledger, and offer it.
	// Until then they offer only what they wrote for earlier askers, whose blocks they may have pruned since.
	freshOffersAfter = 3 * peering.AskEvery / 2
	// landingWait bounds the wait for the block that goes with a ledger.
	landingWait = 30 * time.Second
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

// Service is both sides of state sync.
type Service struct {
	*donor
	// PeerBook, if set before Seek, is the height of the book that a peer says that it has.
	PeerBook func(unit.Validator) unit.Height
	// FarBehindWithBook, if set before Seek, takes the place of its farBehind while this validator has a book.
	FarBehindWithBook uint64

	fetcher  *transfer.Fetcher
	checking chan struct{} // It is full while a ledger is in memory, so that only one is.
}

// New registers its messages with the meshes, which must not have started.
func New(node peering.Node) *Service {
	l := &Service{donor: newDonor(node), fetcher: transfer.NewFetcher(node, mesh.KindLedgerGet), checking: make(chan struct{}, 1)}
	node.Control.Handle(mesh.KindLedgerWant, mesh.Decoded(l.onWant))
	node.Control.Handle(mesh.KindLedgerOffer, mesh.Decoded(l.fetcher.OnOffer))
	node.Control.Handle(mesh.KindLedgerGet, mesh.Decoded(l.onGet))
	node.Orders.Handle(mesh.KindLedgerChunk, mesh.Decoded(l.fetcher.OnChunk))
	return l
}

// Fetched is how many chunks of a ledger have come, of how many. Both are 0 unless one is coming.
func (l *Service) Fetched() (done, total uint32) { return l.fetcher.Fetched() }

// Seek waits until the chain is more than farBehind blocks ahead, or the next
// block cannot be had. It then returns a ledger to jump to, for which chain has
// been prepared. Blocks go on being applied meanwhile, and may win the race.
func (l *Service) Seek(ctx context.Context, chain Chain, farBehind uint64) (Snapshot, error) {
	defer l.fetcher.Stop()
	need, ended := jumpNeed{}, make(chan fetched)
	var firstWant, lastWant time.Time // of a series with no pause so long that peers would stop writing out ledgers
	for {
		if need.farBehind = farBehind; l.mayHaveOrders() {
			need.farBehind = max(farBehind, l.FarBehindWithBook)
		}
		select {
		case <-ctx.Done():
			return Snapshot{}, ctx.Err()
		case f := <-ended:
			if f.err != nil || l.lands(ctx, chain, &need, f.Snapshot) {
				return f.Snapshot, f.err
			}
		case <-time.After(peering.AskEvery / 2):
		}
		targets, needed := l.targets(chain, &need)
		if !needed || l.fetcher.IsBusy() {
			continue
		}
		l.Control.Broadcast(mesh.KindLedgerWant, (&transfer.Want{From: targets.from, Using: l.fetcher.Using()}).Append(nil))
		if time.Since(lastWant) >= askLife {
			firstWant = time.Now()
		}
		if lastWant = time.Now(); lastWant.Sub(firstWant) >= freshOffersAfter {
			offers := l.fetcher.Survey()
			vouched, _, _ := offers.Vouched()
			offers = offers.Only(func(_ unit.Validator, o transfer.Listing) bool {
				return o.Height >= targets.from && (o == vouched || o.Height <= targets.to && o.Chunks.Count <= MaxLedgerChunks)
			})
			l.fetcher.Begin(ctx, offers, targets.urgent, func(ctx context.Context, try *transfer.Try) error { return l.fetch(ctx, chain, try, ended) })
		}
	}
}

// A fetched is a ledger that has the root which its committed block gives, or else its proof that this binary is outdated.
type fetched struct {
	Snapshot
	err error
}

// fetch keeps a ledger on disk until all of it has come, and then checks it.
func (l *Service) fetch(ctx context.Context, chain Chain, try *transfer.Try, ended chan<- fetched) error {
	root, err := rootAfter(ctx, chain, try.Height)
	if err != nil {
		return err
	}
	kept, err := durable.Scratch(l.Dir)
	if err != nil {
		return err
	}
	defer kept.Close()
	if err := try.Download(ctx, transfer.Part{To: try.Chunks.Count}, kept); err != nil {
		return err
	}
	select {
	case l.checking <- struct{}{}:
		defer func() { <-l.checking }()
	case <-ctx.Done():
		return ctx.Err()
	}
	state, err := ReadLedgerWithRoot(transfer.ReaderOf(kept), l.Genesis, try.Height, root)
	if err != nil && !errors.Is(err, genesis.ErrUpgradeNeeded) {
		return err
	}
	l.Logger.Info("fetched the ledger", "height", try.Height, "chunks", try.Chunks.Count, "took", time.Since(try.Began))
	select {
	case ended <- fetched{Snapshot{try.Height, state}, err}:
	case <-ctx.Done():
	}
	return nil
}

// lands prepares the chain for a jump to a ledger, and reports whether that is still to be made.
func (l *Service) lands(ctx context.Context, chain Chain, need *jumpNeed, to Snapshot) bool {
	l.fetcher.Stop()
	ctx, cancel := context.WithTimeout(ctx, landingWait)
	defer cancel()
	if err := chain.PrepareJump(ctx, uint64(to.Height)); err != nil {
		l.Logger.Warn("could not fetch the ledger", "height", to.Height, "err", err)
		return false
	}
	// A jump costs the book in memory, so it is made only if the blocks have not come meanwhile.
	behind, stranded := l.behind(chain)
	if !stranded && behind <= need.farBehind/2 {
		l.Logger.Info("not jumping to the ledger that was fetched: the blocks came first", "height", to.Height)
		return false
	}
	return true
}

// behind is chain.Behind, which waits some seconds for the next block in case it is on its way. A validator with no orders to lose
// does not, if every peer says that it lacks that block. The chain may need it, or it may hold cancels that a pause is waiting for.
func (l *Service) behind(chain Chain) (blocks uint64, stranded bool) {
	blocks, stranded = chain.Behind()
	waitsInVain := blocks > 0 && chain.NextBlockIsGone()
	return blocks, stranded || waitsInVain && !l.mayHaveOrders()
}

func (l *Service) mayHaveOrders() bool {
	book := l.Replica.Position.Load()
	return book.Book.Orders > 0 || book.Restoring
}

func (l *Service) targets(chain Chain, need *jumpNeed) (targets, bool) {
	behind, stranded := l.behind(chain)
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

// rootAfter is the ledger's root after the committed block of a height that is ahead. Every peer may have pruned that block.
func rootAfter(ctx context.Context, chain Chain, height unit.Height) (root unit.Hash, err error) {
	ctx, cancel := context.WithTimeout(ctx, landingWait)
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
