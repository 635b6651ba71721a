package rig

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/devnet/ports"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/internal/orders/feed"
	"github.com/halyard-exchange/halyard/lab/run/network"
	"github.com/halyard-exchange/halyard/lab/workload/keyring"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// startPatience is how long the validator may take to start trading.
const startPatience = time.Minute

// A bench is the running validator, and the connections on which its peers' lanes reach it.
type bench struct {
	node  *exec.Cmd
	home  string
	admin string       // the URL of its admin port
	api   string       // and of its public one
	peers []*mesh.Mesh // of validators 1 and up
	ports ports.Pool
}

func setUp(ctx context.Context, c Config, g *genesis.Genesis, indexURL string) (_ *bench, err error) {
	b := &bench{home: filepath.Join(c.Dir, "home")}
	defer func() {
		if err != nil {
			b.close()
		}
	}()
	seed := c.Workload.Seed
	founding := network.Founding(seed, g)
	if g.Upgrade, err = founding.Verify(g); err != nil {
		return nil, err
	}
	settings, err := b.settings(indexURL, c.MemoryMiB)
	if err != nil {
		return nil, err
	}
	if err := b.listenAsPeers(g, seed, settings.Peers); err != nil {
		return nil, err
	}
	if err := errors.Join(os.RemoveAll(b.home), os.MkdirAll(c.Dir, 0o755)); err != nil {
		return nil, err
	}
	if err := config.Write(b.home, settings, g, founding, keyring.Validator(seed, 0)); err != nil {
		return nil, err
	}
	if err := b.start(c); err != nil {
		return nil, err
	}
	return b, b.await(ctx, "commit a block", func(m metrics) bool { return m["halyard_height"] >= 2 })
}

// settings are the default ones, with a loopback port for everything. Only the peers' orders ports will answer.
func (b *bench) settings(indexURL string, memoryMiB int) (config.Config, error) {
	var failures error
	take := func() string {
		port, err := b.ports.Take()
		failures = errors.Join(failures, err)
		return port.String()
	}
	c := config.Default()
	c.Prices.Settings = feed.Trusting(indexURL)
	c.MemoryMiB = memoryMiB
	for range Validators {
		c.Peers = append(c.Peers, config.Peer{Consensus: take(), Control: take(), Orders: take()})
	}
	own := c.Peers[0]
	c.Listen = config.Listen{API: take(), Admin: take(), Consensus: own.Consensus, Control: own.Control, Orders: own.Orders}
	b.admin, b.api = "http://"+c.Listen.Admin, "http://"+c.Listen.API
	return c, failures
}

func (b *bench) listenAsPeers(g *genesis.Genesis, seed int64, peers []config.Peer) error {
	var keys []ed25519.PublicKey
	for _, v := range g.Validators {
		key := v.Node()
		keys = append(keys, key[:])
	}
	onlyTheValidator := make([]string, Validators)
	onlyTheValidator[0] = peers[0].Orders
	for i := 1; i < Validators; i++ {
		peer, err := mesh.Listen(mesh.Config{
			Self: i, Key: keyring.Validator(seed, i), Keys: keys, ChainID: g.ChainID + "/orders", Upgrade: g.Upgrade.Hash(),
			Listen: peers[i].Orders, Addresses: onlyTheValidator,
		})
		if err != nil {
			return err
		}
		b.peers = append(b.peers, peer)
	}
	return nil
}

func (b *bench) start(c Config) error {
	log, err := os.Create(filepath.Join(c.Dir, "validator.log"))
	if err != nil {
		return err
	}
	defer log.Close()
	node := c.Cores.Command(0, 1, []string{c.Halyard, "node", "--home", b.home})
	node.Stderr = log
	if err := node.Start(); err != nil {
		return err
	}
	b.node = node
	return nil
}

// awaitTrading connects the peers, and returns the height at which the validator then takes orders.
func (b *bench) awaitTrading(ctx context.Context) (height unit.Height, err error) {
	for _, peer := range b.peers {
		peer.Start()
	}
	if err := watch.Sleep(ctx, time.Second); err != nil {
		return 0, err
	}
	err = b.await(ctx, "take orders", func(m metrics) bool {
		height = unit.Height(m["halyard_height"])
		return m["halyard_cancel_only"] == 0
	})
	return height, err
}

func (b *bench) await(ctx context.Context, what string, holds func(metrics) bool) error {
	ctx, cancel := context.WithTimeout(ctx, startPatience)
	defer cancel()
	for {
		if m, err := b.metrics(ctx); err == nil && holds(m) {
			return nil
		}
		if err := watch.Sleep(ctx, 100*time.Millisecond); err != nil {
			return fmt.Errorf("the validator did not %s; see validator.log: %w", what, err)
		}
	}
}

// close kills the validator, and removes its home. Nothing can be done about a failure of either.
func (b *bench) close() {
	if b.node != nil {
		_ = b.node.Process.Kill()
		_ = b.node.Wait()
	}
	for _, peer := range b.peers {
		peer.Close()
	}
	b.ports.Release()
	_ = os.RemoveAll(b.home)
}
