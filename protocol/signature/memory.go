package signature

import (
	"crypto/sha256"
	"crypto/sha512"
	"encoding/binary"
	"sync"
)

// memorySlots take 32 MiB. At the design peak, nine signatures in ten are
// still there two seconds later.
const memorySlots = 1 << 20

// A Memory holds signatures that were lately found good, so that an order which
// was checked in gossip costs little to check in a block, or when it is resent.
//
// It changes no answer. Each signature has one slot, which it takes from
// whichever was there, and is known by a whole hash of all that a verdict
// depends on. The zero Memory is empty, and any goroutine may use it.
type Memory struct {
	slots      [memorySlots]fingerprint // first, so that none straddles two cache lines
	mu         sync.Mutex
	prefetched byte // only keeps the compiler from dropping the loads
}

type fingerprint [sha256.Size]byte

// takeFingerprints gives one to each ed25519 signature: it hashes s with the hash of R, the key and the message.
// A wallet's has had its own since it was added.
func (s *sum) takeFingerprints() {
	for i := range s.equations {
		if c := &s.equations[i]; c.scheme == ed25519Scheme {
			var all [sha512.Size + 32]byte
			copy(all[:], c.challenge[:])
			copy(all[sha512.Size:], c.s()[:])
			s.fingerprints.Add((*[sha256.Size]byte)(&c.fingerprint), all[:])
		}
	}
	s.fingerprints.Flush()
}

func (m *Memory) slotOf(f *fingerprint) *fingerprint {
	return &m.slots[binary.LittleEndian.Uint32(f[:])%memorySlots]
}

// hasFingerprint is false if the caller judged the signature, or added a wallet's before the batch had a Memory.
// Its fingerprint is then zero, which would match any empty slot.
func (c *equation) hasFingerprint() bool { return c.fingerprint != fingerprint{} }

// recall vouches for those of the equations that the Memory holds.
//
// Nearly every slot has to be fetched from main memory. In a loop as short as the first, the processor
// fetches many at once, which it could not if a lock were taken for each.
func (m *Memory) recall(equations []equation) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for i := range equations {
		m.prefetched += m.slotOf(&equations[i].fingerprint)[0]
	}
	for i := range equations {
		c := &equations[i]
		if c.hasFingerprint() {
			c.vouched = *m.slotOf(&c.fingerprint) == c.fingerprint
		}
	}
}

// keep remembers those of the equations that were found good.
func (m *Memory) keep(equations []equation) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for i := range equations {
		c := &equations[i]
		if c.hasFingerprint() && c.vouched {
			*m.slotOf(&c.fingerprint) = c.fingerprint
		}
	}
}
