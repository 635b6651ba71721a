package checker

import (
	"testing"

	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// crowd adds that many longs of one lot, with $1.50 and a little more, and a whale who is short them all.
func crowd(pools int) func(*genesis.Genesis) {
	return func(g *genesis.Genesis) {
		short := []genesis.Position{{Size: unit.Lots(-pools)}}
		g.Accounts = append(g.Accounts, genesis.Account{Address: unit.Address{1}, Collateral: 1_000_000 * unit.USD, Positions: short})
		for i := range pools {
			g.Accounts = append(g.Accounts, genesis.Account{
				Address:    unit.Address{0, byte(i >> 16), byte(i >> 8), byte(i), 1},
				Collateral: 3*unit.USD/2 + unit.Micros(i%1000),
				Positions:  []genesis.Position{{Size: 1}},
			})
		}
	}
}

// The checker and the ledger must agree on the rules that only very many pools bring into play.
func TestTheCheckerFollowsMorePoolsThanOneBlockCanDealWith(t *testing.T) {
	for name, test := range map[string]struct {
		pools int
		index unit.Ticks
		fills []int // in each block after the move
	}{
		"more are due than are listed": {17_000, 90_000, []int{1, 0, 0, 0, 0, 16_384, 616}},
		"the list stays full":          {34_000, 90_000, []int{1, 0, 0, 0, 0, 16_384, 16_384, 1232}},
		"the most fills with matches":  {4095, 80_000, []int{4096}},
		"the fewest without":           {4096, 80_000, []int{4097}},
		"more than a block can close":  {262_200, 80_000, []int{262_144, 57}},
	} {
		t.Run(name, func(t *testing.T) {
			s := blankStory(t, crowd(test.pools))
			s.commit(100_000)
			for i, want := range test.fills {
				s.commit(test.index)
				if fills := len(s.at(i + 2).Fills); fills != want {
					t.Errorf("block %d after the move has %d fills, not %d", i+1, fills, want)
				}
			}
			for len(s.blocks) < 8 { // The story's run lasts for that many.
				s.commit(test.index)
			}
			if v := must(s.tell().judge()); v.Violations() > 0 {
				t.Error(v)
			}
		})
	}
}
