package client

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"testing"
	"time"

	"connectrpc.com/connect"
	cmt "github.com/cometbft/cometbft/types"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/handover"
	"github.com/halyard-exchange/halyard/protocol/handover/handovertest"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// handOver commits a block in which all the validators give way to four others.
func (c *chain) handOver(heirs string) {
	next, last := newChain(c.genesis.ChainID, heirs, 1, 1, 1, 1), c.build(unit.Height(len(c.blocks)+1), contents{})
	last.signed.NextValidatorsHash = next.set.Hash()
	last.signed.Commit = c.sign(last.signed.Header, c.genesis.ChainID)
	last.proof.SignedHeader = encode(last.signed)
	c.mu.Lock()
	defer c.mu.Unlock()
	last.handover = &handover.Handover{SignedHeader: last.proof.SignedHeader, Next: handover.Sitting(next.genesis.Validators)}
	c.blocks, c.keys, c.set = append(c.blocks, last), next.keys, next.set
}

// ListHandovers lists one at a time.
func (v *validator) ListHandovers(_ context.Context, r *connect.Request[pb.ListHandoversRequest]) (*connect.Response[pb.ListHandoversResponse], error) {
	v.chain.mu.Lock()
	defer v.chain.mu.Unlock()
	for i, b := range v.chain.blocks {
		if height := uint64(i + 1); b.handover != nil && height >= r.Msg.FromHeight {
			return connect.NewResponse(&pb.ListHandoversResponse{Handovers: []*pb.Handover{b.handover.Proto()}, NextHeight: height + 1}), nil
		}
	}
	return connect.NewResponse(&pb.ListHandoversResponse{}), nil
}

// A handoverCase is what a client that has saved some handovers must make of a node's newest block.
type handoverCase struct {
	Name         string                       `json:"name"`
	Saved        []handover.Handover          `json:"saved"`
	Served       map[uint64]handover.Handover `json:"served"` // by height
	SignedHeader []byte                       `json:"signed_header"`
	Verdict      string                       `json:"verdict"`
	Learned      int                          `json:"learned"` // how many handovers it then saves, or 0
}

func handoverCases() (*genesis.Genesis, []handoverCase) {
	g := newChain("test", "validator", 1, 1, 1, 1).genesis
	g.Time = time.Unix(0, 0).UTC().AddDate(56, 0, 0)
	founders, second, third := handovertest.Of(0, 1, 2, 3), handovertest.Of(1, 2, 3, 4), handovertest.Of(2, 3, 4, 5)
	strangers := handovertest.Of(6, 7, 8, 9)
	for i, m := range founders.Members() {
		g.Validators[i].Key = m.Key
	}
	empty := func(signers handovertest.Council, height int64) []byte {
		return signers.Sign(cmt.Header{ChainID: g.ChainID, Height: height, Time: g.Time, DataHash: cmt.Txs{}.Hash()}, signers)
	}
	type served = map[uint64]handover.Handover
	first, next := founders.HandOver("test", 10, second), second.HandOver("test", 20, third)
	one, both, genuine := []handover.Handover{first}, []handover.Handover{first, next}, served{10: first, 20: next}
	spoilt := bytes.Clone(first.SignedHeader)
	for _, fromEnd := range []int{10, 110} { // in the last two signatures
		spoilt[len(spoilt)-fromEnd]++
	}
	return g, []handoverCase{
		{"two changes, from the genesis alone", nil, genuine, empty(third, 30), "ok", 2},
		{"one change more than was saved", one, genuine, empty(third, 30), "ok", 2},
		{"no change since the saved ones", both, nil, empty(third, 30), "ok", 0},
		{"the last block of those that leave", both, nil, next.SignedHeader, "ok", 0},
		{"new validators with no handover", nil, nil, empty(second, 30), "bad_proof", 0},
		{"new validators before their time", one, genuine, empty(third, 15), "bad_proof", 2},
		{"a handover left out", nil, served{20: next}, empty(third, 30), "bad_proof", 0},
		{"a handover by strangers", nil, served{10: strangers.HandOver("test", 10, second)}, empty(second, 30), "bad_proof", 0},
		{"a handover with other keys", nil, served{10: {SignedHeader: first.SignedHeader, Next: strangers.Members()}}, empty(strangers, 30), "bad_proof", 0},
		{"a handover with two good votes", nil, served{10: {SignedHeader: spoilt, Next: first.Next}}, empty(second, 30), "bad_proof", 0},
		{"all retired keys go on signing", one, nil, empty(founders, 11), "bad_proof", 0},
		{"all retired keys hand over again", one, served{15: founders.HandOver("test", 15, strangers)}, empty(strangers, 30), "bad_proof", 0},
		{"all retired keys hand over earlier", one, served{5: founders.HandOver("test", 5, strangers)}, empty(strangers, 6), "bad_proof", 0},
		{"all retired keys sign another last block", one, nil, empty(founders, 10), "bad_proof", 0},
		{"all retired keys pass off their time as the present", one, nil, empty(founders, 9), "catching_up", 0},
	}
}

// The TypeScript client is held to the same cases.
func TestTheClientFollowsGenuineHandoversAlone(t *testing.T) {
	g, cases := handoverCases()
	checkPublished(t, "../docs/protocol-handovers.json", map[string]any{"genesis": string(must(g.Marshal())), "cases": cases})
	for _, test := range cases {
		node := &validator{chain: &chain{}}
		for height := range uint64(30) {
			b := &committed{proof: &pb.BlockProof{SignedHeader: test.SignedHeader}}
			if h, ok := test.Served[height+1]; ok {
				b.handover = &h
			}
			node.chain.blocks = append(node.chain.blocks, b)
		}
		verifier, learned := NewVerifier(g), 0
		if err := verifier.Resume(test.Saved, func(all []handover.Handover) { learned = len(all) }); err != nil {
			t.Fatal(err)
		}
		c := must(New(Config{Genesis: g, Endpoints: []string{node.start(t).server.URL}, Verifier: verifier, Patience: patient}))
		_, err := c.Head(deadline(t))
		c.Close()
		verdict := fmt.Sprint(refusal.CodeOf(err))
		if err == nil {
			verdict = "ok"
		} else if errors.Is(err, ErrBadProof) {
			verdict = "bad_proof"
		}
		if verdict != test.Verdict || learned != test.Learned {
			t.Errorf("%s: saved %d handovers, and got %v", test.Name, learned, err)
		}
	}
}

func TestAStreamGoesOnThroughAHandover(t *testing.T) {
	chain := ordinaryChain()
	chain.handOver("heir")
	chain.commit(contents{fills: []block.Fill{trade(low, trader, 3)}})
	for fills, err := range connectTo(t, patient, &validator{chain: chain}).Fills(deadline(t), Subscription{From: Cursor{Height: 1}}) {
		if err != nil {
			t.Fatal(err)
		}
		if fills.Height == 3 && len(fills.Fills) == 1 {
			return
		}
	}
	t.Error("the heirs' fill never came")
}

func TestAReceiptCarriesItsHandovers(t *testing.T) {
	chain := ordinaryChain()
	c := connectTo(t, patient, &validator{chain: chain})
	var files [][]byte
	for number := range uint64(3) {
		chain.commit(contents{withdrawals: []block.Withdrawal{{Number: number + 1, Account: trader, ID: 9}}})
		receipt, _, err := c.WithdrawalReceipt(deadline(t), trader, 9)
		if err != nil || len(receipt.Handovers) != int(number) {
			t.Fatalf("after %d handovers, got %+v and %v", number, receipt, err)
		}
		files = append(files, must(json.Marshal(receipt)))
		chain.handOver(fmt.Sprint("heir ", number))
	}
	for i, file := range files {
		var read WithdrawalReceipt
		if err := json.Unmarshal(file, &read); err != nil {
			t.Fatal(err)
		}
		if w, err := NewVerifier(chain.genesis).Withdrawal(&read); err != nil || w.Number != uint64(i+1) {
			t.Errorf("receipt %d, with only the genesis: %+v, %v", i+1, w, err)
		}
		if w, err := c.VerifyReceipt(deadline(t), &read); err != nil || w.Number != uint64(i+1) {
			t.Errorf("receipt %d, with later handovers: %+v, %v", i+1, w, err)
		}
	}
}
