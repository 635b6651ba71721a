package forge

import (
	"crypto/ed25519"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"

	"github.com/halyard-exchange/halyard/internal/core/floor"
	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// These state each message's fields again, in the order in which they are sent, because a liar must be able
// to write what the validator's own types cannot hold. Message.CheckForm holds them to the real traffic.
type (
	served struct{ Sent unit.Time }
	echo   struct{ Round uint64 }
	detour struct {
		Round  uint64
		Wanted bool
	}
	advert struct {
		Oldest, Book, Restored unit.Height
		Heads                  []place
		Tips                   block.Cut
		Restarts               []restart
		Unsaved                optionalPlace
	}
	claims struct {
		Charter     uint32
		Names       []unit.Hash
		WantsHashes bool
		Claims      []floor.Claim
		Salt        floor.Salt
		Briefs      []floor.Brief
	}
	restart struct {
		Origin unit.Validator
		Tip    block.Tip
	}
	entrusted struct {
		Recipients []unit.Validator
		Batch      []byte
	}
	forks struct{ Proofs []lane.Fork }
	place struct{ Incarnation, Number uint64 }
	pull  struct {
		Sent  unit.Time
		Wants []lane.Want
	}

	slot struct {
		Height unit.Height
		Parent unit.Hash
	}
	request struct {
		Slot slot
		Time unit.Time
		Cut  block.Cut
	}

	bodyHash  struct{ Hash unit.Hash }
	previewed struct{ Body []byte }

	height struct{ Height unit.Height }
	want   struct {
		From    unit.Height
		Replays bool
		Using   []unit.Height
	}
	offer struct {
		HasBook     bool
		Checkpoints []checkpoint
		Ledgers     []block.List // one for each of those, so they have no count
	}
	checkpoint struct {
		Height unit.Height
		Chunks block.List
	}
	get struct {
		Height   unit.Height
		Index    uint32
		OfLedger bool
	}
	getSteps struct{ From, To unit.Height }
	steps    struct {
		All []struct {
			Proposer unit.Validator
			Header   block.Header
			Cut      block.Cut
			Usage    []block.Usage
		}
	}
	chunk struct {
		Height unit.Height
		Index  uint32
		Data   []byte
		Path   []unit.Hash
	}
	bookless struct {
		Ledger    unit.Hash
		Signature signature.Signature
	}
	attestations struct{ All []attestation }
	attestation  struct {
		Checkpoint checkpoint
		Signature  signature.Signature
	}
	precommitted struct {
		Question uint64
		Height   unit.Height
	}
	copyOffer struct {
		Anchor unit.Height
		Ledger unit.Hash
		Copy   checkpoint

		Certificate unit.Hash
	}
	certifieds struct{ All []certified }
	certified  struct {
		Checkpoint checkpoint
		Signers    []block.Endorsement
	}
	getPage struct {
		Part             uint8
		Hashes, Locate   bool
		From, To, Offset uint64
	}
	page struct {
		Asked getPage
		More  bool
		Bytes []byte
	}

	bulletin struct {
		Clock                       unit.Time
		Height, BookHeight          unit.Height
		Book                        block.BookSummary
		HasBook, Voting, Witnessing bool
		Version, API                []byte
		NewestProtocol              uint64
		IsFetchingPast              bool
		WholeFrom                   unit.Height
	}
	askVouch struct {
		Question []byte
		HashOnly bool
	}
	vouch struct {
		Asked  askVouch
		Body   []byte
		Signer block.Endorsement
	}
	statements struct {
		Height  unit.Height
		Encoded rest
	}

	question struct {
		Asked, Proven, SignsFrom int64
		Timeline                 [8]byte
	}
	goAhead struct {
		Validator unit.Validator
		Height    int64
		Date      unit.Time
		Signature signature.Signature
	}
	answer struct {
		Asked, Base, Height, Open, SignsFrom, Disk int64
		Commit                                     *cmtproto.Commit
		Proposal                                   *cmtproto.Proposal
		Votes                                      []*cmtproto.Vote
		Lock                                       *cmtproto.Commit
		GoAheads                                   []goAhead
		Newest                                     []byte
	}
	getBlock struct {
		Height    int64
		Candidate []byte
	}
	sentBlock struct {
		Commit *cmtproto.Commit
		Block  []byte
	}
	notice struct{ Height, Round int64 }
	wish   struct {
		Parts         bool
		Height, Round int64
	}
	sketch struct {
		Proposal      *cmtproto.Proposal
		Before, After []byte
		Omitted       unit.Hash
	}
)

// rest is all the bytes that are left, with no length before them.
type rest []byte

func (r *rest) Append(b []byte) []byte { return append(b, *r...) }

func (r *rest) Read(reader *wire.Reader) {
	*r = make([]byte, len(reader.Rest()))
	reader.Fill(*r)
}

// An optionalPlace ends a message, and is left out if it is zero.
type optionalPlace place

func (p *optionalPlace) Append(b []byte) []byte {
	if *p == (optionalPlace{}) {
		return b
	}
	return appendFields(b, (*place)(p))
}

func (p *optionalPlace) Read(r *wire.Reader) {
	if len(r.Rest()) > 0 {
		readFields(r, (*place)(p))
	}
}

// A batch is one link of a lane.
type batch struct {
	Hints     []byte // They come before it in a message, and are not signed.
	Header    lane.Header
	Actions   uint64
	Charter   uint32
	Report    *block.Report
	Vote      *block.Snapshot
	Envelopes []carried
	Signature signature.Signature
}

// voteMark comes before a batch's vote for a snapshot.
const voteMark = 2

// carried is an envelope in a batch.
type carried struct {
	CancelsOnly bool
	Raw         []byte
}

func (m *batch) appendBody(b []byte) []byte {
	b = wire.AppendUint(b, m.Actions)
	// One number holds twice the charter's, plus 1 if a report follows.
	if opening := 2 * uint64(m.Charter); m.Report == nil {
		b = wire.AppendUint(b, opening)
	} else {
		b = m.Report.Append(wire.AppendUint(b, opening+1))
	}
	if m.Vote != nil {
		b = m.Vote.Append(append(b, voteMark))
	}
	for _, e := range m.Envelopes {
		b = wire.AppendBytes(wire.AppendBool(b, e.CancelsOnly), e.Raw)
	}
	return b
}

func (m *batch) Append(b []byte) []byte {
	if len(m.Hints) > 0 {
		b = wire.AppendBytes(wire.AppendUint(b, uint64(genesis.MaxValidators)), m.Hints)
	}
	b = m.appendBody(appendFields(b, &m.Header))
	return append(b, m.Signature[:]...)
}

// digestOf is what the origin of a batch signs.
func digestOf(header *lane.Header, body unit.Hash) unit.Hash {
	return unit.Sum(append(appendFields(nil, header), body[:]...))
}

func (m *batch) Read(r *wire.Reader) {
	if wire.Uint[uint64](wire.NewReader(r.Rest())) == genesis.MaxValidators {
		wire.Uint[uint64](r)
		m.Hints = r.Bytes(len(r.Rest()))
	}
	readFields(r, &m.Header)
	m.Actions = wire.Uint[uint64](r)
	opening := wire.Uint[uint64](r)
	m.Charter = uint32(opening / 2)
	if opening%2 == 1 {
		m.Report = new(block.Report)
		m.Report.Read(r)
	}
	if rest := r.Rest(); len(rest) > ed25519.SignatureSize && rest[0] == voteMark {
		r.Fill(make([]byte, 1))
		m.Vote = new(block.Snapshot)
		m.Vote.Read(r)
	}
	for len(r.Rest()) > ed25519.SignatureSize {
		m.Envelopes = append(m.Envelopes, carried{CancelsOnly: r.Bool(), Raw: r.Bytes(len(r.Rest()))})
	}
	r.Fill(m.Signature[:])
}

func (o *offer) Append(b []byte) []byte {
	b = appendFields(wire.AppendBool(b, o.HasBook), &o.Checkpoints)
	for i := range o.Ledgers {
		b = appendFields(b, &o.Ledgers[i])
	}
	return b
}

func (o *offer) Read(r *wire.Reader) {
	o.HasBook = r.Bool()
	readFields(r, &o.Checkpoints)
	for o.Ledgers = nil; len(r.Rest()) > 0 && r.Err() == nil; {
		o.Ledgers = append(o.Ledgers, block.List{})
		readFields(r, &o.Ledgers[len(o.Ledgers)-1])
	}
}
