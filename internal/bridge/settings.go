package bridge

import (
	"crypto"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"time"

	"github.com/halyard-exchange/halyard/client/keyfile"
	"github.com/halyard-exchange/halyard/internal/bridge/contract"
	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/timeline"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Settings are the contents of bridge.toml. Its paths are relative to that file.
type Settings struct {
	GenesisFile string   `toml:"genesis"`
	Validators  []string `toml:"validators"` // their APIs, the custodian's own first
	KeyFile     string   `toml:"key"`
	HotKeyFile  string   `toml:"hot_key"`
	Listen      string   `toml:"listen"` // for peers
	Admin       string   `toml:"admin"`  // for metrics
	Peers       []string `toml:"peers"`  // the other custodians' programs
	// Turn is how long each custodian does the sending. All should have the same.
	Turn config.Duration `toml:"turn"`
	// BatchEvery is the least time between batches that are not full, each of which costs gas.
	BatchEvery config.Duration `toml:"batch_every"`
	// Unbacked is how much of the ledger's money is known to have no tokens behind it. Any more locks the contract.
	Unbacked unit.Micros `toml:"unbacked"`
	// Timeline, if set, is the last whose displaced withdrawals the custodians pay by hand. The program does not give those back.
	Timeline timeline.ID       `toml:"timeline,omitzero"`
	EVM      contract.Contract `toml:"evm"`
}

// Load reads a bridge.toml, and the files that it names.
func Load(path string) (c Custodian, err error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return c, fmt.Errorf("%w: %w", config.ErrInvalid, err)
	}
	c.Folder = filepath.Dir(path)
	c.Listen, c.Admin = ":8090", "127.0.0.1:8091"
	c.Turn.Duration, c.BatchEvery.Duration = 12*time.Second, time.Minute
	if err = config.DecodeTOML(text, &c.Settings); err == nil {
		err = c.validate()
	}
	if err != nil {
		return c, fmt.Errorf("%w: %s: %w", config.ErrInvalid, path, err)
	}
	beside := func(name string) string {
		if filepath.IsAbs(name) {
			return name
		}
		return filepath.Join(c.Folder, name)
	}
	var badGenesis, badKey, badHotKey error
	c.Genesis, badGenesis = config.ReadGenesis(beside(c.GenesisFile))
	c.Key, badKey = readSigner(beside(c.KeyFile))
	c.HotKey, badHotKey = ReadWalletKey(beside(c.HotKeyFile))
	return c, errors.Join(badGenesis, badKey, badHotKey)
}

func (s *Settings) validate() error {
	switch {
	case s.GenesisFile == "" || s.KeyFile == "" || s.HotKeyFile == "" || len(s.Validators) == 0:
		return errors.New("genesis, validators, key and hot_key are all needed")
	case !isURL(string(s.EVM.Node)) || s.EVM.ChainID == 0 || s.EVM.Address == unit.Address{}:
		return errors.New("[evm] needs rpc (an http or https URL), chain_id and contract")
	case s.Turn.Duration < 100*time.Millisecond || s.Turn.Duration > time.Minute:
		return errors.New("turn must be from 100ms to 1m")
	case s.Listen == s.Admin:
		return errors.New("listen and admin must differ")
	}
	for _, peer := range s.Peers {
		if !isURL(peer) {
			return fmt.Errorf("peers has %q; each must be an http or https URL", peer)
		}
	}
	return nil
}

func isURL(text string) bool {
	u, err := url.Parse(text)
	return err == nil && u.Host != "" && (u.Scheme == "http" || u.Scheme == "https")
}

// readSigner tries the key, so that one which its agent lacks is found out at the start.
func readSigner(path string) (crypto.Signer, error) {
	signer, err := keyfile.Signer(path)
	if err == nil {
		_, err = keyfile.Sign(signer, []byte("halyard/bridge: is the key at hand?"))
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", config.ErrInvalid, err)
	}
	return signer, nil
}

// ReadWalletKey reads an Ethereum key, from a file like that of any other key.
func ReadWalletKey(path string) (*signature.WalletKey, error) {
	key, err := config.ReadKey(path)
	if err != nil {
		return nil, err
	}
	return (*signature.WalletKey)(key.Seed()), nil
}
