package node

import (
	"fmt"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/testkit"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
)

// Each validator's disk is replaced in turn, as docs/operating/runbook.md says. The next waits until the last is ready and
// has fetched all that it ever will. So there is never more than one fault, and nobody sets keep_blocks.
func TestReplacingOneDiskAtATimeLosesNothingThatWasCommitted(t *testing.T) {
	for name, replaced := range map[string][]int{"control: all but one": {0, 1, 2}, "all": {0, 1, 2, 3}} {
		t.Run(name, func(t *testing.T) {
			n := newComebackNetwork(t)
			n.start(0, 1, 2, 3)
			n.ready(0, 1, 2, 3)
			n.pass(0, 10)
			transfer := n.do(0, "ana", comebackTransfer(), "done")
			fill := n.fill(0).Block.Height
			n.pass(0, 20)
			for _, v := range replaced {
				n.stop(v)
				n.wipe(v)
				n.configs[v].Settings.StateSyncAfter = 8
				n.configs[v] = jumping(n.configs[v]) // as it would on any chain of over 256 blocks
				n.start(v)
				n.ready(v)
				await(t, "its past", n.apis[v].GetBlock, &pb.GetBlockRequest{Height: transfer.Height}, nil)
			}

			kept := func(what string, has func(v int) error) {
				var err error
				found := comebackWithin(10*time.Second, func() bool {
					for v := range n.apis {
						if err = has(v); err == nil {
							return true
						}
					}
					return false
				})
				if !found {
					t.Errorf("no validator has %s: %v", what, err)
				}
			}
			kept("the signed orders behind the fill", func(v int) error {
				_, err := comebackAsk(n.apis[v].GetFill, &pb.GetFillRequest{Height: fill, WithOrders: true})
				return err
			})
			kept("the block of the transfer", func(v int) error {
				_, err := comebackAsk(n.apis[v].GetBlock, &pb.GetBlockRequest{Height: transfer.Height, WithTxs: true})
				return err
			})
			kept("the transfer in its history", func(v int) error {
				list, err := comebackAsk(n.apis[v].ListTransfers, &pb.AccountHistoryRequest{Account: testkit.Address("ana").String()})
				if err == nil && len(list.Transfers) == 0 {
					err = fmt.Errorf("it lists none, with the gaps %v", list.Coverage.Gaps)
				}
				return err
			})
		})
	}
}
