package forge

import (
	"bytes"
	"crypto/ed25519"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	cmted25519 "github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/crypto/merkle"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/handover"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// Depth is how far in Seal makes a message's hashes and signatures agree with its contents again. A lie that
// is sealed to one depth passes the checks outside it, and so reaches those within.
type Depth int

// The depths. Each includes those before it.
const (
	Unsealed   Depth = iota
	Signed           // the outermost signature
	Parts            // the hashes of the encoded bytes
	Named            // the hash of a block's header
	Header           // the hashes and counts within a header
	Throughout       // all else that the liars can hash or sign
)

func (d Depth) String() string {
	return [...]string{"unsealed", "signed", "parts hashed", "header hashed", "header filled", "sealed throughout"}[d]
}

// A Forger holds the keys of the liars, and no others.
type Forger struct {
	genesis *genesis.Genesis
	keys    map[unit.Validator]ed25519.PrivateKey
	set     *types.ValidatorSet
	filler  []byte // see fillBatch
}

// NewForger takes each liar's key, which must be both its consensus key and its node key.
func NewForger(g *genesis.Genesis, keys map[unit.Validator]ed25519.PrivateKey) *Forger {
	f := &Forger{genesis: g, keys: keys}
	f.Reseat(g.Validators)
	return f
}

// Reseat has the liars sign as members of another set.
func (f *Forger) Reseat(seats genesis.Validators) {
	var members []*types.Validator
	for _, m := range handover.Sitting(seats) {
		members = append(members, types.NewValidator(cmted25519.PubKey(m.Key[:]), m.Power))
	}
	f.set = types.NewValidatorSet(members)
}

// Seal encodes the draft, which can then be altered further. It returns nil if the draft cannot be encoded.
func (d *Draft) Seal(depth Depth) (sealed *Message) {
	defer ignorePanic()
	if m, ok := d.value.(*proposedBlock); ok {
		d.sealBlock(m, depth)
		return &Message{d.kind, encode(d.kind, m)}
	}
	if depth >= Signed {
		d.sign(depth)
	}
	data := encode(d.kind, d.value)
	switch {
	case d.reencoding == nil:
	case d.kind.link == Consensus:
		data = reencodeProto(data, d.reencoding.stream())
	default:
		data = reencodeWire(data, d.reencoding.stream())
	}
	return &Message{d.kind, data}
}

func (d *Draft) sign(depth Depth) {
	chainID, key := d.genesis.ChainID, d.keys[d.sender]
	switch m := d.value.(type) {
	case *cmtcons.Vote:
		d.signVote(m.Vote)
	case *cmtcons.Proposal:
		d.signProposal(&m.Proposal)
	case *cmtcons.BlockPart:
		if depth >= Parts {
			m.Part.Proof.LeafHash = merkle.HashFromByteSlices([][]byte{m.Part.Bytes})
		}
	case *sketch:
		d.signProposal(m.Proposal)
	case *answer:
		d.signCommit(m.Commit)
	case *sentBlock:
		d.signCommit(m.Commit)
	case *batch:
		d.signBatch(m, depth)
	case *forks:
		d.signForks(m)
	case *bookless:
		m.Signature = signature.Sign(key, block.ResetMessage(chainID, m.Ledger))
	case *attestations:
		for i := range m.All {
			a := &m.All[i]
			content := append(wire.AppendUint(nil, a.Checkpoint.Height), a.Checkpoint.Chunks.Root[:]...)
			content = wire.AppendUint(content, a.Checkpoint.Chunks.Count)
			a.Signature = signature.Sign(key, signature.Message("halyard/checkpoint", chainID, content))
		}
	}
}

func (f *Forger) address(v unit.Validator) []byte {
	return cmted25519.PubKey(f.genesis.Validators[v].Key[:]).Address()
}

func (f *Forger) setVoter(vote *cmtproto.Vote, v unit.Validator) {
	vote.ValidatorAddress = f.address(v)
	vote.ValidatorIndex, _ = f.set.GetByAddress(vote.ValidatorAddress)
}

// keyAt is the key of the liar with that CometBFT address, or nil.
func (f *Forger) keyAt(address []byte) ed25519.PrivateKey {
	for v, key := range f.keys {
		if bytes.Equal(f.address(v), address) {
			return key
		}
	}
	return nil
}

// signVote leaves an honest validator's vote with the signature that it had.
func (f *Forger) signVote(vote *cmtproto.Vote) {
	if key := f.keyAt(vote.GetValidatorAddress()); key != nil {
		vote.Signature = ed25519.Sign(key, types.VoteSignBytes(f.genesis.ChainID, vote))
	}
}

func (d *Draft) signProposal(p *cmtproto.Proposal) {
	p.Signature = ed25519.Sign(d.keys[d.sender], types.ProposalSignBytes(d.genesis.ChainID, p))
}

// signCommit signs the liars' own places in a commit again.
func (f *Forger) signCommit(c *cmtproto.Commit) {
	for i := range c.GetSignatures() {
		place := &c.Signatures[i]
		vote := &cmtproto.Vote{
			Type: cmtproto.PrecommitType, Height: c.Height, Round: c.Round, Timestamp: place.Timestamp,
			ValidatorAddress: place.ValidatorAddress, Signature: place.Signature,
		}
		if place.BlockIdFlag == cmtproto.BlockIDFlagCommit {
			vote.BlockID = c.BlockID
		}
		f.signVote(vote)
		place.Signature = vote.Signature
	}
}

// VoteFor makes a liar's vote for a proposal.
func (f *Forger) VoteFor(p *cmtproto.Proposal, kind cmtproto.SignedMsgType, voter unit.Validator) (m *Message) {
	defer ignorePanic()
	return &Message{Vote, encode(Vote, &cmtcons.Vote{Vote: f.newVote(p, kind, voter)})}
}

func (f *Forger) newVote(p *cmtproto.Proposal, kind cmtproto.SignedMsgType, voter unit.Validator) *cmtproto.Vote {
	vote := &cmtproto.Vote{Type: kind, Height: p.Height, Round: p.Round, BlockID: p.BlockID}
	vote.Timestamp = time.Now().UTC()
	f.setVoter(vote, voter)
	f.signVote(vote)
	return vote
}

func (f *Forger) signReport(report *block.Report) {
	if key := f.keys[report.Validator]; key != nil {
		report.Signature = signature.Sign(key, report.Message(f.genesis.ChainID))
	}
}

// sealPayload seals the exchange's block. If its certificate no longer holds, every liar signs it. A block
// that had none stays without, and so asks the voters to witness it.
func (f *Forger) sealPayload(b *block.Block) {
	for i := range b.Body.Reports {
		f.signReport(&b.Body.Reports[i])
	}
	b.Header.Body = unit.Sum(b.Body.Append(nil))
	if b.Certificate.VerifyIfAny(f.genesis, &b.Header) == nil {
		return
	}
	message := block.WitnessMessage(f.genesis.ChainID, b.Header.Hash())
	if b.Header.Reset {
		message = block.ResetMessage(f.genesis.ChainID, b.Header.Parent)
	}
	byLiar := func(e block.Endorsement) bool { return f.keys[e.Validator] != nil }
	b.Certificate = slices.DeleteFunc(b.Certificate, byLiar)
	for _, v := range slices.Sorted(maps.Keys(f.keys)) {
		signed := signature.Sign(f.keys[v], message)
		b.Certificate = append(b.Certificate, block.Endorsement{Validator: v, Signature: signed})
	}
	slices.SortStableFunc(b.Certificate, func(x, y block.Endorsement) int {
		return int(x.Validator) - int(y.Validator)
	})
}

func (d *Draft) signBatch(b *batch, depth Depth) {
	if depth >= Throughout && b.Report != nil {
		d.signReport(b.Report)
	}
	if depth >= Header {
		b.Actions = d.countActions(b.Envelopes)
	}
	key := d.keys[b.Header.Origin]
	if key == nil {
		key = d.keys[d.sender]
	}
	b.Signature = d.signHeader(key, &b.Header, unit.Sum(b.appendBody(nil)))
}

func (f *Forger) signHeader(key ed25519.PrivateKey, header *lane.Header, body unit.Hash) signature.Signature {
	digest := digestOf(header, body)
	return signature.Sign(key, signature.Message("halyard/batch", f.genesis.ChainID, digest[:]))
}

// signForks signs the proofs that concern the liars' own lanes.
func (f *Forger) signForks(m *forks) {
	for i := range m.Proofs {
		for side := range m.Proofs[i] {
			h := &m.Proofs[i][side]
			if key := f.keys[h.Origin]; key != nil {
				h.Signature = f.signHeader(key, &h.Header, h.Body)
			}
		}
	}
}

func (f *Forger) countActions(envelopes []carried) (actions uint64) {
	for _, c := range envelopes {
		if bytes.Equal(c.Raw, f.filler) {
			actions += envelope.MaxActions // which spares a flood the decoding
		} else if e, err := envelope.Decode(c.Raw); err == nil {
			actions += uint64(e.Weight())
		}
	}
	return actions
}

func (m *batch) hash() unit.Hash {
	digest := digestOf(&m.Header, unit.Sum(m.appendBody(nil)))
	return unit.Sum(append(digest[:], m.Signature[:]...))
}

func (f *Forger) anyLiar() unit.Validator {
	liars := slices.Sorted(maps.Keys(f.keys))
	return liars[rand.IntN(len(liars))]
}
