package checker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/lab/record"
	"github.com/halyard-exchange/halyard/lab/run/network"
	"github.com/halyard-exchange/halyard/lab/workload"
	"github.com/halyard-exchange/halyard/lab/workload/decrees"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestValidatorsMustChangeAtTheirChartersHeight(t *testing.T) {
	w, err := workload.Parse([]byte(`
		scale = 0.001
		decree_notice_blocks = 16
		network = { validators = 4 }
		phase = [{ duration_s = 10 }]
		decree = [{ at_s = 1, replace_of_n = [0.0, 0.25] }]`), workload.Overrides{})
	require.NoError(t, err)
	g, err := network.Genesis(w, time.Now())
	require.NoError(t, err)
	d, err := decrees.Draft(w, w.Decrees[0], charter.Founding(g), 0, nil)
	require.NoError(t, err)
	const begins, last = 20, 30
	charters, sets := charter.Founding(g).Enact(d, begins-16, &g.Rules), decrees.Seatings(w, g)

	for heirsFrom, violations := range map[unit.Height]int{begins - 1: 2, begins: 0, begins + 1: 2} {
		c := &checker{Run: &record.Run{Workload: w, Genesis: g}, Verdict: new(Verdict)}
		c.chain = newChain(c.Run, nil, c.Verdict)
		seated := map[bool]*seating{false: newSeating(sets[0]), true: newSeating(sets[1])}
		for h := unit.Height(1); h <= last; h++ {
			c.chain.file(&committed{height: h, seating: seated[h >= heirsFrom], next: seated[h+1 >= heirsFrom]}, "")
		}
		(&accounts{prices: prices{checker: c, charters: charters}}).checkSeats(last)
		require.Equal(t, violations, c.Findings[Committed].Violations, "the heirs sign from height %d", heirsFrom)
	}
}
