package history

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestATradeLeadsToTheFillOfEachParty(t *testing.T) {
	c := newChain(t, 9, minute)
	c.grow(20)
	v := c.validator(forever).run().follow()
	require.NotEmpty(t, c.trades(0))
	for _, trade := range c.trades(0) {
		for isTaker, party := range map[bool]unit.Address{false: trade.Maker, true: trade.Taker} {
			fill := must(v.FillOf(t.Context(), &trade, isTaker))
			require.Equal(t, []any{trade.Place, trade.Deal, party}, []any{fill.Place, fill.Deal, fill.Account})
		}
	}
	_, err := v.FillOf(t.Context(), &Trade{Place: c.trades(0)[0].Place}, true)
	require.ErrorContains(t, err, "ask another")
}
