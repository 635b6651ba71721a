package trust

import (
	"encoding/json"
	"os"
	"path/filepath"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/internal/base/durable"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/timeline"
)

// RecallPlace gives a Verifier the newest block that earlier runs have proved, so that it notices a rollback that came
// in between. It returns what saves that for the next run. A rollback is thus reported once.
func RecallPlace(verifier *client.Verifier, g *genesis.Genesis, folder string) (save func() error) {
	path := filepath.Join(folder, "places", fileName(g, verifier))
	recalled := loadPlace(path)
	verifier.Recall(recalled)
	return func() error {
		if err := DropGivenUp(verifier, g, folder); err != nil {
			return err
		}
		if verifier.Place().Hash == recalled.Hash {
			return nil
		}
		return savePlace(path, verifier, recalled)
	}
}

// loadPlace gives the genesis if the file cannot be read.
func loadPlace(path string) (saved timeline.Place) {
	if text, err := os.ReadFile(path); err != nil || json.Unmarshal(text, &saved) != nil {
		return timeline.Place{}
	}
	return saved
}

// savePlace never takes the file back, though another run may have saved a later block since this one began.
func savePlace(path string, verifier *client.Verifier, recalled timeline.Place) error {
	lock, err := durable.Lock(path + ".lock")
	if err != nil {
		return err
	}
	defer lock.Close()
	place, saved := verifier.Place(), loadPlace(path)
	if saved.Hash != recalled.Hash && !supersedes(place, saved, verifier.RolledBack() != nil) {
		return nil
	}
	// It is not synced, since every command would wait for that. A power cut may take it back to an earlier run's.
	text, _ := json.Marshal(place) // bytes and numbers always marshal
	if err := os.WriteFile(path+".draft", text, 0o600); err != nil {
		return err
	}
	return os.Rename(path+".draft", path)
}

// supersedes reports whether a run's place should replace that which another run has saved meanwhile.
// One that may have been given up stays until some run has told of the rollback.
func supersedes(place, saved timeline.Place, hasToldOfRollback bool) bool {
	switch timeline.Compare(place, saved) {
	case timeline.After:
		return true
	case timeline.Forked, timeline.Unknown:
		return hasToldOfRollback && place.Follows(saved)
	default:
		return false
	}
}
