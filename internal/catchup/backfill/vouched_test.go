package backfill

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/store/archive"
)

// Bug 400. Package vouch tests that an observer believes only what over a third of the validators have signed.
func TestAnObserverGetsTheFinishedOrdersOfProtocol1ThroughOneUpstream(t *testing.T) {
	p := newUpgradedPast(t, archive.Options{}, pastBlocks/2)
	p.serve(0, p.Archive, p.Txs)
	p.archives = append(p.archives, p.Archive)
	p.awaitAllSought(p.fillFrom(1))
	p.mustHave(2, archive.Statements, archive.Terms, archive.Endings)
}

// Its upstreams have no voting power, however many of them agree.
func TestAnObserverTakesOnlyWhatBlocksOrEnoughValidatorsProve(t *testing.T) {
	const upgrade = pastBlocks / 2
	p := newUpgradedPast(t, archive.Options{}, upgrade)
	for upstream := range 3 {
		p.serve(upstream, p.Archive, p.Txs)
	}
	p.archives = p.archives[:1]
	require.EqualValues(t, upgrade-1, p.awaitAllSought(p.fillFrom(3)).Unvouched)
	p.mustHave(2, archive.Statements)
	p.mustHave(upgrade, archive.Terms, archive.Endings)
	require.False(t, p.has(archive.Terms, upgrade-1) || p.has(archive.Endings, upgrade-1), "it took its upstreams' word")
}

// No two validators give the same list for the whole of a page.
func TestValidatorsThatHoldDifferentHeightsVouchForThoseThatTheyShare(t *testing.T) {
	p := newProtocol1Past(t, archive.Options{})
	p.serve(0, p.Archive, p.Txs)
	partial := p.without(3, 10)
	require.NoError(t, partial.SyncBooks())
	p.archives = append(p.archives, partial)
	require.EqualValues(t, 10, p.awaitAllSought(p.fillFrom(1)).Unvouched)
	for h := uint64(2); h <= pastBlocks+1; h++ {
		require.Equal(t, h != 3 && h != 10, p.has(archive.Endings, h), "block %d", h)
	}
}

// It may be the last copy, and no block could ever prove it.
func TestOnlyARestoredCopyIsBelievedAboutProtocol1(t *testing.T) {
	for _, isBelieved := range []bool{false, true} {
		t.Run("", func(t *testing.T) {
			p := newProtocol1Past(t, archive.Options{})
			p.deny(0)
			m := p.net.Listen(3)
			b := New(p.config(3, m), p.newcomer, p.newcomerTxs, 1)
			require.NoError(t, p.Archive.SyncBooks())
			b.OpenCopies = func() []Copy {
				return []Copy{{Archive: p.Archive, Txs: p.Txs, IsBelieved: isBelieved, Close: func() {}}}
			}
			p.run(b, m)
			require.Equal(t, isBelieved, p.awaitAllSought(b).Unvouched == 0)
			require.Equal(t, isBelieved, p.has(archive.Endings, 2))
		})
	}
}
