package signrecord

import (
	"io/fs"

	"golang.org/x/sys/unix"
)

// birth returns a file's inode number, and when the inode was made, in nanoseconds. The time is 0 on a file system
// that does not keep it.
func birth(path string) (number uint64, born int64, err error) {
	var info unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_BTIME, &info); err != nil {
		return 0, 0, &fs.PathError{Op: "statx", Path: path, Err: err}
	}
	if info.Mask&unix.STATX_BTIME == 0 {
		return info.Ino, 0, nil
	}
	return info.Ino, info.Btime.Sec*1e9 + int64(info.Btime.Nsec), nil
}
