package admission

import (
	"encoding/binary"

	"github.com/halyard-exchange/halyard/internal/core/offheap"
	"github.com/halyard-exchange/halyard/internal/core/prefetch"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// The table takes 16 MiB. It remembers nearly all of the last million envelopes, which
// is 8 s of the design peak with a signature for every message.
const (
	copyBuckets = 1 << 18
	copyWays    = 8 // one cache line
)

// marks is what this validator knows of an envelope.
type marks uint64

// A lane may carry an envelope's cancels without the rest. So each of the first four marks speaks
// of the cancels, and the bit above it says the same of the whole envelope. See marks.of.
const (
	heard     marks = 1 << 0 // another lane carries it
	committed marks = 1 << 2 // a committed block has taken it
	carried   marks = 1 << 4 // this lane carries it
	onStandby marks = 1 << 6 // it is a backup, and is held

	awaitsBlock marks = 1 << 8 // it has an account action, and has been let in whole
	keptEarly   marks = 1 << 9 // its cancels are kept until their orders appear

	queued  marks = 1 << 10 // its cancels have been let in, and wait for their turn unless they are carried
	assured marks = 1 << 11 // its cancels are Assured
	// fallsShort says that it has gone without its placements, and that one of its replacements may do nothing then.
	fallsShort marks = 1 << 12
	unheeded   marks = 1 << 13 // the first block to take it may have left a cancel undone
	retried    marks = 1 << 14 // it is a retry with no flag, and is held; like the first four, it has a bit above it

	// An entry keeps its marks in the bits of the fingerprint that its bucket already implies.
	markBits = copyBuckets - 1
)

// of turns any of the first four marks into the marks that say so of all that a lane would carry of e.
func (m marks) of(e *envelope.Envelope) marks {
	if e.CancelsOnly {
		return m
	}
	return m.ofWhole()
}

func (m marks) ofWhole() marks { return m << 1 }

// any reports whether m has any of the wanted marks.
func (m marks) any(wanted marks) bool { return m&wanted != 0 }

// copies remembers the latest envelopes that this validator has seen, by their fingerprints.
type copies struct {
	buckets [][copyWays]uint64 // each has its newest entry first
	memory  offheap.Pool       // of the buckets
}

func newCopies() *copies {
	c := new(copies)
	c.buckets = offheap.MakeTable[[copyWays]uint64](&c.memory, copyBuckets)
	return c
}

// locate returns the bucket of an envelope, and what tells its entry from the others there.
func (c *copies) locate(f unit.Fingerprint) (bucket *[copyWays]uint64, identity uint64) {
	fingerprint := binary.LittleEndian.Uint64(f[:])
	return &c.buckets[fingerprint&markBits], fingerprint &^ markBits
}

// marksOf returns no marks for an envelope that has not been seen, or has been forgotten.
func (c *copies) marksOf(e *envelope.Envelope) marks { return c.marksUnder(e.Fingerprint) }

func (c *copies) marksUnder(f unit.Fingerprint) marks {
	bucket, identity := c.locate(f)
	for _, entry := range bucket {
		if entry&^markBits == identity {
			return marks(entry & markBits)
		}
	}
	return 0
}

// mark adds marks to an envelope, and returns those that it had before.
func (c *copies) mark(e *envelope.Envelope, m marks) (before marks) {
	bucket, identity := c.locate(e.Fingerprint)
	for i, entry := range bucket {
		if entry&^markBits == identity {
			bucket[i] |= uint64(m)
			return marks(entry & markBits)
		}
	}
	copy(bucket[1:], bucket[:])
	bucket[0] = identity | uint64(m)
	return 0
}

// advance records that e has been heard, committed, carried or held, and returns the marks that it had before.
func (c *copies) advance(e *envelope.Envelope, step marks) (before marks) {
	return c.mark(e, step|step.of(e))
}

func (c *copies) unmark(e *envelope.Envelope, m marks) {
	bucket, identity := c.locate(e.Fingerprint)
	for i, entry := range bucket {
		if entry&^markBits == identity {
			bucket[i] &^= uint64(m)
		}
	}
}

// fetch has the memory of many envelopes' entries fetched side by side, instead of one after another.
func (c *copies) fetch(envelopes []*envelope.Envelope) {
	for _, e := range envelopes {
		bucket, _ := c.locate(e.Fingerprint)
		prefetch.Line(bucket)
	}
}
