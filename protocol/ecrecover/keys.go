package ecrecover

import (
	"hash/maphash"
	"sync/atomic"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

// The cache of keys has 131,072 slots, and a key takes about 100 bytes. An address may use any slot of one
// set. With one slot each, 20,000 traders would evict each other for 4% of their signatures.
const (
	keySets     = 1 << 15
	slotsPerSet = 4
)

// A knownKey is a key that this process has recovered itself. It is immutable.
type knownKey struct {
	address unit.Address
	point   point
}

// The cache needs no lock, since losing a key changes no answer. The seed keeps anyone from aiming at another's set.
var (
	knownKeys [keySets][slotsPerSet]atomic.Pointer[knownKey]
	setSeed   = maphash.MakeSeed()
	evictions atomic.Uint32
)

func setOf(address unit.Address) *[slotsPerSet]atomic.Pointer[knownKey] {
	return &knownKeys[maphash.Bytes(setSeed, address[:])%keySets]
}

// findKey gives nil if the address's key is not known.
func findKey(address unit.Address) *knownKey {
	set := setOf(address)
	for i := range set {
		if key := set[i].Load(); key != nil && key.address == address {
			return key
		}
	}
	return nil
}

func keepKey(key *knownKey) {
	set := setOf(key.address)
	for i := range set {
		if held := set[i].Load(); held == nil || held.address == key.address {
			set[i].Store(key)
			return
		}
	}
	set[evictions.Add(1)%slotsPerSet].Store(key)
}
