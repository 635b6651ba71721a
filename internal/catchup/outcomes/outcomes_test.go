package outcomes

import (
	"context"
	"encoding/binary"
	"errors"
	"log/slog"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/internal/mesh/meshtest"
	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/merkle"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

func statementsOf(h unit.Height, count int) []block.Statement {
	statements := make([]block.Statement, count)
	for i := range statements {
		s := &statements[i]
		binary.BigEndian.PutUint32(s.Account[:], uint32(i))
		s.First, s.Outcomes = uint32(i), []block.Outcome{{ID: 1<<50 + unit.ID(h), Status: block.Cancelled, ClientID: unit.ClientID{1}}}
	}
	return statements
}

func encode(h unit.Height, statements []block.Statement) []byte {
	return wire.AppendList(wire.AppendUint(nil, h), statements)
}

func openArchive(tb testing.TB, disk vfs.FS) *archive.Archive {
	a, err := archive.Open("data", archive.Options{FS: disk})
	if err != nil {
		tb.Fatal(err)
	}
	tb.Cleanup(func() { _ = a.Close() })
	return a
}

func commit(a *archive.Archive, h unit.Height, statements []block.Statement) {
	header := block.Header{Height: h, Statements: block.ListOf(merkle.Of(statements))}
	a.PublishBlock(archive.Block{Height: h, Txs: make([][]byte, block.TxCount), Result: &ledger.Result{Header: header}})
}

type validator struct {
	*archive.Archive
	*Service
	mesh                *mesh.Mesh
	bookLag             atomic.Int64
	advances, isSyncing atomic.Bool
	asked               atomic.Int32 // if it lies
}

// A lie is what a donor sends for a height. Nil is silence.
type lie func(h unit.Height) []byte

// start runs an asker with no book, which is first, an honest donor, and liars,
// whom the asker prefers.
func start(t *testing.T, lies ...lie) (all []*validator) {
	network := meshtest.New(t, 2+len(lies))
	var running sync.WaitGroup
	for i := range network.Keys {
		v := &validator{Archive: openArchive(t, vfs.NewMem()), mesh: network.Listen(i)}
		v.Service = New(Config{
			Self: unit.Validator(i), Validators: len(network.Keys), Control: v.mesh, Annex: v.mesh.Annex(), Archive: v.Archive,
			BookLag:      func() time.Duration { return time.Duration(v.bookLag.Load()) },
			BookAdvances: v.advances.Load,
			PeerBook:     func(unit.Validator) unit.Height { return 1000 }, Logger: slog.New(slog.DiscardHandler),
		})
		if i >= 2 {
			all[0].fetcher.peer(i).Answered(0)
			on(v.mesh, mesh.KindAskStatements, func(from int, h unit.Height, _ []byte) {
				v.asked.Add(1)
				for msg := lies[i-2](h); msg != nil && t.Context().Err() == nil && !v.mesh.Annex().Send(from, mesh.KindStatements, msg); {
					time.Sleep(dialPoll)
				}
			})
		}
		all = append(all, v)
	}
	all[0].bookLag.Store(math.MaxInt64)
	for _, v := range all {
		v.mesh.Start()
		running.Go(func() { _ = v.Run(t.Context(), v.isSyncing.Load) })
	}
	t.Cleanup(running.Wait)
	for peer := 1; peer < len(all); peer++ {
		meshtest.Eventually(t, "all are connected", func() bool { return all[0].mesh.Connected(peer) && all[peer].mesh.Connected(0) })
	}
	return all
}

func (v *validator) follow(h unit.Height) {
	commit(v.Archive, h, statementsOf(h, 3))
	v.PublishBook(h, statementsOf(h, 3), nil, nil)
}

func (v *validator) read(t *testing.T, h unit.Height) (*archive.Outcomes, error) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if err := v.AwaitOutcomes(ctx, h); err != nil {
		t.Fatalf("height %d: %v", h, err)
	}
	record, _ := v.Block(h)
	return v.Outcomes(record)
}

func (v *validator) serves(t *testing.T, h unit.Height) {
	t.Helper()
	got, err := v.read(t, h)
	if err != nil || !slices.Equal(encode(h, got.Statements), encode(h, statementsOf(h, 3))) {
		t.Fatalf("height %d: got %v, %v", h, got, err)
	}
}

func TestOutcomesComeDespiteLyingAndSilentDonors(t *testing.T) {
	all := start(t,
		func(unit.Height) []byte { return nil },
		func(h unit.Height) []byte { return encode(h, statementsOf(h, 2)) },   // one left out
		func(h unit.Height) []byte { return encode(h, statementsOf(h+1, 3)) }, // another block's
		func(h unit.Height) []byte { return append(encode(h, statementsOf(h, 3)), 0) },
		func(h unit.Height) []byte { return wire.AppendUint(wire.AppendUint(nil, h), uint64(math.MaxInt32)) },
		func(h unit.Height) []byte {
			s := statementsOf(h, 3)
			s[1].Outcomes[0].Status = block.Resting
			return encode(h, s)
		},
	)
	asker, donor := all[0], all[1]
	for h := unit.Height(1); h <= 5; h++ {
		donor.follow(h)
		commit(asker.Archive, h, statementsOf(h, 3))
		asker.serves(t, h)
		record, _ := asker.Block(h)
		if _, err := asker.Book(record); !errors.Is(err, archive.ErrNotYet) {
			t.Fatalf("a peer's word was taken for the book: %v", err)
		}
	}
	for i, liar := range all[2:] {
		if asked := liar.asked.Load(); asked == 0 || asked == 5 {
			t.Errorf("liar %d was asked %d times", i, asked)
		}
	}
}

func TestNobodyIsAskedWhileTheBookIsCurrent(t *testing.T) {
	all := start(t, func(unit.Height) []byte { return nil })
	v := all[0]
	v.bookLag.Store(int64(grace - 1))
	commit(v.Archive, 1, statementsOf(1, 3))
	time.Sleep(3 * tick)
	v.PublishBook(1, statementsOf(1, 3), nil, nil)
	v.serves(t, 1)
	if all[2].asked.Load() > 0 || all[1].mesh.Annex().Stats() != (mesh.Stats{}) {
		t.Error("a peer was asked")
	}
}

func TestMissedHeightsAreLeftToABookThatAdvancesUntilItStops(t *testing.T) {
	const missed, last = 3, 3 + liveHeights
	all := start(t)
	asker, donor := all[0], all[1]
	asker.advances.Store(true)
	asker.isSyncing.Store(true)
	for h := unit.Height(1); h <= last; h++ {
		commit(asker.Archive, h, statementsOf(h, 3))
		donor.follow(h)
	}
	meshtest.Eventually(t, "it has seen every block", func() bool {
		asker.fetcher.mu.Lock()
		defer asker.fetcher.mu.Unlock()
		return asker.fetcher.seen == last
	})
	asker.isSyncing.Store(false)
	for h := unit.Height(missed + 1); h <= last; h++ {
		asker.serves(t, h)
	}
	time.Sleep(3 * tick)
	if asker.HasOutcomes(1) {
		t.Error("a height was fetched that the book is about to replay")
	}
	asker.advances.Store(false)
	for h := unit.Height(1); h <= missed; h++ {
		asker.serves(t, h)
	}
}

func TestHeightsThatTheBookSkippedAreFetchedOrElseNotKept(t *testing.T) {
	const lost, last = 2, liveHeights + 4
	all := start(t)
	asker, donor := all[0], all[1]
	asker.bookLag.Store(0)
	for h := unit.Height(1); h <= last; h++ {
		if commit(asker.Archive, h, statementsOf(h, 3)); h != lost {
			donor.follow(h)
		}
	}
	asker.PublishBook(last, statementsOf(last, 3), nil, nil) // as after a checkpoint
	for h := unit.Height(1); h <= last; h++ {
		if h != lost {
			asker.serves(t, h)
		}
	}
	_, err := asker.read(t, lost)
	if gap, ok := errors.AsType[*archive.NotKeptError](err); !ok || gap.KeptFrom != lost+1 {
		t.Fatalf("at the height that nobody has: %v", err)
	}
}

func TestGreedyAskersAreBoundedAndStarveNobody(t *testing.T) {
	const greedy = 19
	a := openArchive(t, vfs.NewMem())
	a.PublishBook(1, statementsOf(1, 35_000), nil, nil)
	d := newDonor(Config{Validators: greedy + 2, Archive: a, Annex: meshtest.New(t, greedy+2).Listen(greedy + 1).Annex()})
	began, taken, size := time.Now(), 0, len(encode(1, statementsOf(1, 35_000)))
	for i := range 1000 * greedy {
		taken += len(d.take(ask{i % greedy, 1}))
	}
	seconds := 1 + time.Since(began).Seconds()
	if most := int(seconds*(commonRate+greedy*ownRate)) + (greedy+1)*size; taken > most || taken < commonRate {
		t.Errorf("they took %d bytes, of at most %d", taken, most)
	}
	if d.take(ask{greedy, 1}) == nil {
		t.Error("a modest asker was refused")
	}
	for range 10 * maxAsks {
		d.onAsk(0, 1)
	}
	if len(d.asks) != maxAsks {
		t.Errorf("%d requests of one peer wait", len(d.asks))
	}
}

func TestFetchedOutcomesOutliveARestart(t *testing.T) {
	disk := vfs.NewMem()
	a, encoded := openArchive(t, disk), encode(1, statementsOf(1, 3))
	commit(a, 1, statementsOf(1, 3))
	record, _ := a.Block(1)
	if err := errors.Join(a.PublishFetched(record, encoded), a.Close()); err != nil {
		t.Fatal(err)
	}
	a = openArchive(t, disk)
	got, err := a.Outcomes(record)
	if err != nil || block.ListOf(got.StatementTree()) != record.Header.Statements {
		t.Fatalf("got %v, %v", got, err)
	}
	if served, _ := a.EncodedOutcomes(1); !slices.Equal(served, encoded) {
		t.Error("it cannot pass them on")
	}
}

// BenchmarkPeakBlock is what a block of 35,000 statements costs each side.
func BenchmarkPeakBlock(b *testing.B) {
	statements := statementsOf(1, 35_000)
	encoded := encode(1, statements)
	run := func(name string, op func(*testing.B)) {
		b.Run(name, func(b *testing.B) { b.SetBytes(int64(len(encoded))); op(b) })
	}
	run("encode once", func(b *testing.B) {
		for b.Loop() {
			wire.AppendList(make([]byte, 0, len(encoded)), statements)
		}
	})
	run("send and receive", func(b *testing.B) {
		network, arrived := meshtest.New(b, 2), make(chan struct{})
		from, to := network.Listen(0), network.Listen(1)
		to.Annex().Handle(mesh.KindStatements, func(int, []byte) { arrived <- struct{}{} })
		from.Start()
		to.Start()
		meshtest.Eventually(b, "it is up", func() bool { return from.Annex().Send(1, mesh.KindStatements, encoded) })
		for <-arrived; b.Loop(); <-arrived {
			from.Annex().Send(1, mesh.KindStatements, encoded)
		}
	})
	run("check and store", func(b *testing.B) {
		a := openArchive(b, vfs.NewMem())
		commit(a, 1, statements)
		record, _ := a.Block(1)
		for b.Loop() {
			if err := a.PublishFetched(record, encoded); err != nil {
				b.Fatal(err)
			}
		}
	})
}
