package hlapi

import (
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestCancelsAndModificationsAreAcknowledgedEarlyOnlyForOpenOrders(t *testing.T) {
	v := newChain(t).serve()
	beforeItsOrder := v.sign(ben, cancelNamed)
	ask, bids := v.rest(ana, sell(1, 1001)), v.rest(ben, buy(1, 990), buy(1, 991), buy(1, 992), buy(1, 993), buy(1, 994), buy(1, 995, named))
	moving := func(id unit.ID) func(*envelope.Order) { return func(o *envelope.Order) { o.Replaces = id } }
	waitsForItsBlock := func(r signed) {
		t.Helper()
		answer := make(chan reading)
		go func() { answer <- v.post("/early-all/exchange", r.json) }()
		eventually(t, "it is gossiped", func() bool { return v.Gossiped() > 0 })
		v.commit()
		(<-answer).has("note", "<absent>")
	}
	waitsForItsBlock(beforeItsOrder)
	waitsForItsBlock(v.sign(ben, cancel(bids.ID(0)), cancel(ask.ID(0))))
	waitsForItsBlock(v.sign(ben, buy(1, 980, moving(bids.ID(0)))))
	waitsForItsBlock(v.sign(ben, buy(1, 1001, moving(bids.ID(1)))))
	v.Lag.Store(int64(time.Hour))
	waitsForItsBlock(v.sign(ben, cancel(bids.ID(2))))
	v.Lag.Store(0)

	early := func(r signed) reading {
		return v.post("/early-all/exchange", r.json).has("height", "<absent>", "note", "Acknowledged early…")
	}
	move := v.sign(ben, buy(1, 980, moving(bids.ID(3))))
	early(move).has(first+".resting.oid", move.ID(0))
	early(v.sign(ben, cancel(bids.ID(4)))).has(first, "success")
	early(v.sign(ben, cancelNamed)).has(first, "success")
	v.commit()
	v.about(ben, "openOrders").has("#", 1, "0.oid", move.ID(0))
}
