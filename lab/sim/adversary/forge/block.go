package forge

import (
	"bytes"
	"crypto/sha256"
	"slices"

	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	gogotypes "github.com/cosmos/gogoproto/types"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// A proposedBlock is a proposal with the block that it names, opened up all the way down.
type proposedBlock struct {
	Proposal cmtproto.Proposal
	Block    cmtproto.Block
	Payload  *block.Block // the transactions, which are then missing from Block; nil for an empty block

	encoded []byte // of the block, as it was last sealed
}

// packedBlock is how a Message holds a proposedBlock. It is never sent in this form.
type packedBlock struct {
	Proposal *cmtproto.Proposal
	Block    []byte
}

func (m *proposedBlock) Append(b []byte) []byte {
	return appendFields(b, &packedBlock{&m.Proposal, m.encoded})
}

func (m *proposedBlock) Read(r *wire.Reader) {
	var packed packedBlock
	readFields(r, &packed)
	if packed.Proposal == nil || m.Block.Unmarshal(packed.Block) != nil {
		r.Fail("not a proposal with a block")
		return
	}
	m.Proposal = *packed.Proposal
	m.encoded = packed.Block
	if payload, err := block.Decode(m.Block.Data.Txs); err == nil {
		m.Payload = payload
		m.Block.Data.Txs = nil
	}
}

// blockPackets sends a block as a proposal and its parts, or on the sketch channel as a sketch.
func blockPackets(m Message) []Packet {
	var packed packedBlock
	readFields(wire.NewReader(m.Data), &packed)
	if packed.Proposal == nil {
		return nil
	}
	if m.Kind.id == sketchChannel {
		outer := gogotypes.BytesValue{Value: appendFields(nil, sketchOf(packed))}
		return []Packet{{Consensus, sketchChannel, marshal(&outer)}}
	}
	at := packed.Proposal
	packets := []Packet{{Consensus, m.Kind.id, encode(Propose, &cmtcons.Proposal{Proposal: *at})}}
	parts := types.NewPartSetFromData(packed.Block, types.BlockPartSizeBytes)
	for i := range int(parts.Total()) {
		part, _ := parts.GetPart(i).ToProto() // fails only for a missing part
		message := &cmtcons.BlockPart{Height: at.Height, Round: at.Round, Part: *part}
		packets = append(packets, Packet{Consensus, m.Kind.id, encode(Propose, message)})
	}
	return packets
}

// sketchOf leaves out the body of the exchange's block, which is what a witness can supply.
func sketchOf(packed packedBlock) *sketch {
	s := &sketch{Proposal: packed.Proposal, Before: packed.Block}
	var decoded cmtproto.Block
	if decoded.Unmarshal(packed.Block) == nil && len(decoded.Data.Txs) == block.TxCount {
		body := decoded.Data.Txs[1]
		s.Before, s.After, _ = bytes.Cut(packed.Block, body)
		s.Omitted = sha256.Sum256(body)
	}
	return s
}

// An Assembler puts together the blocks that one honest validator sends on one connection.
type Assembler struct {
	proposal *cmtproto.Proposal
	parts    *types.PartSet
}

// Add takes the next message. It reports whether that is a piece of the block in hand, and returns the block
// once it is whole.
func (a *Assembler) Add(m Message) (whole *Message, piece bool) {
	if m.Kind.link != Consensus || m.Kind.id != Block.id {
		return nil, false
	}
	switch value, _ := decode(m); value := value.(type) {
	case *cmtcons.Proposal:
		header := value.Proposal.BlockID.PartSetHeader
		a.proposal = &value.Proposal
		a.parts = types.NewPartSetFromHeader(types.PartSetHeader{Total: header.Total, Hash: header.Hash})
		return nil, true
	case *cmtcons.BlockPart:
		return a.addPart(&value.Part)
	}
	return nil, false
}

func (a *Assembler) addPart(encoded *cmtproto.Part) (whole *Message, piece bool) {
	part, err := types.PartFromProto(encoded)
	if err != nil || a.parts == nil {
		return nil, false
	}
	added, _ := a.parts.AddPart(part)
	if !added || !a.parts.IsComplete() {
		return nil, added
	}
	packed := packedBlock{Proposal: a.proposal}
	for i := range int(a.parts.Total()) {
		packed.Block = append(packed.Block, a.parts.GetPart(i).Bytes...)
	}
	*a = Assembler{}
	return &Message{Block, appendFields(nil, &packed)}, true
}

// sealBlock makes a block consistent from the outside in, as far as depth.
func (d *Draft) sealBlock(m *proposedBlock, depth Depth) {
	outer := m.Block
	if m.Payload != nil {
		if depth >= Throughout {
			d.sealPayload(m.Payload)
		}
		outer.Data.Txs = slices.Concat(m.Payload.Txs(), outer.Data.Txs)
	}
	if depth >= Throughout {
		d.signCommit(outer.LastCommit)
	}
	if depth >= Header {
		fillHeader(&outer)
	}
	m.encoded = marshal(&outer)
	if d.reencoding != nil {
		m.encoded = reencodeProto(m.encoded, d.reencoding.stream())
	}
	if depth >= Named {
		header, _ := types.HeaderFromProto(&outer.Header) // an invalid header has a hash too
		m.Proposal.BlockID.Hash = header.Hash()
	}
	if depth >= Parts {
		parts := types.NewPartSetFromData(m.encoded, types.BlockPartSizeBytes).Header()
		m.Proposal.BlockID.PartSetHeader = parts.ToProto()
	}
	if depth >= Signed {
		d.signProposal(&m.Proposal)
	}
}

// fillHeader gives the header the hashes of the block's contents, where those are sound enough to have one.
func fillHeader(b *cmtproto.Block) {
	b.Header.DataHash = types.ToTxs(b.Data.Txs).Hash()
	if commit, err := types.CommitFromProto(b.LastCommit); err == nil {
		b.Header.LastCommitHash = commit.Hash()
	}
	var evidence types.EvidenceData
	if evidence.FromProto(&b.Evidence) == nil {
		b.Header.EvidenceHash = evidence.Hash()
	}
}
