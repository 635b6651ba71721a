package seats

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/consensus/engine"
	"github.com/halyard-exchange/halyard/internal/devnet/ports"
	"github.com/halyard-exchange/halyard/internal/node"
	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/internal/testkit"
	_ "github.com/halyard-exchange/halyard/internal/testkit/localmarks"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/halyardv1/halyardv1connect"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// The test binary is a node if homeVariable is set. faultVariable has a signal that it sends itself, and the height of
// the block after which it does. Or it says that the node applies blocks too slowly to catch up, until it has jumped.
const (
	homeVariable  = "SEATS_TEST_HOME"
	faultVariable = "SEATS_TEST_FAULT"
	sluggish      = "sluggish"
)

const (
	patience            = 2 * time.Minute
	price    unit.Ticks = 100_000
)

func TestMain(m *testing.M) {
	if home := os.Getenv(homeVariable); home != "" {
		fmt.Fprintln(os.Stderr, "the node has ended:", runNode(home))
		os.Exit(1)
	}
	m.Run()
}

func runNode(dir string) error {
	home, err := config.Load(dir)
	if err != nil {
		return err
	}
	cfg := node.Config{
		Genesis: home.Genesis, Key: home.Key, ConsensusKey: home.ConsensusKey, Settings: home.Settings(), Dir: home.DataDir(),
		Record: home.Record(), ReloadPeers: home.Reload, Logger: slog.New(slog.NewTextHandler(os.Stderr, nil)),
	}
	if _, err := os.Stat(filepath.Join(dir, prunesEarlyFile)); err == nil {
		prune(&cfg.Settings)
	}
	var lives int
	var stopReporting context.CancelFunc = func() {}
	cfg.Taps.App = func(app engine.App, parts node.Parts) engine.App {
		stopReporting()
		ctx, cancel := context.WithCancel(context.Background())
		stopReporting = cancel
		go func() {
			for watch.Sleep(ctx, 250*time.Millisecond) == nil {
				parts.Gossip.Report([]unit.Ticks{price})
			}
		}()
		lives++
		f := &faulty{App: app, isSluggish: lives == 1 && os.Getenv(faultVariable) == sluggish}
		_, _ = fmt.Sscan(os.Getenv(faultVariable), &f.signal, &f.height) // With none, the height is 0.
		return f
	}
	return node.Run(context.Background(), cfg)
}

type faulty struct {
	engine.App
	signal     int
	height     uint64
	isSluggish bool
}

func (f *faulty) Commit() error {
	if f.isSluggish {
		time.Sleep(time.Second)
	}
	err := f.App.Commit()
	if height, _ := f.Last(); height == f.height {
		_ = syscall.Kill(os.Getpid(), syscall.Signal(f.signal))
		time.Sleep(100 * time.Millisecond) // Another thread may be the one to get it.
	}
	return err
}

// A network is validators that were founded and joined as operators do it.
type network struct {
	t        *testing.T
	dir      string
	pool     ports.Pool
	genesis  *genesis.Genesis
	charters charter.History
	members  []*member // by seat
	trading  atomic.Pointer[[]*member]
}

// A member is a validator or an observer.
type member struct {
	*network
	name, home string
	card       config.Card
	settings   config.Config
	api        halyardv1connect.ExchangeClient
	process    *os.Process
	exited     chan struct{}
}

func newNetwork(t *testing.T, founders int, notice unit.Height, prepare ...func(*member)) *network {
	t.Parallel()
	n := &network{t: t, dir: t.TempDir(), genesis: testkit.Genesis(0, 1, "ana", "bo", "cy")}
	t.Cleanup(n.pool.Release)
	rules := &n.genesis.Rules
	rules.BlockInterval, rules.DecreeNotice, rules.HaltGap = unit.Second/10, notice, genesis.DefaultRules().HaltGap
	var cards []config.Card
	for range founders {
		cards = append(cards, n.enrol().card)
	}
	_, err := config.Assemble(n.founding(), n.genesis, cards)
	require.NoError(t, err)
	n.charters = charter.Founding(n.genesis)
	for _, m := range n.members {
		_, err := config.Join(m.home, n.founding(), n.genesis.Hash().String())
		require.NoError(t, err)
		for _, step := range prepare {
			step(m)
		}
		m.start()
	}
	ready(n.members...)
	return n
}

func (n *network) founding() string { return filepath.Join(n.dir, "founding") }

func (n *network) port() string {
	address, err := n.pool.Take()
	require.NoError(n.t, err)
	return address.String()
}

func (n *network) newMember(name string) *member {
	m := &member{network: n, name: name, home: filepath.Join(n.dir, name), settings: config.Default()}
	m.settings.Listen = config.Listen{API: n.port(), Admin: n.port(), Consensus: n.port(), Control: n.port(), Orders: n.port(), Follow: n.port()}
	m.settings.Follow.Strangers, m.settings.StateSyncAfter = 2, 64
	m.api = halyardv1connect.NewExchangeClient(&http.Client{Timeout: 5 * time.Second}, m.url())
	n.t.Cleanup(func() {
		if n.t.Failed() || testing.Verbose() {
			n.t.Logf("the log of %s:\n%s", name, m.log())
		}
	})
	return m
}

// enrol makes the home of the next seat.
func (n *network) enrol() *member {
	m := n.newMember(fmt.Sprint("v", len(n.members)))
	at := m.settings.Listen
	claims := config.Claims{ChainID: testkit.ChainID, Name: m.name, API: m.url()}
	claims.Peer = config.Peer{Consensus: at.Consensus, Control: at.Control, Orders: at.Orders}
	var err error
	m.card, err = config.Enrol(m.home, claims, m.settings)
	require.NoError(n.t, err)
	n.members = append(n.members, m)
	return m
}

// newcomer knows the genesis, the founders' addresses, and that of one sitting validator.
func (n *network) newcomer() *member {
	known := n.sitting()[0]
	m := n.enrol()
	_, err := config.JoinAsNewcomer(m.home, n.founding(), n.genesis.Hash().String())
	require.NoError(n.t, err)
	m.configure(func(c *config.Config) { c.Addresses = map[string]config.Peer{known.name: known.card.Peer} })
	return m
}

// observer knows only the genesis and one upstream.
func (n *network) observer(name string, upstream *member) *member {
	m := n.newObserver(name, upstream)
	m.start()
	return m
}

func (n *network) newObserver(name string, upstream *member) *member {
	m := n.newMember(name)
	m.settings.Follow.Upstreams = []string{"any@" + upstream.settings.Listen.Follow} // It may be an observer, or newer than the genesis.
	require.NoError(n.t, os.CopyFS(m.home, os.DirFS(n.founding())))
	require.NoError(n.t, config.WriteKey(filepath.Join(m.home, config.NodeKeyFile), config.NewKey()))
	require.NoError(n.t, config.WriteConfig(m.home, m.settings))
	return m
}

func (n *network) sitting() (members []*member) {
	for v, seat := range n.charters.Newest().Validators {
		if seat.Power > 0 {
			members = append(members, n.members[v])
		}
	}
	slices.Reverse(members) // The newest will sit longest.
	return members
}

func (m *member) url() string  { return "http://" + m.settings.Listen.API }
func (m *member) data() string { return filepath.Join(m.home, "data") }

func (m *member) log() string {
	text, _ := os.ReadFile(m.home + ".log") // It may never have started.
	return string(text)
}

func (m *member) configure(edit func(*config.Config)) {
	c, err := config.ReadConfig(m.home)
	require.NoError(m.t, err)
	edit(&c)
	require.NoError(m.t, config.WriteConfig(m.home, c))
}

func (m *member) start() { m.startWith("") }

// startToFail has the node send itself a signal once it has applied the block at a height.
func (m *member) startToFail(signal syscall.Signal, height unit.Height) {
	m.startWith(fmt.Sprintf("%d %d", signal, height))
}

func (m *member) startWith(fault string) {
	log, err := os.OpenFile(m.home+".log", os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	require.NoError(m.t, err)
	defer log.Close()
	cmd, exited := exec.Command(os.Args[0]), make(chan struct{})
	cmd.Env = append(os.Environ(), homeVariable+"="+m.home, faultVariable+"="+fault, "GOMAXPROCS=4")
	cmd.Stderr = log
	require.NoError(m.t, cmd.Start())
	go func() { _ = cmd.Wait(); close(exited) }()
	m.t.Cleanup(func() { _ = cmd.Process.Kill(); <-exited })
	m.process, m.exited = cmd.Process, exited
}

func (m *member) kill() {
	require.NoError(m.t, m.process.Kill(), "%s had ended by itself", m.name)
	<-m.exited
}

func (n *network) await(what string, done func() bool) {
	n.t.Helper()
	for deadline := time.Now().Add(patience); !done(); time.Sleep(20 * time.Millisecond) {
		require.True(n.t, time.Now().Before(deadline), "gave up waiting for %s", what)
	}
}

// ask returns nil, whose getters give zeros, if the node does not answer.
func ask[Q, A any](call func(context.Context, *connect.Request[Q]) (*connect.Response[A], error), question *Q) *A {
	answer, err := call(context.Background(), connect.NewRequest(question))
	if err != nil {
		return nil
	}
	return answer.Msg
}

func (m *member) status() *pb.GetStatusResponse { return ask(m.api.GetStatus, &pb.GetStatusRequest{}) }

func (m *member) account(trader string) *pb.GetAccountResponse {
	return ask(m.api.GetAccount, &pb.GetAccountRequest{Account: testkit.Address(trader).String()})
}

// reach waits until the node's book has followed the block at a height.
func (m *member) reach(height unit.Height) {
	m.t.Helper()
	m.await(fmt.Sprint(m.name, " to reach ", height), func() bool {
		s := m.status()
		return s.GetHasBook() && s.BookHeight >= uint64(height)
	})
}

func ready(members ...*member) {
	for _, m := range members {
		m.t.Helper()
		m.await(m.name+" to vote and witness", func() bool {
			s := m.status()
			return s.GetWitnessing() && time.Since(unit.Time(s.GetTime()).Clock()) < 2*time.Second
		})
	}
}

// client knows only the genesis.
func (m *member) client(trader string) *client.Client {
	c, err := client.New(client.Config{Genesis: m.genesis, Endpoints: []string{m.url()}, Key: testkit.Key(trader)})
	require.NoError(m.t, err)
	m.t.Cleanup(c.Close)
	return c
}

// do waits for an action's outcome, with its proof.
func (m *member) do(trader string, action envelope.Action) {
	m.t.Helper()
	ctx, cancel := context.WithTimeout(m.t.Context(), patience)
	defer cancel()
	c := m.client(trader)
	defer c.Close()
	_, err := c.Do(ctx, action)
	require.NoError(m.t, err)
}

// change has the sitting operators decree a change of seats, and returns its first height. Either member may be nil.
func (n *network) change(leaver, newcomer *member) unit.Height {
	n.t.Helper()
	var a charter.Amendment
	if leaver != nil {
		a.Seats.Retire = []string{leaver.name}
	}
	if newcomer != nil {
		a.Seats.Add = []charter.Seat{newcomer.card.Seat(1)}
	}
	d := &charter.Decree{Genesis: n.genesis.Hash(), Amends: n.charters.Last(), Expires: unit.TimeOf(time.Now().Add(time.Hour)), Changes: a.Changes()}
	for _, m := range n.sitting()[:n.charters.Newest().Validators.Quorum()] {
		key, err := config.ReadKey(config.OperatorKeyBeside(m.home))
		require.NoError(n.t, err)
		d.Sign(testkit.ChainID, unit.Validator(slices.Index(n.members, m)), key)
	}
	via := n.sitting()[0]
	via.do("courier", testkit.Enact(d))
	charters, _, err := via.client("courier").Charters(n.t.Context())
	require.NoError(n.t, err)
	require.Equal(n.t, d.Hash(), charters[charters.Last()].Decree)
	n.charters = charters
	return charters[charters.Last()].Height
}

// lots is the size of each trade.
const lots = 10

// trade sends a crossing pair of orders every 10 ms, through each of the members in turn; see tradeThrough.
// It returns how many pairs were taken whole.
func (n *network) trade() (stop func() (pairs int)) {
	n.tradeThrough(n.members...)
	ctx, cancel := context.WithCancel(n.t.Context())
	var sending sync.WaitGroup
	var taken atomic.Int64
	sending.Go(func() {
		for turn := 0; watch.Sleep(ctx, 10*time.Millisecond) == nil; turn++ {
			nonce, request, members := unit.ID(unit.TimeOf(time.Now())), new(pb.SubmitRequest), *n.trading.Load()
			for trader, side := range map[string]unit.Side{"ana": unit.Sell, "bo": unit.Buy} {
				order := testkit.Place(envelope.Order{Side: side, Price: price, Size: lots, Expiry: 100_000})
				request.Envelopes = append(request.Envelopes, testkit.Sign(testkit.Key(trader), nonce, order).Raw)
			}
			sending.Go(func() {
				receipts := ask(members[turn%len(members)].api.Submit, request).GetReceipts()
				if len(receipts) == 2 && receipts[0].Received && receipts[1].Received {
					taken.Add(1)
				}
			})
		}
	})
	n.t.Cleanup(sending.Wait)
	return func() int { cancel(); sending.Wait(); return int(taken.Load()) }
}

func (n *network) tradeThrough(members ...*member) { n.trading.Store(&members) }

// restingOrder never fills, so it shows whether a book has survived.
func restingOrder() envelope.Action {
	return testkit.Place(envelope.Order{Side: unit.Buy, Price: price - 500, Size: lots, Expiry: 100_000})
}

// blocks reads the chain up to a height from one node, which may still be fetching the oldest.
func (m *member) blocks(to unit.Height) (all []*pb.GetBlockResponse) {
	m.t.Helper()
	for height := range uint64(to) {
		var b *pb.GetBlockResponse
		m.await(fmt.Sprint("block ", height+1, " at ", m.name), func() bool {
			b = ask(m.api.GetBlock, &pb.GetBlockRequest{Height: height + 1, WithTxs: true})
			return b != nil
		})
		all = append(all, b)
	}
	return all
}

// checkAgreement requires the nodes to have one chain, every handover and cy's resting order, and to blame nobody.
func (n *network) checkAgreement(members ...*member) (chain []*pb.GetBlockResponse) {
	n.t.Helper()
	top := max(unit.Height(members[0].status().GetHeight()), n.charters[n.charters.Last()].Height) + 10
	for _, m := range members {
		m.reach(top)
		own := m.blocks(top)
		if chain == nil {
			chain = own
		}
		for i, b := range own {
			require.Equal(n.t, chain[i].Txs, b.Txs, "block %d at %s", i+1, m.name)
			require.Equal(n.t, chain[i].Block.Proposer, b.Block.Proposer, "block %d at %s", i+1, m.name)
			require.Positive(n.t, n.charters.SeatsAt(unit.Height(i + 1))[b.Block.Proposer].Power, "the proposer of block %d", i+1)
			require.False(n.t, b.Block.BookReset)
		}
		n.await("the resting order at "+m.name, func() bool {
			return len(ask(m.api.GetOpenOrders, &pb.GetOpenOrdersRequest{Account: testkit.Address("cy").String()}).GetOrders()) == 1
		})
		n.await("the handovers at "+m.name, func() bool {
			return len(ask(m.api.ListHandovers, &pb.ListHandoversRequest{}).GetHandovers()) == len(n.charters.Seatings())
		})
	}
	for _, m := range append(members, n.members...) {
		require.NotRegexp(n.t, "lying|forged|the data is damaged|the node has ended|DATA RACE|panic", m.log(), m.name)
	}
	return chain
}
