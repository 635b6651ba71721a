package volume

// This file makes references anew from a store's files, when every database that had them is lost.

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/klauspost/compress/zstd"

	"github.com/halyard-exchange/halyard/internal/store/coldstore"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// maxKeyBytes is less than the first byte of a Zstandard frame, so a key's length cannot be taken for one.
const maxKeyBytes = 32

// Reclaim makes every volume of the Set's name in a store its own, oldest first, and gives found the references of each, by key.
// It passes over those that fail the hash in their names, and returns those names.
func (s *Set) Reclaim(ctx context.Context, store coldstore.Lister, found func(references map[string][]byte) error) (damaged []string, err error) {
	sizes, err := store.List(ctx, s.Name)
	if err != nil {
		return nil, fmt.Errorf("listing %s: %w", s.Name, err)
	}
	if err := s.makeFolder(s.dir); err != nil {
		return nil, err
	}
	for _, file := range slices.Sorted(maps.Keys(sizes)) {
		id, isVolume := parseStoredName(file)
		if !isVolume {
			continue
		}
		name := s.Name + "/" + file
		content, err := readWhole(ctx, store, name, sizes[file])
		if err != nil {
			return nil, fmt.Errorf("reading %s: %w", name, err)
		}
		hash := sha256.Sum256(content)
		v := volume{id: id, size: sizes[file], span: Span{0, math.MaxInt64}, isStored: true, hash: binary.BigEndian.Uint64(hash[:])}
		if content == nil || s.nameInStore(v) != name {
			damaged = append(damaged, name)
			continue
		}
		// A copy of a running node stores the beginning of a volume under the same id. Only one file can stand for it.
		if known, isKnown := s.lookUp(id); isKnown && known.size >= v.size {
			continue
		}
		if err := s.Delete(Sealed{id: id}); err != nil {
			return nil, err
		}
		if err := s.markStored(v); err != nil {
			return nil, err
		}
		if err := found(referencesIn(id, content)); err != nil {
			return nil, err
		}
	}
	return damaged, nil
}

// parseStoredName reports false for a file of a store that is not named as a volume.
func parseStoredName(file string) (v id, ok bool) {
	first, _, _ := strings.Cut(file, "-")
	v, ok = parseID(first)
	return v, ok && strings.HasSuffix(file, localSuffix)
}

// IsStoredName reports whether a file of a store is named as a volume.
func IsStoredName(file string) bool {
	_, ok := parseStoredName(file)
	return ok
}

// readWhole returns nil for a file whose size is no volume's.
func readWhole(ctx context.Context, store coldstore.Backend, name string, size int64) ([]byte, error) {
	if ctx.Err() != nil || size <= headerBytes || size > fullBytes+MaxValueBytes {
		return nil, ctx.Err()
	}
	file, err := store.Get(ctx, name, 0, size)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	content := make([]byte, size)
	_, err = io.ReadFull(file, content)
	return content, err
}

// referencesIn reads a volume up to its trailer, or to where a crash has cut it short.
func referencesIn(v id, content []byte) map[string][]byte {
	decoder := newUnsizedDecoder()
	defer decoder.Close()
	references := map[string][]byte{}
	for rest := content[headerBytes:]; ; {
		r := wire.NewReader(rest)
		key := r.Bytes(maxKeyBytes)
		rest = r.Rest()
		value, length := readValue(decoder, rest)
		if r.Err() != nil || length == 0 {
			return references
		}
		references[string(key)] = ref{v, int64(len(content) - len(rest)), uint32(length), uint32(len(value)), digestOf(rest[:length])}.encode()
		rest = rest[length:]
	}
}

// newUnsizedDecoder is for values whose lengths no reference gives.
func newUnsizedDecoder() *zstd.Decoder {
	decoder, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(MaxValueBytes)) // fails only for a bad option
	return decoder
}

// readValue decompresses the frames with which b begins, and gives their length. That is 0 if they make no value.
func readValue(decoder *zstd.Decoder, b []byte) (value []byte, length int) {
	for more := frameLength(b); more > 0; more = frameLength(b[length:]) {
		length += more
	}
	value, err := decoder.DecodeAll(b[:length], nil)
	if err != nil {
		return nil, 0
	}
	return value, length
}

// frameLength is that of the Zstandard frame with which b begins, or 0 if there is no whole one. See RFC 8878, 3.1.1.
func frameLength(b []byte) int {
	const blockHeaderBytes, repeatedByte = 3, 1
	var header zstd.Header
	if header.Decode(b) != nil || header.Skippable || header.HasCheckSum {
		return 0
	}
	for at := header.HeaderSize; at+blockHeaderBytes <= len(b); {
		block := int(b[at]) | int(b[at+1])<<8 | int(b[at+2])<<16
		isLast, size := block&1 == 1, block>>3
		if block>>1&3 == repeatedByte {
			size = 1
		}
		if at += blockHeaderBytes + size; isLast && at <= len(b) {
			return at
		}
	}
	return 0
}
