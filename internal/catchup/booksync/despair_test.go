package booksync

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/catchup/peering"
	"github.com/halyard-exchange/halyard/internal/catchup/transfer"
	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/internal/testkit/bubble"
	"github.com/halyard-exchange/halyard/internal/testkit/knownbug"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// surveyOf is sixty validators, of which so many say that they have a book, and so many that they have none.
func surveyOf(with, without int) transfer.Survey {
	s := transfer.Survey{Validators: slices.Repeat(genesis.Validators{{Power: 1}}, validators), Offers: map[unit.Validator]*transfer.Offer{}}
	for v := range with + without {
		s.Offers[unit.Validator(v)] = &transfer.Offer{HasBook: v < with}
	}
	return s
}

func TestWhenAValidatorDespairsOfABook(t *testing.T) {
	const never = time.Duration(-1)
	for name, test := range map[string]struct {
		with, without int
		after         time.Duration
	}{
		"a quorum has none":                   {19, 41, noBooksWait},
		"f are down, and f have a book":       {19, 22, fewBooksWait},
		"f are down, and one has a book":      {1, 40, fewBooksWait},
		"f+1 claim a book, and give none":     {20, 40, unprovenWait},
		"only liars need be without a book":   {41, 19, never},
		"too few are in touch for any action": {0, 40, never},
	} {
		var d despair
		s, began := surveyOf(test.with, test.without), time.Now()
		for waited := time.Duration(0); waited < time.Hour; waited += time.Second {
			want := test.after != never && waited >= test.after
			require.Equal(t, want, d.enough(s, began.Add(waited)), "%s: after %v", name, waited)
		}
	}
}

func TestAMomentWithFewBooksIsNoGroundForAReset(t *testing.T) {
	var d despair
	began := time.Now()
	for waited := time.Duration(0); waited < unprovenWait; waited += time.Second {
		s := surveyOf(19, 22)
		if waited%fewBooksWait == 0 {
			s = surveyOf(20, 22)
		}
		require.False(t, d.enough(s, began.Add(waited)), "after %v", waited)
	}
}

// longestFor is how long a snapshot of so many chunks can put off a reset, with its ledger and until that is next looked at.
func longestFor(chunks int) time.Duration {
	return noBooksWait + slack + time.Duration(chunks+1)*chunkTime + 4*peering.AskEvery
}

func TestAResetComesAtOnceIfNothingIsOnOffer(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := newSiege(t, plan{})
		require.InDelta(t, noBooksWait+peering.AskEvery, s.run(), float64(peering.AskEvery))
		s.requireReset()
	})
}

// Bug 130. The liars have the true snapshot, so nothing in what they send gives them away. They send all but its last chunk.
func TestLiarsPutOffAResetForNoLongerThanOneDownload(t *testing.T) {
	const chunks = 24
	for name, c := range map[string]struct {
		count       int
		pace, apart time.Duration
	}{
		"one":                {1, chunkTime * 9 / 10, 0},
		"many":               {liars, chunkTime * 9 / 10, 0},
		"many that drip":     {liars, 4 * time.Minute, 12 * time.Second},
		"many that go later": {liars, chunkTime, slack - time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				book := junk(chunks)
				s := newSiege(t, plan{recorded: book})
				for i := range c.count {
					d := s.offer(time.Duration(i)*c.apart, book)
					d.withheld, d.pace = 1, c.pace
				}
				took := s.run()
				require.Greater(t, took, slack)
				require.Less(t, took, longestFor(chunks))
				s.requireReset()
			})
		})
	}
}

func TestLiarsThatKeepBatchesBackPutOffAResetForNoLongerThanAReplay(t *testing.T) {
	for _, each := range []time.Duration{time.Hour, slack - time.Second} {
		bubble.Test(t, func(t *testing.T) {
			s := newSiege(t, plan{})
			s.offer(0, s.trueBook)
			s.batchesTake = func(unit.Height) time.Duration { return each }
			require.Less(t, s.run(), longestFor(1)+3*blockTime)
			s.requireReset()
			require.False(t, s.cfg.offer().HasBook)
		})
	}
}

// Bug 2781. A validator on an old disk offers its snapshot, and has the batches up to block 3. The last cut is block 5.
func TestAResetDoesNotWaitLongForBatchesThatAllSayTheyLack(t *testing.T) {
	for name, c := range map[string]struct {
		allEndAt         unit.Height
		hasLaterSnapshot bool
		waits            bool
	}{
		"all lack them":                {allEndAt: 3},
		"one is silent":                {waits: true},
		"one claims them":              {allEndAt: 5, waits: true},
		"a later snapshot is on offer": {allEndAt: 3, hasLaterSnapshot: true, waits: true},
	} {
		bubble.Test(t, func(t *testing.T) {
			s := newSiege(t, plan{})
			s.offer(0, s.trueBook)
			if s.allEndAt = c.allEndAt; c.hasLaterSnapshot {
				s.offerWith(0, 5, junk(1), nil).pace = time.Hour
			}
			s.batchesTake = func(h unit.Height) time.Duration { return time.Duration(h-3) * time.Hour }
			took := s.run()
			s.requireReset(name)
			require.Equal(t, c.waits, took > slack, "%s: after %v", name, took)
			require.True(t, c.waits || took < noBooksWait+deadEndSlack+4*peering.AskEvery, "%s: after %v", name, took)
		})
	}
}

func TestBatchesThatNobodyClaimsAreWaitedForWhileTheyCome(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := newSiege(t, plan{})
		s.offer(0, s.trueBook)
		s.allEndAt, s.batchesTake = 3, func(unit.Height) time.Duration { return deadEndSlack - time.Second }
		s.run()
		s.requireTrueBook()
	})
}

// An empty book needs nobody's word, and its ledger can be checked only once all of it has come.
func TestJunkDoesNotPutOffAResetForLongerThanATrueLedgerWould(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := newSiege(t, plan{})
		s.offerWith(0, snapshotHeight, junk(100), nil)
		took := s.run()
		require.Greater(t, took, slack)
		require.Less(t, took, longestFor(1))
	})
}

// Bug 130. One liar names a height whose blocks this validator lacks.
func TestLiarsGainOnlyTheTimeForBlocksThatMayCome(t *testing.T) {
	for keep, most := range map[uint64]time.Duration{0: blocksWait + longestFor(0), archive.KeptSteps: longestFor(0)} {
		bubble.Test(t, func(t *testing.T) {
			s := newSiege(t, plan{idle: archive.KeptSteps})
			s.cfg.KeepBlocks = keep
			s.restart()
			for i := range time.Duration(liars) {
				s.offerWith(i*time.Minute, 0, append(s.genesisLedger(), byte(i)), nil)
			}
			took := s.run()
			require.Less(t, took, most)
			require.Equal(t, keep == 0, took > blocksWait)
		})
	}
}

// Bug 130. The honest holder offers last, and is as slow as it may be.
func TestASlowHonestDonorIsWaitedForAmongLiars(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := newSiege(t, plan{})
		for i := range liars / 2 {
			s.offer(0, s.trueBook).withheld = 1
			s.offerWith(0, snapshotHeight, append(junk(2), byte(i)), s.trueBook).pace = 2 * time.Second
		}
		s.offer(2*time.Second, s.trueBook).pace = 4500 * time.Millisecond
		s.batchesTake = func(unit.Height) time.Duration { return blockTime }
		s.run()
		s.requireTrueBook()
	})
}

func TestAResetWaitsForALargeBookThatComesAt1MBASecond(t *testing.T) {
	const chunks = 100
	bubble.Test(t, func(t *testing.T) {
		book := junk(chunks)
		s := newSiege(t, plan{recorded: book})
		s.offer(0, book).pace = chunkTime
		require.Greater(t, s.run(), chunks*chunkTime)
	})
}

func TestADownloadOutlastsARestartOfItsDonor(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := newSiege(t, plan{})
		s.offer(0, s.trueBook).downUntil = 8 * time.Second
		s.run()
		s.requireTrueBook()
	})
}

// A reset needs the consent of a quorum at one time, so liars would otherwise keep one validator after another busy.
func TestAnOfferTakesBackNoConsent(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		book := junk(8)
		s := newSiege(t, plan{recorded: book})
		s.offer(2*noBooksWait, book).withheld = 1
		defer s.start()()
		for time.Sleep(2 * noBooksWait); time.Since(s.began) < 2*slack; time.Sleep(peering.AskEvery) {
			require.True(t, s.isConsenting(), "after %v", time.Since(s.began))
		}
	})
}

// Trading must go on within 30 s of the loss of every book.
func TestALiarWithATrueSnapshotDoesNotPutOffAReset(t *testing.T) {
	if knownbug.Open(t, 130, "it consents to a reset only after") {
		return
	}
	bubble.Test(t, func(t *testing.T) {
		book := junk(24)
		s := newSiege(t, plan{recorded: book})
		s.offer(0, book).withheld = 1
		if took := s.run(); took > 30*time.Second {
			t.Errorf("it consents to a reset only after %v", took)
		}
	})
}
