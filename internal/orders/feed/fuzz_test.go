package feed

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// FuzzMessage gives the same bytes to every built-in format.
func FuzzMessage(f *testing.F) {
	for _, d := range dialects {
		f.Add(fmt.Sprintf(d.ticker, "BTC", 65000.0, 65001.0, d.stamp(time.Now())))
	}
	f.Add(`{"data":[{"instId":"BTC-USDT","bidPx":"1e400","ts":"NaN"},{"symbol":"ETH/USD","bid":-1}]}`)
	f.Fuzz(func(t *testing.T, message string) {
		for _, preset := range Presets() {
			if prices := reportOf(t, preset, message); slices.Min(prices) < 0 {
				t.Errorf("%s gives the prices %v", preset, prices)
			}
		}
	})
}
