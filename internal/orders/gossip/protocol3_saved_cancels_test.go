package gossip

import (
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/core/lane/lanetest"
	"github.com/halyard-exchange/halyard/internal/orders/admission"
	"github.com/halyard-exchange/halyard/internal/store/cancellog"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/internal/testkit/bubble"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A savingPublisher is a lonePublisher with a disk.
type savingPublisher struct {
	*lonePublisher
	disk *vfs.MemFS
}

func newSavingPublisher(t *testing.T) *savingPublisher {
	p := &savingPublisher{newLonePublisher(t), vfs.NewCrashableMem()}
	p.cfg.Genesis.Rules.HaltGap = 5 * unit.Second
	p.cutPower()
	p.pastItsStart()
	return p
}

// cutPower starts the validator again a second later, on what it had synced and with the same ledger.
func (p *savingPublisher) cutPower() {
	ledger := datedLedger{ampleLedger(loneAmong), p.terms.CutTime}
	ledger.cut = p.unsettled.cut
	time.Sleep(time.Second)
	p.disk = p.disk.CrashClone(vfs.CrashCloneCfg{})
	p.cfg.Cancels, p.cfg.Logger = cancellog.New(p.disk, "/cancels", lanetest.ChainID), slog.New(slog.DiscardHandler)
	p.Publisher = newPublisher(p.cfg, time.Now())
	p.committed(1, ledger, nil, 0, 0)
}

func (p *savingPublisher) requireCarries(when string, want ...*envelope.Envelope) {
	p.t.Helper()
	var got cancellog.Entry
	batches, _ := p.sealWaiting(true)
	for _, b := range batches {
		got.Envelopes = append(got.Envelopes, b.Contents.Envelopes...)
	}
	require.Equal(p.t, (&cancellog.Entry{Envelopes: want}).Append(nil), got.Append(nil), when)
}

func TestAReceivedCancelOutlivesPowerCutsOfAll(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		p := newSavingPublisher(t)
		p.queue.Adopt(admission.NewBook(), p.terms.CutTime, unit.TimeOf(time.Now())) // or it would take no order
		cancel, _ := p.cancel(1)
		p.seal(lanetest.Orders(p.nonce, 1))
		replacement, tip := p.seal(lanetest.ReplacementOfAGuard(p.nonce))
		p.spread(loneHolders, tip)
		p.require(admission.Pending, cancel, "it is only in memory")
		require.NoError(t, p.saveCancels())
		p.require(admission.Assured, cancel, "it is on disk")

		p.cutPower()
		require.NoError(t, p.saveCancels())
		p.cutPower()
		p.requireCarries("after two power cuts", cancel, replacement)
		require.NoError(t, p.saveCancels())

		p.pastItsStart()
		require.NoError(t, p.saveCancels())
		p.cutPower()
		p.requireCarries("once they have committed")
	})
}

func TestAnotherLanesCancelIsSavedInAHaltOrAtAStopAndCarriedUnlessItCommits(t *testing.T) {
	for name, c := range map[string]struct{ stops, commits bool }{"a halt": {}, "a stop": {stops: true}, "it commits": {true, true}} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				p := newSavingPublisher(t)
				other := lane.NewWriter(p.cfg.Genesis, 1, testkit.Key("1"), unit.TimeOf(time.Now()))
				cancel := lanetest.Cancels(p.nonce, 1)
				other.Add(cancel)
				batch := other.Seal(unit.TimeOf(time.Now()))
				p.holds([]*lane.Checked{&batch})
				if !c.stops {
					p.tick(0, unit.TimeOf(time.Now()), false)
					time.Sleep(2 * time.Second)
				}
				require.NoError(t, p.saveCancels())
				p.cutPower()
				p.requireCarries("before any block")

				ledger, want := datedLedger{ampleLedger(loneAmong), unit.TimeOf(time.Now())}, []*envelope.Envelope{cancel}
				ledger.cut[1] = block.Tip{Incarnation: batch.Incarnation + 1, Number: 9}
				if c.commits {
					ledger.cut[1], want = batch.Tip(), nil
				}
				p.committed(2, ledger, nil, 0, 0)
				p.requireCarries("after a block", want...)
			})
		})
	}
}

// restartWithAnotherLanesCancel returns that cancel.
func (p *savingPublisher) restartWithAnotherLanesCancel() *envelope.Envelope {
	other := lane.NewWriter(p.cfg.Genesis, 1, testkit.Key("1"), unit.TimeOf(time.Now()))
	cancel := lanetest.Cancels(p.nonce, 1)
	other.Add(cancel)
	p.holds([]*lane.Checked{new(other.Seal(unit.TimeOf(time.Now())))})
	require.NoError(p.t, p.saveCancels())
	p.cutPower()
	return cancel
}

func TestReportsKeepTradingClosedUntilSavedCancelsAreInTheLane(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		p := newSavingPublisher(t)
		commitNow := func() { p.committed(2, datedLedger{ampleLedger(loneAmong), unit.TimeOf(time.Now())}, nil, 0, 0) }
		isBackedUp := func() bool {
			p.Report(nil)
			return p.load.BackedUp
		}
		commitNow()
		p.restartWithAnotherLanesCancel()
		require.False(t, isBackedUp(), "there is no halt")
		time.Sleep(p.cfg.Genesis.Rules.HaltGap.Duration())
		require.True(t, isBackedUp(), "in a halt")
		commitNow()
		require.False(t, isBackedUp(), "the cancel is carried")
	})
}

func TestSavedCancelsDoNotWaitForABlockThatWouldTrade(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		p := newSavingPublisher(t)
		p.cfg.Genesis.Rules.HaltGap = 0
		p.requireCarries("before any block", p.restartWithAnotherLanesCancel())
	})
}
