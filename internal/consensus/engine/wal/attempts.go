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
	l.isReplaying = true
	return l.count(1)
}

func (l *Log) count(more int) error {
	return durable.WriteFile(l.beside(attemptsFile), fmt.Appendf(nil, "%d %d\n", l.Height, l.unfinished()+more), 0o600)
}

// ExcuseWait leaves a replay uncounted until resume is called. A replay that comes to the validator's own turn waits
// there for its peers, and a kill meanwhile is no fault of the log's. Outside a replay it does nothing.
func (l *Log) ExcuseWait() (resume func()) {
	add := func(more int) {
		l.counting.Lock()
		defer l.counting.Unlock()
		if l.isReplaying {
			_ = l.count(more) // If the count cannot be written, BeginReplay has said so.
		}
	}
	add(-1)
	return func() { add(1) }
}

// EndReplay starts the count again.
func (l *Log) EndReplay() error {
	l.counting.Lock()
	defer l.counting.Unlock()
	l.isReplaying = false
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
