package lane_test

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/core/lane/lanetest"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A world is one validator's store, and the origins that feed it.
type world struct {
	tb      testing.TB
	genesis *genesis.Genesis
	origins []lanetest.Origin
	store   *lane.Store
	height  unit.Height
	cut     block.Cut
}

func newWorld(tb testing.TB, n int) *world {
	w := &world{tb: tb, store: lane.NewStore(n), cut: make(block.Cut, n)}
	var keys []ed25519.PrivateKey
	for i := range n {
		keys = append(keys, lanetest.Key("validator", i))
		w.origins = append(w.origins, lanetest.Origin{Self: unit.Validator(i), Key: keys[i], Tip: block.Tip{Incarnation: 1}})
	}
	w.genesis = lanetest.Genesis(keys)
	w.store.Commit(0, w.cut, 0)
	w.store.Follow(0, w.cut)
	return w
}

func (w *world) parse(b *lane.Batch) *lane.Batch {
	w.tb.Helper()
	parsed, err := lane.Parse(b.Raw)
	if err != nil || parsed.Tip() != b.Tip() || parsed.Work() != b.Work() {
		w.tb.Fatalf("batch %+v does not survive the wire: %v", b.Header, err)
	}
	return parsed
}

func (w *world) check(b *lane.Batch) lane.Checked {
	c := &lane.Checked{Batch: w.parse(b)}
	lane.Verify(charter.Founding(w.genesis), nil, []*lane.Checked{c})
	return *c
}

func (w *world) add(now unit.Time, batches ...*lane.Batch) {
	for _, b := range batches {
		w.store.Add(w.check(b), lane.Direct, now)
	}
}

var bulk = slices.Repeat([]*envelope.Envelope{lanetest.Cancels(1, 128)}, 15)

// addFull adds a nearly full batch, and reports whether it was kept. It takes
// the verdict as read, since the tests that use it need megabytes of them.
func (w *world) addFull(o *lanetest.Origin, now unit.Time) bool {
	return w.store.Add(lane.Checked{Batch: o.Next(now, bulk...), Verdict: lane.Sound}, lane.Direct, now)
}

// tips is the cut that reads all that the origins have sealed.
func (w *world) tips() block.Cut {
	cut := slices.Clone(w.cut)
	for i, o := range w.origins {
		if o.Tip.Number > 0 {
			cut[i] = o.Tip
		}
	}
	return cut
}

func (w *world) commit(cut block.Cut, now unit.Time) {
	w.height, w.cut = w.height+1, cut
	w.store.Commit(w.height, cut, now)
}

var errWaiting = errors.New("waiting for batches")

func (w *world) walk(to block.Cut) ([]lane.Checked, error) {
	walk := w.store.Walk(w.cut, to, math.MaxInt64)
	defer w.store.Close(walk)
	if !walk.Done() {
		return nil, errWaiting
	}
	return walk.Batches()
}

func (w *world) mustRead(to block.Cut) lane.Span {
	w.tb.Helper()
	batches, err := w.walk(to)
	if err != nil {
		w.tb.Fatal(err)
	}
	return lane.Merge(batches, len(w.origins))
}

func (w *world) expect(to block.Cut, want ...unit.ID) {
	w.tb.Helper()
	if got := lanetest.Nonces(w.mustRead(to)); !slices.Equal(got, want) {
		w.tb.Errorf("read %v, want %v", got, want)
	}
}

func order(nonce unit.ID) *envelope.Envelope { return lanetest.Orders(nonce, 1) }

func TestSpanIsTheSameHoweverBatchesArrive(t *testing.T) {
	source := newWorld(t, 3)
	a, b, c := &source.origins[0], &source.origins[1], &source.origins[2]
	fork := *b
	batches := []*lane.Batch{
		a.Next(20, order(3), order(4)), a.Carry(21, signedReport(a.Key, 0, 1)), a.Carry(22, signedReport(a.Key, 0, 2)),
		b.Next(10, order(1)), b.Next(20, order(5)), b.Next(20, order(6)), fork.Next(10, order(98)),
		c.Next(30, order(7)), c.Next(31, order(99), lanetest.Tampered(97)), c.Next(15, order(2)),
	}
	for seed := range uint64(30) {
		w := newWorld(t, 3)
		for _, i := range rand.New(rand.NewPCG(seed, 0)).Perm(len(batches)) {
			w.add(0, batches[i])
		}
		w.expect(source.tips(), 1, 2, 3, 4, 5, 6, 7)
		if reports := w.mustRead(source.tips()).Reports; len(reports) != 1 || reports[0].Prices[0] != 2 {
			t.Fatalf("seed %d: reports %v", seed, reports)
		}
	}
}

func TestHostileCuts(t *testing.T) {
	w := newWorld(t, 2)
	o := &w.origins[0]
	first := o.Next(1)
	fork := *o
	w.add(0, first, o.Next(2), fork.Next(3), fork.Next(4))
	w.commit(w.tips(), 0)
	for name, c := range map[string]struct {
		tip  block.Tip
		want error
	}{
		"backwards":            {first.Tip(), lane.ErrBadCut},
		"to the start":         {block.Tip{}, lane.ErrBadCut},
		"sideways":             {block.Tip{Incarnation: 1, Number: 2}, lane.ErrBadCut},
		"down another branch":  {fork.Tip, lane.ErrBadCut},
		"an empty incarnation": {block.Tip{Incarnation: 2}, lane.ErrBadCut},
		"absurdly far":         {block.Tip{Incarnation: 1, Number: math.MaxUint64}, lane.ErrTooLarge},
		"an invented batch":    {block.Tip{Incarnation: 1, Number: 3, Hash: unit.Hash{1}}, errWaiting},
		"a renumbered batch":   {block.Tip{Incarnation: 1, Number: 3, Hash: o.Tip.Hash}, errWaiting},
	} {
		cut := block.Cut{c.tip, {}}
		if _, err := w.walk(cut); !errors.Is(err, c.want) || w.store.Judge(w.cut, cut, nil) == nil {
			t.Errorf("%s: got %v, want %v and a refusal", name, err, c.want)
		}
	}
	if _, err := w.walk(w.cut[:1]); !errors.Is(err, lane.ErrBadCut) {
		t.Errorf("too few lanes: %v", err)
	}
}

func TestChooseStopsAtGapsAndVoidBatches(t *testing.T) {
	w := newWorld(t, 2)
	a, b := &w.origins[0], &w.origins[1]
	w.add(0, a.Next(1, order(1)))
	late := a.Next(2, order(2))
	w.add(0, a.Next(3, order(3)), b.Next(4, lanetest.Tampered(9)), b.Next(5, order(4)))
	w.expect(w.store.Choose(w.cut, nil, lane.MaxBlockWork), 1)

	w.add(10*unit.Second, late)
	cut := w.store.Choose(w.cut, nil, lane.MaxBlockWork)
	w.expect(cut, 1, 2, 3)
	if err := w.store.Judge(w.cut, cut, nil); err != nil {
		t.Errorf("a lane stopped at its void batch is level: %v", err)
	}
	w.commit(cut, 0)
	w.expect(w.store.Choose(w.cut, nil, lane.MaxBlockWork), 4)
}

func TestRestartedLaneIsDrainedAndThenLeft(t *testing.T) {
	w := newWorld(t, 1)
	old := w.origins[0]
	restarted := lanetest.Origin{Key: old.Key, Tip: block.Tip{Incarnation: 5}}
	w.add(0, old.Next(1, order(1)), restarted.Next(3, order(3)))
	for _, want := range []unit.ID{1, 3} {
		cut := w.store.Choose(w.cut, nil, lane.MaxBlockWork)
		w.expect(cut, want)
		w.commit(cut, 0)
	}
	w.add(0, old.Next(2, order(2)))
	w.expect(w.store.Choose(w.cut, nil, lane.MaxBlockWork))
}

func TestCommittedCutPicksTheBranch(t *testing.T) {
	w := newWorld(t, 1)
	seen, other := &w.origins[0], w.origins[0]
	w.add(0, seen.Next(1, order(1)), seen.Next(2, order(2)), other.Next(1, order(11)), other.Next(2, order(12)))
	w.expect(w.store.Choose(w.cut, nil, lane.MaxBlockWork), 1, 2)
	w.commit(block.Cut{other.Tip}, 0)
	w.add(0, seen.Next(3, order(3)), other.Next(3, order(13)))
	w.expect(w.store.Choose(w.cut, nil, lane.MaxBlockWork), 13)
}

func TestJudge(t *testing.T) {
	const long = lane.LevelTolerance + 1
	// The maker's cancel arrives at time 0. The cut reads only the taker, which comes later.
	for name, c := range map[string]struct {
		named, taker unit.Time
		fork         bool
		want         error
	}{
		"the cancel may still be on its way to the proposer": {named: long, taker: lane.LevelTolerance},
		"the cancel was held back":                           {named: long, taker: long, want: lane.ErrNotLevel},
		"the taker's origin kept it from this witness":       {named: unit.Second / 4, taker: 3 * long},
		"the maker's lane is forked":                         {named: long, taker: long, fork: true},
	} {
		w := newWorld(t, 4)
		maker, twin := w.origins[0], w.origins[0]
		w.add(0, maker.Next(1, lanetest.Cancels(1, 1)))
		if c.fork {
			w.add(0, twin.Next(2))
		}
		taker := w.origins[1].Next(1, order(2))
		w.store.Walk(w.cut, w.tips(), c.named)
		w.add(c.taker, taker)
		if err := w.store.Judge(w.cut, w.tips(), nil); !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, want %v", name, err, c.want)
		}
	}
}

func TestBlockSpaceIsSharedFairlyAndStaysLevel(t *testing.T) {
	w := newWorld(t, 8)
	now := unit.Time(0)
	for step := range 250 { // two floods and one busy lane, then a quiet one much later
		now += 20 * unit.Millisecond
		w.addFull(&w.origins[0], now)
		w.addFull(&w.origins[1], now)
		if step%5 == 0 {
			w.addFull(&w.origins[2], now)
		}
	}
	w.add(2*now, w.origins[3].Next(now, order(1)))
	if _, err := w.walk(w.tips()); !errors.Is(err, lane.ErrTooLarge) {
		t.Errorf("reading everything: %v", err)
	}
	// The floods have spent their credit, so they leave room for the others.
	credits := slices.Repeat(lane.Credits{205_000}, 8)
	cut := w.store.Choose(w.cut, credits, lane.MaxBlockWork)
	if cut[2] != w.origins[2].Tip || cut[3] != w.origins[3].Tip || cut[0].Number < 100 || cut[0].Number-cut[1].Number > 1 {
		t.Errorf("unfair cut: %v", cut)
	}
	overdrawn := slices.Repeat(lane.Credits{200_000}, 8)
	if err := w.store.Judge(w.cut, cut, overdrawn); !errors.Is(err, lane.ErrOverdrawn) {
		t.Errorf("a cut beyond the credit: %v", err)
	}
	for shrink := 1; shrink < 70; shrink++ {
		cut := w.store.Choose(w.cut, credits, lane.MaxBlockWork>>shrink)
		batches, err := w.walk(cut)
		var work lane.Work
		for _, b := range batches {
			work += b.Work()
		}
		room := max(lane.MaxBlockWork>>shrink, lane.MaxBatchWork)
		if err = errors.Join(err, w.store.Judge(w.cut, cut, credits)); err != nil || work > room || work <= room-lane.MaxBatchWork {
			t.Errorf("shrink %d: work %d of %d, %v", shrink, work, room, err)
		}
	}
	for b := range w.store.Find(lane.Want{Origin: 2, To: block.Tip{Incarnation: 1, Number: 30}}) {
		cut[2] = b.Tip() // a few batches short of its quota
	}
	if err := w.store.Judge(w.cut, cut, credits); !errors.Is(err, lane.ErrNotLevel) {
		t.Errorf("starving the busy lane: %v", err)
	}
	// The busy lane is owed every batch that fits in its quota.
	const quota = lane.MaxBlockWork / 8
	cut[2] = w.cut[2]
	busy, _ := w.walk(block.Cut{2: w.origins[2].Tip, 7: {}})
	slices.SortFunc(busy, func(a, b lane.Checked) int { return cmp.Compare(a.Number, b.Number) })
	var read lane.Work
	for _, next := range busy {
		isOwed := read+next.Work() <= quota
		if err := w.store.Judge(w.cut, cut, credits); errors.Is(err, lane.ErrNotLevel) != isOwed {
			t.Errorf("reading %d of the busy lane, whose quota is %d: %v", read, quota, err)
		}
		read += next.Work()
		cut[2] = next.Tip()
	}
	if read <= quota {
		t.Errorf("the busy lane has only %d", read)
	}
}

// A quiet lane's fresh taker must not pass a busy lane's old cancels.
func TestACutThatCannotHoldEverythingTakesTheOldestFirst(t *testing.T) {
	w := newWorld(t, 60)
	var now unit.Time
	for range 100 {
		now += 20 * unit.Millisecond
		w.addFull(&w.origins[0], now)
	}
	w.add(now+1, w.origins[1].Next(now+1, order(1)))
	if cut := w.store.Choose(w.cut, nil, 50*lane.MaxBatchWork); cut[0].Number < 50 || cut[1] != w.cut[1] {
		t.Errorf("the busy lane got to batch %d, and the quiet one to %d", cut[0].Number, cut[1].Number)
	}
}

// The witness has had the honest lane for seconds, and gets the proposer's branch of the other only when asked.
func TestABacklogIsLevelForAWitnessOnTheOtherBranch(t *testing.T) {
	proposer, witness := newWorld(t, 2), newWorld(t, 2)
	other := proposer.origins[0]
	left, right := proposer.origins[0].Next(0, order(1)), other.Next(0, order(2))
	proposer.add(0, left, right)
	witness.add(0, right)
	for range 3 {
		proposer.addFull(&proposer.origins[1], unit.Second)
		witness.addFull(&witness.origins[1], unit.Second)
	}
	const leastRoom = lane.MaxBatchWork
	cut := proposer.store.Choose(proposer.cut, nil, leastRoom)
	witness.add(10*unit.Second, left)
	if err := witness.store.Judge(witness.cut, cut, nil); err != nil || cut[1].Number != 1 {
		t.Errorf("cut %v: %v", cut, err)
	}
}

func TestLitterIsBoundedAndCannotBlockTheChain(t *testing.T) {
	w := newWorld(t, 60)
	litter := w.origins[0]
	litter.Next(0) // never sent
	for kept := 0; w.addFull(&litter, 0); kept++ {
		if kept > 200 {
			t.Fatal("strays have no bound")
		}
	}
	if !w.addFull(&w.origins[1], 0) || !w.addFull(&w.origins[0], 0) {
		t.Error("litter kept out a batch that extends a chain")
	}
	for range 30 {
		w.commit(w.tips(), 0)
	}
	if loose := w.store.LooseWork(); loose != 0 {
		t.Errorf("%d of litter outlived 30 blocks", loose)
	}
}

func TestTrailingBookFetchesOldestFirstAndStillReads(t *testing.T) {
	w, peer := newWorld(t, 1), newWorld(t, 1)
	cuts := []block.Cut{w.cut}
	for i := range unit.ID(40) {
		peer.add(0, w.origins[0].Next(0, order(2*i)), w.origins[0].Next(0, order(2*i+1)))
		w.commit(w.tips(), 0)
		cuts = append(cuts, w.cut)
	}
	for b := range peer.store.Find(lane.Want{From: cuts[39][0], To: cuts[40][0]}) {
		w.add(0, b) // too far ahead of the book to be kept decoded
	}
	for height := range unit.Height(40) {
		for i, gap := range w.store.AppendGaps(nil) {
			if gap.Height > height+16 || (height == 0 && gap.Height != unit.Height(i+1)) {
				t.Fatalf("at %d, gap %d is block %d's", height, i, gap.Height)
			}
			w.add(0, slices.Collect(peer.store.Find(gap.Want))...)
		}
		w.cut = cuts[height]
		w.expect(cuts[height+1], unit.ID(2*height), unit.ID(2*height+1))
		w.store.Follow(height+1, cuts[height+1])
	}
}

func TestWhatIsKeptDecodedForATrailingBookHasOneBound(t *testing.T) {
	const blocks, blockWork = 12, lane.HardBlockWork / 5
	w := newWorld(t, 1)
	if !w.store.IsWorthDecoding(lane.HardBlockWork) {
		t.Error("a book that is current is to decode a block's batches twice")
	}
	cuts := []block.Cut{w.cut}
	for range blocks {
		for _, b := range fullBatches(&w.origins[0], 0, blockWork) {
			w.store.Add(lane.Checked{Batch: b, Verdict: lane.Sound, Contents: new(lane.Contents)}, lane.Direct, 0)
		}
		w.commit(w.tips(), 0)
		cuts = append(cuts, w.cut)
	}
	var decoded lane.Work
	for height := range blocks {
		w.cut = cuts[height]
		batches, err := w.walk(cuts[height+1])
		if err != nil {
			t.Fatal(err)
		}
		for _, c := range batches {
			if c.Contents != nil {
				decoded += c.Work()
			}
		}
	}
	if decoded < 2*blockWork || decoded > lane.HardBlockWork+blockWork/10 {
		t.Errorf("%d of work is kept decoded, in blocks of %d", decoded, blockWork)
	}
	if w.store.IsWorthDecoding(1) {
		t.Error("a batch is to be kept decoded behind blocks that are not")
	}
	if w.store.Follow(blocks-1, cuts[blocks-1]); !w.store.IsWorthDecoding(blockWork) {
		t.Error("a book that has nearly caught up is to decode a batch twice")
	}
}

func TestRetention(t *testing.T) {
	w := newWorld(t, 1)
	for range 40 {
		w.add(0, w.origins[0].Next(0))
		w.commit(w.tips(), unit.Time(w.height+1)*unit.Second)
	}
	w.store.Follow(12, w.cut)
	all, now := w.store.RetainedBytes(), 40*unit.Second
	for _, step := range []struct {
		why        string
		keep       lane.Retention
		quorumPast unit.Height
		oldest     unit.Height
	}{
		{"within both bounds", lane.Retention{For: 60 * unit.Second, Bytes: all}, 40, 1},
		{"no quorum is past", lane.Retention{For: unit.Second, Bytes: all / 2}, 0, 1},
		{"too old", lane.Retention{For: 35 * unit.Second, Bytes: all}, 40, 5},
		{"too large", lane.Retention{For: 60 * unit.Second, Bytes: all * 3 / 4}, 40, 11},
		{"our own book needs the rest", lane.Retention{Bytes: all}, 40, 13},
	} {
		w.store.Prune(step.keep, step.quorumPast, now)
		oldest, _, _ := w.store.Heights()
		held := slices.Collect(w.store.Find(lane.Want{To: w.cut[0]}))
		if oldest != step.oldest || len(held) != int(41-oldest) {
			t.Errorf("%s: keeps %d batches from block %d, want from %d", step.why, len(held), oldest, step.oldest)
		}
	}
}

// The blocks that it needs next would otherwise be the first to go, and each would then be pulled and verified by itself.
func TestABookThatIsFarBehindKeepsItsNextBlocksWhenMemoryIsFull(t *testing.T) {
	w := newWorld(t, 1)
	w.store.Follow(0, w.cut)
	var batches []*lane.Batch
	for range 40 {
		batches = append(batches, w.origins[0].Next(0))
		w.add(0, batches[len(batches)-1])
		w.commit(w.tips(), 0)
	}
	all := w.store.RetainedBytes()
	w.store.Prune(lane.Retention{Bytes: all / 3}, 0, 0)
	if oldest, _, _ := w.store.Heights(); oldest != 1 || !w.store.Holds(batches[0]) || w.store.RetainedBytes() > all*2/3 {
		t.Fatalf("it keeps %d bytes of %d, from block %d", w.store.RetainedBytes(), all, oldest)
	}
	w.store.Follow(30, block.Cut{batches[29].Tip()})
	if gaps := w.store.AppendGaps(nil); len(gaps) != 6 || gaps[0].To != batches[30].Tip() {
		t.Errorf("the batches that were freed are not fetched again: %+v", gaps)
	}
}

func TestARewoundStoreTakesOldBatchesOnTheirBlocksWord(t *testing.T) {
	w := newWorld(t, 1)
	start, first, second := w.cut, w.origins[0].Next(0), w.origins[0].Next(0)
	store := lane.NewStore(1)
	store.Commit(9, w.tips(), 0)
	store.Rewind(2, start, []lane.Step{{Height: 4, Cut: block.Cut{first.Tip()}, Usage: []block.Usage{{Sound: true}}}, {Height: 7, Cut: w.tips()}}, 0)
	if gaps := store.AppendGaps(nil); len(gaps) != 2 || gaps[0].Height != 4 || gaps[1].Height != 7 {
		t.Fatalf("the gaps are %+v", gaps)
	}
	for b, isVouched := range map[*lane.Batch]bool{first: true, second: false} {
		if _, taken := store.AddVouched(b, nil, lane.Relayed, 0); taken != isVouched {
			t.Errorf("that it takes batch %d unverified is %v", b.Number, taken)
		}
	}
}

func TestBookFromACheckpointDisownsItsGaps(t *testing.T) {
	w := newWorld(t, 1)
	for i := range 4 {
		if b := w.origins[0].Next(0); i != 1 {
			w.add(0, b)
		}
		w.commit(w.tips(), 0)
	}
	w.store.Follow(4, w.cut)
	if oldest, _, _ := w.store.Heights(); oldest != 3 || len(w.store.AppendGaps(nil)) > 0 {
		t.Errorf("claims blocks from %d on, though it never had block 2", oldest)
	}
}

func TestAnOriginCannotSpoilCutsFromAnIncarnationThatNobodyAdvertises(t *testing.T) {
	w := newWorld(t, 4)
	liar, twin := &w.origins[0], w.origins[0]
	twin.Tip = block.Tip{Incarnation: 2}
	w.add(0, liar.Next(0, order(1)))
	cut := w.tips()
	w.add(0, liar.Next(0, order(2))) // which the proposer never got
	w.add(2*lane.LevelTolerance, w.origins[1].Next(0, order(3)))
	cut[1] = w.origins[1].Tip
	if err := w.store.Judge(w.cut, cut, nil); !errors.Is(err, lane.ErrNotLevel) {
		t.Fatalf("with one incarnation: %v", err)
	}
	w.add(0, twin.Next(0, order(4)))
	if err := w.store.Judge(w.cut, cut, nil); err != nil {
		t.Fatalf("with two: %v", err)
	}
}

func TestABatchIsLackedUntilItIsLinkedAndOnceItHasGone(t *testing.T) {
	w := newWorld(t, 4)
	rival := w.origins[0]
	first, second, other := w.origins[0].Next(0), w.origins[0].Next(0), rival.Next(1)
	w.add(0, second)
	if !w.store.Lacks(0, second.Tip()) {
		t.Error("a batch after a gap is not lacked")
	}
	w.add(0, first)
	if w.store.Lacks(0, first.Tip()) || w.store.Lacks(0, second.Tip()) || !w.store.Lacks(0, other.Tip()) {
		t.Error("the chain's batches are not told from another of the same number")
	}
	for w.store.Holds(second) {
		w.commit(block.Cut{other.Tip(), {}, {}, {}}, 0)
		if w.height > 1000 {
			t.Fatal("the branch that lost is never dropped")
		}
	}
	if !w.store.Lacks(0, second.Tip()) {
		t.Error("a batch that has been dropped is not lacked")
	}
}
