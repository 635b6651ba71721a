package signrecord

import (
	"hash/fnv"
	"io/fs"

	"golang.org/x/sys/unix"
)

// statx is replaced by a test, to stand for a file system that keeps no times of birth.
var statx = unix.Statx

// birth returns a file's inode number, and a mark that tells that inode from earlier ones with the same number.
// The mark is when the inode was made, in nanoseconds, or failing that its generation.
func birth(path string) (number uint64, born int64, err error) {
	var info unix.Statx_t
	if err := statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_BTIME, &info); err != nil {
		return 0, 0, &fs.PathError{Op: "statx", Path: path, Err: err}
	}
	if info.Mask&unix.STATX_BTIME == 0 {
		return info.Ino, generation(path), nil
	}
	return info.Ino, info.Btime.Sec*1e9 + int64(info.Btime.Nsec), nil
}

// generation hashes the file's handle, by which NFS tells a file from a deleted one whose inode it has taken.
// It returns 0 if the file system gives no handles.
func generation(path string) int64 {
	handle, _, err := unix.NameToHandleAt(unix.AT_FDCWD, path, unix.AT_SYMLINK_FOLLOW)
	if err != nil {
		return 0
	}
	hash := fnv.New64a()
	hash.Write(handle.Bytes())
	return int64(hash.Sum64() >> 1)
}
