// Package node wires the parts of a validator together and runs them.
//
//	api -> gossip -> witness -> engine -> voter -> archive -> api
//	                    |                   |
//	                    +----- replica <----+
//	                              |
//	                           recovery
//
// It holds no rule of its own. If any part fails, the whole validator stops:
// that costs the network one of its f, where carrying on could cost a wrong answer.
package node

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/halyard-exchange/halyard/internal/api"
	"github.com/halyard-exchange/halyard/internal/archive"
	"github.com/halyard-exchange/halyard/internal/census"
	"github.com/halyard-exchange/halyard/internal/conduct"
	"github.com/halyard-exchange/halyard/internal/config"
	"github.com/halyard-exchange/halyard/internal/engine"
	"github.com/halyard-exchange/halyard/internal/feed"
	"github.com/halyard-exchange/halyard/internal/gossip"
	"github.com/halyard-exchange/halyard/internal/history"
	"github.com/halyard-exchange/halyard/internal/hlapi"
	"github.com/halyard-exchange/halyard/internal/match"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/internal/outcomes"
	"github.com/halyard-exchange/halyard/internal/recovery"
	"github.com/halyard-exchange/halyard/internal/remotesigner"
	"github.com/halyard-exchange/halyard/internal/replica"
	"github.com/halyard-exchange/halyard/internal/voter"
	"github.com/halyard-exchange/halyard/internal/watch"
	"github.com/halyard-exchange/halyard/internal/witness"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Config is one validator of one network.
type Config struct {
	Genesis *genesis.Genesis
	// Key is the node key. ConsensusKey is nil if it is the same, or a remote signer has it.
	Key, ConsensusKey ed25519.PrivateKey
	Settings          config.Config
	Dir               string // for all that it stores
	Version           string // of the binary, as other operators are told it
	Logger            *slog.Logger
	Taps              Taps
}

type node struct {
	Config
	self    unit.Validator
	started time.Time
	signer  *remotesigner.Link // nil if the consensus key is here

	running     *watch.Value[*served] // nil unless every part has started
	lastApplied atomic.Int64          // when the last block was, as a time.Duration since started

	apiPort, adminPort net.Listener
	door               *api.Door
	certificate        *api.Certificate // nil without TLS
	control, orders    mesh.Network
	annex              mesh.Network // of control
	disk               vfs.FS       // the archive's; nil is the real one

	archive  *archive.Archive
	history  *history.Index
	voter    *voter.Voter
	gossip   *gossip.Gossip
	replica  *replica.Replica
	witness  *witness.Service
	recovery *recovery.Service
	ledgers  *recovery.Ledgers
	backfill *recovery.Backfill
	outcomes *outcomes.Service
	jump     *recovery.Snapshot // where to start again, once the engine has stopped
	evidence *conduct.Evidence
	standing *conduct.Standing
	jury     *conduct.Jury
	census   *census.Census

	opened []func() error // how to close each, in the order opened
}

// Run runs a validator until ctx ends, which is no error, or a part of it fails.
// It does not end for a damaged disk that its peers can replace.
func Run(ctx context.Context, cfg Config) error {
	self, ok := cfg.Genesis.Validators.Find(signature.KeyOf(cfg.Key))
	if !ok {
		return fmt.Errorf("%w: this key is not a validator in genesis", config.ErrInvalid)
	}
	signer, err := cfg.listenForSigner(self)
	if err != nil {
		return err
	} else if signer != nil {
		defer signer.Close()
	}
	if err := dataFolder(cfg.Dir).reconsider(); err != nil {
		return err
	}
	for ctx.Err() == nil {
		err := (&node{Config: cfg, self: self, started: time.Now(), signer: signer, running: watch.New[*served](nil)}).live(ctx)
		switch {
		case ctx.Err() != nil && errors.Is(err, ctx.Err()), errors.Is(err, errJump):
		case !damaged(err):
			return err
		case cfg.Genesis.Validators[self].Power >= cfg.Genesis.Validators.Quorum():
			return fmt.Errorf("damaged_data: no other validator need hold this chain, so restore %s from a backup: %w", cfg.Dir, err)
		default:
			aside, moveErr := dataFolder(cfg.Dir).setAside(time.Now())
			if moveErr != nil {
				return fmt.Errorf("damaged_data: %w: %w", moveErr, err)
			}
			cfg.Logger.Error("the data is damaged: starting empty, to fetch the chain from peers", "kept_in", aside, "err", err)
		}
	}
	return nil
}

// live runs the validator on what its disk holds now, and closes all that it opened.
func (n *node) live(ctx context.Context) error {
	defer n.close()
	if err := n.listen(); err != nil {
		return err
	}
	n.serveAdmin()
	if err := n.assemble(); err != nil {
		return err
	}
	if err := n.openHistory(); err != nil {
		return err
	}
	err := n.run(ctx)
	if errors.Is(err, errJump) && n.jump.Height > n.archive.Height() { // or else the blocks came first
		return cmp.Or(n.archive.Jump(n.jump.State, n.jump.Height), err)
	}
	return err
}

// errJump ends a life of the validator, so that the next begins from a fetched
// ledger. Every part is then built on it as after any restart.
var errJump = errors.New("jumping to a later ledger")

// seekJump returns errJump when the validator is far behind and can skip ahead.
func (n *node) seekJump(ctx context.Context, consensus *engine.Engine) error {
	snapshot, err := n.ledgers.Seek(ctx, consensus, n.Settings.StateSyncAfter)
	n.jump = &snapshot
	return cmp.Or(err, errJump)
}

func (n *node) close() {
	for i := len(n.opened) - 1; i >= 0; i-- {
		if err := n.opened[i](); err != nil && !errors.Is(err, net.ErrClosed) {
			n.Logger.Error("shutting down", "err", err)
		}
	}
}

// listen binds the ports before anything is written, so that one in use changes nothing.
func (n *node) listen() (err error) {
	at := n.Settings.Listen
	trial, err := n.bind("consensus", at.Consensus) // the engine binds it again, much later
	if err != nil {
		return err
	}
	defer trial.Close()
	if n.apiPort, err = n.bind("api", at.API); err != nil {
		return err
	}
	if err := n.guardAPI(); err != nil {
		return err
	}
	if n.adminPort, err = n.bind("admin", at.Admin); err != nil {
		return err
	}
	control, err := n.newMesh("control", at.Control, func(p config.Peer) string { return p.Control })
	if err != nil {
		return err
	}
	n.control, n.annex = control, control.Annex()
	if n.orders, err = n.newMesh("orders", at.Orders, func(p config.Peer) string { return p.Orders }); err != nil {
		return err
	}
	n.control, n.orders = tapped(n.Taps.Control, n.control), tapped(n.Taps.Orders, n.orders)
	return nil
}

func (n *node) bind(name, address string) (net.Listener, error) {
	port, err := net.Listen("tcp", address)
	if err != nil {
		code := config.ErrInvalid.Error() // such as an address that is not this machine's
		if errors.Is(err, syscall.EADDRINUSE) {
			code = "port_in_use"
		}
		return nil, fmt.Errorf("%s: listen.%s: %w", code, name, err)
	}
	n.opened = append(n.opened, port.Close)
	return port, nil
}

func (n *node) newMesh(name, listen string, address func(config.Peer) string) (*mesh.Mesh, error) {
	port, err := n.bind(name, listen)
	if err != nil {
		return nil, err
	}
	cfg := mesh.Config{
		Self: int(n.self), Key: n.Key, ChainID: n.Genesis.ChainID + "/" + name,
		Listener: port, Logger: n.Logger.With("mesh", name),
	}
	for v, peer := range n.Settings.Peers {
		key := n.Genesis.Validators[v].Node()
		cfg.Keys = append(cfg.Keys, key[:])
		cfg.Addresses = append(cfg.Addresses, address(peer))
	}
	return mesh.Listen(cfg)
}

// assemble loads the ledger, and builds every part but the engine on it.
func (n *node) assemble() (err error) {
	if err := os.MkdirAll(n.Dir, 0o700); err != nil {
		return err
	}
	n.archive, err = archive.Open(filepath.Join(n.Dir, archiveDir), archive.Options{
		KeepOutcomes: n.Settings.KeepOutcomes.Duration, KeepBlocks: n.Settings.KeepBlocks, Logger: n.Logger, FS: n.disk,
	})
	if err != nil {
		return err
	}
	n.opened = append(n.opened, n.archive.Close)
	state, height, err := n.archive.LoadLedger(n.Genesis)
	if err != nil {
		return err
	}
	if n.evidence, err = conduct.OpenEvidence(filepath.Join(n.Dir, "evidence"), len(n.Genesis.Validators), n.Logger); err != nil {
		return err
	}
	n.standing = conduct.NewStanding(n.Genesis.Validators)
	n.jury = conduct.NewJury(n.standing, n.self, n.control, func() time.Duration { return n.replica.Lag() })
	n.census = census.New(census.Config{
		Self: n.self, Validators: len(n.Genesis.Validators), Control: n.control, Blocks: n.archive, Judge: monitor{n}.judge,
	})
	n.voter = voter.New(height, state)
	n.voter.Known = new(signature.Memory)
	n.gossip = gossip.New(gossip.Config{
		Genesis: n.Genesis, Self: n.self, Key: n.Key, Orders: n.orders, Control: n.control, Logger: n.Logger,
		Known:        n.voter.Known,
		SealInterval: n.Settings.Gossip.SealInterval.Duration,
		RetainFor:    n.Settings.Gossip.RetainFor.Duration,
		RetainBytes:  n.Settings.Gossip.RetainMiB << 20,
		Caught:       monitor{n}.Caught,
		Seal:         n.Taps.Seal,
	})
	n.gossip.Committed(height, state.Cut(), state.Time())
	n.replica = replica.New(replica.Config{Lanes: n.gossip, Publish: n.publishBook, Logger: n.Logger}, height, state)
	n.witness = witness.New(witness.Config{
		Genesis: n.Genesis, Self: n.self, Key: n.Key, Control: n.control,
		Lanes: tapped[witness.Lanes](n.Taps.Lanes, n.gossip), Head: n.voter.Head, Replica: n.replica,
		Standing: n.standing, Rehearse: n.voter.Rehearse, Logger: n.Logger,
	})
	recovering := recovery.Config{
		Genesis: n.Genesis, Self: n.self, Key: n.Key, Control: n.control, Orders: n.orders,
		Head: n.voter.Head, Replica: n.replica, Dir: n.Dir, Logger: n.Logger,
	}
	n.recovery, n.ledgers, n.backfill = recovery.New(recovering), recovery.NewLedgers(recovering), recovery.NewBackfill(recovering, n.archive)
	n.outcomes = outcomes.New(outcomes.Config{
		Self: n.self, Validators: len(n.Genesis.Validators), Control: n.control, Annex: n.annex, Archive: n.archive,
		BookLag: n.replica.Lag, PeerBook: n.gossip.BookHeight, Logger: n.Logger,
	})
	return nil
}

func (n *node) publishBook(height unit.Height, statements []block.Statement, terms []match.Terms, depth []block.Level) {
	n.census.Followed(statements)
	n.archive.PublishBook(height, statements, terms, depth)
}

func (n *node) run(ctx context.Context) error {
	for _, m := range []mesh.Network{n.control, n.orders} {
		m.Start()
		n.opened = append(n.opened, m.Close)
	}
	consensus, err := engine.Start(n.engineConfig(), n.tappedApp())
	if err != nil {
		return err
	}
	defer consensus.Stop()
	n.Logger.Info("validator started", "validator", n.self, "version", n.Version, "height", n.voter.Head.Load().Height, "api", n.apiPort.Addr())

	running := &served{node: n, engine: consensus}
	running.admin = tapped(n.Taps.Admin, api.AdminHandler(running))
	n.running.Store(running)
	defer n.running.Store(nil)

	group, ctx := errgroup.WithContext(ctx)
	n.startParts(ctx, group, consensus, consensus.Syncing)
	group.Go(func() error { return n.census.Run(ctx, running.bulletin) })
	group.Go(func() error { return n.history.Run(ctx) })
	group.Go(func() error { return n.ledgers.Serve(ctx) })
	group.Go(func() error { return n.seekJump(ctx, consensus) })
	group.Go(func() error { return n.backfill.Fill(ctx, consensus.Verify) })
	group.Go(func() error {
		prices := n.Settings.Prices
		return feed.Run(ctx, prices.Sources, n.Genesis, prices.Interval.Duration, n.Logger, n.gossip.Report)
	})
	public := api.Handler(running, n.archive, n.Logger, n.Taps.API...)
	hyperliquid := hlapi.New(hlapi.Config{Node: running, Port: public, Archive: n.archive, History: n.history, Logger: n.Logger})
	group.Go(func() error { return hyperliquid.Run(ctx) })
	n.servePublic(ctx, group, n.withScreen(public))
	group.Go(func() error {
		select {
		case err := <-consensus.Failed():
			return fmt.Errorf("consensus stopped: %w", err)
		case <-ctx.Done():
			return ctx.Err()
		}
	})
	return group.Wait()
}

// startParts starts all that needs no socket of its own.
func (n *node) startParts(ctx context.Context, group *errgroup.Group, turns witness.Turns, syncing func() bool) {
	group.Go(func() error { n.gossip.Run(ctx); return nil })
	group.Go(func() error { return n.replica.Follow(ctx) })
	group.Go(func() error { return n.witness.Serve(ctx, turns) })
	group.Go(func() error { return n.recovery.Run(ctx, syncing) })
	group.Go(func() error { return n.outcomes.Run(ctx, syncing) })
	group.Go(func() error { return n.evidence.Run(ctx) })
	group.Go(func() error { return n.jury.Run(ctx) })
}

func (n *node) engineConfig() engine.Config {
	cfg := engine.Config{
		Dir: filepath.Join(n.Dir, engineDir), ChainID: n.Genesis.ChainID, GenesisTime: n.Genesis.Time,
		Key: n.Key, ConsensusKey: n.ConsensusKey, Listen: n.Settings.Listen.Consensus, Logger: n.Logger,
		ProposeTimeout: n.Settings.ProposeTimeout.Duration, MaxBlockBytes: block.MaxBytes, KeepBlocks: n.Settings.KeepBlocks,
		Recall: n.voter.Recall,
		Absent: monitor{n}.absent, Monitor: tapped[engine.Monitor](n.Taps.Monitor, monitor{n}), LostChain: len(dataFolder(n.Dir).asides()) > 0, Tap: n.Taps.Consensus,
	}
	if n.signer != nil {
		cfg.Remote = n.signer
	}
	for v := range n.Genesis.Validators {
		validator := &n.Genesis.Validators[v]
		nodeKey := validator.Node()
		cfg.Validators = append(cfg.Validators, engine.Validator{PubKey: validator.Key[:], Power: validator.Power, NodeKey: nodeKey[:]})
	}
	count, degree := len(cfg.Validators), n.Settings.ConsensusDegree
	if degree == 0 {
		degree = count
	}
	for _, v := range engine.Neighbours(count, int(n.self), degree) {
		cfg.Peers = append(cfg.Peers, engine.Peer{Index: v, Address: n.Settings.Peers[v].Consensus})
	}
	return cfg
}
