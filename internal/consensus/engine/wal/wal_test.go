package wal

// Package engine tests poisoned logs, on running networks.

import (
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cometbft/cometbft/consensus"

	"github.com/halyard-exchange/halyard/internal/consensus/engine/comet"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// prepare readies the log in a folder for a height, and checks that it is not set aside.
func prepare(t *testing.T, dir string, height int64) *Log {
	t.Helper()
	l := &Log{Path: filepath.Join(dir, "wal", "wal"), Height: height, Logger: slog.New(slog.DiscardHandler)}
	_, _, err := l.Prepare()
	check(t, err)
	if _, err := os.Stat(l.beside(AsideDir)); err == nil {
		t.Fatal("the log was set aside")
	}
	return l
}

func hasMark(t *testing.T, l *Log, height int64) (found bool) {
	check(t, comet.WithLog(l.Path, func(wal *consensus.BaseWAL) error {
		rest, ok, err := wal.SearchForEndHeight(height, &consensus.WALSearchOptions{})
		found = ok
		if ok {
			return rest.Close()
		}
		return err
	}))
	return found
}

func TestOnlyALogThatHasTheMarkIsKept(t *testing.T) {
	dir := t.TempDir()
	l := prepare(t, dir, 6)
	if !hasMark(t, l, 5) {
		t.Fatal("a new log was not marked")
	}
	check(t, comet.MarkLog(l.Path, 6))
	l = prepare(t, dir, 7)
	if !hasMark(t, l, 5) || !hasMark(t, l, 6) {
		t.Fatal("a marked log was not left alone")
	}
	l = prepare(t, dir, 10)
	if !hasMark(t, l, 9) {
		t.Fatal("the mark is missing after a jump")
	}
}

func TestATornEndIsCutOffBeforeCometBFTSeesIt(t *testing.T) {
	dir := t.TempDir()
	l := prepare(t, dir, 6)
	whole, err := os.ReadFile(l.Path)
	check(t, err)
	for _, torn := range [][]byte{whole[:2], whole[:6], whole[:12], make([]byte, 4096)} {
		check(t, os.WriteFile(l.Path, slices.Concat(whole, torn), 0o600))
		prepare(t, dir, 6)
		left, err := os.ReadFile(l.Path)
		check(t, err)
		if !slices.Equal(left, whole) {
			t.Errorf("with %d torn bytes, the log of %d bytes was left with %d", len(torn), len(whole), len(left))
		}
	}
}

func TestDamagedSalvageDoesNotStopAStart(t *testing.T) {
	dir := t.TempDir()
	check(t, os.WriteFile(filepath.Join(dir, salvageFile), []byte("garbage"), 0o600))
	prepare(t, dir, 6)
}

func TestALogThatHasAVolumeOfItsOwnStaysThere(t *testing.T) {
	dir, volume := t.TempDir(), t.TempDir()
	l := &Log{Path: filepath.Join(dir, "wal", "wal"), Height: 5, Logger: slog.New(slog.DiscardHandler)}
	if err := os.Symlink(volume, l.dir()); err != nil {
		t.Fatal(err)
	}
	prepare := func() error { _, _, err := l.Prepare(); return err }
	setAside := func() error { return l.SetAside(errNeverFinishes) }
	for i, step := range []func() error{prepare, setAside, setAside, prepare} {
		if err := step(); err != nil {
			t.Fatal(err)
		}
		if _, err := os.Stat(filepath.Join(volume, "wal")); err != nil {
			t.Fatalf("after step %d: %v", i, err)
		}
	}
	if names, _ := os.ReadDir(volume); len(names) != 2 {
		t.Errorf("the volume has %v, and should have the log and the last that was set aside", names)
	}
}
