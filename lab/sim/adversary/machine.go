package main

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"github.com/cometbft/cometbft/p2p"

	"github.com/halyard-exchange/halyard/internal/base/durable"
	"github.com/halyard-exchange/halyard/internal/consensus/engine"
	"github.com/halyard-exchange/halyard/internal/consensus/signrecord"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/internal/node"
	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/lab/sim/adversary/forge"
	"github.com/halyard-exchange/halyard/lab/sim/adversary/simnet"
	"github.com/halyard-exchange/halyard/lab/sim/dice"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/halyardv1/halyardv1connect"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	apiPort = 8080 + iota
	adminPort
	consensusPort
	controlPort
	ordersPort
	followPort
)

// A machine is where one validator runs. It outlives that validator's processes.
type machine struct {
	*world
	id       unit.Validator
	key      ed25519.PrivateKey
	power    int64
	ip       netip.Addr
	distance time.Duration
	liar     bool
	ahead    time.Duration // by how much its wall clock is

	process *process  // nil while it is down
	disk    string    // the folder that its next process will use
	backup  string    // an older copy of it
	folders int       // how many it has had
	renames []*rename // on disk, that are not durable yet

	mountPoint string   // of the cold store, if there is one
	upstreams  []string // only an observer's

	// unplugged is the host whose power was cut, until the next start. Its peers learn only then that it had gone.
	unplugged *simnet.Host

	// record is the record of signatures as the last crash left it, until the next process has it on its disk.
	record *signrecord.File

	// lostRecordAt lists the height of the chain each time that this machine lost its record of signatures.
	lostRecordAt []unit.Height
	// keptBy is the last of its votes that each honest process had at the last of those times.
	keptBy map[*process]signrecord.Step
	// amnesiac is set from any loss of its disk until the validator has come back.
	amnesiac bool
	// isDamaged is set likewise, if the loss was planted damage, which it may report.
	isDamaged bool

	consensus map[*machine][]*tappedEnd // its open consensus connections to each peer, newest last
}

// A process is one run of a validator, from its start to its crash.
type process struct {
	*machine
	host   *simnet.Host
	stop   context.CancelFunc
	meshes map[forge.Link]mesh.Network
	parts  *node.Parts // nil until it has loaded its disk

	lastVotes map[p2p.ID]signrecord.Step // by peer

	work      uint64 // the bytes that it has allocated
	startedAt time.Time
	loadWork  uint64 // its work until its API first answered
	backWork  uint64 // its work until it first voted and had a book; zero until then
	backAfter time.Duration
}

func newMachine(w *world, id unit.Validator, distance time.Duration) *machine {
	m := &machine{
		world: w, id: id, key: testkit.ValidatorKey(int(id)), power: w.genesis.Validators.PowerOf(id),
		ip: netip.AddrFrom4([4]byte{10, 0, 0, byte(id + 1)}), distance: distance, consensus: map[*machine][]*tappedEnd{},
	}
	m.disk = m.newFolder()
	if err := signrecord.Create(recordOn(m.disk)); err != nil {
		w.fail("founding %v: %v", m, err)
	}
	return m
}

// recordOn is where a disk has the record of signatures. It is beside the data, as in a home folder.
func recordOn(disk string) string { return filepath.Join(disk, signrecord.FileName) }

func (m *machine) String() string { return fmt.Sprint("v", m.id) }

func (m *machine) address(port uint16) string { return netip.AddrPortFrom(m.ip, port).String() }

func (m *machine) peer() config.Peer {
	return config.Peer{Consensus: m.address(consensusPort), Control: m.address(controlPort), Orders: m.address(ordersPort)}
}

func (m *machine) newFolder() string {
	m.folders++
	return fmt.Sprint(m, "-", m.folders)
}

// running returns the parts of the validator that runs here, or nil.
func (m *machine) running() *node.Parts {
	if m.process == nil {
		return nil
	}
	return m.process.parts
}

// isBack reports whether a validator runs here and has finished starting, whatever has happened to it since.
func (m *machine) isBack() bool { return m.process != nil && m.process.backWork > 0 }

// isUntrusted reports whether a validator counts among the f that may lie or have lost their disks.
func (m *machine) isUntrusted() bool {
	return m.liar || m.amnesiac
}

// hasCurrentBook allows for a book that is a few blocks behind the newest.
func (m *machine) hasCurrentBook() bool {
	const allowance = 8
	parts := m.running()
	if parts == nil {
		return false
	}
	book := parts.Replica.Position.Load()
	return book.HasBook && book.Height+allowance >= m.judge.Height()
}

func (m *machine) start() {
	if m.process != nil {
		return
	}
	if m.unplugged != nil {
		m.unplugged.Replug()
		m.unplugged = nil
	}
	ctx, stop := context.WithCancel(context.Background())
	p := &process{
		machine: m, host: m.network.NewHost(m.ip, m.distance), stop: stop,
		meshes: map[forge.Link]mesh.Network{}, lastVotes: map[p2p.ID]signrecord.Step{}, startedAt: time.Now(),
	}
	m.process = p
	m.processes[&p.work] = p
	go p.run(ctx, m.disk)
	go p.watchStart(ctx)
}

// crash kills the process. What it had written by this instant survives, synced or not.
//
// Goroutines cannot be killed. So they are cut off from the network, and left to shut down on a disk that
// nobody will read again.
func (m *machine) crash() {
	if m.process == nil {
		return
	}
	m.keepRecord()
	m.disk = m.copyDisk(m.disk)
	m.process.host.Kill()
	m.process.stop()
	m.process = nil
	m.judge.crashed()
}

// keepRecord reads the record of signatures at the instant of a crash. The disk that the next process gets is a
// copy, and the validator would notice that, though here it stands for the same disk.
func (m *machine) keepRecord() {
	if m.record != nil {
		return // The process crashed before it had the last one.
	}
	record, err := signrecord.Read(recordOn(m.disk), m.genesis.ChainID)
	if err != nil {
		m.fail("reading %v's record: %v", m, err)
	}
	if record.Loss == nil {
		m.record = record
	}
}

// restoreRecord puts the record that was kept on the process's disk. That takes time, in which the process may crash.
func (p *process) restoreRecord(disk string) {
	if p.record == nil {
		return
	}
	if err := p.record.SaveAs(recordOn(disk), p.key.Public().(ed25519.PublicKey)); err != nil {
		p.fail("restoring %v's record: %v", p, err)
	}
	if p.alive() {
		p.record = nil
	}
}

// loseDisk gives a machine that is down an empty disk, or its backup. If it keeps its record of signatures, it has
// lost only the data folder, and not the folder with its keys.
func (m *machine) loseDisk(wiped, keepsRecord bool) {
	lost := m.disk
	m.disk, m.renames = m.newFolder(), nil
	if !wiped {
		m.disk = m.copyDisk(m.backup)
	}
	m.amnesiac = true
	m.judge.lostDisk(m)
	if keepsRecord {
		m.keepLockProof(lost)
	} else {
		m.record = nil
		m.lostRecordAt = append(m.lostRecordAt, m.judge.Height())
		m.noteKeptVotes()
	}
}

// keepLockProof takes the prevotes that lie beside the record from a disk that has lost only its data.
func (m *machine) keepLockProof(lost string) {
	const suffix = ".prevotes"
	proof, err := os.ReadFile(recordOn(lost) + suffix)
	if err == nil {
		err = errors.Join(os.MkdirAll(m.disk, 0o700), durable.WriteFile(recordOn(m.disk)+suffix, proof, 0o600))
	}
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		m.fail("keeping the prevotes behind %v's lock: %v", m, err)
	}
}

// mayHaveForgotten reports whether a height was open when the machine lost its record. By docs/internals/recovery.md, it may
// contradict there a message that none of its peers could hand back.
func (m *machine) mayHaveForgotten(height int64) bool {
	return slices.ContainsFunc(m.lostRecordAt, func(lostAt unit.Height) bool {
		return height >= int64(lostAt) && height <= int64(lostAt)+2
	})
}

// loseBook takes the checkpoint of the saved book from a machine that is down, so that it must begin from a snapshot.
// Most often it loses its own too, and must ask its peers.
func (m *machine) loseBook() {
	lost := dice.OneOf("checkpoint", "anchor", "anchor")
	if err := errors.Join(os.RemoveAll(filepath.Join(m.disk, "book", "checkpoint")), os.RemoveAll(filepath.Join(m.disk, "book", lost))); err != nil {
		m.fail("removing %v's book: %v", m, err)
	}
}

func (p *process) alive() bool { return p.process == p }

func (p *process) run(ctx context.Context, disk string) {
	p.restoreRecord(disk)
	setMeter(&p.work)
	swapClock(p.clockError)
	cfg := p.nodeConfig()
	if cfg.Dir, cfg.Record, cfg.Logger = disk, recordOn(disk), p.logger(); p.upstreams == nil {
		cfg.Taps = node.Taps{
			Control: p.tapMesh(forge.Control), Orders: p.tapMesh(forge.Orders), Annex: p.tapMesh(forge.Annex),
			App: p.tapApp, Lanes: p.tapLanes, Monitor: p.tapMonitor, Consensus: p.tapVotes, Pardoned: p.neverRest,
		}
	}
	err := node.Run(ctx, cfg)
	switch {
	case !p.alive():
		_ = os.RemoveAll(disk)       // or else it goes when the seed ends
		p.parts, p.meshes = nil, nil // so that their memory is freed
	case p.liar:
		p.note("the liar %v stopped: %v", p, err)
		p.count("liars that stopped")
		p.crash()
	default:
		p.fail("%v stopped: %v", p, err)
	}
}

func (p *process) tapApp(app engine.App, parts node.Parts) engine.App {
	if p.parts != nil {
		p.count("state syncs, or disks set aside")
	}
	p.parts = &parts
	if p.liar && p.row != nil {
		return rowApp{app, p.row, p.machine, parts}
	}
	if p.liar {
		return app
	}
	return judgedApp{app, p}
}

// watchStart asks the validator's API how it is, until it votes and has a book.
func (p *process) watchStart(ctx context.Context) {
	setMeter(nil)
	transport := new(http.Transport)
	defer transport.CloseIdleConnections()
	api := halyardv1connect.NewExchangeClient(&http.Client{Transport: transport}, "http://"+p.address(apiPort))
	for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		status, err := api.GetStatus(ctx, connect.NewRequest(&pb.GetStatusRequest{}))
		if err != nil {
			continue
		}
		if p.loadWork == 0 {
			p.loadWork = p.work
			p.judge.loaded(p)
		}
		if status.Msg.Voting && p.hasCurrentBook() || status.Msg.Observer && status.Msg.HasBook && unit.Height(status.Msg.Height)+8 >= p.judge.Height() {
			p.backWork = p.work
			p.backAfter = time.Since(p.startedAt)
			p.amnesiac, p.isDamaged = false, false
			p.note("%v is back after %v: %d MB to load, %d MB in all", p, p.backAfter, p.loadWork>>20, p.backWork>>20)
			return
		}
	}
}

func (p *process) logger() *slog.Logger {
	withoutTime := func(_ []string, a slog.Attr) slog.Attr {
		if a.Key == slog.TimeKey {
			return slog.Attr{}
		}
		return a
	}
	options := &slog.HandlerOptions{ReplaceAttr: withoutTime}
	if *debug {
		options.Level = slog.LevelDebug
	}
	return slog.New(slog.NewTextHandler(p, options))
}

// Write takes one line of the validator's log.
func (p *process) Write(line []byte) (int, error) {
	if p.alive() {
		p.note("    %v %.400s", p, strings.TrimSpace(string(line)))
		p.judge.logged(p, string(line))
	}
	return len(line), nil
}
