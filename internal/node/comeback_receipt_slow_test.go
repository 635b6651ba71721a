package node

import (
	"testing"

	"github.com/halyard-exchange/halyard/internal/serve/health"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// The account has been debited, and the receipt is the trader's only claim on the custodians.
// The exchange never learns whether it was fetched or paid.
func TestAWithdrawalsReceiptOutlivesKeepBlocks(t *testing.T) {
	for name, keep := range map[string]uint64{"control: all are kept": 0, "keep_blocks is set": 64} {
		t.Run(name, func(t *testing.T) {
			n := newComebackNetwork(t)
			for v := range n.configs {
				n.configs[v].Settings.KeepBlocks = keep
			}
			n.start(0, 1, 2, 3)
			n.ready(0, 1, 2, 3)
			n.do(0, "ana", envelope.Action{Kind: envelope.Withdraw, Account: &envelope.AccountAction{Amount: 500 * unit.USD, Destination: "a bank"}}, "done")
			n.pass(0, 130)
			var err error
			for _, api := range n.apis {
				if _, err = comebackAsk(api.GetWithdrawal, &pb.GetWithdrawalRequest{Number: 1}); err == nil {
					return
				}
			}
			t.Errorf("$500 was debited, and no validator has the receipt: %v", err)
		})
	}
}

// Every block has long been pruned when the disks are replaced, so the receipt must be fetched on its own.
func TestAReceiptOutlivesKeepBlocksAndTheReplacementOfEveryDisk(t *testing.T) {
	n := newComebackNetwork(t)
	for v := range n.configs {
		n.configs[v].Settings.KeepBlocks = 64
	}
	n.start(0, 1, 2, 3)
	n.ready(0, 1, 2, 3)
	n.do(0, "ana", envelope.Action{Kind: envelope.Withdraw, Account: &envelope.AccountAction{Amount: 500 * unit.USD, Destination: "a bank"}}, "done")
	n.pass(0, 130)
	for v := range n.configs {
		n.stop(v)
		n.wipe(v)
		n.start(v)
		n.ready(v)
		n.setUp("the backfill to end", func() bool {
			report, err := health.Fetch(t.Context(), n.configs[v].Settings.Listen.Admin)
			return err == nil && report.Started && report.WhyNotWhole() == ""
		})
		answer, err := comebackAsk(n.apis[v].GetWithdrawal, &pb.GetWithdrawalRequest{Number: 1})
		if err != nil || answer.Withdrawal.Destination != "a bank" {
			t.Fatalf("validator %d says that it is whole, and gives the receipt %v, %v", v, answer, err)
		}
	}
}
