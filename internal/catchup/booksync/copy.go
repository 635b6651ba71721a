package booksync

// This file writes and reads a copy, which is a book in a form that needs nobody's word: an anchor, and the batches of
// every block since. Its reader checks the anchor's proof, and matches those blocks again. Its own chain gives
// or proves their cuts, so a donor chooses nothing, and each match must give the block's header.

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/halyard-exchange/halyard/internal/base/durable"
	"github.com/halyard-exchange/halyard/internal/catchup/statesync"
	"github.com/halyard-exchange/halyard/internal/catchup/transfer"
	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/internal/orders/replica"
	"github.com/halyard-exchange/halyard/internal/orders/voter"
	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// A copy is a series of sections, each after its length: the certificate, the ledger, the book unless it is
// empty, the steps, and then the batches of each block that has a cut. These bound the sections.
const (
	maxCertificateBytes = 128 << 10
	maxLedgerBytes      = statesync.MaxLedgerChunks * transfer.ChunkBytes
	maxBatchesBytes     = bytesPerWork * int64(lane.HardBlockWork)
)

const (
	// bytesPerWork is twice what a unit of a batch's work can take.
	bytesPerWork = 2 * 128
	// An anchor's ledger is given the time for ledgerShrinkage times the present one. A larger one must come faster.
	ledgerShrinkage = 4
	// maxCopyBlocks bounds the blocks with a cut since an anchor: three periods of anchors with 12 million orders, and some to spare.
	maxCopyBlocks = 16384
)

var errOldAnchor = errors.New("its anchor is older than any that an honest validator keeps")

// rootAfter is the root that the ledger had after the block of that height.
func (c Config) rootAfter(height unit.Height, head voter.Head) (unit.Hash, error) {
	for step, err := range c.stepsBetween(height, head.Height) {
		if err != nil {
			return unit.Hash{}, err
		}
		return step.Header.Parent, nil
	}
	return head.State.Root(), nil
}

// writeCopy writes the book as it is after the head.
func writeCopy(w io.Writer, cfg Config, anchor *certified, head voter.Head) error {
	return writeSections(w, w, cfg, anchor, head)
}

// writeSections is writeCopy with a writer of their own for the steps.
func writeSections(w, steps io.Writer, cfg Config, anchor *certified, head voter.Head) error {
	encodedLedger, err := os.ReadFile(cfg.Anchors.path(anchor.Height, ledgerSuffix))
	if err != nil {
		return err
	}
	state, err := statesync.LoadLedger(encodedLedger, cfg.Genesis)
	if err != nil {
		return err
	}
	if err := errors.Join(writeSection(w, anchor.Append(nil)), writeSection(w, encodedLedger)); err != nil {
		return err
	}
	if anchor.Chunks.Count > 0 {
		if err := writeFileSection(w, cfg.Anchors.path(anchor.Height, bookSuffix)); err != nil {
			return err
		}
	}
	if err := cfg.writeSteps(steps, anchor.Height, head.Height); err != nil {
		return err
	}
	from := state.Cut()
	for step, err := range cfg.stepsBetween(anchor.Height, head.Height) {
		if err != nil {
			return err
		}
		batches, err := cfg.Anchors.cuts.LoadBetween(step.Header.Height, from, step.Cut)
		if err != nil {
			return fmt.Errorf("block %d: %w", step.Header.Height, err)
		}
		var section []byte
		for _, b := range batches {
			section = wire.AppendBytes(section, b.Raw)
		}
		if err := writeSection(w, section); err != nil {
			return err
		}
		from = step.Cut
	}
	return nil
}

func writeSection(w io.Writer, section []byte) error {
	if _, err := w.Write(binary.AppendUvarint(nil, uint64(len(section)))); err != nil {
		return err
	}
	_, err := w.Write(section)
	return err
}

func writeFileSection(w io.Writer, path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	if _, err := w.Write(binary.AppendUvarint(nil, uint64(info.Size()))); err != nil {
		return err
	}
	_, err = io.CopyN(w, file, info.Size())
	return err
}

// nextSection must be read to its end before the one after.
func nextSection(r *bufio.Reader, limit int64) (*io.LimitedReader, error) {
	length, err := binary.ReadUvarint(r)
	if err != nil {
		return nil, err
	}
	if length > uint64(limit) {
		return nil, fmt.Errorf("a section of %d bytes, where %d is the most", length, limit)
	}
	return &io.LimitedReader{R: r, N: int64(length)}, nil
}

func readSection(r *bufio.Reader, limit int64) ([]byte, error) {
	section, err := nextSection(r, limit)
	if err != nil {
		return nil, err
	}
	return io.ReadAll(section)
}

// readCopy gives the book after the head, and keeps the copy's anchor and batches as this validator's own. It is safe on
// hostile bytes, and fails at the first section that is false. The copy must have come through a spool, which takes its steps out.
func readCopy(from io.Reader, cfg Config, head voter.Head) (*match.Matcher, error) {
	r := &copyReader{bufio.NewReader(from), cfg}
	anchor, anchorState, err := r.anchor(head)
	if err != nil {
		return nil, err
	}
	kept, err := cfg.Anchors.inherit(anchor)
	if err != nil {
		return nil, err
	}
	defer kept.close()
	matcher, err := r.book(anchor.Chunks, anchorState, kept.book)
	if err != nil {
		return nil, err
	}
	state, err := r.matchAllAgain(matcher, anchorState, anchor.Height, head.Height)
	if err := errors.Join(err, cfg.Anchors.cuts.Sync()); err != nil {
		return nil, err
	}
	// Saved steps may have come with another node's archive, of which only the newest ledger was checked against a commit.
	if state.Root() != head.State.Root() {
		return nil, errors.New("its blocks do not lead to this chain's ledger")
	}
	return matcher, kept.commit(anchorState)
}

// A copyReader reads the sections of a copy, in their order.
type copyReader struct {
	from *bufio.Reader
	cfg  Config
}

// certificate reads the first section, and checks that its anchor is proven.
func (r *copyReader) certificate(head voter.Head) (*certified, error) {
	encoded, err := readSection(r.from, maxCertificateBytes)
	if err != nil {
		return nil, err
	}
	anchor, err := wire.Decode[certified](encoded)
	if err != nil {
		return nil, err
	}
	isProven := anchor.isEmpty() || head.State.HasSnapshot(anchor.Height, anchor.Chunks) ||
		r.cfg.needsSigners(anchor.Height) && anchor.validAsAnchor(r.cfg.TermsAt(anchor.Height))
	if anchor.Height > head.Height || !isProven {
		return nil, errors.New("its anchor is in the future, or lacks the word of f+1")
	}
	return anchor, nil
}

// anchor reads the certificate and the ledger.
func (r *copyReader) anchor(head voter.Head) (*certified, *ledger.State, error) {
	anchor, err := r.certificate(head)
	if err != nil {
		return nil, nil, err
	}
	root, err := r.cfg.rootAfter(anchor.Height, head)
	if err != nil {
		return nil, nil, err
	}
	section, err := nextSection(r.from, maxLedgerBytes)
	if err != nil {
		return nil, nil, err
	}
	state, err := statesync.ReadLedgerWithRoot(section, r.cfg.Genesis, anchor.Height, root)
	return anchor, state, err
}

// book writes the anchor's book to kept. It restores nothing until all the bytes have proved to be the anchor's.
func (r *copyReader) book(signed block.List, state *ledger.State, kept *durable.Draft) (*match.Matcher, error) {
	if signed.Count == 0 {
		if !replica.StartsEmpty(state) {
			return nil, errors.New("its anchor's book was not empty")
		}
		return match.New(r.cfg.Genesis), nil
	}
	section, err := nextSection(r.from, int64(signed.Count)*transfer.ChunkBytes)
	if err != nil {
		return nil, err
	}
	chunks := transfer.NewChunker(kept)
	written, err := io.Copy(chunks, section)
	if err := errors.Join(err, chunks.Finish()); err != nil {
		return nil, err
	}
	if block.ListOf(chunks.Tree()) != signed {
		return nil, errors.New("its anchor's book is not the one that was proven")
	}
	return match.Restore(r.cfg.Genesis, io.NewSectionReader(kept, 0, written))
}

// matchAllAgain returns the ledger after the blocks between two heights.
func (r *copyReader) matchAllAgain(matcher *match.Matcher, state *ledger.State, from, to unit.Height) (*ledger.State, error) {
	for step, err := range r.cfg.stepsBetween(from, to) {
		if err != nil {
			return nil, err
		}
		if state, err = r.matchAgain(matcher, state, step); err != nil {
			return nil, fmt.Errorf("block %d: %w", step.Header.Height, err)
		}
	}
	return state, nil
}

// matchAgain reads a block's batches, applies them to the book, stages them, and returns the ledger after the block.
func (r *copyReader) matchAgain(matcher *match.Matcher, parent *ledger.State, step *archive.Step) (*ledger.State, error) {
	section, err := readSection(r.from, maxBatchesBytes)
	if err != nil {
		return nil, err
	}
	batches, err := batchesIn(section, parent.Cut(), step.Cut)
	if err != nil {
		return nil, err
	}
	span := spanOf(parent.Charters(), batches, step.Usage)
	result := matcher.Run(parent, replica.InputOf(step.Header.Height, step.Header.Time, step.Cut, span))
	if result.Header != step.Header {
		return nil, errors.New("the match gives another header")
	}
	matcher.Commit()
	return result.State, r.cfg.Anchors.cuts.Stage(step.Header.Height, step.Cut, batches)
}

// batchesIn decodes a section, which must have exactly the batches between two cuts.
func batchesIn(section []byte, from, to block.Cut) ([]*lane.Batch, error) {
	var raws [][]byte
	list := wire.NewReader(section)
	for len(list.Rest()) > 0 && list.Err() == nil && len(raws) < int(lane.HardBlockWork) {
		raws = append(raws, list.Bytes(len(section)))
	}
	if err := list.Close(); err != nil {
		return nil, err
	}
	return lane.Link(from, to, raws)
}

// spanOf checks signatures only in the lanes for which the block's witnesses do not vouch.
func spanOf(charters charter.History, batches []*lane.Batch, usage []block.Usage) lane.Span {
	checked := make([]lane.Checked, len(batches))
	var doubted []*lane.Checked
	for i, b := range batches {
		checked[i] = lane.Checked{Batch: b, Verdict: lane.Vouched}
		vouched := int(b.Origin) < len(usage) && usage[b.Origin].Sound
		if !vouched {
			doubted = append(doubted, &checked[i])
		}
	}
	if len(doubted) > 0 {
		lane.Verify(charters, nil, doubted)
	}
	seats := charters.Newest().Validators
	return lane.MergeAmong(checked, len(seats), seats.Sitting())
}
