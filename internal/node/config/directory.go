package config

import (
	"encoding/json"
	"path/filepath"

	"github.com/halyard-exchange/halyard/internal/base/durable"
	"github.com/halyard-exchange/halyard/internal/bridge/contract"
)

// DirectoryFile holds a Directory.
const DirectoryFile = "network.json"

// A Directory tells the trader commands where a network is.
type Directory struct {
	Genesis   string   `json:"genesis"`          // relative to this file
	Endpoints []string `json:"endpoints"`        // by validator, or else those of observers
	Follow    []string `json:"follow,omitempty"` // the follow ports of the same nodes
	Faucet    string   `json:"faucet,omitempty"`
	// Bridge is the contract through which money comes and goes, if there is one.
	Bridge contract.Contract `json:"bridge,omitzero"`
}

// Write puts d beside the genesis in dir, and returns its path.
func (d Directory) Write(dir string) (string, error) {
	d.Genesis = GenesisFile
	text, _ := json.MarshalIndent(d, "", "  ") // strings always marshal
	path := filepath.Join(dir, DirectoryFile)
	return path, durable.WriteFile(path, append(text, '\n'), 0o644)
}
