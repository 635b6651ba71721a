package backfill

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/internal/testkit/bubble"
	"github.com/halyard-exchange/halyard/protocol/handover"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// A loss is a past in virtual time, in which the newcomer's three peers have nothing at first.
type loss struct {
	*past
	mesh.Network // nil: the backfill calls only the methods below

	options archive.Options
	held    [3]atomic.Pointer[archive.Archive] // by peer; nil while it is down
	deliver func(from int, msg []byte)

	followers  atomic.Pointer[[]Follower]
	copies     []Copy
	imported   atomic.Pointer[map[unit.Height]unit.Hash]
	scarceUpTo unit.Height
	pageItems  int // If it is set, it bounds the pages that spoilOldBlocks changes.
	onRequest  func(*getPage)
	engineTxs  archive.TxsSource // the newcomer's, if it has an engine
	isVacant   func(unit.Validator) bool
	prepare    func(*Backfill)
	backfill   *Backfill
	stop       func()

	spoilOldBlocks func(item []byte) []byte // If it is set, it changes what peers give of blocks up to 8.
}

// inLoss runs a test on a loss whose newcomer has yet to be started.
func inLoss(t *testing.T, options archive.Options, test func(*testing.T, *loss)) {
	bubble.EmptyPools(t)
	bubble.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(testkit.Start.Add(time.Hour))) // A bubble begins long before the genesis.
		l := &loss{past: newChain(t, 0), options: options}
		l.options.FS = vfs.NewMem()
		l.newcomer = l.jumped(l.options)
		l.peersHold(l.open(archive.Options{FS: vfs.NewMem()}))
		l.follow()
		test(t, l)
	})
}

// peersHold gives every peer that archive, with a book that is past the newcomer's.
func (l *loss) peersHold(a *archive.Archive) {
	a.PublishBook(pastBlocks+2, nil, nil, nil)
	for peer := range l.held {
		l.held[peer].Store(a)
	}
}

// blocksFrom is an archive that has the blocks from a height on, and nothing from the book.
func (l *loss) blocksFrom(from unit.Height) *archive.Archive {
	a := l.jumped(archive.Options{})
	for h := a.Height(); h >= from; h-- {
		record, err := l.Archive.Block(h)
		require.NoError(l.t, errors.Join(err, a.Fill(archive.Gap{From: 1, To: h}, []*archive.Record{record})))
	}
	return a
}

func (l *loss) Handle(kind mesh.Kind, handler func(int, []byte)) {
	if kind == mesh.KindPage {
		l.deliver = handler
	}
}

func (l *loss) Connected(peer int) bool { return l.held[peer].Load() != nil }

func (l *loss) Send(peer int, _ mesh.Kind, request []byte) bool {
	g, _ := wire.DecodeMessage[getPage](request)
	if l.onRequest != nil {
		l.onRequest(g)
	}
	if l.spoilOldBlocks != nil && g.Part == archive.Blocks && g.To <= 8 && !g.Locate {
		items := pageOf(l.Archive, l.Txs, g)
		items = items[:cmp.Or(l.pageItems, len(items))]
		for i := range items {
			items[i] = l.spoilOldBlocks(items[i])
		}
		l.deliver(peer, pieceOf(g, items))
	} else if l.Connected(peer) {
		l.deliver(peer, AnswerGetPage(l.held[peer].Load(), l.Txs, pastBlocks+1, request))
	}
	return l.Connected(peer)
}

func (l *loss) follow(followers ...Follower) { l.followers.Store(&followers) }

func followerWith(a *archive.Archive, txs archive.TxsSource) Follower {
	return func(_ context.Context, request []byte) []byte {
		time.Sleep(pageGap)
		return AnswerGetPage(a, txs, pastBlocks+1, request)
	}
}

func (l *loss) keepCopy(a *archive.Archive, txs archive.TxsSource) {
	require.NoError(l.t, a.SyncBooks())
	l.copies = append(l.copies, Copy{Archive: a, Txs: txs, Close: func() {}})
}

func (l *loss) start() {
	node := l.config(3, nil)
	node.Control, node.Orders = l, l
	b := New(node, l.newcomer, l.newcomerTxs, 4)
	b.Followers = func() []Follower { return *l.followers.Load() }
	b.ScarceUpTo = func() unit.Height { return l.scarceUpTo }
	if b.IsVacant = l.isVacant; l.engineTxs != nil {
		b.txs = l.engineTxs
	}
	b.OpenCopies = func() []Copy { return l.copies }
	b.AskValidators = vouchedBy(l.Genesis, func() []*archive.Archive {
		return []*archive.Archive{l.held[0].Load(), l.held[1].Load(), l.held[2].Load()}
	})
	l.imported.CompareAndSwap(nil, new(map[unit.Height]unit.Hash))
	b.Imported = func() map[unit.Height]unit.Hash { return *l.imported.Load() }
	if l.prepare != nil {
		l.prepare(b)
	}
	ctx, cancel := context.WithCancel(l.t.Context())
	var filling sync.WaitGroup
	filling.Go(func() {
		if err := b.Fill(ctx, l.verify()); !errors.Is(err, context.Canceled) {
			l.t.Errorf("the backfill ended with %v", err)
		}
	})
	l.backfill, l.stop = b, func() { cancel(); filling.Wait() }
	l.t.Cleanup(l.stop)
}

// importBlock does as an operator does, and waits for a round of the rescue.
func (l *loss) importBlock(record *archive.Record) {
	l.imported.Store(&map[unit.Height]unit.Hash{record.Height: l.hashOf(record)})
	time.Sleep(2 * askAgainAfter)
}

func (p *past) hashOf(record *archive.Record) unit.Hash {
	header, err := handover.ParseHeader(testkit.ChainID, record.Commit)
	require.NoError(p.t, err)
	return unit.Hash(header.Hash())
}

// awaitWhole returns the first status with which the node would say "Whole past: yes".
func (l *loss) awaitWhole() Status {
	for deadline := time.Now().Add(5 * time.Minute); ; time.Sleep(10 * time.Millisecond) {
		status := l.backfill.Status()
		if !status.IsUnfinished(pastBlocks + 1) {
			return status
		}
		require.True(l.t, time.Now().Before(deadline), "it stays at %+v", status)
	}
}

func (l *loss) mustHaveAll(status Status) {
	l.t.Helper()
	l.mustHave(1, archive.Receipts, archive.Blocks)
	l.mustHave(2, archive.Statements, archive.Terms, archive.Endings)
	require.Empty(l.t, status.Gone)
	require.Zero(l.t, status.Unvouched)
}

func TestWhatOnlyAnObserverHasIsRescuedBesideBadOnes(t *testing.T) {
	inLoss(t, archive.Options{}, func(t *testing.T, l *loss) {
		honest := followerWith(l.Archive, l.Txs)
		silent := func(ctx context.Context, _ []byte) []byte { <-ctx.Done(); return nil }
		spoiling := func(spoil func(item []byte) []byte) Follower {
			return func(_ context.Context, request []byte) []byte {
				g, _ := wire.DecodeMessage[getPage](request)
				items := pageOf(l.Archive, l.Txs, g)
				for i := range items {
					if !g.Locate && items[i] != nil {
						items[i] = spoil(slices.Clone(items[i]))
					}
				}
				return pieceOf(g, items)
			}
		}
		liar := spoiling(func(item []byte) []byte { item[len(item)-1] ^= 1; return item })
		boaster := spoiling(func([]byte) []byte { return nil })
		l.follow(honest, silent, liar, boaster) // The first is asked last.
		l.start()
		l.mustHaveAll(l.awaitWhole())
	})
}

// Every other block is lacking. The stranger takes its time to claim each of the rest, and so never has to give one.
func TestAStrangerCannotDrawOutARescue(t *testing.T) {
	inLoss(t, archive.Options{}, func(t *testing.T, l *loss) {
		const holes = 1000
		state, _ := l.Ledger()
		require.NoError(t, errors.Join(l.newcomer.Jump(state, 2*holes), l.newcomer.Close()))
		l.newcomer = l.open(l.options)
		for h := unit.Height(2 * holes); h > pastBlocks+2; h -= 2 {
			gap, _, err := l.newcomer.GapUpTo(h)
			require.NoError(t, errors.Join(err, l.newcomer.Fill(gap, []*archive.Record{{Height: h}})))
		}
		l.newcomer.PublishBook(2*holes, nil, nil, nil)
		l.follow(func(_ context.Context, request []byte) []byte {
			time.Sleep(pieceWait / 2)
			g, _ := wire.DecodeMessage[getPage](request)
			return pieceOf(g, page{wire.AppendUint(nil, g.To-1)})
		})
		l.start()
		require.NotEmpty(t, l.awaitWhole().Gone)
	})
}

// The peers have every block, and so the search gives up only what comes from the book.
func TestFinishedOrdersThatOnlyACopyHasAreRescued(t *testing.T) {
	inLoss(t, archive.Options{KeepOutcomes: 3 * time.Second}, func(t *testing.T, l *loss) {
		l.peersHold(l.blocksFrom(1))
		l.keepCopy(l.Archive, l.Txs)
		l.start()
		require.Zero(t, l.awaitWhole().Unvouched)
		l.mustHave(2, archive.Endings)
	})
}

func TestWhatWasGivenUpIsFetchedOnceAPeerHasIt(t *testing.T) {
	inLoss(t, archive.Options{}, func(t *testing.T, l *loss) {
		l.peersHold(l.blocksFrom(1))
		l.start()
		require.EqualValues(t, pastBlocks+1, l.awaitWhole().Unvouched)
		time.Sleep(10 * time.Minute)
		require.False(t, l.backfill.Status().IsUnfinished(0), "what is truly gone keeps it waiting")
		l.held[1].Store(l.Archive)
		time.Sleep(2 * askAgainAfter)
		l.mustHaveAll(l.backfill.Status())
	})
}

func TestWhatWasGivenUpIsStillSoughtAfterARestart(t *testing.T) {
	inLoss(t, archive.Options{}, func(t *testing.T, l *loss) {
		l.peersHold(l.blocksFrom(1))
		l.start()
		l.awaitWhole()
		l.stop()
		for part := archive.Statements; part <= archive.Endings; part++ {
			require.NoError(t, l.newcomer.SetUnsettled(part, l.backfill.searchFor(part).unsettled)) // as a longer chain would have it
		}
		require.NoError(t, l.newcomer.Close())
		l.newcomer = l.open(l.options)
		l.follow(followerWith(l.Archive, l.Txs))
		l.start()
		time.Sleep(askAgainAfter)
		l.mustHaveAll(l.backfill.Status())
	})
}

func TestAPeerThatStaysDownHoldsUpNoRescue(t *testing.T) {
	inLoss(t, archive.Options{}, func(t *testing.T, l *loss) {
		l.held[0].Store(nil)
		l.follow(followerWith(l.Archive, l.Txs))
		l.start()
		l.mustHaveAll(l.awaitWhole())
	})
}

// The copy has lost the transactions of block 5, and has those of another block for 6.
func TestACopysDamageHidesNothingBelowIt(t *testing.T) {
	inLoss(t, archive.Options{}, func(t *testing.T, l *loss) {
		l.keepCopy(l.Archive, func(h unit.Height) ([][]byte, error) {
			switch h {
			case 5:
				return nil, archive.ErrNoTxs
			case 6:
				return l.Txs(7)
			}
			return l.Txs(h)
		})
		l.start()
		require.Equal(t, []Lack{{archive.Blocks, 6}}, l.awaitWhole().Gone)
		for h := uint64(1); h <= pastBlocks; h++ {
			isWhole := h != 5 && h != 6
			held, err := l.newcomer.LastHeld(archive.Blocks, h)
			require.NoError(t, err)
			require.Equal(t, isWhole, held == h, "block %d", h)
			require.Equal(t, isWhole, l.has(archive.Blocks, h), "block %d", h)
		}
		l.mustHave(2, archive.Records, archive.Receipts, archive.Endings)
	})
}

// No header ties the copy's blocks to the newcomer's.
func TestACopyFromBeforeWhatIsGoneIsTakenOnceItIsImported(t *testing.T) {
	inLoss(t, archive.Options{}, func(t *testing.T, l *loss) {
		l.peersHold(l.blocksFrom(10))
		l.keepCopy(l.without(7, 8, 9, 10, 11, 12, 13), l.Txs)
		l.start()
		status := l.awaitWhole()
		require.Equal(t, []Lack{{archive.Receipts, 8}, {archive.Blocks, 9}}, status.Gone)
		for number := uint64(1); number < 7; number++ {
			require.False(t, l.has(archive.Records, number) || l.has(archive.Receipts, number), "number %d", number)
		}
		require.Len(t, status.Untied, 1)
		require.Equal(t, l.hashOf(l.record(6)), status.Untied[0].Hash)

		l.importBlock(l.record(6))
		for h := uint64(2); h < 7; h++ {
			require.True(t, l.has(archive.Blocks, h) && l.has(archive.Endings, h), "block %d", h)
		}
		require.Empty(t, l.backfill.Status().Untied)
	})
}

// The node has taken blocks 5 and 6 below a hole. Its import has since gone, as when its disk is restored from a backup.
func TestABlockBelowAHoleTiesThoseBeforeIt(t *testing.T) {
	inLoss(t, archive.Options{}, func(t *testing.T, l *loss) {
		require.NoError(t, l.newcomer.Fill(archive.Gap{From: 1, To: pastBlocks + 1}, []*archive.Record{l.record(6), l.record(5)}))
		l.peersHold(l.blocksFrom(10))
		l.held[0].Store(otherChain(t).without(5, 6, 7, 8, 9, 10, 11, 12, 13))
		l.keepCopy(l.without(5, 6, 7, 8, 9, 10, 11, 12, 13), l.Txs)
		l.start()
		time.Sleep(2 * askAgainAfter)
		for h := uint64(1); h < 5; h++ {
			require.True(t, l.has(archive.Blocks, h), "block %d", h)
		}
	})
}

// The same validators have signed two chains, as they do when they give blocks up. The true one has lost its first seven.
func TestBlocksThatWereGivenUpAreNotRescued(t *testing.T) {
	inLoss(t, archive.Options{}, func(t *testing.T, l *loss) {
		other := otherChain(t)
		l.peersHold(l.blocksFrom(8))
		l.keepCopy(other.Archive, other.Txs)
		l.follow(followerWith(other.Archive, other.Txs))
		l.start()
		require.Equal(t, []Lack{{archive.Receipts, 6}, {archive.Blocks, 7}}, l.awaitWhole().Gone)
		time.Sleep(2 * askAgainAfter)
		for number := uint64(1); number <= 6; number++ {
			require.False(t, l.has(archive.Records, number) || l.has(archive.Receipts, number), "number %d", number)
		}
	})
}

func TestRescuedReceiptsComeWithTheHeadersThatLeadToThem(t *testing.T) {
	inLoss(t, archive.Options{KeepBlocks: 3}, func(t *testing.T, l *loss) {
		l.follow(followerWith(l.Archive, l.Txs))
		l.start()
		time.Sleep(askAgainAfter)
		l.mustHave(1, archive.Receipts)
		require.False(t, l.has(archive.Blocks, 2), "it took a block that it is not to keep")
		headers, err := l.newcomer.Ancestry(pastBlocks+1, 2)
		require.NoError(t, err)
		lineage := l.backfill.ownLineage()
		require.NoError(t, lineage.Extend(headers...))
		require.EqualValues(t, 2, lineage.Nearest(2))
	})
}
