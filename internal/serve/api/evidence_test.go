package api

import (
	"log/slog"
	"reflect"
	"testing"

	"connectrpc.com/connect"

	"github.com/halyard-exchange/halyard/internal/consensus/conduct"
	"github.com/halyard-exchange/halyard/internal/mesh/meshtest"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/refusal"
)

func TestEvidenceIsServed(t *testing.T) {
	evidence, err := conduct.OpenEvidence(t.TempDir(), 4, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	go evidence.Run(t.Context())
	x, proof := &exchange{node: &validator{evidence: evidence}}, [][]byte{[]byte("left"), []byte("right")}
	ask := connect.NewRequest(&pb.GetEvidenceRequest{Validator: 2, Kind: "forked_lane"})
	if _, err := x.GetEvidence(t.Context(), ask); refusal.CodeOf(err) != refusal.NotKept {
		t.Fatalf("before any lie: %v", err)
	}
	evidence.Add(conduct.Lie{Validator: 2, Kind: conduct.ForkedLane, Proof: proof})
	if list, _ := x.ListLies(t.Context(), nil); len(list.Msg.Lies) != 1 || list.Msg.Lies[0].Kind != ask.Msg.Kind {
		t.Fatalf("listed %v", list.Msg)
	}
	meshtest.Eventually(t, "the proof is served", func() bool {
		got, err := x.GetEvidence(t.Context(), ask)
		return err == nil && reflect.DeepEqual(got.Msg.Proof, proof)
	})
}
