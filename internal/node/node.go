// Package node wires the parts of a validator together and runs them.
//
//	api, hlapi -> gate -> gossip -> witness -> engine -> voter -> archive -> api, hlapi
//	                                   |                   |         |
//	                                   +----- replica <----+      history
//	                                             |
//	                                          recovery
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
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/halyard-exchange/halyard/internal/base/cputime"
	"github.com/halyard-exchange/halyard/internal/base/mailbox"
	"github.com/halyard-exchange/halyard/internal/base/service"
	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/catchup/backfill"
	"github.com/halyard-exchange/halyard/internal/catchup/booksync"
	"github.com/halyard-exchange/halyard/internal/catchup/outcomes"
	"github.com/halyard-exchange/halyard/internal/catchup/statesync"
	"github.com/halyard-exchange/halyard/internal/catchup/vouch"
	"github.com/halyard-exchange/halyard/internal/consensus/conduct"
	"github.com/halyard-exchange/halyard/internal/consensus/engine"
	"github.com/halyard-exchange/halyard/internal/consensus/remotesigner"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/internal/mesh/detour"
	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/internal/node/room"
	"github.com/halyard-exchange/halyard/internal/orders/admission"
	"github.com/halyard-exchange/halyard/internal/orders/feed"
	"github.com/halyard-exchange/halyard/internal/orders/gossip"
	"github.com/halyard-exchange/halyard/internal/orders/replica"
	"github.com/halyard-exchange/halyard/internal/orders/voter"
	"github.com/halyard-exchange/halyard/internal/orders/witness"
	"github.com/halyard-exchange/halyard/internal/restart"
	"github.com/halyard-exchange/halyard/internal/serve/api"
	"github.com/halyard-exchange/halyard/internal/serve/census"
	"github.com/halyard-exchange/halyard/internal/serve/follow"
	"github.com/halyard-exchange/halyard/internal/serve/hlapi"
	"github.com/halyard-exchange/halyard/internal/serve/readindex"
	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/internal/store/coldstore"
	"github.com/halyard-exchange/halyard/internal/store/history"
	"github.com/halyard-exchange/halyard/internal/store/manifest"
	"github.com/halyard-exchange/halyard/internal/store/savedbook"
	"github.com/halyard-exchange/halyard/internal/store/seating"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Config is one validator of one network.
type Config struct {
	Genesis *genesis.Genesis
	// Key is the node key. ConsensusKey is nil if it is the same, or a remote signer has it.
	Key, ConsensusKey ed25519.PrivateKey
	// RemoteKey is the consensus key of a newcomer that has a remote signer. A founder's is in the genesis.
	RemoteKey  unit.Key
	Settings   config.Config
	Dir        string // for all that it stores
	Record     string // the file that holds what it has signed; by default it is in Dir
	ACMEFolder string // for the certificate, with api.acme
	Version    string // of the binary, as other operators are told it
	Logger     *slog.Logger
	Taps       Taps
	Service    *service.Manager // nil unless systemd has started it
	Began      time.Time        // when the process did, for the log; it may be zero
	// CPU gives the processor time that the process has used. It is nil where the process is not this validator's alone.
	CPU func() cputime.Reading
	// Lull, if set, is called when a match has been saved, and the cores are likely to stand idle until the next cut.
	Lull func()
	// DiskUsage measures the disks of Dir. If it is nil, the node neither watches them nor keeps a reserve on them.
	DiskUsage room.Gauge
	// ReloadPrices, if set, gives the price settings as the operator has last saved them.
	ReloadPrices func() (feed.Settings, error)
	// ReloadFollow, if set, does the same for who may follow this node.
	ReloadFollow func() (config.Follow, error)
	// ReloadPeers, if set, does the same for the addresses of the other validators.
	ReloadPeers func() (config.Config, error)

	certificate *api.Certificate // nil without TLS
	coldStore   *coldstore.Store // or nil
	forecast    *room.Forecast   // nil if the disks are not watched
	lookout     *engine.Lookout
}

type node struct {
	Config
	self    unit.Validator
	started time.Time
	steps   startSteps
	signer  *remotesigner.Link // nil if the consensus key is here

	running     *watch.Value[*served] // nil unless every part has started
	missedVotes atomic.Uint64         // see health.Work
	lastApplied atomic.Int64          // when the last block was, as a time.Duration since started

	observer     *observer // nil in a validator
	followServer atomic.Pointer[follow.Server]

	apiPort, adminPort net.Listener
	followPort         net.Listener // nil if nobody may follow
	door               *api.Door
	control, orders    mesh.Network
	annex              mesh.Network   // of control
	detours            *detour.Orders // orders, without its tap
	disk               vfs.FS         // that of the archive and the saved cuts; nil is the real one

	manifest  *manifest.Manifest // as it was when this life began
	archive   *archive.Archive
	saver     *archive.Saver
	history   *history.Index
	saved     *savedbook.Store
	earlyBook *replica.Reading // or nil; the replica takes it
	voter     *voter.Voter
	gossip    *gossip.Gossip
	replica   *replica.Replica
	witness   *witness.Service
	hosted    bool // it has no engine to keep its blocks; see Host
	snapshots *booksync.Folder
	recovery  *booksync.Service
	ledgers   *statesync.Service
	backfill  *backfill.Backfill
	outcomes  *outcomes.Service
	hasJumped bool                // The last life of this process ended so.
	survey    atomic.Int32        // a surveyResult
	vouching  *vouch.Service      // nil in an observer
	jump      *statesync.Snapshot // where to start again, once the engine has stopped
	evidence  *conduct.Evidence

	wrongStore atomic.Pointer[error] // why the cold store is not known to be this node's, or nil

	inherited []admission.Outstanding // the last life's cancels, until gossip has them

	awaited  atomic.Pointer[engine.Turn] // the turn whose block is awaited
	slowTurn atomic.Pointer[time.Time]   // see noteSlowTurn
	census   *census.Census
	prices   atomic.Pointer[feed.Summary]

	readIndex *readindex.Poller

	isBackingUp atomic.Bool

	// See seats.go and peers.go.
	seats     *seating.Record
	lastSeats *seating.Record // that of the last life, if any
	enquiries sync.Map        // the addresses that are being asked
	teller    *mesh.Mesh      // control, without its taps
	peerPorts []peerPort
	reloaded  atomic.Pointer[config.Config]

	opened []func() error // how to close each, in the order opened
}

// Run runs a validator or an observer until ctx ends, which is no error, or a part of it fails.
// It does not end for a damaged disk that its peers can replace.
func Run(ctx context.Context, cfg Config) error {
	if err := cfg.prepareStart(); err != nil {
		return err
	}
	if err := cfg.replaceLostLog(); err != nil {
		return err
	}
	cfg.lookout = new(engine.Lookout)
	return cfg.whileThereIsRoom(ctx, runLives)
}

// runLives opens the disk anew after a jump, and after damage. Every part is then built as at any start.
func runLives(ctx context.Context, cfg Config) (ended error) {
	signer, err := cfg.listenForSigner()
	if err != nil {
		return err
	} else if signer != nil {
		defer signer.Close()
	}
	for last := (*node)(nil); ctx.Err() == nil; {
		n := &node{Config: cfg, started: time.Now(), signer: signer, running: watch.New[*served](nil), hasJumped: errors.Is(ended, errJump)}
		n.steps.begin(cfg.Began)
		cfg.Began = time.Time{}
		n.steps.done("home")
		ended = n.prepareAndLive(ctx, last, ended)
		switch last = n; {
		case ctx.Err() != nil && errors.Is(ended, ctx.Err()), errors.Is(ended, errJump), errors.Is(ended, engine.ErrLogSetAside), errors.Is(ended, engine.ErrMisled):
		case errors.Is(ended, errSignedGivenUp):
			removed, err := restart.Forget(cfg.RecordPath(), cfg.data().Path(engineDir))
			if err != nil {
				return errors.Join(ended, err)
			}
			cfg.Logger.Warn("starting again without the record of signatures", "why", ended, "removed", removed)
		case n.observer == nil && n.seats != nil && n.seats.IsGivenUp():
			cfg.Logger.Warn("the file of seats was of blocks that have been given up: starting again without it", "kept_as", seatsFile+seating.GivenUpSuffix)
			ended = nil
		case !damaged(ended):
			return ended
		}
	}
	return nil
}

// prepareAndLive is given the last life of this process, if there was one, and why that ended.
// It takes over what that life owes to traders.
func (n *node) prepareAndLive(ctx context.Context, last *node, ended error) error {
	live := n.live
	if n.Settings.IsObserver() {
		n.observer = &observer{shared: shared{n}}
		live = n.observer.live
	}
	if last != nil && n.observer != nil {
		n.observer.forwarder = last.observer.forwarder
	} else if last != nil {
		n.inherited, n.lastSeats = last.outstandingCancels(), last.seats
	}
	if n.data().Has("") { // A new folder is made by openDisk, so that a port in use leaves none.
		if err := n.prepareDisk(last, ended); err != nil {
			return err
		}
	}
	return live(ctx)
}

// live runs the validator on what its disk holds now, and closes all that it opened.
func (n *node) live(ctx context.Context) error {
	defer n.close()
	if err := n.findSeat(ctx); err != nil {
		return err
	}
	if err := n.listen(); err != nil {
		return err
	}
	n.serveAdmin()
	n.steps.done("folder")
	n.beginReadingBook()
	if err := n.assemble(); err != nil {
		return err
	}
	if err := n.openHistory(); err != nil {
		return err
	}
	n.steps.done("history")
	ended := n.run(ctx)
	if ctx.Err() != nil && errors.Is(ended, ctx.Err()) {
		return cmp.Or(n.leaveBookForEarlierRelease(), ended)
	}
	return n.land(ended)
}

// land saves the ledger to jump to, if a run ended with errJump. It returns why that run ended.
func (n *node) land(err error) error {
	if errors.Is(err, errJump) && n.jump.Height > n.archive.Height() { // or else the blocks came first
		if flushErr := n.saver.Flush(); flushErr != nil { // or a later write would undo the jump
			return flushErr
		}
		return cmp.Or(n.archive.Jump(n.jump.State, n.jump.Height), err)
	}
	return err
}

// outstandingCancels lists those that a life which has ended had taken from traders, and that the next must carry.
func (n *node) outstandingCancels() []admission.Outstanding {
	if n.gossip == nil {
		return n.inherited
	}
	var committed block.Cut
	if n.jump != nil && n.jump.State != nil {
		committed = n.jump.State.Cut()
	}
	return append(n.inherited, n.gossip.Outstanding(committed)...)
}

// errJump ends a life of the validator, so that the next begins from a fetched
// ledger. Every part is then built on it as after any restart.
var errJump = errors.New("jumping to a later ledger")

// seekJump returns errJump when the validator is far behind and can skip ahead.
func (n *node) seekJump(ctx context.Context, consensus *engine.Succession) error {
	snapshot, err := n.ledgers.Seek(ctx, consensus, n.Settings.JumpAfter(n.Genesis))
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

func (n *node) run(ctx context.Context) error {
	n.readIndex = readindex.New(readindex.Config{
		Self: n.self, Charters: n.seats.Charters, Control: n.control, Head: n.voter.Head, Precommitted: n.precommitted,
	})
	for _, m := range []mesh.Network{n.control, n.orders} {
		m.Start()
		n.opened = append(n.opened, m.Close)
	}
	if err := n.awaitSeatsOf(ctx, n.voter.Head.Load()); err != nil {
		return err
	}
	consensus, err := engine.StartSuccession(n.engineConfig(), n.tappedApp())
	if err != nil {
		return err
	}
	defer consensus.Stop()
	if err := mailbox.Empty(n.Dir); err != nil {
		return err
	}
	n.steps.done("engine")
	n.Logger.Info("the steps of the start", n.steps.summary()...)
	n.Logger.Info("validator started", "validator", n.self, "version", n.Version, "height", n.voter.Head.Load().Height, "api", n.apiPort.Addr())

	running := &served{shared: shared{n}, consensus: consensus}
	running.admin = tapped(n.Taps.Admin, api.AdminHandler(running))
	n.running.Store(running)
	defer n.running.Store(nil)

	group, ctx := errgroup.WithContext(ctx)
	n.startParts(ctx, group, consensus, func() bool { return !consensus.Engine().InTouch() })
	group.Go(func() error { return n.detours.Run(ctx, n.gossip) })
	group.Go(func() error { return n.readIndex.Run(ctx) })
	group.Go(func() error { return n.census.Run(ctx, running.bulletin) })
	group.Go(func() error { return n.runHistory(ctx) })
	group.Go(func() error { return n.ledgers.Serve(ctx) })
	group.Go(func() error { return n.watchStore(ctx, func() bool { return hasGoneBack(consensus.Engine()) }) })
	group.Go(func() error { return mailbox.Serve(ctx, n.Dir, n.answerOperator) })
	group.Go(func() error { return n.seekJump(ctx, consensus) })
	group.Go(func() error { return n.watchForGivenUpSignatures(ctx, consensus) })
	group.Go(func() error { return n.fillPast(ctx, consensus.Engine().Verify) })
	group.Go(func() error { return n.surveyStore(ctx) })
	group.Go(func() error { return n.freeOrphans(ctx) })
	group.Go(func() error { return n.offload(ctx, consensus.Engine()) })
	group.Go(func() error {
		prices := feed.Config{
			Settings: n.Settings.Prices.Settings, Interval: n.Settings.Prices.Interval.Duration,
			Genesis: n.Genesis, Logger: n.Logger, Reload: n.ReloadPrices, Watch: n.prices.Store, ClockLead: n.gossip.ClockLead,
			Terms: func() *genesis.Genesis { return n.voter.Head.Load().State.Charters().Newest() },
		}
		return feed.Run(ctx, prices, n.gossip.Report)
	})
	public := api.Handler(running, n.archive, n.Logger, n.Taps.API...)
	hyperliquid := hlapi.New(hlapi.Config{Node: running, Port: public, Archive: n.archive, History: n.history, Logger: n.Logger})
	group.Go(func() error { return hyperliquid.Run(ctx) })
	n.servePublic(ctx, group, n.withScreen(public))
	n.leadObservers(ctx, group, running, public)
	group.Go(func() error { return n.followPeers(ctx, consensus) })
	group.Go(func() error { return n.enquire(ctx, n.mayLackSeats) })
	group.Go(func() error { return n.offerSeats(ctx) })
	group.Go(func() error { return fmt.Errorf("consensus stopped: %w", consensus.Run(ctx)) })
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
	group.Go(func() error { return n.saver.Run(ctx) })
}
