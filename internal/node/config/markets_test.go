package config

import (
	"strings"
	"testing"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestLotsAreWorthUnderADollar(t *testing.T) {
	for _, m := range DefaultMarkets() {
		if value, _ := m.Notional(m.StartPrice(), 1); value < unit.USD/10 || value >= unit.USD {
			t.Errorf("a lot of %s is worth %v", m.Name, value)
		}
	}
}

// They send any size of szDecimals decimals, and any price of six less.
func TestMarketsTakeWhateverHyperliquidsClientsSend(t *testing.T) {
	for _, m := range DefaultMarkets() {
		if strings.Trim(m.Lot.String(), "0.") != "1" || m.StepValue() != 1 {
			t.Errorf("%s has a tick of %v and a lot of %v", m.Name, m.Tick, m.Lot)
		}
	}
}
