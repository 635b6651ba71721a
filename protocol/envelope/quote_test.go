package envelope

import (
	"math"
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/protocol/merkle"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

func level(side unit.Side, price unit.Ticks, size unit.Lots, expiry unit.Height) Action {
	return Action{Kind: Place, Order: Order{Market: 3, Side: side, TimeInForce: PostOnly, Price: price, Size: size, Expiry: expiry}}
}

var quoteOfMarket3 = Action{Kind: Quote, Order: Order{Market: 3}}

func TestALadderIsSignedAsItsOrders(t *testing.T) {
	for _, actions := range [][]Action{
		{quoteOfMarket3},
		{quoteOfMarket3, level(unit.Buy, 99, 5, 7), level(unit.Sell, math.MaxInt64, math.MaxInt64, 7), level(unit.Buy, 0, 0, 7)},
		{quoteOfMarket3, level(unit.Buy, 99, 5, 7), level(unit.Buy, 98, 5, 8), quoteOfMarket3, {Kind: CancelAll}, level(unit.Buy, 9, 5, 7)},
		{quoteOfMarket3, quoteOfMarket3, level(unit.Sell, 99, 5, 7), Protection{1, 2, 3}.Action(), {Kind: CancelQuotesAfter, Deadline: 4}},
	} {
		e, err := signOnTestChain(actions...)
		if err != nil || !slices.Equal(e.Actions, actions) || e.Tree.Root() != merkle.Of(actions).Root() {
			t.Errorf("%+v came back as %+v, %v", actions, e, err)
		}
	}
}

func TestALadderHasOneEncoding(t *testing.T) {
	actions := []Action{quoteOfMarket3, level(unit.Buy, 99, 5, 7), level(unit.Sell, 101, 5, 7)}
	e, err := signOnTestChain(actions...)
	if err != nil {
		t.Fatal(err)
	}
	front := slices.Clip(actions[0].Append(e.Seal.append(nil)))
	for name, raw := range map[string][]byte{
		"no level is short": actions[2].Append(actions[1].Append(appendLadder(front, nil))),
		"one level is long": actions[2].Append(appendLadder(front, actions[1:2])),
		"too many levels":   appendLadder(front, append(actions[1:], actions[1])),
		"a negative price":  append(wire.AppendInt(append(front, 2, 7), int64(-1)), 2, 4, 2),
	} {
		if _, err := Decode(raw); refusal.CodeOf(err) != refusal.Malformed {
			t.Errorf("%s: %v", name, err)
		}
	}
}
