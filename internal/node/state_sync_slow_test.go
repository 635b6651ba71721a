package node

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	cmted25519 "github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/consensus/engine"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/internal/node/datadir"
	"github.com/halyard-exchange/halyard/internal/orders/voter"
	"github.com/halyard-exchange/halyard/internal/serve/follow"
	"github.com/halyard-exchange/halyard/internal/store/manifest"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/halyardv1/halyardv1connect"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A drippingPort writes just fast enough for an observer not to give a ledger up.
type drippingPort struct{ net.Listener }

type drippingConn struct{ net.Conn }

func (p drippingPort) Accept() (net.Conn, error) {
	conn, err := p.Listener.Accept()
	return drippingConn{conn}, err
}

func (c drippingConn) Write(b []byte) (int, error) {
	const bytesPerSecond = 1280 << 10
	time.Sleep(time.Duration(len(b)) * time.Second / bytesPerSecond)
	return c.Conn.Write(b)
}

// An observer that starts behind has two upstreams. The first drips a long false ledger, and the second is honest.
// internal/serve/follow/doc.go says that one liar among several can delay blocks by just under 600 ms.
func TestOneUpstreamThatDripsAFalseLedgerDoesNotHoldUpAnObserver(t *testing.T) {
	n := newObservedNetwork(t)
	for _, accounts := range []int{1, 1_000_000} { // the first is the control; the limit of 512 MiB allows over ten times the second
		t.Run(fmt.Sprint(accounts, " false accounts"), func(t *testing.T) {
			forged := *n.genesis
			forged.Accounts = make([]genesis.Account, accounts)
			for i := range forged.Accounts {
				binary.BigEndian.PutUint64(forged.Accounts[i].Address[:], uint64(i+1))
				forged.Accounts[i].Collateral = 1000 * unit.USD
			}
			state := ledger.New(&forged)

			port, err := net.Listen("tcp", "127.0.0.1:0")
			if err != nil {
				t.Fatal(err)
			}
			cfg, _ := n.observerConfig(t, "any@"+port.Addr().String(), n.honest)
			cfg.Settings.StateSyncAfter = 2
			server := follow.NewServer(follow.ServerConfig{
				Genesis: n.genesis, Key: config.NewKey(), Source: n.lender, Archive: n.lender.archive, Logger: cfg.Logger,
				Head:       watch.New(voter.Head{Height: n.lender.voter.Head.Load().Height, State: state}),
				Previews:   watch.New[*follow.Preview](nil),
				Admission:  func() follow.Admission { return follow.Admission{Keys: []unit.Key{signature.KeyOf(cfg.Key)}} },
				BookHeight: func() unit.Height { return n.lender.replica.Position.Load().Height },
			})
			var serving sync.WaitGroup
			t.Cleanup(serving.Wait)
			serving.Go(func() { _ = server.Serve(t.Context(), drippingPort{port}) })
			observer, _ := launch(t, cfg)

			began := time.Now()
			for status := new(pb.GetStatusResponse); status.Height < 10 || status.CatchingUp; time.Sleep(100 * time.Millisecond) {
				if s, err := observer.GetStatus(t.Context(), connect.NewRequest(&pb.GetStatusRequest{})); err == nil {
					status = s.Msg
				}
				if time.Since(began) > 20*time.Second {
					t.Fatalf("after 20 s the observer is at height %d, though its honest upstream is at %d", status.Height, n.lender.voter.Head.Load().Height)
				}
			}
		})
	}
}

// A validator jumps if it looks for the block, as it does every 20 ms, while that block is being stored. So the liar waits for
// one of hoardedParts times 64 KiB or more, which a sweep of hoardedQuotes makes. With a slow disk any block would do.
const hoardedParts, hoardedQuotes = 4, 100 * envelope.MaxActions

func hoardersPeerID(cfg *Config) p2p.ID {
	return p2p.PubKeyToID(cmted25519.PrivKey(cfg.Key).PubKey())
}

// A stallingLink is a way to a port that can be held up. It loses nothing.
type stallingLink struct{ held atomic.Bool }

func (l *stallingLink) to(t *testing.T, target string) (address string) {
	port, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = port.Close() })
	pass := func(to, from net.Conn) {
		defer to.Close()
		_, _ = io.Copy(stallingWriter{to, l, t.Context()}, from)
	}
	go func() {
		for near, err := port.Accept(); err == nil; near, err = port.Accept() {
			if far, err := net.Dial("tcp", target); err != nil {
				_ = near.Close()
			} else {
				go pass(near, far)
				go pass(far, near)
			}
		}
	}()
	return port.Addr().String()
}

type stallingWriter struct {
	to   io.Writer
	link *stallingLink
	ctx  context.Context
}

func (w stallingWriter) Write(p []byte) (int, error) {
	for w.link.held.Load() && w.ctx.Err() == nil {
		time.Sleep(5 * time.Millisecond)
	}
	return w.to.Write(p)
}

// A commitHoarder is a validator that, while it is armed, decides one block with a precommit which it does not
// give its victims. It shows them the commit when they ask, as any validator does, and chooses when they get the block.
type commitHoarder struct {
	p2p.Reactor
	victims map[p2p.ID]bool
	armed   atomic.Bool
	hoarded atomic.Int64 // the height
	release atomic.Bool
}

func (h *commitHoarder) InitPeer(peer p2p.Peer) p2p.Peer {
	if peer = h.Reactor.InitPeer(peer); h.victims[peer.ID()] {
		return hoardersPeer{peer, h}
	}
	return peer
}

func (h *commitHoarder) Receive(e p2p.Envelope) {
	if _, asksForHelp := e.Message.(*cmtcons.NewRoundStep); !asksForHelp || !h.victims[e.Src.ID()] {
		h.Reactor.Receive(e)
	}
}

type hoardersPeer struct {
	p2p.Peer
	h *commitHoarder
}

func (p hoardersPeer) TrySend(e p2p.Envelope) bool {
	if m, ok := e.Message.(*cmtcons.Vote); ok && p.h.armed.Load() {
		if parts := m.Vote.BlockID.PartSetHeader.Total; m.Vote.Type == cmtproto.PrecommitType && parts >= hoardedParts {
			p.h.hoarded.CompareAndSwap(0, m.Vote.Height)
		}
		if p.h.hoarded.Load() != 0 {
			return true
		}
	}
	return p.Peer.TrySend(e)
}

func (p hoardersPeer) Send(e p2p.Envelope) bool {
	const blockChannel = 0x28
	for e.ChannelID == blockChannel && p.h.hoarded.Load() != 0 && !p.h.release.Load() && p.IsRunning() {
		time.Sleep(time.Millisecond)
	}
	return p.Peer.Send(e)
}

// Of four validators one lies, and the consensus links of another are held up for eight seconds. Nobody crashes. The two
// others are never more than one block behind, and have the whole book. They must not throw it away.
func TestValidatorsOneBlockBehindKeepTheirBooks(t *testing.T) {
	t.Run("control: the liar gives the block after 3 s", func(t *testing.T) { hoardCommits(t, 3*time.Second, 1) })
	t.Run("the liar gives the block after 7 s", func(t *testing.T) { hoardCommits(t, 7*time.Second, 4) })
}

func hoardCommits(t *testing.T, hoardFor time.Duration, attempts int) {
	const liar, slow, maxMisfires = 2, 3, 4
	victims := []int{0, 1}
	configs, link := localNetwork(t, 4), new(stallingLink)
	for _, name := range []string{"maker", "taker"} {
		g := configs[0].Genesis
		g.Accounts = append(g.Accounts, genesis.Account{Address: testkit.Address(name), Collateral: 100_000_000 * unit.USD})
	}
	liarsTap := &commitHoarder{victims: map[p2p.ID]bool{}}
	apis, lives := make([]halyardv1connect.ExchangeClient, 4), make([]atomic.Int32, 4)
	var stopLiar func()
	for v := range configs {
		cfg := &configs[v]
		cfg.Settings.StateSyncAfter = 256 // the default
		cfg.Taps.App = func(app engine.App, parts Parts) engine.App {
			lives[v].Add(1)
			go reportPrice(t.Context(), parts, 100_000)
			return app
		}
		switch v {
		case liar:
			cfg.Logger = slog.New(slog.DiscardHandler)
			first := *cfg
			first.Taps.Consensus = func(r p2p.Reactor) p2p.Reactor { liarsTap.Reactor = r; return liarsTap }
			apis[v], stopLiar = launch(t, first)
			continue
		case slow:
			cfg.Logger = slog.New(slog.DiscardHandler)
		default:
			liarsTap.victims[hoardersPeerID(cfg)] = true
			cfg.Settings.Peers = append(cfg.Settings.Peers[:0:0], cfg.Settings.Peers...)
			cfg.Settings.Peers[slow].Consensus = link.to(t, cfg.Settings.Peers[slow].Consensus)
		}
		apis[v], _ = launch(t, *cfg)
	}
	status := func(v int, good func(*pb.GetStatusResponse) bool) *pb.GetStatusResponse {
		return await(t, "the status", apis[v].GetStatus, &pb.GetStatusRequest{}, good)
	}
	settle := func() {
		from := status(slow, nil).Height
		for v := range apis {
			status(v, func(s *pb.GetStatusResponse) bool {
				return s.Height > from+8 && s.Witnessing && time.Since(unit.Time(s.Time).Clock()) < time.Second
			})
		}
	}
	open := func() int {
		question := &pb.GetOpenOrdersRequest{Account: testkit.Address("ana").String()}
		return len(await(t, "the open orders", apis[slow].GetOpenOrders, question, nil).Orders)
	}
	submit := func(trader string, envelopes int, actions ...envelope.Action) {
		for range envelopes {
			e := testkit.Sign(testkit.Key(trader), unit.ID(unit.TimeOf(time.Now())), actions...)
			await(t, "a receipt", apis[0].Submit, &pb.SubmitRequest{Envelopes: [][]byte{e.Raw}},
				func(a *pb.SubmitResponse) bool { return isReceived(a.Receipts[0]) })
			time.Sleep(time.Millisecond)
		}
	}
	settle()
	quote := testkit.Place(envelope.Order{Side: unit.Sell, Price: 101_000, Size: 100, Expiry: 100_000})
	submit("ana", 1, quote)
	if settle(); open() != 1 {
		t.Fatal("the test could not be set up: the order does not rest")
	}

	var lost, misfires int
	for attempt := 1; attempt <= attempts; attempt++ {
		before := lives[0].Load() + lives[1].Load()
		jumps := func() int { return int(lives[0].Load() + lives[1].Load() - before) }
		small := testkit.Place(envelope.Order{Side: unit.Sell, Price: 100_000, Size: 2, Expiry: 100_000})
		submit("maker", hoardedQuotes/envelope.MaxActions, slices.Repeat([]envelope.Action{small}, envelope.MaxActions)...)
		settle()
		link.held.Store(true)
		liarsTap.hoarded.Store(0)
		liarsTap.release.Store(false)
		liarsTap.armed.Store(true)
		sweep := testkit.Place(envelope.Order{Side: unit.Buy, TimeInForce: envelope.IOC, Price: 100_000, Size: 2 * hoardedQuotes / 8, Expiry: 100_000})
		submit("taker", 1, slices.Repeat([]envelope.Action{sweep}, 8)...)
		decided := comebackWithin(15*time.Second, func() bool {
			h := liarsTap.hoarded.Load()
			return h != 0 && int64(status(slow, nil).Height) == h
		})
		if !decided { // A late proposal spoilt the round, so the liar has no commit to hoard. It tries again, and is not charged the attempt.
			misfires++
			if misfires > maxMisfires {
				t.Fatal("the test could not be set up: the liar's precommit decided no block")
			}
			liarsTap.armed.Store(false)
			liarsTap.release.Store(true)
			link.held.Store(false)
			settle()
			lost += jumps()
			attempt--
			continue
		}
		time.Sleep(hoardFor)
		liarsTap.release.Store(true)
		var waiting sync.WaitGroup
		for _, v := range victims {
			waiting.Go(func() {
				status(v, func(s *pb.GetStatusResponse) bool { return int64(s.Height) >= liarsTap.hoarded.Load() })
			})
		}
		waiting.Wait()
		time.Sleep(300 * time.Millisecond)
		jumped := jumps()
		lost += jumped
		b := await(t, "the block", apis[slow].GetBlock, &pb.GetBlockRequest{Height: uint64(liarsTap.hoarded.Load())}, nil)
		t.Logf("attempt %d: %d of the 2 threw away their books at block %d, of %d fills", attempt, jumped, liarsTap.hoarded.Load(), len(b.Fills))
		if jumped == 2 { // The liar now says that it has no book either. A restart is the simplest way to script that.
			stopLiar()
			launch(t, configs[liar])
			attempts = 0
		}
		liarsTap.armed.Store(false)
		link.held.Store(false)
		settle()
	}
	if open() != 1 {
		t.Errorf("the book was reset, and the resting order is gone. One of four lied, no honest validator crashed, and none was over a block behind")
	} else if lost > 0 {
		t.Errorf("%d times, a validator that was one block behind threw away its book", lost)
	}
}

// A bug has made every validator set its data aside, and each was killed at some step of that, or of putting it back.
// "So a corrected binary resumes unaided."
func TestAKillWhileDataIsMovedDoesNotPartTheStores(t *testing.T) {
	const aside = "damaged-20270101-000000.000"
	out := func(d datadir.Folder, name string) error { return os.Rename(d.Path(name), d.Path(aside, name)) }
	for name, killed := range map[string]func(datadir.Folder) error{
		"control: before the first move":  func(datadir.Folder) error { return nil },
		"control: after both moves":       func(d datadir.Folder) error { return errors.Join(out(d, engineDir), out(d, archiveDir)) },
		"control: between the moves back": func(d datadir.Folder) error { return out(d, archiveDir) },
		"between the moves out":           func(d datadir.Folder) error { return out(d, engineDir) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			configs := localNetwork(t, 2)
			api, stopOne := launch(t, configs[0])
			_, stopOther := launch(t, configs[1])
			shown := await(t, "a chain", api.GetStatus, &pb.GetStatusRequest{}, func(s *pb.GetStatusResponse) bool { return s.Height > 10 }).Height
			stopOne()
			stopOther()
			for _, cfg := range configs {
				d := cfg.data()
				m, err := d.Manifest()
				if m.Move = (&manifest.Move{Out: []string{engineDir, archiveDir}, To: aside}); strings.HasSuffix(name, "back") {
					m.Move = &manifest.Move{In: m.Move.Out, From: aside}
				} else {
					m.List(aside, manifest.Damaged)
				}
				err = errors.Join(err, os.WriteFile(d.Path(datadir.ManifestFile), manifest.Encode(m), 0o600))
				if err := errors.Join(err, os.Mkdir(d.Path(aside), 0o700), killed(d)); err != nil {
					t.Fatal(err)
				}
			}
			var status *pb.GetStatusResponse
			for range 3 {
				api, stopOne = launch(t, configs[0])
				_, stopOther = launch(t, configs[1])
				for deadline := time.Now().Add(8 * time.Second); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
					if status = await(t, "a status", api.GetStatus, &pb.GetStatusRequest{}, nil); status.Height > shown+3 {
						return
					}
				}
				stopOne()
				stopOther()
			}
			t.Errorf("block %d was shown and no byte is wrong, but after three starts the validator is at height %d, with its stores in %v",
				shown, status.Height, damagedCopies(configs[0].data()))
		})
	}
}
