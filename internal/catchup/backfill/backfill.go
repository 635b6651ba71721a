// Package backfill gets all that a node should keep of past blocks and lacks, and gives the same to others.
//
// It has one mechanism, whatever the cause: a jump, a book that skipped blocks, a restore, or a cold store that has lost
// files. For each part of the past, the archive says which item is the highest that is lacking (lacks.go). In a round,
// every lender is asked for that until it has said that it has no more (round.go). The lenders are copies on the node's
// own disk, its peers, and the observers that follow it. Nothing is ever given up: an item is called gone once a whole
// round has gained nothing and every peer has answered, and rounds go on from time to time.
//
// No lender is trusted. A block's header proves each of its parts (check.go), and later headers prove that (ties.go).
// Only the terms and endings of a block of protocol 1 need the validators' word (vouched.go).
package backfill

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/catchup/peering"
	"github.com/halyard-exchange/halyard/internal/consensus/engine"
	"github.com/halyard-exchange/halyard/internal/orders/voter"
	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/internal/store/coldstore"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/handover"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// lookEvery is how often a node that lacks nothing looks for what its book has skipped since.
	lookEvery = 250 * time.Millisecond
	// storeRest is how long work is put off that needs a cold store which is down. Each try may take seconds from the rest.
	storeRest = 5 * time.Second
	// slowPage is the time from which a peer must rest after a page.
	slowPage = time.Second
)

var pageTerms = peering.Terms{LeastPatience: slowPage, MostPatience: slowPage}

// Verify checks a block's commit; see engine.Engine.Verify.
type Verify func(commit []byte) (d engine.Decided, txsRoot []byte, err error)

// Backfill fetches in the background, newest first. Its exported fields may be nil, and must be set before Fill.
type Backfill struct {
	*pager
	OpenCopies func() []Copy
	Followers  func() []Follower
	// AskValidators is vouch.Service.Ask. It gives the hashes to which no headers lead.
	AskValidators func(ctx context.Context, question []byte) (answer []byte, wasHeard bool)
	// Imported gives the hashes of blocks that the operator has vouched for.
	Imported func() map[unit.Height]unit.Hash
	// IsVacant reports whether an observer has found no parent for one of its places.
	IsVacant func(unit.Validator) bool
	// ScarceUpTo is the height up to which few peers say that they have the blocks, or 0. It only changes the order of fetching.
	ScarceUpTo func() unit.Height

	peers    int
	loaded   voter.Head // the ledger that was on the disk at the start
	verify   Verify
	ranking  *peering.Ranking
	searches []*search
	status   *watch.Value[Status]
	rounds

	retired     Retirements       // nil if the validators never change
	headersTurn unit.Validator    // who was last asked for headers
	traced      *handover.Lineage // of one of the node's own blocks, or nil; see lineageFor
	untied      []Untied
	receiptPass receiptPass

	// mayHaveRecord lacks the heights that were found to have none since the archive's Fills became fills.
	// A past with many holes would else be looked through several times a second.
	mayHaveRecord archive.Spans
	fills         uint64

	hasCheckedOld   bool      // see checkOldBlocks
	storeRestsUntil time.Time // The node's own cold store was down, and is not read before this.
}

// New registers its messages with the meshes, which must not have started.
func New(node peering.Node, a *archive.Archive, txs archive.TxsSource, peers int) *Backfill {
	b := &Backfill{pager: newPager(node, a, txs, peers), peers: peers, loaded: node.Head.Load(), status: watch.New(Status{})}
	b.ranking, b.longestPause = peering.NewRanking(pageTerms), askAgainAfter
	if node.Seats != nil {
		b.retired = node.Seats
	}
	b.expectReceiptPass()
	b.searches = newSearches()
	for _, s := range b.searches {
		s.turn = unit.Validator(rand.IntN(cmp.Or(len(b.peerSeats()), peers)))
	}
	return b
}

// peerSeats is nil unless the peers are seats that can change. An observer's are its upstreams.
func (b *Backfill) peerSeats() genesis.Validators {
	if isObserver := int(b.Self) >= b.peers; isObserver || b.Seats == nil {
		return nil
	}
	return b.Sitting()
}

// sources lists the peers that are asked, and waited for. A seat with no power is one only while it is connected.
func (b *Backfill) sources() (peers []unit.Validator) {
	seats := b.peerSeats()
	for peer := range unit.Validator(cmp.Or(len(seats), b.peers)) {
		if peer != b.Self && (seats == nil || seats[peer].Power > 0 || b.Control.Connected(int(peer))) {
			peers = append(peers, peer)
		}
	}
	if b.IsVacant != nil {
		if filled := slices.DeleteFunc(slices.Clone(peers), b.IsVacant); len(filled) > 0 { // With nobody to ask, nothing is known to be gone.
			return filled
		}
	}
	return peers
}

// Status is safe for concurrent use.
func (b *Backfill) Status() Status { return b.status.Load() }

// Fill works until ctx ends or the disk fails.
func (b *Backfill) Fill(ctx context.Context, verify Verify) error {
	b.verify = verify
	if err := errors.Join(b.checkOldBlocks(ctx), b.loadSearches()); err != nil {
		return err
	}
	defer b.closeRound()
	defer b.serving.Store(false)
	for ctx.Err() == nil {
		isBusy, err := b.step(ctx)
		if err != nil {
			return err
		}
		if b.serving.Store(true); !isBusy {
			_ = watch.Sleep(ctx, lookEvery) // The loop ends if ctx has.
		}
	}
	return ctx.Err()
}

// step asks at most one lender about each part, and reports whether there is more to do at once.
func (b *Backfill) step(ctx context.Context) (isBusy bool, err error) {
	if err := b.checkOldBlocks(ctx); err != nil {
		return false, err
	}
	isLooking, err := b.look()
	if err != nil {
		return false, err
	}
	isTracing := b.traceAhead(ctx)
	isAsking, err := b.stepRound(ctx)
	if err != nil || isLooking || isTracing || isAsking {
		return true, err
	}
	return b.traceReceipts(ctx)
}

// checkOldBlocks finds, once, those that lack their transactions. Nothing else waits for it if the cold store is down.
func (b *Backfill) checkOldBlocks(ctx context.Context) error {
	if b.hasCheckedOld || b.isStoreResting() {
		return nil
	}
	err := b.archive.MakeGapOfLacking(ctx, func(h unit.Height) bool {
		_, err := b.txs(h)
		return errors.Is(err, archive.ErrNoTxs) || refusal.CodeOf(err) == refusal.NotKept
	})
	b.hasCheckedOld = err == nil
	return b.unlessStoreFailed(err)
}

func (b *Backfill) isStoreResting() bool { return time.Now().Before(b.storeRestsUntil) }

// unlessStoreFailed returns nil for a failure of the node's own cold store, which is then left alone for a time.
func (b *Backfill) unlessStoreFailed(err error) error {
	if !errors.Is(err, coldstore.ErrUnavailable) {
		return err
	}
	b.storeRestsUntil = time.Now().Add(storeRest)
	return nil
}
