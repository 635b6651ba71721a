package envelope

import (
	"slices"

	"github.com/halyard-exchange/halyard/protocol/eip712"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// A Request is an EIP-712 message as an envelope carries it. It is immutable.
//
// The actions are not encoded: they follow from the message and the terms. Each
// other part is bound too, so that one signature makes one envelope. The terms
// must be the genesis's, and the first ID the one that the digest gives. Only the
// slot is left open, and the account where the message names none; the ledger binds those.
type Request struct {
	eip712.Message
	Slot      Slot
	terms     terms
	signature signature.Recoverable
	actions   []Action
	raw       string
}

// RequestWeight is what a request counts for against a quota, beyond its actions,
// because its signature can cost much more to check. That of a known wallet does not, but a
// liar can use a new key for each request. journal/decisions/api/wallet-batches.md has the measurements.
const RequestWeight = 4

// terms are the parts of the genesis that give a message its meaning. An envelope
// repeats them so that it can be decoded alone.
type terms struct {
	lifetime unit.Time
	steps    []step // one for each market with an order, by first mention
}

type step struct {
	asset     uint32
	tick, lot unit.Decimal
}

func (t *terms) step(asset uint32) *step {
	if i := slices.IndexFunc(t.steps, func(s step) bool { return s.asset == asset }); i >= 0 {
		return &t.steps[i]
	}
	return nil
}

// termsOf refuses a message that g does not allow.
func termsOf(g *genesis.Genesis, m *eip712.Message) (terms, error) {
	t, domains := terms{lifetime: g.Rules.RequestLifetime()}, g.EIP712.Sources
	if m.Type.ByOwner() {
		domains = g.EIP712.Chains
	}
	if !slices.Contains(domains, unsaltedDomain(m)) {
		return t, refusal.Errorf(refusal.BadSignature, "this network accepts %s signed for %q, and not for %q", m.Type, domains, m.Domain)
	}
	for i := range m.Items {
		switch asset := m.Items[i].Asset; {
		case uint64(asset) >= uint64(len(g.Markets)):
			return t, unknownAsset(asset)
		case m.Type.Places() && t.step(asset) == nil:
			t.steps = append(t.steps, step{asset, unit.Decimal(g.Markets[asset].Tick), g.Markets[asset].Lot})
		}
	}
	return t, nil
}

func (t *terms) append(b []byte) []byte {
	b = wire.AppendUint(b, uint64(t.lifetime))
	for _, s := range t.steps {
		b = wire.AppendUint(wire.AppendUint(b, uint64(s.tick)), uint64(s.lot))
	}
	return b
}

func (t *terms) read(r *wire.Reader, m *eip712.Message) {
	const most = uint64(unit.MaxID)
	t.lifetime = unit.Time(wire.UpTo(r, most))
	for i := range m.Items {
		if asset := m.Items[i].Asset; m.Type.Places() && t.step(asset) == nil {
			s := step{asset, unit.Decimal(wire.UpTo(r, most)), unit.Decimal(wire.UpTo(r, most))}
			if t.steps = append(t.steps, s); s.tick == 0 || s.lot == 0 {
				r.Fail("a tick or lot is zero")
			}
		}
	}
}

// Wrap makes the envelope in which signer's message acts for account, in no slot. It does not
// check the signature. Its errors are refusals.
func Wrap(g *genesis.Genesis, m *eip712.Message, sig signature.Recoverable, signer, account unit.Address) (*Envelope, error) {
	t, err := termsOf(g, m)
	if err != nil {
		return nil, err
	}
	actions, err := translate(m, &t, signer) // here, because Decode would call any fault malformed
	if err != nil {
		return nil, err
	}
	q := Request{Message: *m, terms: t, signature: sig, actions: actions}
	return Decode(q.encode(signer, account))
}

func (q *Request) encode(signer, account unit.Address) []byte {
	raw := append(append(append(make([]byte, 0, 192+32*len(q.actions)), eip712Request), signer[:]...), account[:]...)
	raw = wire.AppendUint(q.appendSignatureAndSlot(raw), q.offset(q.Digest(), signer))
	return q.terms.append(q.Append(raw))
}

// readRequest reads the rest of an envelope, whose bytes begin with whole.
func (s *Seal) readRequest(r *wire.Reader, whole []byte) {
	q := new(Request)
	r.Fill(s.Signer[:])
	r.Fill(s.Account[:])
	r.Fill(q.signature[:])
	offset := wire.UpTo[uint64](r, idsPerNonce-1)
	q.Message.Read(r)
	if q.terms.read(r, &q.Message); r.Err() != nil {
		return
	}
	q.separateSlot()
	if account, named := q.Names(s.Signer); named && account != s.Account {
		r.Fail("the request is for another account")
		return
	}
	var err error
	if q.actions, err = translate(&q.Message, &q.terms, s.Signer); err != nil {
		r.Fail("%v", err)
		return
	}
	q.raw = string(whole[:len(whole)-len(r.Rest())])
	s.Request, s.Nonce, s.Count = q, unit.ID(q.Nonce*idsPerNonce+offset), uint8(len(q.actions))
}

// RequestDigest is what the signer of s's request must have signed. It reports false if the
// request is not on g's terms, or has other IDs than its digest gives: no signature makes that good.
func (s *Seal) RequestDigest(g *genesis.Genesis) (digest [32]byte, valid bool) {
	q := s.Request
	t, err := termsOf(g, &q.Message)
	if err != nil || t.lifetime != q.terms.lifetime || !slices.Equal(t.steps, q.terms.steps) {
		return digest, false
	}
	digest = q.Digest()
	return digest, uint64(s.Nonce)%idsPerNonce == q.offset(digest, s.Signer)
}

func (s *Seal) enlistRequest(batch *signature.Batch, g *genesis.Genesis) {
	if digest, valid := s.RequestDigest(g); valid {
		batch.AddWallet(s.Signer, digest, s.Request.signature)
	} else {
		batch.AddVerdict(false)
	}
}

// IDs gives the first and the last of the IDs that a request with q's nonce can have.
func (q *Request) IDs() (first, last unit.ID) {
	first = unit.ID(q.Nonce * idsPerNonce)
	return first, first + idsPerNonce - 1
}

// Trades reports whether q places, modifies or cancels orders, or sets leverage. It moves no money,
// and nothing in its meaning counts from its nonce, as a TWAP's slices do.
func (q *Request) Trades() bool {
	return q.Type.Places() && q.Type != eip712.TWAPOrder || q.Type.Cancels() || q.Type == eip712.UpdateLeverage
}

// Encoding is that of the whole envelope, and so identifies the request.
func (q *Request) Encoding() string { return q.raw }

// Lapsed reports whether the signer forbade its actions to arrive at that time.
// It says nothing of an order that arrived earlier and now rests.
func (s *Seal) Lapsed(now unit.Time) bool {
	return s.Request != nil && s.Request.ExpiresAfter != 0 && now > microseconds(s.Request.ExpiresAfter)
}

// Sibling is the excerpt of another action of the request that x is from.
func (x *Excerpt) Sibling(index uint8) Excerpt {
	return Excerpt{Seal: x.Seal, Index: index, Action: x.Request.actions[index]}
}

func microseconds(ms uint64) unit.Time { return unit.Time(ms) * unit.Millisecond }
