package history

// This file indexes the blocks that a stream has passed over, once the archive has them.

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/internal/store/coldstore"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// mendBlocks is how many missed blocks are indexed before a new one has its turn.
	mendBlocks = 64
	// mendTime is when a step ends with fewer, since each block may take round trips to a cold store.
	mendTime = 250 * time.Millisecond
	// lookEvery is how often the archive is looked at for missed blocks while no new one comes.
	lookEvery = 250 * time.Millisecond
	// never is a wait with no end.
	never = time.Duration(-1)
)

// mending is how a stream's work on its holes stands.
type mending struct {
	turn       int // counts the attempts that mended nothing, so that each hole has its turn
	inVain     int // such attempts in a row, since the archive's Fills was fills
	fills      uint64
	doneAt     atomic.Uint64 // one more than the Fills at which no hole could be mended, or 0
	restsUntil time.Time
	isSlow     bool // The last step took over mendTime, so the next waits until no new block does.
}

func (m *mending) reopen() {
	m.inVain = 0
	m.doneAt.Store(0)
}

// IsMending reports whether the index has yet to take in something of the past that the archive has. It reads no disk.
func (x *Index) IsMending() bool {
	x.values.mu.RLock()
	isCounting := x.values.counting
	x.values.mu.RUnlock()
	canRewind := x.awaitsRewind() && !x.needsLostFile.Load()
	return isCounting || x.needsOldBlocks() || canRewind || slices.ContainsFunc(x.streams(), (*stream).isMending)
}

func (s *stream) isMending() bool {
	a, past := s.index.archive, s.index.openedAt
	if s == s.index.orders {
		past = min(past, a.BookHeight())
	}
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.height < max(past, s.reached.Load()) || len(s.openHoles()) > 0 && s.mending.doneAt.Load() != a.Fills()+1
}

// openHoles has the indexes of those that blocks could mend, newest first.
func (p *progress) openHoles() (open []int) {
	for i, h := range slices.Backward(p.holes) {
		if h.high != 0 {
			open = append(open, i)
		}
	}
	return open
}

// untilMending is how long the stream may wait for a new block.
func (s *stream) untilMending() time.Duration {
	switch {
	case len(s.openHoles()) == 0:
		return never
	case s.mending.doneAt.Load() != 0 || time.Now().Before(s.mending.restsUntil):
		return lookEvery
	}
	return time.Millisecond
}

// awaitWithin reports false if a wait has not ended after that long.
func awaitWithin(ctx context.Context, limit time.Duration, await func(context.Context) error) (hasEnded bool, err error) {
	if limit == never {
		return true, await(ctx)
	}
	limited, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	if err = await(limited); errors.Is(err, context.DeadlineExceeded) {
		return false, ctx.Err()
	}
	return true, err
}

// mendBetweenBlocks is mend for a stream that may have new blocks waiting. After a slow step it leaves the next to a pause
// between blocks, unless no hole could be mended: the stream then waits lookEvery for a block, and may never see such a pause.
func (s *stream) mendBetweenBlocks() error {
	if s.mending.isSlow && s.mending.doneAt.Load() == 0 {
		return nil
	}
	return s.mend()
}

// mend takes one step.
func (s *stream) mend() error {
	m, open, began := &s.mending, s.openHoles(), time.Now()
	if len(open) == 0 || began.Before(m.restsUntil) {
		return nil
	}
	if fills := s.index.archive.Fills(); fills != m.fills {
		m.fills = fills
		m.reopen()
	}
	before := s.holes
	var err error
	if s.inHole() {
		err = s.reenterHole()
	} else {
		err = s.mendTop(open[m.turn%len(open)])
	}
	took := time.Since(began)
	if m.isSlow = took > mendTime; m.isSlow {
		m.restsUntil = time.Now().Add(took)
	}
	if !slices.Equal(before, s.holes) {
		m.reopen()
		return err
	}
	m.turn++
	if took > lookEvery || err != nil { // New blocks must not wait long for a cold store.
		m.restsUntil = began.Add(max(10*took, lookEvery))
	}
	if m.inVain++; err != nil {
		m.reopen()
	} else if m.inVain >= len(open) {
		m.doneAt.Store(m.fills + 1)
	}
	return unlessUnavailable(err)
}

// isMissing reports whether err says that the archive cannot give a block, and that waiting for its cold store will not help.
// A height is still to come if the archive has started again.
func isMissing(err error) bool {
	return notKept(err) || errors.Is(err, archive.ErrNotYet) || errors.Is(err, coldstore.ErrLost)
}

// reenterHole is for a hole whose end no block has shown, as in a halt. The stream goes back to the last block that it can read.
func (s *stream) reenterHole() error {
	last := len(s.holes) - 1
	h := s.holes[last]
	height, err := s.lastReadable(h.low, h.high)
	if err != nil || height == 0 {
		return err
	}
	record, add, err := s.fetch(height)
	if isMissing(err) {
		return nil
	} else if err != nil {
		return err
	}
	s.mu.Lock()
	s.height, h.high, s.holes = height-1, height-1, slices.Clone(s.holes[:last])
	if h.low <= h.high {
		s.holes = append(s.holes, h)
	}
	s.mu.Unlock()
	return s.take(record, add)
}

// fetchMissed is fetch for a block in a hole. If its outcomes will not come, the stream of orders takes its endings alone.
func (s *stream) fetchMissed(h unit.Height) (record *archive.Record, add func(*segment), err error) {
	areGone := s.index.options.AreOutcomesGone != nil && s.index.options.AreOutcomesGone(h) // first, since they may come at any moment
	record, add, err = s.fetch(h)
	if lacksOutcomes := s == s.index.orders && record != nil && notKept(err); !lacksOutcomes {
		return record, add, err
	}
	areTooOld := (s.time - record.Time).Duration() > s.index.archive.KeepOutcomes()
	if areTooOld || areGone {
		add, err = s.index.readEndings(record)
	}
	return record, add, err
}

// mendTop indexes the top of one hole, if the archive has since fetched those blocks, which it does from the top down.
func (s *stream) mendTop(i int) error {
	p, h := s.progress, s.holes[i]
	g, resets, err := s.refetch(&h)
	if err != nil {
		return err
	}
	if h == s.holes[i] {
		return s.splitHole(i)
	}
	p.holes = slices.Clone(s.holes[:i])
	if h.high >= h.low {
		p.holes = append(p.holes, h)
	}
	for _, later := range slices.Concat(resets, s.holes[i+1:]) {
		p.note(later)
	}
	if g.lacksUnfilled {
		p.noteUnfilledGap(Gap{g.start, s.holes[i].To, Missed}, s.index.floors.Load().fleeting)
	}
	p.first = min(p.first, cmp.Or(g.start, p.first))
	if err := s.seal(); err != nil {
		return err
	}
	return s.store(p, g)
}

// splitHole is for a hole whose top cannot be read. A block or its outcomes may be lost for good, and that must not hide
// what came before it. So if the archive has any of that, its part becomes a hole of its own.
func (s *stream) splitHole(i int) error {
	if len(s.holes) == maxHoles {
		return nil
	}
	whole := s.holes[i]
	height, err := s.lastReadable(whole.low, whole.high-1)
	if err != nil || height == 0 {
		return err
	}
	r, _, err := s.fetchMissed(height)
	if isMissing(err) {
		return nil
	} else if err != nil || r.Time >= whole.To {
		return err
	}
	older := hole{Gap{whole.From, r.Time, Missed}, whole.low, height}
	newer := hole{Gap{r.Time + 1, whole.To, Missed}, height + 1, whole.high}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.holes = slices.Concat(s.holes[:i], []hole{older, newer}, s.holes[i+1:])
	return nil
}

// lastReadable is the greatest height, from low to high, of a block that is not empty and of which the archive has
// something for the stream. It is 0 if there is none.
func (s *stream) lastReadable(low, high unit.Height) (unit.Height, error) {
	a := s.index.archive
	for s == s.index.orders {
		last, endingsErr := a.LastEndings(low, high)
		recorded, err := a.LastHeld(archive.Records, uint64(last)) // A restored archive may have endings without their records.
		if high = unit.Height(recorded); high == last || cmp.Or(endingsErr, err) != nil {
			return last, cmp.Or(endingsErr, err)
		}
	}
	for {
		held, err := a.LastHeld(archive.Records, uint64(high))
		height := unit.Height(held)
		if err != nil || height < max(low, 1) {
			return 0, err
		}
		r, err := a.Block(height)
		switch {
		case errors.Is(err, coldstore.ErrLost):
		case isMissing(err):
			return 0, nil
		case err != nil || !r.Empty():
			return height, err
		}
		high = height - 1
	}
}

// refetch makes a segment of the top of a hole, and shrinks the hole by it. It also returns
// the gaps that resets of the book have left there, oldest first.
func (s *stream) refetch(h *hole) (g *segment, resets []hole, err error) {
	g = newSegment()
	var adds []func(*segment)
	for n, began := 0, time.Now(); n < mendBlocks && h.high >= h.low && (n == 0 || time.Since(began) <= mendTime); n++ {
		r, add, err := s.fetchMissed(h.high)
		if isMissing(err) {
			break
		} else if err != nil {
			return nil, nil, err
		}
		if !r.Empty() && !r.Header.Reset {
			if !g.takes(r.Time) {
				break
			}
			g.start, h.To, adds = r.Time, timeBefore(&r.Header), append(adds, add)
		} else if r.Header.Reset && s == s.index.orders {
			resets = slices.Insert(resets, 0, hole{Gap: Gap{r.Time, r.Time, BookReset}})
		}
		h.high--
	}
	for _, add := range slices.Backward(adds) {
		add(g)
	}
	return g, resets, nil
}
