package engine

import (
	"errors"
	"strings"
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit"
)

func TestDamageIsSurvivedOrNamed(t *testing.T) {
	w := newNetwork(t, 1)
	app, good := w.apps[0], w.configs[0].Dir
	for _, height := range []int{3, 6} { // the restart moves the first blocks into a table
		w.start(0)
		w.reach(height, 0)
		w.engines[0].Stop()
	}
	app.pace = 0
	roots, blocks := app.roots, app.blocks
	testkit.DamageEachFile(t, good, ErrDamaged, func(dir, what string) error {
		cfg, n := w.configs[0], app.height()
		cfg.Dir = dir
		return runOneBlock(t, what, cfg, &chainApp{roots: roots[:n:n], blocks: blocks[:n:n], durable: n})
	})
}

// With one of four down, no block can be decided without the validator, and so it writes nothing else that could fail.
func TestAValidatorThatCannotWriteItsLogStops(t *testing.T) {
	w := newNetwork(t, 4)
	w.start(0, 1, 2)
	w.reach(2, 0, 1, 2)
	testkit.MakeUnwritable(t, w.configs[0].consensus().WalFile())
	if err := w.expectFailure(0); !strings.Contains(err.Error(), "is a directory") || errors.Is(err, ErrDamaged) {
		t.Errorf("the validator stopped with %v", err)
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
