package durable

import (
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// AsidePrefix begins the name of a folder within a Place that is not part of its contents.
	AsidePrefix = "aside-"
	// unsettledDir holds contents that are on their way out of a Place or into it. After a crash they all go in.
	unsettledDir = AsidePrefix + "unsettled"
)

// A Place is a folder whose contents can be moved away or replaced, even if an operator has made it a link or a mount.
//
// A plain folder is simply renamed. Any other stays, and so do its contents: they go to a folder within it, and their
// new name is a link to that. Such a move is whole after a crash only once Settle has been called.
type Place struct {
	FS   vfs.FS
	Path string
}

// isFixed reports whether p is a link or a mount.
func (p Place) isFixed() bool {
	if p.FS != vfs.Default {
		return false
	}
	if _, err := os.Readlink(p.Path); err == nil {
		return true
	}
	own, err := p.FS.Stat(p.Path)
	parent, parentErr := p.FS.Stat(filepath.Dir(p.Path))
	if err != nil || parentErr != nil {
		return false
	}
	// A bind mount may have its parent's device. Linux refuses to rename across one before it looks for the file.
	const noFile = AsidePrefix + "none"
	crossing := syscall.Rename(filepath.Join(p.Path, noFile), filepath.Join(filepath.Dir(p.Path), noFile))
	return own.DeviceID() != parent.DeviceID() || errors.Is(crossing, syscall.EXDEV)
}

// IsEmpty reports whether p has no contents, or does not exist.
func (p Place) IsEmpty() bool {
	names, err := contentsOf(p.FS, p.Path)
	return len(names) == 0 && (err == nil || errors.Is(err, fs.ErrNotExist))
}

// contentsOf leaves out what belongs to the disk: the file system's own folder, and the node's reserve of room.
func contentsOf(disk vfs.FS, dir string) ([]string, error) {
	names, err := disk.List(dir)
	return slices.DeleteFunc(names, func(name string) bool {
		return name == "lost+found" || name == "reserve" || strings.HasPrefix(name, AsidePrefix)
	}), err
}

// Empty deletes p's contents.
func (p Place) Empty() error {
	if !p.isFixed() {
		return p.FS.RemoveAll(p.Path)
	}
	old, err := contentsOf(p.FS, p.Path)
	for _, one := range old {
		err = errors.Join(err, os.RemoveAll(filepath.Join(p.Path, one)))
	}
	return err
}

// MoveTo gives the contents a name that is free, and leaves p empty.
func (p Place) MoveTo(name string) error {
	if !p.isFixed() {
		return RenameOn(p.FS, p.Path, name)
	}
	unsettled := filepath.Join(p.Path, unsettledDir)
	if err := MkdirAll(unsettled, 0o700); err != nil {
		return err
	}
	if err := ShareOwner(filepath.Dir(p.Path), unsettled); err != nil { // If root is killed, that owner must be able to settle it.
		return err
	}
	if err := moveContents(p.Path, unsettled); err != nil {
		return err
	}
	aside, err := p.linkToNewAside(name)
	if err != nil {
		return err
	}
	return Rename(unsettled, aside)
}

// ShareOwner gives a folder that root has made to the owner of another, who could otherwise not enter it.
func ShareOwner(of, made string) error {
	info, err := os.Stat(of)
	if err != nil || os.Geteuid() != 0 {
		return err
	}
	owner := info.Sys().(*syscall.Stat_t)
	return os.Lchown(made, int(owner.Uid), int(owner.Gid))
}

// Prepare makes an empty folder of that name on p's disk, for ReplaceWith.
func (p Place) Prepare(name string) error {
	if err := p.Discard(name); err != nil || !p.isFixed() {
		return err
	}
	aside, err := p.linkToNewAside(name)
	if err != nil {
		return err
	}
	return MkdirAll(aside, 0o700)
}

// Discard removes what Prepare has made, if that is still there.
func (p Place) Discard(name string) error {
	if aside, isAside := p.asideOf(name); isAside {
		if err := os.RemoveAll(aside); err != nil {
			return err
		}
	}
	return p.FS.RemoveAll(name)
}

// ReplaceWith deletes p's contents, and moves in those of another folder.
func (p Place) ReplaceWith(name string) error {
	aside, isAside := p.asideOf(name)
	if !isAside && !p.isFixed() {
		if err := p.FS.RemoveAll(p.Path); err != nil {
			return err
		}
		return RenameOn(p.FS, name, p.Path)
	}
	if !isAside { // It is from before p was on this disk.
		aside = filepath.Join(p.Path, AsidePrefix+"copy")
		if err := errors.Join(os.RemoveAll(aside), cloneDir(name, aside)); err != nil {
			return err
		}
	}
	err := p.Empty()
	if err == nil {
		err = Rename(aside, filepath.Join(p.Path, unsettledDir))
	}
	if err == nil {
		err = p.Settle()
	}
	if err != nil {
		return err
	}
	spent := name + ".spent" // A crash must not leave half of it under its own name.
	return errors.Join(os.RemoveAll(spent), Rename(name, spent), os.RemoveAll(spent))
}

func cloneDir(from, to string) error {
	_, err := vfs.Clone(vfs.Default, vfs.Default, from, to, vfs.CloneSync)
	return err
}

// Settle undoes a MoveTo, or finishes a ReplaceWith, that a crash has cut short.
func (p Place) Settle() error {
	unsettled := filepath.Join(p.Path, unsettledDir)
	if _, err := os.Stat(unsettled); err != nil || p.FS != vfs.Default {
		return nil
	}
	if os.Remove(unsettled) == nil { // It was empty, and so may still have been root's, and unreadable.
		return SyncDir(p.Path)
	}
	if err := moveContents(unsettled, p.Path); err != nil {
		return err
	}
	return errors.Join(os.Remove(unsettled), SyncDir(p.Path))
}

// linkToNewAside makes name a link to a folder within p that does not exist yet.
func (p Place) linkToNewAside(name string) (aside string, err error) {
	if aside, err = filepath.Abs(filepath.Join(p.Path, AsidePrefix+time.Now().UTC().Format("20060102-150405-")+rand.Text()[:8])); err != nil {
		return "", err
	}
	_ = os.Remove(name) // A crash may have left a link to nothing. Anything else makes the next call fail.
	return aside, errors.Join(os.Symlink(aside, name), SyncDir(filepath.Dir(name)))
}

// asideOf is the folder within p to which name is a link.
func (p Place) asideOf(name string) (aside string, found bool) {
	target, err := os.Readlink(name)
	base := filepath.Base(target)
	return filepath.Join(p.Path, base), err == nil && p.FS == vfs.Default && strings.HasPrefix(base, AsidePrefix)
}

func moveContents(from, to string) error {
	names, err := contentsOf(vfs.Default, from)
	for _, name := range names {
		err = errors.Join(err, os.Rename(filepath.Join(from, name), filepath.Join(to, name)))
	}
	return errors.Join(err, SyncDir(to), SyncDir(from))
}
