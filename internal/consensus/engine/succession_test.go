package engine

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/consensus/engine/storage"
	"github.com/halyard-exchange/halyard/internal/consensus/rota"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/signature"
)

// changeSeats makes founders of the first four of five. The fifth is added at height 10, and the first retires at 20.
func (w *network) changeSeats() {
	g := testkit.WithOperators(testkit.Genesis(4, 1))
	g.ChainID, g.Rules.DecreeNotice = "test", 8
	for v := range g.Validators {
		g.Validators[v].Key = signature.KeyOf(testKey(v))
	}
	newcomer := testkit.Seat(4)
	newcomer.Key, newcomer.NodeKey = signature.KeyOf(testKey(4)), signature.KeyOf(testKey(4))
	charters := testkit.Reseated(charter.Founding(g), charter.Amendment{Seats: charter.SeatChanges{Add: []charter.Seat{newcomer}}}, 10)
	charters = testkit.Reseated(charters, charter.Amendment{Seats: charter.SeatChanges{Retire: []string{"v0"}}}, 20)
	for i := range w.configs {
		cfg := &w.configs[i]
		cfg.Validators, cfg.Turns, cfg.Charters = cfg.Validators[:4], g.Turns(), func() charter.History { return charters }
		cfg.Rota = &RotaConfig{Network: rota.Network{Validators: g.Validators, Draw: g.Turns()}, From: 1, Ledger: func() rota.Ledger { return rota.Ledger{} }}
		cfg.Absent = func(v int) bool { return v == 3 }
	}
}

func (w *network) succeed(v int) (s *Succession, stop func()) {
	s, err := StartSuccession(w.configs[v], w.apps[v])
	require.NoError(w.t, err)
	ctx, cancel := context.WithCancel(context.Background())
	ended := make(chan error, 1)
	go func() { ended <- s.Run(ctx) }()
	stop = sync.OnceFunc(func() {
		cancel()
		err := <-ended
		s.Stop()
		require.ErrorIs(w.t, err, context.Canceled, "validator %d", v)
	})
	w.t.Cleanup(stop)
	w.engines[v] = s.Engine()
	return s, stop
}

// CometBFT's state holds the validators of three heights, so each of these landings mixes the two sets differently.
func TestAValidatorLandsOnEachHeightAroundAChangeOfSeats(t *testing.T) {
	const jumper, top = 3, 24
	w := newNetwork(t, 5)
	w.changeSeats()
	var stops []func()
	for _, v := range []int{0, 1, 2, 4} {
		_, stop := w.succeed(v)
		stops = append(stops, stop)
	}
	w.reach(top, 0, 1, 2, 4)
	stops[0]()

	adopt := func(height int) {
		donor := w.apps[1]
		donor.mu.Lock()
		defer donor.mu.Unlock()
		w.apps[jumper] = &chainApp{roots: slices.Clone(donor.roots), blocks: slices.Clone(donor.blocks), durable: height}
	}
	follow := func() {
		_, stop := w.succeed(jumper)
		w.reach(top, 1, jumper)
		stop()
	}
	cfg := &w.configs[jumper]
	cfg.Record = filepath.Join(cfg.Dir, lastSignatureFile)
	for _, landing := range []int{7, 8, 9, 10, 18, 19, 20} {
		cfg.Dir = t.TempDir()
		block, err := w.engines[1].load(&getBlock{Height: int64(landing)})
		require.NoError(t, err)
		stores, err := storage.Open(cfg.Dir, slog.Default(), func(error) {})
		require.NoError(t, err)
		require.NoError(t, errors.Join(stores.SaveLanding(block.Append(nil)), stores.Close()))
		adopt(landing)
		follow()

		adopt(landing) // The app has lost what it applied since, so the stored blocks are replayed across the change.
		follow()

		cfg.Dir = t.TempDir() // The stores are lost too, as in a restore from an observer's archive.
		d, _ := w.apps[1].block(landing)
		cfg.ProveLast = func() ([]byte, int, error) { return d.Commit, len(d.Txs), nil }
		cfg.LacksBlocks = func() error { return nil }
		adopt(landing)
		follow()
	}

	w.succeed(jumper)
	stops[1]() // so that every block needs its vote
	w.reach(w.apps[2].height()+5, 2, jumper, 4)
}

func TestAnEngineWaitsForItsPortToBeFreed(t *testing.T) {
	w := newNetwork(t, 1)
	holder, err := net.Listen("tcp", w.configs[0].Listen)
	require.NoError(t, err)
	time.AfterFunc(time.Second, func() { _ = holder.Close() })
	w.start(0)
	w.reach(1, 0)
}
