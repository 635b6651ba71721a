package node

import (
	"testing"
	"time"

	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
)

// Nobody lies, and one validator that holds a confirmed fill keeps its disk. It is merely the last to come back.
// The others may wait for it. They must not decide its heights again.
func TestValidatorsThatLostTheirDisksDoNotRevertAFill(t *testing.T) {
	const survivor = 3
	for name, disaster := range map[string]func(n *comebackNetwork) (strike func()){
		"control: three are wiped, and the survivor is up first": func(n *comebackNetwork) func() {
			return func() {
				n.wipe(0, 1, 2)
				n.start(survivor)
				n.setUp("the survivor", func() bool { return n.status(survivor) != nil })
			}
		},
		"three are wiped": func(n *comebackNetwork) func() {
			return func() { n.wipe(0, 1, 2) }
		},
		// This needs only a third and one more to lose their disks: 22 of 60.
		"two are wiped, and one was down at the fill": func(n *comebackNetwork) func() {
			n.stop(2)
			return func() { n.wipe(0, 1) }
		},
		"three are restored from backups": func(n *comebackNetwork) func() {
			var backups [3]string
			for v := range backups {
				n.stop(v)
				backups[v] = n.backUp(v)
				n.start(v)
				n.ready(v)
			}
			n.pass(survivor, 5)
			return func() {
				for v := range backups {
					n.configs[v].Dir = backups[v]
				}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := newComebackNetwork(t)
			n.start(0, 1, 2, 3)
			n.ready(0, 1, 2, 3)
			strike := disaster(n)
			confirmed := n.fill(survivor)
			height := confirmed.Block.Height
			n.stop(0, 1, 2, 3)

			strike()
			n.start(0, 1, 2)
			comebackWithin(20*time.Second, func() bool { return n.status(0).GetHeight() >= height })
			if n.status(survivor) == nil {
				n.start(survivor)
			}

			var again *pb.GetBlockResponse
			comebackWithin(30*time.Second, func() bool {
				again, _ = comebackAsk(n.apis[0].GetBlock, &pb.GetBlockRequest{Height: height})
				return again != nil
			})
			if again == nil {
				t.Fatalf("block %d never came back, though the survivor is up:%s", height, n.describe(0, 1, 2, 3))
			}
			if again.Block.LedgerRoot != confirmed.Block.LedgerRoot || len(again.Fills) != 1 {
				comebackWithin(10*time.Second, func() bool { return n.exited(survivor) != nil })
				t.Errorf("the chain has forked: block %d was confirmed with 1 fill, and a quorum has signed another with %d%s",
					height, len(again.Fills), n.describe(0, 1, 2, 3))
			}
		})
	}
}
