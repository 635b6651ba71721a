package engine

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/consensus/signrecord"
	"github.com/halyard-exchange/halyard/internal/devnet/ports"
)

// patience bounds every wait. It is far above what a loaded laptop needs.
const patience = 90 * time.Second

// lastSignatureFile is in a validator's folder here, so a validator that loses its disk loses its record too.
const lastSignatureFile = signrecord.FileName

// chainApp hashes the blocks it is given into a chain.
type chainApp struct {
	makesNoBlock bool
	blockBytes   int
	pace         time.Duration
	onApply      func(Decided) error
	onCheck      func(height uint64) error
	onCommit     func()
	onPropose    func(round int32)

	mu      sync.Mutex
	roots   [][32]byte // after each applied block
	durable int
	blocks  []Decided
}

func (a *chainApp) Last() (uint64, [32]byte) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.roots, a.blocks = a.roots[:a.durable], a.blocks[:a.durable]
	return uint64(a.durable), a.root()
}

func (a *chainApp) root() (root [32]byte) {
	if len(a.roots) > 0 {
		root = a.roots[len(a.roots)-1]
	}
	return root
}

func (a *chainApp) Propose(ctx context.Context, height uint64, round int32) [][]byte {
	if a.onPropose != nil {
		a.onPropose(round)
	}
	select {
	case <-ctx.Done():
	case <-time.After(a.pace):
	}
	if a.makesNoBlock {
		return nil
	}
	return [][]byte{fmt.Append(nil, height, round, time.Now().UnixNano()), make([]byte, a.blockBytes)}
}

func (a *chainApp) Check(height uint64, _ [][]byte) error {
	if a.onCheck != nil {
		return a.onCheck(height)
	}
	return nil
}

func (a *chainApp) Apply(d Decided) ([32]byte, error) {
	if a.onApply != nil {
		if err := a.onApply(d); err != nil {
			return [32]byte{}, err
		}
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if d.Height != uint64(len(a.roots))+1 {
		return [32]byte{}, fmt.Errorf("got block %d after %d", d.Height, len(a.roots))
	}
	parent := a.root()
	a.roots = append(a.roots, sha256.Sum256(append(parent[:], bytes.Join(d.Txs, nil)...)))
	a.blocks = append(a.blocks, d)
	return a.root(), nil
}

func (a *chainApp) Commit() error {
	if a.onCommit != nil {
		a.onCommit()
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.durable = len(a.roots)
	return nil
}

func (a *chainApp) height() int {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.durable
}

func (a *chainApp) block(height int) (Decided, [32]byte) {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.blocks[height-1], a.roots[height-1]
}

func testKey(i int) ed25519.PrivateKey {
	seed := sha256.Sum256(fmt.Append(nil, "validator", i))
	return ed25519.NewKeyFromSeed(seed[:])
}

func testConfig(dir string, self int, addresses []string) Config {
	cfg := Config{Dir: dir, ChainID: "test", GenesisTime: time.Unix(1_700_000_000, 0), Key: testKey(self), Listen: addresses[self]}
	for i := range addresses {
		cfg.Validators = append(cfg.Validators, Validator{PubKey: testKey(i).Public().(ed25519.PublicKey), Power: 1})
	}
	cfg.Turns = rand.New(rand.NewPCG(0, 0)).Perm(len(addresses))
	for i, address := range addresses {
		if i != self {
			cfg.Peers = append(cfg.Peers, Peer{i, address})
		}
	}
	return cfg
}

func freeAddresses(t testing.TB, n int) (addresses []string) {
	var pool ports.Pool
	t.Cleanup(pool.Release)
	for range n {
		address, err := pool.Take()
		if err != nil {
			t.Fatal(err)
		}
		addresses = append(addresses, address.String())
	}
	return addresses
}

// A network is n validators in this process. Change configs and apps, then start.
type network struct {
	t       *testing.T
	configs []Config
	apps    []*chainApp
	engines []*Engine
}

func newNetwork(t *testing.T, n int) *network {
	t.Parallel()
	return anotherNetwork(t, n)
}

// anotherNetwork is newNetwork for a test that already runs in parallel.
func anotherNetwork(t *testing.T, n int) *network {
	w := &network{t: t, engines: make([]*Engine, n)}
	addresses := freeAddresses(t, n)
	for i := range n {
		w.configs = append(w.configs, testConfig(t.TempDir(), i, addresses))
		w.apps = append(w.apps, &chainApp{pace: 50 * time.Millisecond})
		if err := signrecord.Create(filepath.Join(w.configs[i].Dir, lastSignatureFile)); err != nil {
			t.Fatal(err)
		}
	}
	t.Cleanup(w.explainFailure)
	return w
}

// explainFailure logs where each validator had come to. A high round shows a slow machine, and a low one a stall.
func (w *network) explainFailure() {
	if !w.t.Failed() {
		return
	}
	for i, e := range w.engines {
		if e != nil {
			height, round := e.Round()
			w.t.Logf("validator %d ended at height %d, round %d, with %+v", i, height, round, e.Progress())
		}
	}
}

func (w *network) all() (indexes []int) {
	for i := range w.configs {
		indexes = append(indexes, i)
	}
	return indexes
}

func (w *network) start(indexes ...int) {
	w.t.Helper()
	for _, i := range indexes {
		e, err := Start(w.configs[i], w.apps[i])
		if err != nil {
			w.t.Fatal(err)
		}
		w.engines[i] = e
		w.t.Cleanup(e.Stop)
	}
}

// awaitTurnsForAll waits until nobody would be passed over for sitting out. Peers believe that of a late starter for up to sittingOutLife.
func (w *network) awaitTurnsForAll() {
	for v, late := range w.engines {
		for _, peer := range w.engines {
			await(w.t, fmt.Sprintf("validator %d to be given turns", v), func() bool {
				return late.Voting() && !peer.poll.sitsOut(v, peer.schedule.position().height)
			})
		}
	}
}

// reach waits until the validators have committed height, and checks that they agree.
func (w *network) reach(height int, indexes ...int) {
	w.t.Helper()
	for _, i := range indexes {
		await(w.t, fmt.Sprintf("validator %d to reach height %d", i, height), func() bool {
			select {
			case err := <-w.engines[i].Failed():
				w.t.Fatalf("validator %d: %v", i, err)
			default:
			}
			return w.apps[i].height() >= height
		})
		_, want := w.apps[indexes[0]].block(height)
		if _, got := w.apps[i].block(height); got != want {
			w.t.Fatalf("validators %d and %d differ at height %d", indexes[0], i, height)
		}
	}
}

func (w *network) expectFailure(i int) error {
	w.t.Helper()
	select {
	case err := <-w.engines[i].Failed():
		w.engines[i].Stop()
		return err
	case <-time.After(patience):
		w.t.Fatalf("validator %d did not fail", i)
		return nil
	}
}

func await(t testing.TB, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !done(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timed out waiting for %s", what)
		}
	}
}

var errDisk = errors.New("disk on fire")
