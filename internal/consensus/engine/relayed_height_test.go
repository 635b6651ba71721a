package engine

import (
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	"github.com/cometbft/cometbft/types"
)

var relayedHeightSize = flag.Int("relayed-height-validators", 7, "the size of the network in TestRelayedHeightsDoNotSilenceProposers")

// Each of f liars sends every peer one unsigned block part, on the relay channel, for a
// turn of its own a few heights ahead. Then the liars go away. The rest are a quorum,
// all connected, and must go on deciding blocks.
func TestRelayedHeightsDoNotSilenceProposers(t *testing.T) {
	for _, lie := range []bool{false, true} {
		t.Run(map[bool]string{false: "liars only leave", true: "liars send one part and leave"}[lie], func(t *testing.T) {
			n := *relayedHeightSize
			w := newNetwork(t, n)
			// They are placed so that no honest validator is nearly alone in its relay group.
			liars := map[int][]int{7: {0, 6}, 13: {0, 4, 8, 12}}[n]
			if n == 60 {
				for v := 0; len(liars) < 19; v += 3 {
					liars = append(liars, v)
				}
			}
			honest := slices.DeleteFunc(w.all(), func(v int) bool { return slices.Contains(liars, v) })
			for _, app := range w.apps {
				app.pace = 300 * time.Millisecond
			}
			w.start(w.all()...)
			w.reach(5, w.all()...)

			ahead := w.engines[honest[0]].schedule.position().height + lookahead - 1
			part, _ := types.NewPartSetFromData([]byte("anything"), types.BlockPartSizeBytes).GetPart(0).ToProto()
			for _, v := range liars {
				e, turn := w.engines[v], position{height: ahead}
				for turn.round < int32(n) && e.schedule.proposer(turn) != v {
					turn.round++ // a liar with no turn in reach still names the height
				}
				if lie {
					e.direct.sendToAll(p2p.Envelope{ChannelID: relayChannel, Message: &cmtcons.BlockPart{Height: turn.height, Round: turn.round, Part: *part}})
				}
			}
			time.Sleep(200 * time.Millisecond)
			for _, v := range liars {
				w.engines[v].Stop()
			}

			watched := w.engines[honest[0]]
			for deadline := time.Now().Add(time.Minute); int64(w.apps[honest[0]].height()) <= ahead; time.Sleep(50 * time.Millisecond) {
				if time.Now().After(deadline) {
					at, silenced := watched.schedule.position(), 0
					for _, v := range honest {
						if w.engines[v].tooLateToPropose(position{at.height, at.round + 1000}) {
							silenced++
						}
					}
					t.Fatalf("after a minute, height %d is undecided in round %d: %d of the %d honest validators believe that it is decided, and will not propose",
						at.height, at.round, silenced, len(honest))
				}
			}
		})
	}
}
