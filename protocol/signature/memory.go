package signature

import (
	"crypto/sha256"
	"crypto/sha512"
	"encoding/binary"
	"sync"
)

const (
	// memorySlots take 32 MiB. At the design peak, nine signatures in ten are
	// still there two seconds later.
	memorySlots = 1 << 20
	memoryLocks = 1 << 8
)

// A Memory holds signatures that were lately found good, so that an order which
// was checked in gossip costs little to check in a block, or when it is resent.
//
// It changes no answer. Each signature has one slot, which it takes from
// whichever was there, and is known by a whole hash of all that a verdict
// depends on. The zero Memory is empty, and any goroutine may use it.
type Memory struct {
	locks [memoryLocks]sync.Mutex
	slots [memorySlots]fingerprint
}

type fingerprint [sha256.Size]byte

// fingerprintOf takes the hash of R, the key and the message, and adds s.
func fingerprintOf(challenge *[sha512.Size]byte, sig *Signature) fingerprint {
	var all [sha512.Size + 32]byte
	copy(all[:], challenge[:])
	copy(all[len(challenge):], sig[32:])
	return sha256.Sum256(all[:])
}

func (m *Memory) find(f *fingerprint) (*fingerprint, *sync.Mutex) {
	i := binary.LittleEndian.Uint32(f[:]) % memorySlots
	return &m.slots[i], &m.locks[i%memoryLocks]
}

func (m *Memory) holds(f *fingerprint) bool {
	slot, lock := m.find(f)
	lock.Lock()
	defer lock.Unlock()
	return *slot == *f
}

func (m *Memory) keep(f *fingerprint) {
	slot, lock := m.find(f)
	lock.Lock()
	defer lock.Unlock()
	*slot = *f
}
