package replica

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/testkit/bubble"
)

func TestABookIsCatchingUpOnlyWhileItIsFarBehindAndMoving(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		v := newValidator(t, newHistory(), 0)
		v.cutsSync = make(chan struct{})
		v.trade(farBehind)
		require.False(t, v.IsCatchingUp(), "when it is only a little behind")
		v.trade(2)
		require.True(t, v.IsCatchingUp())
		time.Sleep(patience)
		require.False(t, v.IsCatchingUp(), "when it is stuck")
	})
}

func TestATimesheetReportsFromFarBehindUntilTheBookHasCaughtUp(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var log strings.Builder
		logger, sheet := slog.New(slog.NewTextHandler(&log, nil)), timesheet{matching: time.Hour}
		sheet.review(logger, 68, 100, 32)
		sheet.review(logger, 68, 101, 32)
		sheet.review(logger, 69, 101, 32)
		require.Empty(t, log.String())

		sheet.matching += 4 * time.Second
		time.Sleep(reportEvery)
		sheet.review(logger, 110, 120, 32)
		require.Contains(t, log.String(), "behind=10 blocks=42 took=5s reading=0s matching=4s")
		sheet.review(logger, 121, 121, 32)
		require.Contains(t, log.String(), "behind=0 blocks=11")

		time.Sleep(reportEvery)
		sheet.review(logger, 121, 125, 32)
		require.Equal(t, 2, strings.Count(log.String(), "\n"))
	})
}
