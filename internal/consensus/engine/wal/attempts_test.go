package wal

import (
	"log/slog"
	"os"
	"testing"
)

// logWithAnEntry leaves something to replay at height 6.
func logWithAnEntry(t *testing.T) (dir string) {
	dir = t.TempDir()
	path := prepare(t, dir, 6).Path
	mark, err := os.ReadFile(path)
	check(t, err)
	check(t, os.WriteFile(path, append(mark, mark...), 0o600))
	return dir
}

func TestALogWhoseReplayNeverFinishesIsSetAside(t *testing.T) {
	dir := logWithAnEntry(t)
	var last *Log
	for range maxUnfinished {
		last = prepare(t, dir, 6)
		check(t, last.BeginReplay()) // and the process hangs, or dies
	}
	l := &Log{Path: last.Path, Height: 6, Logger: slog.New(slog.DiscardHandler)}
	_, _, err := l.Prepare()
	check(t, err)
	if _, err := os.Stat(l.beside(AsideDir)); err != nil || !l.Empty() {
		t.Errorf("the same log is about to be replayed again: %v", err)
	}
	if l.unfinished() != 0 {
		t.Error("the new log inherits the count")
	}
}

func TestAReplayThatFinishesStartsTheCountAgain(t *testing.T) {
	dir := logWithAnEntry(t)
	for start := range 3 * maxUnfinished {
		l := prepare(t, dir, 6)
		check(t, l.BeginReplay())
		if start%maxUnfinished == maxUnfinished-1 {
			check(t, l.EndReplay())
		}
	}
}

func TestAKillWhileAReplayWaitsForPeersIsNotCounted(t *testing.T) {
	dir := logWithAnEntry(t)
	for range 2 * maxUnfinished {
		l := prepare(t, dir, 6)
		check(t, l.BeginReplay())
		l.ExcuseWait() // and the process dies
	}
	l := prepare(t, dir, 6)
	check(t, l.BeginReplay())
	l.ExcuseWait()()
	if l.Empty() || l.unfinished() != 1 {
		t.Errorf("the log was set aside: %v, and %d replays are counted", l.Empty(), l.unfinished())
	}
}
