package booksync

// This file finds a book whenever the node has none, or one that is far behind. A try of a snapshot gathers the steps
// since, the ledger and the book, and has the replica adopt them. Several may run at once, but only one book is in memory.

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/durable"
	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/catchup/peering"
	"github.com/halyard-exchange/halyard/internal/catchup/statesync"
	"github.com/halyard-exchange/halyard/internal/catchup/transfer"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/internal/orders/replica"
	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

type seeker struct {
	Config
	fetcher    *transfer.Fetcher
	steps      *stepSource
	signatures *signatures
	copies     *copySeeker
	progress   *progress
	paces      paces

	// Each of these is full while a try has the thing in memory.
	checkingLedger, makingBook chan struct{}

	mu      sync.Mutex
	making  *making
	refuted map[transfer.Listing]bool
	offered time.Time // when something of use last was
}

// A making is the try whose book is being made.
type making struct {
	try    *transfer.Try
	cancel context.CancelFunc
	began  time.Time
	height unit.Height // that the book has reached
	needs  unit.Height // the newest block that it must replay, or 0
}

func newSeeker(cfg Config, steps *stepSource, signatures *signatures) *seeker {
	s := &seeker{
		Config: cfg, fetcher: transfer.NewFetcher(cfg.Node, mesh.KindGet), steps: steps, signatures: signatures, progress: new(progress),
		checkingLedger: make(chan struct{}, 1), makingBook: make(chan struct{}, 1), refuted: map[transfer.Listing]bool{},
	}
	s.fetcher.Unweighed, s.fetcher.NeedsBook = cfg.isObserver(), true
	s.copies = newCopySeeker(s)
	return s
}

func (s *seeker) run(ctx context.Context, syncing func() bool) error {
	defer s.rest()
	var seeking time.Time // since when, or zero
	for watch.Sleep(ctx, peering.AskEvery/2) == nil {
		at := s.Replica.Position.Load()
		if at.Restoring || at.HasBook && !s.isFarBehind() {
			if !seeking.IsZero() {
				s.rest()
			}
			seeking = time.Time{}
			s.paces.forgetBook()
			continue
		}
		s.watchBook()
		if syncing() || at.HasBook && s.leastOfUse(0) > s.Head.Load().Height {
			continue // The ledger goes first, since votes need it.
		}
		if seeking.IsZero() {
			seeking = time.Now()
			s.Logger.Info("asking peers for a snapshot of the book", "has_book", at.HasBook)
		}
		if !s.fetcher.IsBusy() {
			s.ask()
		}
		// Until all have had time to answer, the first offers may be of a lone liar, or this node's own old one.
		s.look(ctx, time.Since(seeking) >= peering.AskEvery)
	}
	return ctx.Err()
}

// rest ends a search.
func (s *seeker) rest() {
	s.fetcher.Stop()
	s.copies.stop()
	s.steps.forget()
	s.signatures.forget()
	s.Past.KeepAfter(math.MaxUint64)
	s.mu.Lock()
	defer s.mu.Unlock()
	clear(s.refuted)
}

// ask leaves out the peers whose chunks could not arrive.
func (s *seeker) ask() {
	w, peers := transfer.Want{From: s.Replica.OldestLedger(), Replays: true, Using: s.fetcher.Using()}, s.Upstreams
	if !s.isObserver() {
		peers = len(s.Sitting())
	}
	for v := range peers {
		if time.Since(s.Orders.LastHeard(v)) < transfer.OfferLife {
			s.Control.Send(v, mesh.KindWant, w.Append(nil))
		}
	}
}

// look begins the tries that are due.
func (s *seeker) look(ctx context.Context, mayRace bool) {
	head := s.Head.Load()
	s.fetcher.OnOffer(s.Self, s.offer())
	usable := s.fetcher.Survey().Only(func(_ unit.Validator, l transfer.Listing) bool {
		hasLedger := l.Ledger.Count > 0 && l.Ledger.Count <= statesync.MaxLedgerChunks || s.Replica.LedgerAt(l.Height) != nil
		isProven := l.Chunks == block.List{} || l.Chunks.Count > 0 && s.needsSigners(l.Height) || head.State.HasSnapshot(l.Height, l.Chunks)
		isOfUse := l.Height >= s.leastOfUse(l.Chunks.Count)
		return isOfUse && l.Height <= head.Height && hasLedger && isProven && !s.isRefuted(l)
	})
	usable = s.signatures.onlySigned(usable)
	donors := usable.Donors()
	oldest := s.copies.look(ctx, s.leastOfUse(0), mayRace)
	if len(donors) > 0 || oldest != math.MaxUint64 {
		s.mu.Lock()
		s.offered = time.Now()
		s.mu.Unlock()
	}
	for l := range donors {
		if l.Height+s.Genesis.Rules.Blocks(archive.KeptSteps) >= head.Height { // A liar's older one must not hide the others.
			oldest = min(oldest, l.Height)
		}
	}
	for _, try := range s.fetcher.Tries() {
		oldest = min(oldest, try.Height)
	}
	s.Past.KeepAfter(oldest) // It may be set to keep fewer blocks than that.
	s.fetcher.Begin(ctx, usable, mayRace, s.try)
}

func (s *seeker) isRefuted(l transfer.Listing) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.refuted[l]
}

// mayGetBook reports whether a snapshot is being tried, or has lately been on offer. Its donor may be restarting.
func (s *seeker) mayGetBook() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return time.Since(s.offered) < slack || len(s.fetcher.Tries()) > 0
}

// isAtADeadEnd reports whether the book that is being made needs a block that nobody has, and no later snapshot is on offer.
// One validator that is silent, or that lies, makes it false.
func (s *seeker) isAtADeadEnd() bool {
	var m making
	s.mu.Lock()
	if s.making != nil {
		m = *s.making
	}
	s.mu.Unlock()
	for l := range s.fetcher.Survey().Donors() {
		if l.Height > m.height {
			return false
		}
	}
	return m.height < m.needs && s.NobodyHas(m.needs)
}

// try fetches what this node's own disk lacks of a snapshot, and makes the book of it.
func (s *seeker) try(ctx context.Context, try *transfer.Try) error {
	return s.tryWith(ctx, try, s.signatures.of(try.Name), func(part transfer.Part, to *durable.Draft) error {
		if own := s.ownSnapshot(); own != nil && own.listing() == try.Listing && own.copyTo(part, to) == nil {
			return nil
		}
		return try.Download(ctx, part, to)
	})
}

// copyTo fails if the file is not what its hashes say.
func (s *snapshot) copyTo(part transfer.Part, to *durable.Draft) error {
	file := s.book
	if part.OfLedger {
		file = s.ledger
	}
	for index := range part.To {
		chunk, err := file.Checked(index)
		if err == nil {
			_, err = to.WriteAt(chunk, int64(index)*transfer.ChunkBytes)
		}
		if err != nil {
			return err
		}
		part.Came(index)
	}
	return nil
}

// tryWith has fetch write each file, and vouch that the book is the one that is proven.
func (s *seeker) tryWith(ctx context.Context, try *transfer.Try, p proof, fetch func(transfer.Part, *durable.Draft) error) (err error) {
	defer func() {
		if errors.Is(err, errRefuted) || errors.Is(err, replica.ErrDrift) {
			s.signatures.refute(p, try, s.progress)
			s.mu.Lock()
			defer s.mu.Unlock()
			s.refuted[try.Listing] = true
		}
	}()
	defer s.Snapshots.reserve(p.Height)()
	state := s.Replica.LedgerAt(p.Height)
	steps, root, err := s.awaitSteps(ctx, try, p.Height)
	if err == nil {
		err = s.checkSigners(p, steps)
	}
	if err == nil && state == nil {
		state, err = s.fetchLedger(ctx, try, p.Height, root, fetch)
	}
	if err != nil {
		return err
	}
	fetched := replica.Snapshot{Height: p.Height, State: state}
	var book *durable.Draft
	if p.Chunks.Count > 0 {
		if book, err = s.Snapshots.draft(p.Height, bookSuffix); err != nil {
			return err
		}
		defer book.Close()
		began := time.Now()
		came := func(chunks uint32) {
			s.progress.reach(fetchingBook, chunkTime*time.Duration(min(chunks, p.Chunks.Count)))
		}
		if err := fetch(transfer.Part{To: p.Chunks.Count, Came: came}, book); err != nil {
			return err
		}
		s.paces.noteDownload(p.Chunks.Count, time.Since(began))
		fetched.Book = transfer.ReaderOf(book)
	} else if !replica.StartsEmpty(state) {
		return fmt.Errorf("%w: the book was not empty there", errRefuted)
	}
	if err := s.awaitUse(ctx, p.Height); err != nil {
		return err
	}
	if fetched.Since, _, err = s.awaitSteps(ctx, try, p.Height); err != nil {
		return err
	}
	files := s.Snapshots.prepare(ctx, p.certificate, state, book)
	defer files.close()
	fetched.Keep = files.keep
	return s.makeBook(ctx, try, fetched)
}

// awaitSteps asks the try's donor for those that this node lacks, and a few others that have a book.
func (s *seeker) awaitSteps(ctx context.Context, try *transfer.Try, height unit.Height) ([]archive.Step, unit.Hash, error) {
	const others = 3
	try.Moved()
	defer try.Works()
	return s.steps.await(ctx, height, func(g *getSteps) {
		if waited := time.Since(try.Began); waited < blocksWait {
			s.progress.reach(awaitingBlocks, waited)
		}
		offers := s.fetcher.Survey().Offers
		for v, o := range offers {
			if g != nil && v != s.Self && (v == try.Donor || o.HasBook && rand.IntN(len(offers)) < others) {
				s.Control.Send(int(v), mesh.KindGetSteps, g.Append(nil))
			}
		}
	})
}

// fetchLedger keeps a ledger on disk until all of it has come, since only then can it be checked.
func (s *seeker) fetchLedger(
	ctx context.Context, try *transfer.Try, height unit.Height, root unit.Hash, fetch func(transfer.Part, *durable.Draft) error,
) (*ledger.State, error) {
	draft, err := s.Snapshots.draft(height, ledgerSuffix)
	if err != nil {
		return nil, err
	}
	defer draft.Close()
	most := s.mostLedgerChunks()
	came := func(chunks uint32) { s.progress.reach(fetchingLedger, chunkTime*time.Duration(min(chunks, most))) }
	if err := fetch(transfer.Part{OfLedger: true, To: try.Ledger.Count, Came: came}, draft); err != nil {
		return nil, err
	}
	if err := take(ctx, s.checkingLedger); err != nil {
		return nil, err
	}
	defer func() { <-s.checkingLedger }()
	state, err := statesync.ReadLedgerWithRoot(transfer.ReaderOf(draft), s.Genesis, height, root)
	if errors.Is(err, statesync.ErrFalseLedger) {
		return nil, fmt.Errorf("%w: %w", errRefuted, err)
	}
	return state, err
}

// mostLedgerChunks is about four times what the present ledger takes. A snapshot's that is larger must come faster.
func (c Config) mostLedgerChunks() uint32 {
	const bytesPerRecord = 1024
	return uint32(c.Head.Load().State.Records()*bytesPerRecord/transfer.ChunkBytes) + 1
}

func take(ctx context.Context, turn chan<- struct{}) error {
	select {
	case turn <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// makeBook has the replica adopt a snapshot. That ends the making of any book which has not got as far.
func (s *seeker) makeBook(ctx context.Context, try *transfer.Try, fetched replica.Snapshot) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	m := &making{try: try, cancel: cancel, began: time.Now(), height: fetched.Height}
	if since := fetched.Since; len(since) > 0 {
		m.needs = since[len(since)-1].Header.Height
	}
	s.mu.Lock()
	other := s.making
	isAhead := other == nil || other.height < m.height
	if isAhead {
		s.making = m
	}
	s.mu.Unlock()
	if !isAhead {
		return nil
	} else if other != nil {
		other.cancel()
	}
	defer func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.making == m {
			s.making = nil
		}
	}()
	if err := take(ctx, s.makingBook); err != nil {
		return nil
	}
	defer func() { <-s.makingBook }()

	s.paces.forgetBook()
	if fetched.Book != nil {
		fetched.Book = io.TeeReader(transfer.UntilDone(ctx, fetched.Book), &readMeter{progress: s.progress, paces: &s.paces, try: try})
	}
	var earned time.Duration
	fetched.Replayed = func(height unit.Height, work unit.Work) {
		earned += blockTime + workTime*time.Duration(work)
		s.progress.reach(replaying, earned)
		try.Moved()
		s.mu.Lock()
		defer s.mu.Unlock()
		m.height = height
	}
	try.Moved()
	err := s.Replica.Adopt(ctx, fetched)
	if err == nil {
		s.Logger.Info("recovered the book", "snapshot", fetched.Height, "height", s.Replica.Position.Load().Height,
			"fetching", m.began.Sub(try.Began), "making", time.Since(m.began))
	} else if ctx.Err() != nil {
		return nil
	}
	return err
}
