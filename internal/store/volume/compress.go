package volume

import (
	"slices"

	"github.com/klauspost/compress/zstd"

	"github.com/halyard-exchange/halyard/internal/core/shard"
)

// A vote waits while its block's outcomes are compressed. So a long value is cut into pieces, which
// are compressed side by side. Each becomes a frame of its own, and a decoder reads them as one value.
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

func (w *writer) appendCompressed(b, value []byte) []byte {
	if len(value) <= pieceBytes {
		return w.encoder().EncodeAll(value, b)
	}
	// Each piece is written into b's spare room, at a place that those before it cannot reach. The gaps are then closed.
	pieces := slices.Collect(slices.Chunk(value, pieceBytes))
	most := w.encoder().MaxEncodedSize(pieceBytes)
	b = slices.Grow(b, len(pieces)*most)
	room := b[len(b):cap(b)]
	compressors.Each(len(pieces), func(i int) {
		pieces[i] = w.encoder().EncodeAll(pieces[i], room[i*most:i*most:(i+1)*most])
	})
	for _, piece := range pieces {
		b = append(b, piece...)
	}
	return b
}
