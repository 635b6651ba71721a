package config

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/pelletier/go-toml/v2"

	"github.com/halyard-exchange/halyard/client/keyfile"
	"github.com/halyard-exchange/halyard/internal/base/durable"
	"github.com/halyard-exchange/halyard/internal/consensus/signrecord"
	"github.com/halyard-exchange/halyard/internal/node/upgrade"
	"github.com/halyard-exchange/halyard/internal/orders/feed"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// The names in a home folder.
const (
	ConfigFile  = "config.toml"
	GenesisFile = "genesis.json"
	KeyFile     = "validator.key"
	NodeKeyFile = "node.key"
	CardFile    = "card.json"
	StoreIDFile = "cold-store-id"
	dataFolder  = "data"
)

// A Home is a validator's folder, read and checked.
type Home struct {
	Dir     string
	Config  Config
	Genesis *genesis.Genesis
	Self    unit.Validator // its index in genesis, unless it is an observer or a newcomer
	// Key is the node key. ConsensusKey is the same if genesis gives the validator
	// only one, and nil if a remote signer has it.
	Key, ConsensusKey ed25519.PrivateKey
	// RemoteKey is the consensus key of a newcomer that has a remote signer.
	RemoteKey unit.Key
	// IsSigner says that it is a remote signer's folder; see LoadSigner.
	IsSigner bool
}

// DataDir is where the validator stores things.
func (h *Home) DataDir() string { return filepath.Join(h.Dir, dataFolder) }

// Record is the file that holds what the validator has signed. It is beside the keys, so that it outlives the data.
func (h *Home) Record() string { return filepath.Join(h.Dir, signrecord.FileName) }

// Load reads the home folder dir.
func Load(dir string) (h *Home, err error) {
	h = &Home{Dir: dir}
	if h.Config, err = ReadConfig(dir); err != nil {
		return nil, err
	}
	if h.Genesis, err = ReadGenesis(filepath.Join(dir, GenesisFile)); errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w (halyard join puts it there)", err)
	} else if err != nil {
		return nil, err
	}
	if err := h.complete(); err != nil {
		return nil, err
	}
	if _, err := LoadUpgrade(dir, h.Genesis); err != nil {
		return nil, err
	}
	// A new network's genesis may have been edited in the home itself. Only the first release let one run with a slip.
	// The data folder is no sign of an earlier start, since it may be a volume that was mounted beforehand.
	if _, err := os.Stat(filepath.Join(h.DataDir(), "archive")); err != nil && !h.Genesis.IsProtocol1(1) {
		if _, err := ReadNewGenesis(filepath.Join(dir, GenesisFile)); err != nil {
			return nil, err
		}
		if err := checkFounded(h.Genesis); err != nil {
			return nil, err
		}
	}
	return h, nil
}

// ReadConfig reads the config of the home folder dir, and does not validate it.
func ReadConfig(dir string) (Config, error) {
	path := filepath.Join(dir, ConfigFile)
	text, err := os.ReadFile(path)
	if err != nil {
		return Config{}, fmt.Errorf("%w: %w (halyard enrol and halyard init make home folders)", ErrInvalid, err)
	}
	c, err := Parse(text)
	if err != nil {
		return c, fmt.Errorf("%w: %s: %w", ErrInvalid, path, err)
	}
	return c, nil
}

// Settings is Config with its paths made to work from outside the home folder.
func (h *Home) Settings() Config {
	c := h.Config
	paths := []*string{&c.API.TLSCertificate, &c.API.TLSKey, &c.Store.Credentials, &c.SecondMark}
	if !c.Store.IsBucket() {
		paths = append(paths, &c.Store.Location)
	}
	for _, path := range paths {
		if *path != "" && !filepath.IsAbs(*path) {
			*path = filepath.Join(h.Dir, *path)
		}
	}
	return c
}

// Reload reads the config file as it is now. The whole file must be valid, so that
// one which an editor has half written is not taken for one with fewer sources or peers.
func (h *Home) Reload() (Config, error) {
	c, err := ReadConfig(h.Dir)
	if err != nil {
		return Config{}, err
	}
	return c, c.Validate(h.Genesis)
}

// ReloadPrices is the price settings of Reload.
func (h *Home) ReloadPrices() (feed.Settings, error) {
	c, err := h.Reload()
	return c.Prices.Settings, err
}

// complete checks the config against the genesis, and reads the keys.
func (h *Home) complete() (err error) {
	if err := h.Config.Validate(h.Genesis); err != nil {
		return fmt.Errorf("%w: %s: %w", ErrInvalid, filepath.Join(h.Dir, ConfigFile), err)
	}
	path := filepath.Join(h.Dir, NodeKeyFile)
	if h.Config.IsObserver() {
		h.Key, err = ReadKey(path)
		if err != nil {
			return err
		}
		if _, found := h.Genesis.Validators.Find(signature.KeyOf(h.Key)); found {
			return fmt.Errorf("%w: follow.upstreams makes this node an observer, but %s is a validator's", ErrInvalid, path)
		}
		return nil
	}
	if _, err := os.Lstat(path); errors.Is(err, fs.ErrNotExist) {
		path = filepath.Join(h.Dir, KeyFile)
	}
	if h.Key, err = ReadKey(path); err != nil {
		return err
	}
	var found bool
	if h.Self, found = h.Genesis.Validators.Find(signature.KeyOf(h.Key)); !found && h.Config.Newcomer {
		return h.completeNewcomer()
	} else if !found {
		const text = "%w: the key in %s is not that of a validator in %s (one that a decree is to seat joins with --newcomer)"
		return fmt.Errorf(text, ErrInvalid, path, GenesisFile)
	}
	self := &h.Genesis.Validators[h.Self]
	if self.Node() != signature.KeyOf(h.Key) {
		return fmt.Errorf("%w: %s must hold %s's node key, %v", ErrInvalid, filepath.Join(h.Dir, NodeKeyFile), self.Name, self.Node())
	}
	if h.Config.Signer.Listen != "" {
		return nil
	}
	path = filepath.Join(h.Dir, KeyFile)
	if h.ConsensusKey, err = ReadKey(path); err == nil && signature.KeyOf(h.ConsensusKey) != self.Key {
		return fmt.Errorf("%w: %s must hold %s's consensus key, %v", ErrInvalid, path, self.Name, self.Key)
	}
	return err
}

// completeNewcomer finds the consensus key of a validator that the genesis does not list.
func (h *Home) completeNewcomer() (err error) {
	if h.Config.Signer.Listen == "" {
		h.ConsensusKey, err = ReadKey(filepath.Join(h.Dir, KeyFile))
		return err
	}
	card, err := ReadCard(filepath.Join(h.Dir, CardFile))
	h.RemoteKey = card.Key
	return err
}

// NodeKeyFor finds the node key that goes with a remote signer's key: in the genesis, or else on the card in its folder.
func NodeKeyFor(dir string, g *genesis.Genesis, key unit.Key) (unit.Key, error) {
	if self, found := g.Validators.Find(key); found && g.Validators[self].Key == key {
		return g.Validators[self].Node(), nil
	}
	if card, err := ReadCard(filepath.Join(dir, CardFile)); err == nil && card.Key == key {
		return card.NodeKey, card.Verify(g.ChainID)
	}
	const text = "%w: %s is not the consensus key of a validator in %s, or of a newcomer whose %s is beside it"
	return unit.Key{}, fmt.Errorf(text, ErrInvalid, KeyFile, GenesisFile, CardFile)
}

// Write makes a new home folder. The key must never have signed on that network. It never replaces a key.
func Write(dir string, c Config, g *genesis.Genesis, f *upgrade.File, key ed25519.PrivateKey) error {
	if err := g.Validate(); err != nil {
		return err
	}
	if err := c.Validate(g); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	if err := durable.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	if err := writeNewConsensusKey(dir, key); err != nil {
		return err
	}
	return errors.Join(writeNetwork(dir, g, f), WriteConfig(dir, c))
}

// writeNewConsensusKey also begins the key's record of signatures. This is the one moment at which it is certain that
// the key has signed nothing, so a new network needs no go-ahead.
func writeNewConsensusKey(dir string, key ed25519.PrivateKey) error {
	if err := WriteKey(filepath.Join(dir, KeyFile), key); err != nil {
		return err
	}
	return signrecord.CreateFor(filepath.Join(dir, signrecord.FileName), key.Public().(ed25519.PublicKey))
}

// WriteConfig replaces the config of the home folder dir.
func WriteConfig(dir string, c Config) error {
	text, err := toml.Marshal(c)
	if err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(dir, ConfigFile), text, 0o644)
}

// ReadGenesis reads and validates a genesis file.
func ReadGenesis(path string) (*genesis.Genesis, error) { return readGenesis(path, genesis.Parse) }

// ReadNewGenesis is ReadGenesis with the further checks for a network that is being founded.
func ReadNewGenesis(path string) (*genesis.Genesis, error) {
	return readGenesis(path, genesis.ParseNew)
}

func readGenesis(path string, parse func([]byte) (*genesis.Genesis, error)) (*genesis.Genesis, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", genesis.ErrInvalid, err)
	}
	g, err := parse(text)
	if err != nil {
		return nil, fmt.Errorf("%w (in %s)", err, path)
	}
	return g, nil
}

// WriteGenesis writes a genesis file.
func WriteGenesis(path string, g *genesis.Genesis) error {
	text, err := g.Marshal()
	if err != nil {
		return err
	}
	return durable.WriteFile(path, append(text, '\n'), 0o644)
}

// ReadKey is keyfile.Read, with errors that wrap ErrInvalid.
func ReadKey(path string) (ed25519.PrivateKey, error) {
	key, err := keyfile.Read(path)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	return key, nil
}

// WriteKey writes a key in the clear, to a file that does not exist yet.
func WriteKey(path string, key ed25519.PrivateKey) error { return writeNew(path, keyfile.Plain(key)) }

// WriteLockedKey is WriteKey under a new passphrase.
func WriteLockedKey(path string, key ed25519.PrivateKey) error {
	text, err := keyfile.Locked(key)
	if err != nil {
		return err
	}
	return writeNew(path, text)
}

func writeNew(path string, text []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(text)
	return errors.Join(err, file.Sync(), file.Close(), durable.SyncDir(filepath.Dir(path)))
}
