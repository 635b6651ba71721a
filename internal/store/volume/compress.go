package volume

import (
	"slices"

	"github.com/klauspost/compress/zstd"

	"github.com/halyard-exchange/halyard/internal/core/shard"
)

// A vote waits while its block's outcomes are compressed. So a long value is cut into pieces, which
// are compressed side by side while the first are written. Each becomes a frame of its own, and a decoder reads them as one value.
const (
	pieceBytes             = 128 << 10
	compressors shard.Crew = 8
)

func newEncoder() *zstd.Encoder {
	encoder, _ := zstd.NewWriter(nil, // fails only for a bad option
		zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithAllLitEntropyCompression(true), zstd.WithWindowSize(pieceBytes),
		zstd.WithEncoderConcurrency(int(compressors)), zstd.WithEncoderCRC(false), zstd.WithZeroFrames(true))
	return encoder
}

// A piece is part of a value, while it is being compressed.
type piece struct {
	bytes []byte // compressed, once done is closed
	done  chan struct{}
}

func (p *piece) await() []byte {
	<-p.done
	return p.bytes
}

// compress begins on the pieces of each value, in order. They lie in the writer's room, so all must be awaited before the next call.
func (w *writer) compress(values [][]byte) (ofValue [][]*piece) {
	var all []*piece
	for _, value := range values {
		first := len(all)
		for len(all) == first || len(value) > 0 {
			n := min(len(value), pieceBytes)
			all, value = append(all, &piece{value[:n], make(chan struct{})}), value[n:]
		}
		ofValue = append(ofValue, all[first:])
	}
	encoder := w.encoder()
	most := encoder.MaxEncodedSize(pieceBytes)
	w.room = slices.Grow(w.room, len(all)*most)
	room := w.room
	compressOne := func(i int) {
		all[i].bytes = encoder.EncodeAll(all[i].bytes, room[i*most:i*most:(i+1)*most])
		close(all[i].done)
	}
	if len(all) == 1 {
		compressOne(0)
	} else {
		go compressors.Each(len(all), compressOne)
	}
	return ofValue
}
