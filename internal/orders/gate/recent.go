package gate

import (
	"encoding/binary"
	"hash/maphash"
	"math/bits"

	"github.com/halyard-exchange/halyard/internal/core/prefetch"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// recentEnvelopes is how many envelopes are sure to be remembered: 17 seconds
// of a validator that takes 15,000 a second, in 16 MiB. An older resend is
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

// recent remembers between size and twice size of the latest fingerprints. Nearly every search misses the
// processor's cache, so they lie in flat tables, whose places can be fetched ahead.
type recent struct {
	tables [2]table
	newer  int // of those
	count  int // in that one
	size   int
}

// A table is never over half full. A fingerprint lies in the first free place from its own, and a free place is zero.
type table []fingerprint

func newRecent(size int) *recent {
	return &recent{size: size, tables: [2]table{make(table, 2*size), make(table, 2*size)}}
}

// home goes by the secret half of a fingerprint, so nobody can make a long run of full places.
func (t table) home(f fingerprint) int {
	place, _ := bits.Mul64(binary.LittleEndian.Uint64(f[8:]), uint64(len(t)))
	return int(place)
}

// placeOf is where f is, or else would go.
func (t table) placeOf(f fingerprint) *fingerprint {
	i := t.home(f)
	for t[i] != f && t[i] != (fingerprint{}) {
		i = (i + 1) % len(t)
	}
	return &t[i]
}

// fetch needs no lock.
func (r *recent) fetch(f fingerprint) {
	for _, t := range r.tables {
		prefetch.Line(&t[t.home(f)])
	}
}

func (r *recent) has(f fingerprint) bool {
	return *r.tables[0].placeOf(f) == f || *r.tables[1].placeOf(f) == f
}

func (r *recent) add(f fingerprint) {
	if *r.tables[r.newer].placeOf(f) == f {
		return
	}
	if r.count == r.size {
		r.newer, r.count = 1-r.newer, 0
		clear(r.tables[r.newer])
	}
	*r.tables[r.newer].placeOf(f) = f
	r.count++
}
