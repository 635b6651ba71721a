// Package upgrade makes and checks upgrade.json, the file that says at which height protocol 2 begins and
// which operator key each seat has. Every node keeps one beside its genesis, which cannot take new fields.
//
// Each seat first names its operator key in an Entry, which its consensus key signs. There are then two cases:
//
//   - A network that began with protocol 1 drafts a File for a height above its chain, and a quorum signs that.
//     Any block that a quorum has voted for is known to an honest signer, and so lies below the height.
//   - A new network begins at height 1. Every seat says so in its entry, so the file needs no other signature.
//     It begins with the newest protocol that all those entries name, so the same entries always found the same network.
//
// Like a vote, these signatures name the chain by its id and not by the hash of its genesis.
// So founders may still edit markets and rules. The package does no I/O.
package upgrade

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"

	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// The versions of the file's layout.
const (
	Version       = 3
	secondVersion = 2 // still that of a file with no fee
	firstVersion  = 1 // still that of a file whose entries name no protocol
)

// FoundingHeight is the Height of a network that has never had protocol 1.
const FoundingHeight unit.Height = 1

// ErrInvalid is wrapped by every complaint about a file.
var ErrInvalid = errors.New("bad_upgrade")

// A File is upgrade.json at any stage: one seat's entry with no height yet, a draft, or a draft with signatures.
type File struct {
	Version int         `json:"version"`
	ChainID string      `json:"chain_id"`
	Height  unit.Height `json:"height"`
	Seats   []Seat      `json:"seats"`
	// WithdrawalFee is only for a new network. No entry signs it: its founders compare the hash, and nodes with different ones refuse each other.
	WithdrawalFee unit.Micros `json:"withdrawal_fee,omitempty"`
}

// An Entry is a validator's word on which key its operator signs decrees with.
type Entry struct {
	OperatorKey   unit.Key `json:"operator_key"`
	OperatorProof []byte   `json:"operator_proof"` // by the consensus key
	// Protocol is the newest that a founder's binary has. Founders of protocol 2 left it out.
	Protocol genesis.Protocol `json:"protocol,omitempty"`
}

func (e Entry) message(chainID string, isFounder bool) []byte {
	content := wire.AppendBool(e.OperatorKey[:], isFounder)
	if e.Protocol != 0 {
		content = wire.AppendUint(content, e.Protocol)
	}
	return signature.Message("halyard/operator", chainID, content)
}

// A Seat is one validator's part of a File.
type Seat struct {
	Key unit.Key `json:"key"` // the consensus key
	Entry
	Signature []byte `json:"signature,omitempty"` // of the height and of every operator key
}

// Enter is the first step of a seat in a network that has protocol 1.
func Enter(chainID string, consensus ed25519.PrivateKey, operator unit.Key) *File {
	entry := Entry{OperatorKey: operator}
	entry.OperatorProof = ed25519.Sign(consensus, entry.message(chainID, false))
	return &File{Version: firstVersion, ChainID: chainID, Seats: []Seat{{Key: signature.KeyOf(consensus), Entry: entry}}}
}

// Founder is a seat of a network that has yet to make its first block.
func Founder(chainID string, consensus ed25519.PrivateKey, operator unit.Key) Seat {
	return FounderUnder(genesis.Newest, chainID, consensus, operator)
}

// FounderUnder is Founder for a network that is to begin with that protocol.
func FounderUnder(protocol genesis.Protocol, chainID string, consensus ed25519.PrivateKey, operator unit.Key) Seat {
	entry := Entry{OperatorKey: operator, Protocol: protocol}
	entry.OperatorProof = ed25519.Sign(consensus, entry.message(chainID, true))
	return Seat{Key: signature.KeyOf(consensus), Entry: entry}
}

// Founding is the file of a new network, given all of its founders.
func Founding(chainID string, founders []Seat) *File {
	f := &File{Version: firstVersion, ChainID: chainID, Height: FoundingHeight, Seats: founders}
	if slices.ContainsFunc(founders, func(s Seat) bool { return s.Protocol != 0 }) {
		f.Version = secondVersion
	}
	return f
}

// WithFee has a new network charge for withdrawals from its first block. It returns f.
func (f *File) WithFee(fee unit.Micros) *File {
	if f.WithdrawalFee = fee; fee != 0 {
		f.Version = Version
	}
	return f
}

// Draft gathers what Enter returned for a quorum of seats or more into a file for them to sign.
func Draft(g *genesis.Genesis, height unit.Height, entries []*File) (*File, error) {
	if height <= FoundingHeight {
		return nil, fmt.Errorf("%w: the height must be above %d", ErrInvalid, FoundingHeight)
	}
	f := &File{Version: firstVersion, ChainID: g.ChainID, Height: height}
	for _, entry := range entries {
		for _, seat := range entry.Seats {
			f.Seats = append(f.Seats, Seat{Key: seat.Key, Entry: seat.Entry})
		}
	}
	_, err := f.Terms(g)
	return f, err
}

// Terms is what the file proposes. It checks the entries, and not whether enough seats have signed.
func (f *File) Terms(g *genesis.Genesis) (genesis.Upgrade, error) {
	terms := genesis.Upgrade{Height: f.Height, Operators: make([]unit.Key, len(g.Validators)), WithdrawalFee: f.WithdrawalFee}
	if f.ChainID != g.ChainID {
		return terms, fmt.Errorf("%w: it is for the network %q, not %q", ErrInvalid, f.ChainID, g.ChainID)
	}
	if f.Height == 0 {
		return terms, fmt.Errorf("%w: it has no height: it is an entry, for halyard upgrade draft", ErrInvalid)
	}
	var entered int64
	for _, seat := range f.Seats {
		number, err := f.checkEntry(g, seat)
		if err != nil {
			return terms, fmt.Errorf("%w: %w", ErrInvalid, err)
		}
		if terms.Operators[number] != (unit.Key{}) {
			return terms, fmt.Errorf("%w: %s has two entries", ErrInvalid, g.Validators[number].Name)
		}
		terms.Operators[number] = seat.OperatorKey
		entered += g.Validators[number].Power
		if offered := max(seat.Protocol, genesis.Protocol2); terms.Founding == 0 || offered < terms.Founding {
			terms.Founding = offered
		}
	}
	if terms.WithdrawalFee != 0 && terms.Protocol() < genesis.Protocol4 {
		return terms, fmt.Errorf("%w: only a founding whose cards all have protocol 4 can set a fee", ErrInvalid)
	}
	needed := g.Validators.Quorum() // or no decree could ever pass
	if f.Height == FoundingHeight {
		needed = g.Validators.Power()
	}
	if entered < needed {
		return terms, fmt.Errorf("%w: the seats with an entry have a power of %d, and %d is needed", ErrInvalid, entered, needed)
	}
	return terms, nil
}

func (f *File) checkEntry(g *genesis.Genesis, seat Seat) (unit.Validator, error) {
	number, found := g.Validators.Find(seat.Key)
	if !found || g.Validators[number].Key != seat.Key {
		return 0, fmt.Errorf("%v is not the consensus key of a validator", seat.Key)
	}
	name := g.Validators[number].Name
	if !verify(seat.Key, seat.message(f.ChainID, f.Height == FoundingHeight), seat.OperatorProof) {
		return 0, fmt.Errorf("%s has not signed its entry for this purpose, or it was changed since", name)
	}
	if err := CheckOperatorKey(g, seat.OperatorKey); err != nil {
		return 0, fmt.Errorf("%s: %w", name, err)
	}
	return number, nil
}

// CheckOperatorKey refuses a key for which anyone or nobody could sign, and one that is on a validator's machine.
func CheckOperatorKey(g *genesis.Genesis, key unit.Key) error {
	if !signature.IsSound(key) {
		return fmt.Errorf("the operator key %v is not a sound public key", key)
	}
	if _, found := g.Validators.Find(key); found {
		return fmt.Errorf("the operator key %v is a validator's own key", key)
	}
	return nil
}

// Sign adds the signature of a seat, which must have an entry. The caller has checked that the key has
// signed no vote at the file's height or above, and sees to it that protocol 1 signs none from now on.
func (f *File) Sign(g *genesis.Genesis, consensus ed25519.PrivateKey) error {
	terms, err := f.Terms(g)
	if err != nil {
		return err
	}
	seat := f.SeatOf(signature.KeyOf(consensus))
	if seat == nil {
		return fmt.Errorf("%w: it lacks this validator's entry: have it drafted again", ErrInvalid)
	}
	seat.Signature = ed25519.Sign(consensus, termsMessage(f.ChainID, terms))
	return nil
}

func termsMessage(chainID string, terms genesis.Upgrade) []byte {
	hash := terms.Hash()
	return signature.Message("halyard/upgrade", chainID, hash[:])
}

// SeatOf is nil if the validator with that consensus key has no entry.
func (f *File) SeatOf(key unit.Key) *Seat {
	for i := range f.Seats {
		if f.Seats[i].Key == key {
			return &f.Seats[i]
		}
	}
	return nil
}

// Merge adds the good signatures of another copy of the same draft.
func (f *File) Merge(g *genesis.Genesis, other *File) error {
	terms, err := f.Terms(g)
	if err != nil {
		return err
	}
	others, err := other.Terms(g)
	if err != nil {
		return err
	}
	if terms.Hash() != others.Hash() {
		return fmt.Errorf("%w: it is another draft, with the hash %v and not %v", ErrInvalid, others.Hash(), terms.Hash())
	}
	for _, seat := range other.Seats {
		if verify(seat.Key, termsMessage(f.ChainID, terms), seat.Signature) {
			f.SeatOf(seat.Key).Signature = seat.Signature
		}
	}
	return nil
}

// Verify returns the file's terms if they bind the network.
func (f *File) Verify(g *genesis.Genesis) (genesis.Upgrade, error) {
	terms, err := f.Terms(g)
	if err != nil || f.Height == FoundingHeight {
		return terms, err
	}
	var signed int64
	message := termsMessage(f.ChainID, terms)
	for _, seat := range f.Seats {
		if verify(seat.Key, message, seat.Signature) {
			number, _ := g.Validators.Find(seat.Key) // Terms has found it
			signed += g.Validators[number].Power
		}
	}
	if signed < g.Validators.Quorum() {
		return terms, fmt.Errorf("%w: its signers have a power of %d, and %d is needed", ErrInvalid, signed, g.Validators.Quorum())
	}
	return terms, nil
}

func verify(key unit.Key, message, sig []byte) bool {
	return len(sig) == ed25519.SignatureSize && signature.Verify(key, message, signature.Signature(sig))
}
