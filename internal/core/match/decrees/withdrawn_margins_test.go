package decrees

import (
	"testing"

	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestWithdrawnMarginsDoNotBeginThoughAHaltOutlastsTheirTime(t *testing.T) {
	for _, scheduled := range []unit.Decimal{10_000, 40_000} {
		c := newChain(t, governed(2))
		from := c.now + 25*hour
		first, other := margins(from, 2*scheduled, scheduled), margins(from+unit.Second, 100_000, 50_000)
		other.Margins[0].Name = "M1"
		first.Margins = append(first.Margins, other.Margins...)
		c.enact(first)
		c.send(margins(0, 50_000, 25_000))
		c.now = from + hour
		for range 2 {
			c.commit()
			equal(c, "the margin after the halt", c.state.Spec(0).MaintenanceMargin, 25_000)
			equal(c, "the other market's, which waits", c.state.Spec(1).MaintenanceMargin, 25_000)
			c.restart()
		}
		c.skipToCharter()
		c.commit()
		equal(c, "the margin under the charter", c.state.Spec(0).MaintenanceMargin, 25_000)
		equal(c, "the other market's", c.state.Spec(1).MaintenanceMargin, 50_000)
	}
}

func TestProtocol2BeginsAWithdrawnRiseUntilTheCharterDoes(t *testing.T) {
	inEachProtocol(t, governed(1), func(c *chain) {
		from := c.now + 25*hour
		c.enact(margins(from, 80_000, 40_000))
		c.send(margins(0, 50_000, 25_000))
		c.now = from
		c.commit()
		corrected(c, "the margin", c.state.Spec(0).MaintenanceMargin, 40_000, 25_000)
	})
}

func TestMarginsThatHaveBegunLastUntilTheCharterThatOverridesThem(t *testing.T) {
	c := newChain(t, governed(2))
	from := c.now + 25*hour
	first, other := margins(from, 80_000, 40_000), margins(from+hour, 100_000, 50_000)
	other.Margins[0].Name = "M1"
	first.Margins = append(first.Margins, other.Margins...)
	c.enact(first)
	c.now = from
	c.send(margins(0, 60_000, 30_000))
	c.now = from + hour
	c.commit()
	equal(c, "the margin", c.state.Spec(0).MaintenanceMargin, 40_000)
	equal(c, "the other market's", c.state.Spec(1).MaintenanceMargin, 50_000)
}

func TestAResetServesTheCharterThatBeganInTheEmptyBlocksBeforeIt(t *testing.T) {
	inEachProtocol(t, governed(1), func(c *chain) {
		c.send(charter.Amendment{Markets: charter.MarketChanges{{Name: "M0", TakerFee: new(unit.Decimal(1000))}}})
		c.skipToCharter()
		c.reset()
		for range 2 {
			view := c.state.AsOf(c.height)
			equal(c, "the fee", view.Spec(0).TakerFee, 1000)
			equal(c, "the proof of the charters", view.ProveCharters().Records, c.state.ProveCharters().Records)
			c.restart()
		}
	})
}
