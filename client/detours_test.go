package client

// A detour is a run of handovers that ends with the validators that it began with. A list of handovers forms a chain
// with or without one, so retired keys can put in a false detour, and any node can leave out a true one.

import (
	"context"
	"reflect"
	"slices"
	"testing"

	"connectrpc.com/connect"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/halyardv1/halyardv1connect"
	"github.com/halyard-exchange/halyard/protocol/handover"
	"github.com/halyard-exchange/halyard/protocol/handover/handovertest"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A pastNode serves the block of one receipt, and lists all its handovers whichever are asked for.
type pastNode struct {
	halyardv1connect.ExchangeClient
	receipt   *WithdrawalReceipt
	handovers []handover.Handover
	ancestry  ancestry
	charters  []byte // of the receipt's block
}

// GetCharters says that the block is the newest that is not empty.
func (n *pastNode) GetCharters(context.Context, *connect.Request[pb.GetChartersRequest]) (*connect.Response[pb.GetChartersResponse], error) {
	return connect.NewResponse(&pb.GetChartersResponse{Block: &pb.Block{Proof: n.receipt.proof()}, Proof: n.charters, Height: 1000}), nil
}

func (n *pastNode) GetStatus(context.Context, *connect.Request[pb.GetStatusRequest]) (*connect.Response[pb.GetStatusResponse], error) {
	return nil, connect.NewError(connect.CodeUnavailable, nil)
}

func (n *pastNode) GetBlock(context.Context, *connect.Request[pb.GetBlockRequest]) (*connect.Response[pb.GetBlockResponse], error) {
	return connect.NewResponse(&pb.GetBlockResponse{Block: &pb.Block{Proof: n.receipt.proof()}}), nil
}

func (n *pastNode) GetWithdrawal(context.Context, *connect.Request[pb.GetWithdrawalRequest]) (*connect.Response[pb.GetWithdrawalResponse], error) {
	return connect.NewResponse(&pb.GetWithdrawalResponse{Block: &pb.Block{Proof: n.receipt.proof()}, Leaf: &pb.Leaf{Item: n.receipt.Item}}), nil
}

func (n *pastNode) ListHandovers(context.Context, *connect.Request[pb.ListHandoversRequest]) (*connect.Response[pb.ListHandoversResponse], error) {
	response := new(pb.ListHandoversResponse)
	for _, h := range n.handovers {
		response.Handovers = append(response.Handovers, h.Proto())
	}
	return connect.NewResponse(response), nil
}

func (n *pastNode) GetAncestry(_ context.Context, r *connect.Request[pb.GetAncestryRequest]) (*connect.Response[pb.GetAncestryResponse], error) {
	return connect.NewResponse(&pb.GetAncestryResponse{Headers: n.ancestry(unit.Height(r.Msg.FromHeight), unit.Height(r.Msg.Height))}), nil
}

// client resumes from some handovers, and saves any more in their place.
func (n *pastNode) client(t *testing.T, g *genesis.Genesis, saved *[]handover.Handover) *Client {
	verifier := NewVerifier(g)
	if err := verifier.Resume(*saved, func(all []handover.Handover) { *saved = all }); err != nil {
		t.Fatal(err)
	}
	c := must(New(Config{Genesis: g, Endpoints: []string{"http://127.0.0.1"}, Verifier: verifier, Patience: patient}))
	c.conns[0].api = func() halyardv1connect.ExchangeClient { return n }
	t.Cleanup(c.Close)
	return c
}

// detours is a chain with a true detour at heights 9 to 15, and what its founders can forge once they have retired at 25.
type detours struct {
	Genesis   string                             `json:"genesis"`
	Headers   [][]byte                           `json:"headers"` // from height 1; only the last has a commit
	Handovers map[string][]handover.Handover     `json:"handovers"`
	Receipts  map[unit.Height]*WithdrawalReceipt `json:"receipts"`
	Forged    map[unit.Height]*WithdrawalReceipt `json:"forged"`
	Charters  []byte                             `json:"charters"` // those of block 5
}

func detourChain() (*genesis.Genesis, *handovertest.Chain, detours) {
	g, real := councilChain(1)
	g.Upgrade.Founding = genesis.Protocol2 // as the cases were published
	founders, heirs, stranger := real.Sitting, handovertest.Of(4, 5, 6, 7), handovertest.Of(10)
	handOverAt := func(c *handovertest.Chain, height unit.Height, next handovertest.Council) {
		c.GrowTo(height - 1)
		c.HandOver(next)
	}
	receipts, forgeries := map[unit.Height]*WithdrawalReceipt{}, map[unit.Height]*WithdrawalReceipt{}
	founding := &block.CharterProof{Charters: charter.Founding(g)}
	receipts[5] = withdrawFrom(founding.Root(), g, real, 5, 1)
	handOverAt(real, 8, handovertest.Of(0, 1, 2, 3, 9))
	receipts[12] = withdrawAt(g, real, 12, 1)
	handOverAt(real, 15, founders)

	forged := real.Fork()
	handOverAt(forged, 18, stranger)
	forgeries[20] = withdrawAt(g, forged, 20, 1e12)
	forgeries[33] = withdrawAt(g, forged.Fork(), 33, 1e12)
	bypass := forged.Fork()
	handOverAt(bypass, 31, heirs)
	handOverAt(forged, 22, founders)

	receipts[20] = withdrawAt(g, real, 20, 1)
	receipts[22] = withdrawAt(g, real, 22, 1)
	handOverAt(real, 25, heirs)
	receipts[30] = withdrawAt(g, real, 30, 1)
	real.GrowTo(36)

	d := detours{Genesis: string(must(g.Marshal())), Receipts: receipts, Forged: forgeries, Charters: founding.Append(nil)}
	d.Handovers = map[string][]handover.Handover{
		"the true ones":                 real.Handovers,
		"the true detour left out":      real.Handovers[2:],
		"a false detour put in":         slices.Concat(forged.Handovers, real.Handovers[2:]),
		"a false way to the true heirs": bypass.Handovers,
	}
	for height := unit.Height(1); height < real.Height(); height++ {
		d.Headers = append(d.Headers, handover.WithoutCommit(real.Signed(height)))
	}
	d.Headers = append(d.Headers, real.Signed(real.Height()))
	return g, real, d
}

// The TypeScript client is held to the same cases.
func TestNoAccountOfThePastFoolsAClientThatKnowsThePresent(t *testing.T) {
	g, real, d := detourChain()
	checkPublished(t, "../docs/protocol-detours.json", d)
	for held, handovers := range d.Handovers {
		for shown, lie := range d.Handovers {
			t.Run("it holds "+held+", and is shown "+shown, func(t *testing.T) {
				saved, node := handovers, &pastNode{handovers: lie, ancestry: real.Ancestry}
				c := node.client(t, g, &saved)
				carrying := func(receipt WithdrawalReceipt) *WithdrawalReceipt {
					receipt.Handovers = lie
					return &receipt
				}
				for height, forged := range d.Forged {
					node.receipt = forged
					if _, err := c.Block(deadline(t), height); verdictOn(err) != "bad_proof" {
						t.Errorf("forged block %d: %v", height, err)
					}
					for _, receipt := range []*WithdrawalReceipt{forged, carrying(*forged)} {
						if _, err := c.VerifyReceipt(deadline(t), receipt); verdictOn(err) != "bad_proof" {
							t.Errorf("forged receipt %d: %v", height, err)
						}
					}
				}

				node.handovers = real.Handovers
				for height, receipt := range d.Receipts {
					node.receipt = receipt
					for _, receipt := range []*WithdrawalReceipt{receipt, carrying(*receipt)} {
						if _, err := c.VerifyReceipt(deadline(t), receipt); err != nil {
							t.Errorf("true receipt %d: %v", height, err)
						}
					}
					fetched, _, err := c.WithdrawalReceipt(deadline(t), trader, 0)
					if err == nil {
						_, err = NewVerifier(g).Withdrawal(fetched)
					}
					if err != nil {
						t.Errorf("fetched receipt %d: %v", height, err)
					} else if held == "the true ones" && !reflect.DeepEqual(fetched.Handovers, receipt.Handovers) {
						t.Errorf("fetched receipt %d carries false handovers", height)
					}
				}
				if !reflect.DeepEqual(saved, handovers) {
					t.Errorf("it saved %d handovers in place of its %d", len(saved), len(handovers))
				}
			})
		}
	}
}

func TestAClientWithinADetourAsksForWhatAReceiptLeavesOut(t *testing.T) {
	g, real, d := detourChain()
	saved, receipt := real.Handovers[:1], d.Receipts[30]
	receipt.Handovers = d.Handovers["the true detour left out"]
	node := &pastNode{handovers: real.Handovers}
	if _, err := node.client(t, g, &saved).VerifyReceipt(deadline(t), receipt); err != nil {
		t.Error(err)
	}
}

func TestTheChartersOfRetiredValidatorsAreNotThePresent(t *testing.T) {
	g, real, d := detourChain()
	node := &pastNode{receipt: d.Receipts[5], charters: d.Charters, ancestry: real.Ancestry}
	must(node.client(t, g, new([]handover.Handover)).Terms(deadline(t)))
	if _, err := node.client(t, g, &real.Handovers).Terms(deadline(t)); refusal.CodeOf(err) != refusal.CatchingUp {
		t.Errorf("the founding terms, to a client that has seen the founders retire: %v", err)
	}
}

func TestAReceiptsHandoversAreSavedOnceANodeBearsThemOut(t *testing.T) {
	g, real, d := detourChain()
	var saved []handover.Handover
	c := (&pastNode{receipt: d.Receipts[30], handovers: real.Handovers}).client(t, g, &saved)
	must(c.VerifyReceipt(deadline(t), d.Receipts[30]))
	if len(saved) != 0 {
		t.Errorf("it saved %d handovers on the word of a file", len(saved))
	}
	must(c.Block(deadline(t), 30))
	if !reflect.DeepEqual(saved, real.Handovers) {
		t.Errorf("it saved %d handovers, and would believe the founders at its next start", len(saved))
	}
}
