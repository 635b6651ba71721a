package floor

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/testkit/knownbug"
	"github.com/halyard-exchange/halyard/protocol/block"
)

// The origin began a run, had its clock set back, and began the present one with a lower number.
// Only a liar has the first batch of the other, and it proposes that just after a receipt.
func TestARunThatOnlyALiarKeptCannotPassOverAReceivedCancel(t *testing.T) {
	if knownbug.Open(t, 1990, "lets a cut leave the run") {
		return
	}
	net := newNetwork(t, equalSeats(4))
	cancels := net.stretch(0, 1, 8)
	net.give(cancels, upTo(4)...)
	net.now += 2 * Grace
	net.exchange(upTo(4)...)
	require.Equal(t, last(cancels), net.validators[0].Received(net.now))

	cut := slices.Clone(net.terms.Cut)
	cut[0] = net.batch(0, block.Tip{Incarnation: 2}, 8).Tip()
	_, refuses := Missed(net.validators[1].FloorsAt(net.now-Grace), net.terms.Cut, cut, false)
	require.True(t, refuses, "a voter lets a cut leave the run, so no block will read the cancel")
}
