package config

// This file reads a remote signer's folder, which never joins a network, and so is no whole home.

import (
	"os"
	"path/filepath"

	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// LoadSigner reads what a remote signer needs from its folder, and returns the node key of the validator for which it signs.
// The Home has no Config, and its Key is the consensus key.
func LoadSigner(dir string) (h *Home, nodeKey unit.Key, err error) {
	h = &Home{Dir: dir, IsSigner: true}
	if h.Genesis, err = ReadGenesis(filepath.Join(dir, GenesisFile)); err != nil {
		return nil, nodeKey, err
	}
	if h.Key, err = ReadKey(filepath.Join(dir, KeyFile)); err != nil {
		return nil, nodeKey, err
	}
	nodeKey, err = NodeKeyFor(dir, h.Genesis, signature.KeyOf(h.Key))
	return h, nodeKey, err
}

// LoadEither is Load for a command that also serves a remote signer's folder.
func LoadEither(dir string) (*Home, error) {
	if !isSignersFolder(dir) {
		return Load(dir)
	}
	h, _, err := LoadSigner(dir)
	return h, err
}

// isSignersFolder reports whether a folder has the consensus key, and no sign that a node is to run there.
func isSignersFolder(dir string) bool {
	has := func(name string) bool {
		_, err := os.Lstat(filepath.Join(dir, name))
		return err == nil
	}
	if !has(KeyFile) || has(joinedFile) || has(dataFolder) {
		return false
	}
	c, err := ReadConfig(dir)
	return !has(ConfigFile) || err == nil && c.Signer.Listen != "" && len(c.Peers) == 0
}
