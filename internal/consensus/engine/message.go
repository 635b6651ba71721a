package engine

import (
	"crypto/sha256"

	"github.com/cometbft/cometbft/p2p"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	gogotypes "github.com/cosmos/gogoproto/types"

	"github.com/halyard-exchange/halyard/internal/consensus/engine/intake"
	"github.com/halyard-exchange/halyard/internal/consensus/signguard"
	"github.com/halyard-exchange/halyard/protocol/timeline"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// The engine's own channels, each for one kind of message.
const (
	questionChannel = byte(0x25 + iota)
	answerChannel
	getBlockChannel
	blockChannel
)

const (
	// maxSignedBytes is far above the size of an honest vote or proposal.
	maxSignedBytes = 512
	// maxHandedBack is the most votes in one answer; see seenVotes.
	maxHandedBack = 5
)

// A question asks a peer where the chain is.
type question struct {
	Asked     int64 // the asker's clock, to be echoed
	Proven    int64 // the highest block that the asker knows to be decided
	SignsFrom int64 // the asker sits out the heights below this, if it can
	// Timeline is the asker's. It is nil from release a55afadd, which would refuse an answer with anything in its last two fields.
	Timeline *timeline.ID
}

func (q *question) Append(b []byte) []byte {
	b = wire.AppendInt(wire.AppendInt(wire.AppendInt(b, q.Asked), q.Proven), q.SignsFrom)
	if q.Timeline != nil {
		b = append(b, q.Timeline[:]...)
	}
	return b
}

func (q *question) Read(r *wire.Reader) {
	q.Asked, q.Proven, q.SignsFrom = wire.Int[int64](r), wire.Int[int64](r), wire.Int[int64](r)
	if len(r.Rest()) >= len(timeline.ID{}) {
		q.Timeline = new(timeline.ID)
		r.Fill(q.Timeline[:])
	}
}

// An answer says where its sender is, and what it has seen the asker sign.
// Only the commit, the votes, the proposal and the lock can be checked.
type answer struct {
	Asked        int64
	Base, Height int64            // the blocks that it can serve
	Commit       *cmtproto.Commit // of Height, if that is news to the asker
	Open         int64            // the height whose votes it has looked through, or 0
	SignsFrom    int64
	Disk         signguard.Disk
	Votes        []*cmtproto.Vote
	Proposal     *cmtproto.Proposal
	// Lock is the block that the sender has last precommitted at the height Open, if any. It has the form of a commit,
	// but its signatures are the prevotes behind the lock. There are none if the sender has lost its log.
	Lock *cmtproto.Commit

	GoAheads []goAhead // some of those for the sender's newest block
	Newest   []byte    // the sender's newest SignedHeader, if the asker is on another timeline
}

func (a *answer) Append(b []byte) []byte {
	for _, n := range []int64{a.Asked, a.Base, a.Height, a.Open, a.SignsFrom, int64(a.Disk)} {
		b = wire.AppendInt(b, n)
	}
	b = wire.AppendUint(appendProto(appendProto(b, a.Commit), a.Proposal), uint64(len(a.Votes)))
	for _, vote := range a.Votes {
		b = appendProto(b, vote)
	}
	return wire.AppendBytes(wire.AppendList(appendProto(b, a.Lock), a.GoAheads), a.Newest)
}

func (a *answer) Read(r *wire.Reader) {
	for _, n := range []*int64{&a.Asked, &a.Base, &a.Height, &a.Open, &a.SignsFrom} {
		*n = wire.Int[int64](r)
	}
	a.Disk = signguard.Disk(wire.Int[int64](r))
	a.Commit = readCommit(r)
	a.Proposal = readProto[cmtproto.Proposal](r, maxSignedBytes)
	for range r.Count(maxHandedBack) {
		if vote := readProto[cmtproto.Vote](r, maxSignedBytes); vote != nil {
			a.Votes = append(a.Votes, vote)
		}
	}
	a.Lock = readCommit(r)
	if len(r.Rest()) > 0 {
		a.GoAheads = wire.List[goAhead](r, maxPassedOn)
		a.Newest = r.Bytes(len(r.Rest()))
	}
}

// getBlock asks for a decided block, or else for a candidate of the open height.
type getBlock struct {
	Height    int64
	Candidate []byte // the hash of its parts, or empty
}

func (g *getBlock) Append(b []byte) []byte {
	return wire.AppendBytes(wire.AppendInt(b, g.Height), g.Candidate)
}

func (g *getBlock) Read(r *wire.Reader) {
	g.Height = wire.Int[int64](r)
	g.Candidate = r.Bytes(sha256.Size)
}

// sentBlock answers a getBlock. The block stays encoded until its commit has
// been checked, so only bytes that a quorum signed are ever decoded.
type sentBlock struct {
	Commit *cmtproto.Commit // nil for a candidate, which is checked against the lock instead
	Block  []byte
}

func (s *sentBlock) Append(b []byte) []byte {
	return wire.AppendBytes(appendProto(b, s.Commit), s.Block)
}

func (s *sentBlock) Read(r *wire.Reader) {
	s.Commit = readCommit(r)
	s.Block = r.Bytes(len(r.Rest()))
}

type protoMessage[T any] interface {
	*T
	Marshal() ([]byte, error)
	Unmarshal([]byte) error
}

// appendProto encodes a message that may be nil.
func appendProto[T any, P protoMessage[T]](b []byte, m P) []byte {
	var encoded []byte
	if m != nil {
		encoded, _ = m.Marshal() // fails only for a time out of range, and then it is left out
	}
	return wire.AppendBytes(b, encoded)
}

// readCommit counts a commit's signatures before it decodes them. A limit on its bytes would not do, because CometBFT
// allows over 3,000 bytes for a signature, and an empty one is two bytes on the wire and eighty in memory.
func readCommit(r *wire.Reader) *cmtproto.Commit {
	encoded := r.Bytes(len(r.Rest()))
	if err := intake.CheckCommitSize(encoded); err != nil {
		r.Fail("%v", err)
		return nil
	}
	return decodeProto[cmtproto.Commit](r, encoded)
}

func readProto[T any, P protoMessage[T]](r *wire.Reader, limit int) P {
	return decodeProto[T, P](r, r.Bytes(limit))
}

// decodeProto returns nil for no bytes. If the bytes are malformed, it also fails the reader that they came from.
func decodeProto[T any, P protoMessage[T]](r *wire.Reader, encoded []byte) P {
	if len(encoded) == 0 {
		return nil
	}
	m := P(new(T))
	if err := m.Unmarshal(encoded); err != nil {
		r.Fail("%v", err)
		return nil
	}
	return m
}

func channel(id byte, priority, queue, maxBytes int) *p2p.ChannelDescriptor {
	return &p2p.ChannelDescriptor{ID: id, Priority: priority, SendQueueCapacity: queue, RecvMessageCapacity: maxBytes, MessageType: &gogotypes.BytesValue{}}
}

func pack(channel byte, m interface{ Append([]byte) []byte }) p2p.Envelope {
	return p2p.Envelope{ChannelID: channel, Message: &gogotypes.BytesValue{Value: m.Append(nil)}}
}

// unpack returns nil for a malformed message.
func unpack[T any, P wire.Item[T]](e p2p.Envelope) *T {
	m, err := wire.DecodeMessage[T, P](e.Message.(*gogotypes.BytesValue).Value)
	if err != nil {
		return nil
	}
	return m
}
