package feed

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/halyard-exchange/halyard/internal/testkit"
)

func TestAStreamsMoveIsReportedEarlyOnceABlock(t *testing.T) {
	const interval, block = time.Second, 200 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		g := testkit.Genesis(1, 1)
		source := newReader(&format{streams: true}, interval, nil)
		f := &feed{config: Config{Genesis: g}, settings: Trusting(""), readers: []*reader{source}}
		p := &pace{interval: interval, block: block}
		waitAfter := func(from, to float64) time.Duration {
			source.quotes[g.Markets[0].Name] = quote{bid: from, ask: from, at: time.Now()}
			reported, began := f.survey(g).ticks(g), time.Now()
			source.quotes[g.Markets[0].Name] = quote{bid: to, ask: to, at: time.Now()}
			if err := p.await(t.Context(), f, reported); err != nil {
				t.Fatal(err)
			}
			return time.Since(began)
		}
		for _, c := range []struct {
			to      float64
			streams bool
			want    time.Duration
		}{
			{1000.4, true, interval},
			{999.4, true, block / looksPerBlock},
			{1001, true, block},
			{1100, false, interval},
		} {
			source.streams = c.streams
			if got := waitAfter(1000, c.to); got != c.want {
				t.Errorf("%+v: the report came after %v", c, got)
			}
		}
	})
}
