package signrecord

// This file tells a restart of the process from a rollback of its volume.
//
// A snapshot brings back every byte and inode, so nothing on the disk can show that a record is the newest. The
// machine's memory can. It holds a mark for each record: a small file that has the digest of the newest version.
// A reboot clears the marks, and so leaves a record as uncertain as a restored snapshot does.

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// RuntimeDirVariable names the environment variable that moves the marks. The folder must be one that no snapshot
// restores. A relative path starts at the record's own folder, which suits only test rigs.
const RuntimeDirVariable = "HALYARD_RUNTIME_DIR"

const (
	sharedMemory = "/dev/shm"
	// markBytes has room for the boot and two digests, and for the step that an earlier release put before them.
	markBytes = 256
	// vouchedWord is in a mark that rests on an operator's word, and not on a write.
	vouchedWord = "vouched"

	folderMarkSuffix = ".mark"
)

var (
	errRebooted   = errors.New("this machine has restarted since it was written, so it may be from a snapshot")
	errUnvouched  = errors.New("the first release wrote it, and `halyard migrate --vouch` has not vouched for it since this machine started")
	errRolledBack = errors.New("this machine has written a newer one, so it is from a snapshot")

	errMayHaveMoved = errors.New("an earlier release wrote it, and the key may since have signed from another folder of this machine")

	// thisBoot begins every mark, so that none outlives a reboot even if its folder does.
	thisBoot = sync.OnceValue(func() string { return "boot-" + strings.TrimSpace(bootID()) })
)

// Vouch takes an operator's word that a record from a release which kept no marks is the newest. It does nothing
// for any other record, nor once this release has signed from that folder since the machine started. Nor does it for a
// record from before that start: this release may have signed since, and a snapshot may have brought the record back.
func Vouch(path string) error {
	text, _, err := read(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if _, origin, err := decode(text); err != nil || origin.Marked || !isWrittenSinceBoot(path) {
		return nil
	}
	m, err := markOf(path)
	if err != nil {
		return err
	}
	if words := m.read(); len(words) > 0 && !slices.Contains(words, vouchedWord) {
		return nil
	}
	return m.set(digest(text), vouchedWord)
}

// isWrittenSinceBoot reports false if it cannot tell.
func isWrittenSinceBoot(path string) bool {
	var uptime unix.Timespec
	info, err := os.Stat(path)
	if err != nil || unix.ClockGettime(unix.CLOCK_MONOTONIC, &uptime) != nil {
		return false
	}
	return time.Since(info.ModTime()) < time.Duration(uptime.Nano())
}

// Unmark does to one record what a reboot does.
func Unmark(path string) error {
	m, err := markOf(path)
	if err != nil {
		return err
	}
	return os.RemoveAll(string(m))
}

// checkMark gives a Loss unless the machine remembers writing this very version.
func (f *File) checkMark(text []byte) error {
	m, err := markOf(f.path)
	if err != nil {
		return err
	}
	_, origin, _ := decode(text) // The caller has checked it.
	switch digests := m.read(); {
	case slices.Contains(digests, digest(text)):
		f.marked, f.isVouched = digest(text), !origin.Marked
	case len(digests) > 0:
		f.Loss = errRolledBack
	case !origin.Marked:
		f.Loss = errUnvouched
	default:
		f.Loss = errRebooted
	}
	return nil
}

func digest(text []byte) string { return fmt.Sprintf("%x", sha256.Sum256(text)) }

// A mark is the path of the file that names a record's newest version.
type mark string

// markOf names a mark after the record's folder, by whatever path that is reached.
func markOf(record string) (mark, error) {
	number, born, err := birth(filepath.Dir(record))
	return mark(filepath.Join(runtimeDirOf(record), fmt.Sprintf("%x-%x%s", number, born, folderMarkSuffix))), err
}

// setMarks sets the folder's mark, and the key's once that is known.
func (f *File) setMarks(digests ...string) error {
	if f.keyMark != "" {
		if err := f.keyMark.set(digests...); err != nil {
			return err
		}
	}
	m, err := markOf(f.path)
	if err != nil {
		return err
	}
	return m.set(digests...)
}

func runtimeDirOf(record string) string {
	folder := cmp.Or(os.Getenv(RuntimeDirVariable), defaultRuntimeDir())
	if !filepath.IsAbs(folder) {
		folder = filepath.Join(filepath.Dir(record), folder)
	}
	return folder
}

// defaultRuntimeDir is the same under systemd as in a shell. With two places, the one that was not in use would go on
// naming an old version.
var defaultRuntimeDir = sync.OnceValue(func() string {
	parent := sharedMemory
	if _, err := os.Stat(parent); err != nil {
		parent = "/tmp"
	}
	return filepath.Join(parent, fmt.Sprint("halyard-", os.Geteuid()))
})

// checkFolder refuses a folder in which another user could make marks.
func (m mark) checkFolder() error {
	folder := filepath.Dir(string(m))
	info, err := os.Lstat(folder)
	if err != nil {
		return err
	}
	isOurs := int(info.Sys().(*syscall.Stat_t).Uid) == os.Geteuid()
	if !info.IsDir() || !isOurs || info.Mode().Perm()&0o022 != 0 {
		return fmt.Errorf("%s is not a folder that only this user can write", folder)
	}
	return nil
}

// read returns nothing unless the mark was set since the machine started.
func (m mark) read() []string {
	text, err := os.ReadFile(string(m))
	words := strings.Fields(string(text))
	if err != nil || m.checkFolder() != nil || len(words) == 0 || words[0] != thisBoot() {
		return nil
	}
	return words[1:]
}

// set replaces the mark, or failing that removes it. To have none costs only time, at the next start.
// It fails only if the old mark may still be believed.
func (m mark) set(words ...string) error {
	if m.write(words) == nil {
		return nil
	}
	if m.checkFolder() != nil {
		_ = os.Remove(string(m)) // It is not believed now, but would be once the folder had been put right.
		return nil
	}
	if _, err := os.Lstat(string(m)); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return os.Remove(string(m))
}

// write needs no sync, since a mark is not meant to outlive the machine's memory. Every mark has one length, so a
// single call replaces it, and a kill cannot come in the middle.
func (m mark) write(words []string) error {
	if m.checkFolder() != nil {
		if err := m.makeFolder(); err != nil {
			return err
		}
	}
	file, err := os.OpenFile(string(m), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(file, "%-*s\n", markBytes-1, thisBoot()+" "+strings.Join(words, " "))
	return errors.Join(err, file.Close())
}

func (m mark) makeFolder() error {
	if err := os.MkdirAll(filepath.Dir(string(m)), 0o700); err != nil {
		return err
	}
	return m.checkFolder()
}
