package feed

import (
	"testing"
	"time"
)

// This test fails while one source of three can set a validator's price. Some venues
// speak only when there is a trade, so in a quiet market they drop out.
func TestAuditOneWrongSourceOfThreeIsOutvotedWhenAnotherIsQuiet(t *testing.T) {
	sources, start := make([]Heard, 3), time.Unix(0, 0)
	post := func(source int, price float64, after time.Duration) {
		sources[source].quotes = map[string]quote{"BTC": {bid: price, ask: price, at: start.Add(after)}}
	}
	reported := func(after time.Duration) float64 {
		return judge(sources, DefaultSettings(), testGenesis, start.Add(after)).Markets[0].Price
	}
	post(0, 1000, 0)
	post(1, 1000, 11*time.Second)
	post(2, 3000, 11*time.Second)
	if got := reported(11 * time.Second); got > 1100 {
		t.Errorf("two sources last said 1000 and one says 3000: the validator reports %v", got)
	}
	post(2, 3000, 22*time.Second)
	if got := reported(22 * time.Second); got > 1100 {
		t.Errorf("with both honest sources quiet, the validator reports %v", got)
	}
}
