package lane

import (
	"slices"

	"github.com/halyard-exchange/halyard/protocol/envelope"
)

// These take 16 MiB. Of envelopes that 2 million others have followed, which is
// 17 s of the design peak with a signature for every message, 99% are remembered.
const (
	echoBuckets = 1 << 18
	echoWays    = 16 // one cache line
)

// echoes remembers the latest envelopes in other lanes. It lets a Writer tell a
// copy, which anyone who has seen the original could send to all n validators.
//
// When clients fail over, copies fill all the room that they are allowed, and
// an envelope that is mistaken for one is refused. That is one in 2^28.
type echoes struct {
	buckets [][echoWays]uint32 // each newest first
}

// echoOf picks a bucket, and a tag that is not zero.
func echoOf(e *envelope.Envelope) (bucket, tag uint32) {
	return uint32(e.Tag() % echoBuckets), max(uint32(e.Tag()>>32), 1)
}

func (f *echoes) add(e *envelope.Envelope) {
	if f.buckets == nil {
		f.buckets = make([][echoWays]uint32, echoBuckets)
	}
	bucket, tag := echoOf(e)
	tags := &f.buckets[bucket]
	copy(tags[1:], tags[:])
	tags[0] = tag
}

func (f *echoes) has(e *envelope.Envelope) bool {
	bucket, tag := echoOf(e)
	return f.buckets != nil && slices.Contains(f.buckets[bucket][:], tag)
}
