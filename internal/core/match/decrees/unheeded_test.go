package decrees

import (
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestABlockListsTheSettingsThatItLeavesUndone(t *testing.T) {
	const halt = 60 * unit.Second
	for _, kind := range []envelope.Kind{envelope.CancelAfter, envelope.CancelQuotesAfter, envelope.Protect} {
		c := newChain(t, governed(1))
		setting := func() *envelope.Envelope { return c.sign("ana", envelope.Action{Kind: kind}) }
		listed := func(envelopes ...*envelope.Envelope) int { return len(c.commit(envelopes...).Unheeded) }

		equal(c, "listed, if in time", listed(setting()), 0)
		twice := setting()
		equal(c, "listed, if two lanes carry it", listed(twice, new(*twice)), 0)

		earlier, later := setting(), setting()
		equal(c, "listed, if a later one has overtaken it", listed(later, earlier), 1)

		clashing := setting()
		rival := testkit.Sign(testkit.Key("ana"), clashing.Nonce, envelope.Action{Kind: envelope.CancelAfter, Deadline: c.now + halt})
		equal(c, "listed, if another has used its ID", listed(rival, clashing), 1)

		ahead := testkit.Sign(testkit.Key("ana"), unit.ID(c.now+halt), envelope.Action{Kind: kind})
		equal(c, "listed, if too early", listed(ahead), 1)

		late := setting()
		c.now += halt
		c.commit()
		equal(c, "listed, after a halt", listed(late), 1)
	}
}

func TestABlockListsTheShrinksThatItLeavesUndone(t *testing.T) {
	c := newChain(t, governed(1))
	listed := func(target unit.ID) int {
		shrink := envelope.Action{Kind: envelope.Shrink, Target: target, Order: envelope.Order{Size: 5}}
		return len(c.commit(c.sign("ana", shrink)).Unheeded)
	}
	bid := c.do("ana", order(0, unit.Buy, 10, start-500)).ID
	equal(c, "listed, for a quote", listed(bid), 0)
	c.commit(c.sign("ana", envelope.Action{Kind: envelope.Cancel, Target: bid}))
	equal(c, "listed, for an order that has ended", listed(bid), 0)
	equal(c, "listed, for a stop", listed(c.do("ana", stop(0, unit.Sell, start-1000, start-2000)).ID), 1)
}
