package booksync

import (
	"errors"
	"io"
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/catchup/peering"
	"github.com/halyard-exchange/halyard/internal/catchup/transfer"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/internal/mesh/meshtest"
	"github.com/halyard-exchange/halyard/internal/orders/replica"
	"github.com/halyard-exchange/halyard/internal/orders/voter"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/internal/testkit/bubble"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// noLanes will do for a chain of empty blocks.
type noLanes struct{ replica.Lanes }

func (noLanes) Followed(unit.Height, block.Cut) {}

func (noLanes) Unheeded([]*envelope.Envelope) {}

func (noLanes) Took(unit.Time, []*envelope.Envelope, []block.Statement, []match.Terms) {}

func (noLanes) Summarise(list func(func(unit.Address, unit.ID, unit.ClientID, unit.Market, bool))) func(unit.Time) {
	list(func(unit.Address, unit.ID, unit.ClientID, unit.Market, bool) {})
	return func(unit.Time) {}
}

// A peer asks all along. The donor's ledger is syncing until height 20.
func TestADonorWritesOnlyOnceItIsCurrentAndThenOffersUnasked(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		g, quiet, out := testkit.Genesis(4, 1), slog.New(slog.DiscardHandler), meshtest.Outlet{Sent: map[int]int{}}
		state, head := ledger.New(g), watch.New(voter.Head{})
		publish := func(unit.Height, []block.Statement, []match.Terms, []block.Level) {}
		book := replica.New(replica.Config{Lanes: noLanes{}, Publish: publish, Logger: quiet}, 0, state)
		var votedFor []unit.Height
		d := newDonor(Config{
			Node: peering.Node{Genesis: g, Key: testkit.ValidatorKey(0), Control: out, Head: head, Replica: book, Dir: t.TempDir(), Logger: quiet},
			Vote: func(s block.Snapshot) { votedFor = append(votedFor, s.Height) },
		})
		go book.Follow(t.Context())
		go d.run(t.Context(), func() bool { return head.Load().Height <= 20 })

		const blocks = 30
		for height := range unit.Height(blocks) {
			d.onWant(1, &transfer.Want{})
			time.Sleep(100 * time.Millisecond)
			head.Store(voter.Head{Height: height + 1})
			book.Committed(height+1, 0, nil, state)
			synctest.Wait()
		}
		var written []unit.Height
		for _, c := range d.Checkpoints() {
			written = append(written, c.Height)
		}
		if !slices.Equal(written, []unit.Height{22, 24}) || !slices.Equal(votedFor, written) || out.Sent[1] != blocks+2 || len(out.Sent) != 1 {
			t.Errorf("wrote heights %v, voted for %v, and sent offers %v", written, votedFor, out.Sent)
		}
	})
}

func TestASlowDonorStopsWritingOnceNobodyAsks(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		d := newDonor(Config{Node: peering.Node{Genesis: testkit.Genesis(4, 1)}})
		w := whileWanted{io.Discard, d}
		for range 60 {
			d.ration.Ask(1, transfer.Want{}, 0, time.Now())
			time.Sleep(wantedFor - time.Millisecond)
			if _, err := w.Write([]byte{1}); err != nil {
				t.Fatalf("while a peer asks: %v", err)
			}
		}
		time.Sleep(time.Millisecond)
		if _, err := w.Write([]byte{1}); !errors.Is(err, errUnwanted) {
			t.Errorf("once it has stopped, a write gives %v", err)
		}
	})
}

func TestASeekerThatHasAskedTakesTheCheckpointThoughItsBookGains(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		g := testkit.Genesis(4, 1)
		state := ledger.New(g)
		book := replica.New(replica.Config{Lanes: noLanes{}}, 0, state)
		s := newSeeker(Config{Node: peering.Node{Genesis: g, Replica: book}}, nil)
		book.Committed(1, 0, nil, state)
		if time.Sleep(leapAfter); s.stillNeeded() {
			t.Error("a book that is near enough is to be replaced")
		}
		time.Sleep(time.Second)
		s.trend = trend{began: time.Now(), catchingUp: true}
		if s.needed() || !s.stillNeeded() {
			t.Errorf("with a book that gains, it asks: %v; it goes on asking: %v", s.needed(), s.stillNeeded())
		}
	})
}

func TestABookThatHasJustBeenReadIsReplacedAtOnceOnlyIfItsReplayIsLong(t *testing.T) {
	for _, behind := range []unit.Height{longestReplay, longestReplay + 1} {
		bubble.Test(t, func(t *testing.T) {
			g := testkit.Genesis(4, 1)
			g.Rules.BlockInterval = genesis.UsualInterval
			state := ledger.New(g)
			book := replica.New(replica.Config{Lanes: noLanes{}}, 0, state)
			for height := range behind {
				book.Committed(height+1, 0, nil, state)
			}
			time.Sleep(2 * leapAfter)
			s := newSeeker(Config{Node: peering.Node{Genesis: g, Replica: book}}, nil)
			if asks := s.needed(); asks != (behind > longestReplay) {
				t.Errorf("%d blocks behind, it asks at once: %v", behind, asks)
			}
			if time.Sleep(trendWindow); !s.needed() {
				t.Errorf("%d blocks behind and stuck, it does not ask", behind)
			}
		})
	}
}
