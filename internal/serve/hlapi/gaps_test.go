package hlapi

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/internal/testkit/solo"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A validator misses the orders of some blocks at every restart. Hyperliquid's replies have no place to name a gap,
// so a list that reaches across one must have the order, or must be refused as orderStatus is.
func TestHistoricalOrdersDoesNotSilentlySkipARestart(t *testing.T) {
	for _, missed := range []bool{false, true} { // the first is the control
		t.Run(fmt.Sprint("missed=", missed), func(t *testing.T) {
			v := newChain(t).serve()
			v.rest(ben, sell(3, 1001))
			v.rest(ana, buy(1, 1001, ioc))
			if middle := v.sign(ana, buy(1, 1001, ioc)); missed {
				v.Decide(middle.Envelope)
			} else {
				v.commit(middle.Envelope)
			}
			v.rest(ana, buy(1, 1001, ioc))

			v.about(ana, "userFills").has("#", 3)
			if list := v.about(ana, "historicalOrders"); list.status == http.StatusOK && list.at("#") != "3" {
				t.Errorf("three orders filled, but HTTP 200 lists %s, with no sign of a gap", list.at("#"))
			}
		})
	}
}

// doc.go: a list "with a startTime is whole as far as history is kept, or fails with 503 and not_kept".
// A validator that jumped over a block gets its fills from a peer, without the notes that say which were slices.
func TestSliceFillsByTimeAreWholeOrRefusedAfterAJump(t *testing.T) {
	for _, jumped := range []bool{false, true} { // the first is the control
		t.Run(fmt.Sprint("jumped=", jumped), func(t *testing.T) {
			g := newChain(t).Genesis
			donor := &chain{Chain: solo.New(t, g), t: t}
			quote := donor.signAt(unit.TimeOf(time.Now()), ben, sell(5, 1001))
			twap := donor.signAt(unit.TimeOf(time.Now())-unit.Second, ana, buyOverFiveMinutes(11))
			blocks := []*match.Result{donor.Commit(), donor.Commit(quote.Envelope), donor.Commit(twap.Envelope), donor.Commit()}

			c := donor
			if jumped {
				c = &chain{Chain: solo.New(t, g), t: t}
				for _, r := range blocks {
					c.Apply(r.Result) // it takes no notes, and nor do the records that come from a peer
				}
			}
			c.run(c.OpenHistory().Run)
			eventually(t, "the history has the blocks", func() bool { h, _ := c.History().Height(); return h == unit.Height(len(blocks)) })
			v := c.serve()
			v.about(ana, "userFillsByTime", `,"startTime":1`).has("#", 1)
			list := v.about(ana, "userTwapSliceFillsByTime", `,"startTime":1`)
			if list.status == http.StatusOK && list.at("#") != "1" {
				t.Errorf("a slice filled, but HTTP 200 lists %s", list.text)
			}
		})
	}
}
