package liar

import (
	"crypto/ed25519"
	"errors"
	"io"
	"maps"
	"slices"

	cmtconsensus "github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
)

// A schism is a round in which the liar's proposal goes to only some validators. It
// gathers the block as the engine tries to send it.
type schism struct {
	at       round
	divide   func(*consensus, *schism) // sends each side its story, once the block is whole
	proposal *cmtproto.Proposal
	parts    *types.PartSet
}

// split makes a schism of the round in which the liar is about to propose.
func (c *consensus) split(height int64, number int32, divide func(*consensus, *schism)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.schism = &schism{at: round{height, number}, divide: divide}
}

func (s *schism) is(at round) bool { return s != nil && s.at == at }

func (s *schism) begin(p *cmtproto.Proposal) {
	if header := p.BlockID.PartSetHeader; s.proposal == nil {
		s.proposal, s.parts = p, types.NewPartSetFromHeader(types.PartSetHeader{Total: header.Total, Hash: header.Hash})
	}
}

// add reports whether this part completed the block.
func (s *schism) add(p *cmtproto.Part) bool {
	part, err := types.PartFromProto(p)
	if err != nil {
		return false
	}
	added, _ := s.parts.AddPart(part) // it adds nothing to a nil set
	return added && s.parts.IsComplete()
}

func (c *consensus) sendToHalf(s *schism) {
	all := slices.Sorted(maps.Keys(c.peers))
	c.see(s.proposal)
	c.sendTo(all[:len(all)/2], offer(s.proposal, s.parts)...)
}

// sendTwoEncodings gives f honest validators the block with an unknown protobuf field added. It has
// the same header as everyone else's block, but other parts, and a vote names both.
func (c *consensus) sendTwoEncodings(s *schism) {
	const unknownField, varint = 15, 0
	encoded := must(io.ReadAll(s.parts.GetReader()))
	encoded = append(encoded, unknownField<<3|varint, 1)
	parts := types.NewPartSetFromData(encoded, types.BlockPartSizeBytes)
	header := parts.Header()

	other := *s.proposal
	other.BlockID.PartSetHeader = header.ToProto()
	other.Signature = ed25519.Sign(c.home.ConsensusKey, types.ProposalSignBytes(c.genesis.ChainID, &other))

	honest := c.honest()
	f := (len(c.genesis.Validators) - 1) / 3
	victims := honest[:min(f, len(honest))]
	rest := slices.DeleteFunc(c.everyone(), func(v int) bool { return slices.Contains(victims, v) })
	c.sendTo(victims, offer(&other, parts)...)
	c.sendTo(rest, offer(s.proposal, s.parts)...)
}

// sendTwoBlocks gives the far side an empty block. Accomplices vote for both too only when they are
// enough to fork the chain. Otherwise it would get them caught for nothing.
func (c *consensus) sendTwoBlocks(s *schism) {
	decoy, parts, err := c.emptied(s)
	if err != nil {
		panic(err) // the block is the liar's own
	}
	voters := []int{c.self}
	if c.strong() {
		voters = c.coalition()
	}
	far := c.farSide()
	near := slices.DeleteFunc(c.everyone(), func(v int) bool { return slices.Contains(far, v) })
	c.sendTo(far, append(c.back(decoy, voters...), offer(decoy, parts)...)...)
	c.sendTo(near, append(c.back(s.proposal, voters...), offer(s.proposal, s.parts)...)...)
}

// emptied is a second valid proposal for the same round: the block without its fills.
func (c *consensus) emptied(s *schism) (*cmtproto.Proposal, *types.PartSet, error) {
	encoded, err := io.ReadAll(s.parts.GetReader())
	var message cmtproto.Block
	if err = errors.Join(err, message.Unmarshal(encoded)); err != nil {
		return nil, nil, err
	}
	b, err := types.BlockFromProto(&message)
	if err != nil {
		return nil, nil, err
	}
	other := &types.Block{Header: b.Header, Evidence: b.Evidence, LastCommit: b.LastCommit}
	other.DataHash = other.Data.Hash()
	parts, err := other.MakePartSet(types.BlockPartSizeBytes)
	if err != nil {
		return nil, nil, err
	}
	p := *s.proposal
	p.BlockID = (&types.BlockID{Hash: other.Hash(), PartSetHeader: parts.Header()}).ToProto()
	p.Signature = ed25519.Sign(c.home.ConsensusKey, types.ProposalSignBytes(c.genesis.ChainID, &p))
	return &p, parts, nil
}

// offer is the messages that carry a proposal and its block.
func offer(p *cmtproto.Proposal, parts *types.PartSet) []p2p.Envelope {
	messages := []p2p.Envelope{{ChannelID: cmtconsensus.DataChannel, Message: &cmtcons.Proposal{Proposal: *p}}}
	for i := range int(parts.Total()) {
		part, _ := parts.GetPart(i).ToProto() // fails only for a missing part
		messages = append(messages, p2p.Envelope{
			ChannelID: cmtconsensus.DataChannel, Message: &cmtcons.BlockPart{Height: p.Height, Round: p.Round, Part: *part},
		})
	}
	return messages
}
