package feed

import "testing"

// FuzzMessage gives the same bytes to every built-in format.
func FuzzMessage(f *testing.F) {
	f.Add([]byte(`[{"symbol":"BTCUSDT","price":"65000.10"},{"symbol":"ETHUSDT","price":3e3}]`))
	f.Add([]byte(`{"data":[{"instId":"BTC-USDT","last":"1e400"},{"symbol":"ETH/USD","last":-1}]}`))
	f.Add([]byte(`{"product_id":"BTC-USD","price":"NaN"}`))
	f.Fuzz(func(t *testing.T, message []byte) {
		for _, preset := range Presets() {
			format, err := Source{Preset: preset, URL: "http://prices"}.resolve(testGenesis)
			if err != nil {
				t.Fatal(err)
			}
			prices, _ := format.parse(message)
			for market, price := range prices {
				if int(market) >= len(testGenesis.Markets) || price <= 0 {
					t.Errorf("%s gives market %d a price of %d", preset, market, price)
				}
			}
		}
	})
}
