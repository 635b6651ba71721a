package wal

// A replay that hangs, or panics on another goroutine, never reports its failure. So the
// replays that were begun and not finished are counted on disk.

import (
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/halyard-exchange/halyard/internal/base/durable"
)

// attemptsFile is beside the log's folder. It holds a height, and how many replays of it were left unfinished.
const attemptsFile = "wal-replays"

// maxUnfinished is how many of those it takes to set the log aside. Fewer may well be kills.
const maxUnfinished = 3

var errNeverFinishes = fmt.Errorf("%d starts in a row did not finish replaying it", maxUnfinished)

// BeginReplay must come before the replay, and EndReplay after one that has finished.
func (l *Log) BeginReplay() error {
	if l.Empty() {
		return nil
	}
	return durable.WriteFile(l.beside(attemptsFile), fmt.Appendf(nil, "%d %d\n", l.Height, l.unfinished()+1), 0o600)
}

// EndReplay starts the count again.
func (l *Log) EndReplay() error {
	err := os.Remove(l.beside(attemptsFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// unfinished is 0 if the count cannot be read, or is of another height.
func (l *Log) unfinished() int {
	text, _ := os.ReadFile(l.beside(attemptsFile))
	var height int64
	var count int
	if _, err := fmt.Sscan(string(text), &height, &count); err != nil || height != l.Height {
		return 0
	}
	return count
}
