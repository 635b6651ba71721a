package node

// This file completes "Restoring blocks from a copy" in docs/operating/runbook.md. Those steps put another node's archive in
// the place of this validator's, which they move to a folder of its own.

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

const (
	replacedPrefix = "replaced-" // and any letters; it holds the archive as it was
	earlierPrefix  = "earlier-"  // likewise; it holds all that a whole copy has replaced
	// noticedMarker is an empty file in such a folder. It says that the validator has started on the new archive.
	noticedMarker = "noticed"
)

// replaced lists the folders that hold an archive which a copy has replaced.
func (d dataFolder) replaced() (folders []dataFolder) {
	names, _ := fs.Glob(os.DirFS(string(d)), replacedPrefix+"*") // fails only for a bad pattern
	for _, name := range names {
		if folder := dataFolder(d.path(name)); folder.has(archiveDir) {
			folders = append(folders, folder)
		}
	}
	return folders
}

// replacedNothing reports whether d is what those steps leave on a disk that had no archive.
func (d dataFolder) replacedNothing() bool {
	entries, err := os.ReadDir(d.path(archiveDir))
	return strings.HasPrefix(filepath.Base(string(d)), replacedPrefix) && err == nil && len(entries) == 0 && !d.has(engineDir)
}

// noticeRestore tells the archive if it has replaced another since the last start.
func (n *node) noticeRestore() error {
	for _, folder := range dataFolder(n.Dir).replaced() {
		if folder.has(noticedMarker) {
			continue
		}
		if err := n.archive.NoteRestore(); err != nil {
			return err
		}
		if err := os.WriteFile(folder.path(noticedMarker), nil, 0o644); err != nil {
			return err
		}
	}
	return nil
}
