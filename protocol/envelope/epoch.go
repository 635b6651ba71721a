package envelope

// From protocol 5 a deposit may name an epoch of the ledger, and is then credited in no other: see genesis.EpochGap.
// Released clients decode a whole body, and would refuse a new field. So the epoch lies in one more attestation, of a
// custodian that no network has.

import (
	"encoding/binary"
	"math"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

const epochCustodian = math.MaxUint8

// EpochMark is the attestation with which a deposit names an epoch. It must be the last.
func EpochMark(epoch unit.Time) Attestation {
	mark := Attestation{Custodian: epochCustodian}
	binary.BigEndian.PutUint64(mark.Signature[:], uint64(epoch))
	return mark
}

// Epoch is the one that a deposit names, or 0 if it is good in all.
func (a *AccountAction) Epoch() unit.Time {
	if len(a.Attestations) == 0 {
		return 0
	}
	last := a.Attestations[len(a.Attestations)-1]
	if epoch := unit.Time(binary.BigEndian.Uint64(last.Signature[:])); epoch > 0 && last == EpochMark(epoch) {
		return epoch
	}
	return 0
}

// Signatures are a deposit's attestations, less the mark of its epoch.
func (a *AccountAction) Signatures() []Attestation {
	if a.Epoch() == 0 {
		return a.Attestations
	}
	return a.Attestations[:len(a.Attestations)-1]
}

// NamesEpoch reports whether any of e's deposits does. The protocols before 5 find such a deposit forged.
func (e *Envelope) NamesEpoch() bool {
	return e.hasAction(func(i int) bool { return e.Actions[i].Kind == Deposit && e.Actions[i].Account.Epoch() != 0 })
}
