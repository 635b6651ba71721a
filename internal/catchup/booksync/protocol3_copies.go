package booksync

// Release a55afadd offers no regular snapshot. If too few books are left to trade, it passes the last one on as a copy.
// That is a series of sections, each after its length: the certificate, the ledger, the book unless it is empty, a
// section for each step and an empty one, and then the batches of each step.
//
// This file writes a copy for such a validator, and takes the snapshot out of one that it offers.

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"sync"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/durable"
	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/catchup/peering"
	"github.com/halyard-exchange/halyard/internal/catchup/statesync"
	"github.com/halyard-exchange/halyard/internal/catchup/transfer"
	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/internal/orders/voter"
	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

const (
	// A copy is written once no block has changed the ledger for stalledFor. After a failure it is tried again as much later.
	stalledFor = 2 * time.Second
	// writingWait is how long a peer may take to write its copy, and before that to read its own book back from disk.
	writingWait = 2 * time.Minute
	// maxStepBytes is more than a step takes for each validator, with eight more.
	maxStepBytes = 80
)

// A copyOffer answers a want.
type copyOffer struct {
	Snapshot    unit.Height
	Ledger      unit.Hash     // the root after the last block in the copy
	Copy        transfer.Name // with no chunks until it has been written
	Certificate unit.Hash     // of the snapshot. It covers the signatures, so it shows that they had been made.
}

func (m *copyOffer) Append(b []byte) []byte {
	return append(m.Copy.Append(append(wire.AppendUint(b, m.Snapshot), m.Ledger[:]...)), m.Certificate[:]...)
}

func (m *copyOffer) Read(r *wire.Reader) {
	m.Snapshot = wire.Uint[unit.Height](r)
	r.Fill(m.Ledger[:])
	m.Copy.Read(r)
	r.Fill(m.Certificate[:])
}

// A copyDonor writes a copy once for each time that trading stops, if a validator that needs one asks.
type copyDonor struct {
	Config
	steps *stepSource
	shelf *transfer.Shelf

	mu      sync.Mutex
	asked   time.Time
	written copyOffer
}

func newCopyDonor(cfg Config, steps *stepSource) *copyDonor {
	d := &copyDonor{Config: cfg, steps: steps, shelf: transfer.NewShelf(cfg.Node, mesh.KindCopyChunk)}
	cfg.Control.Handle(mesh.KindCopyGet, mesh.Decoded(d.shelf.OnGet))
	return d
}

func (d *copyDonor) onWant(from unit.Validator, w *transfer.Want) {
	head, own := d.Head.Load(), d.ownSnapshot()
	if w.Replays || own == nil || !d.needsSigners(head.Height) {
		return
	}
	d.mu.Lock()
	offer := d.written
	d.asked = time.Now()
	d.mu.Unlock()
	if offer.Ledger != head.State.Root() {
		offer = copyOffer{Snapshot: own.Height, Ledger: head.State.Root(), Certificate: unit.Sum(own.Append(nil))}
	}
	d.Control.Send(int(from), mesh.KindCopyOffer, offer.Append(nil))
}

func (d *copyDonor) run(ctx context.Context) error {
	defer d.shelf.Stock()
	for last := (unit.Hash{}); watch.Sleep(ctx, stalledFor) == nil; {
		head, own := d.Head.Load(), d.ownSnapshot()
		d.mu.Lock()
		isWanted := time.Since(d.asked) < stalledFor && d.written.Ledger != last
		d.mu.Unlock()
		if root := head.State.Root(); root != last {
			last = root
			d.shelf.Stock()
		} else if isWanted && own != nil {
			file, err := transfer.WriteFile(d.Dir, head.Height, func(w io.Writer) error { return d.write(w, own, head) })
			if err != nil {
				d.Logger.Warn("could not write a copy of the book", "snapshot", own.Height, "err", err)
				continue
			}
			d.Logger.Info("wrote a copy of the book for an earlier release", "snapshot", own.Height, "chunks", file.Chunks.Count)
			d.shelf.Stock(file)
			d.mu.Lock()
			d.written = copyOffer{own.Height, root, file.Name, unit.Sum(own.Append(nil))}
			d.mu.Unlock()
		}
	}
	return ctx.Err()
}

// write ignores the errors of w, which keeps its first.
func (d *copyDonor) write(w io.Writer, own *snapshot, head voter.Head) error {
	defer d.steps.forget()
	steps, lacking, err := d.steps.between(own.Height, head.Height)
	if err != nil || lacking != 0 {
		return errors.Join(err, fmt.Errorf("it needs every block up to %d", head.Height))
	}
	state, err := statesync.ReadLedger(transfer.ReaderOf(own.ledger), d.Genesis)
	if err != nil {
		return err
	}
	put := func(section []byte) { _, _ = w.Write(wire.AppendBytes(nil, section)) }
	put(own.Append(nil))
	for _, file := range own.files() {
		size, _ := io.Copy(io.Discard, transfer.ReaderOf(file)) // The next call meets any error again.
		_, _ = w.Write(binary.AppendUvarint(nil, uint64(size)))
		if _, err := io.Copy(w, transfer.ReaderOf(file)); err != nil {
			return err
		}
	}
	for i := range steps {
		put(steps[i].Append(nil))
	}
	put(nil)
	from := state.Cut()
	for _, step := range steps {
		batches, err := d.Snapshots.cuts.LoadBetween(step.Header.Height, from, step.Cut)
		if err != nil {
			return fmt.Errorf("block %d: %w", step.Header.Height, err)
		}
		var section []byte
		for _, b := range batches {
			section = wire.AppendBytes(section, b.Raw)
		}
		put(section)
		from = step.Cut
	}
	return nil
}

// A copySeeker fetches copies as far as their batches. Those are pulled like any others.
type copySeeker struct {
	seeker  *seeker
	fetcher *transfer.Fetcher

	mu       sync.Mutex
	offers   map[unit.Validator]heardCopy
	promised time.Duration // how long a copy that is not yet written has been on offer
}

type heardCopy struct {
	copyOffer
	at    time.Time
	seats genesis.Validators // when its certificate was first named
}

func newCopySeeker(s *seeker) *copySeeker {
	return &copySeeker{seeker: s, fetcher: transfer.NewFetcher(s.Node, mesh.KindCopyGet), offers: map[unit.Validator]heardCopy{}}
}

func (c *copySeeker) listen() {
	c.seeker.Control.Handle(mesh.KindCopyOffer, mesh.Decoded(c.onOffer))
	c.seeker.Orders.Handle(mesh.KindCopyChunk, mesh.Decoded(c.fetcher.OnChunk))
}

func (c *copySeeker) onOffer(from unit.Validator, o *copyOffer) {
	if head := c.seeker.Head.Load(); o.Ledger != head.State.Root() || o.Snapshot > head.Height || !c.seeker.needsSigners(head.Height) {
		return
	}
	c.fetcher.OnOffer(from, &transfer.Offer{Listings: []transfer.Listing{{Name: o.Copy}}})
	c.mu.Lock()
	defer c.mu.Unlock()
	seats := c.offers[from].seats
	if c.offers[from].Certificate != o.Certificate {
		seats = c.seeker.Sitting()
	}
	c.offers[from] = heardCopy{*o, time.Now(), seats}
}

// look begins the tries that are due. It returns the oldest snapshot that is offered or promised, or else the greatest Height.
func (c *copySeeker) look(ctx context.Context, least unit.Height, mayRace bool) unit.Height {
	oldest, isPromised := unit.Height(math.MaxUint64), false
	c.mu.Lock()
	usable := c.fetcher.Survey().Only(func(v unit.Validator, l transfer.Listing) bool {
		o := c.offers[v]
		if o.Snapshot < least || c.seeker.signatures.hasLied(v) || c.seeker.isRefuted(l) {
			return false
		}
		oldest, isPromised = min(oldest, o.Snapshot), isPromised || l.Chunks.Count == 0
		return l.Chunks.Count > 0
	})
	if isPromised && c.promised < writingWait {
		c.promised += peering.AskEvery / 2
		c.seeker.progress.reach(awaitingCopy, c.promised)
	}
	c.mu.Unlock()
	c.fetcher.Begin(ctx, usable, mayRace, c.try)
	if len(c.fetcher.Tries()) > 0 {
		return min(oldest, c.seeker.Head.Load().Height)
	}
	return oldest
}

func (c *copySeeker) stop() {
	c.fetcher.Stop()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.promised = 0
}

func (c *copySeeker) try(ctx context.Context, try *transfer.Try) error {
	s := c.seeker
	file, err := durable.Scratch(s.Dir)
	if err != nil {
		return err
	}
	defer file.Close()
	r := &copyReader{ctx: ctx, try: try, file: file}
	p, err := r.proof(s.Config)
	if err != nil {
		return err
	}
	c.mu.Lock()
	seen := c.offers[try.Donor]
	c.mu.Unlock()
	p.restsOnRetired = p.restsOnRetired && !(seen.Certificate == unit.Sum(p.Append(nil)) && p.hasHonestSigner(seen.seats))

	most := s.mostLedgerChunks() + p.Chunks.Count
	r.came = func(chunks uint32) { s.progress.reach(fetchingBook, chunkTime*time.Duration(min(chunks, most))) }
	ledger, book := r.section(statesync.MaxLedgerChunks*transfer.ChunkBytes), io.NewSectionReader(file, 0, 0)
	if p.Chunks.Count > 0 {
		book = r.section(int64(p.Chunks.Count) * transfer.ChunkBytes)
	}
	if hashes, err := transfer.HashChunks(book); r.err != nil || err != nil || p.Chunks.Count > 0 && transfer.NewFile(p.Height, nil, hashes).Name != p.Name {
		return errors.Join(r.err, err, errors.New("its book is not the one that was signed"))
	}
	steps := r.steps(s.Config)
	if r.err != nil {
		return r.err
	}
	offering, stop := context.WithCancel(ctx)
	defer stop()
	go func() { // The steps are of use only once their records are here.
		for s.steps.fill(steps) != nil && watch.Sleep(offering, peering.AskEvery) == nil {
		}
	}()
	return s.tryWith(ctx, try, p, func(part transfer.Part, to *durable.Draft) error {
		from := book
		if part.OfLedger {
			from = ledger
		}
		_, err := io.Copy(to, from)
		return err
	})
}

// A copyReader downloads a copy as far as its sections are asked for. It keeps its first error.
type copyReader struct {
	ctx  context.Context
	try  *transfer.Try
	came func(chunks uint32)
	file interface {
		io.ReaderAt
		io.WriterAt
	}
	fetched uint32 // chunks
	offset  int64  // of the next section
	err     error
}

func (r *copyReader) fetchTo(end int64) {
	if to := min(uint32((end+transfer.ChunkBytes-1)/transfer.ChunkBytes), r.try.Chunks.Count); r.err == nil && to > r.fetched {
		r.err, r.fetched = r.try.Download(r.ctx, transfer.Part{From: r.fetched, To: to, Came: r.came}, r.file), to
	}
}

func (r *copyReader) section(limit int64) *io.SectionReader {
	r.fetchTo(r.offset + binary.MaxVarintLen64)
	length, err := binary.ReadUvarint(bufio.NewReaderSize(io.NewSectionReader(r.file, r.offset, binary.MaxVarintLen64), 0))
	if r.err == nil && (err != nil || length > uint64(limit)) {
		r.err = errors.Join(fmt.Errorf("a section of %d bytes, where %d is the most", length, limit), err)
	}
	if r.err != nil {
		return io.NewSectionReader(r.file, 0, 0)
	}
	start := r.offset + int64(len(binary.AppendUvarint(nil, length)))
	r.offset = start + int64(length)
	r.fetchTo(r.offset)
	return io.NewSectionReader(r.file, start, int64(length))
}

func (r *copyReader) proof(cfg Config) (proof, error) {
	const maxCertificateBytes = 128 << 10
	encoded, readErr := io.ReadAll(r.section(maxCertificateBytes))
	c, err := wire.Decode[certificate](encoded)
	if err := errors.Join(r.err, readErr, err); err != nil {
		return proof{}, err
	}
	if c.Height > cfg.Head.Load().Height || c.Chunks.Count > 0 && !c.isValid(cfg.TermsAt(c.Height)) {
		return proof{}, errors.New("its snapshot is in the future, or lacks the word of f+1")
	}
	return proof{*c, c.Chunks.Count > 0 && cfg.restsOnRetired(*c)}, nil
}

func (r *copyReader) steps(cfg Config) (steps []archive.Step) {
	for range lane.MaxReplay * cfg.Genesis.Rules.Pace() {
		encoded, _ := io.ReadAll(r.section(maxStepBytes * int64(len(cfg.Sitting())+8))) // It is then not a step.
		step, err := wire.Decode[archive.Step](encoded)
		if err != nil {
			break
		}
		steps = append(steps, *step)
	}
	return steps
}
