package signrecord

// This file gives a key one mark on a machine, from whichever folder it signs.
//
// A folder's mark goes on naming that folder's last version after the key has moved to another. So a record must match
// the key's mark too. The folder's is still needed: a node and a signer may use one folder in turn.

import (
	"crypto/ed25519"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// A Keeper is a kind of program that keeps a record. A node and its remote signer may share a machine, and each has its own.
type Keeper string

// The kinds of Keeper.
const (
	Node   Keeper = "node"
	Signer Keeper = "signer"
)

func (f *File) keyMarkOf(key ed25519.PublicKey, keeper Keeper) mark {
	name := fmt.Sprintf("%s.%s", digest(slices.Concat([]byte(key), []byte(f.chainID))), keeper)
	return mark(filepath.Join(runtimeDirOf(f.path), name))
}

// checkKeyMark gives a Loss if the key may have signed from another folder since this record was written.
func (f *File) checkKeyMark() error {
	folderMark, err := markOf(f.path)
	if err != nil {
		return err
	}
	digests := f.keyMark.read()
	switch hasSigned := f.record.Last() != (Step{}); {
	case len(digests) > 0 && !slices.Contains(digests, f.found) && (f.Loss == nil || isLikeReboot(f.Loss)):
		f.lose(errRolledBack)
	case len(digests) == 0 && f.Loss == nil && hasSigned && !(f.isVouched && folderMark.isNewest()):
		// 0.2.0 kept only folders' marks, which do not say whose they are.
		f.lose(errMayHaveMoved)
	}
	if f.marked == "" {
		return nil
	}
	return f.keyMark.set(f.marked)
}

// isNewest reports whether no folder's mark has been written since this one. Any later one may be the same key's.
func (m mark) isNewest() bool {
	own, err := os.Stat(string(m))
	if err != nil {
		return false
	}
	all, err := os.ReadDir(filepath.Dir(string(m)))
	return err == nil && !slices.ContainsFunc(all, func(entry os.DirEntry) bool {
		other, err := entry.Info()
		return err == nil && filepath.Ext(entry.Name()) == folderMarkSuffix && other.ModTime().After(own.ModTime())
	})
}

// narrowTo has a mark name only one of its versions. The mark keeps its date, since nothing has been signed.
func (m mark) narrowTo(version string) error {
	before, err := os.Stat(string(m))
	if err == nil {
		defer os.Chtimes(string(m), time.Time{}, before.ModTime()) // It fails only if the mark has gone.
	}
	return m.set(version)
}
