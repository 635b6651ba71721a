package feed

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// Bug 4242. The guarantees let a clock be 15 s ahead, which is longer than a quote counts.
func TestAClockThatIsKnownToBeFastLosesNoPrice(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lead = 14 * time.Second
		p := newPanel(t)
		f := &feed{settings: DefaultSettings(), config: Config{
			Logger: slog.New(slog.DiscardHandler), Interval: time.Second, ClockLead: func() time.Duration { return lead },
		}}
		ended, end := context.WithCancel(t.Context())
		end() // so that no reader dials
		for _, venue := range []string{"bitstamp", "cryptocom", "kraken", "coinbase"} {
			r := f.startReader(ended, p.readers[venue].format, map[string]quote{})
			f.running.Wait()
			_, err := r.take(tickerOf(venue, "BTC", 60_000, time.Now().Add(-lead)))
			require.NoError(t, err)
			require.True(t, r.hasFreshQuote())
			f.readers = append(f.readers, r)
		}
		require.InDelta(t, 60_000, f.survey(testGenesis).Markets[0].Price, 1)
		time.Sleep(MaxAge + time.Second)
		require.Zero(t, f.survey(testGenesis).Markets[0].Price)
	})
}
