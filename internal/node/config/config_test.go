package config

import (
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/orders/feed"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func network() (*genesis.Genesis, []Config) {
	c := Default()
	c.Peers = []Peer{{"a:1", "a:2", "a:3"}, {"[::1]:1", "[::1]:2", "[::1]:3"}}
	c.Prices.Sources = []feed.Source{
		{Preset: "okx"}, {Preset: "kraken"}, {Preset: "coinbase"},
		{Preset: "halyard", URL: "ws://prices", Symbols: map[string]string{"BTC": "XBT"}},
	}
	return &genesis.Genesis{
		ChainID: "test", Time: time.Unix(1_700_000_000, 0).UTC(), Rules: genesis.DefaultRules(),
		Markets: []genesis.Market{genesis.NewMarket("BTC", unit.USD, 10, 65000*unit.USD)},
	}, []Config{c, c}
}

func TestFoundedHomesLoadAndAreNeverReplaced(t *testing.T) {
	dir := t.TempDir()
	g, configs := network()
	if err := Found(dir, g, configs); err != nil {
		t.Fatal(err)
	}
	other, _ := network()
	if err := Found(dir, other, configs); !errors.Is(err, ErrInvalid) {
		t.Errorf("founding twice: %v", err)
	}
	if err := Write(HomeOf(dir, 1), configs[1], other, nil, NewKey()); !errors.Is(err, os.ErrExist) {
		t.Errorf("writing over a home: %v", err)
	}
	home, err := Load(HomeOf(dir, 1))
	if err != nil {
		t.Fatal(err)
	}
	if home.Self != 1 || home.Genesis.Hash() != g.Hash() || !reflect.DeepEqual(home.Config, configs[1]) {
		t.Errorf("loaded validator %d with %+v", home.Self, home.Config)
	}
}

func TestInvalidNetworkWritesNothing(t *testing.T) {
	dir := t.TempDir()
	g, configs := network()
	configs[1].Listen.API = "8080"
	err := Found(dir, g, configs)
	if written, _ := os.ReadDir(dir); !errors.Is(err, ErrInvalid) || len(written) > 0 {
		t.Errorf("got %v, and wrote %v", err, written)
	}
}

func TestOmittedSettingsKeepTheirDefaults(t *testing.T) {
	got, err := Parse([]byte("[gossip]\nretain_mib = 7"))
	want := Default()
	if want.Gossip.RetainMiB = 7; err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestLoadSaysWhatIsWrong(t *testing.T) {
	edit := func(file, old, new string) func(string) error {
		return func(home string) error {
			path := filepath.Join(home, file)
			text, _ := os.ReadFile(path)
			return os.WriteFile(path, []byte(strings.Replace(string(text), old, new, 1)), 0o600)
		}
	}
	key := func(file, text string) func(string) error {
		return func(home string) error { return os.WriteFile(filepath.Join(home, file), []byte(text), 0o600) }
	}
	for want, damage := range map[string]func(home string) error{
		"no setting gossip.retain_gib": edit(ConfigFile, "retain_mib", "retain_gib"),
		"missing unit":                 edit(ConfigFile, "'3s'", "'3'"),
		"propose_timeout is 3ms":       edit(ConfigFile, "'3s'", "'3ms'"),
		"line 2":                       edit(ConfigFile, "'INFO'", "'LOUD'"),
		"peers[0].control":             edit(ConfigFile, "a:2", "a"),
		"there are 3 peers":            edit(ConfigFile, "[[peers]]", "[[peers]]\n[[peers]]"),
		"sources[0]: no preset":        edit(ConfigFile, "'okx'", "'ok'"),
		"bad_genesis: chain_id":        edit(GenesisFile, `"test"`, `""`),
		"test is not a devnet":         edit(ConfigFile, "[api]", "[api]\nfaucet = 'http://faucet'"),
		"64 hex digits":                key(KeyFile, "abc"),
		"not that of a validator":      key(NodeKeyFile, strings.Repeat("ab", 32)),
		"validator-0's consensus key":  key(KeyFile, strings.Repeat("ab", 32)),
		"validator-0's node key":       func(home string) error { return os.Remove(filepath.Join(home, NodeKeyFile)) },
		"must be text or json":         edit(ConfigFile, "'text'", "'xml'"),
		"go together":                  edit(ConfigFile, "tls_key = ''", "tls_key = 'k'"),
		"signer.listen":                edit(ConfigFile, "listen = ''", "listen = 'host:1'"),
		"signer.identity":              edit(ConfigFile, "identity = ''", "identity = 'ab'"),
		"api.calls_per_address is 0":   edit(ConfigFile, "= 4096", "= 0"),
		"chmod 600":                    func(home string) error { return os.Chmod(filepath.Join(home, KeyFile), 0o644) },
		"halyard enrol":                os.RemoveAll,
	} {
		dir := t.TempDir()
		g, configs := network()
		if err := errors.Join(Found(dir, g, configs), damage(HomeOf(dir, 0))); err != nil {
			t.Fatal(err)
		}
		_, err := Load(HomeOf(dir, 0))
		if err == nil || !strings.HasPrefix(err.Error(), "bad_") || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want a coded error about %q", err, want)
		}
	}
}

func TestAValidatorKeepsTheBlocksThatTheLastBookIsCheckedAgainst(t *testing.T) {
	g, configs := network()
	g.Validators = make(genesis.Validators, len(configs))
	for _, c := range []struct {
		chainID string
		keep    uint64
		valid   bool
	}{{"main", 0, true}, {"main", 518_400, true}, {"main", 1000, false}, {genesis.DevnetPrefix + "-1", 64, true}} {
		configs[0].History.Keep.Duration = 24 * time.Hour
		g.ChainID, configs[0].KeepBlocks = c.chainID, c.keep
		if err := configs[0].Validate(g); (err == nil) != c.valid {
			t.Errorf("keep_blocks = %d on %s: %v", c.keep, c.chainID, err)
		}
	}
}

// An outcome is proved by its block, and a lost index is made again from blocks. So neither outlives its block.
func TestANodeKeepsTheBlocksBehindItsOutcomesAndItsHistory(t *testing.T) {
	const day = 24 * time.Hour
	g, configs := network()
	g.Validators = make(genesis.Validators, len(configs))
	validator, observer := configs[0], DefaultObserver([]string{"a:1"})
	for name, c := range map[string]struct {
		node              Config
		blocks            uint64
		outcomes, history time.Duration
		valid             bool
	}{
		"control: all blocks are kept":                  {validator, 0, 30 * day, 300 * day, true},
		"control: a validator keeps enough":             {validator, 518_400, day, day, true},
		"control: an observer's history can be had":     {observer, 21_600, time.Hour, 30 * day, true},
		"an observer's outcomes outlast its blocks":     {observer, 64, time.Hour, day, false},
		"a validator's outcomes outlast its blocks":     {validator, 518_400, 2 * day, day, false},
		"a validator's history outlasts its blocks":     {validator, 518_400, time.Hour, 30 * day, false},
		"liars' empty blocks would use up a day's room": {validator, 345_600, time.Hour, day, false},
	} {
		c.node.KeepBlocks = c.blocks
		c.node.KeepOutcomes.Duration = c.outcomes
		c.node.History.Keep.Duration = c.history
		if err := c.node.Validate(g); (err == nil) != c.valid {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestAHomeLoadsAsWindowsSavesIt(t *testing.T) {
	dir := t.TempDir()
	g, configs := network()
	if err := Found(dir, g, configs); err != nil {
		t.Fatal(err)
	}
	for _, name := range []string{ConfigFile, GenesisFile, KeyFile} {
		path := filepath.Join(HomeOf(dir, 0), name)
		text, _ := os.ReadFile(path)
		saved := "\ufeff" + strings.NewReplacer("\n", "\r\n", "keep = '0s'", "keep = '7d'").Replace(string(text))
		if err := os.WriteFile(path, []byte(saved), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	home, err := Load(HomeOf(dir, 0))
	if err != nil {
		t.Fatal(err)
	}
	if home.Genesis.Hash() != g.Hash() || home.Config.History.Keep.Duration != 7*24*time.Hour {
		t.Errorf("it has the genesis %v, and keeps history for %v", home.Genesis.Hash(), home.Config.History.Keep)
	}
}

func TestAFirstStartRefusesAGenesisThatLeavesOutAFee(t *testing.T) {
	dir := t.TempDir()
	g, configs := network()
	err := Found(dir, g, configs)
	path := filepath.Join(HomeOf(dir, 0), GenesisFile)
	text, _ := os.ReadFile(path)
	if err := errors.Join(err, os.WriteFile(path, regexp.MustCompile(`"maker_fee".*`).ReplaceAll(text, nil), 0o644)); err != nil {
		t.Fatal(err)
	}
	for _, dataFolder := range []string{"absent", "an empty volume"} {
		if _, err := Load(HomeOf(dir, 0)); err == nil || !strings.Contains(err.Error(), "maker_fee: it is missing") {
			t.Errorf("the data folder is %s, and it gives %v", dataFolder, err)
		}
		if err := os.MkdirAll(filepath.Join(HomeOf(dir, 0), "data", "lost+found"), 0o700); err != nil {
			t.Fatal(err)
		}
	}
}
