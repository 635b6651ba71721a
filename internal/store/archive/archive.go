// Package archive is what a validator keeps on disk beside the consensus
// engine's own files: the ledger, and what each block did, with its proofs.
//
// The ledger and the blocks' fills are saved together, and by default all are kept.
// The receipts of withdrawals are always kept, and so are the headers that lead to them.
// Outcomes and depth changes are far more bytes, arrive later, and are
// kept for a limited time. They have a store of their own, so that they cannot
// delay the ledger's writes.
//
// Large values lie in volumes (volumes.go), of which the old ones may move to a cold store (offload.go).
// A read of an old block can then take seconds, and fail with coldstore.ErrUnavailable.
//
// Readers pull: they ask for a height, and wait if it has not come. So the
// archive holds nothing for any reader, and a slow one delays nobody.
//
// All methods are safe for concurrent use. PublishBlock and Save must be called
// in order of height. What is published is shared, and must not be changed.
package archive

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/store/coldstore"
	"github.com/halyard-exchange/halyard/internal/store/kv"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// DefaultKeepOutcomes comes to several gigabytes at 120,000 actions a second.
const DefaultKeepOutcomes = time.Hour

// Bounds on what is held in memory, in blocks of the usual interval.
const (
	// RecentBlocks are held beside those that are not yet saved. To read an older one decodes all its fills.
	RecentBlocks   = 32
	recentBooks    = 8
	unwrittenBooks = 32 // beyond this PublishBook waits for the disk

	// RereadRecords is how many records of each kind stay decoded once they have been read back from disk.
	RereadRecords = 32
)

var (
	// ErrNotYet says that a height is still to come.
	ErrNotYet = errors.New("archive: not there yet")
	// ErrDamaged is wrapped by an error that shows the stored bytes to be wrong,
	// as opposed to a disk that is full, in use, or of another genesis.
	ErrDamaged = errors.New("the archive is damaged")
	// ErrClosed is returned by every call after Close.
	ErrClosed = errors.New("archive: closed")
)

// NotKeptError says that a past height is not here and will not be.
type NotKeptError struct {
	Height   unit.Height
	KeptFrom unit.Height // the next height worth asking for
}

func (e *NotKeptError) Error() string {
	return fmt.Sprintf("this validator does not have height %d; ask another, or skip to height %d", e.Height, e.KeptFrom)
}

// IsNotHere reports whether an error says only that a height is not kept, or is still to come.
func IsNotHere(err error) bool {
	_, isNotKept := errors.AsType[*NotKeptError](err)
	return isNotKept || errors.Is(err, ErrNotYet)
}

// Options tune an Archive. The zero value is usable.
type Options struct {
	KeepOutcomes time.Duration // and depth changes; 0 means DefaultKeepOutcomes
	KeepBlocks   uint64        // how many of the newest to keep; 0 means all
	// Pace multiplies the counts of blocks that stand for a time; see genesis.Rules.Pace. 0 means 1.
	Pace int
	// KeepTxs lets a node serve whole blocks from its archive. The disk that it takes was not measured. It is off
	// because a validator's consensus engine already stores them. Turn it on for a node with no engine, such as an
	// observer. See journal/decisions/api/observers.md.
	KeepTxs bool // and those blocks' transactions too; see Txs
	// Store is where Offload moves old blocks to, and where those that have moved are read from. KeepBlocks must then be 0.
	Store  *coldstore.Store
	Logger *slog.Logger
	FS     vfs.FS // nil means the real disk
}

// Archive is one validator's records.
type Archive struct {
	terms    atomic.Pointer[genesis.Genesis] // see Terms
	charters atomic.Pointer[charter.History] // of that ledger

	keepOutcomes time.Duration
	keepBlocks   unit.Height
	keepTxs      bool
	hasStore     bool
	pace         int
	logger       *slog.Logger

	ledgerStore, bookStore *store
	blocks                 *shelf[*Record]
	books                  *shelf[*Book]
	fetched                *shelf[*Outcomes]
	statements             *shelf[*Outcomes] // only reads: those of old Books, for whoever needs no more
	sought                 *watch.Value[func(unit.Height) bool]
	witnessed              witnessed
	pruningPaused          atomic.Pointer[func() bool]

	// uncheckedTo is the newest height that had outcomes at the start. It belongs to whoever publishes blocks: see givenup.go.
	uncheckedTo unit.Height

	fills     atomic.Uint64 // see Fills
	sweeping  sync.Mutex
	gathered  atomic.Uint64               // see Gathered
	sealedAt  unit.Height                 // when Offload last sealed volumes
	keptAfter atomic.Pointer[unit.Height] // see KeepAfter
	heldUntil atomic.Uint64               // see HoldBlocks
	// withdrewAt is the newest saved height that may have a withdrawal. It belongs to whoever saves.
	withdrewAt unit.Height
	prunedTo   unit.Height // likewise; see prunedKey
	// loadedWithdrawals is how many the ledger had at the start. All later ones have come with their blocks.
	loadedWithdrawals atomic.Uint64

	mu      sync.Mutex
	unsaved []*Record // published since the last Save
	failure error     // of the books' writer

	unwritten chan unwritten
	closing   chan struct{}
	writer    sync.WaitGroup
	close     func() error
}

// Open opens or creates the archive in dir.
func Open(dir string, options Options) (*Archive, error) { return open(dir, options, openStore) }

func open(dir string, options Options, openStore func(string, kv.Options) (*store, error)) (*Archive, error) {
	pace := max(options.Pace, 1)
	a := &Archive{
		pace:         pace,
		keepOutcomes: cmp.Or(options.KeepOutcomes, DefaultKeepOutcomes),
		keepBlocks:   unit.Height(options.KeepBlocks),
		keepTxs:      options.KeepTxs,
		hasStore:     options.Store != nil,
		logger:       cmp.Or(options.Logger, slog.New(slog.DiscardHandler)),
		unwritten:    make(chan unwritten, unwrittenBooks*pace),
		sought:       watch.New(func(unit.Height) bool { return false }),
		closing:      make(chan struct{}),
	}
	var err error
	a.ledgerStore, err = openStore(filepath.Join(dir, "ledger"), kv.Options{FS: options.FS, Logger: a.logger, Tune: kv.ForOverlappingWrites})
	if err != nil {
		return nil, err
	}
	a.ledgerStore.keepsSpares = a.Prunes() && a.keepBlocks < a.spareBlocks()
	if a.bookStore, err = openStore(filepath.Join(dir, "outcomes"), kv.Options{FS: options.FS, Logger: a.logger}); err != nil {
		return nil, errors.Join(err, a.ledgerStore.close())
	}
	a.close = sync.OnceValue(func() error {
		close(a.closing)
		a.writer.Wait()
		return errors.Join(a.failure, a.ledgerStore.close(), a.bookStore.close())
	})

	if err := errors.Join(a.ledgerStore.openVolumes(dir, ledgerClasses, options), a.bookStore.openVolumes(dir, bookClasses, options)); err != nil {
		return nil, errors.Join(err, a.close())
	}
	lastBlock, blockErr := a.savedHeight()
	lastBook, bookErr := a.bookStore.lastHeight(bookSpace)
	lastFetched, fetchedErr := a.bookStore.lastHeight(fetchedSpace)
	if err := errors.Join(blockErr, bookErr, fetchedErr, a.witnessed.load(a.bookStore, a.logger)); err != nil {
		return nil, errors.Join(err, a.close())
	}
	a.blocks = newShelf(lastBlock, unit.Height(RecentBlocks*pace), RereadRecords*pace, a.readBlock)
	a.books = newShelf(lastBook, unit.Height(recentBooks*pace), RereadRecords*pace, a.readBook)
	a.fetched = newShelf(lastFetched, unit.Height(recentBooks*pace), RereadRecords*pace, a.readFetched)
	a.statements = newShelf(math.MaxUint64, 0, RereadRecords*pace, a.readOwnStatements)
	a.withdrewAt = lastBlock // A jump may have passed over one.
	a.uncheckedTo = max(lastBook, lastFetched)
	a.writer.Go(a.writeBooks)
	return a, nil
}

// Close writes out the outcomes published so far, and releases all who wait.
func (a *Archive) Close() error { return a.close() }

// KeepOutcomes is how long outcomes and depth changes are kept.
func (a *Archive) KeepOutcomes() time.Duration { return a.keepOutcomes }

// OutcomesServedFor is how long outcomes can be had if blocks come at that interval. They are served only with their blocks.
func (a *Archive) OutcomesServedFor(blockInterval time.Duration) time.Duration {
	if a.keepBlocks == 0 {
		return a.keepOutcomes
	}
	return min(a.keepOutcomes, time.Duration(a.keepBlocks)*blockInterval)
}

// A key's first byte says what it holds.
const (
	// In the ledger's store.
	metaSpace         = 'm' // the genesis hash, the ledger's root, the last jump, what is kept, and what is Unsettled
	stateSpace        = 's' // + the ledger's own key
	blockSpace        = 'b' // + height
	notesSpace        = 'n' // + height
	txsSpace          = 't' // + height
	spareSpace        = 'p' // + height
	stepSpace         = 'c' // + height
	gapSpace          = 'g' // + first height: the last
	receiptSpace      = 'r' // + height; never pruned
	headerSpace       = 'h' // + height; never pruned
	withdrawalSpace   = 'w' // + number: a height
	withdrawalIDSpace = 'i' // + account + ID: a number

	// In the books' store, which also has a metaSpace for what is Unsettled.
	bookSpace      = 'o' // + height + part
	fetchedSpace   = 'f' // likewise, for statements from peers
	endingsSpace   = 'e' // + height
	vouchSpace     = 'v' // + height: the hash of its endings; never pruned
	witnessedSpace = 'd' // + height + the header's hash
	forgoneSpace   = 'l' // + Part + height: an item that a55afadd had given up

	// In both.
	formerSpace = 'a' // + the key of an item that was fetched again: the references that it had, newest first
)

// numbered makes a key that sorts by n.
func numbered[N ~uint64](space byte, n N) []byte {
	return binary.BigEndian.AppendUint64([]byte{space}, uint64(n))
}

func heightOf(key []byte) unit.Height { return unit.Height(binary.BigEndian.Uint64(key[1:])) }
