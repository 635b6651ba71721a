package checker

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmt "github.com/cometbft/cometbft/types"
	"google.golang.org/protobuf/proto"

	"github.com/halyard-exchange/halyard/lab/record"
	"github.com/halyard-exchange/halyard/lab/workload"
	"github.com/halyard-exchange/halyard/lab/workload/decrees"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/merkle"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// A chain is every block for which the record holds a good commit.
type chain struct {
	*Verdict
	genesis  *genesis.Genesis
	liar     []bool
	workload *workload.Workload
	seatings map[string]*seating // by hash
	height   unit.Height         // the greatest in blocks

	// blocks has each height's, in the order found. The first is the one replayed.
	blocks map[unit.Height][]*committed
	votes  map[step][]vote
}

// A committed block is one that over two thirds signed.
type committed struct {
	height        unit.Height
	hash, parent  unit.Hash     // CometBFT's
	data          unit.Hash     // the root of its transactions
	seating, next *seating      // that its header names, for itself and the next block; nil if the run has no such set
	header        *block.Header // nil if it is empty
	source        string        // who first showed it
	seen          unit.Time     // when a client first held its proof, or 0
	offers        [listCount][]offer
	agreeing      int // how many honest validators served its true outcomes
}

// A step is one validator's one precommit.
type step struct {
	height    int64
	round     int32
	validator unit.Validator
}

// A vote is a precommit whose signature is good. With its step, it has all that was signed.
type vote struct {
	block     string // its ID; that of no block for a nil vote
	time      time.Time
	signature string
}

func newChain(run *record.Run, liar []bool, v *Verdict) *chain {
	c := &chain{
		Verdict: v, genesis: run.Genesis, workload: run.Workload, liar: liar,
		seatings: map[string]*seating{}, blocks: map[unit.Height][]*committed{}, votes: map[step][]vote{},
	}
	for _, terms := range decrees.Seatings(run.Workload, run.Genesis) {
		s := newSeating(terms)
		c.seatings[s.hash] = s
	}
	return c
}

// at is the block at a height, or nil.
func (c *chain) at(h unit.Height) *committed {
	if len(c.blocks[h]) == 0 {
		return nil
	}
	return c.blocks[h][0]
}

func (c *chain) last() unit.Height { return c.height }

// A claim is a proof of the block at a height, checked in all but its signatures.
type claim struct {
	height unit.Height
	block  *committed
	commit *cmt.Commit
	// The faults of CometBFT's part, and of the Halyard header's.
	malformed, wrongHeader error
}

var errStrangers = errors.New("its validators are no set that the workload seats")

// parse may be called from any goroutine.
func (c *chain) parse(h unit.Height, proof *halyardv1.BlockProof) claim {
	var message cmtproto.SignedHeader
	if err := message.Unmarshal(proof.GetSignedHeader()); err != nil {
		return claim{height: h, malformed: err}
	}
	signed, err := cmt.SignedHeaderFromProto(&message)
	if err == nil {
		err = signed.ValidateBasic(c.genesis.ChainID)
	}
	if err == nil && signed.Height != int64(h) {
		err = fmt.Errorf("it is of height %d", signed.Height)
	}
	if err != nil {
		return claim{height: h, malformed: err}
	}
	b := &committed{height: h, seating: c.seatings[string(signed.ValidatorsHash)], next: c.seatings[string(signed.NextValidatorsHash)]}
	if b.seating == nil {
		return claim{height: h, malformed: errStrangers}
	}
	copy(b.hash[:], signed.Commit.BlockID.Hash)
	copy(b.parent[:], signed.LastBlockID.Hash)
	copy(b.data[:], signed.DataHash)
	b.header, err = provedHeader(proof, b)
	return claim{height: h, block: b, commit: signed.Commit, wrongHeader: err}
}

// add verifies a claim, and returns its block.
func (c *chain) add(proof claim, source string) (*committed, error) {
	if proof.malformed != nil {
		return nil, proof.malformed
	}
	if power, total := c.count(proof.block.seating, proof.commit), proof.block.seating.terms.Validators.Power(); 3*power <= 2*total {
		return nil, fmt.Errorf("it has good signatures of power %d, out of %d", power, total)
	}
	if proof.wrongHeader != nil {
		return nil, proof.wrongHeader
	}
	return c.file(proof.block, source), nil
}

// addRun verifies the encoded proofs of consecutive blocks, and returns the first block.
// The last proof has a commit, and each of the others must be the parent of the next.
func (c *chain) addRun(first unit.Height, encoded [][]byte, source string) (b *committed, err error) {
	for i, bytes := range slices.Backward(encoded) {
		proof := new(halyardv1.BlockProof)
		if err := proto.Unmarshal(bytes, proof); err != nil {
			return nil, err
		}
		if b == nil {
			b, err = c.add(c.parse(first+unit.Height(i), proof), source)
		} else {
			b, err = c.addParent(b, proof, source)
		}
		if err != nil {
			return nil, err
		}
	}
	return b, nil
}

// addParent verifies a proof without a commit, by the hash that a committed block gives for its parent.
func (c *chain) addParent(child *committed, proof *halyardv1.BlockProof, source string) (*committed, error) {
	var message cmtproto.SignedHeader
	if err := message.Unmarshal(proof.GetSignedHeader()); err != nil {
		return nil, err
	}
	header, err := cmt.HeaderFromProto(message.Header)
	if err != nil {
		return nil, err
	}
	if !slices.Equal(header.Hash(), child.parent[:]) {
		return nil, fmt.Errorf("it is not the parent of block %d", child.height)
	}
	b := &committed{height: child.height - 1, hash: child.parent}
	if b.seating, b.next = c.seatings[string(header.ValidatorsHash)], c.seatings[string(header.NextValidatorsHash)]; b.seating == nil {
		return nil, errStrangers
	}
	copy(b.parent[:], header.LastBlockID.Hash)
	copy(b.data[:], header.DataHash)
	b.header, err = provedHeader(proof, b)
	if err != nil {
		return nil, err
	}
	return c.file(b, source), nil
}

// file keeps a block that has been verified, and returns the chain's own copy of it.
func (c *chain) file(b *committed, source string) *committed {
	h := b.height
	for _, known := range c.blocks[h] {
		if known.hash == b.hash {
			return known
		}
	}
	b.source, c.blocks[h], c.height = source, append(c.blocks[h], b), max(c.height, h)
	return b
}

// provedHeader is the proof's Halyard header, if it is the one in b.
func provedHeader(proof *halyardv1.BlockProof, b *committed) (header *block.Header, err error) {
	data := unit.Sum(nil)
	if len(proof.Header) > 0 {
		if header, err = wire.Decode[block.Header](proof.Header); err != nil {
			return nil, err
		}
		headerHash := unit.Sum(proof.Header)
		txs := [][]byte{headerHash[:], header.Body[:], proof.CertificateHash}
		data = merkle.Build(len(txs), func(i int) unit.Hash { return merkle.Leaf(txs[i]) }).Root()
	}
	if data != b.data || header != nil && header.Height != b.height {
		return nil, errors.New("its header is not the one that was signed")
	}
	return header, nil
}

// count is the power of the good signatures for a commit's block.
func (c *chain) count(by *seating, commit *cmt.Commit) (power int64) {
	if len(commit.Signatures) != by.set.Size() {
		return 0
	}
	block := map[cmt.BlockIDFlag]string{cmt.BlockIDFlagCommit: commit.BlockID.Key(), cmt.BlockIDFlagNil: cmt.BlockID{}.Key()}
	for i, s := range commit.Signatures {
		if s.BlockIDFlag != cmt.BlockIDFlagAbsent && c.hear(by, commit, i, block[s.BlockIDFlag]) && s.BlockIDFlag == cmt.BlockIDFlagCommit {
			power += by.set.Validators[i].VotingPower
		}
	}
	return power
}

// hear reports whether a commit's i-th signature is good, and holds it against that
// validator's other votes. Most signatures are in many commits, and are verified once.
func (c *chain) hear(by *seating, commit *cmt.Commit, i int, block string) bool {
	key, s, validator := by.set.Validators[i].PubKey, commit.Signatures[i], by.members[i]
	at, v := step{commit.Height, commit.Round, validator}, vote{block, s.Timestamp.UTC(), string(s.Signature)}
	earlier := c.votes[at]
	if slices.Contains(earlier, v) {
		return true
	}
	if !key.VerifySignature(commit.VoteSignBytes(c.genesis.ChainID, int32(i)), s.Signature) {
		return false
	}
	if !c.isLiar(int(validator)) {
		c.expect(NoDoubleSign, len(earlier) == 0 || earlier[0].block == v.block, unit.Height(at.height),
			"validator %d signed two different precommits in round %d", validator, at.round)
	}
	c.votes[at] = append(earlier, v)
	return true
}

// settle checks, once every proof is in, that the blocks form one chain.
func (c *chain) settle() {
	for _, h := range slices.Sorted(maps.Keys(c.blocks)) {
		b, parent := c.at(h), c.at(h-1)
		if c.fails(NoFork, len(c.blocks[h]) == 1) {
			other := c.blocks[h][1]
			c.broke(NoFork, h, "FORK: block %v (from %s) and block %v (from %s) both have a good commit",
				b.hash, b.source, other.hash, other.source)
		} else if parent != nil && b.parent != parent.hash {
			c.broke(NoFork, h, "FORK: the block follows %v, but %v was committed before it", b.parent, parent.hash)
		}
	}
}
