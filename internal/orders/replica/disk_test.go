package replica

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/internal/orders/gossip"
	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/internal/store/savedbook"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/internal/testkit/bubble"
	"github.com/halyard-exchange/halyard/internal/testkit/knownbug"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// orderLife is for how many blocks after its own an order of a history can fill.
const orderLife = 10_000

// A history is committed blocks, each of which rests one order or is empty. It also serves their gossip.
type history struct {
	noLanes
	matcher *match.Matcher
	states  []*ledger.State // by height
	results []*ledger.Result
	// blockTakes stands for the work of a large block, since a match takes no simulated time.
	blockTakes time.Duration
	// life, if set, takes the place of orderLife.
	life unit.Height

	mu    sync.Mutex
	spans map[uint64]gossip.Span // by the number of the cut's tip
}

func newHistory() *history {
	g := testkit.Genesis(1, 1, "ana")
	return &history{matcher: match.New(g), states: []*ledger.State{ledger.New(g)}, results: []*ledger.Result{nil}, spans: map[uint64]gossip.Span{}}
}

func (h *history) height() unit.Height { return unit.Height(len(h.states) - 1) }

func (h *history) addOrder(price unit.Ticks) {
	parent, height := h.states[h.height()], h.height()+1
	now := parent.Time() + unit.Second
	order := testkit.Place(envelope.Order{Side: unit.Sell, Price: price, Size: 1, Expiry: height + cmp.Or(h.life, orderLife)})
	span := gossip.Span{
		Reports:   testkit.Reports(parent.Genesis(), now),
		Envelopes: []*envelope.Envelope{testkit.Sign(testkit.Key("ana"), unit.ID(now), order)},
	}
	result := h.matcher.Run(parent, InputOf(height, now, block.Cut{{Number: uint64(height), Hash: unit.Sum(span.Envelopes[0].Raw)}}, span))
	h.matcher.Commit()
	h.states, h.results = append(h.states, result.State), append(h.results, result.Result)
	h.mu.Lock()
	defer h.mu.Unlock()
	h.spans[uint64(height)] = span
}

func (h *history) addEmpty() {
	h.states, h.results = append(h.states, h.states[h.height()]), append(h.results, nil)
}

func (h *history) Read(_ context.Context, _, to block.Cut, _ unit.Validator) (gossip.Span, error) {
	time.Sleep(h.blockTakes)
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.spans[to[0].Number], nil
}

// A validator has a replica on a disk that can lose power.
type validator struct {
	*Replica
	*history
	t     *testing.T
	disk  *vfs.MemFS
	store *savedbook.Store
	phase float64
	told  unit.Height // the ledger's height
	stop  func()

	early *Reading // for the next restart

	cutsSync, outcomesSync chan struct{} // a sync waits until its channel is closed
	published              unit.Height
	lastChange             block.Level // of depth, among those published
	lastOutcomes           unit.Height // the newest height that was published with any
}

func newValidator(t *testing.T, h *history, phase float64) *validator {
	fast := make(chan struct{})
	close(fast)
	v := &validator{history: h, t: t, disk: vfs.NewCrashableMem(), phase: phase, stop: func() {}, cutsSync: fast, outcomesSync: fast}
	t.Cleanup(func() { v.stop() })
	v.restart(0)
	return v
}

// restart cuts the power, and starts again from the ledger of that height.
func (v *validator) restart(height unit.Height) {
	v.disk = v.disk.CrashClone(vfs.CrashCloneCfg{})
	v.stop()
	var err error
	if v.store, err = savedbook.Open(v.disk, "/book"); err != nil {
		v.t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	await := func(synced chan struct{}) error {
		select {
		case <-synced:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	disk := &Disk{
		Store: v.store, Phase: v.phase, Early: v.early,
		SaveCut:      func(unit.Height, block.Cut, block.Cut) func() error { return func() error { return await(v.cutsSync) } },
		SyncOutcomes: func() error { return await(v.outcomesSync) },
	}
	for h := height; v.store.Label() != nil && h > v.store.Label().Height; h-- {
		if result := v.results[h]; result != nil {
			disk.Since = append([]archive.Step{{Header: result.Header, Cut: result.Body.Cut}}, disk.Since...)
		}
	}
	publish := func(height unit.Height, matched *match.Result) {
		statements, depth := matched.Statements, matched.Depth
		v.published = height
		if len(statements) > 0 {
			v.lastOutcomes = height
		}
		if len(depth) > 0 {
			v.lastChange = depth[len(depth)-1]
		}
	}
	v.told, v.early = height, nil
	v.Replica = New(Config{Lanes: v.history, Publish: publish, Disk: disk, Logger: slog.New(slog.DiscardHandler)}, height, v.states[height])
	var following sync.WaitGroup
	following.Go(func() {
		if err := v.Follow(ctx); !errors.Is(err, context.Canceled) {
			v.t.Error(err)
		}
	})
	v.stop = func() { cancel(); following.Wait() }
	synctest.Wait()
}

// catchUp tells the replica of the blocks that it has not heard of.
func (v *validator) catchUp() {
	for v.told < v.height() {
		v.told++
		v.Committed(v.told, 0, v.results[v.told], v.states[v.told])
		synctest.Wait()
	}
}

func (v *validator) trade(blocks int) {
	for range blocks {
		v.addOrder(101_000)
	}
	v.catchUp()
}

// requireBook fails the test unless the book is that of the newest block, byte for byte.
func (v *validator) requireBook() {
	v.t.Helper()
	if at := v.Position.Load(); !at.At(v.height()) {
		v.t.Fatalf("the book is at %+v, and the chain at height %d", at, v.height())
	}
	var got, want bytes.Buffer
	checkpoint := v.history.matcher.Checkpoint()
	defer checkpoint.Release()
	_, err := checkpoint.WriteTo(&want)
	if err := errors.Join(err, v.WriteCheckpoint(v.t.Context(), v.height(), &got)); err != nil {
		v.t.Fatal(err)
	}
	if checkpoint := v.history.matcher.Summary(); checkpoint.Orders == 0 || !bytes.Equal(got.Bytes(), want.Bytes()) {
		v.t.Fatalf("the book of %d orders has come back different", checkpoint.Orders)
	}
}

func TestTheBookIsRebuiltWhereverTheLedgerWasSaved(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		v := newValidator(t, newHistory(), 0.98)
		v.trade(30)
		saved := v.store.Label().Height
		if saved == 0 || saved >= 30 {
			t.Fatalf("the checkpoint is of height %d", saved)
		}
		for _, ledger := range []unit.Height{30, saved + 1, saved, saved - 1, 0} {
			v.restart(ledger)
			v.catchUp()
			v.requireBook()
		}
	})
}

func TestABookMayBeReadBeforeItFollowsAndSaysWhenItsReplayHasEnded(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		v := newValidator(t, newHistory(), 0.98)
		v.trade(30)
		v.readEarly()
		v.cutsSync = make(chan struct{})
		v.restart(30)
		awhile, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if !v.Position.Load().HasBook || v.AwaitReplay(awhile) == nil {
			t.Fatalf("with its replay held up, the book is at %+v, and says that it has ended", v.Position.Load())
		}
		close(v.cutsSync)
		if err := v.AwaitReplay(t.Context()); err != nil {
			t.Fatal(err)
		}
		synctest.Wait()
		v.requireBook()
	})
}

func (v *validator) readEarly() {
	v.early = BeginReading(v.store.Folder, v.states[0].Genesis(), v.store.Label(), v.history.Summarise)
	<-v.early.Done
}

func TestAnEarlyReadingIsUsedOnlyIfItIsOfTheCheckpointInTheStore(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		v := newValidator(t, newHistory(), 0.98)
		for _, c := range []struct {
			blocksSince int
			isUsed      bool
		}{{0, true}, {periodBlocks, false}} {
			v.trade(10)
			v.readEarly()
			read := v.early.matcher
			v.trade(c.blocksSince)
			v.restart(v.height())
			v.requireBook()
			require.Equal(t, c.isUsed, v.Replica.matcher == read)
		}
	})
}

// anchor writes the whole book to a file, and offers that as a base.
func (v *validator) anchor() {
	file, err := v.disk.Create("/anchor", vfs.WriteCategoryUnspecified)
	if err != nil {
		v.t.Fatal(err)
	}
	base, err := v.WriteBase(v.t.Context(), v.height(), file)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		v.t.Fatal(err)
	}
	base.KeptAt("/anchor")
}

func TestTheSavedBookKeepsItsBaseThroughRestarts(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		v := newValidator(t, newHistory(), 0)
		v.trade(10)
		v.anchor()
		for range 2 {
			v.trade(periodBlocks + 2)
			if label := v.store.Label(); label.Bases[0].Arrivals != 10 || label.Height+periodBlocks < v.height() {
				t.Fatalf("at height %d the checkpoint is of height %d, with the base %v", v.height(), label.Height, label.Bases)
			}
			if err := v.disk.RemoveAll("/anchor"); err != nil {
				t.Fatal(err)
			}
			v.restart(v.height())
			v.requireBook()
		}
	})
}

func TestABookSaysHowMuchOfItsReplayIsLeft(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		v := newValidator(t, newHistory(), 0)
		v.trade(20)
		v.cutsSync = make(chan struct{})
		v.restart(v.height())
		require.EqualValues(t, 20, v.Position.Load().Unreplayed)
		close(v.cutsSync)
		synctest.Wait()
		v.requireBook()
		require.Zero(t, v.Position.Load().Unreplayed)
	})
}

func TestABookThatIsFarBehindIsSavedOnceItHasNearlyCaughtUp(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		v := newValidator(t, newHistory(), 0)
		v.cutsSync, v.outcomesSync = make(chan struct{}), make(chan struct{}) // so no checkpoint ends
		v.trade(4 * periodBlocks)
		close(v.cutsSync)
		synctest.Wait()
		v.requireBook()
		close(v.outcomesSync)
		synctest.Wait()
		require.Greater(t, v.store.Label().Height, v.height()-farBehind-1)
	})
}

func TestACheckpointBecomesABaseOnlyOnceTheBookHasTurnedOver(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		v := newValidator(t, newHistory(), 0)
		v.life = 2*periodBlocks + 20
		v.trade(3*periodBlocks + 2)
		v.anchor()
		for _, bases := range []int{1, 1, 1, 2, 2, 2, 3} {
			v.trade(periodBlocks)
			require.Len(t, v.store.Label().Bases, bases)
			require.Greater(t, v.store.Label().Height+periodBlocks, v.height())
		}
		v.restart(v.height())
		v.requireBook()
	})
}

func TestEachCheckpointIsABaseOfTheNextUntilThereIsASnapshot(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		v := newValidator(t, newHistory(), 0)
		v.life = periodBlocks - 10
		v.trade(10)
		v.anchor()
		for _, bases := range []int{1, 2, 3} {
			v.trade(periodBlocks + 2)
			require.Len(t, v.store.Label().Bases, bases)
		}
		v.restart(v.height())
		v.requireBook()
		v.anchor()
		v.trade(periodBlocks + 2)
		require.Len(t, v.store.Label().Bases, 1)
		v.restart(v.height())
		v.requireBook()
	})
}

func TestValidatorsSaveTheirBooksAtDifferentHeightsInEveryPeriod(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := newHistory()
		early, late := newValidator(t, h, 0.5), newValidator(t, h, 0)
		early.trade(2*periodBlocks + 10)
		late.catchUp()
		first, second := early.store.Label().Height, late.store.Label().Height
		if first != 3*periodBlocks/2+2 || second != 2*periodBlocks+2 {
			t.Errorf("their checkpoints are of heights %d and %d", first, second)
		}
	})
}

func TestOutcomesAreShownOnlyOnceTheirCutIsOnDisk(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		v := newValidator(t, newHistory(), 0)
		v.cutsSync = make(chan struct{})
		v.trade(1)
		if v.published != 0 || !v.Position.Load().At(0) {
			t.Errorf("the book has followed a block that it could not follow again")
		}
		close(v.cutsSync)
		synctest.Wait()
		v.requireBook()
	})
}

func TestACheckpointWaitsForItsOutcomesAndTheBookDoesNotRunFarAhead(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		v := newValidator(t, newHistory(), 0.98)
		v.outcomesSync = make(chan struct{})
		v.trade(maxPeriods*periodBlocks + 50)
		if saved := v.store.Label().Height; saved != 0 {
			t.Errorf("the checkpoint of height %d has freed the cuts of outcomes that are not on disk", saved)
		}
		if at := v.Position.Load(); at.Height < periodBlocks || at.Height == v.height() {
			t.Errorf("with its disk stuck, the book has reached height %d of %d", at.Height, v.height())
		}
		close(v.outcomesSync)
		synctest.Wait()
		v.requireBook()
	})
}

func TestAFetchedBookThatIsKeptIsTheBaseOfTheSavedOne(t *testing.T) {
	for _, hadBook := range []bool{false, true} {
		bubble.Test(t, func(t *testing.T) {
			h := newHistory()
			v, donor := newValidator(t, h, 0), newValidator(t, h, 0)
			v.cutsSync = make(chan struct{}) // so its own book stays behind
			donor.trade(5)
			var checkpoint bytes.Buffer
			require.NoError(t, donor.WriteCheckpoint(t.Context(), 5, &checkpoint))
			if !hadBook {
				v.disk = vfs.NewCrashableMem()
			}
			v.restart(5)
			require.Equal(t, hadBook, v.Position.Load().HasBook)

			file, err := v.disk.OpenReadWrite("/kept", vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			_, err = file.Write(bytes.Clone(checkpoint.Bytes()))
			require.NoError(t, err)
			keep := func() (string, error) { return "/kept", file.Sync() }
			require.NoError(t, v.Adopt(t.Context(), Snapshot{Height: 5, State: h.states[5], Book: &checkpoint, Keep: keep}))
			require.EqualValues(t, 5, v.store.Label().Bases[0].Arrivals)
			require.NoError(t, v.disk.Remove("/kept"))
			v.restart(5)
			v.requireBook()
		})
	}
}

func TestAFetchedBookIsOnDiskWhenItIsAnnounced(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := newHistory()
		donor := newValidator(t, h, 0)
		donor.trade(5)
		var checkpoint bytes.Buffer
		if err := donor.WriteCheckpoint(t.Context(), 5, &checkpoint); err != nil {
			t.Fatal(err)
		}
		v := newValidator(t, h, 0)
		v.disk = vfs.NewCrashableMem()
		v.restart(5)
		if err := v.Adopt(t.Context(), Snapshot{Height: 5, State: h.states[5], Book: &checkpoint}); err != nil {
			t.Fatal(err)
		}
		v.restart(5)
		v.requireBook()
	})
}

// snapshotOf is the book after a block of a history of orders and empty blocks.
func snapshotOf(t *testing.T, h *history, height unit.Height) Snapshot {
	matcher, s := match.New(h.states[0].Genesis()), Snapshot{Height: height, State: h.states[height]}
	for at, result := range h.results {
		if at := unit.Height(at); result != nil && at <= height {
			matcher.Run(h.states[at-1], InputOf(at, result.Header.Time, result.Body.Cut, h.spans[uint64(at)]))
			matcher.Commit()
		} else if result != nil {
			s.Since = append(s.Since, archive.Step{Header: result.Header, Cut: result.Body.Cut})
		}
	}
	var book bytes.Buffer
	checkpoint := matcher.Checkpoint()
	defer checkpoint.Release()
	_, err := checkpoint.WriteTo(&book)
	require.NoError(t, err)
	s.Book = &book
	return s
}

// wiped has no book, and a ledger that has jumped over 20 blocks.
func wiped(t *testing.T) *validator {
	h := newHistory()
	v := newValidator(t, h, 0)
	for range 10 {
		h.addOrder(101_000)
		h.addEmpty()
	}
	v.disk = vfs.NewCrashableMem()
	v.restart(20)
	return v
}

func TestABookThatComesFromAnOldSnapshotCountsOnlyOnceItHasCaughtUp(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		v := wiped(t)
		s, goOn := snapshotOf(t, v.history, 5), make(chan struct{})
		s.Replayed = func(unit.Height, unit.Work) { <-goOn }
		var adopting sync.WaitGroup
		adopting.Go(func() { require.NoError(t, v.Adopt(t.Context(), s)) })
		v.trade(3)
		require.False(t, v.Position.Load().HasBook)
		close(goOn)
		adopting.Wait()
		v.requireBook()
		require.Zero(t, v.published, "it has shown readers old blocks")
		require.EqualValues(t, 23, v.AdoptedAt())
		v.restart(23)
		v.requireBook()
	})
}

// Bug 246. The steps may have come in another operator's archive.
func TestFalseStepsOrAFalseSnapshotGiveNoBook(t *testing.T) {
	for name, falsify := range map[string]func(*testing.T, *history, *Snapshot){
		"one has another time": func(_ *testing.T, _ *history, s *Snapshot) { s.Since[1].Header.Time++ },
		"one is left out":      func(_ *testing.T, _ *history, s *Snapshot) { s.Since = append(s.Since[:1], s.Since[2:]...) },
		"the last is left out": func(_ *testing.T, _ *history, s *Snapshot) { s.Since = s.Since[:len(s.Since)-1] },
		"the book is another":  func(t *testing.T, h *history, s *Snapshot) { s.Book = snapshotOf(t, h, 3).Book },
	} {
		bubble.Test(t, func(t *testing.T) {
			v := wiped(t)
			s := snapshotOf(t, v.history, 5)
			falsify(t, v.history, &s)
			require.ErrorIs(t, v.Adopt(t.Context(), s), ErrDrift, name)
			require.False(t, v.Position.Load().HasBook)
			require.Nil(t, v.store.Label())
		})
	}
}

func TestAnyNumberOfEmptyBlocksCostsNoBook(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		v := newValidator(t, newHistory(), 0)
		v.cutsSync = make(chan struct{}) // so the book waits at its first block
		for range 2 {
			v.addOrder(101_000)
			for range maxBacklog + 10 {
				v.addEmpty()
			}
		}
		v.catchUp()
		close(v.cutsSync)
		synctest.Wait()
		v.requireBook()
		v.restart(v.height())
		v.requireBook()
	})
}

func TestASavedBookOfAnotherChainIsReplaced(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		v := newValidator(t, newHistory(), 0.98)
		v.trade(20)
		v.stop()
		v.history = newHistory()
		v.restart(0)
		for range 25 {
			v.addOrder(102_000)
		}
		v.catchUp()
		v.requireBook()
		v.restart(v.height())
		v.requireBook()
	})
}

func TestASavedBookThatDoesNotGiveTheCommittedBlocksIsGivenUp(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		v := newValidator(t, newHistory(), 0)
		v.trade(3)
		v.stop()
		// It has the right ledger and a good checksum, but an order too many.
		draft, err := v.store.Begin(t.Context(), 1, v.states[1], nil)
		if err != nil {
			t.Fatal(err)
		}
		_, err = v.history.matcher.Checkpoint().WriteTo(draft)
		if err := errors.Join(err, draft.Commit()); err != nil {
			t.Fatal(err)
		}
		v.published = 0
		v.restart(3)
		if at := v.Position.Load(); at.HasBook || at.Restoring || v.published != 0 {
			t.Errorf("the book is at %+v, and has published block %d", at, v.published)
		}
	})
}

func TestASavedBookOfALaterReleaseStopsTheValidatorAndIsKept(t *testing.T) {
	store, err := savedbook.Open(vfs.NewMem(), "/book")
	if err != nil {
		t.Fatal(err)
	}
	h := newHistory()
	h.addOrder(99_000)
	var checkpoint bytes.Buffer
	_, err = h.matcher.Checkpoint().WriteTo(&checkpoint)
	draft, beginErr := store.Begin(t.Context(), 1, h.states[1], nil)
	if err := errors.Join(err, beginErr); err != nil {
		t.Fatal(err)
	}
	checkpoint.Bytes()[2] = 99 // Its version follows the length and the kind of its first frame.
	_, err = draft.Write(checkpoint.Bytes())
	if err := errors.Join(err, draft.Commit()); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	err = New(Config{Lanes: h, Disk: &Disk{Store: store}, Logger: slog.New(slog.DiscardHandler)}, 1, h.states[1]).Follow(ctx)
	if !errors.Is(err, savedbook.ErrOtherVersion) || store.Label() == nil {
		t.Errorf("the book ended with %v, and the checkpoint is %v", err, store.Label())
	}
}

func TestABookThatTakesTheVotersLedgerStillFindsThatItHasDrifted(t *testing.T) {
	for name, spoil := range map[string]func(*gossip.Span){
		"nothing":  func(*gossip.Span) {},
		"the body": func(s *gossip.Span) { s.Reports = nil },
		"the book": func(s *gossip.Span) { s.Envelopes = nil },
	} {
		h := newHistory()
		h.addOrder(200)
		span := h.spans[1]
		spoil(&span)
		h.spans[1] = span
		r := New(Config{Lanes: h, Publish: func(unit.Height, *match.Result) {}, Logger: slog.New(slog.DiscardHandler)}, 0, h.states[0])
		r.Committed(1, 0, h.results[1], h.states[1])
		err := r.follow(t.Context(), 1)
		if isSpoilt := name != "nothing"; errors.Is(err, ErrDrift) != isSpoilt || r.Position.Load().At(1) == isSpoilt {
			t.Errorf("with %s spoilt, the book is at height %d: %v", name, r.Position.Load().Height, err)
		}
	}
}

func TestAWitnessIsNotGivenAMatchThatWasNotSealed(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := newHistory()
		v := newValidator(t, h, 0)
		v.cutsSync = make(chan struct{}) // so the block is matched, and the book stays before it
		v.trade(1)
		header := h.results[1].Header
		_, err := v.Try(header.Parent, InputOf(1, header.Time, h.states[1].Cut(), h.spans[1]))
		require.ErrorIs(t, err, ErrMoved)
		close(v.cutsSync)
		synctest.Wait()
		v.requireBook()
	})
}

// The validator was away for 80 s, at four blocks a second. Its cost for a block is about that of the design peak.
func TestABookThatWasAwayAtThePeakIsBackInSixteenSeconds(t *testing.T) {
	if knownbug.Open(t, 3944, "blocks behind after 16 s") {
		return
	}
	bubble.Test(t, func(t *testing.T) {
		const blocksPerSecond = 4
		h := newHistory()
		h.blockTakes = 80 * time.Millisecond
		v := newValidator(t, h, 0)
		v.stop()
		for range 80 * blocksPerSecond {
			h.addOrder(101_000)
		}
		v.restart(0)
		for range 16 * blocksPerSecond {
			v.trade(1)
			time.Sleep(time.Second / blocksPerSecond)
		}
		at := v.Position.Load()
		require.True(t, at.HasBook && at.Height > 0, "it follows no block")
		if behind := v.height() - at.Height; behind > 1 {
			t.Errorf("its book is %d blocks behind after 16 s", behind)
		}
		v.stop()
		time.Sleep(time.Second) // for the read that it had begun
	})
}
