package conduct

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/halyard-exchange/halyard/internal/base/durable"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// Charge is a Lie without its proof, and how often that validator has told
// such lies since this process started.
type Charge struct {
	Lie
	Count uint64
}

type heading struct {
	validator unit.Validator
	kind      Kind
}

// draftName is the file in which a proof is written, before it takes its own name.
const draftName = "draft"

// Evidence keeps the first lie of each kind from each validator, in a folder.
// One is proof enough, and so a liar cannot fill the disk.
type Evidence struct {
	disk    vfs.FS
	dir     string
	logger  *slog.Logger
	unsaved chan *Lie // has room for one under each heading

	mu      sync.Mutex
	charges map[heading]*Charge
}

// OpenEvidence reads what is in dir. A damaged file is left out.
func OpenEvidence(dir string, validators int, logger *slog.Logger) (*Evidence, error) {
	return openEvidence(vfs.Default, dir, validators, logger)
}

func openEvidence(disk vfs.FS, dir string, validators int, logger *slog.Logger) (*Evidence, error) {
	if err := errors.Join(disk.MkdirAll(dir, 0o700), durable.SyncDirOn(disk, filepath.Dir(dir))); err != nil {
		return nil, err
	}
	e := &Evidence{disk: disk, dir: dir, logger: logger, unsaved: make(chan *Lie, genesis.MaxValidators*int(kinds)), charges: map[heading]*Charge{}}
	for v := range unit.Validator(validators) {
		for kind := range kinds {
			if lie, err := e.Proof(v, kind); err == nil {
				lie.Proof = nil
				e.charges[heading{v, kind}] = &Charge{Lie: *lie}
			} else if !errors.Is(err, fs.ErrNotExist) {
				logger.Warn("ignoring damaged evidence", "err", err)
			}
		}
	}
	return e, nil
}

// Add notes a lie. It never waits for the disk.
func (e *Evidence) Add(lie Lie) {
	e.mu.Lock()
	defer e.mu.Unlock()
	h := heading{lie.Validator, lie.Kind}
	if e.charges[h] == nil {
		e.logger.Warn("caught a validator lying", "validator", lie.Validator, "lie", lie.Kind, "detail", lie.Detail)
		e.charges[h] = &Charge{Lie: Lie{Validator: lie.Validator, Kind: lie.Kind, Time: lie.Time, Detail: lie.Detail}}
		e.unsaved <- &lie
	}
	e.charges[h].Count++
}

// Run saves proofs until ctx ends.
func (e *Evidence) Run(ctx context.Context) error {
	for {
		select {
		case lie := <-e.unsaved:
			if err := e.save(lie); err != nil {
				e.logger.Warn("could not save evidence", "err", err)
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// save leaves either the whole file or none, whenever the power fails.
func (e *Evidence) save(lie *Lie) error {
	draft := filepath.Join(e.dir, draftName)
	file, err := e.disk.Create(draft, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(lie.Append(nil))
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return durable.RenameOn(e.disk, draft, e.path(lie.Validator, lie.Kind))
}

// Charges lists all that is held, by validator and kind.
func (e *Evidence) Charges() []Charge {
	e.mu.Lock()
	defer e.mu.Unlock()
	var charges []Charge
	for _, c := range e.charges {
		charges = append(charges, *c)
	}
	slices.SortFunc(charges, func(a, b Charge) int {
		return cmp.Or(cmp.Compare(a.Validator, b.Validator), cmp.Compare(a.Kind, b.Kind))
	})
	return charges
}

// Holds reports whether v has been caught in any lie.
func (e *Evidence) Holds(v unit.Validator) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	for kind := range kinds {
		if e.charges[heading{v, kind}] != nil {
			return true
		}
	}
	return false
}

// Proof reads one lie with its proof. The error is fs.ErrNotExist if none is saved.
func (e *Evidence) Proof(v unit.Validator, kind Kind) (*Lie, error) {
	file, err := e.disk.Open(e.path(v, kind))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	saved, err := io.ReadAll(file)
	if err != nil {
		return nil, err
	}
	return wire.Decode[Lie](saved)
}

func (e *Evidence) path(v unit.Validator, kind Kind) string {
	return filepath.Join(e.dir, fmt.Sprintf("%d-%v", v, kind))
}
