//go:build !linux

package signrecord

import (
	"os"
	"syscall"
)

// birth returns a file's inode number. The time at which the inode was made is left at 0, since macOS lets a copy
// take over that of its original. Its file system does not use a number twice.
func birth(path string) (number uint64, born int64, err error) {
	info, err := os.Stat(path)
	if err != nil {
		return 0, 0, err
	}
	return uint64(info.Sys().(*syscall.Stat_t).Ino), 0, nil
}
