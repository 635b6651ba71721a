package check

import (
	"testing"

	"github.com/halyard-exchange/halyard/audit/wire"
)

// An exit sells at 100. Its sibling rested before it.
func TestOnlyAnExitBehindASiblingThatCanFillIsLeftOutOfTheDepth(t *testing.T) {
	for name, x := range map[string]struct {
		change   func(sibling *action)
		isBehind bool
	}{
		"the sibling asks less":     {func(*action) {}, true},
		"the sibling asks as much":  {func(s *action) { s.Price = 100 }, true},
		"the sibling asks more":     {func(s *action) { s.Price = 101 }, false},
		"the sibling has not fired": {func(s *action) { s.rested = 0 }, false},
		"the sibling has ended":     {func(s *action) { s.ended = 2 }, false},
		"the sibling was cut down":  {func(s *action) { s.cut = 1 }, false},
	} {
		sibling := &action{rested: 1, arrival: 1, Action: wire.Action{Sell: true, Size: 10, Price: 99}}
		exit := &action{rested: 1, arrival: 2, Action: wire.Action{Sell: true, Size: 10, Price: 100}, sibling: sibling}
		x.change(sibling)
		if got := exit.isBehindItsSibling(); got != x.isBehind {
			t.Errorf("%s: got %v", name, got)
		}
	}
}
