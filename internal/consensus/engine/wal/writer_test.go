package wal

import (
	"path/filepath"
	"testing"

	"github.com/cometbft/cometbft/consensus"
)

func TestAWriterSyncsWhenItsOwnerSaysSo(t *testing.T) {
	files, err := consensus.NewWAL(filepath.Join(t.TempDir(), "wal"))
	if err == nil {
		err = files.Start()
	}
	if err != nil {
		t.Fatal(err)
	}
	obeys := false
	w := NewWriter(files, func() bool { return obeys }, func(err error) { t.Error(err) })
	for i, step := range []func() error{
		w.Sync,
		func() error { obeys = true; return w.FlushAndSync() },
		w.Stop,
	} {
		height := int64(i + 1)
		if err := w.Write(consensus.EndHeightMessage{Height: height}); err != nil {
			t.Fatal(err)
		}
		if err := step(); err != nil {
			t.Fatal(err)
		}
		rest, found, err := files.SearchForEndHeight(height, &consensus.WALSearchOptions{})
		if !found {
			t.Fatalf("step %d left its entry in memory: %v", i, err)
		}
		rest.Close()
	}
}
