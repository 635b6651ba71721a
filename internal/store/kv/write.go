package kv

// This file has every call that writes. Each is Pebble's, but returns an error if the disk fails under it.

import (
	"bytes"
	"context"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// Set writes one key.
func (db *DB) Set(key, value []byte, o *pebble.WriteOptions) error {
	return db.commit(o, func(b *Batch) error { return b.Set(key, value, nil) })
}

// Delete removes one key.
func (db *DB) Delete(key []byte, o *pebble.WriteOptions) error {
	return db.commit(o, func(b *Batch) error { return b.Delete(key, nil) })
}

// Sync makes every earlier write durable.
func (db *DB) Sync() error {
	return db.commit(pebble.Sync, func(b *Batch) error { return b.LogData(nil, nil) })
}

// Flush moves all writes from the log into tables.
func (db *DB) Flush() error { return db.disk.await(db.pebble.Flush) }

func (db *DB) commit(o *pebble.WriteOptions, fill func(*Batch) error) error {
	b := db.NewBatch()
	defer b.Close()
	if err := fill(b); err != nil {
		return err
	}
	return b.Commit(o)
}

// A Batch is writes that take effect together.
type Batch struct {
	*pebble.Batch
	disk *disk
}

// NewBatch returns an empty batch.
func (db *DB) NewBatch() *Batch { return &Batch{db.pebble.NewBatch(), db.disk} }

// NewBatchWithSize is NewBatch for a batch of about so many bytes.
func (db *DB) NewBatchWithSize(size int) *Batch {
	return &Batch{db.pebble.NewBatchWithSize(size), db.disk}
}

// Commit applies the batch. After an error, the next Open finds either all of it or none.
func (b *Batch) Commit(o *pebble.WriteOptions) error {
	return b.disk.await(func() error { return b.Batch.Commit(o) })
}

// Close releases the batch, unless a commit that will never end may still hold it.
func (b *Batch) Close() error {
	if b.disk.err() != nil {
		return nil
	}
	return b.Batch.Close()
}

// Reclaim gives the room of deleted keys back to the disk, until there is enough or no more.
//
// A compaction frees its input only when it has written all its output. So this compacts a few tables at a time,
// and needs little room itself.
func (db *DB) Reclaim(ctx context.Context, isEnough func() bool) error {
	return db.disk.await(func() error {
		if err := db.pebble.Flush(); err != nil {
			return err
		}
		bounds, err := db.tableBounds()
		for i := 1; i < len(bounds) && err == nil && !isEnough(); i++ {
			err = db.pebble.Compact(ctx, bounds[i-1], bounds[i], false)
		}
		return err
	})
}

// tableBounds lists, in order, the keys at which a table begins or ends.
func (db *DB) tableBounds() (bounds [][]byte, err error) {
	levels, err := db.pebble.SSTables()
	for _, table := range slices.Concat(levels...) {
		bounds = append(bounds, table.Smallest.UserKey, table.Largest.UserKey)
	}
	slices.SortFunc(bounds, bytes.Compare)
	return slices.CompactFunc(bounds, bytes.Equal), err
}
