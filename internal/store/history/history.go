package history

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/halyard-exchange/halyard/internal/base/contain"
	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/internal/store/coldstore"
	"github.com/halyard-exchange/halyard/internal/store/kv"
	"github.com/halyard-exchange/halyard/internal/store/volume"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// How long history is kept unless Options say otherwise.
const (
	DefaultKeep         = 30 * 24 * time.Hour
	DefaultKeepUnfilled = time.Hour
)

// Options tune an Index. The zero value is usable.
type Options struct {
	// Keep is for most things. Candles of an hour or more, and one valuation a day, stay for ever.
	// Orders that ended with nothing filled, and valuations less than ten minutes apart, stay
	// for KeepUnfilled. Both count in block time, and are met or a little exceeded.
	Keep, KeepUnfilled time.Duration
	// OpenOrders reads the committed book, so that Order finds open orders too. It must list the dead
	// ones as well, which are in no history yet.
	OpenOrders func(unit.Address) (byID []match.OpenOrder, height unit.Height, err error)
	// AwaitLedger gives the newest committed ledger, once that has reached a height. Without it there are no Valuations.
	AwaitLedger func(ctx context.Context, atLeast unit.Height) (*ledger.State, unit.Height, error)
	// IsFetching reports whether the archive may yet get blocks that it lacks. It may be nil.
	IsFetching func() bool
	// OrdersCanWait reports whether the orders of a block are better indexed later, since the book needs the cores. It may be nil.
	OrdersCanWait func(unit.Height) bool
	// AreOutcomesGone reports whether no peer has those of a block, if the archive lacks them. It may be nil.
	AreOutcomesGone func(unit.Height) bool
	// SaveArchive, if set, returns once the archive has a block on disk. The index then stores nothing of later ones.
	// A node needs it unless it is sure to apply again, after a crash, the blocks that its archive had yet to save.
	SaveArchive func(through unit.Height) error
	// AskPeers, if set, returns what Answer gives at an honest peer, or else nil. It reports whether any peer replied.
	AskPeers func(ctx context.Context, question []byte) (answer []byte, wasHeard bool)
	// Store, if it is set, gets the entries that are older than Local, or up to twice that.
	Store  *coldstore.Store
	Local  time.Duration
	Logger *slog.Logger
	FS     vfs.FS // nil means the real disk
}

// Index is one validator's history.
type Index struct {
	dir      string
	genesis  *genesis.Genesis
	archive  *archive.Archive
	options  Options
	openedAt unit.Height // the archive's
	readOnly bool        // It is an unfit index that is being salvaged.

	// Each stream has a source of its own, and so its own height and gaps.
	fills, money, orders *stream
	values               *sampler
	floors               atomic.Pointer[floors]
	pruningClock         pruningClock                 // only the stream of fills uses it
	days                 atomic.Pointer[List[Candle]] // the last answer of Days
	damage               *watch.Value[error]
	replacing            atomic.Bool   // No block is indexed meanwhile.
	unconfirmed          atomic.Bool   // It has read blocks that the archive has yet to get: see confirm.go.
	readTo               atomic.Uint64 // the last block that it had read when it opened
	borrowsInVain        atomic.Int64  // rounds in a row: see borrow.go
	needsLostFile        atomic.Bool   // A rewind waits for a file that the cold store has lost: see late_rewind.go.
	referrals            *referrals

	volumes  *volume.Set  // see bundle.go
	lateFrom atomic.Int64 // the start of the oldest segment that has been stored since the last bundling

	mu sync.RWMutex // held for reading while db is in use by a query
	db *kv.DB       // nil once closed, and while it is replaced
}

// errUnfit says that the index on disk must be replaced.
var errUnfit = errors.New("the history index is unfit")

// Open opens the index in dir. One that is missing is started afresh, and Run then fills it from the archive.
// One that is damaged or of another chain is left for Run to replace, since that can take hours.
func Open(dir string, g *genesis.Genesis, a *archive.Archive, options Options) (*Index, error) {
	x := newIndex(dir, g, a, options)
	err := x.resume()
	if err == nil {
		newest := max(x.fills.time, x.money.time, x.orders.time, unit.TimeOf(time.Now()))
		x.volumes, err = volume.Open(dir+VolumesSuffix, volume.Options{FS: x.options.FS, Store: options.Store, Name: "history", Newest: uint64(newest)})
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("history: open %s: %w", dir, err), x.closeStore())
	}
	x.replacing.Store(x.db == nil)
	a.PausePruningWhile(x.needsOldBlocks)
	return x, nil
}

// resume leaves the store closed if the index is to be replaced.
func (x *Index) resume() error {
	if err := x.place().Settle(); err != nil {
		return err
	}
	if unfit := x.dir + unfitSuffix; x.exists(unfit) { // A crash came while it was being replaced.
		if x.place().IsEmpty() {
			return nil
		}
		if err := x.setAside(unfit); err != nil {
			return err
		}
	}
	err := x.open()
	if errors.Is(err, errUnfit) {
		return x.retire(err)
	}
	return err
}

func newIndex(dir string, g *genesis.Genesis, a *archive.Archive, options Options) *Index {
	options.Keep, options.KeepUnfilled = cmp.Or(options.Keep, DefaultKeep), cmp.Or(options.KeepUnfilled, DefaultKeepUnfilled)
	options.Logger, options.FS = cmp.Or(options.Logger, slog.New(slog.DiscardHandler)), cmp.Or(options.FS, vfs.Default)
	x := &Index{dir: dir, genesis: g, archive: a, openedAt: a.Height(), options: options, damage: watch.New[error](nil), referrals: newReferrals()}
	x.fills = newStream(x, "fills", a.AwaitBlock, x.readFills, accountFills, sliceFills, marketTrades, minuteCandles, hourCandles, dayCandles, borrowedEdges)
	x.money = newStream(x, "money", a.AwaitBlock, x.readMoney, fundingRates, fundingPayments, transfers)
	x.orders = newStream(x, "orders", x.awaitOrders, x.readOrders, filledOrders, unfilledOrders, twapOrders, filledNames, unfilledNames)
	x.values = &sampler{index: x, reached: watch.New[unit.Height](0)}
	return x
}

// markets are all that have been listed, for their ticks and lots.
func (x *Index) markets() []genesis.Market { return cmp.Or(x.archive.Terms(), x.genesis).Markets }

func (x *Index) isFetching() bool { return x.options.IsFetching != nil && x.options.IsFetching() }

func (x *Index) saveArchive(through unit.Height) error {
	if x.options.SaveArchive == nil {
		return nil
	}
	return x.options.SaveArchive(min(through, x.archive.Height())) // An index may have opened ahead of it.
}

func (x *Index) streams() []*stream { return []*stream{x.fills, x.money, x.orders} }

// formatVersion rises with any change after which an older index would be misread.
const formatVersion = 2

// ErrOtherVersion says that an index was written by a release that lays it out differently. It is left as it is.
var ErrOtherVersion = errors.New("other_format")

func (x *Index) open() (err error) {
	x.damage.Store(nil)
	options := kv.Options{
		FS: x.options.FS, Logger: x.options.Logger, OnDamage: x.damage.Store,
		ReadOnly: x.readOnly, Salvage: x.readOnly, Tune: kv.ForOverlappingWrites,
	}
	if x.db, err = kv.Open(x.dir, options); err != nil {
		return nameDamage(err)
	}
	hash := x.genesis.Hash()
	identity := append(hash[:], formatVersion)
	switch found, err := x.get(metaKey("identity")); {
	case err != nil:
		return err
	case found == nil:
		if err := x.db.Set(metaKey("identity"), identity, pebble.Sync); err != nil {
			return err
		}
	case len(found) > len(hash) && found[len(hash)] != formatVersion:
		return fmt.Errorf("%w: it has version %d, and this release reads version %d; run the release that wrote it", ErrOtherVersion, found[len(hash)], formatVersion)
	case !bytes.Equal(found, identity):
		return errOtherChain
	}
	if err := errors.Join(x.loadFloors(), x.fills.load(), x.money.load(), x.orders.load(), x.values.load()); err != nil {
		return err
	}
	if x.readOnly {
		return nil
	}
	confirmed, _ := x.isConfirmedAt(x.archive.Height()) // Run looks again, and deals with any error.
	x.unconfirmed.Store(!confirmed)
	x.readTo.Store(uint64(x.lastBookmark().height))
	return nil
}

// isUnavailable reports whether queries must be refused. The caller holds x.mu.
func (x *Index) isUnavailable() bool {
	return x.db == nil || x.damage.Load() != nil || x.unconfirmed.Load()
}

func nameDamage(err error) error {
	if kv.ShowsDamage(err) {
		return fmt.Errorf("%w: %w", errUnfit, err)
	}
	return err
}

// get returns nil if the key is absent.
func (x *Index) get(key []byte) ([]byte, error) {
	value, err := x.db.Get(key)
	return value, nameDamage(err)
}

func (x *Index) closeStore() error {
	db := x.db
	if x.db = nil; db == nil {
		return nil
	}
	return db.Close()
}

// Close stores what is still in memory. Run must have returned.
func (x *Index) Close() (err error) {
	err = x.volumes.Close() // first, since a query may be waiting for the store with the lock
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.db != nil {
		err = errors.Join(err, x.fills.seal(), x.money.seal(), x.orders.seal())
	}
	return errors.Join(err, x.closeStore())
}

// Run follows the archive until ctx ends or the disk fails. If the index turns
// out to be damaged, it replaces it.
func (x *Index) Run(ctx context.Context) error {
	for {
		if x.db == nil {
			if err := x.replace(ctx); err != nil {
				return fmt.Errorf("history: %w", err)
			}
		}
		err := x.follow(ctx)
		if errors.Is(err, contain.ErrPanicked) {
			return x.abandon(ctx, err)
		}
		if errors.Is(err, errRewindIsDue) {
			err = x.rewindLost()
		}
		if errors.Is(err, errUnfit) {
			err = x.retire(err)
		}
		if err != nil {
			return fmt.Errorf("history: %w", err)
		}
	}
}

// follow indexes blocks as they come. It returns only an error.
func (x *Index) follow(ctx context.Context) error {
	if err := coldstore.Persist(ctx, func() error { return x.confirm(ctx) }); err != nil {
		return err
	}
	group, following := errgroup.WithContext(ctx)
	start := func(part func(context.Context) error) {
		persist := func() error { return coldstore.Persist(following, func() error { return part(following) }) }
		group.Go(func() error { return contain.Panics(persist) })
	}
	for _, s := range x.streams() {
		start(s.follow)
	}
	if x.awaitsRewind() {
		start(x.awaitLostBlocks)
	}
	if x.options.Store != nil {
		start(x.offload)
	}
	if x.options.AskPeers != nil {
		start(x.borrow)
		start(x.refer)
	}
	if x.options.AwaitLedger != nil {
		start(x.values.follow)
	}
	group.Go(func() error {
		select {
		case <-x.db.Failed(): // Most writes are not waited for, so their failure shows only here.
		case <-following.Done():
		}
		return x.db.Err()
	})
	group.Go(func() error {
		if damage, _ := x.damage.Await(following, func(err error) bool { return err != nil }); damage != nil {
			return fmt.Errorf("%w: %w", errUnfit, damage)
		}
		return nil
	})
	return group.Wait()
}

// abandon follows a bug in the index, which would recur at the same block. The validator goes on without a history:
// the store is closed without what is in memory, which may hold half a block, and every query is refused.
func (x *Index) abandon(ctx context.Context, why error) error {
	x.options.Logger.Error("the history index has stopped, and refuses all queries until the next start", "err", why)
	x.mu.Lock()
	err := x.closeStore()
	x.mu.Unlock()
	<-ctx.Done()
	return errors.Join(ctx.Err(), err)
}

// Rebuild indexes anew all that the archive holds, and keeps whatever is older. It first reads
// the whole index, and replaces one that is damaged. Nothing may be adding to the archive.
func Rebuild(ctx context.Context, dir string, g *genesis.Genesis, a *archive.Archive, options Options) error {
	x, err := Open(dir, g, a, options)
	if err != nil {
		return err
	}
	if x.db != nil {
		err = copyKeys(ctx, x.db, nil, nil, nil)
	}
	if errors.Is(err, errUnfit) {
		err = x.retire(err)
	}
	if err == nil && x.db == nil {
		err = x.replace(ctx)
	}
	if err != nil {
		return errors.Join(err, x.closeStore())
	}
	return errors.Join(x.reindex(ctx), x.Close())
}

// reindex takes each stream back as far as the archive allows, and then on to the archive's end.
func (x *Index) reindex(ctx context.Context) error {
	for _, s := range x.streams() {
		err := s.rewind(0)
		if err == nil && s == x.orders {
			err = s.rewindFilled()
		}
		if errors.Is(err, coldstore.ErrUnavailable) {
			return fmt.Errorf("the cold store does not give every block, so nothing of those has been deleted: %w", err)
		} else if err != nil {
			return err
		}
	}
	var group errgroup.Group
	for _, s := range x.streams() {
		group.Go(func() (err error) {
			for err == nil {
				err = cmp.Or(ctx.Err(), s.advance())
			}
			if errors.Is(err, archive.ErrNotYet) {
				return nil
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	if err := x.noteReplacedVolumes(ctx); err != nil || x.options.Store == nil {
		return err
	}
	if x.SurveyStore(ctx) == nil && x.volumes.Usage().Lost > 0 { // If the store is down, the node's own survey will tell.
		return errStillLost
	}
	return nil
}

var errStillLost = errors.New("all that the blocks give is indexed, but older history is in files that the cold store has lost: " +
	"put those back, or move data/history aside to go on without it")

// Height is how far the index has come: with what blocks did to the ledger, and
// with what they did to the book.
func (x *Index) Height() (blocks, book unit.Height) {
	return min(x.fills.reached.Load(), x.money.reached.Load()), x.orders.reached.Load()
}

// Await waits until the first of Height's results has reached h.
func (x *Index) Await(ctx context.Context, h unit.Height) error {
	return cmp.Or(x.fills.await(ctx, h), x.money.await(ctx, h))
}
