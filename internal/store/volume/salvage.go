package volume

// This file takes what is left of a store's file that Reclaim has found damaged.

import (
	"bytes"
	"context"
	"fmt"
	"math"

	"github.com/halyard-exchange/halyard/internal/store/coldstore"
)

// frameMagic begins a Zstandard frame.
const frameMagic = "\x28\xb5\x2f\xfd"

// A Remnant is a value of a damaged volume. No checksum covers one value alone, so it may be wrong, and so may its key.
type Remnant struct {
	Key, Reference []byte
}

// Salvage appends to the Set every value that can be read from a damaged file of a store, and returns them in the file's order.
// The keys are keyBytes long. positionOf reports false for one that the owner does not use. The caller must Sync.
func (s *Set) Salvage(ctx context.Context, store coldstore.Backend, name string, size int64,
	keyBytes int, positionOf func(key []byte) (uint64, bool),
) (remnants []Remnant, err error) {
	content, err := readWhole(ctx, store, name, size)
	if err != nil {
		return nil, fmt.Errorf("reading %s: %w", name, err)
	}
	decoder := newUnsizedDecoder()
	defer decoder.Close()
	span := spanOf(content)
	for at := int(headerBytes) + keyBytes; at < len(content); {
		skipped := bytes.Index(content[at:], []byte(frameMagic))
		if skipped < 0 {
			break
		}
		at += skipped
		key := content[at-keyBytes : at]
		position, isKey := positionOf(key)
		value, length := readValue(decoder, content[at:])
		if isInSpan := span.Low <= position && position <= span.High; !isKey || !isInSpan || length == 0 {
			at++
			continue
		}
		reference, err := s.Append(key, position, value)
		if err != nil {
			return nil, err
		}
		remnants = append(remnants, Remnant{bytes.Clone(key), reference})
		at += length
	}
	return remnants, nil
}

// spanOf is that of a volume's trailer, or every position if it has none.
func spanOf(content []byte) Span {
	if len(content) >= trailerBytes {
		if span, _, isSealed := readTrailer(content[len(content)-trailerBytes:]); isSealed {
			return span
		}
	}
	return Span{0, math.MaxInt64}
}
