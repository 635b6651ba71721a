package node

import (
	"testing"
	"time"

	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
)

// One validator keeps its disk, is up throughout, and has the newest ledger with the commit that proves its root.
// The three that were wiped need no other data, and an observer would take just that from one upstream.
func TestAWipedQuorumRecoversFromItsOnlySurvivor(t *testing.T) {
	const survivor = 3
	for name, prepare := range map[string]func(n *comebackNetwork){
		"control: it has every block": func(n *comebackNetwork) { n.start(survivor) },
		"it sets keep_blocks": func(n *comebackNetwork) {
			n.configs[survivor].Settings.KeepBlocks = 64
			n.start(survivor)
			n.pass(0, 90)
		},
		"it prunes nothing, but once came back by state sync": func(n *comebackNetwork) {
			n.pass(0, 20)
			n.configs[survivor].Settings.StateSyncAfter = 8
			n.configs[survivor] = jumping(n.configs[survivor])
			n.start(survivor)
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := newComebackNetwork(t)
			n.start(0, 1, 2)
			n.ready(0, 1, 2)
			prepare(n)
			n.ready(survivor)
			height := n.fill(survivor).Block.Height

			n.stop(0, 1, 2)
			n.wipe(0, 1, 2)
			halted := n.status(survivor).GetHeight()
			for v := range survivor { // one at a time, so that each hears the survivor before it meets a quorum
				n.start(v)
				time.Sleep(2 * time.Second)
			}
			n.goAhead(0, 1)
			if !comebackWithin(40*time.Second, func() bool { return n.status(survivor).GetHeight() > halted+3 }) {
				t.Fatalf("all four validators have been up for 40 s, and the chain is still halted:%s", n.describe(0, 1, 2, 3))
			}
			await(t, "the fill", n.apis[0].GetBlock, &pb.GetBlockRequest{Height: height}, func(b *pb.GetBlockResponse) bool { return len(b.Fills) == 1 })
		})
	}
}
