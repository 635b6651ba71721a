package archive

import (
	"errors"
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit"
)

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
	testkit.DamageEachFile(t, good, ErrDamaged, func(dir, _ string) error { return load(dir) })

	inUse, err := Open(good, Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer inUse.Close()
	if _, err := Open(good, Options{}); err == nil || errors.Is(err, ErrDamaged) {
		t.Errorf("opening an archive that is in use: %v", err)
	}
}
