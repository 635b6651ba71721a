package gossip

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/core/lane/lanetest"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/internal/orders/admission"
	"github.com/halyard-exchange/halyard/internal/store/cancellog"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/internal/testkit/bubble"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A cancel is called received because peers hold it. So it must outlive a power cut of those peers, though its origin stays down.
func TestAHolderCarriesACancelWhoseOriginStaysDown(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		p := newSavingPublisher(t)
		origin := lane.NewWriter(p.cfg.Genesis, 1, testkit.Key("1"), unit.TimeOf(time.Now()))
		cancel := lanetest.Cancels(p.nonce, 1)
		origin.Add(cancel)
		batch := origin.Seal(unit.TimeOf(time.Now()))
		p.holds([]*lane.Checked{&batch})
		require.NoError(t, p.saveCancels())
		p.cutPower()

		ledger := datedLedger{ampleLedger(loneAmong), unit.TimeOf(time.Now())}
		ledger.cut[1] = block.Tip{Incarnation: batch.Incarnation} // No block has read the batch.
		p.committed(2, ledger, nil, 0, 0)
		p.requireCarries("only its origin has the cancel", cancel)
	})
}

// advertsOnly hands over each advert as it is sent.
type advertsOnly struct{ direct }

func (d advertsOnly) Send(to int, kind mesh.Kind, msg []byte) bool {
	if kind == mesh.KindAdvert {
		mesh.Decoded(d.nodes[to].onAdvert)(int(d.self), msg)
	}
	return true
}

func TestAPeerCountsAsAHolderOnlyOnceItHasSavedTheCancel(t *testing.T) {
	for name, hasRoom := range map[string]bool{"it saves the cancel": true, "the lane has too much waiting there": false} {
		bubble.Test(t, func(t *testing.T) {
			nodes := steppedWith(4, underProtocol3)
			origin, holder := nodes[0], nodes[1]
			holder.cfg.Control = advertsOnly{direct{self: 1, nodes: nodes}}
			holder.cfg.Cancels = cancellog.New(vfs.NewMem(), "/cancels", lanetest.ChainID)
			origin.runIsReached.Store(true)
			if !hasRoom {
				holder.unsettled.work[0] = 2 * holder.writer.Quota()
			}
			cancel := lanetest.Cancels(unit.ID(unit.TimeOf(time.Now())), 1)
			require.NoError(t, origin.Publish(cancel))
			origin.seal(true)
			holder.verifyRound(1, roundWork)
			isAssured := func() bool {
				for tick := range advertTicks {
					holder.advertise(tick)
				}
				standing, _ := origin.Standing(cancel.Fingerprint)
				return standing == admission.Assured
			}
			require.False(t, isAssured(), "%s: it is only in memory", name)
			require.NoError(t, holder.saveCancels())
			require.Equal(t, hasRoom, isAssured(), name)

			holder.Committed(1, ampleLedger(4).at(holder.Choose(make(block.Cut, 4), nil, lane.MaxBlockWork)), nil, 0)
			require.Empty(t, holder.firstUnsaved(), "%s: a block has read the batch", name)
		})
	}
}
