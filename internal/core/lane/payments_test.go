package lane_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/core/lane/lanetest"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Bug 2665. A validator has started twice since its lane last moved, and a block picks the run of its first start.
func TestAPaymentOutlivesTheRunThatLostAFork(t *testing.T) {
	g := testkit.Genesis(4, 1)
	first, second := lane.NewWriter(g, 0, testkit.ValidatorKey(0), unit.Second), lane.NewWriter(g, 0, testkit.ValidatorKey(0), 2*unit.Second)
	winner := first.Seal(unit.Second).Tip()
	payment := testkit.Sign(testkit.Key("ana"), 1, envelope.Action{Kind: envelope.Transfer, Account: &envelope.AccountAction{Address: testkit.Address("bo"), Amount: unit.USD}})
	second.Add(lanetest.Orders(2, 1))
	second.Add(payment)
	revocation := envelope.Action{Kind: envelope.RevokeKey, Account: &envelope.AccountAction{Address: testkit.Address("thief")}}
	second.Add(testkit.Sign(testkit.Key("ana"), 2, envelope.Action{Kind: envelope.CancelAll}, revocation))
	require.Equal(t, winner.Incarnation, second.Seal(2*unit.Second).Incarnation)

	second.Committed(winner, lane.MaxBlockWork)
	carried := second.Seal(3 * unit.Second).Contents.Envelopes
	require.Len(t, carried, 2, "the order may be stale")
	require.Equal(t, payment.Raw, carried[0].Raw)
	require.False(t, carried[0].CancelsOnly)
	require.False(t, carried[1].CancelsOnly, "the revocation beside a cancel")
}
