package node

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/devnet/ports"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/internal/orders/gate"
	"github.com/halyard-exchange/halyard/internal/orders/voter"
	"github.com/halyard-exchange/halyard/internal/serve/follow"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/halyardv1/halyardv1connect"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const observedTraders = 16

// An observedNetwork is four validators. Observers may follow the first, and the second lends its parts to liars.
type observedNetwork struct {
	genesis *genesis.Genesis
	honest  string // the first one's follow port
	api     halyardv1connect.ExchangeClient
	lender  validatorSource

	mu   sync.Mutex
	pool ports.Pool
}

func newObservedNetwork(t *testing.T) *observedNetwork {
	configs := localNetwork(t, 4)
	n := &observedNetwork{genesis: configs[0].Genesis}
	t.Cleanup(n.pool.Release)
	for i := range observedTraders {
		account := genesis.Account{Address: testkit.Address(fmt.Sprint(i)), Collateral: 1000 * unit.USD}
		n.genesis.Accounts = append(n.genesis.Accounts, account)
	}
	n.honest = n.port(t)
	configs[0].Settings.Listen.Follow = n.honest
	configs[0].Settings.Follow.Strangers = 32
	configs[0].Taps.Follow = func(s follow.Source) follow.Source { return distant{s} }
	lent := make(chan validatorSource, 1)
	configs[1].Settings.Listen.Follow = n.port(t)
	configs[1].Taps.Follow = func(s follow.Source) follow.Source {
		lent <- s.(validatorSource)
		return s
	}
	for v, cfg := range configs {
		cfg.Settings.StateSyncAfter = 256
		if api, _ := launch(t, cfg); v == 0 {
			n.api = api
		}
	}
	n.lender = <-lent
	n.awaitHeight(t, n.api, 10)
	return n
}

// A distant upstream is only a spare, so an observer leaves a liar for it because of the lie and nothing else.
type distant struct{ follow.Source }

func (d distant) Status() follow.Status {
	time.Sleep(200 * time.Millisecond)
	return d.Source.Status()
}

func (n *observedNetwork) port(t *testing.T) string {
	n.mu.Lock()
	defer n.mu.Unlock()
	address, err := n.pool.Take()
	if err != nil {
		t.Fatal(err)
	}
	return address.String()
}

// awaitHeight waits until a node is current, and its book is at that height.
func (n *observedNetwork) awaitHeight(t *testing.T, api halyardv1connect.ExchangeClient, height uint64) {
	what := fmt.Sprint("a book at height ", height)
	await(t, what, api.GetStatus, &pb.GetStatusRequest{}, func(s *pb.GetStatusResponse) bool {
		return !s.CatchingUp && s.HasBook && s.BookHeight >= height
	})
}

// trade has every trader cancel all its orders, through one node.
func (n *observedNetwork) trade(ctx context.Context, api halyardv1connect.ExchangeClient) (nonce unit.ID, err error) {
	request := new(pb.SubmitRequest)
	nonce = unit.ID(unit.TimeOf(time.Now()))
	for i := range observedTraders {
		e := testkit.Sign(testkit.Key(fmt.Sprint(i)), nonce, envelope.Action{Kind: envelope.CancelAll})
		request.Envelopes = append(request.Envelopes, e.Raw)
	}
	response, err := api.Submit(ctx, connect.NewRequest(request))
	if err == nil && slices.ContainsFunc(response.Msg.Receipts, func(r *pb.Receipt) bool { return !r.Received }) {
		err = fmt.Errorf("not all were received: %v", response.Msg.Receipts)
	}
	return nonce, err
}

// A liar is an upstream that admits one observer. What a lie leaves alone is true.
type liar struct {
	follow.Source
	txs     func([][]byte) ([][]byte, error)
	batches func([]lane.Checked) []lane.Checked
	book    func(kind mesh.Kind, answer []byte) []byte
	drops   bool

	head     *watch.Value[voter.Head]
	previews *watch.Value[*follow.Preview]
}

func (l *liar) Txs(height unit.Height) ([][]byte, error) {
	txs, err := l.Source.Txs(height)
	if err != nil || l.txs == nil {
		return txs, err
	}
	return l.txs(slices.Clone(txs))
}

func (l *liar) Batches(height unit.Height) ([]lane.Checked, error) {
	batches, err := l.Source.Batches(height)
	if err != nil || l.batches == nil {
		return batches, err
	}
	return l.batches(batches), nil
}

func (l *liar) AnswerBook(ctx context.Context, kind mesh.Kind, request []byte) []byte {
	answer := l.Source.AnswerBook(ctx, kind, request)
	if len(answer) < 2 || l.book == nil {
		return answer
	}
	return l.book(kind, answer)
}

func (l *liar) Admit(ctx context.Context, envelopes []gate.Arrival) []error {
	if l.drops {
		return make([]error, len(envelopes))
	}
	return l.Source.Admit(ctx, envelopes)
}

// A logBook keeps what an observer logs.
type logBook struct {
	mu   sync.Mutex
	text strings.Builder
}

func (b *logBook) Write(p []byte) (int, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.text.Write(p)
}

func (b *logBook) has(text string) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return strings.Contains(b.text.String(), text)
}

func (b *logBook) await(t *testing.T, text string) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !b.has(text); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) || t.Failed() {
			t.Fatalf("the observer never logged %q", text)
		}
	}
}

func (n *observedNetwork) observerConfig(t *testing.T, upstreams ...string) (Config, *logBook) {
	log := new(logBook)
	settings := config.DefaultObserver(upstreams)
	settings.Listen = config.Listen{API: n.port(t), Admin: n.port(t)}
	return Config{
		Genesis: n.genesis, Key: config.NewKey(), Settings: settings, Dir: t.TempDir(),
		Logger: slog.New(slog.NewTextHandler(io.MultiWriter(log, t.Output()), nil)),
	}, log
}

// observe starts an observer that takes its blocks from a liar at first, and also knows an honest validator.
func (n *observedNetwork) observe(t *testing.T, l *liar, jumpAfter uint64) (halyardv1connect.ExchangeClient, *logBook) {
	port, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	cfg, log := n.observerConfig(t, "any@"+port.Addr().String(), n.honest)
	cfg.Settings.StateSyncAfter = jumpAfter
	l.Source = n.lender
	server := follow.NewServer(follow.ServerConfig{
		Genesis: n.genesis, Key: config.NewKey(), Source: l, Archive: n.lender.archive, Logger: cfg.Logger,
		Head: cmp.Or(l.head, n.lender.voter.Head), Previews: cmp.Or(l.previews, watch.New[*follow.Preview](nil)),
		Admission:  func() follow.Admission { return follow.Admission{Keys: []unit.Key{signature.KeyOf(cfg.Key)}} },
		BookHeight: func() unit.Height { return n.lender.replica.Position.Load().Height },
		SoughtTo:   n.lender.archive.Height,
	})
	var serving sync.WaitGroup
	t.Cleanup(serving.Wait)
	serving.Go(func() { _ = server.Serve(t.Context(), port) })
	api, _ := launch(t, cfg)
	return api, log
}

// goesOn requires an observer to follow ten more blocks. A book that matched one of them wrongly would have stopped it.
func (n *observedNetwork) goesOn(t *testing.T, observer halyardv1connect.ExchangeClient) {
	height := await(t, "the chain's height", n.api.GetStatus, &pb.GetStatusRequest{}, nil).Height
	n.awaitHeight(t, observer, height+10)
}

func spoiled(b []byte, at int) []byte {
	b = bytes.Clone(b)
	b[at] ^= 1
	return b
}

func TestAnObserverLeavesAnUpstreamThatLies(t *testing.T) {
	n := newObservedNetwork(t)
	n.keepTrading(t)
	const never = 1 << 20
	run := func(name string, test func(*testing.T)) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t)
		})
	}

	for name, c := range map[string]struct {
		liar      *liar
		jumpAfter uint64
		logs      string
	}{
		"a false block": {&liar{txs: func(txs [][]byte) ([][]byte, error) {
			txs[1] = spoiled(txs[1], len(txs[1])-1)
			return txs, nil
		}}, never, "its commit is for other transactions"},
		"a false claim that blocks are gone": {&liar{txs: func([][]byte) ([][]byte, error) {
			return nil, errors.New("gone")
		}}, never, "leaving an upstream"},
		"late blocks": {&liar{txs: func(txs [][]byte) ([][]byte, error) {
			time.Sleep(300 * time.Millisecond)
			return txs, nil
		}}, never, "its blocks come late"},
		"silence": {&liar{head: watch.New(n.lender.voter.Head.Load())}, never, "it sends no block"},
		"a batch left out": {&liar{batches: func(all []lane.Checked) []lane.Checked {
			return all[1:]
		}}, never, "are missing"},
		"late batches": {&liar{batches: func(all []lane.Checked) []lane.Checked {
			time.Sleep(time.Second)
			return all
		}}, never, "its batches come late"},
		"a changed batch": {&liar{batches: func(all []lane.Checked) []lane.Checked {
			all[0].Batch = &lane.Batch{Raw: spoiled(all[0].Raw, len(all[0].Raw)-70)}
			return all
		}}, never, "is not one that the cut names"},
		"a false ledger": {&liar{
			head: watch.New(voter.Head{Height: n.lender.voter.Head.Load().Height, State: ledger.New(n.genesis)}),
		}, 2, "it sent something false: a false ledger"},
		"a false checkpoint": {&liar{book: func(kind mesh.Kind, answer []byte) []byte {
			return spoiled(answer, 5) // in an offer that is the root, and in a chunk the book
		}}, 2, "recovered the book"},
	} {
		run(name, func(t *testing.T) {
			observer, log := n.observe(t, c.liar, c.jumpAfter)
			log.await(t, c.logs)
			n.goesOn(t, observer)
			if c.jumpAfter == never && log.has("fetched the ledger") {
				t.Error("the liar made it give up its book")
			}
		})
	}

	run("previews of blocks that never commit", func(t *testing.T) {
		previews := watch.New[*follow.Preview](nil)
		go func() {
			for t.Context().Err() == nil {
				head, changed := n.lender.voter.Head.Watch()
				previews.Store(follow.NewPreview(head.Height+1, head.Earliest()+unit.Second, head.State.Cut(), nil))
				select {
				case <-changed:
				case <-t.Context().Done():
				}
			}
		}()
		observer, _ := n.observe(t, &liar{previews: previews}, never)
		n.goesOn(t, observer)
	})

	run("orders dropped", func(t *testing.T) { n.dropOrders(t, n.tradeUntilAssured) })

	run("an observer that is not admitted", func(t *testing.T) {
		cfg, log := n.observerConfig(t, n.lender.Settings.Listen.Follow)
		observer, _ := launch(t, cfg)
		log.await(t, "does not admit")
		status := await(t, "its status", observer.GetStatus, &pb.GetStatusRequest{}, nil)
		if _, err := n.trade(t.Context(), observer); err == nil || !status.CatchingUp || status.Height > 0 {
			t.Errorf("it has the status %v, and answers orders with %v", status, err)
		}
	})
}

// dropOrders has an observer's first upstream drop the cancels that trade sends.
func (n *observedNetwork) dropOrders(t *testing.T, trade func(context.Context, halyardv1connect.ExchangeClient) (unit.ID, error)) {
	const never = 1 << 20
	observer, log := n.observe(t, &liar{drops: true}, never)
	n.goesOn(t, observer)
	from := await(t, "the chain's height", n.api.GetStatus, &pb.GetStatusRequest{}, nil).Height
	first, err := trade(t.Context(), observer)
	if err != nil {
		t.Fatal(err)
	}
	// The trader sends nothing again, but each of its cancels must reach a block.
	question := &pb.OutcomesRequest{From: &pb.Cursor{Height: from}}
	await(t, "their outcomes", n.api.ListOutcomes, question, func(list *pb.ListOutcomesResponse) bool {
		count := 0
		for _, page := range list.Pages {
			for _, outcome := range page.Outcomes {
				if unit.ID(outcome.Id) == first {
					count++
				}
			}
		}
		return count == observedTraders
	})
	deadline := time.Now().Add(time.Minute)
	for ; !log.has("an upstream loses the orders"); time.Sleep(50 * time.Millisecond) {
		if _, err := trade(t.Context(), observer); err != nil || time.Now().After(deadline) {
			t.Fatalf("the liar was not found out: %v", err)
		}
	}
}

// tradeUntilAssured trades again if the answer is in doubt, as it rightly is when a busy machine makes blocks late.
func (n *observedNetwork) tradeUntilAssured(ctx context.Context, api halyardv1connect.ExchangeClient) (unit.ID, error) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	for {
		nonce, err := n.trade(ctx, api)
		if err == nil || !strings.Contains(err.Error(), "unknown_outcome") || watch.Sleep(ctx, 250*time.Millisecond) != nil {
			return nonce, err
		}
	}
}

// keepTrading gives the blocks something to carry, until the test ends.
func (n *observedNetwork) keepTrading(t *testing.T) {
	var trading sync.WaitGroup
	t.Cleanup(trading.Wait)
	trading.Go(func() {
		for watch.Sleep(t.Context(), 100*time.Millisecond) == nil {
			_, _ = n.trade(t.Context(), n.api) // their fate does not matter
		}
	})
}
