package backfill

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/internal/testkit/solo"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// pausedChain has a block just after testkit.Start, a pause, and then blocks up to a height, of which one is empty.
// Package solo dates every empty block at testkit.Start.
func pausedChain(t *testing.T, g *genesis.Genesis, pause unit.Time, empty, top unit.Height) *past {
	p := &past{Chain: solo.New(t, g), t: t}
	p.Pass(unit.TimeOf(testkit.Start) - unit.TimeOf(time.Now()))
	p.Commit()
	p.Pass(pause)
	for h := unit.Height(2); h <= top; h++ {
		if h == empty {
			p.ApplyEmpty(unit.TimeOf(testkit.Start))
		} else {
			p.Decide()
		}
	}
	return p
}

// takesEmptyBlock reports whether the newcomer takes a peer's empty block 6, when the peers have the true blocks from a height on.
func takesEmptyBlock(t *testing.T, pause unit.Time, isGivenUp bool, trueFrom unit.Height, isImported bool) (isTaken bool) {
	const empty = 6
	inLoss(t, archive.Options{}, func(t *testing.T, l *loss) {
		offered := pausedChain(t, l.Genesis, pause, empty, pastBlocks+1)
		if l.past = offered; isGivenUp {
			offered = pausedChain(t, l.Genesis, 0, empty, empty)
			l.past = pausedChain(t, l.Genesis, pause, 0, pastBlocks+1)
		}
		l.newcomer = l.jumped(archive.Options{})
		l.peersHold(l.blocksFrom(trueFrom))
		record, holder := offered.record(empty), l.blocksFrom(trueFrom)
		require.NoError(t, holder.Fill(archive.Gap{From: empty, To: empty}, []*archive.Record{record}))
		l.held[0].Store(holder)
		l.start()
		time.Sleep(2 * askAgainAfter)
		if isImported {
			l.importBlock(record)
		}
		require.True(t, l.has(archive.Records, uint64(trueFrom)))
		_, err := l.newcomer.Block(empty)
		isTaken = err == nil
	})
	return isTaken
}

func TestAPeersGivenUpEmptyBlockIsNotTakenBelowAHole(t *testing.T) {
	require.False(t, takesEmptyBlock(t, 60*unit.Second, true, 10, false))
	require.False(t, takesEmptyBlock(t, 5*unit.Second, true, 10, false), "from a short halt")
}

// The ledger's time may be ahead of the clocks that date an empty block.
func TestATrueEmptyBlockIsTakenThoughItIsDatedWithinAPause(t *testing.T) {
	require.True(t, takesEmptyBlock(t, 5*unit.Second, false, 10, true), "a little within it, below a hole")
	require.True(t, takesEmptyBlock(t, 60*unit.Second, false, 7, false), "far within it, below a true block")
}
