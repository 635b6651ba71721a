package client

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"iter"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"testing"

	"connectrpc.com/connect"

	"github.com/halyard-exchange/halyard/protocol/genesis"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/halyardv1/halyardv1connect"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// verdictsFile holds true and forged answers of validators, and what every client must make of each.
const verdictsFile = "../docs/protocol-verdicts.json"

var rewrite = flag.Bool("rewrite", false, "write "+verdictsFile+" afresh")

type verdicts struct {
	About    string             `json:"about"`
	Networks map[string]network `json:"networks"`
	Cases    []trial            `json:"cases"`
}

type network struct {
	Genesis string `json:"genesis"`
	Hash    string `json:"hash"`
}

// trial is one stream, served to a new client.
type trial struct {
	Name     string         `json:"name"`
	Network  string         `json:"network"`
	Stream   string         `json:"stream"` // "fills" or "outcomes"
	Accounts []unit.Address `json:"accounts,omitempty"`
	Complete bool           `json:"complete,omitempty"`
	From     unit.Height    `json:"from"`
	Seen     *pb.BlockProof `json:"seen,omitempty"` // a good block that the client has checked before
	Pages    []servedPage   `json:"pages"`

	Blocks  [][]uint32 `json:"blocks"`  // that the client must give: the sequences of each one's items
	Verdict string     `json:"verdict"` // how it must stop: "end", "bad_proof" or "fork"
}

type servedPage struct {
	Proof  *pb.BlockProof `json:"proof,omitempty"`
	Leaves []*pb.Leaf     `json:"leaves,omitempty"`
	Next   uint64         `json:"next"` // the height of its cursor
}

func TestTheClientReachesEveryPublishedVerdict(t *testing.T) {
	fresh := makeVerdicts()
	if *rewrite {
		if err := os.WriteFile(verdictsFile, append(must(json.MarshalIndent(fresh, "", " ")), '\n'), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	var published verdicts
	if err := json.Unmarshal(must(os.ReadFile(verdictsFile)), &published); err != nil {
		t.Fatal(err)
	}
	if !slices.EqualFunc(published.Cases, fresh.Cases, func(a, b trial) bool { return a.Name == b.Name && a.Verdict == b.Verdict }) {
		t.Errorf("%s lacks some of the cases here: run this test with -rewrite", verdictsFile)
	}
	for _, c := range published.Cases {
		n := published.Networks[c.Network]
		g, err := genesis.Parse([]byte(n.Genesis))
		if err != nil || g.Hash().String() != n.Hash {
			t.Fatalf("the genesis of %s is invalid, or has another hash: %v", c.Network, err)
		}
		if blocks, verdict := c.run(t, g); verdict != c.Verdict || !slices.EqualFunc(blocks, c.Blocks, slices.Equal) {
			t.Errorf("%s: got %v and %s, want %v and %s", c.Name, blocks, verdict, c.Blocks, c.Verdict)
		}
	}
}

func (c *trial) run(t *testing.T, g *genesis.Genesis) (blocks [][]uint32, verdict string) {
	_, handler := halyardv1connect.NewExchangeHandler(replayer{pages: c.Pages})
	server := httptest.NewUnstartedServer(handler)
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	defer server.Close()
	verifier := NewVerifier(g)
	if c.Seen != nil {
		must(verifier.Block(c.Seen))
	}
	conn := must(NewConn(server.URL, verifier))
	defer conn.Close()
	sub := Subscription{From: Cursor{Height: c.From}, Accounts: c.Accounts, Complete: c.Complete}
	if c.Stream == "fills" {
		return judge(conn.Fills(deadline(t), sub), func(b *Fills) (sequences []uint32) {
			for _, fill := range b.Fills {
				sequences = append(sequences, fill.Sequence)
			}
			return sequences
		})
	}
	return judge(conn.Outcomes(deadline(t), sub), func(b *Outcomes) (sequences []uint32) {
		for _, outcome := range b.Outcomes {
			sequences = append(sequences, outcome.Sequence)
		}
		return sequences
	})
}

func judge[B any](stream iter.Seq2[B, error], sequences func(B) []uint32) (blocks [][]uint32, verdict string) {
	for b, err := range stream {
		switch {
		case err == nil:
			blocks = append(blocks, sequences(b))
		case errors.Is(err, errStreamEnded):
			verdict = "end"
		case errors.Is(err, ErrBadProof):
			verdict = "bad_proof"
		case errors.Is(err, ErrFork):
			verdict = "fork"
		default:
			verdict = err.Error()
		}
	}
	return blocks, verdict
}

// replayer serves the same pages, whatever is asked.
type replayer struct {
	halyardv1connect.UnimplementedExchangeHandler
	pages []servedPage
}

func (r replayer) StreamFills(_ context.Context, _ *connect.Request[pb.FillsRequest], stream *connect.ServerStream[pb.FillsPage]) (err error) {
	for _, p := range r.pages {
		err = errors.Join(err, stream.Send(&pb.FillsPage{Block: &pb.Block{Proof: p.Proof}, Leaves: p.Leaves, Next: &pb.Cursor{Height: p.Next}}))
	}
	return err
}

func (r replayer) StreamOutcomes(_ context.Context, _ *connect.Request[pb.OutcomesRequest], stream *connect.ServerStream[pb.OutcomesPage]) (err error) {
	for _, p := range r.pages {
		err = errors.Join(err, stream.Send(&pb.OutcomesPage{Block: &pb.Block{Proof: p.Proof}, Leaves: p.Leaves, Next: &pb.Cursor{Height: p.Next}}))
	}
	return err
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
