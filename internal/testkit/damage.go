package testkit

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
)

var harms = map[string]func(path string) error{
	"removed": os.Remove,
	"emptied": func(path string) error { return os.Truncate(path, 0) },
	"garbled": func(path string) error {
		data, err := os.ReadFile(path)
		for i := len(data) / 3; i < len(data); i += 7 {
			data[i] ^= 0x55
		}
		return errors.Join(err, os.WriteFile(path, data, 0o600))
	},
}

// DamageEachFile garbles, empties and removes each file of the folder good in
// turn, in a copy that it gives to use. That must succeed or return damaged,
// since any other error would need an operator, and some copy must be found damaged.
func DamageEachFile(t *testing.T, good string, damaged error, use func(dir, what string) error) {
	t.Helper()
	named := 0
	err := fs.WalkDir(os.DirFS(good), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		for how, harm := range harms {
			dir, what := t.TempDir(), name+" "+how
			if err := errors.Join(os.CopyFS(dir, os.DirFS(good)), harm(filepath.Join(dir, name))); err != nil {
				return err
			}
			if err := use(dir, what); errors.Is(err, damaged) {
				named++
			} else if err != nil {
				t.Errorf("%s: %v", what, err)
			}
		}
		return nil
	})
	if err != nil || named == 0 {
		t.Errorf("%d cases were named as damage; %v", named, err)
	}
}

// MakeUnwritable puts a link to a folder in the place of a file, in one step. Whoever next opens it for writing fails.
func MakeUnwritable(t *testing.T, path string) {
	t.Helper()
	folder := t.TempDir()
	link := filepath.Join(folder, "link")
	if err := os.Symlink(folder, link); err != nil {
		t.Fatal(err)
	}
	if err := os.Rename(link, path); err != nil {
		t.Fatal(err)
	}
}
