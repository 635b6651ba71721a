package witness

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/internal/mesh/meshtest"
	"github.com/halyard-exchange/halyard/internal/orders/gossip"
	"github.com/halyard-exchange/halyard/internal/orders/replica"
	"github.com/halyard-exchange/halyard/internal/orders/voter"
	"github.com/halyard-exchange/halyard/internal/store/cutlog/cutlogtest"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// network is four validators on real sockets, with the test in place of consensus.
type network struct {
	*testing.T
	genesis        *genesis.Genesis
	orders         *meshtest.Network
	validators     []*validator
	proposer, next atomic.Int64
}

type validator struct {
	*Service
	voter   *voter.Voter
	gossip  *gossip.Gossip
	outlook *watch.Value[Outlook] // what the test tells it about the turns
}

func (n *network) MayPropose(v int, _ uint64) bool { return int64(v) == n.proposer.Load() }
func (n *network) Opens(v int, _ uint64) bool      { return int64(v) == n.next.Load() }
func (n *network) OpensNext(v int, h uint64) bool {
	return int64(v) == n.next.Load() && h == uint64(n.height())+2
}
func (n *network) Round() (uint64, int32) { return uint64(n.height()) + 1, 0 }
func (n *network) height() unit.Height    { return n.validators[0].Head.Load().Height }

func newNetwork(t *testing.T, changes ...func(*genesis.Rules)) *network {
	return newNetworkOf(t, genesis.Newest, changes...)
}

func newNetworkOf(t *testing.T, protocol genesis.Protocol, changes ...func(*genesis.Rules)) *network {
	const size = 4
	n := &network{T: t, genesis: testkit.Genesis(size, 1, "ana", "ben"), orders: meshtest.New(t, size)}
	n.genesis.Upgrade.Founding = protocol
	n.genesis.Rules.BlockInterval = 10 * unit.Millisecond
	n.genesis.Rules.ReportLife = 3600 * unit.Second // one report lasts the test
	for _, change := range changes {
		change(&n.genesis.Rules)
	}
	control := meshtest.New(t, size)
	for i := range size {
		n.genesis.Validators[i].Key = signature.KeyOf(control.Keys[i])
	}
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	var meshes []*mesh.Mesh
	for i := range size {
		self, key, state, quiet := unit.Validator(i), control.Keys[i], ledger.New(n.genesis), slog.New(slog.DiscardHandler)
		c, o := control.Listen(i), n.orders.Listen(i)
		g := gossip.New(gossip.Config{
			IsFirstRun: true,
			Genesis:    n.genesis, Self: self, Key: key, Orders: o, Control: c, Cuts: cutlogtest.Empty(),
		})
		g.Committed(0, state, nil, 0)
		r := replica.New(replica.Config{Lanes: g, Publish: func(unit.Height, *match.Result) {}, Logger: quiet}, 0, state)
		v := voter.New(0, state)
		outlook := watch.New(Outlook{})
		s := New(Config{Genesis: n.genesis, Self: self, Control: c, Lanes: g, Head: v.Head, Replica: r, SaveOutcomes: func(*match.Result) error { return nil }, Rehearse: v.Rehearse, Previewer: v, Outlook: func(unit.Height) Outlook { return outlook.Load() }, Logger: quiet})
		n.validators, meshes = append(n.validators, &validator{s, v, g, outlook}), append(meshes, c, o)
	}
	for _, v := range n.validators {
		running.Go(func() { v.gossip.Run(t.Context()) })
		running.Go(func() { _ = v.Serve(t.Context(), n) })
		running.Go(func() {
			if err := v.Replica.Follow(t.Context()); t.Context().Err() == nil {
				t.Errorf("validator %d: %v", v.Self, err)
			}
		})
	}
	for _, m := range meshes {
		m.Start()
	}
	for i, m := range meshes {
		for peer := range size {
			meshtest.Eventually(t, "the meshes connect", func() bool { return peer == i/2 || m.Connected(peer) })
		}
	}
	n.reportPrices()
	return n
}

// reportPrices gives every validator a quorum's reports, since no market trades before it
// has an index. The last lane stays empty, for tests that make up its contents.
func (n *network) reportPrices() {
	reporters := n.validators[:len(n.validators)-1]
	for _, v := range reporters {
		v.gossip.Report([]unit.Ticks{n.genesis.Markets[0].StartPrice()})
	}
	for _, v := range n.validators {
		meshtest.Eventually(n, "the reports arrive", func() bool {
			head := v.Head.Load()
			span, _ := v.gossip.Read(n.Context(), head.State.Cut(), v.cutAfter(head), v.Self)
			return len(span.Reports) == len(reporters)
		})
	}
}

// send publishes one action through a validator, and waits until the listed ones hold it.
func (n *network) send(via int, trader string, action envelope.Action, holders ...int) unit.ID {
	e := testkit.Sign(testkit.Key(trader), unit.ID(unit.TimeOf(time.Now())), action)
	if err := n.validators[via].gossip.Publish(e); err != nil {
		n.Fatal(err)
	}
	for _, i := range holders {
		v := n.validators[i]
		meshtest.Eventually(n, "the envelope arrives", func() bool {
			head := v.Head.Load()
			span, _ := v.gossip.Read(n.Context(), head.State.Cut(), v.cutAfter(head), v.Self)
			for _, held := range span.Envelopes {
				if held.Nonce == e.Nonce {
					return true
				}
			}
			return false
		})
	}
	return e.Nonce
}

func order(side unit.Side) envelope.Action {
	return testkit.Place(envelope.Order{Side: side, Price: 100_000, Size: 5, Expiry: 1000})
}

// commit has a validator propose, and everyone check and commit its block.
func (n *network) commit(proposer int) *ledger.Result { return n.decide(proposer, n.propose(proposer)) }

func (n *network) propose(proposer int) [][]byte {
	n.proposer.Store(int64(proposer))
	ctx, cancel := context.WithTimeout(n.Context(), time.Minute)
	defer cancel()
	txs, err := n.validators[proposer].Propose(ctx)
	if err != nil {
		n.Fatalf("validator %d has no block: %v", proposer, err)
	}
	return txs
}

func (n *network) decide(proposer int, txs [][]byte) (result *ledger.Result) {
	height := n.height() + 1
	for _, v := range n.validators {
		var err error
		if result, err = v.voter.Check(height, txs); err != nil {
			n.Fatalf("validator %d rejects the block: %v", v.Self, err)
		}
		v.voter.Advance(result)
		state := v.Head.Load().State
		v.gossip.Committed(height, state, result.Witnessed(), 0)
		v.Replica.Committed(height, unit.Validator(proposer), result, state)
	}
	return result
}

func (n *network) awaitBooks(validators ...int) {
	for _, i := range validators {
		meshtest.Eventually(n, "the book catches up", func() bool { return n.validators[i].Replica.Position.Load().At(n.height()) })
	}
}

// prepare has a validator run its early round on top of a proposal, to the end.
func (n *network) prepare(next int, txs [][]byte) [][]byte {
	n.next.Store(int64(next))
	v := n.validators[next]
	result, err := v.voter.Check(n.height()+1, txs)
	if err != nil {
		n.Fatal(err)
	}
	expected := voter.Head{Height: result.Header.Height, State: result.State}
	var ready [][]byte
	meshtest.Eventually(n, "an early round succeeds", func() bool {
		v.proposing.Lock() // Its desk may still be preparing, on the block that it witnessed.
		v.abandon()
		v.proposing.Unlock()
		v.Prepare(expected)

		v.proposing.Lock()
		defer v.proposing.Unlock()
		if v.early == nil || v.early.slot != slotAfter(expected) {
			return false
		}
		<-v.early.done
		v.early.cutTime += 3600 * unit.Second // however slow the machine
		ready = v.early.txs
		return ready != nil
	})
	return ready
}

func (n *network) first() slot { return slot{1, ledger.New(n.genesis).Root()} }

var errNoAnswer = errors.New("no answer came")

// ask gives validator 1 a request in validator 0's name, and returns why it was not witnessed, or nil.
func (n *network) ask(q Request, wait time.Duration) error {
	answered := make(chan error, 1)
	n.validators[1].desks[0].ask(&q, func(_ *match.Result, err error) { answered <- err })
	select {
	case err := <-answered:
		return err
	case <-time.After(wait):
		return errNoAnswer
	}
}

func isRefusal(err error) bool { return err != nil && err != errNoAnswer && err != errAbstain }

// hasWitnessed reports whether a validator has witnessed a block, or does so in that time.
func (v *validator) hasWitnessed(txs [][]byte, wait time.Duration) bool {
	ctx, cancel := context.WithTimeout(context.Background(), wait)
	defer cancel()
	b, err := block.Decode(txs)
	return err == nil && v.AwaitWitnessed(ctx, b.Header.Hash())
}
