package wal

import (
	"path/filepath"
	"testing"
	"testing/synctest"

	"github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/types"
)

func TestOldFilesAreDeletedAndAHeightOfManyFilesIsKeptWhole(t *testing.T) {
	path := filepath.Join(t.TempDir(), "wal")
	files, err := consensus.NewWAL(path)
	if err != nil {
		t.Fatal(err)
	}
	if err := files.Start(); err != nil {
		t.Fatal(err)
	}
	const heights, rounds = 3 * keptMarks, 2 * keptMarks
	synctest.Test(t, func(t *testing.T) {
		w := NewWriter(files, func() bool { return true }, func(err error) { t.Error(err) })
		defer w.Stop()
		fillFile := func(entry consensus.WALMessage) {
			if err := w.WriteSync(entry); err != nil {
				t.Fatal(err)
			}
			w.Group().RotateFile()
			w.SyncSoon()
			synctest.Wait()
		}
		for height := range int64(heights) {
			fillFile(consensus.EndHeightMessage{Height: height + 1})
		}
		for round := range int32(rounds) {
			fillFile(types.EventDataRoundState{Height: heights + 1, Round: round})
		}
		if left, _ := filepath.Glob(path + ".*"); len(left) != keptMarks+1+rounds {
			t.Errorf("%d files are left", len(left))
		}
		rest, found, err := w.SearchForEndHeight(heights-1, &consensus.WALSearchOptions{})
		if !found {
			t.Fatalf("the last mark but one has gone: %v", err)
		}
		rest.Close()
	})
}
