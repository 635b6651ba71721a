package lane_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/core/lane/lanetest"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// enteredWorld has committed the first batch of every lane, so that each may have a floor.
func enteredWorld(t *testing.T, n int) *world {
	w := newWorld(t, n)
	for i := range w.origins {
		w.add(0, w.origins[i].Next(0))
	}
	w.cut = w.tips()
	w.store.Commit(1, w.cut, 0)
	return w
}

// grow adds one batch to a lane for each time, and returns them.
func (w *world) grow(origin int, times ...unit.Time) (batches []*lane.Batch) {
	for _, now := range times {
		batches = append(batches, w.origins[origin].Next(now, lanetest.Cancels(1, 100)))
		w.add(now, batches[len(batches)-1])
	}
	return batches
}

func TestABaseReachesTheFloorsAndWhatHasLongBeenClaimed(t *testing.T) {
	w := enteredWorld(t, 4)
	floored, claimed, forked := w.grow(0, 1, 950, 990), w.grow(1, 100, 400, 900), w.grow(2, 1)
	rival := forked[0].Tip()
	rival.Hash[0]++
	owed := lane.Owed{
		Floors:  block.Cut{floored[1].Tip()},
		Claimed: block.Cut{floored[0].Tip(), claimed[2].Tip(), rival}, HeldFor: 500,
	}
	base := w.store.BaseOf(w.cut, make(lane.Credits, 4), owed, 1000)
	if want := (block.Cut{floored[1].Tip(), claimed[1].Tip(), w.cut[2], w.cut[3]}); !slices.Equal(base.Cut, want) {
		t.Errorf("the base is %v, not %v", base.Cut, want)
	}
	if base.Total() != 4*floored[0].Work() {
		t.Errorf("it reads %v, with batches of %d", base.Work, floored[0].Work())
	}
}

// A busy lane's floor stops at its quota. A quiet lane's is fresh, and forces in a taker that the busy lane's cancels came before.
func TestABaseAsksForRoomForAllThatCameBeforeIt(t *testing.T) {
	w := enteredWorld(t, 4)
	busy, quiet := w.grow(0, 1, 2, 3, 4, 9), w.grow(1, 5)
	w.grow(2, 1, 2, 3)
	one := busy[0].Work()
	credits := lane.Credits{9 * one, 9 * one, one, 0}
	base := w.store.BaseOf(w.cut, credits, lane.Owed{Floors: block.Cut{busy[0].Tip(), quiet[0].Tip()}}, 10)
	if base.Level != 4*one {
		t.Errorf("it asks for %d more, and not for three batches of %d in the busy lane and one within the other's credit", base.Level, one)
	}
}

func TestFloorsThatNoBlockCanHoldAreDrainedOldestFirst(t *testing.T) {
	w := enteredWorld(t, 4)
	for origin := range 3 {
		for w.store.UncommittedWork(unit.Validator(origin)) < lane.HardBlockWork*2/5 {
			w.addFull(&w.origins[origin], unit.Time(10-origin))
		}
	}
	floors := w.tips()
	base := w.store.BaseOf(w.cut, nil, lane.Owed{Floors: floors}, 10)
	if want := (block.Cut{w.cut[0], floors[1], floors[2], w.cut[3]}); !slices.Equal(base.Cut, want) {
		t.Fatalf("the base is %v, not %v", base.Cut, want)
	}
	if _, err := w.store.Between(w.cut, base.Cut); err != nil || base.Total() <= lane.MaxBlockWork {
		t.Errorf("reading %d gives %v", base.Total(), err)
	}
	if _, err := w.store.Between(w.cut, floors); !errors.Is(err, lane.ErrTooLarge) {
		t.Errorf("reading all gives %v", err)
	}
	if err := w.store.Judge(w.cut, base.Cut, nil); !errors.Is(err, lane.ErrTooLarge) {
		t.Errorf("a witness of protocol 3 says %v", err)
	}
}

func TestACutMayOverdrawOnlyForWhatIsClaimed(t *testing.T) {
	w := enteredWorld(t, 4)
	batches := w.grow(0, 1, 2, 3)
	credits := lane.Credits{batches[0].Work(), 0, 0, 0}
	for _, c := range []struct {
		read, claimed int
		want          error
	}{{0, 0, nil}, {1, 0, lane.ErrOverdrawn}, {1, 1, nil}, {1, 2, nil}, {2, 1, lane.ErrOverdrawn}} {
		to := slices.Clone(w.cut)
		to[0] = batches[c.read].Tip()
		if err := w.store.CheckCredit(w.cut, to, credits, block.Cut{batches[c.claimed].Tip()}); !errors.Is(err, c.want) {
			t.Errorf("%+v gives %v", c, err)
		}
	}
}
