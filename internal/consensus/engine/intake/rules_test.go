package intake

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cometbft/cometbft/crypto/merkle"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
)

func expectRefusal(t *testing.T, err error, why string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), why) {
		t.Errorf("got %v, want a refusal with %q", err, why)
	}
}

func decodeAsCometBFT(encoded []byte) (*types.Block, error) {
	var message cmtproto.Block
	if err := message.Unmarshal(encoded); err != nil {
		return nil, err
	}
	return types.BlockFromProto(&message)
}

func TestHonestBlocksPass(t *testing.T) {
	c := newChain(4)
	blocks := []*types.Block{
		c.block(1, nil),
		c.block(2, make([]byte, 3*partBytes)),
		c.block(testHeight, nil, c.doubleVote(1, testHeight), c.doubleVote(2, testHeight-maxEvidenceAge)),
	}
	for _, block := range blocks {
		got, err := c.Check(block.Height, must(block.MakePartSet(types.BlockPartSizeBytes)))
		if err != nil || !got.HashesTo(block.Hash()) {
			t.Errorf("block %d: %v", block.Height, err)
		}
	}
}

// CometBFT decodes each of these to a block with the honest one's hash.
func TestOtherBytesForTheSameHeaderAreRefused(t *testing.T) {
	c := newChain(4)
	changed := func(change func(*cmtproto.Commit)) func([]byte) []byte {
		return func(encoded []byte) []byte {
			var block cmtproto.Block
			must(0, block.Unmarshal(encoded))
			change(block.LastCommit)
			return must(block.Marshal())
		}
	}
	padFirstTag := func(b []byte) []byte { return slices.Concat([]byte{b[0] | 0x80, 0}, b[1:]) }
	other := idOf("other")
	cases := map[string]struct {
		height int64
		alter  func(encoded []byte) []byte
		why    string
	}{
		"an unknown field":        {5, func(b []byte) []byte { return append(b, 15<<3, 1) }, "canonical"},
		"a field given twice":     {5, func(b []byte) []byte { return append(b, 3<<3|2, 0) }, "canonical"},
		"a padded tag":            {5, padFirstTag, "canonical"},
		"the commit's round":      {5, changed(func(c *cmtproto.Commit) { c.Round++ }), "wrong signature"},
		"the commit's height":     {5, changed(func(c *cmtproto.Commit) { c.Height++ }), "wrong height"},
		"the commit's block":      {5, changed(func(c *cmtproto.Commit) { c.BlockID = other.ToProto() }), "wrong block ID"},
		"the first block's round": {1, changed(func(c *cmtproto.Commit) { c.Round++ }), "must be empty"},
		"the first block's ID":    {1, changed(func(c *cmtproto.Commit) { c.BlockID = other.ToProto() }), "must be empty"},
	}
	for name, test := range cases {
		t.Run(name, func(t *testing.T) {
			block := c.block(test.height, []byte("tx"))
			altered := test.alter(encode(block))
			if !must(decodeAsCometBFT(altered)).HashesTo(block.Hash()) {
				t.Fatal("the header has changed, so this case shows nothing")
			}
			_, err := c.Check(test.height, split(altered))
			expectRefusal(t, err, test.why)
		})
	}
}

// The canonical bytes can be split in a second way if they fill their last part exactly.
func TestAnEmptyLastPartIsRefused(t *testing.T) {
	c := newChain(4)
	overhead := len(encode(c.block(5, make([]byte, partBytes/2)))) - partBytes/2
	pieces := [][]byte{encode(c.block(5, make([]byte, partBytes-overhead))), {}}
	root, proofs := merkle.ProofsFromByteSlices(pieces)
	parts := types.NewPartSetFromHeader(types.PartSetHeader{Total: 2, Hash: root})
	for i, piece := range pieces {
		part := &types.Part{Index: uint32(i), Bytes: piece, Proof: *proofs[i]}
		must(0, part.ValidateBasic())
		must(parts.AddPart(part))
	}
	_, err := c.Check(5, parts)
	expectRefusal(t, err, "split into 2 parts")
}

func TestInvalidBlocksAreRefused(t *testing.T) {
	c := newChain(4)
	postdated := c.doubleVote(1, testHeight)
	postdated.Timestamp = testTime.Add(time.Hour)
	framed := c.doubleVote(1, testHeight)
	framed.VoteB.Signature = framed.VoteA.Signature
	lastSignatureForged := c.block(testHeight, nil) // The first three are a quorum without it.
	signatures := slices.Clone(lastSignatureForged.LastCommit.Signatures)
	signatures[3].Signature = signatures[2].Signature
	lastSignatureForged.LastCommit = &types.Commit{
		Height: testHeight - 1, Round: 1, BlockID: idOf("parent"), Signatures: signatures,
	}
	lastSignatureForged.LastCommitHash = lastSignatureForged.LastCommit.Hash()
	crowded := types.MakeBlock(testHeight, make([]types.Tx, MaxTxs+1), &types.Commit{}, nil)
	emptySignatures := cmtproto.Block{LastCommit: &cmtproto.Commit{Signatures: make([]cmtproto.CommitSig, 10_000)}}
	with := func(evidence ...types.Evidence) []byte { return encode(c.block(testHeight, nil, evidence...)) }

	otherTxs := c.block(testHeight, []byte("named"))
	otherTxs.Txs[0] = []byte("carried")

	cases := map[string][]byte{
		"other transactions":    encode(otherTxs),
		"decoding":              []byte("not a block"),
		"of height 3":           encode(c.block(3, nil)),
		"exceed the limit":      encode(c.block(testHeight, make([]byte, c.MaxBlockBytes))),
		"transactions":          encode(crowded),
		"field 4":               must(emptySignatures.Marshal()),
		"wrong signature (#3)":  encode(lastSignatureForged),
		"one validator twice":   with(c.doubleVote(1, testHeight), c.doubleVote(1, testHeight-1)),
		"99 is not recent":      with(c.doubleVote(1, testHeight-maxEvidenceAge-1)),
		"201 is not recent":     with(c.doubleVote(1, testHeight+1)),
		"dated after the block": with(postdated),
		"invalid signature":     with(framed),
	}
	for why, encoded := range cases {
		t.Run(why, func(t *testing.T) {
			_, err := c.Check(testHeight, split(encoded))
			expectRefusal(t, err, why)
		})
	}
}

// passesAsTwin reports whether other bytes than an honest block's pass under its hash.
func (c *chain) passesAsTwin(honest *types.Block, other []byte) bool {
	if len(other) == 0 || bytes.Equal(other, encode(honest)) {
		return false
	}
	block, err := c.Check(honest.Height, split(other))
	return err == nil && block.HashesTo(honest.Hash())
}

func (c *chain) blocksOfEveryShape() []*types.Block {
	return []*types.Block{c.block(1, []byte("tx")), c.block(testHeight, []byte("tx"), c.doubleVote(1, testHeight))}
}

// Every byte of a block is covered by its header's hash or by the rules.
func TestNoChangedByteGivesATwin(t *testing.T) {
	c := newChain(4)
	for _, honest := range c.blocksOfEveryShape() {
		encoded := encode(honest)
		for i := range encoded {
			for _, flipped := range []byte{0x01, 0x08, 0x80} {
				other := slices.Clone(encoded)
				other[i] ^= flipped
				if c.passesAsTwin(honest, other) {
					t.Errorf("block %d passes with byte %d changed by %#x", honest.Height, i, flipped)
				}
			}
		}
	}
}

func FuzzOneHeaderHasOneEncoding(f *testing.F) {
	c := newChain(4)
	blocks := c.blocksOfEveryShape()
	for _, honest := range blocks {
		f.Add(encode(honest))
	}
	f.Fuzz(func(t *testing.T, other []byte) {
		for _, honest := range blocks {
			if c.passesAsTwin(honest, other) {
				t.Errorf("block %d has a second encoding", honest.Height)
			}
		}
	})
}
