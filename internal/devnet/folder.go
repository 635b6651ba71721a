package devnet

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/durable"
	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// The names in a devnet's folder, besides those that config.Found writes.
const (
	faucetKeyFile = "faucet.key"
	depositsFile  = "faucet.last"
	lockFile      = "lock"
	logFile       = "node.log" // in each home folder
	botsLogFile   = "bots.log"
)

const insuranceFund = 1_000_000 * unit.USD

// lock claims dir until the file is closed or this process ends.
func lock(dir string) (*os.File, error) {
	file, err := durable.TryLock(filepath.Join(dir, lockFile))
	if errors.Is(err, durable.ErrLocked) {
		return nil, fmt.Errorf("folder_in_use: a devnet is already running in %s: stop it, or use another --dir", dir)
	}
	return file, err
}

// stored returns the genesis of the devnet in o.Dir, or nil if there is none.
func (o Options) stored() (*genesis.Genesis, error) {
	g, err := config.ReadGenesis(filepath.Join(o.Dir, config.GenesisFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	if _, err := os.Stat(filepath.Join(o.Dir, faucetKeyFile)); err != nil {
		return nil, fmt.Errorf("%w: %s holds a network that is not a devnet", ErrOptions, o.Dir)
	}
	if o.Validators != 0 && o.Validators != len(g.Validators) {
		return nil, fmt.Errorf("%w: the devnet in %s has %d validators, not %d: use another --dir, or remove that one", ErrOptions, o.Dir, len(g.Validators), o.Validators)
	}
	if has := g.Rules.FundingInterval.Duration(); o.FundingInterval != 0 && o.FundingInterval != has {
		return nil, fmt.Errorf("%w: the devnet in %s pays funding every %v: use another --dir, or remove that one", ErrOptions, o.Dir, has)
	}
	for _, want := range o.Funds {
		if !slices.ContainsFunc(g.Accounts, func(a genesis.Account) bool { return a.Address == want.Address && a.Collateral == want.Collateral }) {
			return nil, fmt.Errorf("%w: the devnet in %s began without --fund %v=%v: leave it out and use halyard faucet", ErrOptions, o.Dir, want.Address, want.Collateral)
		}
	}
	return g, nil
}

// found writes a new devnet whose validators are at the given sites.
func (o Options) found(s *sites) (*genesis.Genesis, error) {
	if o.Protocol != 0 && (o.Protocol < genesis.Protocol3 || o.Protocol > genesis.Newest) {
		return nil, fmt.Errorf("%w: --protocol is from %d to %d", ErrOptions, genesis.Protocol3, genesis.Newest)
	}
	faucet := config.NewKey()
	g := &genesis.Genesis{
		ChainID:    config.RandomChainID(genesis.DevnetPrefix),
		Time:       time.Now().UTC().Truncate(time.Second),
		Rules:      genesis.DefaultRules(),
		Markets:    config.DefaultMarkets(),
		Custodians: genesis.Custodians{Keys: []unit.Key{signature.KeyOf(faucet)}, Threshold: 1},
		Insurance:  insuranceFund,
	}
	g.EIP712 = genesis.StockDomains(g.ChainID)
	if o.MainnetReplay {
		g.EIP712 = genesis.MainnetDomains(g.ChainID)
	}
	if o.RoundTrip != 0 {
		g.Rules = genesis.RulesFor(o.RoundTrip)
	}
	g.Rules.DecreeNotice = o.DecreeNotice
	if o.FundingInterval != 0 {
		g.Rules.FundingInterval = unit.Time(o.FundingInterval.Microseconds())
	}
	// The validators share this machine, so a large network is given a slower pace.
	const intervalEach = 10 * unit.Millisecond
	g.Rules.BlockInterval = min(max(g.Rules.BlockInterval, unit.Time(len(s.listens))*intervalEach), unit.Second)
	g.Accounts = append(botAccounts(g.ChainID), o.Funds...)
	configs := make([]config.Config, len(s.listens))
	for i := range configs {
		configs[i] = s.place(config.Default(), i)
	}
	if err := config.FoundUnder(cmp.Or(o.Protocol, genesis.Newest), o.Dir, g, configs); err != nil {
		return nil, err
	}
	return g, config.WriteKey(filepath.Join(o.Dir, faucetKeyFile), faucet)
}

// move points a stored devnet at the given sites, and keeps its other settings.
func (o Options) move(s *sites) error {
	for i := range s.listens {
		home, err := config.Load(config.HomeOf(o.Dir, i))
		if err != nil {
			return err
		}
		if err := config.WriteConfig(home.Dir, s.place(home.Config, i)); err != nil {
			return err
		}
	}
	return nil
}
