package replica

import (
	"bytes"
	"errors"
	"io"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/internal/testkit/bubble"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// noLanes will do for a chain of empty blocks.
type noLanes struct{ Lanes }

func (noLanes) Followed(unit.Height, block.Cut) {}

func (noLanes) Rebuilding(unit.Height, block.Cut, []lane.Step) {}

func (noLanes) Unheeded([]*envelope.Envelope) {}

func (noLanes) Took(unit.Time, []*envelope.Envelope, []block.Statement, []match.Terms) {}

func (noLanes) Summarise(list func(func(unit.Address, unit.ID, unit.ClientID, unit.Market, bool))) func(unit.Time) {
	list(func(unit.Address, unit.ID, unit.ClientID, unit.Market, bool) {})
	return func(unit.Time) {}
}

// stalled is a replica whose book has followed none of the blocks, which came a second apart.
func stalled(blocks unit.Height) *Replica {
	state := ledger.New(testkit.Genesis(4, 1))
	publish := func(unit.Height, *match.Result) {}
	r := New(Config{Lanes: noLanes{}, Publish: publish, Logger: slog.New(slog.DiscardHandler)}, 0, state)
	for height := range blocks {
		r.Committed(height+1, 0, nil, state)
		time.Sleep(time.Second)
	}
	return r
}

func TestLagIsTheAgeOfTheOldestBlockNotFollowed(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := stalled(3)
		for height := range unit.Height(4) {
			if lag, want := r.Lag(), time.Duration(3-height)*time.Second; lag != want {
				t.Errorf("at height %d the lag is %v, want %v", height, lag, want)
			}
			if err := r.follow(t.Context(), height+1); err != nil { // the last is not in the backlog
				t.Fatal(err)
			}
		}
		if lag := r.Lag(); r.Position.Load().HasBook || lag < time.Hour {
			t.Errorf("with no book the lag is %v", lag)
		}
	})
}

func TestTheBacklogCountsTradingThatWasCommittedHereOnlyJustNow(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := stalled(0)
		ahead := match.New(r.state.Genesis())
		state := r.state
		for height := unit.Height(1); height <= 61; height++ {
			matched := ahead.Run(state, match.Input{Height: height, Time: state.Time() + unit.Second, Cut: state.Cut()})
			ahead.Commit()
			state = matched.State
			r.Committed(height, 0, matched.Result, state)
		}
		if lag, backlog := r.Lag(), r.Backlog(); lag != 0 || backlog != time.Minute {
			t.Errorf("the lag is %v, and the backlog %v", lag, backlog)
		}
	})
}

func TestABookThatHasMatchedTheCommittedBlockIsNotBehindInMatching(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := stalled(0)
		parent := r.state
		matched, err := r.Try(parent.Root(), match.Input{Height: 1, Time: parent.Time() + unit.Second, Cut: parent.Cut()})
		if err != nil {
			t.Fatal(err)
		}
		r.Committed(1, 0, matched.Result, matched.State)
		time.Sleep(3 * time.Second) // The match of the next block keeps it from following.
		if lag := r.MatchingLag(); lag != 0 {
			t.Errorf("it lags by %v, though it has matched all that has committed", lag)
		}
		r.Committed(2, 0, nil, matched.State)
		time.Sleep(time.Second)
		if lag := r.MatchingLag(); lag != time.Second {
			t.Errorf("a second after another block, it lags by %v", lag)
		}
	})
	bubble.Test(t, func(t *testing.T) {
		if lag := stalled(3).MatchingLag(); lag != 3*time.Second {
			t.Errorf("a book that has matched nothing for 3 s lags by %v", lag)
		}
	})
}

func TestACheckpointMovesABookOnlyForwards(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := stalled(5)
		var empty bytes.Buffer
		if err := r.WriteCheckpoint(t.Context(), 0, &empty); err != nil {
			t.Fatal(err)
		}
		for _, height := range []unit.Height{4, 2} {
			if err := r.Adopt(t.Context(), Snapshot{Height: height, State: r.state, Book: bytes.NewReader(empty.Bytes())}); err != nil {
				t.Fatal(err)
			}
			if at := r.Position.Load(); !at.At(4) {
				t.Errorf("after a checkpoint of height %d the book is at %d, want 4", height, at.Height)
			}
		}
	})
}

// A wiped validator starts again from a ledger that it has fetched.
func TestACheckpointOfTheStartingHeightCanBeAdopted(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		donor := stalled(0)
		var empty bytes.Buffer
		if err := donor.WriteCheckpoint(t.Context(), 0, &empty); err != nil {
			t.Fatal(err)
		}
		r := New(donor.cfg, 480, donor.state)
		r.lose(481, "a test")
		if err := r.Adopt(t.Context(), Snapshot{Height: 480, State: r.LedgerAt(480), Book: &empty}); err != nil || !r.Position.Load().At(480) {
			t.Errorf("the book is at %+v: %v", r.Position.Load(), err)
		}
	})
}

func TestNothingIsMatchedThatACheckpointWouldUndo(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := stalled(0)
		try := func(parent *ledger.State, height unit.Height) (*match.Result, error) {
			matched, err := r.Try(parent.Root(), match.Input{Height: height, Time: parent.Time() + unit.Second, Cut: parent.Cut()})
			return matched, err
		}
		written := make(chan error, 1)
		go func() { written <- r.WriteCheckpoint(t.Context(), 1, io.Discard) }()
		synctest.Wait()
		first, err := try(r.state, 1)
		if err != nil {
			t.Fatal(err)
		}
		if _, err := try(first.State, 2); !errors.Is(err, ErrMoved) {
			t.Errorf("block 2 was matched before block 1 had been captured: %v", err)
		}
		r.Committed(1, 0, &ledger.Result{Header: first.Header}, first.State)
		if err := errors.Join(r.follow(t.Context(), 1), <-written); err != nil {
			t.Fatal(err)
		}
		if _, err := try(first.State, 2); err != nil {
			t.Errorf("block 2 could not be matched afterwards: %v", err)
		}
	})
}

// A network's first block often reads no batch, so a validator that has lost its disk can always follow that one.
func TestABookIsBlankUntilABlockReadsABatch(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := stalled(0)
		followCut := func(height unit.Height, cut block.Cut) {
			matched, err := r.Try(r.state.Root(), match.Input{Height: height, Time: r.state.Time() + unit.Second, Cut: cut})
			if err != nil {
				t.Fatal(err)
			}
			r.Committed(height, 0, matched.Result, matched.State)
			if err := r.follow(t.Context(), height); err != nil || !r.Position.Load().At(height) {
				t.Fatalf("the book did not follow block %d: %v", height, err)
			}
		}
		followCut(1, make(block.Cut, 4))
		if !r.blank() {
			t.Error("a block that read no batch gave the book something to lose")
		}
		followCut(2, block.Cut{3: {Incarnation: 1, Number: 1, Hash: unit.Hash{1}}})
		if r.blank() {
			t.Error("the book is still blank after a block has read a batch")
		}
	})
}

func TestABookAdvancesUntilItHasStoodStillForAWhile(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := stalled(3)
		hadStalled := !r.IsAdvancing()
		if err := r.follow(t.Context(), 1); err != nil || !hadStalled || !r.IsAdvancing() {
			t.Errorf("it had stalled: %v; after a block it advances: %v; %v", hadStalled, r.IsAdvancing(), err)
		}
		if r.lose(2, "a test"); r.IsAdvancing() {
			t.Error("it advances with no book")
		}
	})
}
