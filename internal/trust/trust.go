// Package trust keeps the handovers that a program has proved from one run to the next, so that retired keys cannot fool it at its start.
package trust

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/internal/base/durable"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/handover"
	"github.com/halyard-exchange/halyard/protocol/textfile"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Resume gives a Verifier that knows the handovers which were saved under a folder, and that saves any more there.
// It calls warn if it cannot save them, and goes on.
func Resume(g *genesis.Genesis, folder string, warn func(error)) (*client.Verifier, error) {
	verifier := client.NewVerifier(g)
	path := filepath.Join(folder, "handovers", fileName(g, verifier))
	saved, err := loadHandovers(path)
	if err == nil {
		err = verifier.Resume(saved, func(all []handover.Handover) {
			if err := saveHandovers(g, path, all); err != nil {
				warn(fmt.Errorf("the validators have changed, and that could not be saved for the next run: %w", err))
			}
		})
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %v. Delete it, and start again on a node that you trust", path, err)
	}
	return verifier, nil
}

// DropGivenUp removes the saved handovers that a rollback has given up, if the Verifier has met one.
func DropGivenUp(verifier *client.Verifier, g *genesis.Genesis, folder string) error {
	path := filepath.Join(folder, "handovers", fileName(g, verifier))
	if _, err := os.Stat(path); verifier.RolledBack() == nil || errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	lock, err := durable.Lock(path + ".lock")
	if err != nil {
		return err
	}
	defer lock.Close()
	saved, err := loadHandovers(path)
	standing := verifier.Standing(saved)
	if err != nil || len(standing) == len(saved) {
		return err
	}
	text, _ := json.Marshal(standing) // bytes and numbers always marshal
	return durable.WriteFile(path, text, 0o644)
}

// fileName goes by the chain id, the founders and their time. Those tell networks apart as well as the genesis's hash, which can take a second.
func fileName(g *genesis.Genesis, verifier *client.Verifier) string {
	return unit.Sum(fmt.Appendf(nil, "%s %x %d", g.ChainID, verifier.Validators(1).Hash, g.Time.UnixMicro())).String() + ".json"
}

func loadHandovers(path string) (saved []handover.Handover, err error) {
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	err = textfile.UnmarshalJSON(text, &saved, textfile.IgnoreUnknown)
	return saved, err
}

// saveHandovers only ever adds to the file, in which another run may meanwhile have recorded a retirement that this one has not seen.
func saveHandovers(g *genesis.Genesis, path string, learned []handover.Handover) error {
	lock, err := durable.Lock(path + ".lock") // A lock on the file itself would not outlast its replacement.
	if err != nil {
		return err
	}
	defer lock.Close()
	saved, err := loadHandovers(path)
	if err != nil {
		return err
	}
	all := handover.Founding(g)
	if err := all.Add(slices.Concat(saved, learned)...); err != nil {
		return fmt.Errorf("%s contradicts this run's nodes: %w", path, err)
	}
	if all.Len() == len(saved) {
		return nil
	}
	text, _ := json.Marshal(all.From(0)) // bytes and numbers always marshal
	return durable.WriteFile(path, text, 0o644)
}
