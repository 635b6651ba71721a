package signature

import (
	"hash/maphash"
	"sync/atomic"

	"github.com/oasisprotocol/curve25519-voi/curve"

	"github.com/halyard-exchange/halyard/protocol/signature/internal/edwards8"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// keySlots bounds the keys that a cache keeps, at 200 bytes each.
const keySlots = 1 << 17

// A keyCache keeps the points that keys encode, since finding one takes a square root.
//
// Each key has one slot, which it takes from whichever key was there. So the cache
// needs no lock, and changes no answer. Its points must not be changed.
type keyCache[Point any] [keySlots]atomic.Pointer[knownKey[Point]]

type knownKey[Point any] struct {
	key   unit.Key
	point Point
}

var (
	libraryKeys keyCache[curve.EdwardsPoint]
	vectorKeys  keyCache[edwards8.Point]

	// slotSeed keeps anyone from aiming at another's slot.
	slotSeed = maphash.MakeSeed()
)

func (c *keyCache[Point]) slotOf(key unit.Key) *atomic.Pointer[knownKey[Point]] {
	return &c[maphash.Bytes(slotSeed, key[:])%keySlots]
}

// find gives nil if the key's point is not kept.
func (c *keyCache[Point]) find(key unit.Key) *Point { return c.slotOf(key).Load().pointIfOf(key) }

// pointIfOf gives nil unless known, which may be nil, is of that key.
func (known *knownKey[Point]) pointIfOf(key unit.Key) *Point {
	if known == nil || known.key != key {
		return nil
	}
	return &known.point
}

func (c *keyCache[Point]) keep(known *knownKey[Point]) { c.slotOf(known.key).Store(known) }

// pointOf is the point that a key encodes, in the curve library's form. It is nil if there is no such point.
func pointOf(key unit.Key) *curve.EdwardsPoint {
	if point := libraryKeys.find(key); point != nil {
		return point
	}
	point := decodePoint(key)
	if point != nil {
		libraryKeys.keep(&knownKey[curve.EdwardsPoint]{key: key, point: *point})
	}
	return point
}

// decodePoint follows ZIP-215, under which any encoding of a point will do. It gives nil if there is no such point.
func decodePoint(encoding [32]byte) *curve.EdwardsPoint {
	point, err := new(curve.EdwardsPoint).SetCompressedY((*curve.CompressedEdwardsY)(&encoding))
	if err != nil {
		return nil
	}
	return point
}
