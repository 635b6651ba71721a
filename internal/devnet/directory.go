package devnet

import (
	"crypto/rand"
	"encoding/json"
	"os"
	"path/filepath"
	"strings"

	"github.com/halyard-exchange/halyard/internal/config"
)

const directoryFile = "network.json"

// A Directory tells the trader commands where a network is.
type Directory struct {
	Genesis   string   `json:"genesis"`   // relative to this file
	Endpoints []string `json:"endpoints"` // by validator
	Faucet    string   `json:"faucet,omitempty"`
}

// Write puts d beside the genesis in dir, and returns its path.
func (d Directory) Write(dir string) (string, error) {
	d.Genesis = config.GenesisFile
	text, _ := json.MarshalIndent(d, "", "  ") // strings always marshal
	path := filepath.Join(dir, directoryFile)
	return path, os.WriteFile(path, append(text, '\n'), 0o644)
}

// RandomChainID names a network so that no signature made for another is good on it.
func RandomChainID(prefix string) string { return prefix + "-" + strings.ToLower(rand.Text()[:8]) }
