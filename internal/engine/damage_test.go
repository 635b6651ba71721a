package engine

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
)

// Each file in turn is garbled, emptied or removed. The engine must then run on,
// or say that it is damaged: any other error would need an operator.
func TestDamageIsSurvivedOrNamed(t *testing.T) {
	w := newNetwork(t, 1, 0)
	app, good := w.apps[0], w.configs[0].Dir
	for _, height := range []int{3, 6} { // the restart moves the first blocks into a table
		w.start(0)
		w.reach(height, 0)
		w.engines[0].Stop()
	}
	app.pace = 0
	roots, blocks, named := app.roots, app.blocks, 0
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
	err := fs.WalkDir(os.DirFS(good), ".", func(name string, entry fs.DirEntry, err error) error {
		for how, harm := range harms {
			if err != nil || entry.IsDir() {
				break
			}
			cfg := w.configs[0]
			cfg.Dir = t.TempDir()
			if err := errors.Join(os.CopyFS(cfg.Dir, os.DirFS(good)), harm(filepath.Join(cfg.Dir, name))); err != nil {
				return err
			}
			n := app.height()
			if err := runOneBlock(t, name+" "+how, cfg, &chainApp{roots: roots[:n:n], blocks: blocks[:n:n], durable: n}); errors.Is(err, ErrDamaged) {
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
}

func runOneBlock(t *testing.T, name string, cfg Config, app *chainApp) (err error) {
	before := app.height()
	e, err := Start(cfg, app)
	if err != nil {
		return err
	}
	defer e.Stop()
	await(t, "a block or a failure with "+name, func() bool {
		select {
		case err = <-e.Failed():
		default:
		}
		return err != nil || app.height() > before
	})
	return err
}
