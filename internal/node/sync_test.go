package node

import (
	"context"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/halyard-exchange/halyard/internal/consensus/engine"
	"github.com/halyard-exchange/halyard/internal/consensus/signrecord"
	"github.com/halyard-exchange/halyard/internal/devnet/ports"
	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/halyardv1/halyardv1connect"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// localNetwork configures n validators on loopback, with quick blocks.
func localNetwork(t *testing.T, n int) []Config {
	var pool ports.Pool
	t.Cleanup(pool.Release)
	port := func() string {
		address, err := pool.Take()
		if err != nil {
			t.Fatal(err)
		}
		return address.String()
	}
	g := testkit.Genesis(n, 1, "ana")
	g.Rules.BlockInterval = unit.Second / 10
	configs, peers := make([]Config, n), make([]config.Peer, n)
	for v := range n {
		peers[v] = config.Peer{Consensus: port(), Control: port(), Orders: port()}
		s := config.Default()
		s.Listen = config.Listen{API: port(), Admin: port(), Consensus: peers[v].Consensus, Control: peers[v].Control, Orders: peers[v].Orders}
		s.Peers, s.StateSyncAfter = peers, 8
		configs[v] = Config{Genesis: g, Key: testkit.ValidatorKey(v), Settings: s, Dir: t.TempDir(), Logger: slog.New(slog.NewTextHandler(t.Output(), nil)).With("self", v)}
		configs[v].Taps.Pardoned = g.Turns() // Many tests wait for one validator's turn, which a busy machine must not take away.
		if err := signrecord.Create(configs[v].RecordPath()); err != nil {
			t.Fatal(err)
		}
	}
	return configs
}

func launch(t *testing.T, cfg Config) (api halyardv1connect.ExchangeClient, stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() {
		if err := Run(ctx, cfg); err != nil {
			t.Error(err)
		}
	})
	stop = func() { cancel(); running.Wait() }
	t.Cleanup(stop)
	return halyardv1connect.NewExchangeClient(http.DefaultClient, "http://"+cfg.Settings.Listen.API), stop
}

// await polls a call until it succeeds with an answer that is good.
func await[Q, A any](t *testing.T, what string, call func(context.Context, *connect.Request[Q]) (*connect.Response[A], error), question *Q, good func(*A) bool) *A {
	t.Helper()
	for deadline := time.Now().Add(2 * time.Minute); ; time.Sleep(20 * time.Millisecond) {
		answer, err := call(t.Context(), connect.NewRequest(question))
		if err == nil && (good == nil || good(answer.Msg)) {
			return answer.Msg
		} else if time.Now().After(deadline) || t.Failed() {
			t.Fatalf("gave up waiting for %s: %v", what, err)
		}
	}
}

// sluggish applies blocks too slowly ever to catch up by them.
type sluggish struct{ engine.App }

func (s sluggish) Commit() error {
	time.Sleep(2 * time.Second)
	return s.App.Commit()
}

// jumping makes a validator sluggish until it has jumped.
func jumping(cfg Config) Config {
	var lives atomic.Int32
	cfg.Taps.App = func(app engine.App, _ Parts) engine.App {
		if lives.Add(1) == 1 {
			return sluggish{app}
		}
		return app
	}
	return cfg
}

func TestEmptyValidatorSyncsItsStateVotesAndFetchesThePast(t *testing.T) {
	configs := localNetwork(t, 4)
	donor, _ := launch(t, configs[0])
	_, stopOne := launch(t, configs[1])
	launch(t, configs[2])
	await(t, "a long chain", donor.GetStatus, &pb.GetStatusRequest{}, func(s *pb.GetStatusResponse) bool { return s.Height > 20 })
	stopOne() // the chain now waits for the newcomer

	newcomer := jumping(configs[3])
	var landedOn atomic.Uint64 // the height at which its last life began
	slowAtFirst := newcomer.Taps.App
	newcomer.Taps.App = func(app engine.App, parts Parts) engine.App {
		height, _ := app.Last()
		landedOn.Store(height)
		return slowAtFirst(app, parts)
	}
	late, _ := launch(t, newcomer)
	halted := await(t, "the height", donor.GetStatus, &pb.GetStatusRequest{}, nil).Height
	await(t, "it to vote, with a book", late.GetStatus, &pb.GetStatusRequest{}, func(s *pb.GetStatusResponse) bool {
		return s.Voting && s.HasBook && s.Height > halted+3
	})
	for height := range halted {
		question := &pb.GetBlockRequest{Height: height + 1, WithTxs: true}
		if got, want := await(t, "an old block", late.GetBlock, question, nil), await(t, "the same", donor.GetBlock, question, nil); !proto.Equal(got, want) {
			t.Errorf("block %d is %v, want %v", height+1, got, want)
		}
	}
	if landedOn.Load() < 15 {
		t.Errorf("it should have jumped over block 15, but went on from block %d", landedOn.Load())
	}
}

// The lab picks its victims by Genesis.Turns.
func TestTurnsFollowTheDrawAfterAJumpAndARestart(t *testing.T) {
	const n = 4
	configs := localNetwork(t, n)
	g := configs[0].Genesis
	g.Draw = "a draw"
	order := g.Turns()
	if slices.IsSorted(order) || slices.Equal(order, (&genesis.Genesis{Validators: g.Validators}).Turns()) {
		t.Fatalf("the order %v could come about without the draw", order)
	}
	observer, _ := launch(t, configs[0])
	pass := func(blocks uint64) (height uint64) {
		from := await(t, "the height", observer.GetStatus, &pb.GetStatusRequest{}, nil).Height
		return await(t, "more blocks", observer.GetStatus, &pb.GetStatusRequest{}, func(s *pb.GetStatusResponse) bool { return s.Height >= from+blocks }).Height
	}
	_, stopOne := launch(t, configs[1])
	launch(t, configs[2])
	pass(21)
	stopOne()
	launch(t, jumping(configs[3]))
	pass(2)
	launch(t, configs[1])

	// A slow proposer may lose its turn, but in the end each has its own, all in a row.
	var makers []int
	for height := pass(1); len(makers) < 2*n; height++ {
		maker := int(await(t, "a block", observer.GetBlock, &pb.GetBlockRequest{Height: height}, nil).Block.Proposer)
		if len(makers) > 0 {
			if next := (slices.Index(order, makers[len(makers)-1]) + 1) % n; maker != order[next] {
				makers = nil
			}
		}
		makers = append(makers, maker)
		if height > 500 {
			t.Fatalf("the turns do not go in the order %v", order)
		}
	}
}
