package ledger_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A share of a vault that has just lost is less money than the same share was before. So a friend who takes 4.8%, and
// gives back 4.8% of what is left, has kept something, and must not have renewed the whole cost limit.
func TestGivingBackLessThanWasTakenDoesNotRenewTheCostLimit(t *testing.T) {
	s := new(script)
	run := func(command, lines string) string { return s.run(t, &datadriven.TestData{Cmd: command, Input: lines}) }
	equity := func() unit.Micros {
		v, _ := s.state.Vault(s.address("ana:fund"))
		return v.Equity
	}
	run("genesis", "ana 10000\nben 20000\npal 1000000")
	run("block", "ana found ana:fund 1000 cost=0.05 loss=1\nben invest ana:fund 19000")
	for range 100 {
		start := float64(equity()) / float64(unit.USD)
		taken := 0.048 * start / 100 // contracts, each of which moves $100
		given := 1.016 * 0.048 * 0.952 * start / 100
		run("block", fmt.Sprintf("pal sell %.2f M0 @ 1000\nana:fund buy %.2[1]f M0 @ 1000 ioc\ncancel pal", taken+given+0.01))
		sell := func(contracts float64, price int) string {
			return run("block", fmt.Sprintf("pal buy %.2f M0 @ %d\nana:fund sell %.2[1]f M0 @ %[2]d ioc\ncancel pal", contracts, price))
		}
		if strings.Contains(sell(taken, 900), "vault_limit") {
			break
		}
		if lost := 20_000*unit.USD - equity(); lost > 1001*unit.USD { // The dollar is for the time that has passed.
			t.Fatalf("fills have cost a vault of $20,000 $%v, under a cost limit of 5%%", lost)
		}
		sell(given, 1100)
	}
}
