package node

// This file wires an observer: a validator's ledger, book, archive, history and APIs, fed by package follow.
//
//	api, hlapi -> gate -> forwarder -> upstreams -> follower -> voter -> archive -> api, hlapi
//	                                       |                      |         |
//	                                       +-> lanes -> replica <-+      history

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"net"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/catchup/backfill"
	"github.com/halyard-exchange/halyard/internal/catchup/booksync"
	"github.com/halyard-exchange/halyard/internal/catchup/outcomes"
	"github.com/halyard-exchange/halyard/internal/catchup/peering"
	"github.com/halyard-exchange/halyard/internal/consensus/engine"
	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/internal/orders/admission"
	"github.com/halyard-exchange/halyard/internal/orders/gate"
	"github.com/halyard-exchange/halyard/internal/orders/replica"
	"github.com/halyard-exchange/halyard/internal/orders/voter"
	"github.com/halyard-exchange/halyard/internal/serve/api"
	"github.com/halyard-exchange/halyard/internal/serve/census"
	"github.com/halyard-exchange/halyard/internal/serve/follow"
	"github.com/halyard-exchange/halyard/internal/serve/health"
	"github.com/halyard-exchange/halyard/internal/serve/hlapi"
	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/internal/store/savedbook"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// The gate finds these out by type assertions.
var (
	_ gate.Forwarder  = (*observer)(nil)
	_ gate.Inquirer   = (*observer)(nil)
	_ gate.Bookkeeper = (*observer)(nil)
)

// observer is a node with no vote, and is that node as the API sees it.
type observer struct {
	shared

	upstreams *follow.Upstreams
	peers     mesh.Network // the upstreams, as recovery and outcomes see them
	commits   *engine.Commits
	follower  *follow.Follower
	readIndex *follow.IndexAsker
	lanes     *follow.Lanes
	orders    *admission.Summary
	forwarder *follow.Forwarder // until assemble, that of the observer's last life, if any
	previews  *watch.Value[*follow.Preview]
}

// live runs the observer on what its disk holds now, and closes all that it opened.
func (o *observer) live(ctx context.Context) (err error) {
	defer o.close()
	if o.seats, err = o.openSeats(); err != nil {
		return err
	}
	if err := o.listenForClients(); err != nil {
		return err
	}
	o.serveAdmin()
	if err := o.assemble(); err != nil {
		return err
	}
	if err := o.openHistory(); err != nil {
		return err
	}
	return o.land(o.run(ctx))
}

func (o *observer) assemble() error {
	state, height, err := o.openDisk()
	if err != nil {
		return err
	}
	if err := o.openUpstreams(); err != nil {
		return err
	}
	o.peers = o.upstreams.Mesh()
	o.opened = append(o.opened, o.peers.Close)
	o.commits = engine.CommitsUnder(o.seats.Charters)
	o.previews = watch.New[*follow.Preview](nil)
	o.voter = voter.New(height, state)
	o.readIndex = follow.NewIndexAsker(o.upstreams, o.voter.Head, o.commits)
	forwarder := follow.NewForwarder(o.upstreams)
	if o.forwarder != nil {
		forwarder.Inherit(o.forwarder)
	}
	o.forwarder = forwarder

	saved, err := o.openSavedBook()
	if err != nil {
		return err
	}
	o.orders = admission.NewSummary()
	lanes := follow.LanesConfig{
		Genesis: o.Genesis, Charters: o.seats.Charters, Upstreams: o.upstreams, Cuts: saved.Cuts, Orders: o.orders,
		Took: o.forwarder.Took, Skipped: o.forwarder.Skipped, Unheeded: o.forwarder.Unheeded,
	}
	if o.followPort != nil { // or else nobody can ask for them
		lanes.RetainBytes = o.Settings.Gossip.RetainMiB << 20
		lanes.RetainFor = o.Settings.Gossip.RetainFor.Duration
	}
	o.lanes = follow.NewLanes(lanes)
	o.opened = append(o.opened, o.lanes.Close)
	disk, err := o.recallBook(saved, height, state)
	if err != nil {
		return err
	}
	o.census = census.New(census.Config{
		Seats: o.sitting, Control: o.peers, Blocks: o.archive, Pace: o.Genesis.Rules.Pace(),
		Judge: func(unit.Validator) (lied, passedOver bool) { return false, false }, // it sees none of their messages
	})
	book := replica.Config{Lanes: o.lanes, Publish: o.publishBook, Disk: disk, Logger: o.Logger}
	o.replica = replica.New(book, height, state)
	o.follower = follow.NewFollower(follow.FollowerConfig{
		Genesis: o.Genesis, Upstreams: o.upstreams, Commits: o.commits, Seats: o.seats, Head: o.voter.Head, Replica: o.replica,
		Lanes: o.lanes, Apply: o.apply, JumpAfter: o.Settings.JumpAfter(o.Genesis), Previews: o.previews, Logger: o.Logger,
		Newest: o.newestCommit,
	})

	nobody := unit.Validator(o.upstreams.Count()) // a number that no upstream has
	recovering := peering.Node{
		Genesis: o.Genesis, Seats: o.seats, Self: nobody, Control: o.peers, Orders: o.peers,
		Head: o.voter.Head, Replica: o.replica, Dir: o.Dir, Logger: o.Logger,
	}
	o.recovery = booksync.New(booksync.Config{
		Node: recovering, Snapshots: o.snapshots, Past: o.archive, Txs: o.Txs, KeepBlocks: o.Settings.KeepBlocks, Upstreams: o.upstreams.Count(),
	})
	o.backfill = backfill.New(recovering, o.archive, o.Txs, o.upstreams.Count())
	o.offerLenders()
	o.backfill.IsVacant = func(place unit.Validator) bool { return o.upstreams.IsVacant(int(place)) }
	o.outcomes = outcomes.New(outcomes.Config{
		Self: nobody, Validators: o.upstreams.Count(), Control: o.peers, Annex: o.peers, Archive: o.archive, Pace: o.Genesis.Rules.Pace(),
		BookLag: o.replica.Lag, PeerBook: func(unit.Validator) unit.Height { return o.archive.Height() },
		Logger: o.Logger,
	})
	return nil
}

func (o *observer) openUpstreams() error {
	addresses, seeds, err := o.Settings.Follow.Addresses()
	if err != nil {
		return err
	}
	if o.upstreams, err = follow.NewUpstreams(o.Genesis, o.Key, addresses, o.Logger); err != nil {
		return err
	}
	o.upstreams.Seats = func() genesis.Validators { return o.seats.Charters().Newest().Validators }
	o.upstreams.Sitting = o.sitting
	if len(seeds) == 0 {
		return nil
	}
	tree := follow.Tree{Seeds: seeds, IsFollowed: func() bool { return o.downstreams() > 0 }}
	if o.followPort != nil && o.Settings.Follow.Strangers > 0 {
		tree.Port = uint16(o.followPort.Addr().(*net.TCPAddr).Port)
	}
	return o.upstreams.Join(tree)
}

// recallBook is node.recallBook for an observer.
func (o *observer) recallBook(saved *savedbook.Store, height unit.Height, state *ledger.State) (*replica.Disk, error) {
	label, steps, err := o.stepsSinceSaved(saved, height, state)
	if label != nil {
		from := label.Cut
		for _, s := range steps {
			o.lanes.Committed(s.Header.Height, from, s.Cut, s.Usage)
			from = s.Cut
		}
	}
	return &replica.Disk{Store: saved, Since: steps, SaveCut: o.lanes.SaveCut, SyncOutcomes: o.archive.SyncBooks}, err
}

func (o *observer) run(stopping context.Context) error {
	o.Logger.Info("observer started", "key", signature.KeyOf(o.Key), "version", o.Version,
		"height", o.voter.Head.Load().Height, "api", o.apiPort.Addr())
	o.running.Store(&served{admin: tapped(o.Taps.Admin, api.AdminHandler(o))})
	defer o.running.Store(nil)

	// A stop ends the follower first, so that the book can still get the batches of its last block.
	group, ctx := errgroup.WithContext(context.WithoutCancel(stopping))
	group.Go(func() error {
		return o.upstreams.Watch(ctx, func(s *follow.Status) { o.census.HearRelayed(s.Bulletins, time.Now()) })
	})
	group.Go(func() error {
		following, stop := context.WithCancel(ctx)
		defer stop()
		defer context.AfterFunc(stopping, stop)()
		snapshot, err := o.follower.Run(following)
		if stopping.Err() != nil {
			o.awaitFollowed(o.voter.Head.Load().Height)
		}
		o.jump = &snapshot
		return cmp.Or(err, errJump)
	})
	group.Go(func() error { return o.follower.SeekSeats(ctx) })
	held := follow.Holdings{ChainID: o.Genesis.ChainID, Blocks: o.archive, Seats: o.seats}
	group.Go(func() error { return o.upstreams.ShowCommits(ctx, held) })
	group.Go(func() error { return o.lanes.Run(ctx) })
	group.Go(func() error { return o.replica.Follow(ctx) })
	group.Go(func() error { return o.forwarder.Run(ctx) })
	group.Go(func() error { return o.readIndex.Run(ctx) })
	group.Go(func() error { return o.recovery.Run(ctx, o.CatchingUp) })
	group.Go(func() error { return o.outcomes.Run(ctx, o.CatchingUp) })
	group.Go(func() error { return o.fillPast(ctx, o.commits.Verify) })
	group.Go(func() error { return o.upstreams.Lend(ctx, o.lend) })
	group.Go(func() error { return o.watchStore(ctx, func() bool { return false }) })
	group.Go(func() error { return o.surveyStore(ctx) })
	group.Go(func() error { return o.freeOrphans(ctx) })
	group.Go(func() error { return o.offload(ctx, nil) })
	group.Go(func() error { return o.census.Observe(ctx) })
	group.Go(func() error { return o.history.Run(ctx) })
	group.Go(func() error { return o.saver.Run(ctx) })

	public := api.Handler(o, o.archive, o.Logger, o.Taps.API...)
	hyperliquid := hlapi.New(hlapi.Config{
		Node: o, Port: public, Archive: o.archive, History: o.history, Logger: o.Logger,
	})
	group.Go(func() error { return hyperliquid.Run(ctx) })
	o.servePublic(ctx, group, o.withScreen(public))
	o.serveObservers(ctx, group, tapped[follow.Source](o.Taps.Follow, observerSource{o, public}), o.previews)
	return group.Wait()
}

// newestCommit returns nil at the genesis, and just after a jump.
func (o *observer) newestCommit() []byte {
	if newest, err := o.archive.Block(o.archive.Height()); err == nil {
		return newest.Commit
	}
	return nil
}

// apply is the follower's Apply.
func (o *observer) apply(d engine.Decided, result *ledger.Result) (err error) {
	height, proposer := unit.Height(d.Height), unit.Validator(d.Proposer)
	if result == nil {
		if result, err = o.voter.Check(height, d.Txs); err != nil {
			return fmt.Errorf("over a third of the validators voted for an invalid block %d: %w", height, err)
		}
	}
	if err := o.noteSeats(d, result); err != nil {
		return err
	}
	parent := o.voter.Head.Load().State
	o.voter.Advance(result) // first, so that whoever sees a fill can read its balance
	state := o.voter.Head.Load().State
	o.archive.PublishBlock(archive.Block{
		Height: height, Proposer: proposer, Time: unit.TimeOf(d.Time), Commit: d.Commit, Txs: d.Txs,
		Result: result,
	})
	o.note(d, result)
	o.lanes.Committed(height, parent.Cut(), state.Cut(), result.Witnessed())
	o.replica.Committed(height, proposer, result, state)
	return o.finishBlock()
}

func (o *observer) CatchingUp() bool { return o.follower.Behind() }

func (o *observer) Confirm(ctx context.Context) (unit.Height, error) { return o.readIndex.Confirm(ctx) }

func (o *observer) KeepsUp() bool { return o.upstreams.LevelWith(o.voter.Head.Load().Height) }

// Admits and Publish refuse nothing: it is for an upstream to say whether its lane has room.
func (o *observer) Admits(*envelope.Envelope) error { return nil }

func (o *observer) Publish(e *envelope.Envelope) error {
	o.orders.Hear(e)
	return nil
}

func (o *observer) OrdersWouldPay(e *envelope.Envelope) bool { return o.orders.OrdersWouldPay(e) }
func (o *observer) ChargeOrders(e *envelope.Envelope)        { o.orders.ChargeOrders(e) }

func (o *observer) Forward(envelopes []*envelope.Envelope) (await func() []error) {
	return o.forwarder.Forward(envelopes)
}

func (o *observer) Entry(f unit.Fingerprint) (admission.Standing, <-chan struct{}) {
	return o.forwarder.Entry(f)
}

var _ gate.Assurer = (*observer)(nil)

func (o *observer) Standing(f unit.Fingerprint) (admission.Standing, <-chan struct{}) {
	return o.forwarder.Standing(f)
}

// LaneIsLate is for each upstream to say, in its verdicts.
func (o *observer) LaneIsLate() bool { return false }

func (o *observer) Txs(height unit.Height) ([][]byte, error) { return o.archivedTxs(height) }

// lend answers an upstream's question about the past.
func (o *observer) lend(request []byte) []byte {
	return backfill.AnswerGetPage(o.archive, o.Txs, o.backfill.Status().LookedTo, request)
}

// observerNumber stands for an observer where a status has a validator's number.
const observerNumber = unit.Validator(math.MaxUint16)

func (o *observer) Status() api.Status {
	head, book := o.voter.Head.Load(), o.replica.Position.Load()
	return api.Status{
		Validator:     observerNumber,
		Observer:      true,
		Height:        head.Height,
		Time:          head.State.Time(),
		LedgerRoot:    head.State.Root(),
		HasBook:       book.HasBook,
		BookHeight:    book.Height,
		Book:          book.Book,
		Peers:         o.describe().Up(),
		ReceivedBytes: o.upstreams.ReceivedBytes(),
	}
}

func (o *observer) describe() *health.Observer {
	described := &health.Observer{Delay: o.follower.Delay(), WorstDelay: o.follower.WorstDelay(), Tier: int(o.upstreams.Tier())}
	described.TakesNoOrders = o.upstreams.TakeNoOrders()
	for _, u := range o.upstreams.States() {
		described.Upstreams = append(described.Upstreams, health.Upstream(u))
	}
	return described
}

// readiness is node.readiness for an observer.
func (o *observer) readiness() health.Report {
	r := health.Report{Name: "observer", ChainID: o.Genesis.ChainID, Version: o.Version, Pace: o.Genesis.Rules.Pace(), Observer: new(health.Observer)}
	r.NodeKey = signature.KeyOf(o.Key)
	if o.running.Load() == nil {
		return r
	}
	status := o.Status()
	r.Started = true
	r.Observer = o.describe()
	r.Ledger = health.Ledger{
		Height: status.Height, Proven: status.Height, Current: !o.CatchingUp(),
		Age: time.Since(o.started) - time.Duration(o.lastApplied.Load()),
	}
	r.Ledger.Timelines = o.archive.Timelines(o.Genesis.ChainID)
	r.Book = health.Book{Held: status.HasBook, Height: status.BookHeight, Orders: status.Book.Orders}
	r.Book.Fetched.Done, r.Book.Fetched.Total = o.recovery.Fetched()
	r.Backfill = o.describeBackfill()
	r.Network.Validators = o.sitting().Sitting()
	r.Traffic.ReceivedBytes = status.ReceivedBytes
	r.Traffic.RetainedBytes = o.lanes.RetainedBytes()
	return r
}

// observerSource is an observer as its own observers see it.
type observerSource struct {
	*observer
	port *api.Port
}

func (s observerSource) Batches(height unit.Height) ([]lane.Checked, error) {
	return s.lanes.Batches(height)
}

// AnswerBook passes on what this observer cannot answer itself.
func (s observerSource) AnswerBook(ctx context.Context, kind mesh.Kind, request []byte) []byte {
	if answer := s.recovery.Answer(kind, request); answer != nil {
		return answer
	}
	return s.upstreams.Relay(ctx, kind, request)
}

func (s observerSource) Admit(ctx context.Context, envelopes []gate.Arrival) []error {
	return s.port.AdmitForwarded(ctx, envelopes)
}

func (s observerSource) Standings(ctx context.Context, envelopes []unit.Fingerprint, wait time.Duration) []admission.Standing {
	return s.port.Standings(ctx, envelopes, wait)
}

func (s observerSource) Entries(ctx context.Context, envelopes []unit.Fingerprint, wait time.Duration) []admission.Standing {
	return s.port.Entries(ctx, envelopes, wait)
}

func (s observerSource) Status() follow.Status {
	status := s.statusForObservers(!s.CatchingUp() || s.KeepsUp())
	status.Tier = s.upstreams.Tier()
	status.TakesNoOrders = s.upstreams.TakeNoOrders()
	return status
}
