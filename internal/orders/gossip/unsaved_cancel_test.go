package gossip

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/core/lane/lanetest"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/internal/testkit/bubble"
	"github.com/halyard-exchange/halyard/internal/testkit/knownbug"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A cancel is called received because peers hold it. So it must outlive a power cut of those peers, though its origin stays down.
func TestAHolderCarriesACancelWhoseOriginStaysDown(t *testing.T) {
	for name, isOrderly := range map[string]bool{"after an orderly stop": true, "after a power cut": false} {
		t.Run(name, func(t *testing.T) {
			if !isOrderly && knownbug.Open(t, 1470, "only its origin has the cancel") {
				return
			}
			bubble.Test(t, func(t *testing.T) {
				p := newSavingPublisher(t)
				origin := lane.NewWriter(p.cfg.Genesis, 1, testkit.Key("1"), unit.TimeOf(time.Now()))
				cancel := lanetest.Cancels(p.nonce, 1)
				origin.Add(cancel)
				batch := origin.Seal(unit.TimeOf(time.Now()))
				p.holds([]*lane.Checked{&batch})
				require.NoError(t, p.saveCancels(isOrderly))
				p.cutPower()

				ledger := datedLedger{ampleLedger(loneAmong), unit.TimeOf(time.Now())}
				ledger.cut[1] = block.Tip{Incarnation: batch.Incarnation} // No block has read the batch.
				p.committed(2, ledger, nil, 0, 0)
				p.requireCarries("only its origin has the cancel", cancel)
			})
		})
	}
}
