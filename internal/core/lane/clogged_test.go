package lane_test

import (
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/core/lane/lanetest"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// The same lie as in package node, against the limits of 60 validators.
func TestAnHonestCutCanBeReadWhateverALiarHasSent(t *testing.T) {
	const n, liar, pushedWork, limit = 60, 59, 3 * lane.MaxBlockWork / 4, 11 * lane.MaxBlockWork / 4
	start, filler := make(block.Cut, n), lanetest.Cancels(1, 128)
	add := func(s *lane.Store, b *lane.Batch) bool {
		return s.Add(lane.Checked{Batch: b, Verdict: lane.Sound}, lane.Relayed, 1)
	}
	clog := func(stamp unit.Time) (*lane.Store, []*lane.Batch) {
		s, origin := lane.NewStore(n), lanetest.Origin{Self: liar, Key: lanetest.Key("liar", 0), Tip: block.Tip{Incarnation: 1}}
		s.Commit(0, start, 1)
		var branch []*lane.Batch
		for work := lane.Work(0); work < limit; work += branch[0].Work() {
			branch = append(branch, origin.Next(stamp, slices.Repeat([]*envelope.Envelope{filler}, 15)...))
		}
		pushed := 1 + int(pushedWork/branch[0].Work())
		for _, b := range branch[1:pushed] {
			add(s, b)
		}
		asked := 0
		for part := range slices.Chunk(branch[pushed:], int(lane.MaxBlockWork/branch[0].Work())+1) { // one request to witness each
			cut := slices.Clone(start)
			cut[liar] = part[len(part)-1].Tip()
			w := s.Walk(start, cut, 1)
			for _, b := range slices.Backward(part) {
				add(s, b)
			}
			s.Close(w)
			asked++
		}
		add(s, branch[0])
		t.Logf("%d batches of %d bytes, and %d requests", len(branch), len(branch[0].Raw), asked)
		for height := range unit.Height(1000) { // empty blocks
			s.Commit(height+1, start, 1)
		}
		return s, branch
	}
	proposer, branch := clog(1)
	witness, _ := clog(2)

	cut := proposer.Choose(start, nil, lane.MaxBatchWork)
	w := witness.Walk(start, cut, 1)
	for _, b := range slices.Backward(branch[:cut[liar].Number]) {
		add(witness, b)
	}
	if !w.Done() {
		t.Errorf("after 1,000 blocks, the witness will not take the %d batch that the proposer's smallest cut names", cut[liar].Number)
	}
}
