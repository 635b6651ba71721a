package booksync

// This file fetches a copy. Until its last byte, a liar's copy can be the same as that of an honest holder on a slow
// link, so a reset must wait for either. The first try is of one donor, which spares the others. Once a try has failed,
// or the time for offers is over, all donors are tried at once. A reset waits for no try that begins later. So however
// many liars there are, they can put it off only by that time and one download.

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"math"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/catchup/peering"
	"github.com/halyard-exchange/halyard/internal/catchup/transfer"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/internal/orders/voter"
	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A copySeeker gathers offers of copies, and fetches them.
type copySeeker struct {
	Config

	mu      sync.Mutex
	heard   map[unit.Validator]heardCopy
	running map[unit.Validator]*copyTry // Only the seeker's goroutine changes it.

	tryingOwn atomic.Pointer[certified] // see owncopy.go

	// The rest belongs to the seeker's goroutine.
	ended    chan *copyTry // It has room for a try of every donor.
	spool    *spool
	triedOwn map[unit.Height]unit.Hash // by anchor: the root of the last ledger for which tryOwn has tried

	// These begin afresh whenever a block changes the ledger.
	ledger       unit.Hash
	since        time.Time     // when a reset was last not due
	overdueBy    time.Duration // how long it had been due when the offers were last looked at
	allAtOnce    bool
	awaitsBlocks map[unit.Validator]bool // the donors whose timely copies could not be checked yet
	tried        map[unit.Validator]int
	seen         map[unit.Validator]sighting
	retryBy      map[unit.Validator]time.Time // until when a donor's next try is timely, however late
}

type heardCopy struct {
	*copyOffer
	at time.Time
}

// A copyTry is one download of one donor's copy.
type copyTry struct {
	donor    unit.Validator
	head     voter.Head
	began    time.Time
	timely   bool // A reset waits for it.
	download *transfer.Download
	cancel   context.CancelFunc

	// These may be read once it has ended.
	own  *scratch
	copy io.Reader
	err  error
}

func newCopySeeker(cfg Config) *copySeeker {
	return &copySeeker{
		Config:   cfg,
		heard:    map[unit.Validator]heardCopy{},
		running:  map[unit.Validator]*copyTry{},
		ended:    make(chan *copyTry, cfg.Room()),
		spool:    newSpool(cfg),
		triedOwn: map[unit.Height]unit.Hash{},
	}
}

func (s *copySeeker) onCopyOffer(from unit.Validator, o *copyOffer) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.heard[from] = heardCopy{o, time.Now()}
}

func (s *copySeeker) onChunk(from unit.Validator, c *transfer.Chunk) {
	s.mu.Lock()
	try := s.running[from]
	s.mu.Unlock()
	if try != nil {
		try.download.Receive(from, c)
	}
}

// fetched is how many chunks have come, of how many, in the download that has got furthest.
func (s *copySeeker) fetched() (done, total uint32) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, try := range s.running {
		if read, of := try.download.Progress(); read >= done {
			done, total = read, of
		}
	}
	return done, total
}

func (s *copySeeker) isFetching() bool { return len(s.running) > 0 }

// recent is the recent offers of the book that goes with that ledger.
func (s *copySeeker) recent(ledger unit.Hash) map[unit.Validator]*copyOffer {
	s.mu.Lock()
	defer s.mu.Unlock()
	offers := map[unit.Validator]*copyOffer{}
	for v, h := range s.heard {
		if time.Since(h.at) < transfer.OfferLife && h.Ledger == ledger {
			offers[v] = h.copyOffer
		}
	}
	return offers
}

// seek begins the tries that are due, and uses a copy that has come. It reports whether a reset must still wait.
// It calls ask all the while that it rebuilds a book.
func (s *copySeeker) seek(ctx context.Context, resetDue bool, ask func()) (hope bool) {
	head := s.Head.Load()
	if s.ledger != head.State.Root() || s.tried == nil {
		s.stop()
		s.ledger, s.since, s.allAtOnce = head.State.Root(), time.Time{}, false
		s.tried, s.retryBy = map[unit.Validator]int{}, map[unit.Validator]time.Time{}
		s.seen, s.awaitsBlocks = map[unit.Validator]sighting{}, map[unit.Validator]bool{}
	}
	if s.since.IsZero() || !resetDue {
		s.since, s.overdueBy = time.Now(), 0
	}
	overdueBy := time.Since(s.since)
	s.allAtOnce = s.allAtOnce || overdueBy >= writingWait
	hope = s.beginTries(ctx, head)
	s.overdueBy = overdueBy
	for _, try := range s.running {
		hope = hope || try.timely
	}
	if !s.isFetching() {
		return hope
	}
	until := time.Now().Add(peering.AskEvery)
	select {
	case try := <-s.ended:
		s.finish(ctx, try, ask)
	case <-time.After(peering.AskEvery):
	}
	// Many may have ended together. But false copies take time to read, and must not hold up anybody's second try.
	for len(s.ended) > 0 && time.Now().Before(until) && !s.Replica.Position.Load().HasBook {
		s.finish(ctx, <-s.ended, ask)
	}
	return hope
}

// beginTries reports whether some copy that cannot be fetched yet is to be waited for.
func (s *copySeeker) beginTries(ctx context.Context, head voter.Head) (awaited bool) {
	offers := s.recent(head.State.Root())
	s.keepBlocksFor(offers)
	for v, o := range offers {
		if s.seen[v].certificate != o.Certificate {
			s.seen[v] = sighting{o.Certificate, s.Sitting()}
		}
	}
	for _, i := range rand.Perm(len(s.Sitting())) {
		v := unit.Validator(i)
		switch o := offers[v]; {
		case s.running[v] != nil:
			s.keepUp(s.running[v], o)
		case o == nil || s.tried[v] >= copyTries || o.Anchor > head.Height:
		case o.Copy.Chunks.Count == 0:
			awaited = awaited || time.Since(s.since) < writingWait
		case !s.hasBlocksAfter(o.Anchor, head):
			s.awaitsBlocks[v] = s.isTimely(v) && s.mayGetBlocksAfter(o.Anchor)
			awaited = awaited || s.awaitsBlocks[v]
		case !s.isFetching() || s.allAtOnce:
			s.begin(ctx, v, o.Copy, head)
		}
	}
	return awaited
}

// keepUp lets a download outlast what would otherwise take a second one: a stall, or a restart of its donor.
func (s *copySeeker) keepUp(try *copyTry, o *copyOffer) {
	if time.Since(s.since) >= writingWait-copySlack {
		try.download.SetGrace(copySlack)
	}
	if o != nil && o.Copy.Chunks == try.download.Checkpoint.Chunks {
		try.download.Relabel(o.Copy.Height)
	}
}

// mayGetBlocksAfter reports whether this validator fetches the blocks since an anchor, if it lacks them.
func (s *copySeeker) mayGetBlocksAfter(anchor unit.Height) bool {
	kept := max(unit.Height(s.KeepBlocks), s.Genesis.Rules.Blocks(archive.KeptSteps))
	return s.KeepBlocks == 0 || anchor+kept >= s.Head.Load().Height
}

// keepBlocksFor has the blocks since those offers' anchors fetched, though this validator is set to keep fewer.
func (s *copySeeker) keepBlocksFor(offers map[unit.Validator]*copyOffer) {
	if s.KeepAfter == nil {
		return
	}
	oldest := unit.Height(math.MaxUint64)
	for _, o := range offers {
		if o.Anchor+s.Genesis.Rules.Blocks(archive.KeptSteps) >= s.Head.Load().Height { // A liar's older one must not hide the others.
			oldest = min(oldest, o.Anchor)
		}
	}
	s.KeepAfter(oldest)
}

// hasBlocksAfter reports whether this validator can check a copy with that anchor. A block's record is enough for that.
func (s *copySeeker) hasBlocksAfter(anchor unit.Height, head voter.Head) bool {
	if anchor == head.Height {
		return true
	}
	if s.SavedSteps != nil {
		hasAll, err := s.SavedSteps.HasRecordsAfter(anchor)
		return hasAll && err == nil
	}
	_, err := s.stepAt(anchor + 1)
	return !errors.Is(err, errNoBlock)
}

// isTimely reports whether a reset is to wait for a try that begins now. If it waited for every one, each liar could
// keep its offer back until the last liar's try was ending. A late try is still made, and may still give the book.
// It goes by the last look at the offers, so no donor is late because a false copy took long to read.
func (s *copySeeker) isTimely(donor unit.Validator) bool {
	hadToWait := s.awaitsBlocks[donor] && s.overdueBy < blocksWait
	return s.overdueBy < writingWait || hadToWait || time.Now().Before(s.retryBy[donor])
}

func (s *copySeeker) begin(ctx context.Context, donor unit.Validator, c transfer.Checkpoint, head voter.Head) {
	ctx, cancel := context.WithCancel(ctx)
	d := transfer.NewLoneDownload(ctx, s.Node, mesh.KindCopyGet, c, donor, copyPace)
	expect := d.Meter(copySlack)
	try := &copyTry{donor: donor, head: head, began: time.Now(), timely: s.isTimely(donor), download: d, cancel: cancel}
	s.tried[donor]++
	s.mu.Lock()
	s.running[donor] = try
	s.mu.Unlock()
	seen := s.seen[donor]
	go func() {
		try.own, try.err = newScratch(s.Dir)
		if try.err == nil {
			try.copy, try.err = s.spool.take(d, try.own, head, seen, expect)
		}
		s.ended <- try
	}()
}

// finish uses the copy of a try that has ended, if all of it has come.
func (s *copySeeker) finish(ctx context.Context, try *copyTry, ask func()) {
	defer s.release(try)
	err := try.err
	if err == nil {
		err = s.adopt(ctx, try, ask)
	}
	if err == nil {
		s.Logger.Info("recovered the book from one validator's copy", "donor", try.donor, "took", time.Since(try.began))
		return
	}
	s.Logger.Warn("could not use a copy of the book", "donor", try.donor, "err", err)
	s.allAtOnce = true
	if try.timely && isOwnFault(err) {
		s.retryBy[try.donor] = time.Now().Add(writingWait)
	}
}

var errMovedOn = errors.New("the chain has moved on")

// isOwnFault reports whether a try has failed for this validator's disk or ledger, so that the same copy may yet do.
func isOwnFault(err error) bool {
	var ofDisk *fs.PathError
	return errors.As(err, &ofDisk) || errors.Is(err, errMovedOn)
}

// release frees what a try that has ended holds.
func (s *copySeeker) release(try *copyTry) {
	try.cancel()
	if try.own != nil {
		_ = try.own.file.Close() // It has no name, so nothing can be lost.
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.running, try.donor)
}

// stop ends every try, and frees the disk. Those tries do not count, since it was not their donors that failed.
func (s *copySeeker) stop() {
	for _, try := range s.running {
		try.cancel()
		s.tried[try.donor]--
	}
	for s.isFetching() {
		s.release(<-s.ended)
	}
	s.spool.close()
	s.spool = newSpool(s.Config)
}

func (s *copySeeker) adopt(ctx context.Context, try *copyTry, ask func()) error {
	head := try.head
	var asking sync.WaitGroup
	defer asking.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	asking.Go(func() {
		defer cancel() // Once trading has resumed, there are books enough for a checkpoint.
		for watch.Sleep(ctx, peering.AskEvery) == nil && s.Head.Load().State.Root() == head.State.Root() {
			ask()
		}
	})

	book, err := s.rebuild(transfer.UntilDone(ctx, try.copy), head)
	runtime.GC() // The rebuilt book's memory is outside Go's heap, but only a collection gives it back.
	if err != nil {
		return err
	}
	defer book.Close()
	// Empty blocks have gone on meanwhile. The book is the same at each of them.
	height := max(head.Height, s.Replica.AdoptsFrom())
	state := s.Replica.LedgerAt(height)
	if state == nil || state.Root() != head.State.Root() {
		return errMovedOn
	}
	return s.Replica.Adopt(height, book.Contents())
}

// rebuild writes out as a checkpoint the book that a copy gives.
func (s *copySeeker) rebuild(from io.Reader, head voter.Head) (*transfer.Shelved, error) {
	matcher, err := readCopy(from, s.Config, head)
	if err != nil {
		return nil, err
	}
	book := matcher.Checkpoint()
	defer book.Release()
	return transfer.WriteChunked(s.Dir, head.Height, func(w io.Writer) error {
		_, err := book.WriteTo(w)
		return err
	})
}
