package main

// This file follows the renames that no sync has made durable, so that a power cut can undo them.

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/halyard-exchange/halyard/lab/sim/dice"
)

// A rename is durable once the folder that it entered has been synced. Its names are from the machine's disk.
type rename struct {
	from, to string
	replaced string // a link to the file that had the new name, if one had
}

// ownerOf returns the machine whose disk has a path, and the path from there. The disk of a process that has crashed has none.
func (w *world) ownerOf(path string) (*machine, string) {
	for _, m := range slices.Concat(w.machines, w.observers) {
		if within, isOn := strings.CutPrefix(filepath.Clean(path)+"/", m.disk+"/"); isOn {
			return m, filepath.Clean(within)
		}
	}
	return nil, ""
}

// noteRename comes before each os.Rename.
func (w *world) noteRename(from, to string) {
	m, source := w.ownerOf(from)
	owner, target := w.ownerOf(to)
	if _, err := os.Lstat(from); m == nil || owner != m || err != nil {
		return
	}
	m.renames = slices.DeleteFunc(m.renames, func(r *rename) bool { return strings.HasPrefix(r.to, source+"/") }) // Their names are gone.
	w.replacedFiles++
	r := &rename{from: source, to: target, replaced: fmt.Sprint("replaced-", w.replacedFiles)}
	if os.Link(to, r.replaced) != nil {
		r.replaced = ""
	}
	m.renames = append(m.renames, r)
}

// syncFolder returns what makes durable the renames that have entered a folder so far.
func (w *world) syncFolder(path string) (finish func()) {
	m, folder := w.ownerOf(path)
	if m == nil {
		return func() {}
	}
	disk, earlier := m.disk, slices.Clone(m.renames)
	return func() {
		m.renames = slices.DeleteFunc(m.renames, func(r *rename) bool {
			isDurable := m.disk == disk && filepath.Dir(r.to) == folder && slices.Contains(earlier, r)
			if isDurable {
				_ = os.Remove(r.replaced) // Most have none.
			}
			return isDurable
		})
	}
}

// undoRenames undoes the newest of those that are not durable, and perhaps all.
func (m *machine) undoRenames() {
	if len(m.renames) == 0 {
		return
	}
	for _, r := range slices.Backward(m.renames[dice.OneOf(0, dice.Between(0, len(m.renames))):]) {
		from, to := filepath.Join(m.disk, r.from), filepath.Join(m.disk, r.to)
		if _, err := os.Lstat(from); err == nil || syscall.Rename(to, from) != nil {
			continue // One of its names has been used or removed since.
		}
		m.count("renames undone in power cuts")
		m.note("%v's %s is called %s again", m, r.to, r.from)
		if r.replaced != "" {
			if err := syscall.Rename(r.replaced, to); err != nil {
				m.fail("undoing a rename on %v's disk: %v", m, err)
			}
		}
	}
	m.renames = nil
}
