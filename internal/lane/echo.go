package lane

import (
	"encoding/binary"

	"github.com/halyard-exchange/halyard/protocol/envelope"
)

const (
	// echoMemory is how many envelopes are sure to be remembered: 17 s of the
	// brief's peak with a signature for every message.
	echoMemory = 1 << 21
	echoWords  = echoMemory / 2 // 8 MiB
)

// echoes is a Bloom filter of the envelopes in other lanes. It lets a Writer
// tell a copy, which anyone who has seen the original could send to all n
// validators. Mistaking a new envelope for one costs it only its priority.
type echoes struct {
	newer, older []uint64
	count        int
}

// echoBits picks three bits of one word. A signature's first half is as good as a hash.
func echoBits(e *envelope.Envelope) (word, bits uint64) {
	r := binary.LittleEndian.Uint64(e.Signature[:])
	return r % echoWords, 1<<(r>>32&63) | 1<<(r>>40&63) | 1<<(r>>48&63)
}

func (f *echoes) add(e *envelope.Envelope) {
	if f.count%echoMemory == 0 {
		f.newer, f.older = make([]uint64, echoWords), f.newer
	}
	word, bits := echoBits(e)
	f.newer[word] |= bits
	f.count++
}

func (f *echoes) has(e *envelope.Envelope) bool {
	word, bits := echoBits(e)
	return (f.newer != nil && f.newer[word]&bits == bits) || (f.older != nil && f.older[word]&bits == bits)
}
