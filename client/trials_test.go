package client

import (
	"crypto/ed25519"
	"crypto/sha512"
	"encoding/hex"
	"fmt"
	"math/big"
	"slices"
	"strings"

	cmt "github.com/cometbft/cometbft/types"

	"github.com/halyard-exchange/halyard/protocol/block"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// makeVerdicts makes the cases of verdictsFile. Each verdict is stated here, and never taken from a client.
func makeVerdicts() *verdicts {
	v := &verdicts{Networks: map[string]network{}, About: "Streams as validators might serve them, true and forged. Bytes are in base64, and " +
		"zero values are left out. A new client of `network` checks `seen`, if it is there, and then subscribes to `stream` at the height `from`. " +
		"Given `pages`, it must yield `blocks` (the sequences of each one's fills or outcomes), and then stop with `verdict`."}
	four := v.network("four", ordinaryChain())
	four.addCommits()
	four.addSignatures()
	four.addFills()
	four.addOutcomes()
	v.network("weighted", newChain("test", "validator", 1, 1, 1, 2, 4)).addQuorums(map[string]bool{"1": true, "3 4": true, "2 3 4": false, "1 4": false, "0": false})
	sixty := v.network("sixty", newChain("test", "validator", slices.Repeat([]int64{1}, 60)...))
	for votes, good := range map[int]bool{41: true, 40: false} {
		sixty.addBlock(fmt.Sprintf("%d votes of 60", votes), good, func(b *committed) {
			copy(b.signed.Commit.Signatures, slices.Repeat([]cmt.CommitSig{cmt.NewCommitSigAbsent()}, 60-votes))
		})
	}
	slices.SortFunc(v.Cases, func(a, b trial) int { return strings.Compare(a.Name, b.Name) })
	return v
}

// trials adds cases on one network. All start at block 5.
type trials struct {
	*chain
	file *verdicts
	name string
}

func (v *verdicts) network(name string, c *chain) trials {
	v.Networks[name] = network{string(must(c.genesis.Marshal())), c.genesis.Hash().String()}
	return trials{c, v, name}
}

func (n trials) add(c trial) {
	c.Network, c.From = n.name, 5
	n.file.Cases = append(n.file.Cases, c)
}

func wholePage(b *committed, leaves ...*pb.Leaf) servedPage {
	return servedPage{b.proof, leaves, uint64(b.signed.Height) + 1}
}

var oneFill = contents{fills: []block.Fill{trade(low, trader, 1)}}

// addBlock adds a case that stands or falls by its block's proof alone.
func (n trials) addBlock(name string, good bool, change func(*committed)) {
	b := n.build(5, oneFill)
	change(b)
	b.proof.SignedHeader = encode(b.signed)
	c := trial{Name: "a block: " + name, Stream: "fills", Accounts: []unit.Address{high}, Pages: []servedPage{wholePage(b)}, Blocks: [][]uint32{}, Verdict: "bad_proof"}
	if good {
		c.Blocks, c.Verdict = [][]uint32{{}}, "end"
	}
	n.add(c)
}

func (n trials) addQuorums(absences map[string]bool) {
	for absent, good := range absences {
		n.addBlock("of the powers 4 2 1 1 1, without the votes "+absent, good, func(b *committed) {
			for _, digit := range strings.Fields(absent) {
				b.signed.Commit.Signatures[digit[0]-'0'] = cmt.NewCommitSigAbsent()
			}
		})
	}
}

func (n trials) addCommits() {
	for name, forge := range forgeries(n.chain, oneFill) {
		n.addBlock(name, false, forge)
	}
	n.addBlock("true", true, func(*committed) {})
	n.addBlock("empty", true, func(b *committed) { *b = *n.build(5, contents{empty: true}) })
	n.addBlock("committed in round 3", true, func(b *committed) {
		b.signed.Commit.Round = 3
		for i := range b.signed.Commit.Signatures {
			vote := &b.signed.Commit.Signatures[i]
			vote.Signature = ed25519.Sign(n.keys[string(vote.ValidatorAddress)], b.signed.Commit.VoteSignBytes("test", int32(i)))
		}
	})
	n.addBlock("of the next height", false, func(b *committed) { *b = *n.build(6, oneFill) })
	n.addBlock("with a commit of another height", false, func(b *committed) { b.signed.Commit.Height++ })
	n.addBlock("whose votes name other validators", false, func(b *committed) {
		b.signed.Commit.Signatures[0].ValidatorAddress = b.signed.Commit.Signatures[3].ValidatorAddress
	})
	for name, spoil := range map[string]func(*cmt.CommitSig){
		"an unknown flag":            func(v *cmt.CommitSig) { v.BlockIDFlag = 4 },
		"no signature":               func(v *cmt.CommitSig) { v.Signature = nil },
		"a short address":            func(v *cmt.CommitSig) { v.ValidatorAddress = v.ValidatorAddress[1:] },
		"a time, though absent":      func(v *cmt.CommitSig) { *v = cmt.CommitSig{BlockIDFlag: cmt.BlockIDFlagAbsent, Timestamp: v.Timestamp} },
		"a signature, though absent": func(v *cmt.CommitSig) { *v = cmt.CommitSig{BlockIDFlag: cmt.BlockIDFlagAbsent, Signature: v.Signature} },
	} {
		n.addBlock("whose spare vote has "+name, false, func(b *committed) { spoil(&b.signed.Commit.Signatures[3]) })
	}
	n.addBlock("whose spare vote has a bad signature", true, func(b *committed) { b.signed.Commit.Signatures[3].Signature[0]++ })
	n.addBlock("whose signed header holds another height's header", false, func(b *committed) {
		*b = *n.build(6, oneFill)
		b.signed.Height = 5
		b.signed.Commit = n.sign(b.signed.Header, "test")
	})

	seen, rival := n.build(5, contents{}).proof, n.build(5, contents{reset: true})
	n.add(trial{Name: "a block: committed, as was another at its height", Stream: "fills", Seen: seen, Pages: []servedPage{wholePage(rival)}, Verdict: "fork"})
	rival = n.build(5, contents{reset: true})
	rival.signed.Commit.Signatures[0], rival.signed.Commit.Signatures[1] = cmt.NewCommitSigAbsent(), cmt.NewCommitSigAbsent()
	rival.proof.SignedHeader = encode(rival.signed)
	n.add(trial{Name: "a block: not committed, though another at its height was", Stream: "fills", Seen: seen, Pages: []servedPage{wholePage(rival)}, Verdict: "bad_proof"})
	n.add(trial{Name: "a block: with no proof", Stream: "fills", Pages: []servedPage{{Next: 6}}, Verdict: "bad_proof"})
}

// addSignatures adds votes on which ZIP-215 and stricter rules differ. Each is needed for the quorum.
func (n trials) addSignatures() {
	add := func(name string, good bool, resign func(key ed25519.PrivateKey, message []byte) []byte) {
		n.addBlock("with a vote whose "+name, good, func(b *committed) {
			votes := b.signed.Commit.Signatures
			votes[0].Signature = resign(n.keys[string(votes[0].ValidatorAddress)], b.signed.Commit.VoteSignBytes("test", 0))
			votes[3] = cmt.NewCommitSigAbsent()
		})
	}
	for name, r := range map[string]string{
		"R is of order 8":            "c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a",
		"R has an unreduced y":       "eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
		"R has a negative zero x":    "0100000000000000000000000000000000000000000000000000000000000080",
		"R is no point of the curve": "0200000000000000000000000000000000000000000000000000000000000000",
	} {
		add(name, !strings.Contains(name, "no point"), func(key ed25519.PrivateKey, message []byte) []byte {
			return signWithSmallR(key, must(hex.DecodeString(r)), message)
		})
	}
	add("S is unreduced", false, func(key ed25519.PrivateKey, message []byte) []byte {
		signature := ed25519.Sign(key, message)
		return append(signature[:32], scalarBytes(new(big.Int).Add(scalarOf(signature[32:]), groupOrder))...)
	})
	add("message is another", false, func(key ed25519.PrivateKey, message []byte) []byte { return ed25519.Sign(key, message[1:]) })
	add("signature is short", false, func(key ed25519.PrivateKey, message []byte) []byte { return ed25519.Sign(key, message)[:63] })
}

var groupOrder, _ = new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)

// signWithSmallR signs with a secret nonce of 0, so that S = H(R, A, M) × a holds for any R of small order.
func signWithSmallR(key ed25519.PrivateKey, r, message []byte) []byte {
	secret, challenge := sha512.Sum512(key.Seed()), sha512.Sum512(slices.Concat(r, key[32:], message))
	secret[0], secret[31] = secret[0]&248, secret[31]&127|64
	s := new(big.Int).Mul(scalarOf(challenge[:]), scalarOf(secret[:32]))
	return append(r, scalarBytes(s.Mod(s, groupOrder))...)
}

func scalarOf(littleEndian []byte) *big.Int {
	b := slices.Clone(littleEndian)
	slices.Reverse(b)
	return new(big.Int).SetBytes(b)
}

func scalarBytes(s *big.Int) []byte {
	b := s.FillBytes(make([]byte, 32))
	slices.Reverse(b)
	return b
}

func (n trials) addFills() {
	fills := []block.Fill{trade(low, trader, 1), trade(low, high, 2), trade(trader, high, 3)}
	b, next := n.build(5, contents{fills: fills}), n.build(6, contents{})
	leaf := func(i int) *pb.Leaf { return leafOf(fills, i) }
	all, mine := []*pb.Leaf{leaf(0), leaf(1), leaf(2)}, []unit.Address{trader}
	add := func(name string, c trial, pages ...servedPage) {
		c.Name, c.Stream, c.Pages = "fills: "+name, "fills", pages
		n.add(c)
	}
	add("all, over two pages and two blocks", trial{Blocks: [][]uint32{{0, 1, 2}, {}}, Verdict: "end"},
		servedPage{b.proof, all[:1], 5}, servedPage{nil, all[1:], 6}, wholePage(next))
	add("one account's, out of all", trial{Accounts: mine, Complete: true, Blocks: [][]uint32{{0, 2}}, Verdict: "end"}, wholePage(b, all...))
	add("one account's, with no proof that they are all", trial{Accounts: mine, Blocks: [][]uint32{{2}}, Verdict: "end"}, wholePage(b, leaf(2)))
	add("cut off within a block", trial{Verdict: "end"}, servedPage{b.proof, all[:1], 5})
	add("one left out of all", trial{Verdict: "bad_proof"}, wholePage(b, all[:2]...))
	add("one left out of an account's complete stream", trial{Accounts: mine, Complete: true, Verdict: "bad_proof"}, wholePage(b, leaf(0), leaf(2)))
	add("a block twice", trial{Blocks: [][]uint32{{0, 1, 2}}, Verdict: "bad_proof"}, wholePage(b, all...), wholePage(b, all...))
	add("a block skipped", trial{Blocks: [][]uint32{{0, 1, 2}}, Verdict: "bad_proof"}, wholePage(b, all...), wholePage(n.build(7, contents{})))
	add("one in an empty block", trial{Accounts: mine, Verdict: "bad_proof"}, wholePage(n.build(5, contents{empty: true}), leaf(0)))

	larger := trade(low, trader, 1000)
	for name, leaves := range map[string][]*pb.Leaf{
		"one twice":                      {leaf(0), leaf(0)},
		"out of order":                   {leaf(2), leaf(0)},
		"one made larger":                {{Item: larger.Append(nil), Path: leaf(0).Path}},
		"one at another index":           {{Index: 1, Item: leaf(0).Item, Path: leaf(0).Path}},
		"one beyond the count":           {{Index: 3, Item: leaf(2).Item, Path: leaf(2).Path}},
		"one with a short path":          {{Item: leaf(0).Item, Path: leaf(0).Path[:32]}},
		"one with a byte after its path": {{Item: leaf(0).Item, Path: append(leaf(0).Path, 0)}},
		"one of another block":           {leafOf([]block.Fill{larger}, 0)},
	} {
		add(name, trial{Accounts: mine, Verdict: "bad_proof"}, wholePage(b, leaves...))
	}
}

func (n trials) addOutcomes() {
	var statements []block.Statement
	for _, account := range []unit.Address{lowest, low, trader, high} {
		statements = append(statements, block.Statement{Account: account, Outcomes: []block.Outcome{{ID: 1}, {ID: 1, Status: block.Filled, Filled: 2, ClientID: unit.ClientID{7}}}})
	}
	b := n.build(5, contents{statements: statements})
	add := func(name string, account unit.Address, sequences []uint32, shown ...int) {
		c := trial{Name: "outcomes: " + name, Stream: "outcomes", Accounts: []unit.Address{account}, Complete: true, Pages: []servedPage{wholePage(b)}, Verdict: "bad_proof"}
		for _, i := range shown {
			c.Pages[0].Leaves = append(c.Pages[0].Leaves, leafOf(statements, i))
		}
		if sequences != nil {
			c.Blocks, c.Verdict = [][]uint32{sequences}, "end"
		}
		n.add(c)
	}
	none, between := []uint32{}, unit.Address{0, 3}
	add("an account's statement", trader, []uint32{4, 5}, 2)
	add("none, shown by both neighbours", between, none, 1, 2)
	add("none, shown by the first", unit.Address{0, 0, 1}, none, 0)
	add("none, shown by the last", highest, none, 3)
	add("hidden between its neighbours", trader, nil, 1, 3)
	add("hidden, with nothing shown", trader, nil)
	add("hidden before the first shown", lowest, nil, 1)
	add("hidden after the last shown", high, nil, 2)
	add("none, but one neighbour is not shown", between, nil, 1)
	add("a statement twice", trader, nil, 2, 2)
}
