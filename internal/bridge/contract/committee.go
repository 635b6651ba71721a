package contract

import (
	"maps"
	"slices"

	"github.com/halyard-exchange/halyard/internal/bridge/evm"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A Signer is one custodian's keys in the contract.
type Signer struct {
	Hot     unit.Address `json:"hot"`
	MayLock bool         `json:"may_lock"`
	Cold    unit.Address `json:"cold"`
}

// HotKey is the key that signs batches.
func (s Signer) HotKey() unit.Address { return s.Hot }

// ColdKey is the key that signs orders.
func (s Signer) ColdKey() unit.Address { return s.Cold }

// A Committee is the signers by seat, and how many must sign.
type Committee struct {
	Threshold uint8    `json:"threshold"`
	Signers   []Signer `json:"signers"`
}

// Seat is the place of the signer who has that key in that role, or -1.
func (c Committee) Seat(role func(Signer) unit.Address, key unit.Address) int {
	return slices.IndexFunc(c.Signers, func(s Signer) bool { return role(s) == key })
}

func (c Committee) signers() evm.Value {
	return evm.List(c.Signers, func(s Signer) evm.Value {
		return evm.Tuple(evm.Address(s.Hot), evm.Bool(s.MayLock), evm.Address(s.Cold))
	})
}

// A Quorum gathers signatures of one digest, by seat.
type Quorum map[int]signature.Recoverable

// Add keeps a signature if it is a sitting signer's, in that role, and reports whether it is.
func (q Quorum) Add(c Committee, role func(Signer) unit.Address, digest [32]byte, sig []byte) bool {
	if len(sig) != len(signature.Recoverable{}) {
		return false
	}
	key, ok := signature.Recover(digest, signature.Recoverable(sig))
	seat := c.Seat(role, key)
	if !ok || seat < 0 {
		return false
	}
	q[seat] = signature.Recoverable(sig)
	return true
}

func (q Quorum) value() evm.Value {
	const parityBase = 27
	return evm.List(slices.Sorted(maps.Keys(q)), func(seat int) evm.Value {
		sig := q[seat]
		return evm.Tuple(evm.Uint(seat), evm.Uint(sig[64]+parityBase), evm.Word(sig[:32]), evm.Word(sig[32:64]))
	})
}
