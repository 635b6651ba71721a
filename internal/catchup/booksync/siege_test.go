package booksync

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/catchup/peering"
	"github.com/halyard-exchange/halyard/internal/catchup/reset"
	"github.com/halyard-exchange/halyard/internal/catchup/statesync"
	"github.com/halyard-exchange/halyard/internal/catchup/transfer"
	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/internal/orders/replica"
	"github.com/halyard-exchange/halyard/internal/orders/voter"
	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/internal/store/cutlog/cutlogtest"
	"github.com/halyard-exchange/halyard/internal/store/seating"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

const (
	validators, liars = 60, 19
	// The snapshots are of the second block. The first rests an order, and has validator 19 retire from that height on.
	snapshotHeight, retirement = 2, 1 + charter.Notice
	// The prices of the one order in the true book, and in the false one.
	trueAsk, falseAsk unit.Ticks = 100_100, 100_200
)

var quiet = slog.New(slog.DiscardHandler)

// A chain stopped trading after some cuts. The false book has the true one's digest,
// and so gives the same headers until its order trades or a block holds its hash.
type chain struct {
	genesis                     *genesis.Genesis
	head                        voter.Head
	results                     map[unit.Height]*ledger.Result
	spans                       map[unit.Hash]lane.Span // by the first tip of the cut
	ledger, trueBook, falseBook []byte                  // of the snapshot
}

// A plan is that of a chain. The zero plan is of protocol 4, and has cuts at heights 1 to 5.
type plan struct {
	protocol3 bool
	lastCut   unit.Height
	idle      int
	recorded  []byte // in place of the true book
}

// newChain has the liars vote for the false book in block 3, and them and the leaver for the true one in block 4.
func newChain(t *testing.T, p plan) *chain {
	g := testkit.WithOperators(testkit.Genesis(validators, 1, "ana"))
	if p.protocol3 {
		g.Upgrade.Founding = genesis.Protocol3
	}
	c := &chain{genesis: g, results: map[unit.Height]*ledger.Result{}, spans: map[unit.Hash]lane.Span{}}
	var state *ledger.State
	var matcher *match.Matcher
	commit := func(height unit.Height, span lane.Span) {
		cut := slices.Clone(state.NextCut())
		cut[0] = block.Tip{Incarnation: 1, Number: uint64(height), Hash: unit.Hash{byte(height), byte(height >> 8)}}
		result := matcher.Run(state, replica.InputOf(height, state.Time()+unit.Second, cut, span))
		matcher.Commit()
		state, c.results[height], c.spans[cut[0].Hash] = result.State, result.Result, span
	}
	runToSnapshot := func(ask unit.Ticks) (book []byte, digest uint64) {
		state, matcher = ledger.New(g), match.New(g)
		now := state.Time() + unit.Second
		order := testkit.Place(envelope.Order{Side: unit.Sell, Price: ask, Size: 1, Expiry: 1000})
		retire := testkit.Enact(testkit.Amend(charter.Founding(g), testkit.Replace(liars, validators)))
		commit(1, lane.Span{Reports: testkit.Reports(g, now), Envelopes: []*envelope.Envelope{
			testkit.Sign(testkit.Key("ana"), unit.ID(now), order), testkit.Sign(testkit.Key("clerk"), unit.ID(now), retire),
		}})
		commit(snapshotHeight, lane.Span{})
		var written, records bytes.Buffer
		captured := matcher.Checkpoint()
		defer captured.Release()
		_, err := captured.WriteTo(&written)
		require.NoError(t, errors.Join(err, statesync.WriteLedger(&records, state)))
		c.ledger = records.Bytes()
		return written.Bytes(), matcher.Summary().Digest
	}
	votes := func(voters unit.Validator, book []byte) (span lane.Span) {
		for v := range voters {
			span.Votes = append(span.Votes, block.SnapshotVote{Validator: v, Snapshot: block.Snapshot{Height: snapshotHeight, Chunks: fileOf(book).Chunks}})
		}
		return span
	}
	falseBook, falseDigest := runToSnapshot(falseAsk)
	trueBook, trueDigest := runToSnapshot(trueAsk)
	c.trueBook, c.falseBook = trueBook, addToDigest(falseBook, trueDigest-falseDigest)
	if p.recorded == nil {
		p.recorded = trueBook
	}
	commit(3, votes(liars, c.falseBook))
	commit(4, votes(liars+1, p.recorded))
	commit(max(p.lastCut, 5), lane.Span{})
	c.head = voter.Head{Height: max(p.lastCut, 5) + unit.Height(p.idle), State: state, Idle: p.idle}
	return c
}

// addToDigest changes the last number of a checkpoint's first frame: the part of its digest that no order accounts for.
func addToDigest(book []byte, more uint64) []byte {
	frame, rest := book[1:1+book[0]], book[1+book[0]:]
	at := 1
	for range 5 {
		_, size := binary.Uvarint(frame[at:])
		at += size
	}
	history, _ := binary.Uvarint(frame[at:])
	return append(wire.AppendBytes(nil, binary.AppendUvarint(slices.Clone(frame[:at]), history+more)), rest...)
}

type inMemory struct{ *bytes.Reader }

func (inMemory) Close() error { return nil }

func fileOf(contents []byte) *transfer.File {
	file := inMemory{bytes.NewReader(contents)}
	hashes, _ := transfer.HashChunks(file)
	return transfer.NewFile(snapshotHeight, file, hashes)
}

// junk is so many chunks of it.
func junk(chunks int) []byte { return make([]byte, chunks*transfer.ChunkBytes) }

// A chain is the Past of a node that has applied every block but the first, which it has pruned.
func (c *chain) Step(height unit.Height) (*archive.Step, error) {
	if r := c.results[height]; height == 1 {
		return nil, errors.New("not kept")
	} else if r != nil {
		return &archive.Step{Header: r.Header, Cut: slices.Clone(r.Body.Cut), Usage: slices.Clone(r.Body.Usage)}, nil
	}
	return nil, nil
}

func (*chain) FillSteps([]*archive.Step) error             { return errors.New("it lacks no step") }
func (*chain) HasRecordsAfter(h unit.Height) (bool, error) { return h > 0, nil }
func (*chain) KeepAfter(unit.Height)                       {}

func noTxs(unit.Height) ([][]byte, error) { return nil, archive.ErrNoTxs }

// chartered is a ledger of which only the charters matter.
type chartered struct {
	seating.Ledger
	charters charter.History
}

func (c chartered) Charters() charter.History { return c.charters }

// A siege is one validator of 60 with no book. All its peers say that they have none, and some offer snapshots all the same.
type siege struct {
	mesh.Network
	*chain
	*Service
	t         *testing.T
	cfg       Config
	began     time.Time
	consented atomic.Int64 // the time of the last consent
	donors    map[int]*donor
	handlers  map[mesh.Kind]func(int, []byte)

	// batchesTake is how long those of a block take to come, once the book waits for them.
	batchesTake func(unit.Height) time.Duration
	waitingFor  sync.Map
	// allEndAt, unless it is 0, is the last block that any validator claims, and none is silent.
	allEndAt unit.Height
}

// A donor offers a snapshot or a copy from some time on, and sends a chunk every pace.
type donor struct {
	from, downUntil time.Duration // It is down from when it is first asked for a chunk.
	pace            time.Duration
	withheld        uint32 // how many of the book's last chunks
	listing         transfer.Listing
	certificate     certificate
	shelf           *transfer.Shelf
	steps           *stepSource // nil if it gives none
	gets            chan transfer.Get
	wasAsked        atomic.Bool
	successor       *donor // whose listing an upstream offers in place of its own, from that one's time on

	copy   *copyOffer    // if it is of release a55afadd
	writes time.Duration // until when it only promises that
}

func newSiege(t *testing.T, p plan) *siege {
	s := &siege{t: t, chain: newChain(t, p), donors: map[int]*donor{}, batchesTake: func(unit.Height) time.Duration { return 0 }}
	seats, err := seating.Open(filepath.Join(t.TempDir(), "seats"), s.genesis, quiet)
	require.NoError(t, err)
	charters := chartered{charters: s.head.State.Charters()}
	require.NoError(t, seats.Applied(retirement+2, nil, charters, charters))
	s.cfg = Config{
		Node: peering.Node{
			Genesis: s.genesis, Seats: seats, Key: testkit.ValidatorKey(0), Control: s, Orders: s, Dir: t.TempDir(), Logger: quiet, Head: watch.New(s.head),
		},
		Past: s.chain, Txs: noTxs, Vote: func(block.Snapshot) {}, Abstain: func(bool) {},
		NobodyHas: func(height unit.Height) bool { return s.allEndAt > 0 && height > s.allEndAt },
	}
	s.restart()
	return s
}

// restart starts the validator with its ledger, its snapshots and no book.
func (s *siege) restart() {
	head := s.cfg.Head.Load()
	var err error
	s.cfg.Snapshots, err = OpenFolder(s.cfg.Dir, cutlogtest.Empty())
	require.NoError(s.t, err)
	s.cfg.Replica = replica.New(replica.Config{Lanes: siegeLanes{siege: s}, Logger: quiet}, head.Height, head.State)
	s.handlers = map[mesh.Kind]func(int, []byte){}
	s.consented.Store(0)
	s.Service = New(s.cfg)
}

type siegeLanes struct {
	replica.Lanes
	siege *siege
}

func (siegeLanes) Followed(unit.Height, block.Cut)                                        {}
func (siegeLanes) Rebuilding(unit.Height, block.Cut, []lane.Step)                         {}
func (siegeLanes) Took(unit.Time, []*envelope.Envelope, []block.Statement, []match.Terms) {}

func (siegeLanes) Summarise(list func(func(unit.Address, unit.ID, unit.ClientID, unit.Market, bool))) func(unit.Time) {
	list(func(unit.Address, unit.ID, unit.ClientID, unit.Market, bool) {})
	return func(unit.Time) {}
}

func (l siegeLanes) Read(ctx context.Context, _, to block.Cut, _ unit.Validator) (lane.Span, error) {
	if err := ctx.Err(); err != nil {
		return lane.Span{}, err
	}
	height := unit.Height(to[0].Number)
	since, _ := l.siege.waitingFor.LoadOrStore(height, time.Now())
	return l.siege.spans[to[0].Hash], watch.Sleep(ctx, l.siege.batchesTake(height)-time.Since(since.(time.Time)))
}

func (s *siege) Handle(kind mesh.Kind, handle func(int, []byte)) { s.handlers[kind] = handle }
func (*siege) LastHeard(int) time.Time                           { return time.Now() }

func (s *siege) Broadcast(kind mesh.Kind, _ []byte) {
	if kind == mesh.KindBookless {
		s.consented.Store(time.Now().UnixNano())
	}
}

func (s *siege) Send(to int, kind mesh.Kind, msg []byte) bool {
	d, now := s.donors[to], time.Since(s.began)
	isUp := d != nil && now >= d.from && !(d.wasAsked.Load() && now < d.downUntil)
	switch {
	case kind == mesh.KindWant && s.cfg.isObserver() && isUp:
		if d.successor != nil && now >= d.successor.from {
			d = d.successor
		}
		offer := upstreamsOffer{certificates{d.certificate}, transfer.Offer{HasBook: true, Listings: []transfer.Listing{d.listing}}}
		s.handlers[mesh.KindOffer](to, offer.Append(nil))
	case kind == mesh.KindWant && !s.cfg.isObserver() && to != 0:
		var offer transfer.Offer
		if isUp && d.copy != nil {
			o := *d.copy
			if now < d.writes {
				o.Copy = transfer.Name{}
			}
			s.handlers[mesh.KindCopyOffer](to, o.Append(nil))
		} else if isUp {
			offer.Listings = []transfer.Listing{d.listing}
			s.handlers[mesh.KindCertified](to, (&certificates{d.certificate}).Append(nil))
		}
		s.handlers[mesh.KindOffer](to, offer.Append(nil))
	case isUp && (kind == mesh.KindGet || kind == mesh.KindCopyGet):
		if g, _ := wire.Decode[transfer.Get](msg); d.wasAsked.Swap(true) || d.downUntil == 0 {
			select {
			case d.gets <- *g:
			default:
			}
		}
	case isUp && kind == mesh.KindGetSteps && d.steps != nil:
		g, _ := wire.Decode[getSteps](msg)
		s.handlers[mesh.KindSteps](to, d.steps.answer(g).Append(nil))
	}
	return true
}

// offer adds a donor of a book, which is empty if it is nil. It sends chunks a little faster than it must.
func (s *siege) offer(from time.Duration, book []byte) *donor {
	return s.offerWith(from, snapshotHeight, s.ledger, book)
}

func (s *siege) offerWith(from time.Duration, height unit.Height, ledger, book []byte) *donor {
	d := &donor{from: from, pace: chunkTime * 9 / 10, shelf: transfer.NewShelf(s.cfg.Node, mesh.KindChunk), gets: make(chan transfer.Get, 8)}
	files := []*transfer.File{fileOf(ledger), fileOf(book)}
	files[0].IsLedger, files[0].Height, files[1].Height = true, height, height
	d.listing = transfer.Listing{Name: transfer.Name{Height: height}, Ledger: files[0].Chunks}
	if book != nil {
		d.listing.Name = files[1].Name
	}
	d.certificate.Name = d.listing.Name
	d.shelf.Stock(files...)
	s.donors[len(s.donors)+1] = d
	return d
}

// signedBy adds the signatures of some validators.
func (d *donor) signedBy(kind string, first, last int) *donor {
	for v := first; v <= last; v++ {
		signed := signature.Sign(testkit.ValidatorKey(v), signature.Message(kind, testkit.ChainID, d.listing.Name.Append(nil)))
		d.certificate.Signers = append(d.certificate.Signers, block.Endorsement{Validator: unit.Validator(v), Signature: signed})
	}
	return d
}

// asCopy has a donor offer what it has as release a55afadd would. Nobody reads a copy's batches, so it has none.
func (s *siege) asCopy(d *donor) *donor {
	contents := wire.AppendBytes(nil, d.certificate.Append(nil))
	for _, file := range d.shelf.Files() {
		if section, _ := io.ReadAll(transfer.ReaderOf(file)); len(section) > 0 {
			contents = wire.AppendBytes(contents, section)
		}
	}
	steps, _, _ := newStepSource(Config{Node: s.cfg.Node, Past: s.chain, Txs: noTxs}).between(snapshotHeight, s.head.Height)
	for i := range steps {
		contents = wire.AppendBytes(contents, steps[i].Append(nil))
	}
	file := fileOf(append(contents, 0))
	d.shelf.Stock(file)
	d.copy = &copyOffer{d.listing.Height, s.head.State.Root(), file.Name, unit.Sum(d.certificate.Append(nil))}
	return d
}

func (s *siege) serve(ctx context.Context, v int, d *donor) {
	for {
		select {
		case g := <-d.gets:
			isWithheld := !g.OfLedger && d.withheld > 0 && g.Index+d.withheld >= d.listing.Chunks.Count
			if !isWithheld && watch.Sleep(ctx, d.pace) == nil {
				s.handlers[map[bool]mesh.Kind{false: mesh.KindChunk, true: mesh.KindCopyChunk}[d.copy != nil]](v, d.shelf.Chunk(&g))
			}
		case <-ctx.Done():
			return
		}
	}
}

func (s *siege) hasBook() bool { return s.cfg.Replica.Position.Load().HasBook }

func (s *siege) isConsenting() bool {
	return time.Since(time.Unix(0, s.consented.Load())) < reset.WordLife
}

// start returns what stops it again.
func (s *siege) start() (stop func()) {
	var running sync.WaitGroup
	ctx, cancel := context.WithCancel(s.t.Context())
	s.began = time.Now()
	for v, d := range s.donors {
		running.Go(func() { s.serve(ctx, v, d) })
	}
	running.Go(func() { _ = s.Run(ctx, func() bool { return false }) })
	return func() { cancel(); running.Wait() }
}

// run returns how long it takes for the validator to get a book, or to consent to a reset.
func (s *siege) run() time.Duration {
	defer s.start()()
	for !s.isConsenting() && !s.hasBook() && time.Since(s.began) < time.Hour {
		time.Sleep(peering.AskEvery)
	}
	return time.Since(s.began)
}

func (s *siege) requireTrueBook(why ...any) {
	s.t.Helper()
	require.Zero(s.t, s.consented.Load(), why...)
	_, asks, _, err := s.cfg.Replica.Depth(0, 1)
	require.NoError(s.t, err, why...)
	require.Equal(s.t, trueAsk, asks[0].Price, why...)
}

func (s *siege) requireReset(why ...any) {
	s.t.Helper()
	require.False(s.t, s.hasBook(), why...)
	require.True(s.t, s.isConsenting(), why...)
}
