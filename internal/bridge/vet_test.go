package bridge

import (
	"context"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/internal/bridge/contract"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/halyardv1/halyardv1connect"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestAHoldEndsAfterADayOrAnHourAfterARefundBeginsToWait(t *testing.T) {
	start := time.Unix(1_800_000_000, 0)
	for refundFrom, ends := range map[time.Duration]time.Duration{100: 24, 5: 6, 0: 1, 24: 24} {
		var d deposit
		for hour := range ends + 1 {
			d.takeClearance(held, start.Add(hour*time.Hour), hour >= refundFrom)
			require.Equal(t, hour < ends, d.isHeld(), "%d of %d", hour, ends)
			require.Equal(t, hour == ends, d.refused)
		}
	}
}

// Otherwise custodians that looked at different times could stay split, with no threshold for either.
func TestAVerdictFollowsTheLedgerAndNoApprovalBeginsTheDayAgain(t *testing.T) {
	var d deposit
	start := time.Unix(1_800_000_000, 0)
	for hour, c := range []clearance{cleared, held, cleared, held} {
		d.takeClearance(c, start.Add(time.Duration(hour)*time.Hour), false)
		require.Equal(t, c, d.clearance)
	}
	d.takeClearance(held, start.Add(25*time.Hour), false)
	require.Equal(t, turnedBack, d.clearance)
	d.takeClearance(cleared, start.Add(26*time.Hour), false)
	require.True(t, d.clearance == cleared && d.refused, "it attests both, and the ledger takes one")
}

type approvalNode struct {
	halyardv1connect.UnimplementedExchangeHandler
	holder unit.Address
}

func (n approvalNode) GetApproval(context.Context, *connect.Request[pb.GetAccountRequest]) (*connect.Response[pb.GetApprovalResponse], error) {
	return connect.NewResponse(&pb.GetApprovalResponse{Height: 1, Holder: n.holder.String()}), nil
}

// Bug 4161.
func TestADepositToAWalletOfThePayersSubaccountIsTurnedBackAndNotHeld(t *testing.T) {
	payer := testkit.Address("payer")
	d := &deposit{Deposit: contract.Deposit{Account: testkit.Address("bot"), Sender: payer}}
	for holder, want := range map[unit.Address]clearance{payer: turnedBack, payer.Subaccount(3): turnedBack, testkit.Address("another").Subaccount(3): held} {
		ledger, err := NewLedger(client.Config{Genesis: testkit.Genesis(1, 1), Endpoints: []string{serve(t, approvalNode{holder: holder})}, Patience: time.Minute})
		require.NoError(t, err)
		t.Cleanup(ledger.Close)
		got, err := ledger.clearanceOf(t.Context(), d, genesis.Protocol4)
		require.NoError(t, err)
		require.Equal(t, want, got, "%v", holder)
	}
}
