package api

import (
	"errors"
	"testing"

	"github.com/halyard-exchange/halyard/client"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
)

func TestChartersAreProvedByTheNewestBlockWithAHeader(t *testing.T) {
	v := start(t, nil)
	v.Commit()
	empty := v.Apply(nil)
	outsider := must(client.New(client.Config{Genesis: v.Genesis, Endpoints: []string{v.url}}))
	defer outsider.Close()

	charters, asOf, err := outsider.Charters(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	equal(t, "the height of the proof", asOf.Height, empty-1)
	equal(t, "the protocol", charters.ProtocolAt(empty), 3)
	proof := call(t, v.client().GetCharters, &pb.GetChartersRequest{}).Proof
	for i := range proof {
		if _, err := asOf.Charters(flip(proof, i)); !errors.Is(err, client.ErrBadProof) {
			t.Fatalf("a proof with byte %d changed: %v", i, err)
		}
	}
}
