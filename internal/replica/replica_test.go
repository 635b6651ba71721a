package replica

import (
	"bytes"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/halyard-exchange/halyard/internal/ledger"
	"github.com/halyard-exchange/halyard/internal/match"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// noLanes will do for a chain of empty blocks.
type noLanes struct{ Lanes }

func (noLanes) Followed(unit.Height, block.Cut) {}

// stalled is a replica whose book has followed none of the blocks, which came a second apart.
func stalled(blocks unit.Height) *Replica {
	state := ledger.New(testkit.Genesis(4, 1))
	r := New(Config{noLanes{}, func(unit.Height, []block.Statement, []match.Terms, []block.Level) {}, slog.New(slog.DiscardHandler)}, 0, state)
	for height := range blocks {
		r.Committed(height+1, 0, nil, state)
		time.Sleep(time.Second)
	}
	return r
}

func TestLagIsTheAgeOfTheOldestBlockNotFollowed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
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

func TestACheckpointMovesABookOnlyForwards(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := stalled(5)
		var empty bytes.Buffer
		if err := r.WriteCheckpoint(t.Context(), 0, &empty); err != nil {
			t.Fatal(err)
		}
		for _, height := range []unit.Height{4, 2} {
			if can := r.CanAdopt(height); can != (height == 4) {
				t.Errorf("CanAdopt(%d) is %v", height, can)
			}
			if err := r.Adopt(height, bytes.NewReader(empty.Bytes())); err != nil {
				t.Fatal(err)
			}
			if at := r.Position.Load(); !at.At(4) {
				t.Errorf("after a checkpoint of height %d the book is at %d, want 4", height, at.Height)
			}
		}
	})
}
