package archive

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/halyard-exchange/halyard/internal/store/coldstore"
	"github.com/halyard-exchange/halyard/internal/store/volume"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/internal/testkit/coldtest"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// stowFrom sets the size from which values go to volumes, since a test's are small.
func (c *chain) stowFrom(leastBytes int) {
	for _, class := range slices.Concat(c.ledgerStore.classes, c.bookStore.classes) {
		class.leastBytes = leastBytes
	}
}

func (c *chain) engineTxs(h unit.Height) ([][]byte, error) {
	r := c.results[h]
	return testkit.Certify(c.genesis, r.Header, r.Body).Txs(), nil
}

// offloadUntil runs Offload until a condition holds.
func (c *chain) offloadUntil(what string, done func() bool) {
	c.t.Helper()
	ctx, cancel := context.WithCancel(c.t.Context())
	ended := make(chan error, 1)
	go func() { ended <- c.Offload(ctx, MaxUnsaved, c.engineTxs) }()
	for deadline := time.Now().Add(time.Minute); !done() && len(ended) == 0 && time.Now().Before(deadline); {
		time.Sleep(5 * time.Millisecond)
	}
	cancel()
	if err := <-ended; !errors.Is(err, context.Canceled) || !done() {
		c.t.Fatalf("gave up waiting for %s: %v", what, err)
	}
}

func TestBlocksThatWereInTheDatabasesAndTheEngineMoveToTheStoreWhole(t *testing.T) {
	const old = 20
	backend := new(coldtest.Memory)
	options := Options{FS: vfs.NewMem()}
	c := newChain(t, options)
	c.stowFrom(volume.MaxValueBytes) // as the first release did
	c.trade(old+MaxUnsaved, true)
	exported := func(h unit.Height) (items [][]byte) {
		for _, part := range []Part{Records, Endings} {
			item, err := c.Export(part, uint64(h), nil)
			if item == nil {
				t.Fatalf("the %v of block %d: %v", part, h, err)
			}
			items = append(items, item)
		}
		return items
	}
	before := exported(1)

	options.Store = backend.Store()
	c.reopen(options)
	c.stowFrom(16)
	backend.Set(coldtest.Down)
	c.offloadUntil("the gathering", func() bool { return c.Gathered() > old })
	c.trade(MaxUnsaved, true)
	c.offloadUntil("a failed move", func() bool { return options.Store.Status().Failures > 0 })
	if usage := c.Usage(); usage.Stored != 0 || usage.Local == 0 {
		t.Fatalf("with the store down, the volumes are %+v", usage)
	}
	backend.Set(coldtest.None)
	c.offloadUntil("the move", func() bool { return c.bookStore.classOf([]byte{endingsSpace}).volumes.Usage().Stored > 0 })

	c.reopen(options)
	backend.Set(coldtest.Wrong)
	if _, err := c.Block(2); err != coldstore.ErrUnavailable || c.fault() != nil {
		t.Errorf("a wrong store gives %v, and leaves the archive with %v", err, c.fault())
	}
	from, err := c.WholeFrom(false)
	held, heldErr := c.Holds(Endings, 2)
	if _, _, receiptErr := c.Withdrawal(2); from != 1 || !held || errors.Join(err, heldErr, receiptErr) != nil {
		t.Errorf("what needs no store gives %d, %v, %v", from, held, errors.Join(err, heldErr, receiptErr))
	}
	backend.Set(coldtest.None)
	if !slices.EqualFunc(exported(1), before, bytes.Equal) {
		t.Error("peers are sent another block 1 than before")
	}
	for h := unit.Height(1); h <= old; h++ {
		c.checkBlock(h)
		record, _ := c.Block(h)
		if txs, err := c.Txs(record); !record.isOfTxs(txs) {
			t.Fatalf("block %d lacks its transactions: %v", h, err)
		}
	}
}

func TestWitnessedOutcomesAreWrittenOnceAndTheirVolumeGoesWithThem(t *testing.T) {
	options := Options{FS: vfs.NewMem()}
	c := newChain(t, options)
	c.stowFrom(12) // which is more than a stamp
	outcomes := c.bookStore.classOf([]byte{bookSpace}).volumes
	r := c.publish()
	c.save(r.State)
	if err := c.SaveWitnessed(r); err != nil {
		t.Fatal(err)
	}
	once := outcomes.Usage().Written
	c.PublishBook(1, r.Statements, r.Terms, r.Depth)
	if err := errors.Join(c.SyncBooks(), c.SettleWitnessed(1), c.sweepVolumes()); err != nil {
		t.Fatal(err)
	}
	const trailerBytes = 24
	if written := outcomes.Usage().Written; once == 0 || written != once+trailerBytes {
		t.Errorf("witnessing wrote %d bytes, and with the book they are %d", once, written)
	}
	c.reopen(options)
	if book, err := c.book(1); err != nil || !slices.Equal(book.Terms, r.Terms) || !slices.Equal(book.Depth, r.Depth) {
		t.Fatalf("the book is %+v: %v", book, err)
	}
	if err := errors.Join(c.prune(bookSpace, unit.TimeOf(time.Now().Add(time.Hour))), c.sweepVolumes()); err != nil {
		t.Fatal(err)
	}
	if left, _ := options.FS.List("data/volumes/outcomes"); len(left) != 0 {
		t.Errorf("with no outcomes kept, these are left: %v", left)
	}
}

func TestPruningDeletesOnlyTheVolumesOfPrunedBlocks(t *testing.T) {
	const kept = 32
	options := Options{FS: vfs.NewMem(), KeepBlocks: kept}
	c := newChain(t, options)
	for range 12 {
		c.trade(pruneEvery, false)
		if err := c.sweepVolumes(); err != nil {
			t.Fatal(err)
		}
	}
	if left, _ := options.FS.List("data/volumes/blocks"); len(left) != kept/pruneEvery {
		t.Errorf("these volumes are left: %v", left)
	}
	c.reopen(options)
	for h := c.KeptFrom(); h <= c.height; h++ {
		c.checkBlock(h)
	}
}

func TestALostVolumeIsDamage(t *testing.T) {
	options := Options{FS: vfs.NewMem()}
	c := newChain(t, options)
	c.trade(2, false)
	c.reopen(options)
	if err := options.FS.RemoveAll("data/volumes/blocks"); err != nil {
		t.Fatal(err)
	}
	if _, err := c.Block(1); !errors.Is(err, ErrDamaged) || !errors.Is(c.Save(c.state, c.state), ErrDamaged) {
		t.Errorf("its block gives %v", err)
	}
}

// A block's outcomes are first its candidate's, and then its Book's. A sweep that saw neither would delete their volume.
func TestASweepSeesOutcomesThatChangeHandsWhileItLooks(t *testing.T) {
	c := newChain(t, Options{FS: vfs.NewMem()})
	disk := c.bookStore
	outcomes := disk.classOf([]byte{bookSpace})
	for h := unit.Height(1); h <= 3000; h++ {
		witnessed := candidate{height: h}.key()
		if err := disk.write(func(b *batch) { b.put(witnessed, []byte{1}) }); err != nil {
			t.Fatal(err)
		}
		settled := make(chan error, 1)
		go func() {
			settled <- disk.write(func(b *batch) {
				b.put(partKey(bookSpace, h, statementsPart), []byte{1})
				b.put(witnessed, nil)
			})
		}()
		for len(settled) == 0 {
			if isUsed, err := disk.hasAnyIn(outcomes.spaces, volume.Span{Low: uint64(h), High: uint64(h)}); !isUsed || err != nil {
				t.Fatalf("the volume of block %d seems unused: %v", h, errors.Join(err, <-settled))
			}
		}
		if err := <-settled; err != nil {
			t.Fatal(err)
		}
	}
}

// isOfTxs reports whether r is the record of the block that has those transactions.
func (r *Record) isOfTxs(txs [][]byte) bool {
	return len(txs) == block.TxCount && bytes.Equal(txs[0], r.RawHeader) && unit.Sum(txs[1]) == r.Header.Body && unit.Sum(txs[2]) == r.CertificateHash
}
