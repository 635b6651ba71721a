package lane_test

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/internal/core/budget"
	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/core/lane/lanetest"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// give adds batches whose verdict is taken as read, and reports how many were kept.
func (w *world) give(now unit.Time, batches ...*lane.Batch) (kept int) {
	for _, b := range batches {
		if w.store.Add(lane.Checked{Batch: b, Verdict: lane.Sound}, lane.Relayed, now) {
			kept++
		}
	}
	return kept
}

// fetch reads a cut as a witness does, pulling from the holder. It reports whether it got everything.
func (w *world) fetch(cut block.Cut, holder *world, now unit.Time) bool {
	walk := w.store.Walk(w.cut, cut, now)
	defer w.store.Close(walk)
	for _, gap := range walk.AppendGaps(nil) {
		w.give(now, slices.Collect(holder.store.Find(gap.Want))...)
	}
	_, err := walk.Batches()
	return walk.Done() && err == nil
}

// hearForks takes the proofs that a proposer sends ahead of its cut.
func (w *world) hearForks(proposer *world) {
	for _, fork := range proposer.store.Forks() {
		w.store.NoteFork(&fork)
	}
}

// remind sends the proposer what its cut left out.
func (w *world) remind(proposer *world, cut block.Cut, now unit.Time) {
	omissions, _ := w.store.Omissions(w.cut, cut, nil, lane.LevelTolerance)
	for _, o := range omissions {
		proposer.give(now, slices.Collect(w.store.Find(o.Want))...)
	}
}

// fullBatches seals nearly full batches that come to about so much work.
func fullBatches(o *lanetest.Origin, stamp unit.Time, work lane.Work) (batches []*lane.Batch) {
	for ; work > 0; work -= batches[0].Work() {
		batches = append(batches, o.Next(stamp, bulk...))
	}
	return batches
}

func TestAForkProofMustProveAFork(t *testing.T) {
	w := newWorld(t, 2)
	left, right, restarted := w.origins[0], w.origins[0], w.origins[0]
	restarted.Tip = block.Tip{Incarnation: 2}
	first, second, rival := left.Next(1), left.Next(2), right.Next(3)
	restart, afterRestart := restarted.Next(4), restarted.Next(5)
	unsigned := first.SignedHeader()
	unsigned.Stamp++
	for name, c := range map[string]struct {
		fork       lane.Fork
		valid, lie bool
	}{
		"two batches for one place":         {lane.Fork{first.SignedHeader(), rival.SignedHeader()}, true, true},
		"two incarnations":                  {lane.Fork{first.SignedHeader(), restart.SignedHeader()}, true, false},
		"a restart":                         {lane.Fork{second.SignedHeader(), restart.SignedHeader()}, true, false},
		"a restart and its child":           {fork: lane.Fork{restart.SignedHeader(), afterRestart.SignedHeader()}},
		"no start of the later incarnation": {fork: lane.Fork{second.SignedHeader(), afterRestart.SignedHeader()}},
		"an old start and a batch since":    {fork: lane.Fork{afterRestart.SignedHeader(), first.SignedHeader()}},
		"one batch twice":                   {fork: lane.Fork{first.SignedHeader(), first.SignedHeader()}},
		"a batch and its child":             {fork: lane.Fork{first.SignedHeader(), second.SignedHeader()}},
		"two lanes":                         {fork: lane.Fork{first.SignedHeader(), w.origins[1].Next(1).SignedHeader()}},
		"an altered header":                 {fork: lane.Fork{first.SignedHeader(), unsigned}},
	} {
		fork, err := wire.Decode[lane.Fork](c.fork.Append(nil))
		if err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		if valid := fork.Verify(w.genesis); valid != c.valid || (valid && fork.IsLie() != c.lie) {
			t.Errorf("%s: valid %v, a lie %v", name, valid, fork.IsLie())
		}
	}
}

func TestWitnessesExcuseAForkedLaneForAsLongAsAProposerDefersIt(t *testing.T) {
	witness, proposer := newWorld(t, 4), newWorld(t, 4)
	twin := proposer.origins[0]
	for _, w := range []*world{witness, proposer} {
		w.add(0, w.origins[0].Next(1, lanetest.Cancels(1, 1)))
		w.add(10*unit.Second, w.origins[1].Next(1, order(2)))
	}
	proposer.add(0, twin.Next(2))
	for height := range 100 { // However long the chain stalls, neither forgets.
		cut := proposer.store.Fallback(proposer.cut, nil, lane.MaxBlockWork)
		if cut[0].Number != 0 {
			t.Fatalf("at height %d the forked lane is read", height)
		}
		if height == 0 && witness.store.Judge(witness.cut, cut, nil) == nil {
			t.Fatal("the lane is excused with no proof")
		}
		witness.hearForks(proposer)
		if err := witness.store.Judge(witness.cut, cut, nil); err != nil {
			t.Fatalf("at height %d: %v", height, err)
		}
		witness.commit(witness.cut, 0)
		proposer.commit(proposer.cut, 0)
	}

	// One block picks a branch. The lane is then read and protected like any other.
	proof := proposer.store.Forks()[0]
	cut := proposer.store.Choose(proposer.cut, nil, lane.MaxBlockWork)
	for _, w := range []*world{witness, proposer} {
		w.commit(cut, 0)
		w.store.NoteFork(&proof)
		w.add(20*unit.Second, w.origins[0].Next(3, lanetest.Cancels(3, 1)))
		w.add(30*unit.Second, w.origins[1].Next(3, order(4)))
	}
	proposer.expect(proposer.store.Fallback(cut, nil, lane.MaxBlockWork), 3, 4)
	if err := witness.store.Judge(cut, block.Cut{cut[0], witness.origins[1].Tip, {}, {}}, nil); !errors.Is(err, lane.ErrNotLevel) {
		t.Errorf("an old proof still excuses the lane: %v", err)
	}
}

// The liar gives the witnesses its second batch early, and the proposer its first just in time.
func TestABatchThatCameBeforeItsParentIsNotOld(t *testing.T) {
	witness, proposer := newWorld(t, 4), newWorld(t, 4)
	first, second := proposer.origins[0].Next(0), proposer.origins[0].Next(0)
	witness.give(0, second)
	proposer.give(10*unit.Second, first)
	cut := proposer.store.Choose(proposer.cut, nil, lane.MaxBlockWork)
	witness.fetch(cut, proposer, 10*unit.Second)
	if err := witness.store.Judge(witness.cut, cut, nil); err != nil {
		t.Error(err)
	}
}

func TestCutsThatNameLitterCannotGrowALaneOrEvictWhatWasSigned(t *testing.T) {
	const n = 60
	witness, liar := newWorld(t, n), newWorld(t, n)
	origin := liar.origins[0]
	signed := fullBatches(&origin, 0, 10*lane.MaxBatchWork)
	rival := liar.origins[0]
	witness.give(0, rival.Next(1)) // so that the signed cut is not on the witness's own branch
	liar.give(0, signed...)
	if !witness.fetch(liar.store.Fallback(liar.cut, nil, lane.MaxBlockWork), liar, 0) {
		t.Fatal("the first cut cannot be read")
	}
	for request := range unit.Time(8) {
		origin = liar.origins[0]
		litter := fullBatches(&origin, 2+request, lane.MaxBlockWork-lane.MaxBatchWork)[1:]
		cut := slices.Clone(witness.cut)
		cut[0] = origin.Tip
		walk := witness.store.Walk(witness.cut, cut, 0)
		slices.Reverse(litter)
		if kept := witness.give(0, litter...); kept != len(litter) {
			t.Fatalf("request %d: room for %d batches of %d", request, kept, len(litter))
		}
		witness.store.Close(walk)
		if loose := witness.store.LooseWork(); loose > lane.MaxLooseWork(n) {
			t.Fatalf("after %d requests the lane holds %d", request+1, loose)
		}
	}
	if !witness.store.Holds(signed[0]) {
		t.Error("a batch of a cut that may have been signed was evicted")
	}
}

func TestCutsThatCanBeReadCannotGrowALaneWithoutBound(t *testing.T) {
	const n = 60
	witness := newWorld(t, n)
	for request := range unit.Time(8) {
		liar := newWorld(t, n)
		for _, b := range fullBatches(&liar.origins[0], request, lane.MaxBlockWork-lane.MaxBatchWork) {
			liar.store.Add(lane.Checked{Batch: b, Verdict: lane.Sound}, lane.Own, 0)
		}
		witness.fetch(liar.tips(), liar, 0)
	}
	if loose := witness.store.LooseWork(); loose > 4*lane.MaxBlockWork {
		t.Errorf("the lane holds %d", loose)
	}
	if !witness.store.Forked(0) {
		t.Error("the lane gets no more room, but nothing would keep it out of a fallback cut")
	}
}

// Each side of a partition has long had its own lanes, and gets the others' when it heals.
func TestTheFallbackIsLevelInWhateverOrderABacklogCame(t *testing.T) {
	witness, proposer := newWorld(t, 4), newWorld(t, 4)
	near := fullBatches(&proposer.origins[0], 0, 5*lane.MaxBatchWork)
	far := fullBatches(&proposer.origins[1], 0, 5*lane.MaxBatchWork)
	proposer.give(0, near...)
	witness.give(0, far...)
	proposer.give(10*unit.Second, far...)
	witness.give(10*unit.Second, near...)
	if witness.store.Judge(witness.cut, proposer.store.Choose(proposer.cut, nil, 2*lane.MaxBatchWork), nil) == nil {
		t.Fatal("a small cut is level, so this tests nothing")
	}
	if err := witness.store.Judge(witness.cut, proposer.store.Fallback(proposer.cut, nil, lane.MaxBlockWork), nil); err != nil {
		t.Error(err)
	}
}

// A laneLiar makes chains, forks, incarnations and litter, and gives any part of them to anyone.
type laneLiar struct {
	random *rand.Rand
	origin lanetest.Origin
	tips   []block.Tip // from which it may go on
	unsent [][]*lane.Batch
}

func (l *laneLiar) act(honest []*world, now unit.Time) {
	o := l.origin
	switch l.random.IntN(8) {
	case 0:
		o.Tip = block.Tip{Incarnation: 1 + l.random.Uint64N(20)}
	case 1:
		o.Tip = l.tips[l.random.IntN(len(l.tips))]
	case 2:
		if committed := honest[0].cut[o.Self]; committed.Number > 0 {
			o.Tip = committed
		}
	default:
		o.Tip = l.tips[len(l.tips)-1]
	}
	stretch := []*lane.Batch{o.Next(now)}
	if l.random.IntN(12) == 0 {
		stretch = append(stretch, fullBatches(&o, now, lane.MaxBlockWork)...)
	}
	stretch = append(stretch, fullBatches(&o, now, lane.Work(l.random.IntN(3))*lane.MaxBatchWork)...)
	l.tips = append(l.tips, o.Tip)
	l.unsent = append(l.unsent, stretch[:1], stretch[1:])
	for _, w := range honest {
		for _, batches := range l.unsent[max(0, len(l.unsent)-6):] {
			if l.random.IntN(3) == 0 {
				w.give(now, batches...)
			}
		}
	}
}

// Whatever the liars have sent, an honest proposer needs two attempts at most, and every witness signs.
func TestNoLaneBlocksAnHonestProposersFallback(t *testing.T) {
	const n, liars, witnesses = 60, 3, 4
	for seed := range uint64(12) {
		random := rand.New(rand.NewPCG(seed, 0))
		var honest []*world
		for range witnesses {
			honest = append(honest, newWorld(t, n))
		}
		var lying []*laneLiar
		for _, o := range honest[0].origins[:liars] {
			lying = append(lying, &laneLiar{random: random, origin: o, tips: []block.Tip{o.Tip}})
		}
		maker := honest[0].origins[liars]
		var now unit.Time
		for turn := range 16 {
			for range 2 {
				now += unit.Time(random.IntN(2000)) * unit.Millisecond
				for _, l := range lying {
					l.act(honest, now)
				}
			}
			now += 2 * lane.LevelTolerance
			fresh := maker.Next(now)
			for _, w := range honest {
				w.give(now, fresh)
			}
			cut, err := propose(honest[turn%witnesses], honest, now)
			if err != nil || cut[liars] != fresh.Tip() {
				t.Fatalf("seed %d, turn %d: the honest lane got to %v: %v", seed, turn, cut[liars], err)
			}
			if random.IntN(3) == 0 {
				cut = honest[0].cut // The block fails for some other reason.
			}
			for _, w := range honest {
				w.commit(cut, now)
				w.store.Follow(w.height, cut)
			}
		}
	}
}

// propose tries the proposer's cut and then its fallback, and returns the first that every witness signs.
func propose(proposer *world, witnesses []*world, now unit.Time) (block.Cut, error) {
	credits := budget.New(len(proposer.cut)).Credits()
	try := func(cut block.Cut) (refusals error) {
		for _, w := range witnesses {
			w.hearForks(proposer)
			if !w.fetch(cut, proposer, now) {
				refusals = errors.Join(refusals, errWaiting)
				continue
			}
			refusals = errors.Join(refusals, w.store.Judge(w.cut, cut, credits))
			w.remind(proposer, cut, now)
		}
		return refusals
	}
	cut := proposer.store.Choose(proposer.cut, credits, lane.MaxBlockWork)
	if try(cut) == nil {
		return cut, nil
	}
	cut = proposer.store.Fallback(proposer.cut, credits, lane.MaxBlockWork)
	return cut, try(cut)
}

func TestAbandonedChainsDoNotPileUp(t *testing.T) {
	const n = 60
	w := newWorld(t, n)
	for range 12 {
		abandoned := w.origins[0]
		w.give(0, fullBatches(&abandoned, 1, lane.MaxBlockWork)...)
		w.origins[0].Next(2)
		w.commit(w.tips(), 0)
		if loose := w.store.LooseWork(); loose > lane.MaxLooseWork(n) {
			t.Fatalf("after %d blocks the lane holds %d", w.height, loose)
		}
	}
}

// The liar fills the proposer's store with a later incarnation, and the witness's with the earlier one.
func TestAFullLaneStillTakesWhatAWitnessInsistsOn(t *testing.T) {
	const n = 60
	witness, proposer := newWorld(t, n), newWorld(t, n)
	liar, restarted := proposer.origins[0], proposer.origins[0]
	restarted.Tip = block.Tip{Incarnation: 2}
	committed, next := liar.Next(0), liar.Next(0)
	for _, w := range []*world{witness, proposer} {
		w.give(0, committed)
		w.commit(append(block.Cut{committed.Tip()}, w.cut[1:]...), 0)
		w.give(0, next)
	}
	proposer.give(0, fullBatches(&restarted, 0, lane.MaxBlockWork)...)
	witness.give(0, liar.Next(0))

	now := 2 * lane.LevelTolerance
	proposer.give(now, proposer.origins[1].Next(now))
	if cut, err := propose(proposer, []*world{witness}, now); err != nil || cut[0] != liar.Tip {
		t.Errorf("the lane got to %v: %v", cut[0], err)
	}
}

// A validator has restarted twice before a block took anything of its lane, and every cut is full.
func TestALaneThatForkedByAccidentIsReadThoughCutsAreFull(t *testing.T) {
	w := newWorld(t, 4)
	unlucky := &w.origins[0]
	w.add(0, unlucky.Next(0, order(1)))
	unlucky.Tip = block.Tip{Incarnation: 2}
	w.add(0, unlucky.Next(0, lanetest.Cancels(1, 1)))

	var now unit.Time
	for range 20 {
		for range 4 {
			now += 50 * unit.Millisecond
			w.addFull(&w.origins[1], now)
		}
		w.commit(w.store.Choose(w.cut, nil, 2*lane.MaxBatchWork), now)
	}
	if w.cut[0] != unlucky.Tip {
		t.Errorf("after %d blocks the lane has been read to %v", w.height, w.cut[0])
	}
}

// A block reads only one incarnation of a lane, so these would take hours to commit,
// and every block meanwhile would go through them all.
func TestALaneFullOfEmptyBatchesIsSoonForgotten(t *testing.T) {
	const sent, mostKept = 10_000, 2_500
	w := newWorld(t, 60)
	liar := w.origins[0]
	var empty *lane.Batch
	for incarnation := range uint64(sent) {
		liar.Tip = block.Tip{Incarnation: 1 + incarnation}
		empty = liar.Next(0)
		w.give(0, empty)
	}
	for range 30 {
		w.commit(w.store.Choose(w.cut, nil, lane.MaxBlockWork), 0)
	}
	if kept := w.store.LooseWork() / empty.Work(); kept > mostKept {
		t.Errorf("%d batches are kept, %d blocks after the liar left", kept, w.height)
	}
}

func TestAnHonestLaneLosesNothingInALongStall(t *testing.T) {
	origin, peer := newWorld(t, 4), newWorld(t, 4)
	writer := &origin.origins[0]
	for range 5_000 {
		b := writer.Next(0)
		origin.store.Add(lane.Checked{Batch: b, Verdict: lane.Sound}, lane.Own, 0)
		peer.give(0, b)
	}
	for range 30 {
		origin.commit(origin.cut, 0)
		peer.commit(peer.cut, 0)
	}
	for range 3 {
		head, _ := peer.store.Head(0)
		advertised, _ := origin.store.Head(0)
		peer.give(0, slices.Collect(origin.store.Find(lane.Want{From: head, To: advertised}))...)
		cut := peer.store.Choose(peer.cut, nil, lane.MaxBlockWork)
		origin.commit(cut, 0)
		peer.commit(cut, 0)
	}
	if peer.cut[0] != writer.Tip {
		t.Errorf("the lane has committed up to batch %d of %d", peer.cut[0].Number, writer.Tip.Number)
	}
}

// This pins a limit that docs/internals/attacks.md states. A cut is judged against its own freshest batch and not the
// clock, because an honest cut may be old in a backlog. So liars can keep a taker in hand, and decide on it later.
func TestACutOfOldBatchesAloneIsLevelHoweverLateItComes(t *testing.T) {
	w := newWorld(t, 4)
	maker, liar := &w.origins[0], &w.origins[1]
	w.add(0, liar.Next(0, order(2)))
	takerAlone := w.tips()
	w.add(unit.Second, maker.Next(0, lanetest.Cancels(1, 1)))
	w.add(9*unit.Second, liar.Next(0, order(3)))
	if err := w.store.Judge(w.cut, takerAlone, nil); err != nil {
		t.Errorf("the guarantees can now promise more: %v", err)
	}
	withLateTaker := slices.Clone(takerAlone)
	withLateTaker[1] = liar.Tip
	if err := w.store.Judge(w.cut, withLateTaker, nil); !errors.Is(err, lane.ErrNotLevel) {
		t.Errorf("a taker that came 8 s after the cancel got %v", err)
	}
}

// The proposer holds a last batch of the old incarnation, which the lane's credit does not cover. The witness does not.
func TestAWitnessDoesNotInsistOnANewIncarnationThatAProposerMayBeUnableToReach(t *testing.T) {
	proposer, witness := newWorld(t, 4), newWorld(t, 4)
	liar, restarted := proposer.origins[0], proposer.origins[0]
	restarted.Tip = block.Tip{Incarnation: 2}
	first, start, fresh := liar.Next(0, order(1)), restarted.Next(0), proposer.origins[1].Next(0, order(2))
	for _, w := range []*world{proposer, witness} {
		w.give(0, first)
		w.commit(block.Cut{first.Tip(), {}, {}, {}}, 0)
		w.give(0, start)
		w.give(2*lane.LevelTolerance, fresh)
	}
	proposer.give(0, liar.Next(0, bulk...))

	credits := slices.Repeat(lane.Credits{lane.MaxBatchWork / 2}, 4)
	cut := proposer.store.Fallback(proposer.cut, credits, lane.MaxBlockWork)
	if err := witness.store.Judge(witness.cut, cut, credits); err != nil {
		t.Errorf("the honest fallback is refused: %v", err)
	}
	credits[0] = lane.MaxBatchWork
	if err := witness.store.Judge(witness.cut, cut, credits); !errors.Is(err, lane.ErrNotLevel) {
		t.Errorf("with credit for any batch, a cut that leaves the lane out got: %v", err)
	}
}
