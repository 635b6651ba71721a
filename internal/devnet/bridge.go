package devnet

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/durable"
	"github.com/halyard-exchange/halyard/internal/bridge"
	"github.com/halyard-exchange/halyard/internal/bridge/contract"
	"github.com/halyard-exchange/halyard/internal/devnet/anvil"
	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// The names in the folder of a devnet that has a bridge.
const (
	WalletKeyFile = "wallet.key" // a trader's, on the EVM chain
	hotKeyFile    = "bridge-hot.key"
	coldKeyFile   = "bridge-cold.key"
	contractFile  = "bridge.json"
	bridgeLogFile = "bridge.log"
	evmStateFile  = "evm.json"
	evmLogFile    = "evm.log"
)

const (
	// evmPort is where wallets look for a local chain.
	evmPort       = 8545
	disputePeriod = 10 * time.Second
	walletTokens  = 1_000_000 * unit.USD
	// reserveTokens back the faucet's money and the bots', which never came through the bridge. They are also the cap.
	reserveTokens = 1_000_000_000 * unit.USD
)

// startChain starts or resumes the EVM chain, deploys the contract if need be, and notes it in s.
func (o Options) startChain(ctx context.Context, g *genesis.Genesis, s *sites) (*anvil.Chain, error) {
	at, err := s.pool.Take()
	if err != nil {
		return nil, err
	}
	if usual := netip.AddrPortFrom(at.Addr(), evmPort); o.APIPort != 0 && isFree(usual) {
		at = usual
	}
	chain, err := anvil.Start(ctx, o.Contracts, at, filepath.Join(o.Dir, evmLogFile),
		"--state", filepath.Join(o.Dir, evmStateFile), "--state-interval", "2")
	if err != nil {
		return nil, err
	}
	go chain.MineEvery(time.Second)
	text, err := os.ReadFile(filepath.Join(o.Dir, contractFile))
	if errors.Is(err, fs.ErrNotExist) {
		s.bridge, err = o.deploy(ctx, chain, g)
	} else if err == nil {
		err = json.Unmarshal(text, &s.bridge)
	}
	if s.bridge.Node = chain.Node; err == nil {
		_, err = s.bridge.Check(ctx, g.Hash())
	}
	if err != nil {
		chain.Stop()
		return nil, fmt.Errorf("the devnet's bridge: %w", err)
	}
	return chain, nil
}

func isFree(address netip.AddrPort) bool {
	listener, err := net.Listen("tcp", address.String())
	return err == nil && listener.Close() == nil
}

func (o Options) deploy(ctx context.Context, chain *anvil.Chain, g *genesis.Genesis) (c contract.Contract, err error) {
	keys := map[string]*signature.WalletKey{}
	for _, name := range []string{WalletKeyFile, hotKeyFile, coldKeyFile} {
		path := filepath.Join(o.Dir, name)
		if err := config.WriteKey(path, config.NewKey()); err != nil && !errors.Is(err, fs.ErrExist) {
			return c, err
		}
		if keys[name], err = bridge.ReadWalletKey(path); err != nil {
			return c, err
		}
	}
	deployer, err := chain.Fund(ctx, keys[hotKeyFile])
	if err != nil {
		return c, err
	}
	if _, err := chain.Fund(ctx, keys[WalletKeyFile]); err != nil {
		return c, err
	}
	terms := contract.Terms{
		Network: g.Hash(), MinDeposit: g.Rules.MinDeposit, DisputePeriod: disputePeriod, Cap: reserveTokens, DepositBase: contract.MinDepositBase,
	}
	signer := contract.Signer{Hot: keys[hotKeyFile].Address(), MayLock: true, Cold: keys[coldKeyFile].Address()}
	if c, err = chain.Deploy(ctx, deployer, &terms, contract.Committee{Threshold: 1, Signers: []contract.Signer{signer}}); err != nil {
		return c, err
	}
	if _, err := deployer.Submit(ctx, anvil.Mint(terms.Token, c.Address, reserveTokens)); err != nil {
		return c, err
	}
	if _, err := deployer.Send(ctx, anvil.Mint(terms.Token, keys[WalletKeyFile].Address(), walletTokens)); err != nil {
		return c, err
	}
	text, _ := json.Marshal(contract.Contract{ChainID: c.ChainID, Address: c.Address}) // these always marshal
	return c, durable.WriteFile(filepath.Join(o.Dir, contractFile), text, 0o644)
}

// bridgeSetting is a node's api.bridge.
func (s *sites) bridgeSetting() string {
	if s.bridge.ChainID == 0 {
		return ""
	}
	return fmt.Sprintf("%d:%v", s.bridge.ChainID, s.bridge.Address)
}

// startBridge runs the one custodian's program, which attests with the faucet's key.
func (d *devnet) startBridge(ctx context.Context, services *sync.WaitGroup, key ed25519.PrivateKey) (err error) {
	c := bridge.Custodian{Genesis: d.genesis, Key: key}
	c.Validators, c.EVM, c.Turn.Duration = d.directory.Endpoints, d.directory.Bridge, time.Second
	c.Unbacked = genesis.MaxMoney // the faucet makes money from nothing
	if err := d.sites.fill(&c.Listen, &c.Admin); err != nil {
		return err
	}
	if c.HotKey, err = bridge.ReadWalletKey(filepath.Join(d.Dir, hotKeyFile)); err != nil {
		return err
	}
	log, err := os.Create(filepath.Join(d.Dir, bridgeLogFile))
	if err != nil {
		return err
	}
	c.Log = slog.New(slog.NewTextHandler(log, nil))
	services.Go(func() {
		defer log.Close()
		if err := bridge.Run(ctx, c); err != nil {
			fmt.Fprintf(d.Out, "\nThe bridge stopped: %v\n", err)
		}
	})
	return nil
}
