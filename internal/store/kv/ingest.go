package kv

// This file commits a large batch by writing it as tables, which Pebble then takes as they are.

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/halyard-exchange/halyard/internal/base/background"
)

// ingestedBlockBytes is large, so that a block compresses well, and a table's index is small.
const ingestedBlockBytes = 16 << 10

// Tables are the keys of a batch, written out and ready to be committed.
type Tables struct {
	db    *DB
	paths []string
}

type pair struct{ key, value []byte }

// WriteTables takes a batch that only sets keys, each once. A commit would write those to the log, then to a table, and
// again when that is compacted with its neighbours. Here the keys of each first byte get a table of their own, which
// need never be rewritten if few others overlap it.
//
// The files begin with name, which no two callers may use at once. The next call replaces any that a crash has left.
func (db *DB) WriteTables(name string, b *Batch) (*Tables, error) {
	pairs := make([]pair, 0, b.Count())
	for r := b.Reader(); len(r) > 0; {
		kind, key, value, _, err := r.Next()
		if err != nil || kind != pebble.InternalKeyKindSet {
			return nil, errors.Join(errors.New("only a batch that sets keys can become tables"), err)
		}
		pairs = append(pairs, pair{key, value})
	}
	slices.SortFunc(pairs, func(a, b pair) int { return bytes.Compare(a.key, b.key) })
	t := &Tables{db: db}
	return t, db.disk.await(func() error {
		for len(pairs) > 0 {
			space := pairs[0].key[0]
			end := slices.IndexFunc(pairs, func(p pair) bool { return p.key[0] != space })
			if end < 0 {
				end = len(pairs)
			}
			path := db.disk.PathJoin(db.dir, fmt.Sprintf("draft-%s-%x.sst", name, space))
			if err := db.writeTable(path, pairs[:end]); err != nil {
				return err
			}
			t.paths, pairs = append(t.paths, path), pairs[end:]
		}
		return nil
	})
}

func (db *DB) writeTable(path string, pairs []pair) error {
	file, err := db.disk.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	options := sstable.WriterOptions{TableFormat: db.pebble.TableFormat(), BlockSize: ingestedBlockBytes, Compression: sstable.SnappyCompression}
	table := sstable.NewWriter(objstorageprovider.NewFileWritable(file), options)
	var pacer background.Pacer
	for _, p := range pairs {
		pacer.Pause()
		if err := table.Set(p.key, p.value); err != nil {
			return errors.Join(err, table.Close())
		}
	}
	return table.Close()
}

// Commit applies all the keys at once, and durably.
func (t *Tables) Commit() error {
	return t.db.disk.await(func() error { return t.db.pebble.Ingest(context.Background(), t.paths) })
}
