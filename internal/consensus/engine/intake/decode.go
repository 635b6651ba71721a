package intake

// This file decodes a block without copying its transactions, which are nearly all of it. It takes them out by hand,
// and leaves CometBFT to decode the shell, which is the same block with none.

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/halyard-exchange/halyard/internal/consensus/engine/comet"
)

var errNotCanonical = errors.New("the block is not in its canonical encoding")

// takeOutTxs accepts only the canonical form of what it reads. So if the shell is canonical, the whole was.
func takeOutTxs(encoded comet.Pieces) (shell []byte, txs [][]byte, err error) {
	r := &fieldReader{slices.Clone(encoded), encoded.Len()}
	header, ok := r.field(comet.HeaderField)
	if !ok {
		return nil, nil, errNotCanonical
	}
	dataBytes, ok := r.start(comet.DataField)
	if !ok {
		return nil, nil, errNotCanonical
	}
	tailBytes := r.left - dataBytes
	for r.left = dataBytes; r.left > 0; {
		if len(txs) == MaxTxs {
			return nil, nil, fmt.Errorf("the block has over %d transactions", MaxTxs)
		}
		tx, ok := r.field(comet.TxField)
		if !ok {
			return nil, nil, errNotCanonical
		}
		txs = append(txs, tx)
	}
	shell = append(comet.AppendFieldStart(nil, comet.HeaderField, len(header)), header...)
	shell = comet.AppendFieldStart(shell, comet.DataField, 0)
	return append(shell, r.rest.Take(tailBytes)...), txs, nil
}

// A fieldReader reads protobuf fields that have a length.
type fieldReader struct {
	rest comet.Pieces
	left int // how many more bytes it may read
}

func (r *fieldReader) take(n int) []byte {
	r.left -= n
	return r.rest.Take(n)
}

func (r *fieldReader) field(number protowire.Number) (value []byte, ok bool) {
	size, ok := r.start(number)
	return r.take(size), ok
}

// start reads a field up to its value, and returns the size of that.
func (r *fieldReader) start(number protowire.Number) (size int, ok bool) {
	const longest = 1 + 5 // a tag, and a length of 32 bits
	var read []byte
	for r.left > 0 && len(read) < longest {
		read = append(read, r.take(1)...)
		if length, n := protowire.ConsumeVarint(read[1:]); n > 0 {
			if length > uint64(r.left) || !bytes.Equal(read, comet.AppendFieldStart(nil, number, int(length))) {
				break
			}
			return int(length), true
		}
	}
	return 0, false
}

// decode also checks the header's hashes of the rest of the block.
func (r Rules) decode(shell []byte, txs [][]byte) (*types.Block, error) {
	var message cmtproto.Block
	if err := message.Unmarshal(shell); err != nil {
		return nil, err
	}
	named := message.Header.DataHash
	message.Header.DataHash = types.Txs{}.Hash()
	block, err := types.BlockFromProto(&message)
	if err != nil {
		return nil, err
	}
	hashOf := r.HashOf
	if hashOf == nil {
		hashOf = sha256.Sum256
	}
	comet.SetTxs(block, txs, hashOf)
	if !bytes.Equal(block.DataHash, named) {
		return nil, errors.New("its header names other transactions")
	}
	return block, nil
}
