package intake

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"testing"

	"github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/consensus/engine/comet"
)

// agreesWithCometBFT compares the rules with a slow twin, which has CometBFT decode and encode all of the bytes.
func (c *chain) agreesWithCometBFT(t *testing.T, encoded []byte, cut int) {
	t.Helper()
	var want *types.Block
	_ = comet.Catch(func() error {
		block, err := decodeAsCometBFT(encoded)
		isValid := err == nil && bytes.Equal(encode(block), encoded) && block.Height == testHeight
		if isValid && c.checkLastCommit(block) == nil && c.checkEvidence(block) == nil {
			want = block
		}
		return nil
	})
	cut %= len(encoded) + 1
	got, err := c.check(testHeight, split(encoded), comet.Pieces{encoded[:cut], nil, encoded[cut:]})
	require.Equal(t, want != nil, err == nil, "%x: %v", encoded, err)
	if want != nil {
		require.Equal(t, want.Hash(), got.Hash())
		require.Equal(t, encoded, encode(got))
	}
}

func (c *chain) blockOfTxs(txs ...[]byte) *types.Block {
	block := c.block(testHeight, nil)
	comet.SetTxs(block, txs, sha256.Sum256)
	return block
}

func TestTheRulesAgreeWithCometBFTsDecoding(t *testing.T) {
	c := newChain(1)
	for _, honest := range []*types.Block{c.blockOfTxs(), c.blockOfTxs(nil, []byte("tx"), make([]byte, 130))} {
		encoded := encode(honest)
		require.NotNil(t, must(c.Check(testHeight, split(encoded))))
		for i := range encoded {
			c.agreesWithCometBFT(t, encoded, i)
			c.agreesWithCometBFT(t, encoded[:i], i/2)
			for _, instead := range [][]byte{nil, {encoded[i] + 1}, {encoded[i] - 1}, {encoded[i] | 0x80, 0}, {0xff, 0xff, 0xff, 0xff, 0x7f}} {
				c.agreesWithCometBFT(t, slices.Concat(encoded[:i], instead, encoded[i+1:]), i)
			}
		}
	}
}

// The header names both transactions, and CometBFT would join the two fields.
func TestTransactionsInASecondFieldAreRefused(t *testing.T) {
	c := newChain(4)
	block := c.blockOfTxs([]byte("a"), []byte("b"))
	block.Txs = block.Txs[:1]
	encoded := append(encode(block), byte(comet.DataField<<3|2), 3, byte(comet.TxField<<3|2), 1, 'b')
	must(decodeAsCometBFT(encoded))
	_, err := c.Check(testHeight, split(encoded))
	expectRefusal(t, err, "field 2")
}

func FuzzTheRulesAgreeWithCometBFTsDecoding(f *testing.F) {
	c := newChain(1)
	f.Add(encode(c.blockOfTxs()), uint16(0))
	f.Add(encode(c.blockOfTxs(nil, []byte("tx"))), uint16(300))
	f.Fuzz(func(t *testing.T, encoded []byte, cut uint16) { c.agreesWithCometBFT(t, encoded, int(cut)) })
}
