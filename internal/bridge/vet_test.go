package bridge

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAHoldEndsAfterADayOrAnHourAfterARefundBeginsToWait(t *testing.T) {
	start := time.Unix(1_800_000_000, 0)
	for refundFrom, ends := range map[time.Duration]time.Duration{100: 24, 5: 6, 0: 1, 24: 24} {
		var d deposit
		for hour := range ends + 1 {
			d.takeClearance(held, start.Add(hour*time.Hour), hour >= refundFrom)
			require.Equal(t, hour < ends, d.isHeld(), "%d of %d", hour, ends)
			require.Equal(t, hour == ends, d.refused)
		}
	}
}

// Otherwise custodians that looked at different times could stay split, with no threshold for either.
func TestAVerdictFollowsTheLedgerAndNoApprovalBeginsTheDayAgain(t *testing.T) {
	var d deposit
	start := time.Unix(1_800_000_000, 0)
	for hour, c := range []clearance{cleared, held, cleared, held} {
		d.takeClearance(c, start.Add(time.Duration(hour)*time.Hour), false)
		require.Equal(t, c, d.clearance)
	}
	d.takeClearance(held, start.Add(25*time.Hour), false)
	require.Equal(t, turnedBack, d.clearance)
	d.takeClearance(cleared, start.Add(26*time.Hour), false)
	require.True(t, d.clearance == cleared && d.refused, "it attests both, and the ledger takes one")
}
