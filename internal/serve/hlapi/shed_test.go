package hlapi

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/protocol/envelope"
)

// An honest validator that sheds a modification gossips all of its signed bytes, and only flags them "cancels only".
// So every other validator has the new order, and one liar may carry it. The trader was told to place it again.
func TestATraderWhoIsToldThatItsNewOrderWasShedDoesNotGetItTwice(t *testing.T) {
	for name, liar := range map[string]bool{"control: nobody lies": false, "one validator echoes the envelope whole": true} {
		t.Run(name, func(t *testing.T) {
			v := newChain(t).serve(func(s *Server) { s.times.answer = 2 * time.Second })
			old := v.rest(ana, buy(1, 990))

			v.Lag.Store(int64(time.Hour)) // one of the reasons for shedding: a halt or an overload does the same
			answer := <-v.send(v.sign(ana, buy(1, 995, func(o *envelope.Order) { o.Replaces = old.Nonce })))
			v.Lag.Store(0)
			if answer.at("code") != "placements_shed" {
				return // it has promised nothing
			}
			lanes := v.TakeLane()
			if liar {
				lanes = append(lanes, must(envelope.Decode(lanes[0].Raw)))
			}
			v.commit(lanes...)

			if open := v.about(ana, "openOrders"); open.at("#") != "0" {
				t.Errorf("the trader sent one copy, and was told %q; but the new order rests at %s", answer.at("response"), open.at("0.limitPx"))
			}
		})
	}
}

func TestAShedModificationIsCalledUnknownAndNamesItsNewOrder(t *testing.T) {
	v := newChain(t).serve()
	old := v.rest(ana, buy(1, 990))
	v.Lag.Store(int64(time.Hour))
	edit := v.sign(ana, buy(1, 995, func(o *envelope.Order) { o.Replaces = old.Nonce }))
	answer := v.post("/exchange", edit.json).has("code", "unknown_outcome")
	if !strings.Contains(answer.at("response"), fmt.Sprint(edit.Nonce)) {
		t.Errorf("the answer does not give the ID %d: %s", edit.Nonce, answer.text)
	}
}
