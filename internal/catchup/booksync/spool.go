package booksync

// This file puts on disk the copies that several donors send at once. Memory has room to rebuild only one book, so
// a copy is read, and so proved, only once all of it is here.

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/halyard-exchange/halyard/internal/base/durable"
	"github.com/halyard-exchange/halyard/internal/catchup/statesync"
	"github.com/halyard-exchange/halyard/internal/catchup/transfer"
	"github.com/halyard-exchange/halyard/internal/orders/voter"
	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A scratch is a file of sections that does not outlive the process.
type scratch struct {
	file vfs.File
	size int64
}

func newScratch(dir string) (*scratch, error) {
	file, err := durable.Scratch(dir)
	if err != nil {
		return nil, err
	}
	return &scratch{file: file}, nil
}

// An extent is a part of a scratch.
type extent struct{ offset, size int64 }

func (s *scratch) reader(e extent) io.Reader { return io.NewSectionReader(s.file, e.offset, e.size) }

// add appends a section of that length, after the length itself.
func (s *scratch) add(section io.Reader, length int64) (extent, error) {
	prefix := binary.AppendUvarint(nil, uint64(length))
	added := extent{s.size, int64(len(prefix)) + length}
	_, err := io.CopyN(io.NewOffsetWriter(s.file, added.offset), io.MultiReader(bytes.NewReader(prefix), section), added.size)
	if err != nil {
		return extent{}, err
	}
	s.size += added.size
	return added, nil
}

// addNext appends a copy's next section.
func (s *scratch) addNext(from *bufio.Reader, limit int64) (extent, error) {
	section, err := nextSection(from, limit)
	if err != nil {
		return extent{}, err
	}
	return s.add(section, section.N)
}

// A spool takes in copies of the book that goes with one ledger. Most of a copy is batches, which are the same in all.
// Those are checked as they come and are kept once, so that each further donor costs little disk. It is safe for concurrent use.
type spool struct {
	cfg Config

	mu       sync.Mutex // also held during a check, so that only one section is in memory
	shared   *scratch   // nil until it is needed
	byHeight map[unit.Height]extent

	countMu sync.Mutex
	count   *blockCount // nil until it is needed
}

// A blockCount says how many of the blocks after a height are not empty.
type blockCount struct {
	after  unit.Height
	blocks int
}

func newSpool(cfg Config) *spool { return &spool{cfg: cfg, byHeight: map[unit.Height]extent{}} }

// close needs every take to have returned.
func (s *spool) close() {
	if s.shared != nil {
		_ = s.shared.file.Close() // It has no name, so nothing can be lost.
	}
}

// take receives a whole copy, and returns it for readCopy. What is not shared goes to own. Before each section it tells
// expect about how large a true one is, by what this validator knows without the donor's word.
func (s *spool) take(from io.Reader, own *scratch, head voter.Head, seen sighting, expect func(bytes int64)) (io.Reader, error) {
	r := &copyReader{bufio.NewReader(from), s.cfg}
	anchor, err := takeAnchor(r, own, head, expect)
	if err != nil {
		return nil, err
	}
	if err := r.takeSteps(anchor.Height, head.Height, expect); err != nil {
		return nil, err
	}
	if err := s.checkAge(anchor.Height, head.Height); err != nil {
		return nil, err
	}
	if err := s.cfg.checkSigners(anchor, head, seen); err != nil {
		return nil, err
	}
	parts := []io.Reader{own.reader(extent{0, own.size})}
	var previous *archive.Step
	for step, err := range s.cfg.stepsBetween(anchor.Height, head.Height) {
		if err != nil {
			return nil, err
		}
		for _, used := range step.Usage {
			expect(bytesPerWork * int64(used.Work))
		}
		part, err := s.takeBatches(r.from, own, previous, step)
		if err != nil {
			return nil, fmt.Errorf("block %d: %w", step.Header.Height, err)
		}
		parts = append(parts, part)
		previous = step
	}
	return io.MultiReader(parts...), nil
}

// checkAge refuses an anchor that is followed by over maxCopyBlocks. That must be done before any batches are kept, or
// each liar could leave on disk those of another stretch of the chain. Each block is counted once for all donors.
func (s *spool) checkAge(anchor, head unit.Height) error {
	most := maxCopyBlocks * s.cfg.Genesis.Rules.Pace()
	if head-anchor <= unit.Height(most) {
		return nil
	}
	s.countMu.Lock()
	defer s.countMu.Unlock()
	if s.count == nil {
		s.count = &blockCount{after: head} // A later head has the same ledger, so it adds only empty blocks.
	}
	count := s.count
	for count.after > anchor && count.blocks <= most {
		step, err := s.cfg.stepAt(count.after)
		if err != nil {
			return err
		}
		if step != nil {
			count.blocks++
		}
		count.after--
	}
	if count.blocks > most && anchor <= count.after {
		return errOldAnchor
	}
	return nil
}

// takeAnchor receives the certificate, the ledger and the book.
func takeAnchor(r *copyReader, own *scratch, head voter.Head, expect func(bytes int64)) (*certified, error) {
	var present byteCounter
	if err := statesync.WriteLedger(&present, head.State); err != nil {
		return nil, err
	}
	expect(ledgerShrinkage * int64(present))
	anchor, err := r.certificate(head)
	if err != nil {
		return nil, err
	}
	encoded := anchor.Append(nil)
	if _, err := own.add(bytes.NewReader(encoded), int64(len(encoded))); err != nil {
		return nil, err
	}
	if _, err := own.addNext(r.from, maxLedgerBytes); err != nil {
		return nil, err
	}
	if anchor.Chunks.Count == 0 {
		return anchor, nil
	}
	bookBytes := int64(anchor.Chunks.Count) * transfer.ChunkBytes
	expect(bookBytes)
	_, err = own.addNext(r.from, bookBytes)
	return anchor, err
}

type byteCounter int64

func (c *byteCounter) Write(p []byte) (int, error) {
	*c += byteCounter(len(p))
	return len(p), nil
}

// takeBatches receives a block's section, and returns it with its length.
func (s *spool) takeBatches(from *bufio.Reader, own *scratch, previous, step *archive.Step) (io.Reader, error) {
	received, err := own.addNext(from, maxBatchesBytes)
	if err != nil {
		return nil, err
	}
	if previous == nil {
		return own.reader(received), nil // The cut before it is in the anchor's ledger, so only readCopy can check it.
	}
	own.size = received.offset // The next section takes its place.

	s.mu.Lock()
	defer s.mu.Unlock()
	section, err := readSection(bufio.NewReader(own.reader(received)), maxBatchesBytes)
	if err != nil {
		return nil, err
	}
	if _, err := batchesIn(section, previous.Cut, step.Cut); err != nil {
		return nil, err
	}
	return s.share(step.Header.Height, section)
}

// share keeps a block's true section, unless it has one. It needs the lock.
func (s *spool) share(height unit.Height, section []byte) (_ io.Reader, err error) {
	if kept, found := s.byHeight[height]; found {
		return s.shared.reader(kept), nil
	}
	if s.shared == nil {
		s.shared, err = newScratch(s.cfg.Dir)
		if err != nil {
			return nil, err
		}
	}
	kept, err := s.shared.add(bytes.NewReader(section), int64(len(section)))
	if err != nil {
		return nil, err
	}
	s.byHeight[height] = kept
	return s.shared.reader(kept), nil
}
