package signature

import (
	"hash/maphash"
	"sync/atomic"

	"github.com/oasisprotocol/curve25519-voi/curve"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

// keySlots bounds the keys kept as points, at 200 bytes each. Finding a key's
// point costs a third as much as checking a signature in a batch.
const keySlots = 1 << 17

// A knownKey is immutable.
type knownKey struct {
	key   unit.Key
	point curve.EdwardsPoint
}

// Each key has one slot, which it takes from whichever key was there. So the
// cache needs no lock, and changes no answer. The seed keeps anyone from aiming
// at another's slot.
var (
	knownKeys [keySlots]atomic.Pointer[knownKey]
	slotSeed  = maphash.MakeSeed()
)

func slotOf(key unit.Key) *atomic.Pointer[knownKey] {
	return &knownKeys[maphash.Bytes(slotSeed, key[:])%keySlots]
}

// pointOf is the point that a key encodes, or nil. It must not be changed.
func pointOf(key unit.Key) *curve.EdwardsPoint {
	slot := slotOf(key)
	if known := slot.Load(); known != nil && known.key == key {
		return &known.point
	}
	known := &knownKey{key: key}
	if _, err := known.point.SetCompressedY((*curve.CompressedEdwardsY)(&known.key)); err != nil {
		return nil
	}
	slot.Store(known)
	return &known.point
}
