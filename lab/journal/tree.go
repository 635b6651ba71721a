package main

import (
	"errors"
	"io/fs"
	"path"
	"slices"
	"strings"
)

// A tree is the files of the repository, by their paths. Only those that can name an entry have their text.
type tree map[string]string

var (
	skippedFolders = []string{".git", "node_modules", "out", "bin", "dist"}
	textExtensions = []string{".md", ".go", ".ts", ".tsx", ".mjs", ".sh", ".toml", ".yml", ".proto", ".sol"}
)

func readTree(root fs.FS) (tree, error) {
	files := tree{}
	err := fs.WalkDir(root, ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && (slices.Contains(skippedFolders, entry.Name()) || name == "lab/journal"):
			return fs.SkipDir
		case entry.IsDir() || !slices.Contains(textExtensions, path.Ext(name)):
			files[name] = ""
			return nil
		}
		text, err := fs.ReadFile(root, name)
		files[name] = string(text)
		return err
	})
	return files, err
}

// pendingEdits returns the new text of each file that is out of date. The error lists what only a writer can mend.
func pendingEdits(root fs.FS) (map[string]string, error) {
	files, err := readTree(root)
	if err != nil {
		return nil, err
	}
	edits, linkErr := files.mendedLinks()
	indexes, indexErr := files.indexes()
	for name, text := range indexes {
		if delete(edits, name); files[name] != text {
			edits[name] = text
		}
	}
	return edits, errors.Join(linkErr, indexErr)
}

func isInJournal(name string) bool { return strings.HasPrefix(name, "journal/") }
