// Package envelope is what a trader signs: one or more actions of one account
// under one signature.
//
// The signature covers the Merkle root of the actions. So a fill can carry
// its order as an Excerpt, which proves it without revealing its siblings.
// Or it is an Ethereum wallet's, of a Request, which an Excerpt carries whole.
//
// Decoding checks form alone. Signatures are checked through a
// signature.Batch; whether the signer may act for the account is the ledger's
// to say.
package envelope

import (
	"crypto/ed25519"
	"encoding/binary"
	"slices"

	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/merkle"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// Bounds on an envelope.
const (
	MaxActions = 128
	MaxBytes   = 16 << 10
)

// An envelope's first byte names its signing scheme and layout.
const (
	ed25519Own       = 1 // the account is the key's own, and is left out
	ed25519Delegated = 2 // the key signs for another account
	eip712Request    = 3 // see Request
)

// Seal is the part of an envelope that says who signed it. All that depends
// on the signing scheme is in its methods.
type Seal struct {
	Request   *Request // if not nil, it holds the signature, and Key and Signature are zero
	Key       unit.Key
	Signer    unit.Address // the address of the key that signed
	Account   unit.Address // whose actions these are
	Nonce     unit.ID      // the first action's ID; the others count up from it
	Count     uint8        // of actions, from 1 to MaxActions
	Signature signature.Signature
}

// Message is what the key signs, given the root of the actions.
func (s *Seal) Message(chainID string, root unit.Hash) []byte {
	return s.appendMessage(make([]byte, 0, messageBytes), chainID, root)
}

// messageBytes holds a message on any chain whose ID is of a usual length.
const messageBytes = 160

func (s *Seal) appendMessage(b []byte, chainID string, root unit.Hash) []byte {
	var stack [64]byte
	content := wire.AppendUint(wire.AppendUint(append(stack[:0], s.Account[:]...), s.Nonce), s.Count)
	return signature.AppendMessage(b, "halyard/envelope", chainID, append(content, root[:]...))
}

// Tag is the start of the signature. Among honest envelopes it is as good as a hash.
func (s *Seal) Tag() uint64 {
	if s.Request != nil {
		return binary.LittleEndian.Uint64(s.Request.signature[:])
	}
	return binary.LittleEndian.Uint64(s.Signature[:])
}

func (s *Seal) append(b []byte) []byte {
	if s.Account.Is(&s.Signer) {
		b = append(append(b, ed25519Own), s.Key[:]...)
	} else {
		b = append(append(append(b, ed25519Delegated), s.Key[:]...), s.Account[:]...)
	}
	return append(wire.AppendUint(wire.AppendUint(b, s.Nonce), s.Count), s.Signature[:]...)
}

// Len is the length of the encoding of a seal that has no Request. Its envelope begins with that, and so does each of its excerpts.
func (s *Seal) Len() int {
	length := 1 + len(s.Key) + wire.UintLen(uint64(s.Nonce)) + wire.UintLen(uint64(s.Count)) + len(s.Signature)
	if !s.Account.Is(&s.Signer) {
		length += len(s.Account)
	}
	return length
}

func (s *Seal) read(r *wire.Reader) {
	if form := s.readUnnamed(r); form != eip712Request {
		s.name(r, s.Key.Address(), form)
	}
}

// name sets what takes the hash of the key to know.
func (s *Seal) name(r *wire.Reader, signer unit.Address, form uint8) {
	s.Signer = signer
	if form == ed25519Own {
		s.Account = signer
	} else if s.Account == signer {
		r.Fail("the key's own account is spelled out")
	}
}

// readUnnamed is read, but leaves the rest to name unless s is of a Request.
func (s *Seal) readUnnamed(r *wire.Reader) (form uint8) {
	whole := r.Rest()
	if form = wire.Uint[uint8](r); form == eip712Request {
		s.readRequest(r, whole)
		return form
	}
	r.Fill(s.Key[:])
	switch form {
	case ed25519Own:
	case ed25519Delegated:
		r.Fill(s.Account[:])
	default:
		r.Fail("unknown envelope form %d", form)
	}
	s.Nonce = wire.UpTo(r, unit.MaxID-MaxActions)
	if s.Count = wire.UpTo[uint8](r, MaxActions); s.Count == 0 {
		r.Fail("no actions")
	}
	r.Fill(s.Signature[:])
	return form
}

// Envelope is a decoded envelope. It is immutable.
type Envelope struct {
	Seal
	Actions []Action
	Tree    merkle.Tree // of Actions; empty for a Request
	Raw     []byte      // its encoding

	Fingerprint unit.Fingerprint // of Raw

	// CancelsOnly is not signed. A validator with no room for an envelope's other
	// actions sets it, and a block then carries out the cancels alone.
	CancelsOnly bool

	// IsBackup is neither signed nor gossiped. The sender has told the node that another has the envelope too.
	IsBackup bool

	// Signed is not signed either, and no block depends on it. A node sets it if it has a better guess than the nonce at when the envelope was made.
	Signed unit.Time

	// NeedsProtocol2 is true if it has a slot, a salt, or an action that protocol 1 found malformed.
	NeedsProtocol2 bool
}

// Sign makes an envelope. It uses up the IDs from nonce to nonce+len(actions)-1.
func Sign(chainID string, key ed25519.PrivateKey, account unit.Address, nonce unit.ID, actions ...Action) (*Envelope, error) {
	return signWith(signature.Sign, chainID, key, account, nonce, actions)
}

// SignUnique is Sign, but each call gives an envelope with a fingerprint of its own. So two processes
// that sign the same actions under the same IDs can tell whose envelope a block took.
func SignUnique(chainID string, key ed25519.PrivateKey, account unit.Address, nonce unit.ID, actions ...Action) (*Envelope, error) {
	return signWith(signature.SignUnique, chainID, key, account, nonce, actions)
}

func signWith(
	sign func(ed25519.PrivateKey, []byte) signature.Signature,
	chainID string, key ed25519.PrivateKey, account unit.Address, nonce unit.ID, actions []Action,
) (*Envelope, error) {
	if len(actions) > MaxActions {
		return nil, refusal.Errorf(refusal.TooLarge, "%d actions in one envelope; send at most %d", len(actions), MaxActions)
	}
	for i := range actions {
		if actions[i].Kind == Place && !actions[i].Order.encodable() {
			return nil, refusal.Errorf(refusal.Malformed, "action %d: unknown side, time in force, trigger or link, or a trigger price with no trigger", i)
		}
	}
	public := signature.KeyOf(key)
	seal := Seal{Key: public, Signer: public.Address(), Account: account, Nonce: nonce, Count: uint8(len(actions))}
	seal.Signature = sign(key, seal.Message(chainID, merkle.Of(actions).Root()))
	return Decode(seal.AppendEnvelope(make([]byte, 0, 128+24*len(actions)), actions))
}

// AppendEnvelope encodes the envelope of the actions that s signs. It checks nothing, and is not for a Request.
func (s *Seal) AppendEnvelope(raw []byte, actions []Action) []byte {
	raw = s.append(raw)
	for i := 0; i < len(actions); i++ {
		if raw = actions[i].Append(raw); actions[i].Kind == Quote {
			levels := LadderAfter(actions[i:])
			raw = appendLadder(raw, levels)
			i += len(levels)
		}
	}
	return raw
}

// SignedAt is the best guess at when e was made.
func (e *Envelope) SignedAt() unit.Time { return max(e.Signed, e.Nonce.Time()) }

// ID is that of action i.
func (e *Envelope) ID(i int) unit.ID { return e.Nonce + unit.ID(i) }

// Weight is what e counts for against a quota: one for each action, and more
// for a Request, a deposit or a decree.
func (e *Envelope) Weight() int {
	if e.Request != nil {
		return len(e.Actions) + RequestWeight
	}
	if d := e.Decree(); d != nil {
		return 1 + len(d.Signatures)
	}
	return len(e.Actions) + e.AttestedWeight()
}

// AttestedWeight is the part of e's Weight that its deposits' attestations make up.
func (e *Envelope) AttestedWeight() (weight int) {
	for i := range e.Actions {
		if a := &e.Actions[i]; a.Kind == Deposit {
			weight += attestationWeight * len(a.Account.Attestations)
		}
	}
	return weight
}

// attestationWeight pays for checking one signature alone, which is about as slow as
// recovering a request's signer.
const attestationWeight = RequestWeight

// DepositsAttested reports whether the custodians vouch for every deposit in e. Gossip
// carries no other envelope, so forged deposits cannot take a block's room from real ones.
func (e *Envelope) DepositsAttested(g *genesis.Genesis) bool {
	for i := range e.Actions {
		if a := &e.Actions[i]; a.Kind == Deposit && !a.Account.Attested(g) {
			return false
		}
	}
	return true
}

// Decree is the one that e carries, or nil.
func (e *Envelope) Decree() *charter.Decree {
	if len(e.Actions) != 1 || e.Actions[0].Kind != Decree {
		return nil
	}
	return e.Actions[0].Account.Decree
}

// Enlist adds the envelope's one signature to a batch.
func (e *Envelope) Enlist(batch *signature.Batch, g *genesis.Genesis) {
	if e.Request != nil {
		e.enlistRequest(batch, g)
		return
	}
	var stack [messageBytes]byte
	batch.Add(e.Key, e.appendMessage(stack[:0], g.ChainID, e.Tree.Root()), e.Signature)
}

// Excerpt proves action i.
func (e *Envelope) Excerpt(i int) Excerpt {
	return Excerpt{Seal: e.Seal, Index: uint8(i), Action: e.Actions[i], Path: e.Tree.AppendPath(nil, i)}
}

// AppendExcerpt appends the encoding of Excerpt(i), without making that.
func (e *Envelope) AppendExcerpt(b []byte, i int) []byte {
	if e.Request != nil {
		return wire.AppendUint(append(b, e.Request.raw...), uint8(i))
	}
	return e.Tree.AppendPathBytes(e.Actions[i].Append(wire.AppendUint(e.Seal.append(b), uint8(i))), i)
}

// Excerpt is one action with the proof that it was signed.
type Excerpt struct {
	Seal
	Index  uint8
	Action Action
	Path   []unit.Hash
}

// ID is that of the action.
func (x *Excerpt) ID() unit.ID { return x.Nonce + unit.ID(x.Index) }

// Equal reports whether two excerpts of orders say the same.
func (x *Excerpt) Equal(y *Excerpt) bool {
	seal := y.Seal
	if x.Request != nil && y.Request != nil && x.Request.raw == y.Request.raw {
		seal.Request = x.Request
	}
	return x.Seal == seal && x.Index == y.Index && x.Action == y.Action && slices.Equal(x.Path, y.Path)
}

// IsRevocation reports whether the action can do nothing but remove a key: it
// revokes one, or approves the zero address in place of an API wallet.
func (x *Excerpt) IsRevocation() bool {
	if x.Action.Kind == GrantKey && x.Request != nil {
		return x.Action.Account.Address == unit.Address{}
	}
	return x.Action.Kind == RevokeKey
}

// Enlist adds the excerpt's one signature to a batch. A wrong path gives a
// root that nobody signed, and so fails as a bad signature.
func (x *Excerpt) Enlist(batch *signature.Batch, g *genesis.Genesis) {
	if x.Request != nil {
		x.enlistRequest(batch, g)
		return
	}
	var stack [128]byte
	root, _ := merkle.Climb(merkle.Leaf(x.Action.Append(stack[:0])), int(x.Index), int(x.Count), x.Path)
	var message [messageBytes]byte
	batch.Add(x.Key, x.appendMessage(message[:0], g.ChainID, root), x.Signature)
}

// Append encodes x.
func (x *Excerpt) Append(b []byte) []byte {
	if x.Request != nil {
		return wire.AppendUint(append(b, x.Request.raw...), x.Index)
	}
	b = x.appendBeforePath(b)
	for i := range x.Path {
		b = append(b, x.Path[i][:]...)
	}
	return b
}

func (x *Excerpt) appendBeforePath(b []byte) []byte {
	return x.Action.Append(wire.AppendUint(x.Seal.append(b), x.Index))
}

// Len is the length of the encoding of an excerpt that has no Request. It may overwrite scratch, and does not read the path.
func (x *Excerpt) Len(scratch []byte) int {
	return len(x.appendBeforePath(scratch[:0])) + len(x.Path)*len(unit.Hash{})
}

// Read decodes x.
func (x *Excerpt) Read(r *wire.Reader) { x.ReadWith(r, nil) }

// ReadWith is Read, but x's Path lies in room if that is long enough.
func (x *Excerpt) ReadWith(r *wire.Reader, room []unit.Hash) {
	x.Seal.read(r)
	if x.Index = wire.Uint[uint8](r); x.Index >= x.Count {
		r.Fail("action %d of %d", x.Index, x.Count)
		return
	}
	if x.Request != nil {
		x.Action = x.Request.actions[x.Index]
		return
	}
	x.Action.Read(r)
	if siblings := merkle.PathLen(int(x.Index), int(x.Count)); siblings > 0 {
		x.Path = take(&room, siblings)
		for i := range x.Path {
			r.Fill(x.Path[i][:])
		}
	}
}

// Signers reads the signers of many encoded excerpts, without decoding them. It
// remembers the last key, since neighbours mostly share theirs and an address costs a hash.
type Signers struct {
	key     unit.Key
	address unit.Address
}

// Of returns the signer of a well-formed excerpt or envelope.
func (s *Signers) Of(encoding []byte) unit.Address {
	form, rest := encoding[0], encoding[1:]
	if form == eip712Request {
		return unit.Address(rest)
	}
	if key := unit.Key(rest); key != s.key || s.address == (unit.Address{}) {
		s.key = key
		s.address = key.Address()
	}
	return s.address
}
