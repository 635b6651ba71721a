package signrecord

// This file keeps a mark on a second device, which outlives a power cut.
//
// It names the newest version whose signature may have left. So a record that it names is the newest, unless both devices
// have gone back together. Nothing can detect that: the operator who names the device vouches that it never happens.

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/halyard-exchange/halyard/internal/base/durable"
)

var errBehindSecondMark = errors.New("the second mark names another version, so one of the two is from a snapshot")

// CheckSecondDevice returns nil if a folder can take the second mark of the record in another.
func CheckSecondDevice(folder, recordsFolder string) error {
	var devices [2]syscall.Stat_t
	if err := errors.Join(syscall.Stat(folder, &devices[0]), syscall.Stat(recordsFolder, &devices[1])); err != nil {
		return fmt.Errorf("%s: %w: make that folder on its device, and mount it", folder, err)
	}
	if devices[0].Dev == devices[1].Dev {
		return fmt.Errorf("%s is on the same file system as %s, so one snapshot would hold both: mount its own device", folder, recordsFolder)
	}
	return nil
}

// UseSecondMark must follow UseWith. From then on each version is also marked in that folder, and synced there, before
// its signature leaves. It takes back a Loss that was only for a reboot, if the mark names the record.
func (f *File) UseSecondMark(folder string) error {
	f.secondMark = filepath.Join(folder, filepath.Base(string(f.keyMark)))
	text, err := os.ReadFile(f.secondMark)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	// The record is synced first. So a power cut may leave it one version ahead, whose signature has not left.
	named := string(text)
	switch namesIt := named == f.found || named == f.follows; {
	case f.Loss != errRebooted || len(named) != 2*sha256.Size:
	case namesIt:
		f.Loss, f.record, f.marked = nil, f.asRead, f.found
		if err := f.setMarks(f.marked); err != nil {
			return err
		}
	default:
		f.lose(errBehindSecondMark)
	}
	if f.marked != "" {
		text = []byte(f.marked)
	}
	return durable.WriteFile(f.secondMark, text, 0o600)
}

// setSecondMark makes no file, so that it fails if the device has been unmounted.
func (f *File) setSecondMark(version string) error {
	if f.secondMark == "" {
		return nil
	}
	if _, err := os.Stat(f.secondMark); err != nil {
		return err
	}
	return durable.Overwrite(f.secondMark, []byte(version), 0)
}
