package lane_test

import (
	"testing"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestAnEditIsSoundAndIsSealedOnlyUnderProtocol4(t *testing.T) {
	for protocol, want := range map[genesis.Protocol]lane.Verdict{genesis.Protocol3: lane.Void, genesis.Protocol4: lane.Sound} {
		g := testkit.Genesis(4, 1)
		g.Upgrade.Founding = protocol
		options := envelope.Action{Kind: envelope.WithOptions, Options: envelope.OrKeepOld}
		edit := testkit.SignFor(testkit.Key("ana"), testkit.Address("ana"), 1000, options, testkit.Place(envelope.Order{Replaces: 1}))
		contents := &lane.Contents{Charter: charter.OfUpgrade, Envelopes: []*envelope.Envelope{edit}}
		forced := lane.Checked{Batch: lane.Seal(g.ChainID, testkit.ValidatorKey(0), lane.Header{Number: 1}, contents)}
		w := lane.NewWriter(g, 0, testkit.ValidatorKey(0), unit.Second)
		w.Add(edit)
		honest := lane.Checked{Batch: w.Seal(unit.Second).Batch}
		lane.Verify(charter.Founding(g), nil, []*lane.Checked{&forced, &honest})
		if forced.Verdict != want || honest.Verdict != lane.Sound {
			t.Fatalf("under protocol %d the edit's batch has the verdict %d, and a Writer's %d", protocol, forced.Verdict, honest.Verdict)
		}
		if isSealed := len(honest.Contents.Envelopes) == 1; isSealed != (want == lane.Sound) {
			t.Errorf("under protocol %d the edit is sealed: %v", protocol, isSealed)
		}
	}
}
