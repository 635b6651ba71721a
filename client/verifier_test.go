package client

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"flag"
	"iter"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	cmt "github.com/cometbft/cometbft/types"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/halyardv1/halyardv1connect"
	"github.com/halyard-exchange/halyard/protocol/merkle"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

func TestACommitNeedsOverTwoThirdsOfThePower(t *testing.T) {
	c := newChain("test", "validator", 1, 1, 1, 2, 4) // CometBFT sorts them as 4, 2, 1, 1, 1
	for _, test := range []struct {
		absent []int
		good   bool
	}{{nil, true}, {[]int{1}, true}, {[]int{3, 4}, true}, {[]int{2, 3, 4}, false}, {[]int{1, 4}, false}, {[]int{0}, false}} {
		b := c.build(1, contents{})
		for _, i := range test.absent {
			b.signed.Commit.Signatures[i] = cmt.NewCommitSigAbsent()
		}
		b.proof.SignedHeader = encode(b.signed)
		if _, err := NewVerifier(c.genesis).Block(b.proof); (err == nil) != test.good {
			t.Errorf("without validators %v: %v", test.absent, err)
		}
	}
}

// forgeries are ways to spoil an ordinary chain's block 5, which holds real.
func forgeries(c *chain, real contents) map[string]func(b *committed) {
	invented := contents{fills: []block.Fill{trade(low, trader, 1000)}}
	impostors := newChain("test", "impostor", 1, 1, 1, 1)
	return map[string]func(b *committed){
		"of another chain with the same validators": func(b *committed) { *b = *newChain("other", "validator", 1, 1, 1, 1).build(5, real) },
		"signed for another chain":                  func(b *committed) { b.signed.Commit = c.sign(b.signed.Header, "other") },
		"of other validators":                       func(b *committed) { *b = *impostors.build(5, real) },
		"signed by other validators":                func(b *committed) { b.signed.Commit = impostors.sign(b.signed.Header, "test") },
		"with another block's commit":               func(b *committed) { b.signed.Commit = c.build(5, invented).signed.Commit },
		"with no commit":                            func(b *committed) { b.signed.Commit = nil },
		"with the commit cut short":                 func(b *committed) { b.signed.Commit.Signatures = b.signed.Commit.Signatures[:3] },
		"with votes of another round":               func(b *committed) { b.signed.Commit.Round++ },
		"with one vote four times": func(b *committed) {
			b.signed.Commit.Signatures = slices.Repeat(b.signed.Commit.Signatures[:1], 4)
		},
		"with votes for nil": func(b *committed) {
			for i := range 2 {
				vote := &b.signed.Commit.Signatures[i]
				vote.BlockIDFlag = cmt.BlockIDFlagNil
				vote.Signature = ed25519.Sign(c.keys[string(vote.ValidatorAddress)], b.signed.Commit.VoteSignBytes("test", int32(i)))
			}
		},
		"with other fills in its header": func(b *committed) {
			header, _ := wire.Decode[block.Header](b.proof.Header)
			header.Fills = block.ListOf(merkle.Of(invented.fills))
			b.proof.Header = header.Append(nil)
		},
		"with another block's header": func(b *committed) { b.proof = c.build(6, real).proof },
		"passed off as empty":         func(b *committed) { b.proof.Header = nil },
		"empty, and given a header":   func(b *committed) { b.signed = c.build(5, contents{empty: true}).signed },
		"with no certificate":         func(b *committed) { b.proof.CertificateHash = nil },
	}
}

func TestForgedBlocksAreRefused(t *testing.T) {
	c, real := ordinaryChain(), contents{fills: []block.Fill{trade(low, trader, 1)}}
	for name, forge := range forgeries(c, real) {
		b := c.build(5, real)
		forge(b)
		b.proof.SignedHeader = encode(b.signed)
		if _, err := NewVerifier(c.genesis).Block(b.proof); !errors.Is(err, ErrBadProof) {
			t.Errorf("a block %s: %v", name, err)
		}
	}
	if _, err := NewVerifier(c.genesis).Block(nil); !errors.Is(err, ErrBadProof) {
		t.Errorf("no proof: %v", err)
	}
}

func TestARememberedCommitVouchesForThatBlockAlone(t *testing.T) {
	c := ordinaryChain()
	v, real, rival := NewVerifier(c.genesis), c.build(5, contents{}), c.build(5, contents{reset: true})
	unsigned := func(b *committed) *pb.BlockProof {
		commit := b.signed.Commit.Clone()
		commit.Signatures = []cmt.CommitSig{cmt.NewCommitSigAbsent()}
		return &pb.BlockProof{SignedHeader: encode(&cmt.SignedHeader{Header: b.signed.Header, Commit: commit}), Header: b.proof.Header, CertificateHash: b.proof.CertificateHash}
	}
	var readers sync.WaitGroup
	for range 8 {
		readers.Go(func() {
			if _, err := v.Block(real.proof); err != nil {
				t.Error(err)
			}
		})
	}
	readers.Wait()
	if _, err := v.Block(unsigned(real)); err != nil {
		t.Errorf("the commit was checked again: %v", err)
	}
	for name, proof := range map[string]*pb.BlockProof{
		"a rival":                unsigned(rival),
		"a rival's header":       {SignedHeader: real.proof.SignedHeader, Header: rival.proof.Header, CertificateHash: rival.proof.CertificateHash},
		"a block sharing a slot": unsigned(c.build(5+rememberedHeights, contents{})),
	} {
		if _, err := v.Block(proof); !errors.Is(err, ErrBadProof) {
			t.Errorf("%s: %v", name, err)
		}
	}
	if _, err := v.Block(rival.proof); !errors.Is(err, ErrFork) {
		t.Errorf("two committed blocks at one height: %v", err)
	}
}

func TestAWithdrawalReceiptConvincesACustodianOffline(t *testing.T) {
	chain := ordinaryChain()
	made := block.Withdrawal{Number: 7, Account: trader, ID: 9, Amount: 5 * unit.USD, Destination: "bank"}
	chain.commit(contents{withdrawals: []block.Withdrawal{made, {Number: 8}}})
	// The first validator's commit is useless to others, though the client knows the block.
	c := connectTo(t, patient, &validator{chain: chain, tamper: stripCommit(chain)}, &validator{chain: chain})
	if _, err := c.Head(deadline(t)); err != nil {
		t.Fatal(err)
	}
	receipt, _, err := c.WithdrawalReceipt(deadline(t), trader, 9)
	if err != nil {
		t.Fatal(err)
	}
	file, _ := json.Marshal(receipt)
	var read WithdrawalReceipt
	if err := json.Unmarshal(file, &read); err != nil {
		t.Fatal(err)
	}
	if w, err := NewVerifier(chain.genesis).Withdrawal(&read); err != nil || w.Withdrawal != made {
		t.Errorf("got %+v, %v", w, err)
	}
	foundedAgain := *chain.genesis
	foundedAgain.Time = time.Now().AddDate(100, 0, 0)
	if _, err := NewVerifier(&foundedAgain).Withdrawal(&read); !errors.Is(err, ErrBadProof) {
		t.Errorf("a receipt of an earlier network with the same validators: %v", err)
	}
	made.Amount *= 100
	read.Item = made.Append(nil)
	if _, err := NewVerifier(chain.genesis).Withdrawal(&read); !errors.Is(err, ErrBadProof) {
		t.Errorf("a raised amount: %v", err)
	}
	if _, _, err := c.WithdrawalReceipt(deadline(t), trader, 10); !errors.Is(err, ErrBadProof) {
		t.Errorf("another withdrawal's receipt: %v", err)
	}
}

// Whatever a validator sends, the Verifier proves the one real fill or nothing.
func FuzzVerifier(f *testing.F) {
	c, fills := ordinaryChain(), []block.Fill{trade(low, trader, 1), trade(low, trader, 2), trade(high, low, 3)}
	b, leaf := c.build(5, contents{fills: fills}), leafOf(fills, 1)
	f.Add(b.proof.SignedHeader, b.proof.Header, b.proof.CertificateHash, leaf.Index, leaf.Item, leaf.Path)
	f.Fuzz(func(t *testing.T, signed, header, certificate []byte, index uint32, item, path []byte) {
		b, err := NewVerifier(c.genesis).Block(&pb.BlockProof{SignedHeader: signed, Header: header, CertificateHash: certificate})
		if err != nil {
			return
		}
		if fill, err := b.Fill(&pb.Leaf{Index: index, Item: item, Path: path}); err == nil && (fill.Height != 5 || fill.Fill != fills[index]) {
			t.Fatalf("proved %+v", fill)
		}
	})
}

// BenchmarkVerifier is for 60 validators and a block of 2,400 fills.
func BenchmarkVerifier(b *testing.B) {
	c, fills := newChain("test", "validator", slices.Repeat([]int64{1}, 60)...), slices.Repeat([]block.Fill{trade(low, trader, 1)}, 2400)
	v, proof, leaf := NewVerifier(c.genesis), c.build(5, contents{fills: fills}).proof, leafOf(fills, 1000)
	verified, err := v.Block(proof)
	if err != nil {
		b.Fatal(err)
	}
	b.Logf("a block's proof has %d bytes, and a fill's %d", len(proof.SignedHeader)+len(proof.Header)+len(proof.CertificateHash), len(leaf.Item)+len(leaf.Path))
	b.Run("new block", func(b *testing.B) {
		for b.Loop() {
			v.recent[5].height = 0
			_, _ = v.Block(proof)
		}
	})
	b.Run("remembered block", func(b *testing.B) {
		for b.Loop() {
			_, _ = v.Block(proof)
		}
	})
	b.Run("fill", func(b *testing.B) {
		for b.Loop() {
			_, _ = verified.Fill(leaf)
		}
	})
}

// An empty signature is two bytes on the wire and eighty in memory, and a validator may send 64 MiB of them.
func TestAnOversizedHeaderIsRefusedBeforeItIsDecoded(t *testing.T) {
	const size = 2 << 20
	commit := bytes.Repeat([]byte{4<<3 | byte(protowire.BytesType), 0}, size/2)
	proof := &pb.BlockProof{SignedHeader: protowire.AppendBytes(protowire.AppendTag(nil, 2, protowire.BytesType), commit)}
	_, err := NewVerifier(newChain("test", "validator", 1, 1, 1, 1).genesis).Block(proof)
	if !errors.Is(err, ErrBadProof) || !strings.Contains(err.Error(), "too large") {
		t.Errorf("got %v", err)
	}
}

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
