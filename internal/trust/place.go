package trust

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/timeline"
)

// RecallPlace gives a Verifier the newest block that earlier runs have proved, so that it notices a rollback that came
// in between. It returns what saves that for the next run. A rollback is thus reported once.
func RecallPlace(verifier *client.Verifier, g *genesis.Genesis, folder string) (save func() error) {
	path := filepath.Join(folder, "places", fileName(g, verifier))
	var saved timeline.Place
	if text, err := os.ReadFile(path); err == nil && json.Unmarshal(text, &saved) == nil {
		verifier.Recall(saved)
	}
	return func() error {
		if err := DropGivenUp(verifier, g, folder); err != nil {
			return err
		}
		place := verifier.Place()
		if place.Hash == saved.Hash {
			return nil
		}
		if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
			return err
		}
		// It is not synced, since every command would wait for that. A power cut may take it back to an earlier run's.
		draft, err := os.CreateTemp(filepath.Dir(path), "draft")
		if err != nil {
			return err
		}
		if err := errors.Join(json.NewEncoder(draft).Encode(place), draft.Close()); err != nil {
			return errors.Join(err, os.Remove(draft.Name()))
		}
		return os.Rename(draft.Name(), path)
	}
}
