package client

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	cmt "github.com/cometbft/cometbft/types"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/handover"
	"github.com/halyard-exchange/halyard/protocol/handover/handovertest"
	"github.com/halyard-exchange/halyard/protocol/merkle"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// An ancestry answers GetAncestry. Nil stands for a failure.
type ancestry func(from, to unit.Height) [][]byte

// GetAncestry gives one header at a time, unless the validator has an ancestry of its own.
func (v *validator) GetAncestry(ctx context.Context, r *connect.Request[pb.GetAncestryRequest]) (*connect.Response[pb.GetAncestryResponse], error) {
	if v.beforeAncestry != nil {
		if err := v.beforeAncestry(); err != nil {
			return nil, err
		}
	}
	if v.ancestry == nil {
		b, err := v.chain.await(ctx, r.Msg.FromHeight)
		if err != nil {
			return nil, err
		}
		return connect.NewResponse(&pb.GetAncestryResponse{Headers: [][]byte{b.proof.SignedHeader}}), nil
	}
	headers := v.ancestry(unit.Height(r.Msg.FromHeight), unit.Height(r.Msg.Height))
	if headers == nil {
		return nil, errors.New("no such header")
	}
	return connect.NewResponse(&pb.GetAncestryResponse{Headers: headers}), nil
}

// councilChain has four founders, and no block yet.
func councilChain(upgrade unit.Height) (*genesis.Genesis, *handovertest.Chain) {
	g, _ := handoverCases()
	return g, &handovertest.Chain{ID: g.ChainID, Upgrade: upgrade, Sitting: handovertest.Of(0, 1, 2, 3)}
}

func withdrawAt(g *genesis.Genesis, c *handovertest.Chain, height unit.Height, amount unit.Micros) *WithdrawalReceipt {
	return withdrawFrom(unit.Hash{}, g, c, height, amount)
}

func withdrawFrom(ledger unit.Hash, g *genesis.Genesis, c *handovertest.Chain, height unit.Height, amount unit.Micros) *WithdrawalReceipt {
	c.GrowTo(height - 1)
	withdrawals := []block.Withdrawal{{Number: 1, Account: trader, Amount: amount, Destination: "bank"}}
	made := block.Block{Header: block.Header{
		Height: height, Time: unit.TimeOf(g.Time), Body: unit.Sum(new(block.Body).Append(nil)), Withdrawals: block.ListOf(merkle.Of(withdrawals)),
		Ledger: ledger,
	}}
	txs := cmt.ToTxs(made.Txs())
	return &WithdrawalReceipt{
		SignedHeader: c.Commit(txs), Header: txs[0], CertificateHash: txs[2].Hash(), Item: withdrawals[0].Append(nil), Handovers: c.Handovers,
	}
}

// clientWith has saved some handovers, and knows one node.
func clientWith(t *testing.T, g *genesis.Genesis, saved []handover.Handover, patience time.Duration, node *validator) *Client {
	verifier := NewVerifier(g)
	if err := verifier.Learn(saved...); err != nil {
		t.Fatal(err)
	}
	c := must(New(Config{Genesis: g, Endpoints: []string{node.start(t).server.URL}, Verifier: verifier, Patience: patience}))
	t.Cleanup(c.Close)
	return c
}

func verdictOn(err error) string {
	switch {
	case err == nil:
		return "ok"
	case errors.Is(err, ErrBadProof):
		return "bad_proof"
	case errors.Is(err, ErrOutlived):
		return "outlived"
	}
	return err.Error()
}

// An ancestryCase is what a client that has seen the founders retire must make of a receipt.
type ancestryCase struct {
	Name    string                   `json:"name"`
	Receipt string                   `json:"receipt"`
	Served  map[unit.Height][][]byte `json:"served"` // by from_height
	Verdict string                   `json:"verdict"`
}

// The TypeScript client is held to the same cases.
func TestAnOutlivedReceiptIsBelievedOnlyByItsDescendants(t *testing.T) {
	g, real := councilChain(959)
	heirs, receipts := handovertest.Of(3, 4, 5, 6), map[string]*WithdrawalReceipt{}
	real.GrowTo(950)
	receipts["forged, of protocol 1"] = withdrawAt(g, real.Fork(), 957, 1e12)
	receipts["true, of protocol 1"] = withdrawAt(g, real, 957, 1)
	forged := real.Fork()
	receipts["forged"] = withdrawAt(g, forged, 990, 1e12)
	receipts["true"] = withdrawAt(g, real, 990, 1)
	for _, c := range []*handovertest.Chain{real, forged} {
		c.GrowTo(999)
	}
	undying := forged.Fork()
	real.HandOver(heirs)
	forged.HandOver(heirs)
	stopped := forged.Fork()
	receipts["forged, after their time"] = withdrawAt(g, undying.Fork(), 1001, 1e12)
	withHandover := *receipts["forged"]
	withHandover.Handovers = forged.Handovers
	receipts["forged, with another handover to the same heirs"] = &withHandover
	receipts["of the sitting validators"] = withdrawAt(g, real, 1010, 1)
	for _, c := range []*handovertest.Chain{real, forged, undying} {
		c.GrowTo(1030)
	}

	// below answers truly down to a height, and then as another does.
	below := func(height unit.Height, other ancestry) ancestry {
		return func(from, to unit.Height) [][]byte {
			if from == 0 || from > height {
				return real.Ancestry(from, height)
			}
			return other(from, to)
		}
	}
	silent := func(_, _ unit.Height) [][]byte { return nil }
	var cases []ancestryCase
	for _, test := range []struct {
		name, receipt string
		node          ancestry
		verdict       string
	}{
		{"an honest node", "true", real.Ancestry, "ok"},
		{"an honest node", "true, of protocol 1", real.Ancestry, "ok"},
		{"an honest node", "forged", real.Ancestry, "bad_proof"},
		{"an honest node", "forged, of protocol 1", real.Ancestry, "bad_proof"},
		{"a node that stops early", "true", below(992, real.Ancestry), "ok"},
		{"no node", "of the sitting validators", silent, "ok"},
		{"no node", "true", silent, "outlived"},
		{"no node", "forged", silent, "outlived"},
		{"no node", "forged, with another handover to the same heirs", silent, "outlived"},
		{"an honest node", "forged, with another handover to the same heirs", real.Ancestry, "bad_proof"},
		{"an honest node", "forged, after their time", real.Ancestry, "bad_proof"},
		{"no node", "forged, after their time", silent, "bad_proof"},
		{"a node that lacks a header", "true", below(992, silent), "outlived"},
		{"a node whose newest block is a forged handover", "forged", stopped.Ancestry, "bad_proof"},
		{"a node whose newest block is the receipt's", "forged", func(_, to unit.Height) [][]byte { return [][]byte{forged.Signed(to)} }, "outlived"},
		{"a node whose newest block is the retired keys'", "forged", func(_, _ unit.Height) [][]byte { return [][]byte{forged.Signed(991)} }, "outlived"},
		{"a node at which the retired keys go on signing", "forged", undying.Ancestry, "bad_proof"},
		{"a node whose newest block has no commit", "forged", func(_, to unit.Height) [][]byte { return forged.Ancestry(1030, to) }, "bad_proof"},
		{"a node that joins forged headers to true ones", "forged", below(992, forged.Ancestry), "bad_proof"},
		{"a node that repeats itself", "true", below(992, func(_, _ unit.Height) [][]byte { return real.Ancestry(1024, 992) }), "bad_proof"},
	} {
		served := map[unit.Height][][]byte{}
		c := clientWith(t, g, real.Handovers, patient, &validator{chain: &chain{}, ancestry: func(from, to unit.Height) [][]byte {
			served[from] = test.node(from, to)
			return served[from]
		}})
		w, err := c.VerifyReceipt(deadline(t), receipts[test.receipt])
		if verdictOn(err) != test.verdict || err == nil && w.Amount != 1 {
			t.Errorf("a receipt that is %s, with %s: %+v, %v", test.receipt, test.name, w, err)
		}
		cases = append(cases, ancestryCase{test.name, test.receipt, served, test.verdict})
	}

	vectors := map[string]any{"genesis": string(must(g.Marshal())), "saved": real.Handovers, "receipts": receipts, "cases": cases}
	checkPublished(t, "../docs/protocol-ancestry.json", vectors)
}

// checkPublished compares vectors with their file, or rewrites that.
func checkPublished(t *testing.T, path string, vectors any) {
	t.Helper()
	published := append(must(json.MarshalIndent(vectors, "", " ")), '\n')
	if *rewrite {
		if err := os.WriteFile(path, published, 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if !bytes.Equal(must(os.ReadFile(path)), published) {
		t.Errorf("%s is out of date: run this test with -rewrite", path)
	}
}

// The retired keys hand over to the true heirs, so that the client follows the true chain and suspects nothing.
func TestAForgedHandoverVouchesForNoBlock(t *testing.T) {
	g, real := councilChain(1)
	forged := real.Fork()
	receipt := withdrawAt(g, forged, 5, 1e12)
	for _, c := range []*handovertest.Chain{real, forged} {
		c.GrowTo(5)
		c.HandOver(handovertest.Of(4, 5, 6, 7))
	}
	real.GrowTo(40)
	c := clientWith(t, g, forged.Handovers, patient, &validator{ancestry: real.Ancestry})
	if w, err := c.VerifyReceipt(deadline(t), receipt); !errors.Is(err, ErrBadProof) {
		t.Errorf("it proved %+v, with the error %v", w, err)
	}
	if _, err := c.config.Verifier.Block(&pb.BlockProof{SignedHeader: forged.Signed(6)}); !errors.Is(err, ErrBadProof) {
		t.Errorf("the handover's own block: %v", err)
	}
}

func TestWhatWasBelievedIsDoubtedOnceItsSignersRetire(t *testing.T) {
	g, real := councilChain(1)
	forged := real.Fork()
	receipt := withdrawAt(g, forged, 5, 1e12)
	for _, c := range []*handovertest.Chain{real, forged} {
		c.GrowTo(5)
		c.HandOver(handovertest.Of(4, 5, 6, 7))
		c.GrowTo(10)
	}
	real.HandOver(handovertest.Of(8, 9, 10, 11))
	c := clientWith(t, g, forged.Handovers, patient, &validator{ancestry: forged.Ancestry})
	must(c.VerifyReceipt(deadline(t), receipt)) // Both sets have retired, and it knows only of the first.
	if err := c.config.Verifier.Learn(real.Handovers[1]); err != nil {
		t.Fatal(err)
	}
	if w, err := c.VerifyReceipt(deadline(t), receipt); !errors.Is(err, ErrOutlived) {
		t.Errorf("it proved %+v, with the error %v", w, err)
	}
}

func TestRetiredKeysCannotServeAnotherPast(t *testing.T) {
	real, forged := ordinaryChain(), ordinaryChain()
	real.genesis = forged.genesis // the later of the two times
	real.commit(contents{withdrawals: []block.Withdrawal{{Number: 1, Amount: 1}}})
	forged.commit(contents{withdrawals: []block.Withdrawal{{Number: 1, Amount: 1e12}}})
	real.handOver("heir")
	real.commit(contents{})
	honest := connectTo(t, patient, &validator{chain: real})
	must(honest.Head(deadline(t)))

	liar := (&validator{chain: forged}).start(t).server.URL
	c := must(New(Config{Genesis: real.genesis, Endpoints: []string{liar}, Verifier: honest.config.Verifier, Patience: patient}))
	defer c.Close()
	for _, want := range []error{ErrOutlived, ErrBadProof} { // before and after the true block is traced
		w, err := c.Withdrawal(deadline(t), 1)
		if !errors.Is(err, want) || errors.Is(err, ErrFork) || refusal.CodeOf(err) != refusal.None {
			t.Errorf("retired keys proved %+v, with the error %v", w, err)
		}
		if b, err := c.Block(deadline(t), 2); !errors.Is(err, want) {
			t.Errorf("retired keys proved %+v, with the error %v", b, err)
		}
		must(honest.Block(deadline(t), 2))
	}
}

func TestALongTraceOutlastsTheClientsPatience(t *testing.T) {
	g, real := councilChain(1000)
	receipt := withdrawAt(g, real, 5, 1)
	real.HandOver(handovertest.Of(4, 5, 6, 7))
	real.GrowTo(2 * handover.MaxAncestry)
	calls := 0
	node := &validator{ancestry: real.Ancestry, beforeAncestry: func() error {
		if calls++; calls == 3 { // after the newest header, and one page
			return context.DeadlineExceeded
		}
		return nil
	}}
	if _, err := clientWith(t, g, real.Handovers, patient, node).VerifyReceipt(deadline(t), receipt); err != nil || calls != 4 {
		t.Errorf("after %d calls: %v", calls, err)
	}
}

// One trace waits for a page, while another goes so far that the client forgets the hash with which that page begins.
func TestATraceThatIsOvertakenBlamesNoHonestNode(t *testing.T) {
	g, real := councilChain(20_000)
	old, recent := withdrawAt(g, real, 5, 1), withdrawAt(g, real, 9001, 1)
	real.HandOver(handovertest.Of(4, 5, 6, 7))
	real.GrowTo(9500)
	var c *Client
	var calls atomic.Int32
	c = clientWith(t, g, real.Handovers, patient, &validator{ancestry: real.Ancestry, beforeAncestry: func() (err error) {
		if calls.Add(1) == 3 { // after the newest header, and one page
			_, err = c.VerifyReceipt(deadline(t), old)
		}
		return err
	}})
	if _, err := c.VerifyReceipt(deadline(t), recent); err != nil {
		t.Error(err)
	}
}
