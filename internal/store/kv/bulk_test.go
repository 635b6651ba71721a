package kv_test

import (
	"crypto/rand"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/base/durable"
	"github.com/halyard-exchange/halyard/internal/store/kv"
	"github.com/halyard-exchange/halyard/internal/store/volume"
	"github.com/halyard-exchange/halyard/internal/testkit/bubble"
	"github.com/halyard-exchange/halyard/internal/testkit/cappeddisk"
)

// Each kind of bulk write puts 24 MiB on a capped disk, which takes that 190 ms, while votes are synced beside it.
func TestAVoteNeverQueuesBehindBulkWrites(t *testing.T) {
	const values, valueBytes = 96, 256 << 10
	each := func(write func(key, value []byte) error) (err error) {
		for i := range values {
			value := make([]byte, valueBytes)
			rand.Read(value) // so that it does not compress
			err = errors.Join(err, write([]byte{0, byte(i)}, value))
		}
		return err
	}
	for name, bulk := range map[string]func(*testing.T, vfs.FS) error{
		"a checkpoint or an anchor": func(t *testing.T, disk vfs.FS) error {
			draft, err := durable.NewDraftOn(disk, "/book")
			require.NoError(t, err)
			defer draft.Close()
			return errors.Join(each(func(_, value []byte) error { _, err := draft.Write(value); return err }), draft.Commit())
		},
		"a volume": func(t *testing.T, disk vfs.FS) error {
			set, err := volume.Open("/volumes", volume.Options{FS: disk})
			require.NoError(t, err)
			return errors.Join(each(func(key, value []byte) error { _, err := set.Append(key, 1, value); return err }), set.Close())
		},
		"history's tables": func(t *testing.T, disk vfs.FS) error {
			db, err := kv.Open("/db", kv.Options{FS: disk})
			require.NoError(t, err)
			b := db.NewBatch()
			require.NoError(t, each(func(key, value []byte) error { return b.Set(key, value, nil) }))
			tables, err := db.WriteTables("all", b)
			require.NoError(t, err)
			return errors.Join(tables.Commit(), b.Close(), db.Close())
		},
		"a database's log and flushes": func(t *testing.T, disk vfs.FS) error {
			db, err := kv.Open("/db", kv.Options{FS: disk})
			require.NoError(t, err)
			return errors.Join(each(func(key, value []byte) error { return db.Set(key, value, pebble.NoSync) }), db.Flush(), db.Close())
		},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.EmptyPools(t)
			synctest.Test(t, func(t *testing.T) {
				disk := cappeddisk.New(vfs.NewMem())
				record, err := disk.Create("/record", vfs.WriteCategoryUnspecified)
				require.NoError(t, err)
				done := make(chan struct{})
				var voting sync.WaitGroup
				voting.Go(func() {
					for record.SyncData() == nil {
						select {
						case <-done:
							return
						case <-time.After(5 * time.Millisecond):
						}
					}
				})
				err = bulk(t, disk)
				close(done)
				voting.Wait()
				require.NoError(t, err)
				dirty, wait := disk.Worst()
				require.LessOrEqual(t, wait, 25*time.Millisecond, "the longest wait of a sync")
				require.LessOrEqual(t, dirty, 3<<20, "the most dirty bytes")
			})
		})
	}
}
