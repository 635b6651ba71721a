package node

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/halyard-exchange/halyard/internal/consensus/engine"
	"github.com/halyard-exchange/halyard/internal/testkit"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
)

// As TestACommittedTransferHasAnOutcomeAfterEveryValidatorCrashes, but saved books are lost in the crash.
func TestACommittedTransferHasAnOutcomeAfterEverySavedBookIsLost(t *testing.T) {
	for name, losers := range map[string][]int{"control: one is lost": {3}, "all are lost": {0, 1, 2, 3}} {
		t.Run(name, func(t *testing.T) {
			n := newComebackNetwork(t)
			for v := range n.configs {
				n.configs[v].Taps.App = func(app engine.App, _ Parts) engine.App { return crashAtTransfer{app} }
			}
			n.start(0, 1, 2, 3)
			n.ready(0, 1, 2, 3)
			id := n.sendIntoTheCrash(1, comebackTransfer())
			for v := range n.configs {
				n.setUp("the crash", func() bool { return n.exited(v) != nil })
				n.configs[v].Taps.App = nil
			}
			for _, v := range losers {
				if err := os.RemoveAll(filepath.Join(n.configs[v].Dir, bookDir)); err != nil {
					t.Fatal(err)
				}
			}

			n.start(0, 1, 2, 3)
			n.ready(0, 1, 2, 3)
			question := &pb.AccountHistoryRequest{Account: testkit.Address("ana").String()}
			isListed := func(l *pb.ListTransfersResponse) bool { return len(l.Transfers) == 1 }
			height := await(t, "the transfer", n.apis[0].ListTransfers, question, isListed).Transfers[0].Height
			if err := n.awaitAnyOutcome(height, id); err != nil {
				t.Errorf("block %d moved the money, and no validator has its outcome: %v", height, err)
			}
		})
	}
}
