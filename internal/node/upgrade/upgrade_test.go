package upgrade

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

var g = testkit.Genesis(4, 1)

func operator(i int) unit.Key { return signature.KeyOf(testkit.Key(fmt.Sprint("operator ", i))) }

func entries(seats ...int) (all []*File) {
	for _, i := range seats {
		all = append(all, Enter(g.ChainID, testkit.ValidatorKey(i), operator(i)))
	}
	return all
}

func signedBy(t *testing.T, height unit.Height, signers ...int) *File {
	f, err := Draft(g, height, entries(3, 2, 1, 0))
	for _, i := range signers {
		err = errors.Join(err, f.Sign(g, testkit.ValidatorKey(i)))
	}
	if err != nil {
		t.Fatal(err)
	}
	return f
}

func founding() *File {
	var founders []Seat
	for i := range g.Validators {
		founders = append(founders, Founder(g.ChainID, testkit.ValidatorKey(i), operator(i)))
	}
	return Founding(g.ChainID, founders)
}

func TestAnUpgradeBindsOnceAQuorumHasSignedIt(t *testing.T) {
	f := signedBy(t, 90)
	for _, signer := range []int{3, 3, 0, 1} {
		if _, err := f.Verify(g); !errors.Is(err, ErrInvalid) {
			t.Fatalf("before %d signed: %v", signer, err)
		}
		if err := f.Merge(g, signedBy(t, 90, signer)); err != nil {
			t.Fatal(err)
		}
	}
	spoiled := signedBy(t, 90, 0)
	spoiled.SeatOf(g.Validators[0].Key).Signature[0]++
	if err := f.Merge(g, spoiled); err != nil {
		t.Fatal(err)
	}
	terms, err := f.Verify(g)
	if err != nil || terms.Height != 90 || !slices.Equal(terms.Operators, []unit.Key{operator(0), operator(1), operator(2), operator(3)}) {
		t.Errorf("the terms are %+v, with the error %v", terms, err)
	}
	if err := f.Merge(g, signedBy(t, 91, 2)); !errors.Is(err, ErrInvalid) {
		t.Errorf("merging another draft: %v", err)
	}
}

func TestAFileThatHasBeenChangedBindsNobody(t *testing.T) {
	changes := map[string]func(*File){
		"a later height":         func(f *File) { f.Height++ },
		"no height":              func(f *File) { f.Height = 0 },
		"another chain":          func(f *File) { f.ChainID = "other" },
		"a seat left out":        func(f *File) { f.Seats = f.Seats[1:] },
		"a seat twice":           func(f *File) { f.Seats[0] = f.Seats[1] },
		"another's operator key": func(f *File) { f.Seats[0].OperatorKey = operator(9) },
		"another protocol":       func(f *File) { f.Seats[0].Protocol = genesis.Protocol2 },
		"a short proof":          func(f *File) { f.Seats[0].OperatorProof = nil },
		"a stranger":             func(f *File) { f.Seats = append(f.Seats, entries(9)[0].Seats...) },
		"a new entry": func(f *File) {
			*f.SeatOf(g.Validators[3].Key) = Enter(g.ChainID, testkit.ValidatorKey(3), operator(9)).Seats[0]
		},
	}
	for name, change := range changes {
		for _, f := range []*File{signedBy(t, 90, 0, 1, 2), founding()} {
			if _, err := f.Verify(g); err != nil {
				t.Fatal(err)
			}
			change(f)
			if _, err := f.Verify(g); !errors.Is(err, ErrInvalid) {
				t.Errorf("with %s, at height %d: %v", name, f.Height, err)
			}
		}
	}
}

func TestTheEntriesOfARunningNetworkDoNotFoundOne(t *testing.T) {
	f := signedBy(t, 90)
	f.Height = FoundingHeight
	if _, err := f.Verify(g); !errors.Is(err, ErrInvalid) {
		t.Errorf("the whole chain would be read by protocol 2: %v", err)
	}
}

func TestADraftNeedsAQuorumOfGoodOperatorKeys(t *testing.T) {
	for name, third := range map[string][]*File{
		"too few":           nil,
		"a key of anyone's": {Enter(g.ChainID, testkit.ValidatorKey(2), unit.Key{})},
		"a validator's key": {Enter(g.ChainID, testkit.ValidatorKey(2), g.Validators[2].Key)},
	} {
		if _, err := Draft(g, 90, append(entries(0, 1), third...)); !errors.Is(err, ErrInvalid) {
			t.Errorf("%s: %v", name, err)
		}
	}
	f, err := Draft(g, 90, entries(0, 1, 2))
	if err != nil {
		t.Fatal(err)
	}
	if err := f.Sign(g, testkit.ValidatorKey(3)); !errors.Is(err, ErrInvalid) {
		t.Errorf("a validator signed away its own operator key: %v", err)
	}
}

// A founder that joins again from the old cards, with a later binary, must find the network that it left.
func TestANetworkBeginsWithTheNewestProtocolThatAllFoundersName(t *testing.T) {
	f := founding()
	newest, err := f.Verify(g)
	if err != nil || newest.Protocol() != genesis.Newest {
		t.Fatalf("new founders begin with protocol %d: %v", newest.Protocol(), err)
	}
	for i := range f.Seats {
		seat := &f.Seats[i]
		seat.Protocol = 0
		seat.OperatorProof = ed25519.Sign(testkit.ValidatorKey(i), seat.message(g.ChainID, true))
		terms, err := f.Verify(g)
		if err != nil || terms.Protocol() != genesis.Protocol2 || terms.Hash() == newest.Hash() {
			t.Errorf("with %d founders of protocol 2, it begins with protocol %d and the hash %v: %v", i+1, terms.Protocol(), terms.Hash(), err)
		}
	}
	if version := Founding(g.ChainID, f.Seats).Version; version != 1 {
		t.Errorf("the file of those founders has version %d, which their release cannot read", version)
	}
}
