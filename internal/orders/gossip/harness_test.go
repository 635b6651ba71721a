package gossip

import (
	"context"
	"crypto/ed25519"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/core/budget"
	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/core/lane/lanetest"
	"github.com/halyard-exchange/halyard/internal/mesh/meshtest"
	"github.com/halyard-exchange/halyard/internal/store/cutlog/cutlogtest"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A network is validators on real sockets. The test plays consensus.
type network struct {
	tb              testing.TB
	genesis         *genesis.Genesis
	orders, control *meshtest.Network
	configure       func(*Config)
	nodes           []*node
	cuts            []block.Cut // committed, by height
	spans           [][]unit.ID // as each block's proposer read them
	nonce           unit.ID
	ledger          fakeLedger
}

// fakeLedger is a committed state in which only the cut moves.
type fakeLedger struct {
	cut    block.Cut
	budget budget.Budget
}

func ampleLedger(validators int) fakeLedger {
	return fakeLedger{cut: make(block.Cut, validators), budget: lanetest.Budget(validators, lane.MaxBlockWork)}
}

func (l fakeLedger) at(cut block.Cut) fakeLedger { return fakeLedger{cut: cut, budget: l.budget} }
func (l fakeLedger) Cut() block.Cut              { return l.cut }
func (l fakeLedger) Budget() budget.Budget       { return l.budget }
func (l fakeLedger) CancelOnly() bool            { return false }

func (fakeLedger) LatestReports() []*block.Report { return nil }

func (fakeLedger) Charters() charter.History { return charter.Founding(new(genesis.Genesis)) }

// Time is that of a ledger with no cut yet. The tests commit only when they choose to, and
// admission would take a long wait since a real time for a halt.
func (l fakeLedger) Time() unit.Time { return 0 }

// A datedLedger is a committed state whose last cut has a time.
type datedLedger struct {
	fakeLedger
	time unit.Time
}

func (l datedLedger) Time() unit.Time { return l.time }

type node struct {
	*Gossip
	book unit.Height
	stop func()
}

func newNetwork(tb testing.TB, n int, configure func(*Config)) *network {
	net := &network{
		tb: tb, orders: meshtest.New(tb, n), control: meshtest.New(tb, n), configure: configure,
		nodes: make([]*node, n), cuts: []block.Cut{make(block.Cut, n)}, spans: make([][]unit.ID, 1),
	}
	net.ledger = ampleLedger(n)
	net.genesis = genesisOf(net.orders.Keys)
	for i := range n {
		net.start(i)
		net.nodes[i].Followed(0, net.cuts[0])
	}
	for i, node := range net.nodes {
		for peer := range n {
			meshtest.Eventually(tb, "all are connected", func() bool {
				return peer == i || (node.cfg.Orders.Connected(peer) && node.cfg.Control.Connected(peer))
			})
		}
	}
	return net
}

// start runs validator i with the ledger's newest cut and nothing else.
func (net *network) start(i int) {
	cfg := Config{
		Genesis: net.genesis, Self: unit.Validator(i), Key: net.orders.Keys[i],
		Orders: net.orders.Listen(i), Control: net.control.Listen(i), SealInterval: 10 * time.Millisecond,
		Cuts: cutlogtest.Empty(), IsFirstRun: true,
	}
	if net.configure != nil {
		net.configure(&cfg)
	}
	g := New(cfg)
	g.Committed(net.height(), net.ledger.at(net.cut()), nil, 0)
	cfg.Orders.Start()
	cfg.Control.Start()
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { g.Run(ctx) })
	net.nodes[i] = &node{Gossip: g, stop: func() {
		cancel()
		running.Wait()
		_, _ = cfg.Orders.Close(), cfg.Control.Close()
	}}
	net.tb.Cleanup(net.nodes[i].stop)
}

func (net *network) height() unit.Height { return unit.Height(len(net.cuts) - 1) }
func (net *network) cut() block.Cut      { return net.cuts[net.height()] }

// publish sends one new order through each of the validators, and returns the nonces.
func (net *network) publish(validators ...int) (nonces []unit.ID) {
	net.tb.Helper()
	for _, i := range validators {
		net.nonce = max(net.nonce+1, unit.ID(unit.TimeOf(time.Now()))) // As a trader's would, it says when it was signed.
		if err := net.nodes[i].Publish(lanetest.Orders(net.nonce, 1)); err != nil {
			net.tb.Fatal(err)
		}
		nonces = append(nonces, net.nonce)
	}
	return nonces
}

func (net *network) read(i int, from, to block.Cut, source int) []unit.ID {
	net.tb.Helper()
	return lanetest.Nonces(net.span(i, from, to, source))
}

func (net *network) span(i int, from, to block.Cut, source int) Span {
	net.tb.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	span, err := net.nodes[i].Read(ctx, from, to, unit.Validator(source))
	if err != nil {
		net.tb.Fatalf("validator %d cannot read: %v", i, err)
	}
	return span
}

// choose waits until the proposer's cut carries exactly these envelopes.
func (net *network) choose(proposer int, want ...unit.ID) (cut block.Cut) {
	net.tb.Helper()
	meshtest.Eventually(net.tb, "the proposer holds what was sent", func() bool {
		cut = net.nodes[proposer].Choose(net.cut(), nil, lane.MaxBlockWork)
		return slices.Equal(slices.Sorted(slices.Values(net.read(proposer, net.cut(), cut, proposer))), want)
	})
	return cut
}

func (net *network) commit(proposer int, cut block.Cut) {
	span := net.span(proposer, net.cut(), cut, proposer)
	usage := make([]block.Usage, len(cut))
	for origin, sound := range span.Sound {
		usage[origin].Sound = sound
	}
	net.spans = append(net.spans, lanetest.Nonces(span))
	net.cuts = append(net.cuts, cut)
	for _, node := range net.nodes {
		node.Committed(net.height(), net.ledger.at(cut), usage, 0)
	}
}

// block commits one new order from each of the validators.
func (net *network) block(proposer int, validators ...int) {
	net.tb.Helper()
	net.commit(proposer, net.choose(proposer, net.publish(validators...)...))
}

// follow brings the validators' books up to date, and checks that they read what each proposer did.
func (net *network) follow(validators ...int) {
	net.tb.Helper()
	for _, i := range validators {
		for node := net.nodes[i]; node.book < net.height(); {
			node.book++
			if got := net.read(i, net.cuts[node.book-1], net.cuts[node.book], i); !slices.Equal(got, net.spans[node.book]) {
				net.tb.Fatalf("validator %d read %v in block %d, and its proposer %v", i, got, node.book, net.spans[node.book])
			}
			node.Followed(node.book, net.cuts[node.book])
		}
	}
}

// liar signs for validator i behind its own gossip's back.
func (net *network) liar(i int) *lanetest.Origin {
	return &lanetest.Origin{Self: unit.Validator(i), Key: net.orders.Keys[i], Tip: block.Tip{Incarnation: 1}}
}

// hand gives a batch to some validators as if its origin had pushed it.
func (net *network) hand(b *lane.Batch, validators ...int) {
	for _, i := range validators {
		net.nodes[i].onBatch(b.Origin, lane.Direct, b.Raw)
	}
}

// genesisOf founds a network with the newest protocol.
func genesisOf(keys []ed25519.PrivateKey) *genesis.Genesis {
	g := lanetest.Genesis(keys)
	g.Upgrade.Founding = genesis.Newest
	return g
}
