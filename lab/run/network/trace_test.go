package network

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/base/milestone"
	"github.com/halyard-exchange/halyard/lab/record"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestTheSieveKeepsTheBatchesBeforeACutAndASample(t *testing.T) {
	batch := func(at unit.Time, stamp int64) milestone.Event {
		return milestone.Event{Name: milestone.Verified.Name, At: at * unit.Second, Key: stamp}
	}
	sampled, recent := batch(1, 127), batch(9, 2)
	cut := milestone.Event{Name: milestone.Cut.Name, At: 10 * unit.Second}
	var s sieve
	require.Equal(t, []record.Event{record.Event(sampled)}, s.sift([]milestone.Event{sampled, batch(8, 1), recent}))
	require.Equal(t, []record.Event{record.Event(recent), record.Event(cut)}, s.sift([]milestone.Event{cut, batch(11, 3)}))
}
