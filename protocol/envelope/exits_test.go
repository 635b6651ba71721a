package envelope

import (
	"slices"
	"strings"
	"testing"

	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestOnlyWellFormedBracketsDecode(t *testing.T) {
	entry := Order{Market: 3, Price: 100, Size: 5, Expiry: 9}
	stop := Order{Market: 3, Side: unit.Sell, Trigger: Stop, TriggerPrice: 90, Price: 80, Expiry: 9}
	profit := Order{Market: 3, Side: unit.Sell, Trigger: TakeProfit, TriggerPrice: 110, Price: 100, Expiry: 9}
	changed := func(i int, change func(*Order)) []Action {
		actions := Bracket(entry, stop, profit)
		change(&actions[i].Order)
		return actions
	}
	cancel := []Action{{Kind: CancelAll}}
	cases := []struct {
		name    string
		actions []Action
		fault   string // part of the refusal's text; empty if the envelope is good
	}{
		{"an entry with both exits", Bracket(entry, stop, profit), ""},
		{"among other actions", slices.Concat(cancel, Bracket(entry, stop), PositionExits(profit), cancel), ""},
		{"several stops of one position", PositionExits(stop, stop, profit), ""},
		{"an entry that replaces", changed(0, func(o *Order) { o.Replaces = 1 }), ""},
		{"an entry alone", Bracket(entry), "followed by its exits"},
		{"an exit alone", Bracket(entry, stop)[1:], "must follow it"},
		{"a cancel in between", slices.Insert(Bracket(entry, stop), 1, cancel...), "followed by its exits"},
		{"two stops", Bracket(entry, stop, stop), "at most one stop-loss"},
		{"three exits", Bracket(entry, stop, profit, stop), "at most one stop-loss"},
		{"a reduce-only entry", changed(0, func(o *Order) { o.ReduceOnly = true }), "cannot be reduce-only"},
		{"an exit that can open", changed(2, func(o *Order) { o.ReduceOnly = false }), "must be reduce-only"},
		{"an exit with no trigger", PositionExits(entry), "have a trigger"},
		{"exits on the entry's side", changed(0, func(o *Order) { o.Side = unit.Sell }), "on the other side"},
		{"exits in another market", changed(0, func(o *Order) { o.Market++ }), "in its market"},
		{"an entry's exit that replaces", changed(1, func(o *Order) { o.Replaces = 1 }), "cannot replace"},
		{"an unknown link", changed(0, func(o *Order) { o.Link = PositionExit + 1 }), "unknown"},
	}
	for _, c := range cases {
		e, err := Sign(chain, key, own, 1000, c.actions...)
		switch {
		case c.fault == "" && (err != nil || !slices.Equal(e.Actions, c.actions)):
			t.Errorf("%s does not come back as it was signed: %v", c.name, err)
		case c.fault != "" && (refusal.CodeOf(err) != refusal.Malformed || !strings.Contains(err.Error(), c.fault)):
			t.Errorf("%s: got %v, want %q", c.name, err, c.fault)
		}
	}
}
