package archive

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit"
)

// Each file in turn is garbled, emptied or removed. The archive must then load,
// or say that it is damaged: any other error would need an operator.
func TestDamageIsSurvivedOrNamed(t *testing.T) {
	g, good := testkit.Genesis(1, 2, "ana", "ben"), t.TempDir()
	load := func(dir string) error {
		a, err := Open(dir, Options{})
		if err != nil {
			return err
		}
		state, height, err := a.LoadLedger(g)
		if err == nil {
			a.PublishBlock(Block{Height: height + 1})
			a.PublishBook(height+1, nil, nil, nil)
			err = a.Save(state, state)
		}
		return errors.Join(err, a.Close())
	}
	if err := errors.Join(load(good), load(good)); err != nil { // the second moves the ledger into a table
		t.Fatal(err)
	}
	harms := map[string]func(path string) error{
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
	named := 0
	err := fs.WalkDir(os.DirFS(good), ".", func(name string, entry fs.DirEntry, err error) error {
		for how, harm := range harms {
			if err != nil || entry.IsDir() {
				break
			}
			dir := t.TempDir()
			if err := errors.Join(os.CopyFS(dir, os.DirFS(good)), harm(filepath.Join(dir, name))); err != nil {
				return err
			}
			if err := load(dir); errors.Is(err, ErrDamaged) {
				named++
			} else if err != nil {
				t.Errorf("%s %s: %v", name, how, err)
			}
		}
		return err
	})
	if err != nil || named == 0 {
		t.Errorf("%d cases were named as damage; %v", named, err)
	}

	inUse, err := Open(good, Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer inUse.Close()
	if _, err := Open(good, Options{}); err == nil || errors.Is(err, ErrDamaged) {
		t.Errorf("opening an archive that is in use: %v", err)
	}
}
