package config

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"slices"

	"github.com/halyard-exchange/halyard/internal/base/durable"
	"github.com/halyard-exchange/halyard/internal/node/upgrade"
	"github.com/halyard-exchange/halyard/internal/serve/follow"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Follow says whom this node follows, and who may follow it.
type Follow struct {
	// Upstreams make the node an observer, which serves traders with no seat in the genesis: 7,000 of them on under
	// two cores. There are none by default, since a node with any does not vote. Set them to add capacity for traders.
	// See journal/decisions/api/observers.md.
	Upstreams []string `toml:"upstreams" comment:"With any of these the node is an observer. Each is the listen.follow of a validator or an observer,\nas KEY@HOST:PORT with its node key. HOST:PORT takes any validator's key, and any@HOST:PORT any key."`
	// Seeds make the node an observer that finds two upstreams by itself, and replaces them when they fail. So a few
	// follow ports can carry any number of observers. There are none by default, since the upstreams that it finds are
	// strangers', and see its traders' orders. Set them if no operator admits you. See journal/decisions/api/observer-tree.md.
	Seeds []string `toml:"seeds" comment:"With any of these, too, the node is an observer. It finds two more upstreams by itself, among these nodes and those that follow them."`
	// Admit gives those observers each block's orders before it commits, so that they match ahead and answer sooner.
	// The gain was not measured alone. It is empty because that shows them orders early. List the observers that you
	// run or trust. See journal/decisions/api/observers.md.
	Admit []unit.Key `toml:"admit" comment:"The node keys of the observers that may follow this node, on listen.follow."`
	// Strangers lets anyone run an observer without asking; there is no gain to measure. It is 0 because each one
	// costs this node upload. Raise it on an observer that is meant for the public. See journal/decisions/api/observers.md.
	Strangers int `toml:"strangers" comment:"How many others may follow it at a time. This and the list above are read again when the file changes."`
}

// Bounds on the links of one node.
const (
	maxUpstreams = 32
	maxStrangers = 256
)

// IsObserver reports whether the node follows the chain without a vote.
func (c *Config) IsObserver() bool { return len(c.Follow.Upstreams)+len(c.Follow.Seeds) > 0 }

// Admission is who may follow.
func (f Follow) Admission() follow.Admission {
	return follow.Admission{Keys: f.Admit, Strangers: f.Strangers}
}

// Addresses parses the upstreams and the seeds.
func (f Follow) Addresses() (upstreams, seeds []follow.Address, err error) {
	upstreams, badUpstream := parseAddresses("follow.upstreams", f.Upstreams)
	seeds, badSeed := parseAddresses("follow.seeds", f.Seeds)
	for i := range seeds { // A seed is any node of the tree, and leads to strangers in any case.
		seeds[i].IsValidator = false
	}
	return upstreams, seeds, errors.Join(badUpstream, badSeed)
}

func parseAddresses(setting string, texts []string) (addresses []follow.Address, err error) {
	for _, text := range texts {
		address, err := follow.ParseAddress(text)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", setting, err)
		}
		addresses = append(addresses, address)
	}
	return addresses, nil
}

func (c *Config) validateFollow() error {
	_, _, malformed := c.Follow.Addresses()
	problems := []error{
		malformed,
		within("the number of follow.upstreams", len(c.Follow.Upstreams), 0, maxUpstreams),
		within("the number of follow.seeds", len(c.Follow.Seeds), 0, maxUpstreams),
		within("follow.strangers", c.Follow.Strangers, 0, maxStrangers),
	}
	if c.Listen.Follow != "" {
		problems = append(problems, address("listen.follow", c.Listen.Follow))
	} else if len(c.Follow.Admit) > 0 || c.Follow.Strangers > 0 {
		problems = append(problems, errors.New("follow.admit and follow.strangers need listen.follow"))
	}
	return errors.Join(problems...)
}

// DefaultObserver is every setting of an observer with those upstreams. Nobody may follow it.
func DefaultObserver(upstreams []string) Config {
	c := Default()
	c.Listen = Listen{API: c.Listen.API, Admin: c.Listen.Admin}
	c.Follow.Upstreams = upstreams
	c.Gossip.RetainMiB = 256 // half a minute at the design peak, which is enough for a downstream to load a book
	return c
}

// WriteObserver makes the home folder of an observer. It never replaces a key, and the config comes last.
func WriteObserver(dir string, c Config, g *genesis.Genesis, f *upgrade.File, key ed25519.PrivateKey) error {
	if err := c.Validate(g); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	if err := durable.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	if err := WriteKey(filepath.Join(dir, NodeKeyFile), key); err != nil {
		return err
	}
	return finishObserver(dir, c, g, f)
}

func finishObserver(dir string, c Config, g *genesis.Genesis, f *upgrade.File) error {
	if err := writeNetwork(dir, g, f); err != nil {
		return err
	}
	return WriteConfig(dir, c)
}

// makeObserver is WriteObserver with a new key. If an earlier attempt was killed, it goes on with that one's key.
func makeObserver(dir string, c Config, g *genesis.Genesis, f *upgrade.File) error {
	path := filepath.Join(dir, NodeKeyFile)
	if info, err := os.Lstat(path); err == nil && info.Mode().IsRegular() && info.Size() == 0 {
		if err := os.Remove(path); err != nil {
			return err
		}
	}
	key, err := ReadKey(path)
	if err != nil {
		return WriteObserver(dir, c, g, f, NewKey())
	}
	old, err := ReadGenesis(filepath.Join(dir, GenesisFile))
	hasOtherGenesis := !errors.Is(err, fs.ErrNotExist) && (err != nil || old.Hash() != g.Hash())
	isValidators := slices.ContainsFunc(g.Validators, func(v genesis.Validator) bool { return v.NodeKey == signature.KeyOf(key) })
	if hasOtherGenesis || isValidators || refuseExisting(filepath.Join(dir, KeyFile), filepath.Join(dir, CardFile)) != nil {
		return fmt.Errorf("%w: %s holds a validator, or another genesis: use another folder", ErrInvalid, dir)
	}
	if err := c.Validate(g); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	return finishObserver(dir, c, g, f)
}

// EnsureObserver makes the home folder of an observer unless dir is one already, and then has edit change its
// config. So the command that first starts an observer can also start it again.
// A new folder takes the upgrade file from beside genesisFile.
func EnsureObserver(dir, genesisFile string, edit func(*Config)) (*Home, error) {
	g, err := ReadGenesis(genesisFile)
	if err != nil {
		return nil, err
	}
	if _, err := os.Lstat(filepath.Join(dir, ConfigFile)); errors.Is(err, fs.ErrNotExist) {
		f, err := LoadUpgrade(filepath.Dir(genesisFile), g)
		if errors.Is(err, ErrNotUpgraded) {
			return nil, fmt.Errorf("%w: put the network's %s beside %s. Any node has it", ErrNotUpgraded, UpgradeFile, genesisFile)
		} else if err != nil {
			return nil, err
		}
		c := DefaultObserver(nil)
		edit(&c)
		if err := makeObserver(dir, c, g, f); err != nil {
			return nil, err
		}
		return Load(dir)
	}
	h, err := Load(dir)
	if err != nil {
		return nil, err
	}
	if !h.Config.IsObserver() || h.Genesis.Hash() != g.Hash() {
		return nil, fmt.Errorf("%w: %s holds a validator, or another genesis: use another folder", ErrInvalid, dir)
	}
	before := h.Config
	edit(&h.Config)
	if reflect.DeepEqual(before, h.Config) {
		return h, nil // so that the operator's own comments stay in the file
	}
	if err := h.complete(); err != nil {
		return nil, err
	}
	return h, WriteConfig(dir, h.Config)
}

// JoinAsObserver is EnsureObserver for the genesis in a published folder, which must have that hash.
func JoinAsObserver(dir, network, hash string, edit func(*Config)) (*Home, error) {
	path := filepath.Join(network, GenesisFile)
	g, err := ReadGenesis(path)
	if err == nil {
		err = checkJoinable(dir, network, g, hash)
	}
	if err != nil {
		return nil, err
	}
	return EnsureObserver(dir, path, edit)
}

// ReloadFollow reads who may follow, as the config file has it now. The whole file must be valid.
func (h *Home) ReloadFollow() (Follow, error) {
	c, err := h.Reload()
	return c.Follow, err
}
