package trader

import (
	"testing"
	"time"
	_ "time/tzdata" // for a machine that has no zones

	"github.com/stretchr/testify/require"
)

func TestADayBeginsAtTheFirstMomentThatHasItsDate(t *testing.T) {
	for _, name := range []string{"America/Santiago", "America/Havana", "America/New_York", "Asia/Beirut", "Pacific/Kiritimati"} {
		zone, err := time.LoadLocation(name)
		require.NoError(t, err)
		for date := time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC); date.Year() == 2026; date = date.AddDate(0, 0, 1) {
			start := startOfDay(date, zone).In(zone)
			require.Equal(t, date.Format(time.DateOnly), start.Format(time.DateOnly), name)
			require.Equal(t, date.AddDate(0, 0, -1).Format(time.DateOnly), start.Add(-time.Microsecond).Format(time.DateOnly), name)
		}
	}
}
