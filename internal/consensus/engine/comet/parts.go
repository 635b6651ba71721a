package comet

// This file makes the very blocks and parts that CometBFT would, with fewer passes over their bytes.

import (
	"bytes"
	"crypto/sha256"

	cmtmerkle "github.com/cometbft/cometbft/crypto/merkle"
	"github.com/cometbft/cometbft/libs/bits"
	cmtbytes "github.com/cometbft/cometbft/libs/bytes"
	cmtsync "github.com/cometbft/cometbft/libs/sync"
	"github.com/cometbft/cometbft/types"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/halyard-exchange/halyard/internal/base/cores"
	"github.com/halyard-exchange/halyard/internal/core/shard"
	"github.com/halyard-exchange/halyard/protocol/merkle"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	partBytes = int(types.BlockPartSizeBytes)
	// partsPerCore is the least that is worth waking another core to hash.
	partsPerCore = 4
)

// The fields of a protobuf tendermint.types.Block.
const (
	HeaderField protowire.Number = 1 + iota
	DataField
	EvidenceField
	LastCommitField
)

// TxField is the only field of a block's data.
const TxField protowire.Number = 1

// Pieces are bytes that need not lie together. Nobody may change them, since whatever is made of them shares their memory.
type Pieces [][]byte

// PiecesOf returns the bytes of a complete set of parts.
func PiecesOf(parts *types.PartSet) Pieces {
	pieces := make(Pieces, parts.Total())
	for i := range pieces {
		pieces[i] = parts.GetPart(i).Bytes
	}
	return pieces
}

// Len counts the bytes.
func (p Pieces) Len() (n int) {
	for _, piece := range p {
		n += len(piece)
	}
	return n
}

// Take removes the first n bytes, which p must have. It copies them only if they are not in one piece, and it changes
// the list that p is.
func (p *Pieces) Take(n int) []byte {
	var taken Pieces
	for n > 0 {
		first := (*p)[0]
		size := min(n, len(first))
		if size > 0 {
			taken = append(taken, first[:size:size])
		}
		if (*p)[0] = first[size:]; size == len(first) {
			*p = (*p)[1:]
		}
		n -= size
	}
	if len(taken) == 1 {
		return taken[0]
	}
	return bytes.Join(taken, nil)
}

// Encode returns CometBFT's encoding of a block. Its transaction i is piece 2i+2.
func Encode(block *types.Block) (Pieces, error) {
	message, err := block.ToProto()
	if err != nil {
		return nil, err
	}
	dataBytes := message.Data.Size()
	message.Data.Txs = nil
	rest, err := message.Marshal()
	if err != nil {
		return nil, err
	}
	_, _, headerBytes := protowire.ConsumeField(rest)
	pieces := Pieces{AppendFieldStart(rest[:headerBytes:headerBytes], DataField, dataBytes)}
	for _, tx := range block.Txs {
		pieces = append(pieces, AppendFieldStart(nil, TxField, len(tx)), tx)
	}
	return append(pieces, rest[headerBytes+len(AppendFieldStart(nil, DataField, 0)):]), nil
}

// AppendFieldStart appends what comes before the value of a protobuf field that has so many bytes.
func AppendFieldStart(b []byte, field protowire.Number, bytes int) []byte {
	return protowire.AppendVarint(protowire.AppendTag(b, field, protowire.BytesType), uint64(bytes))
}

// SetTxs gives txs to a block that has not been hashed yet, and has its header name them. hashOf gives their SHA-256.
func SetTxs(block *types.Block, txs [][]byte, hashOf func(tx []byte) [sha256.Size]byte) {
	hashes := make([][]byte, len(txs))
	for i, tx := range txs {
		hash := hashOf(tx)
		hashes[i] = hash[:]
	}
	block.Txs = types.ToTxs(txs)
	block.DataHash = cmtmerkle.HashFromByteSlices(hashes)
	*private[cmtbytes.HexBytes](&block.Data, "hash") = block.DataHash
}

// Split is types.NewPartSetFromData. It hashes on several cores, and copies only the parts that span two pieces.
func Split(pieces ...[]byte) *types.PartSet {
	rest := append(Pieces(nil), pieces...)
	var parts []*types.Part
	for left := rest.Len(); left > 0; left -= partBytes {
		parts = append(parts, &types.Part{Index: uint32(len(parts)), Bytes: rest.Take(min(left, partBytes))})
	}
	if len(parts) == 0 {
		return types.NewPartSetFromData(nil, types.BlockPartSizeBytes)
	}
	leaves := make([]unit.Hash, len(parts))
	crew := shard.Crew(min(cores.Count(), len(parts)/partsPerCore))
	crew.Each(len(parts), func(i int) { leaves[i] = merkle.Leaf(parts[i].Bytes) })
	tree := merkle.Build(len(parts), func(i int) unit.Hash { return leaves[i] })
	for i, part := range parts {
		part.Proof = cmtmerkle.Proof{Total: int64(len(parts)), Index: int64(i), LeafHash: leaves[i][:], Aunts: [][]byte{}}
		for _, aunt := range tree.AppendPath(nil, i) {
			part.Proof.Aunts = append(part.Proof.Aunts, aunt[:])
		}
	}
	root := tree.Root()
	set := types.NewPartSetFromHeader(types.PartSetHeader{Total: uint32(len(parts)), Hash: root[:]})
	complete(set, func(i int) *types.Part { return parts[i] })
	return set
}

// complete gives a set every part, without the proving that AddPart would do.
func complete(set *types.PartSet, part func(index int) *types.Part) {
	lock := private[cmtsync.Mutex](set, "mtx")
	lock.Lock()
	defer lock.Unlock()
	parts, present := *private[[]*types.Part](set, "parts"), *private[*bits.BitArray](set, "partsBitArray")
	var size int64
	for i := range parts {
		parts[i] = part(i)
		present.SetIndex(i, true)
		size += int64(len(parts[i].Bytes))
	}
	*private[int64](set, "byteSize") = size
	*private[uint32](set, "count") = set.Total()
}
