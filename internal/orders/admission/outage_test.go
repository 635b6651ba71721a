package admission

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// An outageRig has started 20 s after the last cut, and has no book. Its lane has all its credit.
type outageRig struct {
	*rig
	lastCut unit.Time
}

func newOutageRig(t *testing.T) outageRig {
	r := outageRig{rig: newRig(t)}
	r.lastCut, r.halted = r.now, true
	r.now += 20 * unit.Second
	r.Queue = New(haltGap, nonceBehind)
	r.commit(r.lastCut, false)
	return r
}

// commit tells the lane of a cut, and lets it look at what it keeps.
func (r outageRig) commit(cut unit.Time, cancelOnly bool) {
	r.SetTerms(Terms{Rate: rate, Total: 60 * rate, Room: 6 * rate, CutTime: cut, CancelOnly: cancelOnly, IsLevel: true})
	r.wait(lookInterval + tick)
}

// cancelOf offers a cancel of the order that was signed so long after the last cut.
func (r outageRig) cancelOf(after unit.Time) *envelope.Envelope {
	e := r.envelope(1, cancel(unit.ID(r.lastCut+after)))
	_ = r.offer(e)
	return e
}

func TestAfterAnOutageOnlyTheCancelsOfOpenOrdersAreCarried(t *testing.T) {
	r := newOutageRig(t)
	open, ended, neverPlaced := r.cancelOf(-60*unit.Second), r.cancelOf(-50*unit.Second), r.cancelOf(10*unit.Second)
	r.wait(unit.Second)
	require.Empty(t, r.carried, "every validator would verify these beside its replay")
	require.ErrorIs(t, r.offer(open), ErrCancelsShelved)

	book := NewBook()
	book.Add(account(1), open.Actions[0].Target, unit.ClientID{}, 0, false)
	r.Adopt(book, r.lastCut-10*unit.Second, r.now)
	r.wait(lookInterval + tick)
	require.True(t, r.hasCarried(open), "its order is in the saved book")

	inFlight := r.cancelOf(unit.Second / 2)
	require.False(t, r.hasCarried(inFlight))
	r.Reached(r.lastCut)
	r.wait(lookInterval + tick)
	require.True(t, r.hasCarried(inFlight), "its order may be in a batch from before the start")

	r.commit(r.now, true)
	require.False(t, r.hasCarried(ended) || r.hasCarried(neverPlaced))
}

func TestAValidatorWhoseBookIsLateCarriesTheDoubtfulCancelsOnceACutEndsTheOutage(t *testing.T) {
	r := newOutageRig(t)
	before, during := r.cancelOf(-60*unit.Second), r.cancelOf(10*unit.Second)
	r.commit(r.now, true)
	require.True(t, r.hasCarried(before))
	require.False(t, r.hasCarried(during))

	order := r.envelope(1, place)
	order.Nonce = during.Actions[0].Target
	r.hear(order)
	r.wait(tick + lookInterval)
	require.True(t, r.hasCarried(during), "another lane has taken its order after all")
}

func TestOrdersFromAnOutageAreInDoubtAgainOnceWhatWasHeardIsForgotten(t *testing.T) {
	r := newOutageRig(t)
	r.commit(r.now, true)
	r.wait(maxBookLag)
	r.commit(r.now, true)
	require.True(t, r.hasCarried(r.cancelOf(10*unit.Second)))
}

func TestAValidatorThatWasAwayAloneDoubtsTheOrdersOfThatTimeOnceItHasTheirBlocks(t *testing.T) {
	r := newOutageRig(t)
	started, e := r.now-lookInterval-tick, r.cancelOf(10*unit.Second)
	for cut := r.lastCut; cut < started+unit.Second; cut += unit.Second / 4 {
		r.SetTerms(Terms{Rate: rate, CutTime: cut, IsLevel: true})
	}
	r.wait(lookInterval + tick)
	require.True(t, r.hasCarried(e))
}

func TestAValidatorThatHasMissedBlocksKeepsNoDoubtfulCancelInAnOutage(t *testing.T) {
	r := newOutageRig(t)
	kept := r.cancelOf(10 * unit.Second)
	r.SetTerms(Terms{Rate: rate, CutTime: r.lastCut})
	r.wait(lookInterval + tick)
	require.True(t, r.hasCarried(kept) && r.hasCarried(r.cancelOf(11*unit.Second)))
}

func TestNoDoubtfulCancelIsRefusedAfterAnOutageForWantOfRoomToKeepIt(t *testing.T) {
	r := newOutageRig(t)
	for i := range unit.Time(maxShelfBytes/100 + 1000) {
		e := r.envelope(1, cancel(unit.ID(r.lastCut-i)))
		if err := r.Offer(e, r.now); err != nil && err != ErrCancelsShelved {
			t.Fatalf("cancel %d: %v", i, err)
		}
	}
}

func TestAKeptRetryWaitsForTheLaneThatHasTakenItUpFirst(t *testing.T) {
	r := newOutageRig(t)
	order := unit.ID(r.lastCut - 60*unit.Second)
	e := r.envelope(1, cancel(order))
	e.IsBackup = true
	_ = r.offer(e)
	r.wait(3 * unit.Second)
	r.hear(e)
	book := NewBook()
	book.Add(account(1), order, unit.ClientID{}, 0, false)
	r.Adopt(book, r.lastCut, r.now)
	r.wait(3 * unit.Second)
	require.False(t, r.hasCarried(e))

	r.commit(r.now, true)
	r.Reached(r.terms.CutTime)
	r.wait(tick)
	require.True(t, r.hasCarried(e), "the first block has left it out")
}

func TestACancelThatIsOwedWaitsNeitherForTheBookNorForAnotherLane(t *testing.T) {
	r := newOutageRig(t)
	r.commit(r.now, true)
	e := r.envelope(1, cancel(unit.ID(r.lastCut+10*unit.Second)))
	e.IsBackup = true
	r.wait(3 * unit.Second)
	r.hear(e)
	r.Inherit(Outstanding{Envelope: e}, r.now)
	r.wait(tick)
	require.True(t, r.hasCarried(e))
}
