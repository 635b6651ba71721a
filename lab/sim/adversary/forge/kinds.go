// Package forge takes apart any message that validators send each other, alters it, and seals it again with
// the liars' keys. It knows each message's form and nothing of what would make a good attack.
//
// It draws from math/rand's global source, which the adversary's runtime derives from the seed.
package forge

import (
	"bytes"
	"fmt"
	"reflect"
	"slices"

	"github.com/cometbft/cometbft/consensus"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"

	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/lab/sim/dice"
	"github.com/halyard-exchange/halyard/protocol/block"
)

// A Link is one of the connections between two validators.
type Link int

// The links.
const (
	Control Link = iota
	Orders
	Annex
	Consensus
)

// A Packet is one message as a link carries it.
type Packet struct {
	Link Link
	ID   byte // the mesh.Kind, or on the consensus link the channel
	Data []byte
}

// The engine's own channels on the consensus link. The others are CometBFT's.
const (
	relayChannel    = 0x24
	questionChannel = 0x25
	answerChannel   = 0x26
	getBlockChannel = 0x27
	blockChannel    = 0x28
	noticeChannel   = 0x2d
	wishChannel     = 0x2e
	sketchChannel   = 0x2f
)

// A Kind is one kind of message.
type Kind struct {
	Name string
	// Form is the struct that it decodes to. A message can be sent as any kind of the same form.
	Form reflect.Type
	// Weight is how often it is chosen to be lied about: more for messages with more to them.
	Weight int

	link Link
	id   byte
}

func (k *Kind) String() string { return k.Name }

func meshKind[Form any](link Link, kind mesh.Kind, weight int) *Kind {
	return &Kind{Name: kind.String(), Form: reflect.TypeFor[Form](), Weight: weight, link: link, id: byte(kind)}
}

func consensusKind[Form any](name string, channel byte, weight int) *Kind {
	return &Kind{Name: name, Form: reflect.TypeFor[Form](), Weight: weight, link: Consensus, id: channel}
}

// The kinds that the liars' own logic refers to.
var (
	Push    = meshKind[batch](Orders, mesh.KindPush, 12)
	Relay   = meshKind[batch](Orders, mesh.KindRelay, 6)
	Forward = meshKind[batch](Orders, mesh.KindForward, 3)
	Entrust = meshKind[entrusted](Orders, mesh.KindEntrust, 3)
	Pull    = meshKind[pull](Control, mesh.KindPull, 2)
	Request = meshKind[request](Control, mesh.KindRequest, 8)
	Vote    = consensusKind[cmtcons.Vote]("vote", consensus.VoteChannel, 20)
	Block   = consensusKind[proposedBlock]("block", consensus.DataChannel, 20)
	Notice  = consensusKind[notice]("notice", noticeChannel, 4)
	Propose = consensusKind[cmtcons.Proposal]("proposal", consensus.DataChannel, 4)
)

// Kinds lists every kind.
var Kinds = slices.Concat(ConsensusKinds, LaneKinds, RecoveryKinds)

// ConsensusKinds decide which block is next. A block is a proposal with all of its parts, taken as one message.
var ConsensusKinds = []*Kind{
	Vote, Block, Propose, Notice,
	consensusKind[cmtcons.BlockPart]("part", consensus.DataChannel, 4),
	consensusKind[cmtcons.ProposalPOL]("proposal-pol", consensus.DataChannel, 1),
	consensusKind[cmtcons.NewRoundStep]("round-step", consensus.StateChannel, 3),
	consensusKind[cmtcons.NewValidBlock]("valid-block", consensus.StateChannel, 1),
	consensusKind[cmtcons.HasVote]("has-vote", consensus.StateChannel, 1),
	consensusKind[cmtcons.VoteSetMaj23]("majority", consensus.StateChannel, 2),
	consensusKind[cmtcons.VoteSetBits]("vote-bits", consensus.VoteSetBitsChannel, 1),
	consensusKind[proposedBlock]("relayed-block", relayChannel, 6),
	consensusKind[cmtcons.Proposal]("relayed-proposal", relayChannel, 4),
	consensusKind[cmtcons.BlockPart]("relayed-part", relayChannel, 4),
	consensusKind[proposedBlock]("sketched-block", sketchChannel, 4),
	consensusKind[sketch]("sketch", sketchChannel, 1),
	consensusKind[wish]("wish", wishChannel, 1),
}

// LaneKinds spread the orders, and have a cut of them witnessed.
var LaneKinds = []*Kind{
	Push, Relay, Forward, Pull, Request, Entrust,
	meshKind[place](Control, mesh.KindMissed, 1),
	meshKind[served](Orders, mesh.KindServed, 1),
	meshKind[forks](Control, mesh.KindForks, 3),
	meshKind[advert](Control, mesh.KindAdvert, 3),
	meshKind[claims](Orders, mesh.KindClaims, 4),
	meshKind[height](Control, mesh.KindTrailing, 1),
	meshKind[block.Header](Control, mesh.KindWord, 3),
	meshKind[bodyHash](Control, mesh.KindAskBody, 1),
	meshKind[previewed](Control, mesh.KindBody, 1),
	meshKind[detour](Control, mesh.KindDetour, 1),
	meshKind[echo](Orders, mesh.KindEcho, 1),
}

// RecoveryKinds bring back a validator that has been away.
var RecoveryKinds = []*Kind{
	meshKind[want](Control, mesh.KindWant, 1),
	meshKind[offer](Control, mesh.KindOffer, 2),
	meshKind[get](Control, mesh.KindGet, 1),
	meshKind[chunk](Orders, mesh.KindChunk, 1),
	meshKind[getSteps](Control, mesh.KindGetSteps, 1),
	meshKind[steps](Orders, mesh.KindSteps, 1),
	meshKind[bookless](Control, mesh.KindBookless, 1),
	meshKind[want](Control, mesh.KindLedgerWant, 1),
	meshKind[offer](Control, mesh.KindLedgerOffer, 1),
	meshKind[get](Control, mesh.KindLedgerGet, 1),
	meshKind[chunk](Orders, mesh.KindLedgerChunk, 1),
	meshKind[getPage](Control, mesh.KindGetPage, 1),
	meshKind[page](Orders, mesh.KindPage, 1),
	meshKind[want](Control, mesh.KindObserverWant, 1),
	meshKind[attestations](Control, mesh.KindAttestation, 1),
	meshKind[certifieds](Control, mesh.KindCertified, 1),
	meshKind[attestation](Control, mesh.KindAnchor, 1),
	meshKind[copyOffer](Control, mesh.KindCopyOffer, 1),
	meshKind[get](Control, mesh.KindCopyGet, 1),
	meshKind[chunk](Orders, mesh.KindCopyChunk, 1),
	meshKind[askVouch](Control, mesh.KindAskVouch, 1),
	meshKind[vouch](Orders, mesh.KindVouch, 1),
	meshKind[bulletin](Control, mesh.KindBulletin, 1),
	meshKind[height](Control, mesh.KindAskPrecommitted, 1),
	meshKind[precommitted](Control, mesh.KindPrecommitted, 1),
	meshKind[height](Control, mesh.KindAskStatements, 1),
	meshKind[height](Control, mesh.KindNoStatements, 1),
	meshKind[statements](Annex, mesh.KindStatements, 1),
	consensusKind[question]("question", questionChannel, 3),
	consensusKind[answer]("answer", answerChannel, 4),
	consensusKind[getBlock]("get-block", getBlockChannel, 1),
	consensusKind[sentBlock]("sent-block", blockChannel, 2),
}

// KnowsChannel reports whether some kind travels on a channel of the consensus link.
func KnowsChannel(channel byte) bool {
	for _, kind := range Kinds {
		if kind.link == Consensus && kind.id == channel {
			return true
		}
	}
	return false
}

// A Message is the bytes of one message, which are well formed only if an honest validator made them.
type Message struct {
	Kind *Kind
	Data []byte
}

// Proposes reports whether m announces a cut, or is a proposal or a piece of its block.
func (m Message) Proposes() bool {
	id := m.Kind.id
	return m.Kind == Request || m.Kind.link == Consensus && (id == consensus.DataChannel || id == relayChannel || id == sketchChannel)
}

// Identify finds the kind of a packet that an honest validator sent.
func Identify(p Packet) (Message, error) {
	var form reflect.Type // only CometBFT's channels carry several kinds
	if p.Link == Consensus && p.ID <= relayChannel {
		inner, err := unwrapComet(p.Data)
		if err != nil {
			return Message{}, fmt.Errorf("a message on channel %#x: %w", p.ID, err)
		}
		form = reflect.TypeOf(inner).Elem()
	}
	for _, kind := range Kinds {
		if kind.link == p.Link && kind.id == p.ID && kind.Form != Block.Form && (form == nil || form == kind.Form) {
			return Message{kind, p.Data}, nil
		}
	}
	return Message{}, fmt.Errorf("forge.Kinds lacks message %#x of link %d (%v)", p.ID, p.Link, form)
}

// CheckForm returns an error unless an honest message has the form that its kind declares, with nothing left over.
func (m Message) CheckForm() error {
	value, err := decode(m)
	if err != nil {
		return fmt.Errorf("forge has the wrong form for a %v: %w", m.Kind, err)
	}
	if !bytes.Equal(encode(m.Kind, value), m.Data) {
		return fmt.Errorf("forge has the wrong form for a %v: it does not encode to the same bytes", m.Kind)
	}
	return nil
}

// Packets returns what is sent for m.
func (m Message) Packets() []Packet {
	if m.Kind.Form == Block.Form {
		return blockPackets(m)
	}
	return []Packet{{m.Kind.link, m.Kind.id, m.Data}}
}

// Misroute addresses a packet's bytes as some other kind of message.
func Misroute(p Packet) Packet {
	other := dice.OneOf(Kinds...)
	return Packet{other.link, other.id, p.Data}
}
