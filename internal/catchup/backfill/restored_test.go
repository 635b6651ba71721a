package backfill

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/internal/testkit/solo"
	"github.com/halyard-exchange/halyard/protocol/handover"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// otherChain is one that the same keys have signed.
func otherChain(t *testing.T) *past {
	other := &past{Chain: solo.New(t, testkit.Genesis(1, 1, "ana", "ben")), t: t}
	other.Pass(unit.Second)
	other.trade()
	return other
}

func (p *past) record(h unit.Height) *archive.Record {
	record, err := p.Archive.Block(h)
	require.NoError(p.t, err)
	return record
}

func (p *past) lineageOfLast() *handover.Lineage {
	header, err := handover.ParseHeader(testkit.ChainID, p.record(pastBlocks+1).Commit)
	require.NoError(p.t, err)
	return handover.NewLineage(header)
}

func TestRetiredKeysCannotForgeARestoredCopysPast(t *testing.T) {
	inLoss(t, archive.Options{}, func(t *testing.T, l *loss) {
		const forged = 4
		other, copied := otherChain(t), l.blocksFrom(forged+1)
		require.NoError(t, copied.Fill(archive.Gap{From: 1, To: forged}, []*archive.Record{other.record(forged)}))
		l.keepCopy(copied, func(h unit.Height) ([][]byte, error) {
			if h == forged {
				return other.Txs(h)
			}
			return l.Txs(h)
		})
		l.copies[0].IsBelieved = true
		l.prepare = func(b *Backfill) { b.retired = allRetired{l.lineageOfLast()} }
		l.start()
		l.awaitWhole()
		require.True(t, l.has(archive.Blocks, forged+1))
		require.False(t, l.has(archive.Records, forged) || l.has(archive.Receipts, forged-1), "it serves the forged block")
	})
}

// The chain went on from its first block after the others had been given up. No header shows which are of it.
func TestGivenUpBlocksAreNotTakenOnTheirCommits(t *testing.T) { refuseGivenUpBlocks(t, 0) }

func TestGivenUpBlocksAreNotTakenAfterManyLongerHalts(t *testing.T) {
	refuseGivenUpBlocks(t, 128)
}

func refuseGivenUpBlocks(t *testing.T, longerHalts int) {
	inLoss(t, archive.Options{}, func(t *testing.T, l *loss) {
		givenUp := l.past
		l.past = &past{Chain: solo.New(t, givenUp.Genesis), t: t}
		l.Pass(unit.Second)
		l.Commit()
		require.Equal(t, givenUp.record(1).Commit, l.record(1).Commit)
		l.Pass(60 * unit.Second)
		for range pastBlocks {
			l.Commit()
		}
		for range longerHalts {
			l.Pass(120 * unit.Second)
			l.Commit()
		}
		l.newcomer = l.jumped(archive.Options{})
		old := givenUp.without(7, 8, 9, 10, 11, 12, 13)
		l.peersHold(l.blocksFrom(10))
		l.held[0].Store(old) // a peer that lies
		l.keepCopy(old, givenUp.Txs)
		l.start()
		time.Sleep(2 * askAgainAfter)
		for h := uint64(2); h < 7; h++ {
			require.False(t, l.has(archive.Records, h))
		}
		require.False(t, l.has(archive.Records, 1), "nothing ties the true block below them")
		l.importBlock(l.record(1))
		require.True(t, l.has(archive.Blocks, 1), "the true block below them is not imported")
		require.False(t, l.has(archive.Records, 2))
	})
}

// No pause rules these out, and no header leads to the true block. But the newest header lists a timeline.
func TestABlockThatATimelineGaveUpIsNeitherOfferedNorImported(t *testing.T) {
	inLoss(t, archive.Options{}, func(t *testing.T, l *loss) {
		givenUp := l.past
		l.past = &past{Chain: solo.New(t, givenUp.Genesis), t: t}
		l.Pass(unit.Second)
		l.Commit()
		l.CommitEmpty()
		opening, err := handover.ParseHeader(testkit.ChainID, l.record(2).Commit)
		require.NoError(t, err)
		l.Timelines = l.Timelines.After(&opening)
		for range pastBlocks - 1 {
			l.Commit()
		}
		l.newcomer = l.jumped(archive.Options{})
		l.peersHold(l.blocksFrom(10))
		l.keepCopy(givenUp.without(7, 8, 9, 10, 11, 12, 13), givenUp.Txs)
		l.start()
		untied := l.awaitWhole().Untied
		require.Len(t, untied, 1)
		require.Equal(t, l.hashOf(l.record(1)), untied[0].Hash)

		l.importBlock(givenUp.record(6))
		time.Sleep(10 * askAgainAfter)
		for h := uint64(2); h < 7; h++ {
			require.False(t, l.has(archive.Records, h), "block %d", h)
		}
		l.importBlock(l.record(1))
		require.True(t, l.has(archive.Blocks, 1))
	})
}

// No pause rules these out, as none does under protocol 2. But the node has the block above them.
func TestAPeersGivenUpBlocksAreNotTakenBelowATrueOne(t *testing.T) {
	inLoss(t, archive.Options{}, func(t *testing.T, l *loss) {
		l.peersHold(l.blocksFrom(7))
		l.held[0].Store(otherChain(t).without(7, 8, 9, 10, 11, 12, 13))
		l.start()
		time.Sleep(2 * askAgainAfter)
		require.True(t, l.has(archive.Records, 7))
		for h := uint64(1); h < 7; h++ {
			require.False(t, l.has(archive.Records, h), "block %d", h)
		}
		l.held[1].Store(l.Archive)
		time.Sleep(2 * askAgainAfter)
		l.mustHaveAll(l.awaitWhole())
	})
}

// The signers of every block have retired, and the peers have pruned all but the receipts.
func TestAReceiptIsFetchedThoughTheHeadersThatLeadToItAreGone(t *testing.T) {
	for _, isForged := range []bool{false, true} {
		inLoss(t, archive.Options{}, func(t *testing.T, l *loss) {
			source := l.past
			if isForged {
				source = otherChain(t)
			}
			pruned := l.jumped(archive.Options{})
			require.NoError(t, pruned.FillReceipts([]*archive.Record{source.record(3)}))
			l.peersHold(pruned)
			l.prepare = func(b *Backfill) {
				b.retired = allRetired{l.lineageOfLast()}
				b.AskValidators = func(ctx context.Context, _ []byte) ([]byte, bool) {
					return l.Archive.HashOf(ctx, testkit.ChainID, 3), true
				}
			}
			l.start()
			time.Sleep(askAgainAfter)
			require.Equal(t, !isForged, l.has(archive.Receipts, 2))
		})
	}
}

func TestABlockWhoseRecordAndTransactionsAreHereApartIsOfferedToPeers(t *testing.T) {
	inLoss(t, archive.Options{}, func(t *testing.T, l *loss) {
		for h := unit.Height(1); h <= 6; h++ {
			require.NoError(t, l.newcomer.FillRecords([]*archive.Record{l.record(h)}))
		}
		l.engineTxs = l.Txs
		l.peersHold(l.blocksFrom(10))
		l.start()
		l.awaitWhole()
		require.EqualValues(t, 6, l.newcomer.LastGiven(archive.Blocks, 9))
	})
}

func TestAnObserverDoesNotWaitForAVacantPlace(t *testing.T) {
	inLoss(t, archive.Options{}, func(t *testing.T, l *loss) {
		l.peersHold(l.blocksFrom(10))
		l.held[0].Store(nil)
		l.isVacant = func(peer unit.Validator) bool { return !l.Connected(int(peer)) }
		l.start()
		require.NotEmpty(t, l.awaitWhole().Gone)
		l.held[0].Store(l.Archive)
		time.Sleep(2 * askAgainAfter)
		l.mustHaveAll(l.awaitWhole())
	})
}

// Bug 281. The operator's word covers only what no block proves.
func TestARestoredCopyIsBelievedAboutNothingThatBlocksProve(t *testing.T) {
	const height = 5
	for _, c := range []struct {
		parts        []archive.Part
		keepOutcomes time.Duration // Finished orders are fetched only once their outcomes are too old to be.
	}{
		{parts: []archive.Part{archive.Receipts}},
		{parts: []archive.Part{archive.Records}},
		{parts: []archive.Part{archive.Blocks, archive.Statements, archive.Terms}},
		{parts: []archive.Part{archive.Blocks, archive.Endings}, keepOutcomes: 3 * time.Second},
	} {
		inLoss(t, archive.Options{KeepOutcomes: c.keepOutcomes}, func(t *testing.T, l *loss) {
			l.peersHold(l.blocksFrom(height + 3))
			l.start()
			l.awaitWhole()
			l.stop()
			restored := &lender{kind: aCopy, fetch: Copy{Archive: l.Archive, Txs: l.Txs}.fetch, isBelieved: true}
			for _, part := range c.parts {
				for _, change := range []byte{2, 0} {
					item, err := l.Archive.Export(part, height, l.Txs)
					require.NoError(t, err)
					item = slices.Clone(item)
					item[len(item)-1] ^= change
					err = l.backfill.store(t.Context(), &search{part: part}, height, page{item}, restored)
					require.Equal(t, change != 0, errors.Is(err, errRefused), "%v: %v", part, err)
					require.Equal(t, change == 0, l.has(part, height), "%v", part)
				}
			}
		})
	}
}
