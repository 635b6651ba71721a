package ledger_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A validator that has just loaded its ledger has packed every page anew, and knows nothing of who was due.
// One that has run all along must find the same accounts due, or it would refuse the block.
func TestALoadedLedgerAndARunningOneFindTheSameAccountsDue(t *testing.T) {
	for seed := range uint64(8) {
		followWithAndWithoutLoading(t, rand.New(rand.NewPCG(seed, 0)))
	}
}

func followWithAndWithoutLoading(t *testing.T, random *rand.Rand) {
	const traders, lots = 60, 1000 // worth $10,000
	g := testkit.Genesis(1, 1, "house")
	g.Markets[0].InitialMargin = 28_000 // so that one trade can leave an account nearly due
	for i := range traders {
		size := unit.Lots(lots * (1 - 2*(i%2)))
		g.Accounts = append(g.Accounts, holding(fmt.Sprint("trader ", i), unit.Micros(300+10*i)*unit.USD, size))
	}
	c := newChain(t, g)
	running := c.state
	index := unit.Ticks(start)
	forced := 0
	for range 100 {
		index += unit.Ticks(random.IntN(801) - 400)
		c.open(unit.Second, []unit.Ticks{index})

		// An account that was safe buys as much as it can.
		name := fmt.Sprint("trader ", random.IntN(traders))
		size := c.state.LargestOrder(testkit.Address(name), 0, unit.Buy) * 9 / 10
		c.draft.Trade(c.order("house", sell(size, index)), c.order(name, buy(size, index)), size)

		r := c.commit(c.seal())
		checked, err := running.Check(c.height, testkit.Certify(g, r.Header, r.Body))
		if err != nil {
			t.Fatalf("block %d: %v", c.height, err)
		}
		running = checked.State
		c.state, err = load(g, c.disk)
		if err != nil {
			t.Fatal(err)
		}
		for _, fill := range r.Fills {
			if fill.Kind != block.Trade {
				forced++
			}
		}
	}
	if forced == 0 {
		t.Error("no position was closed by force")
	}
}
