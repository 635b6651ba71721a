package budget

import (
	"testing"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const peak unit.Work = 170_000

func TestTheCapacityIsStatedOrGoesByTheCores(t *testing.T) {
	const usual = 250 * unit.Millisecond
	for name, c := range map[string]struct{ got, want unit.Work }{
		"four cores":                  {Capacity(0, 4, usual), 800_000},
		"more cores than can be used": {Capacity(0, 64, usual), 2_200_000},
		"a stated figure":             {Capacity(20_000, 4, usual), 20_000},
		"more than blocks carry":      {Capacity(100*peak, 4, usual), 4 * lane.HardBlockWork},
		"as much, with short blocks":  {Capacity(100*peak, 4, 20*unit.Millisecond), 100 * peak},
	} {
		if c.got != c.want {
			t.Errorf("%s: the capacity is %d, not %d", name, c.got, c.want)
		}
	}
}
