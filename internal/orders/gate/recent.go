package gate

import (
	"encoding/binary"
	"hash/maphash"

	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// recentEnvelopes is how many envelopes are sure to be remembered: 17 seconds
// of a validator that takes 15,000 a second, in about 20 MB. An older resend is
// received again, and the book, which takes each ID once, ignores it.
const recentEnvelopes = 1 << 18

// chargedEnvelopes is how many envelopes that may be sent again are sure not to be charged again.
const chargedEnvelopes = 1 << 16

// fingerprint is enough of an envelope's hash that nobody can forge a match.
type fingerprint [16]byte

func fingerprintOf(raw []byte) fingerprint {
	hash := unit.Sum(raw)
	return fingerprint(hash[:])
}

// secretSeed is this process's own.
var secretSeed = maphash.MakeSeed()

// fingerprintOfEnvelope adds a secret hash to the eight bytes that decoding has taken, which is far cheaper than to take more.
func fingerprintOfEnvelope(e *envelope.Envelope) (f fingerprint) {
	binary.LittleEndian.PutUint64(f[copy(f[:], e.Fingerprint[:]):], maphash.Bytes(secretSeed, e.Raw))
	return f
}

// ofCancels names the cancels of the envelope, apart from the rest.
func (f fingerprint) ofCancels() fingerprint {
	f[0] ^= 1
	return f
}

// recent remembers between size and twice size of the latest fingerprints.
type recent struct {
	size         int
	newer, older map[fingerprint]struct{}
}

func newRecent(size int) *recent {
	return &recent{size: size, newer: map[fingerprint]struct{}{}, older: map[fingerprint]struct{}{}}
}

func (r *recent) has(f fingerprint) bool {
	if _, ok := r.newer[f]; ok {
		return true
	}
	_, ok := r.older[f]
	return ok
}

func (r *recent) add(f fingerprint) {
	if len(r.newer) >= r.size {
		clear(r.older)
		r.newer, r.older = r.older, r.newer
	}
	r.newer[f] = struct{}{}
}
