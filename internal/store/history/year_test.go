package history

import (
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A node that keeps every block asks for a retention that reaches back beyond 1970.
func TestAYearOfAnAccountsFillsCanBeListed(t *testing.T) {
	c := newChain(t, 10, 6*day)
	c.grow(500)
	v := c.validator(Options{Keep: 100 * 366 * 24 * time.Hour}).run().follow()
	trades := c.trades(0)
	if span := trades[len(trades)-1].Time - trades[0].Time; span < year {
		t.Fatalf("the trades span only %v", span.Duration())
	}
	account := trades[0].Maker
	var want, got []Place
	for _, trade := range trades {
		if trade.Maker == account || trade.Taker == account {
			want = append(want, trade.Place)
		}
	}
	fills, gaps := all(t, v.Fills, account, Page{Oldest: true})
	for _, f := range fills {
		if f.Market == unit.Market(0) {
			got = append(got, f.Place)
		}
	}
	same(t, "fills", got, want)
	same(t, "gaps", gaps, nil)
}
