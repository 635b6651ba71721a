package lane

import (
	"cmp"
	"slices"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// lookahead is how many blocks beyond the book are fetched, and decodedAhead
	// how many of those are kept decoded, however large they are.
	lookahead    = 16
	decodedAhead = 2
	// maxDecodedAhead bounds all that is kept decoded for a book that trails, which takes about 400 bytes for each unit of work.
	maxDecodedAhead = HardBlockWork
	// sparedBlocks is how many of the newest blocks keep their batches, however short memory is.
	sparedBlocks = 4

	// MaxReplay bounds how many blocks of the usual interval a book may have before it.
	MaxReplay = 16384

	// Estimates of the memory that goes with each batch and each trail.
	entryBytes = 512
	trailBytes = 256
)

// history is the committed blocks whose batches are kept.
type history struct {
	started bool
	height  unit.Height // the ledger's
	blocks  []*Walk     // those that moved the cut, oldest first
	floor   unit.Height // no block at or below it is kept
	bytes   int

	book     unit.Height
	followed block.Cut // nil while there is no book
}

// Commit records the ledger's newest cut. Of blocks up to the first one that it
// is told of, the store keeps nothing.
func (s *Store) Commit(height unit.Height, cut block.Cut, now unit.Time) {
	if !s.fits(cut) || (s.started && height <= s.height) {
		return
	}
	cut = cut.Resized(len(s.lanes))
	if !s.started {
		s.started, s.floor = true, height
	} else if from := s.committedCut(); !slices.Equal(from, cut) {
		w := &Walk{committed: true, height: height, jumped: height > s.height+1, since: now}
		s.blocks = append(s.blocks, w)
		s.begin(w, from, cut)
		s.bytes += trailBytes * len(w.trails)
	}
	s.height = height
	for i, l := range s.lanes {
		l.commit(height, cut[i], now, strayLife*s.pace)
		// A cut that picks another branch gives the chain its room afresh. Without this,
		// a liar could so leave a whole abandoned chain behind at each of strayLife blocks.
		s.makeRoom(l)
	}
}

// A Step is what a committed block says of the lanes.
type Step struct {
	Height unit.Height
	Cut    block.Cut
	Usage  []block.Usage
}

// Rewind is Follow for a book that may be older than the blocks that are kept. It is given those that lie between.
func (s *Store) Rewind(height unit.Height, cut block.Cut, since []Step, now unit.Time) {
	var earlier []*Walk
	from := cut.Resized(len(s.lanes))
	for _, step := range since {
		to := step.Cut.Resized(len(s.lanes))
		if step.Height > s.floor || slices.Equal(from, to) {
			continue
		}
		w := &Walk{committed: true, height: step.Height, since: now}
		s.begin(w, from, to)
		w.vouch(step.Usage)
		s.bytes += trailBytes * len(w.trails)
		earlier, from = append(earlier, w), to
	}
	s.blocks, s.floor = append(earlier, s.blocks...), min(s.floor, height)
	s.Follow(height, cut)
}

func (s *Store) committedCut() block.Cut {
	cut := make(block.Cut, len(s.lanes))
	for i, l := range s.lanes {
		cut[i] = l.committed
	}
	return cut
}

func (s *Store) settle(e *entry, w *Walk) {
	height := w.height
	e.settled = true
	e.block = height
	w.bytes += entryBytes + len(e.Raw)
	s.lanes[e.Origin].looseWork -= e.Work()
	s.bytes += entryBytes + len(e.Raw)
	if !s.isNeededSoon(height) {
		e.Contents = nil // They are several times the size of the batch.
	}
}

// isNeededSoon reports whether the batches of a block are worth keeping decoded until the book gets there.
func (s *Store) isNeededSoon(height unit.Height) bool {
	var work Work
	for i, w := range s.ahead() {
		if work += w.work; i >= decodedAhead && work > maxDecodedAhead {
			break
		}
		if w.height == height {
			return true
		}
	}
	return false
}

// IsWorthDecoding reports whether so much work, which the book will need after all committed blocks, is worth keeping decoded until then.
func (s *Store) IsWorthDecoding(work Work) bool {
	for _, w := range s.ahead() {
		work += w.work
	}
	return work <= maxDecodedAhead
}

// above is the index of the first block kept that is higher than height.
func (s *Store) above(height unit.Height) int {
	i, _ := slices.BinarySearchFunc(s.blocks, height+1, func(w *Walk, h unit.Height) int { return cmp.Compare(w.height, h) })
	return i
}

// ahead is the blocks that the book will apply next, if there is a book.
func (s *Store) ahead() []*Walk {
	if s.followed == nil {
		return nil
	}
	blocks := s.blocks[s.above(s.book):]
	return blocks[:min(len(blocks), lookahead)]
}

// Follow records that the book has applied the block at height, whose cut is cut.
func (s *Store) Follow(height unit.Height, cut block.Cut) {
	if !s.fits(cut) {
		return
	}
	first, end := s.above(min(s.book, height)), s.above(height)
	s.book, s.followed = height, slices.Clone(cut.Resized(len(s.lanes)))
	skipped := 0
	for i := first; i < end; i++ {
		s.blocks[i].dropContents()
		if s.blocks[i].open > 0 {
			skipped = i + 1 // the book came from a checkpoint, so this gap will never be filled
		}
	}
	for range skipped {
		s.dropOldest()
	}
}

func (w *Walk) dropContents() {
	for _, t := range w.trails {
		for _, e := range t.found {
			e.Contents = nil
		}
	}
}

// AppendGaps appends what the book lacks of the next blocks that it must apply, oldest first.
func (s *Store) AppendGaps(gaps []Gap) []Gap {
	for _, w := range s.ahead() {
		gaps = w.AppendGaps(gaps)
	}
	return gaps
}

// Retention says how long the batches of committed blocks are kept for laggards.
type Retention struct {
	For   unit.Time
	Bytes int
	// IsOnDisk, if set, tells the blocks that laggards can be given from the disk. Those get a quarter of the bytes.
	IsOnDisk func(height unit.Height) bool
}

func (r Retention) bytesFor(height unit.Height) int {
	if r.IsOnDisk != nil && r.IsOnDisk(height) {
		return r.Bytes / 4
	}
	return r.Bytes
}

// Prune drops blocks beyond the retention once this book, and the books of a
// quorum, are past them: quorumPast is the height that those have reached.
//
// At twice the retention's bytes it waits for nobody. A witness stops signing well before
// that if other books still need its blocks, so it never has to drop the last copy of one.
func (s *Store) Prune(keep Retention, quorumPast unit.Height, now unit.Time) {
	if s.followed != nil {
		quorumPast = min(quorumPast, s.book)
	} else {
		quorumPast = 0 // The book that is being fetched will need the blocks since its checkpoint.
	}
	for len(s.blocks) > 0 {
		oldest := s.blocks[0]
		spare := oldest.height <= quorumPast && (s.bytes > keep.bytesFor(oldest.height) || now-oldest.since > keep.For)
		if !spare && (s.bytes <= 2*keep.Bytes || len(s.blocks) <= lookahead) {
			return
		}
		if s.followed != nil && oldest.height > s.book && len(s.blocks) <= MaxReplay*int(s.pace) {
			s.emptyLaterBlocks(2 * keep.Bytes)
			return
		}
		s.dropOldest()
	}
}

// emptyLaterBlocks frees the batches that the book will need last, which are fetched again when it gets there.
// It spares the newest blocks, for the sake of peers.
func (s *Store) emptyLaterBlocks(mostBytes int) {
	for i := len(s.blocks) - 1 - sparedBlocks; i >= lookahead && s.bytes > mostBytes; i-- {
		w := s.blocks[i]
		if w.bytes == 0 {
			continue
		}
		s.Close(w)
		s.removeBatchesOf(w)
		w.closed, w.open, w.work, w.bytes = false, len(w.trails), 0, 0
		for _, t := range w.trails {
			t.next, t.found, t.hasRoom = t.to, nil, true
			s.advance(t)
		}
	}
}

func (s *Store) dropOldest() {
	w := s.blocks[0]
	s.blocks[0], s.blocks, s.floor = nil, s.blocks[1:], w.height
	s.Close(w)
	s.bytes -= trailBytes * len(w.trails)
	s.removeBatchesOf(w)
}

func (s *Store) removeBatchesOf(w *Walk) {
	for _, t := range w.trails {
		for _, e := range t.found {
			s.bytes -= entryBytes + len(e.Raw)
			s.lanes[t.origin].remove(e)
		}
	}
}

// Heights are the oldest block whose batches are kept, the book's and the ledger's.
func (s *Store) Heights() (oldest, book, ledger unit.Height) { return s.floor + 1, s.book, s.height }

// BytesOf estimates the memory held by the batches that are here of the committed blocks that count.
func (s *Store) BytesOf(counts func(block unit.Height) bool) (bytes int) {
	for _, w := range s.blocks {
		if counts(w.height) {
			bytes += w.bytes
		}
	}
	return bytes
}

// RetainedBytes estimates the memory that committed batches hold.
func (s *Store) RetainedBytes() int { return s.bytes }
