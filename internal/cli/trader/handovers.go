package trader

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/internal/base/durable"
	"github.com/halyard-exchange/halyard/protocol/handover"
	"github.com/halyard-exchange/halyard/protocol/textfile"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// resumeVerifier gives a Verifier that knows every change of validators that a command has seen
// on this network, and that saves any more. Retired keys thus cannot fool a later command.
func (s *session) resumeVerifier() (*client.Verifier, error) {
	verifier := client.NewVerifier(s.genesis)
	// The chain id, the founders and their time tell networks apart as well as the genesis's hash, which can take a second.
	name := unit.Sum(fmt.Appendf(nil, "%s %x %d", s.genesis.ChainID, verifier.Validators(1).Hash, s.genesis.Time.UnixMicro())).String() + ".json"
	path := filepath.Join(Home(), "handovers", name)
	var saved []handover.Handover
	text, err := os.ReadFile(path)
	if err == nil {
		err = textfile.UnmarshalJSON(text, &saved, textfile.IgnoreUnknown)
	}
	if err == nil || errors.Is(err, fs.ErrNotExist) {
		err = verifier.Resume(saved, func(all []handover.Handover) {
			if err := saveHandovers(path, all); err != nil {
				fmt.Fprintf(s.cmd.ErrOrStderr(), "The validators have changed, and that could not be saved for the next command: %v\n", err)
			}
		})
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %s: %v\nDelete it, and then run a command --via a node that you trust", errNoNetwork, path, err)
	}
	return verifier, nil
}

func saveHandovers(path string, all []handover.Handover) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	text, _ := json.Marshal(all) // bytes and numbers always marshal
	return durable.WriteFile(path, text, 0o644)
}
