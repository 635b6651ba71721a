package history

// This file moves old entries to the cold store. A run of one series' chunks becomes a bundle in a volume. The index keeps
// one key for it, that of its first chunk, whose value is a stub. So a query reads from the store only what it lists.
//
// Candles, valuations and the filters of names stay here. They are small, and are changed or searched.

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/halyard-exchange/halyard/internal/base/background"
	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/store/coldstore"
	"github.com/halyard-exchange/halyard/internal/store/kv"
	"github.com/halyard-exchange/halyard/internal/store/volume"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

const (
	// VolumesSuffix ends the name of the folder of an index's volumes. It lies beside the index, so that it serves any that replaces it.
	VolumesSuffix = ".volumes"

	// A bundle is read whole, and so ends at bundleBytes. One under leastBundleBytes would be no larger than its stub.
	bundleBytes      = 256 << 10
	leastBundleBytes = 2 * stubBytes
	// bundlingBytes is how much is bundled in one write.
	bundlingBytes = 8 << 20

	tendEvery = time.Second
)

var bundledKinds = []kind{accountFills, marketTrades, filledOrders, fundingPayments, transfers, twapOrders, sliceFills}

var errBundleDamaged = refusal.Errorf(refusal.NotKept, "this node's copy of that part of history is damaged; ask another")

// A stub is a zero, the time of the bundle's last chunk, and a reference. A chunk begins with a height, which is never zero.
const stubBytes = 1 + 8 + volume.RefBytes

func stubOf(last unit.Time, reference []byte) []byte {
	return append(binary.BigEndian.AppendUint64([]byte{0}, uint64(last)), reference...)
}

func readStub(k kind, value []byte) (last unit.Time, reference []byte, isStub bool) {
	if len(value) != stubBytes || value[0] != 0 || !slices.Contains(bundledKinds, k) {
		return 0, nil, false
	}
	return unit.Time(binary.BigEndian.Uint64(value[1:])), value[9:], true
}

func timeOfKey(key []byte) unit.Time { return unit.Time(binary.BigEndian.Uint64(key[len(key)-8:])) }

// A timedChunk is a chunk with the time that its key has, or had.
type timedChunk struct {
	start unit.Time
	bytes []byte
}

// unbundle lists a bundle's chunks, oldest first. A search asks for one bundle many times, so the view keeps the last.
func (v *view) unbundle(reference []byte) ([]timedChunk, error) {
	if string(reference) == v.bundleRef {
		return v.bundle, nil
	}
	if err := v.ctx.Err(); err != nil {
		return nil, err
	}
	if err := coldstore.CheckAllowed(v.ctx); err != nil {
		return nil, err
	}
	encoded, err := v.index.volumes.Read(reference)
	if errors.Is(err, volume.ErrDamaged) { // A new index would have the same stub.
		v.index.options.Logger.Error("some old history cannot be read; halyard reindex makes it anew", "err", err)
		return nil, errBundleDamaged
	} else if err != nil {
		return nil, err
	}
	var chunks []timedChunk
	r := wire.NewReader(encoded)
	for len(r.Rest()) > 0 && r.Err() == nil {
		chunks = append(chunks, timedChunk{wire.Int[unit.Time](r), r.Bytes(math.MaxInt32)})
	}
	if err := r.Close(); err != nil {
		return nil, fmt.Errorf("history: a bundle: %w", err)
	}
	v.bundleRef, v.bundle = string(reference), chunks
	return chunks, nil
}

// walkEpoch is walk for a window that lies within one epoch. It reports false if visit has.
func (v *view) walkEpoch(it *pebble.Iterator, s series, w window, visit func(value []byte) bool) (going bool, err error) {
	// A bundle that begins before the window may reach into it.
	it.SetBounds(s.appendKey(nil, truncate(w.from, s.kind.table().epoch)), append(s.appendKey(nil, w.to), 0))
	var valid bool
	next := it.Prev
	if w.oldest {
		valid, next = it.SeekLT(append(s.appendKey(nil, w.from), 0)) || it.Error() == nil && it.First(), it.Next
	} else {
		valid = it.Last()
	}
	for ; valid; valid = next() {
		value, err := it.ValueAndErr()
		if err != nil {
			return false, nameDamage(err)
		}
		start := timeOfKey(it.Key())
		if last, reference, isStub := readStub(s.kind, value); isStub && last >= w.from {
			if going, err := v.walkBundle(reference, window{from: w.from, to: min(w.to, last), oldest: w.oldest}, visit); !going {
				return false, err
			}
		} else if start >= w.from && !visit(value) {
			return false, nil
		}
		if !w.oldest && start <= w.from {
			break
		}
	}
	return it.Error() == nil, nameDamage(it.Error())
}

func (v *view) walkBundle(reference []byte, w window, visit func(chunk []byte) bool) (going bool, err error) {
	chunks, err := v.unbundle(reference)
	inOrder := slices.Backward(chunks)
	if w.oldest {
		inOrder = slices.All(chunks)
	}
	for _, c := range inOrder {
		if w.from <= c.start && c.start <= w.to && !visit(c.bytes) {
			return false, nil
		}
	}
	return err == nil, err
}

// trimBundle adds to a batch the cutting short of the series' bundle that reaches past a time, if it has one.
// It moves the iterator.
func trimBundle(b *kv.Batch, it *pebble.Iterator, s series, cut unit.Time) error {
	key := s.appendKey(nil, cut)
	if !it.SeekLT(key) || !sameSeries(it.Key(), key) {
		return nil
	}
	if last, reference, isStub := readStub(s.kind, it.Value()); isStub && last >= cut {
		return b.Set(it.Key(), stubOf(cut-1, reference), nil)
	}
	return nil
}

// sameSeries reports whether two keys differ in nothing but their times.
func sameSeries(a, b []byte) bool {
	return len(a) == len(b) && string(a[:len(a)-8]) == string(b[:len(b)-8])
}

// offload bundles what has grown old, and moves the bundles to the store. It returns only an error.
func (x *Index) offload(ctx context.Context) error {
	local := unit.Time(x.options.Local.Microseconds())
	var bundledTo unit.Time // Nothing is remembered over a restart: a pass over bundles reads only their stubs.
	for {
		if err := watch.Sleep(ctx, tendEvery); err != nil {
			return err
		}
		// Passes are as far apart as the local window is long, since each gives a quiet account another bundle.
		if cutoff := x.fills.newest() - local; cutoff >= bundledTo+max(local, minute) {
			if err := x.bundleBefore(ctx, min(bundledTo, unit.Time(x.lateFrom.Swap(int64(endOfTime)))), cutoff); err != nil {
				return err
			}
			bundledTo = cutoff
		}
		if err := x.retireVolumes(ctx); err != nil && !errors.Is(err, coldstore.ErrUnavailable) {
			return err
		}
	}
}

// noteStored tells offload of a segment, which may be older than its last pass if the stream trails or mends a hole.
func (x *Index) noteStored(start unit.Time) {
	for start != 0 {
		was := x.lateFrom.Load()
		if was <= int64(start) || x.lateFrom.CompareAndSwap(was, int64(start)) {
			return
		}
	}
}

func (x *Index) deletePrunedVolumes() error {
	for _, v := range x.volumes.Sealed() {
		if v.High >= uint64(x.floors.Load().lasting) {
			continue
		}
		if err := cmp.Or(x.db.Sync(), x.volumes.Delete(v)); err != nil { // The floor is stored with no sync.
			return err
		}
	}
	return nil
}

func (x *Index) retireVolumes(ctx context.Context) error {
	if err := x.deletePrunedVolumes(); err != nil {
		return err
	}
	err := x.volumes.MoveBelow(ctx, math.MaxUint64)
	if errors.Is(err, volume.ErrDamaged) {
		x.options.Logger.Error("some old history is damaged; halyard reindex makes it anew", "err", err)
		return nil
	}
	return err
}

// MakeRoom moves the volumes to the store, if there is one, until there is enough room. The index must not be running.
func (x *Index) MakeRoom(ctx context.Context, isEnough func() bool) error {
	if x.options.Store == nil {
		return nil
	}
	return x.volumes.MoveUntil(ctx, math.MaxUint64, isEnough)
}

// bundleBefore makes one pass over the epochs from that of a time on.
func (x *Index) bundleBefore(ctx context.Context, from, cutoff unit.Time) error {
	for _, s := range x.streams() {
		s.mu.RLock()
		first := s.first
		s.mu.RUnlock()
		for epoch := truncate(max(from, first, x.floors.Load().lasting), lasting.epoch); first != 0 && epoch < cutoff; epoch += lasting.epoch {
			for _, k := range s.kinds {
				if err := s.bundleEpoch(ctx, k, epoch, cutoff); err != nil {
					return err
				}
			}
		}
	}
	if err := x.volumes.SealBelow(math.MaxUint64); err != nil {
		return err
	}
	return x.db.Sync()
}

func (s *stream) bundleEpoch(ctx context.Context, k kind, epoch, cutoff unit.Time) (err error) {
	if !slices.Contains(bundledKinds, k) {
		return nil
	}
	for from, end := k.keysOf(epoch); from != nil && cmp.Or(err, ctx.Err()) == nil; {
		from, err = s.bundleSome(k, from, end, cutoff)
	}
	return cmp.Or(err, ctx.Err())
}

// A bundler fills one batch.
type bundler struct {
	volumes *volume.Set
	batch   *kv.Batch
	bytes   int // in the batch's bundles

	firstKey []byte // of the run in hand, or nil
	last     unit.Time
	run      []byte
}

// bundleSome makes one write. It returns the key at which to go on, or nil.
func (s *stream) bundleSome(k kind, from, end []byte, cutoff unit.Time) (next []byte, err error) {
	x := s.index
	// The holes and the keys must be of one moment. No bundle may span a hole, since chunks may yet be put there.
	s.mu.RLock()
	holes := slices.Clone(s.holes)
	it, err := x.db.NewIter(&pebble.IterOptions{LowerBound: from, UpperBound: end})
	s.mu.RUnlock()
	if err != nil {
		return nil, nameDamage(err)
	}
	b := &bundler{volumes: x.volumes, batch: x.db.NewBatch()}
	defer b.batch.Close()
	var pacer background.Pacer
	for valid := it.First(); valid && err == nil && next == nil; {
		pacer.Pause()
		key, start := it.Key(), timeOfKey(it.Key())
		if start >= cutoff {
			valid = it.SeekGE(binary.BigEndian.AppendUint64(slices.Clone(key[:len(key)-8]), math.MaxUint64))
			continue
		}
		chunk, readErr := it.ValueAndErr()
		_, _, isStub := readStub(k, chunk)
		spansHole := slices.ContainsFunc(holes, func(h hole) bool { return h.From <= start && b.last <= h.To })
		if isStub || spansHole || !sameSeries(b.firstKey, key) || len(b.run) >= bundleBytes {
			err = b.endRun()
		}
		if b.bytes >= bundlingBytes {
			next = slices.Clone(key)
		} else if !isStub {
			b.add(key, chunk)
		}
		err = cmp.Or(nameDamage(readErr), err)
		valid = it.Next()
	}
	if err := cmp.Or(err, nameDamage(it.Close())); err != nil {
		return nil, err
	}
	if err := cmp.Or(b.endRun(), x.volumes.Sync()); err != nil || b.batch.Empty() {
		return next, err
	}
	return next, b.batch.Commit(pebble.NoSync)
}

func (b *bundler) add(key, chunk []byte) {
	if b.firstKey == nil {
		b.firstKey = slices.Clone(key)
	}
	b.last = timeOfKey(key)
	b.run = wire.AppendBytes(wire.AppendInt(b.run, b.last), chunk)
}

// endRun puts a stub in the place of the run in hand. One that is too short stays, and may be bundled with later chunks.
func (b *bundler) endRun() error {
	key, run := b.firstKey, b.run
	b.firstKey, b.run = nil, b.run[:0]
	if len(run) < leastBundleBytes {
		return nil
	}
	reference, err := b.volumes.Append(key, uint64(b.last), run)
	if err != nil {
		return err
	}
	b.bytes += len(run)
	after := append(binary.BigEndian.AppendUint64(slices.Clone(key[:len(key)-8]), uint64(b.last)), 0)
	return cmp.Or(b.batch.DeleteRange(key, after, nil), b.batch.Set(key, stubOf(b.last, reference), nil))
}

// Usage says where the bytes of the index's volumes are. Its Written counts the index itself too.
func (x *Index) Usage() volume.Usage {
	usage := x.volumes.Usage()
	if x.mu.TryRLock() { // A replacement may hold it for long.
		defer x.mu.RUnlock()
		if x.db != nil {
			usage.Written += x.db.WrittenBytes()
		}
	}
	return usage
}

// DoubtsStore is volume.Set.HasDoubts for the index's volumes.
func (x *Index) DoubtsStore() bool { return x.volumes.HasDoubts() }

// SurveyStore is volume.Set.Survey for the index's volumes.
func (x *Index) SurveyStore(ctx context.Context) error { return x.volumes.Survey(ctx) }
