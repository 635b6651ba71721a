package hosts

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/lab/record"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestAClockIsReadByItsQuickestAnswerAndFollowedAsItDrifts(t *testing.T) {
	const ms = unit.Millisecond
	var readings []record.ClockReading
	read := func(asked, took, answer unit.Time) {
		readings = withReading(readings, asked.Clock(), took.Duration(), answer)
	}
	read(0, 900*ms, 800*ms)
	read(990*ms, 20*ms, 1007*ms)
	read(2000*ms, 500*ms, 2010*ms)
	read(40_990*ms, 20*ms, 41_011*ms)
	clocks := record.Clocks{Readings: [][]record.ClockReading{readings}, HostOf: []int{0}}
	for at, ahead := range map[unit.Time]time.Duration{0: 7, 21_000 * ms: 9, 90_000 * ms: 11} {
		require.Equal(t, ahead*time.Millisecond, (at - clocks.OfValidator(0, at)).Duration())
	}
}
