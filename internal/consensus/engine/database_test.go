package engine

import (
	"errors"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/syndtr/goleveldb/leveldb"
	"github.com/syndtr/goleveldb/leveldb/storage"
)

// watchedJournals is a folder in memory that counts its journals, and the bytes in them that no sync has covered.
type watchedJournals struct {
	storage.Storage
	begun, unsynced atomic.Int64
}

type watchedJournal struct {
	storage.Writer
	folder   *watchedJournals
	unsynced int64
}

func (w *watchedJournals) Create(file storage.FileDesc) (storage.Writer, error) {
	writer, err := w.Storage.Create(file)
	if file.Type != storage.TypeJournal {
		return writer, err
	}
	w.begun.Add(1)
	return &watchedJournal{Writer: writer, folder: w}, err
}

func (j *watchedJournal) Write(b []byte) (int, error) {
	j.unsynced += int64(len(b))
	j.folder.unsynced.Add(int64(len(b)))
	return j.Writer.Write(b)
}

func (j *watchedJournal) Sync() error {
	j.folder.unsynced.Add(-j.unsynced)
	j.unsynced = 0
	return j.Writer.Sync()
}

func TestASyncedWriteCoversTheWritesToEarlierJournals(t *testing.T) {
	const partBytes = 64 << 10
	files := &watchedJournals{Storage: storage.NewMemStorage()}
	level, err := leveldb.Open(&orderedJournals{Storage: files, dir: t.TempDir()}, databaseOptions)
	if err != nil {
		t.Fatal(err)
	}
	db := &database{level: level, files: files}
	for part := 0; files.begun.Load() < 2 && err == nil; part++ {
		err = db.Set(fmt.Append(nil, "part ", part), make([]byte, partBytes))
	}
	if err := errors.Join(err, db.SetSync([]byte("header"), []byte{1})); err != nil {
		t.Fatal(err)
	}
	if lost := files.unsynced.Load(); lost > 0 {
		t.Errorf("a power cut could take %d bytes that were written before a synced write", lost)
	}
	if err := db.Close(); err != nil {
		t.Fatal(err)
	}
}
