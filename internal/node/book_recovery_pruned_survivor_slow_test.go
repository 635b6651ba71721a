package node

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"connectrpc.com/connect"

	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/halyardv1/halyardv1connect"
)

// Three validators of four lose their disks. The fourth stays up with the whole ledger, whose root is in a header that
// a quorum has signed, so the others can check it as an observer does. The chain must go on from there.
func TestTheChainResumesFromOneSurvivorThatHasPrunedItsBlocks(t *testing.T) {
	const validators, survivor = 4, 0
	for _, keep := range []uint64{0, 64} { // 0 keeps everything, and is the control
		t.Run(fmt.Sprint("keep_blocks=", keep), func(t *testing.T) {
			t.Parallel()
			configs := localNetwork(t, validators)
			apis := make([]halyardv1connect.ExchangeClient, validators)
			stops := make([]func(), validators)
			for v := range configs {
				configs[v].Logger, configs[v].Settings.KeepBlocks = slog.New(slog.DiscardHandler), keep
				apis[v], stops[v] = launch(t, configs[v])
			}
			await(t, "a long chain", apis[survivor].GetStatus, &pb.GetStatusRequest{}, func(s *pb.GetStatusResponse) bool { return s.Height > 140 })
			for v := 1; v < validators; v++ {
				stops[v]()
			}
			time.Sleep(time.Second)
			halted := await(t, "the height", apis[survivor].GetStatus, &pb.GetStatusRequest{}, nil).Height
			for v := 1; v < validators; v++ { // one at a time, so that each has heard the survivor before it meets a quorum
				configs[v].Dir = t.TempDir()
				apis[v], _ = launch(t, configs[v])
				time.Sleep(time.Second)
			}
			goAheadWhenAsked(t, configs[1])
			goAheadWhenAsked(t, configs[2])

			heights := make([]uint64, validators)
			for deadline := time.Now().Add(35 * time.Second); heights[survivor] < halted+3; time.Sleep(100 * time.Millisecond) {
				for v, api := range apis {
					if s, err := api.GetStatus(t.Context(), connect.NewRequest(&pb.GetStatusRequest{})); err == nil {
						heights[v] = s.Msg.Height
					}
				}
				if time.Now().After(deadline) {
					t.Fatalf("all four have been up for 35 s, and the chain is still halted at %d. Their heights are %v", halted, heights)
				}
			}
		})
	}
}
