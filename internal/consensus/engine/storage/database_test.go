package storage

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/halyard-exchange/halyard/internal/store/kv"
)

func TestASyncedWriteCoversTheWritesToEarlierLogs(t *testing.T) {
	const parts, partBytes = 100, 64 << 10 // enough for several logs
	disk := vfs.NewCrashableMem()
	store, err := kv.Open("db", kv.Options{FS: disk, Tune: kv.ForOverlappingWrites})
	succeed(t, err)
	db := &database{kv: store}
	for part := range parts {
		succeed(t, db.Set(fmt.Append(nil, "part ", part), make([]byte, partBytes)))
	}
	succeed(t, db.SetSync([]byte("header"), []byte{1}))
	afterCut, err := kv.Open("db", kv.Options{FS: disk.CrashClone(vfs.CrashCloneCfg{})})
	succeed(t, err)
	if kept := len(contentsOf(t, afterCut)); kept != parts+1 {
		t.Errorf("a power cut left %d of %d writes", kept, parts+1)
	}
	succeed(t, db.Close())
}
