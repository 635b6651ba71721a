package gossip

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/core/lane/lanetest"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func cancelsAhead(lead time.Duration) func(unit.ID, int) *envelope.Envelope {
	return func(now unit.ID, count int) *envelope.Envelope {
		return lanetest.Cancels(now+unit.ID(span(lead)), count)
	}
}

// A block does nothing for a cancel that is over 5 s ahead of its date, which may be as early as the last cut's.
func TestFloorsGiveNoReceiptForACancelThatItsBlockMayFindTooSoon(t *testing.T) {
	for name, c := range map[string]struct {
		lastCutAge   time.Duration // by the origin's clock, when that cut came
		stall, lead  time.Duration
		wantsReceipt bool
	}{
		"the trader is ahead, and a liar may backdate its cut":  {stall: 2 * time.Second, lead: 4900 * time.Millisecond},
		"the trader and the origin are both ahead":              {lastCutAge: 10 * time.Second},
		"the trader is ahead, but the last cut was late enough": {lead: 4 * time.Second, wantsReceipt: true},
		"the clocks are right in a short stall":                 {lastCutAge: 500 * time.Millisecond, stall: 4 * time.Second, wantsReceipt: true},
		"slow clocks may backdate the cut after a long stall":   {lastCutAge: 500 * time.Millisecond, stall: time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			inFloorNetwork(t, 4, genesis.Protocol4, func(net *floorNetwork) {
				time.Sleep(time.Millisecond)
				net.ledger.time = unit.TimeOf(time.Now().Add(-c.lastCutAge))
				net.seats[0].Committed(net.height+1, net.ledger, nil, 0)
				time.Sleep(c.stall)
				e := net.publish(0, cancelsAhead(c.lead))
				require.Equal(net, c.wantsReceipt, net.awaitReceipt(0, e, time.Second))
				if !c.wantsReceipt {
					require.NotZero(net, net.seats[1].floorIn(0), "floors must still hold it")
				}
			})
		})
	}
}

func TestACancelThatItsBlockFoundTooSoonGetsNoReceiptBeforeTheBookHasFollowed(t *testing.T) {
	inFloorNetwork(t, 4, genesis.Protocol4, func(net *floorNetwork) {
		net.seats[2].stop()
		net.seats[3].stop()
		e := net.publish(0, cancelsAhead(10*time.Second))
		time.Sleep(time.Second)
		net.commitAllOf(0)
		require.False(net, net.awaitReceipt(0, e, time.Millisecond))
	})
}
