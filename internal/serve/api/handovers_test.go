package api

import (
	"testing"

	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/handover"
	"github.com/halyard-exchange/halyard/protocol/handover/handovertest"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestHandoversComeInPages(t *testing.T) {
	v := start(t, nil)
	v.handovers = handover.New("test", handovertest.Of(0).Members())
	for i := range maxHandovers + 2 {
		if err := v.handovers.Add(handovertest.Of(i).HandOver("test", unit.Height(10*i+10), handovertest.Of(i+1))); err != nil {
			t.Fatal(err)
		}
	}
	first := call(t, v.client().ListHandovers, &pb.ListHandoversRequest{})
	equal(t, "the first page", len(first.Handovers), maxHandovers)
	last := call(t, v.client().ListHandovers, &pb.ListHandoversRequest{FromHeight: first.NextHeight})
	equal(t, "the last page", len(last.Handovers), 2)
	equal(t, "what follows it", last.NextHeight, 0)
	equal(t, "its first key", unit.Key(last.Handovers[0].Next[0].Key), handovertest.Of(maxHandovers + 1).Members()[0].Key)
}
