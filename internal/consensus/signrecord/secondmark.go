package signrecord

// This file keeps a mark on a second device, which outlives a power cut.
//
// It names the newest version whose signature may have left. So a record that it names is the newest, unless both devices
// have gone back together. Nothing can detect that: the operator who names the device vouches that it never happens.
//
// A mark that is no longer kept would go on naming its last version, and so vouch for a snapshot from then. So a note
// beside the record says where the mark is, and nothing is signed without that mark until it has been emptied.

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

// SecondMarkNote is the name of that note. It is not one of the record's own files, which an operator may remove.
const SecondMarkNote = "second-mark.path"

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
// The folder is empty if there is to be no second mark. It must be called then too, since it retires any earlier one.
func (f *File) UseSecondMark(folder string) (err error) {
	if folder != "" {
		if f.secondMark, err = filepath.Abs(filepath.Join(folder, filepath.Base(string(f.keyMark)))); err != nil {
			return err
		}
	}
	if err := f.moveSecondMark(folder); err != nil || folder == "" {
		return err
	}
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

// moveSecondMark empties the mark that the note names, if that is not in the folder, and then has the note name the new one.
func (f *File) moveSecondMark(folder string) error {
	note := filepath.Join(filepath.Dir(f.path), SecondMarkNote)
	left, err := leftSecondMark(note, folder)
	if err == nil && left != "" {
		err = durable.WriteFile(left, nil, 0o600)
	}
	switch noted, _ := os.ReadFile(note); { // It has just been read.
	case err != nil || string(noted) == f.secondMark:
		return err
	case folder == "":
		return errors.Join(os.Remove(note), durable.SyncDir(filepath.Dir(note)))
	}
	return durable.WriteFile(note, []byte(f.secondMark), 0o600)
}

// CheckSecondMarkLeft fails if the record in a folder has had a second mark elsewhere than in the one given, which may be
// empty, and a start could not retire that mark.
func CheckSecondMarkLeft(folder, recordsFolder string) error {
	_, err := leftSecondMark(filepath.Join(recordsFolder, SecondMarkNote), folder)
	return err
}

// leftSecondMark returns the path of the mark that a note names, unless that is in the folder.
func leftSecondMark(note, folder string) (string, error) {
	noted, err := os.ReadFile(note)
	if errors.Is(err, fs.ErrNotExist) {
		return "", nil
	} else if err != nil {
		return "", err
	}
	mark := string(noted)
	if sameFolder(folder, filepath.Dir(mark)) {
		return "", nil
	}
	if _, err := os.Stat(mark); err != nil { // An empty mount point looks the same as a device without the mark.
		return "", fmt.Errorf("the mark that was kept until now must be retired, or it would vouch for an old snapshot: %w. "+
			"Mount its device for one start, or if that is gone for good, remove %s", err, note)
	}
	return mark, nil
}

func sameFolder(a, b string) bool {
	first, firstErr := os.Stat(a)
	second, secondErr := os.Stat(b)
	return firstErr == nil && secondErr == nil && os.SameFile(first, second)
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
