package budget

import (
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit/knownbug"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// One honest lane is backed up, and every liar says that its own is too.
func TestLiarsAndOneBusyLaneDoNotStopTrading(t *testing.T) {
	if knownbug.Open(t, 923, "blocks were cancel-only for") {
		return
	}
	c := newModeChain()
	var spell unit.Time
	for spell < 60*unit.Second && c.block(interval, validators, faulty+1) {
		spell += interval
	}
	if spell > 15*unit.Second {
		t.Errorf("blocks were cancel-only for %v", spell.Duration())
	}
}
