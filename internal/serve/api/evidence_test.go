package api

import (
	"reflect"
	"testing"

	"connectrpc.com/connect"

	"github.com/halyard-exchange/halyard/internal/consensus/conduct"
	"github.com/halyard-exchange/halyard/internal/mesh/meshtest"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
)

func TestEvidenceIsServed(t *testing.T) {
	v := start(t, nil)
	evidence, x := v.evidence, v.client()
	go evidence.Run(t.Context())
	proof := [][]byte{[]byte("left"), []byte("right")}
	ask := connect.NewRequest(&pb.GetEvidenceRequest{Validator: 0, Kind: "forked_lane"})
	if _, err := x.GetEvidence(t.Context(), ask); refusalIn(err).GetCode() != "not_kept" {
		t.Fatalf("before any lie: %v", err)
	}
	evidence.Add(conduct.Lie{Validator: 0, Kind: conduct.ForkedLane, Proof: proof})
	if list, _ := x.ListLies(t.Context(), connect.NewRequest(new(pb.ListLiesRequest))); len(list.Msg.Lies) != 1 || list.Msg.Lies[0].Kind != ask.Msg.Kind {
		t.Fatalf("listed %v", list.Msg)
	}
	meshtest.Eventually(t, "the proof is served", func() bool {
		got, err := x.GetEvidence(t.Context(), ask)
		return err == nil && reflect.DeepEqual(got.Msg.Proof, proof)
	})
}
