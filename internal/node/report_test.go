package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/serve/health"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/charter"
)

func TestAValidatorThatAPendingCharterNeedsIsNotSpare(t *testing.T) {
	founding := charter.Founding(testkit.WithOperators(testkit.Genesis(4, 1)))
	pending := testkit.Reseated(founding, testkit.Replace(3, 4), 100)
	otherFounders := func(v int) bool { return 0 < v && v < 4 }
	require.Zero(t, firstWithoutQuorum(founding, 50, otherFounders))

	r := health.Report{Started: true, Network: health.Network{OthersPower: 3, QuorumPower: 3, NeededFrom: firstWithoutQuorum(pending, 50, otherFounders)}}
	require.False(t, r.CanBeSpared())
	require.Contains(t, r.String(), "begins at block 100")
}
