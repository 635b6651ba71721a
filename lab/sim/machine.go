package main

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/halyard-exchange/halyard/internal/node"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/lab/sim/dice"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A machine is where one validator runs. It outlives that validator's processes.
type machine struct {
	*world
	id       unit.Validator
	power    int64
	distance time.Duration // a message takes the sum of both ends'
	liar     *liar         // nil if honest

	process *process // nil while down
	disk    *vfs.MemFS
	stored  int // blocks in the engine's store, which is durable
	saved   int // the height that the validator has said is durable
	clock   clock
	wipedAt unit.Height // the open one when it last lost its disk, or 0
	// lostBook says that a fault has at some time taken its saved book.
	lostBook bool

	paused bool
	doomed bool // it will crash in its next sync
	side   int  // of a partition
	ailing ailments
}

// ailments slow a machine, or lose what is sent to it.
type ailments struct {
	delay      [meshes]time.Duration
	loss       [meshes]float64
	lateBlocks time.Duration
	slowSync   time.Duration
}

// A process is one run of a validator, from its start to its crash.
type process struct {
	*machine
	*node.Hosted // nil until it has loaded its disk
	ports        [meshes]*port
}

func newMachine(w *world, id unit.Validator, distance time.Duration) *machine {
	m := &machine{world: w, id: id, power: w.genesis.Validators[id].Power, distance: distance, disk: vfs.NewCrashableMem()}
	m.clock.steer(ordinarySkew())
	return m
}

func (m *machine) String() string { return fmt.Sprint("v", m.id) }

// awake reports whether a validator is running here, and can act.
func (m *machine) awake() bool { return m.process != nil && m.process.Hosted != nil && !m.paused }

func (m *machine) hasBook() bool {
	return m.process != nil && m.process.Hosted != nil && m.process.Replica.Position.Load().HasBook
}

func (m *machine) start() {
	if m.process != nil {
		return
	}
	p := &process{machine: m}
	for i := range p.ports {
		p.ports[i] = newPort(p, i)
	}
	m.process = p
	p.spawn(p.run)
}

// crash cuts the power. Some of the writes that were not synced are lost.
func (m *machine) crash() {
	m.process = nil
	m.disk = m.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: dice.OneOf(0, 50, 100), RNG: rand.New(rand.NewPCG(rand.Uint64(), 0))})
	m.change()
}

// loseBook is a crash that also takes the checkpoint of the saved book, and most often the snapshots. The batches that it witnessed stay.
func (m *machine) loseBook() {
	m.crash()
	m.lostBook = true
	if err := m.disk.RemoveAll(m.disk.PathJoin(m.String(), "book", "checkpoint")); err != nil {
		m.fail("removing %v's book: %v", m, err)
	}
	if dice.Chance(0.7) {
		if err := os.RemoveAll(filepath.Join(m.String(), "book", "anchor")); err != nil {
			m.fail("removing %v's snapshots: %v", m, err)
		}
	}
}

func (m *machine) wipe() {
	m.crash()
	m.lostBook = true
	m.wipedAt = m.judge.Height() + 1
	m.disk, m.stored, m.saved = vfs.NewCrashableMem(), 0, 0
	if err := os.RemoveAll(m.String()); err != nil {
		m.fail("wiping %v: %v", m, err)
	}
}

// spawn runs f as part of the process. It has the machine's clock, and stops at
// its next look at that clock while the process is paused, or for good if it has crashed.
func (p *process) spawn(f func()) {
	go func() {
		swapClock(func() int64 { p.yield(); return int64(p.clock.skew()) })
		p.yield()
		f()
	}()
}

func (p *process) yield() {
	if p.paused {
		p.await(context.Background(), func() bool { return !p.paused })
	}
	if p.process != p {
		select {}
	}
}

func (p *process) run() {
	cfg := node.Config{Genesis: p.genesis, Key: testkit.ValidatorKey(int(p.id)), Settings: p.settings, Dir: p.String(), Logger: p.logger()}
	hosted, err := node.Host(cfg, p.id, p.ports[control], p.ports[annex], p.ports[orders], errorfs.Wrap(processDisk{p.disk, p}, errorfs.InjectorFunc(p.diskDelay)))
	if p.yield(); err != nil {
		p.fail("%v cannot start: %v", p, err)
	}
	p.Hosted = hosted
	e := newEngine(p)
	for _, port := range p.ports {
		port.Start()
	}
	p.change()
	p.spawn(e.run)
	p.spawn(p.reportPrices)
	if p.liar == nil {
		p.spawn(func() { p.judge.watchBook(p) })
		p.spawn(func() { p.judge.watchOutcomes(p) })
	}
	err = p.Run(context.Background(), e)
	p.fail("%v stopped: %v", p, err)
}

// diskDelay makes syncs take time, so that a crash can come in the middle of one.
func (p *process) diskDelay(op errorfs.Op) error {
	if op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData {
		time.Sleep(dice.Between(time.Millisecond, 4*time.Millisecond+p.ailing.slowSync))
		if p.yield(); p.doomed {
			p.crash()
			p.yield()
		}
	}
	return nil
}

func (p *process) logger() *slog.Logger {
	return slog.New(slog.NewTextHandler(p, &slog.HandlerOptions{ReplaceAttr: func(_ []string, a slog.Attr) slog.Attr {
		if a.Key == slog.TimeKey {
			return slog.Attr{}
		}
		return a
	}}))
}

// Write takes one line of the validator's log.
func (p *process) Write(line []byte) (int, error) {
	p.note("  %v %s", p, strings.TrimSpace(string(line)))
	return len(line), nil
}

// A clock's error drifts towards a target, so that it never runs backwards.
type clock struct {
	from, to time.Duration
	since    time.Time
}

// slew is the most that a clock gains or loses in a second.
const slew = 0.5

func ordinarySkew() time.Duration { return dice.Between(-50*time.Millisecond, 50*time.Millisecond) }

func (c *clock) steer(to time.Duration) { c.from, c.to, c.since = c.skew(), to, now() }

func (c *clock) skew() time.Duration {
	most := time.Duration(slew * float64(min(now().Sub(c.since), time.Hour)))
	return c.from + max(-most, min(c.to-c.from, most))
}
