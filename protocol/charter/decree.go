package charter

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

const (
	// Notice is how many blocks after the one that commits a decree its charter begins, at the usual interval.
	Notice unit.Height = 256
	// MaxSignatures is as many as fit in an envelope.
	MaxSignatures = genesis.MaxDecreeSignatures
)

// NoticeOf is how many blocks a charter is pending for under those rules.
func NoticeOf(rules *genesis.Rules) unit.Height {
	return cmp.Or(rules.DecreeNotice, rules.Blocks(Notice))
}

// A Decree is the operators' order to amend the charter. They sign it offline, and anyone may send it.
type Decree struct {
	Genesis    unit.Hash // of the network that it is for
	Amends     Number    // it is good only while this is the newest charter, and so only once
	Expires    unit.Time // it must commit before this time
	Changes    Changes
	Signatures []Signature // in the order of their seats

	// Roll lists the seats of the charter that it amends, if they are not the founders. It is only in the decree's file, where it
	// tells an operator who is offline which seat to sign for. Nobody signs it, and a false one can only spoil a signature.
	Roll []Signer
}

// A Signer is one seat on a Decree's Roll. It has no power if it is retired.
type Signer struct {
	Name        string   `json:"name"`
	Power       int64    `json:"power"`
	OperatorKey unit.Key `json:"operator_key"`
}

// Roll is that of a decree which amends charter n.
func (h History) Roll(n Number) (roll []Signer) {
	if len(h[:n+1].Seatings()) == 0 {
		return nil
	}
	operators := h.Operators(n)
	for seat, v := range h.Terms(n).Validators {
		roll = append(roll, Signer{v.Name, v.Power, operators[seat]})
	}
	return roll
}

// A Signature is one operator's assent to a Decree.
type Signature struct {
	Seat      unit.Validator
	Signature signature.Signature
}

// Hash identifies what d orders, whoever has signed it.
func (d *Decree) Hash() unit.Hash { return unit.Sum(d.appendContent(nil)) }

// Message is what an operator signs.
func (d *Decree) Message(chainID string) []byte {
	hash := d.Hash()
	return signature.Message("halyard/decree", chainID, hash[:])
}

// Sign adds a seat's signature.
func (d *Decree) Sign(chainID string, seat unit.Validator, key ed25519.PrivateKey) {
	d.Add(Signature{seat, signature.Sign(key, d.Message(chainID))})
}

// Add puts a signature in its place, and drops any earlier one of that seat.
func (d *Decree) Add(s Signature) {
	bySeat := func(a, b Signature) int { return cmp.Compare(a.Seat, b.Seat) }
	if at, found := slices.BinarySearchFunc(d.Signatures, s, bySeat); found {
		d.Signatures[at] = s
	} else {
		d.Signatures = slices.Insert(d.Signatures, at, s)
	}
}

// SignedPower is the voting power of the seats that have signed d, given their operators' keys.
// It returns a refusal if any signature is bad.
func (d *Decree) SignedPower(g *genesis.Genesis, operators []unit.Key) (power int64, err error) {
	var batch signature.Batch
	message := d.Message(g.ChainID)
	for _, s := range d.Signatures {
		hasKey := int(s.Seat) < min(len(operators), len(g.Validators)) && signature.IsSound(operators[s.Seat])
		if !hasKey {
			return 0, refusal.Errorf(refusal.BadSignature, "seat %d has no operator key, and cannot sign a decree", s.Seat)
		}
		if g.Validators.IsRetired(s.Seat) {
			return 0, refusal.Errorf(refusal.BadSignature, "seat %d is retired, and cannot sign a decree", s.Seat)
		}
		batch.Add(operators[s.Seat], message, s.Signature)
		power += g.Validators[s.Seat].Power
	}
	if allGood, good := batch.Verify(); !allGood {
		seat := d.Signatures[slices.Index(good, false)].Seat
		return 0, refusal.Errorf(refusal.BadSignature, "the signature of seat %d is not its operator's, or is of another decree", seat)
	}
	return power, nil
}

// CheckSignatures returns a refusal unless a quorum of those operators have signed d, and nobody else.
func (d *Decree) CheckSignatures(g *genesis.Genesis, operators []unit.Key) error {
	power, err := d.SignedPower(g, operators)
	if quorum := g.Validators.Quorum(); err == nil && power < quorum {
		return refusal.Errorf(refusal.BadSignature, "operators with a power of %d have signed the decree, and it needs %d", power, quorum)
	}
	return err
}

// maxBytes leaves room in an envelope for its seal.
const maxBytes = 16<<10 - 256

// CheckSize returns a refusal if d would be too large to send once all who can have signed it.
func (d *Decree) CheckSize(validators genesis.Validators) error {
	signed := *d
	signed.Signatures = make([]Signature, min(validators.Sitting(), MaxSignatures))
	if size := len(signed.Append(nil)); size > maxBytes {
		return refusal.Errorf(refusal.TooLarge, "with its signatures the decree would have %d bytes, and one may have %d: split it", size, maxBytes)
	}
	return nil
}

// MadeBy finds the charter that d has made, if it has been enacted.
func (h History) MadeBy(d *Decree) (Number, bool) {
	if d.Amends >= h.Last() || h[d.Amends+1].Decree != d.Hash() {
		return 0, false
	}
	return d.Amends + 1, true
}

// Admit returns a refusal unless a block with that height and time may enact d, on the network with that genesis.
// It does not look at the signatures. Its verdict is the same in every release that has the protocol in force.
func (h History) Admit(d *Decree, network unit.Hash, height unit.Height, now unit.Time) error {
	last := h.Last()
	n, enacted := h.MadeBy(d)
	switch {
	case d.Genesis != network:
		return refusal.Errorf(refusal.BadRequest, "the decree is for the genesis %v, and this network's is %v", d.Genesis, network)
	case enacted:
		return refusal.Errorf(refusal.Replayed, "the decree has been enacted already: it made charter %d, which begins at height %d", n, h[n].Height)
	case d.Amends != last:
		return refusal.Errorf(refusal.Replaced, "the decree amends charter %d, but the newest is %d: draft it again", d.Amends, last)
	case h.At(height) != last:
		return refusal.Errorf(refusal.BadRequest, "charter %d is pending, and only one may be: send the decree from height %d", last, h[last].Height)
	case now >= d.Expires:
		return refusal.Errorf(refusal.Expired, "the decree expired at %v: draft it again", d.Expires.Clock())
	}
	if err := h.admitChanges(d.Changes, now); err != nil {
		return invalidChanges(err)
	}
	return nil
}

func (h History) admitChanges(changes Changes, now unit.Time) error {
	a, err := changes.whole()
	next := h.Protocol(h.Last()) + 1
	switch {
	case err != nil:
		return err
	case len(changes) == 0:
		return errors.New("the decree changes nothing")
	// A mistyped number would stop every node until a release with that protocol came out.
	case a.Protocol != 0 && a.Protocol != next:
		return fmt.Errorf("the decree sets protocol %d, but the next is %d", a.Protocol, next)
	case a.Protocol != 0 && len(changes) > 1:
		return errors.New("a decree that begins a protocol can change nothing else")
	case !a.Sharing.isEmpty() && next <= genesis.Protocol4:
		return errors.New("fees can be shared from protocol 4")
	case !a.Backstop.isEmpty() && next <= genesis.Protocol4:
		return errors.New("a backstop can be named from protocol 4")
	}
	after := h.Newest().Amendable()
	if err := changes.amend(after); err != nil {
		return err
	}
	if name, found := RetiredCustodian(after.Validators, after.Custodians); found {
		return fmt.Errorf("the retired key of %q would still attest deposits: change the custodians in the same decree", name)
	}
	if !a.Seats.isEmpty() && h.Protocol(h.Last()) >= genesis.Protocol3 && !after.Validators.CanDecree(h.Operators(h.Last())) {
		return fmt.Errorf("no further decree could pass: one holds %d signatures, and so many seats with operator keys would be no quorum", MaxSignatures)
	}
	return a.Margins.checkNotice(h, now)
}

// RetiredCustodian names a retired seat whose key is one of the custodians'.
func RetiredCustodian(seats genesis.Validators, custodians genesis.Custodians) (name string, found bool) {
	for _, key := range custodians.Keys {
		if seat, isSeated := seats.Find(key); isSeated && seats.IsRetired(seat) {
			return seats[seat].Name, true
		}
	}
	return "", false
}

// AppliedTo gives the terms that cs would make of those, or a refusal if they would not be valid.
func (cs Changes) AppliedTo(terms *genesis.Genesis) (*genesis.Genesis, error) {
	after := terms.Amendable()
	if err := cs.amend(after); err != nil {
		return nil, invalidChanges(err)
	}
	return after, nil
}

func invalidChanges(why error) error {
	return refusal.Errorf(refusal.BadRequest, "%s", strings.TrimPrefix(why.Error(), genesis.ErrInvalid.Error()+": "))
}

// Enact is the History after the block at a height has committed d, which Admit and CheckSignatures have passed.
func (h History) Enact(d *Decree, height unit.Height, rules *genesis.Rules) History {
	terms := h.Newest().Amendable()
	if err := d.Changes.amend(terms); err != nil {
		panic(fmt.Sprint("charter: a decree is enacted that was not admitted: ", err))
	}
	return append(slices.Clip(h), Charter{Height: height + NoticeOf(rules), Decree: d.Hash(), Changes: d.Changes, terms: terms})
}

func (d *Decree) appendContent(b []byte) []byte {
	b = append(b, d.Genesis[:]...)
	b = wire.AppendUint(b, d.Amends)
	b = wire.AppendInt(b, d.Expires)
	return wire.AppendList(b, d.Changes)
}

// Append encodes d.
func (d *Decree) Append(b []byte) []byte { return wire.AppendList(d.appendContent(b), d.Signatures) }

// Read decodes d.
func (d *Decree) Read(r *wire.Reader) {
	r.Fill(d.Genesis[:])
	d.Amends = wire.Uint[Number](r)
	d.Expires = wire.Int[unit.Time](r)
	d.Changes = readChanges(r)
	d.Signatures = wire.List[Signature](r, MaxSignatures)
	for i := 1; i < len(d.Signatures); i++ {
		if d.Signatures[i].Seat <= d.Signatures[i-1].Seat {
			r.Fail("a decree's signatures are repeated or out of order")
		}
	}
}

// Append encodes s.
func (s *Signature) Append(b []byte) []byte {
	return append(wire.AppendUint(b, s.Seat), s.Signature[:]...)
}

// Read decodes s.
func (s *Signature) Read(r *wire.Reader) {
	s.Seat = wire.Uint[unit.Validator](r)
	r.Fill(s.Signature[:])
}
