package envelope

import (
	"encoding/binary"

	"github.com/halyard-exchange/halyard/protocol/eip712"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A millisecond has a thousand IDs. Cancels take the last of them, so that they
// come after any order with the same nonce.
const (
	idsPerNonce   = 1000
	firstCancelID = 700
)

// A Slot is an API wallet's own part of each millisecond's IDs, from 1 to Slots. Wallets in
// different slots can sign with the same nonce and share no ID. The ledger says which is whose.
type Slot uint8

const (
	// NoSlot is that of any other signer, whose IDs may fall anywhere.
	NoSlot Slot = 0
	// FirstSlot is that of a wallet whose account had no other when it was approved.
	FirstSlot Slot = 1
	// Slots is as many as can each hold the largest batch.
	Slots = firstCancelID / eip712.MaxOrders

	idsPerSlot = firstCancelID / Slots
)

// TakesSlot reports whether q belongs in its signer's slot. Cancels have IDs of their own, and no wallet may sign the others that do not.
func (q *Request) TakesSlot() bool {
	return q.Type.Places() || q.Type == eip712.UpdateLeverage || q.Type == eip712.UpdateIsolatedMargin
}

// InSlot is the same signed request in another slot. It is e itself if e takes none.
func (e *Envelope) InSlot(slot Slot) (*Envelope, error) {
	q := e.Request
	if q == nil || q.Slot == slot || !q.TakesSlot() {
		return e, nil
	}
	moved := *q
	moved.Slot = slot
	return Decode(moved.encode(e.Signer, e.Account))
}

// offset places a request's IDs within its millisecond. Within their range it is as good as random,
// so that two requests with one nonce and one range need not share an ID.
func (q *Request) offset(digest [32]byte, signer unit.Address) uint64 {
	first, end := 0, firstCancelID
	switch {
	case q.Type.Cancels():
		first, end = firstCancelID, idsPerNonce
	case q.Slot != NoSlot:
		first, end = int(q.Slot-1)*idsPerSlot, int(q.Slot)*idsPerSlot
	}
	draw := binary.BigEndian.Uint32(digest[:]) ^ binary.BigEndian.Uint32(signer[:])
	return uint64(first) + uint64(draw)%uint64(end-first-len(q.actions)+1)
}

// The slot is encoded in the upper half of the byte that has the signature's parity. So the ledger can check
// it without hashing the message, and a client that knows nothing of slots can still read a block.
const parityByte = len(signature.Recoverable{}) - 1

func (q *Request) appendSignatureAndSlot(b []byte) []byte {
	return append(append(b, q.signature[:parityByte]...), q.signature[parityByte]|byte(q.Slot)<<4)
}

// separateSlot leaves a byte that names no possible slot as it is, which makes the signature nobody's.
func (q *Request) separateSlot() {
	slot, parity := Slot(q.signature[parityByte]>>4), q.signature[parityByte]&0x0f
	if slot <= Slots && parity <= 1 && q.TakesSlot() {
		q.Slot, q.signature[parityByte] = slot, parity
	}
}
