package node

import (
	"context"
	"crypto/sha256"
	"errors"
	"net/http"
	"time"

	"github.com/halyard-exchange/halyard/internal/consensus/conduct"
	"github.com/halyard-exchange/halyard/internal/consensus/engine"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/internal/orders/admission"
	"github.com/halyard-exchange/halyard/internal/orders/gate"
	"github.com/halyard-exchange/halyard/internal/orders/gossip"
	"github.com/halyard-exchange/halyard/internal/orders/mirror"
	"github.com/halyard-exchange/halyard/internal/serve/api"
	"github.com/halyard-exchange/halyard/internal/serve/census"
	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/internal/store/history"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/handover"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// shared is what a validator and an observer show the API alike. Its methods may use neither gossip nor the engine.
type shared struct{ *node }

// served is the validator as the API sees it.
type served struct {
	shared
	consensus *engine.Succession
	admin     http.Handler
}

func (s served) engine() *engine.Engine { return s.consensus.Engine() }

func (s shared) Ledger() (*ledger.State, unit.Height) {
	head := s.voter.Head.Load()
	return head.State.AsOf(head.Height), head.Height
}

func (s served) CatchingUp() bool { return s.engine().Syncing() }

func (s served) KeepsUp() bool { return s.engine().InTouch() }

func (s served) Confirm(ctx context.Context) (unit.Height, error) { return s.readIndex.Confirm(ctx) }

var _ api.UnhurriedConfirmer = served{}

func (s served) ConfirmUnhurried(ctx context.Context) (unit.Height, error) {
	return s.readIndex.ConfirmUnhurried(ctx)
}

// precommitted is that of readindex.Config.
func (n *node) precommitted() (unit.Height, bool) {
	running := n.running.Load()
	if running == nil {
		return 0, false
	}
	height, known := running.consensus.Precommitted()
	return unit.Height(height), known
}

func (s shared) BookLag() time.Duration { return s.replica.Lag() }

func (s served) Admits(e *envelope.Envelope) error {
	lane := s.Lane()
	lane.Lock()
	defer lane.Unlock()
	return lane.Admits(e)
}

var _ api.Leaver = served{}

func (s served) IsLeaving() bool { return s.retiresWithin(leavingBlocks) }

var _ api.Straggler = served{}

func (s served) IsSlow() bool { return s.census.IsSlow(time.Now()) || s.gossip.LaneTrails() }

func (s served) TrailsFor() time.Duration { return s.census.TrailsFor(time.Now()) }

var _ gate.Timekeeper = served{}

func (s served) ClockIsWrong() bool { return s.census.ClockIsWrong() }

var _ gate.Rememberer = served{}

func (s served) GoodSignatures() *signature.Memory { return s.voter.Known }

var _ gate.Expecter = served{}

func (s served) Expect(e *envelope.Envelope) { s.gossip.Expect(e) }

var _ gate.LaneOwner = served{}

func (s served) Lane() gate.HeldLane { return servedLane{s.gossip.Lane(), s.node} }

// servedLane takes nothing once the lane is about to close.
type servedLane struct {
	gossip.HeldLane
	node *node
}

func (l servedLane) Admits(e *envelope.Envelope) error {
	if err := l.node.checkLaneStaysOpen(); err != nil {
		return err
	}
	return l.HeldLane.Admits(e)
}

func (l servedLane) Keep(e *envelope.Envelope, isBacklog bool) (bool, error) {
	if err := l.node.checkLaneStaysOpen(); err != nil {
		return false, err
	}
	return l.HeldLane.Keep(e, isBacklog)
}

func (l servedLane) Publish(e *envelope.Envelope) error {
	if err := l.node.checkLaneStaysOpen(); err != nil {
		return err
	}
	return l.HeldLane.Publish(e)
}

var _ gate.Assurer = served{}

func (s served) Standing(f unit.Fingerprint) (admission.Standing, <-chan struct{}) {
	return s.gossip.Standing(f)
}

func (s served) LaneIsLate() bool { return s.gossip.LaneIsLate() }

func (s served) Publish(e *envelope.Envelope) error {
	lane := s.Lane()
	lane.Lock()
	defer lane.Unlock()
	return lane.Publish(e)
}

func (s shared) Evidence() *conduct.Evidence { return s.evidence }

func (s shared) Handovers() *handover.History { return s.seats.Handovers() }

func (s shared) History() *history.Index { return s.history }

func (s served) Txs(height unit.Height) ([][]byte, error) {
	d, err := s.engine().Block(uint64(height))
	if errors.Is(err, engine.ErrNoBlock) {
		return s.archivedTxs(height)
	}
	return d.Txs, err
}

// txs is Txs for a peer, which may ask before the engine has started.
func (n *node) txs(height unit.Height) ([][]byte, error) {
	if running := n.running.Load(); running != nil {
		return running.Txs(height)
	}
	return n.archivedTxs(height)
}

func (n *node) archivedTxs(height unit.Height) ([][]byte, error) {
	record, err := n.archive.Block(height)
	if err != nil {
		return nil, err
	}
	txs, err := n.archive.Txs(record)
	if errors.Is(err, archive.ErrNoTxs) {
		return nil, refusal.Errorf(refusal.NotKept, "this node has the fills of block %d, but not the block itself; ask another", height)
	}
	return txs, err
}

func (s shared) Depth(m unit.Market, levels int) (bids, asks []block.Level, height unit.Height, err error) {
	if bids, asks, height, err = s.replica.Depth(m, levels); err == nil {
		err = s.checkBook(height)
	}
	return bids, asks, height, err
}

func (s shared) Mirrors() *mirror.Set { return s.replica.Mirrors }

func (s shared) HasForgotten(account unit.Address, id unit.ID) bool {
	return s.replica.HasForgotten(account, id)
}

func (s shared) OwesOutcome(account unit.Address) bool { return s.replica.OwesOutcome(account) }

func (s shared) OpenOrders(account unit.Address) ([]match.OpenOrder, unit.Height, error) {
	orders, height, err := s.replica.OpenOrders(account)
	if err == nil {
		err = s.checkBook(height)
	}
	return orders, height, err
}

// checkBook refuses to show a book that the census would call lagging.
func (s shared) checkBook(height unit.Height) error {
	if head := s.voter.Head.Load().Height; census.Trails(height, head, s.Genesis.Rules.Pace()) {
		return refusal.Errorf(refusal.CatchingUp, "this validator's book is %d blocks behind; ask another", head-height)
	}
	return nil
}

func (s shared) AuditBook(ctx context.Context, height unit.Height) (unit.Hash, error) {
	hash := sha256.New()
	err := s.replica.WriteCheckpoint(ctx, height, hash)
	return unit.Hash(hash.Sum(nil)), err
}

func (s served) Status() api.Status {
	head, book := s.voter.Head.Load(), s.replica.Position.Load()
	status := api.Status{
		Validator:     s.self,
		Height:        head.Height,
		Time:          head.State.Time(),
		LedgerRoot:    head.State.Root(),
		HasBook:       book.HasBook,
		BookHeight:    book.Height,
		Book:          book.Book,
		Voting:        s.engine().Voting(),
		ReceivedBytes: s.engine().BytesReceived(),
		SentBytes:     s.engine().BytesSent(),
	}
	for _, connections := range []mesh.Stats{s.control.Stats(), s.annex.Stats(), s.orders.Stats()} {
		status.ReceivedBytes += connections.BytesReceived
		status.SentBytes += connections.BytesSent
	}
	heard := s.gossip.Stats()
	status.Gossip = &halyardv1.GossipTotals{
		Batches: heard.Received, Bytes: s.orders.Stats().BytesReceived, DistinctBatches: heard.Kept, DistinctBytes: heard.KeptBytes,
	}
	status.Witnessing = census.Witnessing(status.Voting, book.HasBook, book.Height, head.Height, s.Genesis.Rules.Pace())
	for v, seat := range s.sitting() {
		if seat.Power > 0 && s.control.Connected(v) {
			status.Peers++
		}
	}
	return status
}

func (s shared) Network() census.View { return s.census.View(time.Now()) }

func (s served) bulletin() census.Bulletin {
	status := s.Status()
	wholeFrom, _ := s.archive.WholeFrom(false) // The archive reports its own damage.
	return census.Bulletin{
		Height: status.Height, BookHeight: status.BookHeight, Book: status.Book,
		HasBook: status.HasBook, Voting: status.Voting, Witnessing: status.Witnessing,
		Version: s.Version, API: s.Settings.API.PublicURL, NewestProtocol: genesis.Newest,
		IsFetchingPast: s.describeBackfill().Unfinished || s.describeVolumes().LacksFiles(), WholeFrom: wholeFrom,
	}
}
