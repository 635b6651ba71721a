package client

import (
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestALongSendKeepsEachBracketInOneEnvelope(t *testing.T) {
	stop := MarketExit(0, unit.Sell, envelope.Stop, 90, 0)
	profit := MarketExit(0, unit.Sell, envelope.TakeProfit, 110, 0)
	brackets := [][]envelope.Action{Bracket(envelope.Order{Size: 1}, stop, profit), PositionExits(stop, profit)}
	for _, bracket := range brackets {
		for before := envelope.MaxActions - 3; before <= envelope.MaxActions; before++ {
			actions := append(slices.Repeat([]envelope.Action{CancelAll()}, before), bracket...)
			runs := splitIntoEnvelopes(actions)
			want := []int{before, len(bracket)}
			if len(actions) <= envelope.MaxActions {
				want = []int{len(actions)}
			}
			var got []int
			for _, run := range runs {
				got = append(got, len(run))
			}
			if !slices.Equal(got, want) || !slices.Equal(slices.Concat(runs...), actions) {
				t.Errorf("%d actions and a bracket of %d go in runs of %v, want %v", before, len(bracket), got, want)
			}
		}
	}
}
