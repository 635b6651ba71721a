package engine

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/consensus/engine/storage"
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

// The ledger is saved every 16 blocks, so after a kill the engine replays blocks that are only in the database's log.
// One bit of that is wrong. The validator must say that it is damaged, and so be fetched anew.
// Any other error comes again at every start.
func TestAFlippedBitInTheBlockStoresJournalIsNamedAsDamage(t *testing.T) {
	const victim, unsaved, trials = 3, 15, 24
	w := newNetwork(t, 4)
	for _, app := range w.apps {
		app.blockBytes, app.pace = 4<<10, 10*time.Millisecond
	}
	w.start(w.all()...)
	w.reach(unsaved+5, w.all()...)
	for _, e := range w.engines {
		e.Stop()
	}
	had := w.apps[victim]
	journals, _ := filepath.Glob(filepath.Join(w.configs[victim].Dir, storage.DatabaseDir, "*.log"))
	slices.Reverse(journals) // The newest comes first.
	journal, err := os.ReadFile(journals[0])
	if err != nil {
		t.Fatal(err)
	}

	startOn := func(journal []byte) error {
		cfg := w.configs[victim]
		cfg.Dir = t.TempDir()
		path := filepath.Join(cfg.Dir, storage.DatabaseDir, filepath.Base(journals[0]))
		if err := errors.Join(os.CopyFS(cfg.Dir, os.DirFS(w.configs[victim].Dir)), os.WriteFile(path, journal, 0o600)); err != nil {
			t.Fatal(err)
		}
		e, err := Start(cfg, &chainApp{roots: slices.Clone(had.roots), blocks: slices.Clone(had.blocks), durable: had.height() - unsaved})
		if err == nil {
			e.Stop()
		}
		return err
	}
	if err := startOn(journal); err != nil {
		t.Fatalf("the control, with no bit flipped: %v", err)
	}
	written := len(journal) // So few blocks do not bring an old log into use again.
	var stuck []error
	for trial := range trials {
		flipped := slices.Clone(journal)
		flipped[written*trial/trials] ^= 1
		if err := startOn(flipped); !errors.Is(err, ErrDamaged) {
			stuck = append(stuck, err)
		}
	}
	if len(stuck) > 0 {
		t.Errorf("%d of %d flips are not called damage, such as: %.200v", len(stuck), trials, stuck[0])
	}
}
