package signrecord

// This file keeps a record to one process. Each reads it only once, so a second would sign from an old version.

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// ErrInUse is wrapped by the refusal of a folder from which another process signs.
var ErrInUse = errors.New("home_in_use")

// errReplaced stops a writer whom a claim has not protected, as on a folder that two machines share.
var errReplaced = errors.New("another program has replaced the record of signatures since this one read it")

// Claim must come before Open. It keeps the record's folder to the caller until it calls release, or its process ends.
// The lock is on the folder itself, so there is no file that a restore or a tidy operator could remove.
func Claim(path string) (release func() error, err error) {
	folder, err := os.Open(filepath.Dir(path))
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(folder.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		folder.Close()
		if errors.Is(err, unix.EWOULDBLOCK) {
			return nil, fmt.Errorf("%w: another signer or validator is running on %s: stop it first", ErrInUse, folder.Name())
		}
		return nil, fmt.Errorf("locking %s: %w", folder.Name(), err)
	}
	// Closing alone would leave the lock with any child process that is just being started.
	return func() error { return errors.Join(unix.Flock(int(folder.Fd()), unix.LOCK_UN), folder.Close()) }, nil
}
