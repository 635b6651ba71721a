package admission

import (
	"encoding/binary"

	"github.com/halyard-exchange/halyard/protocol/envelope"
)

// The table takes 16 MiB. It remembers nearly all of the last million envelopes, which
// is 8 s of the design peak with a signature for every message.
const (
	copyBuckets = 1 << 18
	copyWays    = 8 // one cache line
)

// A copyState is what is known of an envelope from other lanes.
type copyState uint64

const (
	unseen    copyState = iota
	heard               // another lane carries it
	committed           // a committed block has taken it

	stateBits = 3
)

// copies remembers the latest envelopes in the lanes.
type copies struct {
	// Each entry is an identity whose lowest bits hold a copyState. A bucket has its newest first.
	buckets [][copyWays]uint64
	fetched uint64 // see keySet.fetch
}

func newCopies() *copies { return &copies{buckets: make([][copyWays]uint64, copyBuckets)} }

// identityOf tells an envelope from others, and from itself when only its cancels are carried.
func identityOf(e *envelope.Envelope, cancelsOnly bool) uint64 {
	identity := binary.LittleEndian.Uint64(e.Fingerprint[:]) &^ stateBits
	if cancelsOnly {
		identity ^= stateBits + 1
	}
	return identity
}

func (c *copies) bucketOf(identity uint64) *[copyWays]uint64 {
	return &c.buckets[identity>>32%copyBuckets]
}

// stateOf says how far other lanes have got with all that this lane would carry of e.
func (c *copies) stateOf(e *envelope.Envelope) copyState {
	state := c.find(identityOf(e, false))
	if e.CancelsOnly {
		state = max(state, c.find(identityOf(e, true)))
	}
	return state
}

func (c *copies) find(identity uint64) copyState {
	for _, entry := range c.bucketOf(identity) {
		if entry&^stateBits == identity {
			return copyState(entry & stateBits)
		}
	}
	return unseen
}

// raise records that envelopes have got at least as far as state.
func (c *copies) raise(envelopes []*envelope.Envelope, state copyState) {
	var sum uint64
	for _, e := range envelopes { // This loop waits for all their memory at once.
		sum += c.bucketOf(identityOf(e, e.CancelsOnly))[0]
	}
	c.fetched = sum
	for _, e := range envelopes {
		c.raiseOne(identityOf(e, e.CancelsOnly), state)
	}
}

func (c *copies) raiseOne(identity uint64, state copyState) {
	bucket := c.bucketOf(identity)
	for i, entry := range bucket {
		if entry&^stateBits == identity {
			bucket[i] = max(entry, identity|uint64(state))
			return
		}
	}
	copy(bucket[1:], bucket[:])
	bucket[0] = identity | uint64(state)
}
