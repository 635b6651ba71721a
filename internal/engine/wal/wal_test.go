package wal

// Package engine tests poisoned logs, on running networks.

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/cometbft/cometbft/consensus"

	"github.com/halyard-exchange/halyard/internal/engine/comet"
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

func TestATornEndIsLeftForCometBFTToCutOff(t *testing.T) {
	dir := t.TempDir()
	l := prepare(t, dir, 6)
	whole, err := os.ReadFile(l.Path)
	check(t, err)
	check(t, os.WriteFile(l.Path, append(whole, whole[:12]...), 0o600))
	if prepare(t, dir, 6).Empty() {
		t.Error("the log counts as empty, so it would not be set aside if CometBFT failed to cut it")
	}
}

func TestDamagedSalvageDoesNotStopAStart(t *testing.T) {
	dir := t.TempDir()
	check(t, os.WriteFile(filepath.Join(dir, salvageFile), []byte("garbage"), 0o600))
	prepare(t, dir, 6)
}
