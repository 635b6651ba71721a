package wal

import (
	"errors"
	"slices"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/halyard-exchange/halyard/internal/consensus/engine/intake"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// A Past is what this validator is known to have signed at the open height.
// Every vote in it has been verified. Any field may be nil.
type Past struct {
	Prevote   *cmtproto.Vote // the latest
	Precommit *cmtproto.Vote // the latest
	Lock      *cmtproto.Vote // the latest precommit for a block
	Block     *Block         // the one that Lock is for
}

// A Block has passed the intake's rules.
type Block struct {
	*types.Block
	Parts *types.PartSet
}

// Votes lists the votes that are not nil.
func (p Past) Votes() []*cmtproto.Vote {
	votes := []*cmtproto.Vote{p.Lock, p.Prevote, p.Precommit}
	return slices.DeleteFunc(votes, func(vote *cmtproto.Vote) bool { return vote == nil })
}

// add takes a verified vote of this validator's, and the blocks that it may be for.
func (p *Past) add(vote *cmtproto.Vote, blocks []*Block) {
	isLatest := func(kept *cmtproto.Vote) bool { return kept == nil || vote.Round >= kept.Round }
	if vote.Type == cmtproto.PrevoteType {
		if isLatest(p.Prevote) {
			p.Prevote = vote
		}
		return
	}
	if isLatest(p.Precommit) {
		p.Precommit = vote
	}
	if len(vote.BlockID.Hash) == 0 || !isLatest(p.Lock) {
		return
	}
	p.Lock = vote
	if p.Block != nil && !p.Block.HashesTo(vote.BlockID.Hash) {
		p.Block = nil
	}
	for _, block := range blocks {
		if block.HashesTo(vote.BlockID.Hash) {
			p.Block = block
		}
	}
}

// encode is the inverse of decodePast.
func (p Past) encode() []byte {
	var saved savedPast
	if p.Block != nil {
		saved.block = intake.Join(p.Block.Parts)
	}
	for _, vote := range p.Votes() {
		signed, _ := vote.Marshal() // It cannot fail, as the vote was decoded from this form.
		saved.votes = append(saved.votes, signed)
	}
	return saved.Append(nil)
}

// A savedPast is a Past as it is on disk, where nothing has been checked.
type savedPast struct {
	block []byte // empty if there is none
	votes [][]byte
}

func (s *savedPast) Append(b []byte) []byte {
	b = wire.AppendBytes(b, s.block)
	b = wire.AppendUint(b, uint64(len(s.votes)))
	for _, vote := range s.votes {
		b = wire.AppendBytes(b, vote)
	}
	return b
}

func (s *savedPast) Read(r *wire.Reader) {
	const maxVotes = 3
	s.block = r.Bytes(len(r.Rest()))
	for range r.Count(maxVotes) {
		s.votes = append(s.votes, r.Bytes(len(r.Rest())))
	}
}

// decodePast believes only what it can verify. The rest is damaged or of an older height.
func (l *Log) decodePast(encoded []byte) (past Past) {
	saved, err := wire.Decode[savedPast](encoded)
	if err != nil {
		l.Logger.Error("the votes saved from an earlier write-ahead log are damaged", "err", err)
		return Past{}
	}
	var blocks []*Block
	if block, err := l.checkBlock(saved.block); err == nil {
		blocks = append(blocks, block)
	}
	for _, signed := range saved.votes {
		vote := new(cmtproto.Vote)
		if vote.Unmarshal(signed) == nil && l.isOwn(vote) {
			past.add(vote, blocks)
		}
	}
	return past
}

func (l *Log) checkBlock(encoded []byte) (*Block, error) {
	if len(encoded) == 0 {
		return nil, errors.New("a block of no bytes")
	}
	parts := types.NewPartSetFromData(encoded, types.BlockPartSizeBytes)
	block, err := l.Rules.Check(l.Height, parts)
	if err != nil {
		return nil, err
	}
	return &Block{block, parts}, nil
}

// isOwn reports whether this validator signed a vote, at the open height.
func (l *Log) isOwn(vote *cmtproto.Vote) bool {
	if vote.GetHeight() != l.Height || !types.IsVoteTypeValid(vote.Type) {
		return false
	}
	if _, err := types.BlockIDFromProto(&vote.BlockID); err != nil {
		return false // CometBFT would panic at it below.
	}
	return l.Key.VerifySignature(types.VoteSignBytes(l.Rules.ChainID, vote), vote.Signature)
}
