package wal

// This file deletes the log's old files. CometBFT would let them grow to a gigabyte. A smaller limit of size will not
// do, since a height of many rounds could pass it, and lose its own beginning.

import (
	"fmt"
	"os"
)

// keptMarks is how many of the marks that end heights stay in the log, with all that follows them. A start looks for the last two.
const keptMarks = 16

// noteMark is told the number of the newest file, just before a mark is written. It needs w.syncing.
func (w *Writer) noteMark(file int) {
	w.markFiles = append(w.markFiles, file)
	if len(w.markFiles) > keptMarks {
		w.neededFrom.Store(int64(w.markFiles[0]))
		w.markFiles = w.markFiles[1:]
	}
}

// trim deletes the oldest file unless it is needed, and returns the number of the one that is then the oldest.
func (w *Writer) trim(oldest int) int {
	if int64(oldest) >= w.neededFrom.Load() {
		return oldest
	}
	_ = os.Remove(fmt.Sprintf("%s.%03d", w.Group().Head.Path, oldest)) // One that stays goes at CometBFT's own limit.
	return oldest + 1
}
