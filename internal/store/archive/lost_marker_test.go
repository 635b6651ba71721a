package archive

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit"
)

// "A missing or truncated file" is damage, and then "nothing is deleted".
func TestALostMarkerIsDamageAndNothingIsDeleted(t *testing.T) {
	for name, pattern := range map[string]string{"control: the manifest": "MANIFEST-*", "the manifest's marker": "marker.manifest.*"} {
		t.Run(name, func(t *testing.T) {
			dir, g := t.TempDir(), testkit.Genesis(4, 1)
			files := func(pattern string) []string {
				names, _ := filepath.Glob(filepath.Join(dir, "ledger", pattern))
				return names
			}
			a, err := Open(dir, Options{})
			if err != nil {
				t.Fatal(err)
			}
			state, _, err := a.LoadLedger(g)
			for i := range 90 {
				a.PublishBlock(Block{Height: a.Height() + 1})
				if err = errors.Join(err, a.Save(state, state)); i%10 == 0 {
					err = errors.Join(err, a.ledgerStore.db.Flush())
				}
			}
			err = errors.Join(err, a.Close())
			for _, file := range files(pattern) {
				err = errors.Join(err, os.Remove(file))
			}
			if err != nil {
				t.Fatal(err)
			}

			tables := files("*.sst")
			if a, err = Open(dir, Options{}); err == nil {
				_, _, err = a.LoadLedger(g)
				err = errors.Join(err, a.Close())
			}
			left := 0
			for _, table := range tables {
				if _, err := os.Stat(table); err == nil {
					left++
				}
			}
			if !errors.Is(err, ErrDamaged) || left < len(tables) {
				t.Errorf("the archive opened with the error %v, and %d of its %d tables are left", err, left, len(tables))
			}
		})
	}
}
