package client

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"testing"

	"connectrpc.com/connect"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/charter"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/halyardv1/halyardv1connect"
	"github.com/halyard-exchange/halyard/protocol/handover/handovertest"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A prunedNode has no header of protocol 1, and gives the validators' word instead.
type prunedNode struct {
	*pastNode
	vouched []byte
}

func (n prunedNode) GetAncestry(ctx context.Context, r *connect.Request[pb.GetAncestryRequest]) (*connect.Response[pb.GetAncestryResponse], error) {
	if r.Msg.FromHeight == 0 || !r.Msg.TakesVouched {
		return n.pastNode.GetAncestry(ctx, r)
	}
	return connect.NewResponse(&pb.GetAncestryResponse{Vouched: n.vouched}), nil
}

// The TypeScript client is held to the same cases.
func TestAReceiptOfProtocol1CanBeProvedThoughAHeaderIsGone(t *testing.T) {
	const paidAt, retiredAt = 5, 20
	g, real := councilChain(10)
	forged := real.Fork()
	receipts := map[string]*WithdrawalReceipt{"forged": withdrawAt(g, forged, paidAt, 1e12), "true": withdrawAt(g, real, paidAt, 1)}
	heirs := handovertest.Of(4, 5, 6, 7)
	nodeKeys := handovertest.Of(0, 1, 2, 3, 14, 15, 16, 17) // by seat
	g.Upgrade.Height = 10
	charters := &block.CharterProof{Charters: charter.Founding(g)}
	for i, heir := range heirs {
		g.Validators[i].Name = fmt.Sprint("v", i)
		change := testkit.Replace(i, 4+i)
		change.Seats.Add[0].Key, change.Seats.Add[0].NodeKey = signature.KeyOf(heir), signature.KeyOf(nodeKeys[4+i])
		begins := unit.Height(retiredAt - 2 + i)
		charters.Charters = append(charters.Charters, charter.Charter{Height: begins, Decree: unit.Hash{1}, Changes: change.Changes()})
	}
	real.GrowTo(retiredAt - 1)
	real.HandOver(heirs)
	newest := withdrawFrom(charters.Root(), g, real, 30, 1)

	word := func(c *handovertest.Chain, about unit.Height, keys []ed25519.PrivateKey, seats ...unit.Validator) []byte {
		v := block.Vouched{Answer: c.Header(paidAt).Hash()}
		message := block.VouchMessage(g.ChainID, block.HashQuestion(about), unit.Sum(v.Answer))
		for _, seat := range seats {
			v.Signers = append(v.Signers, block.Endorsement{Validator: seat, Signature: signature.Sign(keys[int(seat)%len(keys)], message)})
		}
		return v.Append(nil)
	}
	cases := []struct {
		Name    string `json:"name"`
		Receipt string `json:"receipt"`
		Vouched []byte `json:"vouched"`
		Verdict string `json:"verdict"`
	}{
		{"a quorum's word", "true", word(real, paidAt, nodeKeys, 6, 4, 5), "ok"},
		{"a quorum's word on the true block", "forged", word(real, paidAt, nodeKeys, 4, 5, 6), "bad_proof"},
		{"the word of the retired and of two others", "forged", word(forged, paidAt, nodeKeys, 0, 1, 2, 3, 4, 5), "bad_proof"},
		{"one signer three times", "forged", word(forged, paidAt, nodeKeys, 4, 4, 4), "bad_proof"},
		{"retired keys in others' names", "forged", word(forged, paidAt, nodeKeys[:4], 4, 5, 6), "bad_proof"},
		{"a seat that there is not", "forged", word(forged, paidAt, nodeKeys, 4, 5, 14), "bad_proof"},
		{"a word on another height", "forged", word(forged, paidAt+1, nodeKeys, 4, 5, 6), "bad_proof"},
		{"malformed bytes", "true", []byte{1}, "bad_proof"},
	}
	for _, test := range cases {
		node, saved := &pastNode{receipt: newest, charters: charters.Append(nil), ancestry: real.Ancestry}, real.Handovers
		c := node.client(t, g, &saved)
		c.conns[0].api = func() halyardv1connect.ExchangeClient { return prunedNode{node, test.Vouched} }
		if _, err := c.VerifyReceipt(deadline(t), receipts[test.Receipt]); verdictOn(err) != test.Verdict {
			t.Errorf("a receipt that is %s, with %s: %v", test.Receipt, test.Name, err)
		}
	}
	checkPublished(t, "../docs/protocol-vouched.json", map[string]any{
		"genesis": string(must(g.Marshal())), "saved": real.Handovers, "receipts": receipts, "cases": cases,
		"newest": newest.proof(), "charters": charters.Append(nil),
	})
}
