package gossip

import (
	"slices"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/core/lane/lanetest"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestTheLanesCancelsAreOutstandingUnlessTheNewLedgerHasReadThem(t *testing.T) {
	g := newNetwork(t, 1, nil).nodes[0]
	p := newPublisher(&g.cfg, time.Now()) // It does not run, so only the test seals.
	p.writer.Add(lanetest.Cancels(1, 1))
	first := p.writer.Seal(1).Tip()
	p.writer.Add(lanetest.Cancels(2, 1))
	p.writer.Add(lanetest.Orders(3, 1))
	p.writer.Seal(2)
	p.writer.Add(lanetest.Cancels(4, 1))

	for name, test := range map[string]struct {
		committed block.Cut
		want      []unit.ID
	}{
		"there is no new ledger":      {nil, []unit.ID{1, 2, 4}},
		"it has read the first batch": {block.Cut{first}, []unit.ID{2, 4}},
		"it has read a twin's lane":   {block.Cut{{Incarnation: first.Incarnation + 1, Number: 1}}, []unit.ID{1, 2, 4}},
	} {
		var got []unit.ID
		for _, c := range p.Outstanding(test.committed) {
			got = append(got, c.Nonce)
		}
		if !slices.Equal(got, test.want) {
			t.Errorf("%s: got %v, want %v", name, got, test.want)
		}
	}
}
