package booksync

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/catchup/peering"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/internal/orders/replica"
	"github.com/halyard-exchange/halyard/internal/testkit/bubble"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func (siegeLanes) Forgotten(unit.Height, bool) bool { return false }

// trail gives the validator the book of genesis, which has yet to follow the chain. It returns what stops that book.
func (s *siege) trail() (stop func()) {
	publish := func(unit.Height, *match.Result) {}
	r := replica.New(replica.Config{Lanes: siegeLanes{siege: s}, Publish: publish, Logger: quiet}, 0, ledger.New(s.genesis))
	for height := unit.Height(1); height <= s.head.Height; height++ {
		r.Committed(height, 0, s.results[height], s.results[height].State)
	}
	s.cfg.Replica = r
	s.Service = New(s.cfg)
	var following sync.WaitGroup
	ctx, cancel := context.WithCancel(s.t.Context())
	following.Go(func() { _ = r.Follow(ctx) })
	return func() { cancel(); following.Wait() }
}

// Bug 4350. The snapshot is of block 2. It is asked for after about 7 s, and has come 6 s later.
func TestABookIsGivenUpOnlyForASnapshotThatItWouldNotSoonReach(t *testing.T) {
	for name, c := range map[string]struct {
		first, second time.Duration // that the batches of those blocks take
		isAdopted     bool
	}{
		"it is stuck":                       {first: time.Hour, isAdopted: true},
		"it moves on during the download":   {first: 12 * time.Second, second: 4 * time.Second},
		"it moves on, and is stuck again":   {first: 12 * time.Second, second: time.Hour, isAdopted: true},
		"it is never as far behind as that": {first: 4 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				s := newSiege(t, plan{})
				s.batchesTake = func(h unit.Height) time.Duration { return map[unit.Height]time.Duration{1: c.first, 2: c.second}[h] }
				d := s.offer(0, s.trueBook)
				d.pace = 6 * time.Second
				defer s.trail()()
				defer s.start()()
				time.Sleep(20 * time.Second)
				require.True(t, s.cfg.Replica.Position.Load().At(s.head.Height), "the book is at %+v", s.cfg.Replica.Position.Load())
				require.Equal(t, c.isAdopted, s.cfg.Replica.AdoptedAt() == snapshotHeight, "that it took the snapshot")
				require.Equal(t, c.first > leapCosts, d.wasAsked.Load(), "that it fetched the snapshot")
				s.requireTrueBook()
			})
		})
	}
}

func TestTheChoiceOfASnapshotGoesByThePacesThatWereMeasured(t *testing.T) {
	const chunks = 1250 // about the design peak's, which are expected to take 10 s
	for name, c := range map[string]struct {
		blocksPerSecond unit.Height
		lastDownload    time.Duration
		leastAhead      unit.Height
	}{
		"a quick book":                {blocksPerSecond: 40, leastAhead: 15*40 + 1},
		"a slow book":                 {blocksPerSecond: 4, leastAhead: 15*4 + 1},
		"a slow book, on a slow link": {blocksPerSecond: 4, lastDownload: 100 * time.Second, leastAhead: 105*4 + 1},
		"a book that is stuck":        {lastDownload: time.Hour, leastAhead: 1},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				s := newSiege(t, plan{}).seeker
				require.Zero(t, s.leastOfUse(chunks), "with no book")
				s.paces.noteDownload(chunks, c.lastDownload)
				s.making = &making{height: 100}
				for range 4 * leastPaceSpan / time.Second {
					s.watchBook()
					require.Greater(t, s.leastOfUse(chunks), unit.Height(1e9), "before its pace is known")
					time.Sleep(peering.AskEvery / 2)
					s.making.height += c.blocksPerSecond / 4
				}
				s.watchBook()
				require.Equal(t, s.making.height+c.leastAhead, s.leastOfUse(chunks))
			})
		})
	}
}
