package history

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// Spans of time.
const (
	minute = 60 * unit.Second
	hour   = 60 * minute
	day    = 24 * hour

	endOfTime = unit.Time(math.MaxInt64)
)

func truncate(t, span unit.Time) unit.Time { return t - t%span }

// A table is all that is kept for one length of time. Its keys are
//
//	space, epoch, kind, subject, time
//
// With the epoch first, compaction never returns to an old one, and pruning is
// one deletion. The price is that a query seeks once in each epoch that it crosses.
type table struct {
	space    byte
	epoch    unit.Time
	pruned   Cause // of the gap below its floor
	reversed bool  // the newest epoch sorts first
}

// The tables' newest epochs lie side by side, so that the range of keys that a
// write spans holds little that is old.
var (
	lasting  = &table{space: 'a', epoch: 6 * hour, pruned: Pruned}
	eternal  = &table{space: 'b', epoch: 64 * day}
	fleeting = &table{space: 'd', epoch: minute, pruned: UnfilledPruned, reversed: true}
)

const metaSpace = 'c'

func metaKey(name string) []byte { return append([]byte{metaSpace}, name...) }

// A kind is one sort of entry. Its value is part of the keys on disk.
type kind byte

const (
	accountFills kind = iota
	marketTrades
	minuteCandles
	hourCandles
	dayCandles
	filledOrders // in whole or in part
	unfilledOrders
	fundingRates
	fundingPayments
	transfers
	recentValues
	tenMinuteValues
	dayValues
	twapOrders
	sliceFills
	filledNames // see names.go
	unfilledNames
	borrowedEdges // the borrowed candles of parts of minutes, which stand in for their trades when this node lends in turn
)

func (k kind) isCandles() bool { return k >= minuteCandles && k <= dayCandles }

func (k kind) table() *table {
	switch k {
	case hourCandles, dayCandles, dayValues:
		return eternal
	case unfilledOrders, unfilledNames, recentValues:
		return fleeting
	}
	return lasting
}

// A series is the entries of one kind about one account or market.
type series struct {
	kind    kind
	subject unit.Address
}

func inMarket(k kind, m unit.Market) series { return series{k, unit.Address{byte(m >> 8), byte(m)}} }

func (s series) market() unit.Market { return unit.Market(binary.BigEndian.Uint16(s.subject[:])) }

// appendEpoch appends what begins the keys of the epoch that holds at.
func (t *table) appendEpoch(b []byte, at unit.Time) []byte {
	n := uint32(at / t.epoch)
	if t.reversed {
		n = ^n
	}
	return binary.BigEndian.AppendUint32(append(b, t.space), n)
}

func (s series) appendKey(b []byte, at unit.Time) []byte {
	b = append(append(s.kind.table().appendEpoch(b, at), byte(s.kind)), s.subject[:]...)
	return binary.BigEndian.AppendUint64(b, uint64(at))
}

// keysOf is the range of the keys of one kind in the epoch that holds at.
func (k kind) keysOf(at unit.Time) (start, end []byte) {
	return append(k.table().appendEpoch(nil, at), byte(k)), append(k.table().appendEpoch(nil, at), byte(k+1))
}

// walk visits the values of a series whose keys' times are in w, until visit
// returns false. A value lasts only for its visit.
func (v *view) walk(s series, w window, visit func(value []byte) bool) error {
	t := s.kind.table()
	from, to := max(w.from, truncate(v.first, t.epoch), v.floors.of(t)), min(w.to, v.time)
	if v.first == 0 || from > to {
		return nil
	}
	first, last := truncate(from, t.epoch), truncate(to, t.epoch)
	epoch, stride := first, t.epoch
	if !w.oldest {
		epoch, stride = last, -t.epoch
	}
	for ; first <= epoch && epoch <= last; epoch += stride {
		within := window{from: max(from, epoch), to: min(to, epoch+t.epoch-1), oldest: w.oldest}
		if going, err := v.walkEpoch(v.store, s, within, visit); !going {
			return err
		}
	}
	return nil
}

// floors are the times before which the tables have been pruned. They are
// stored, since a longer retention brings nothing back.
type floors struct{ lasting, fleeting unit.Time }

func (f *floors) of(t *table) unit.Time {
	switch t {
	case lasting:
		return f.lasting
	case fleeting:
		return f.fleeting
	}
	return 0
}

func (x *Index) loadFloors() error {
	value, err := x.get(metaKey("floors"))
	r := wire.NewReader(value)
	x.floors.Store(&floors{wire.Int[unit.Time](r), wire.Int[unit.Time](r)})
	if value != nil && r.Close() != nil {
		return fmt.Errorf("%w: its floors are %w", errUnfit, r.Err())
	}
	return err
}

// prune drops the epochs that have outlived their retention at that block time.
// Only one goroutine may call it.
func (x *Index) prune(now unit.Time) error {
	was := x.floors.Load()
	f := floors{
		max(was.lasting, truncate(now-unit.Time(x.options.Keep.Microseconds()), lasting.epoch)),
		max(was.fleeting, truncate(now-unit.Time(x.options.KeepUnfilled.Microseconds()), fleeting.epoch)),
	}
	if f == *was {
		return nil
	}
	x.floors.Store(&f) // first, so that no query misses an entry without knowing
	b := x.db.NewBatch()
	defer b.Close()
	err := b.Set(metaKey("floors"), wire.AppendInt(wire.AppendInt(nil, f.lasting), f.fleeting), nil)
	if f.lasting > was.lasting {
		err = errors.Join(err, b.DeleteRange([]byte{lasting.space}, lasting.appendEpoch(nil, f.lasting), nil))
	}
	if f.fleeting > was.fleeting {
		err = errors.Join(err, b.DeleteRange(fleeting.appendEpoch(nil, f.fleeting-1), []byte{fleeting.space + 1}, nil))
	}
	if err != nil {
		return err
	}
	return b.Commit(pebble.NoSync)
}

// pruneAfter prunes what is too old once a block of that time has been indexed.
func (x *Index) pruneAfter(block unit.Time) error {
	return x.prune(x.pruningClock.advance(block, unit.TimeOf(time.Now())))
}

// Prune drops now all that is too old, and gives its room back to the disk until there is enough. Run must not be running.
func (x *Index) Prune(ctx context.Context, isEnough func() bool) error {
	if x.db == nil || x.fills.time == 0 {
		return nil
	}
	return errors.Join(x.pruneAfter(x.fills.time), x.deletePrunedVolumes(), x.db.Reclaim(ctx, isEnough))
}
