// Package network runs a workload's validators as real processes on this machine:
// the same binary that an operator runs, joined only by delayed links.
//
// It plays the part of the world: it publishes the index, injects the faults, and
// watches each validator from outside, through the operating system and the API.
// A network spread over machines has a Network on each, for the validators there: see Part.
// A Network's life is Start, Run, Collect, Restart and Stop, called from one goroutine.
package network

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/devnet/ports"
	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/lab/record"
	"github.com/halyard-exchange/halyard/lab/run/liar"
	"github.com/halyard-exchange/halyard/lab/run/link"
	"github.com/halyard-exchange/halyard/lab/workload"
	"github.com/halyard-exchange/halyard/lab/workload/decrees"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/halyardv1/halyardv1connect"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const homesDir = "homes"

// Config describes a network. Every field down to Fail is required.
type Config struct {
	Workload *workload.Workload
	Genesis  *genesis.Genesis
	Dir      string   // the run's record, which also takes the validators' homes and logs
	Node     string   // the halyard binary
	Relay    []string // a command that calls link.Serve
	Liar     []string // a command that takes --home and calls liar.Run
	// RestLiars has liars rest as in a real network, even if they then cannot tell all their lies.
	RestLiars bool
	// Patience is how long validators may take to start, or to catch up at the end.
	Patience time.Duration
	// Say tells the person watching of an event.
	Say func(format string, args ...any)
	// Fail is called, from any goroutine, when a validator or relay stops by
	// itself. It should end the context of whichever call is under way.
	Fail func(error)

	// Settings are lines of TOML that overrule every validator's config.toml.
	Settings []string
	// ProfileAt lists the times of the workload at which every validator is profiled.
	ProfileAt []time.Duration
	// Cores is set if each validator has cores to itself.
	Cores Cores
	// Capped, if set, takes the place of the program that runs each validator, and caps its disk.
	Capped []string
	// Part is set if the network is spread over several machines.
	Part *Part
}

// Network is a running network.
type Network struct {
	Config
	ports      ports.Pool
	wiring     *wiring
	relays     *link.Fleet
	index      *Index
	leash      *leash
	client     *http.Client
	validators []*validator       // those on this machine, observers included
	seats      genesis.Validators // the founders and their heirs

	imposing sync.Mutex
	imposed  condition // the last

	stopWatching context.CancelFunc
	watchers     sync.WaitGroup
	firstExit    atomic.Pointer[error] // of a validator, in a run that went on
	log          record.Network
}

// newClient makes the client for the lab's own questions.
func newClient() *http.Client {
	return &http.Client{Transport: &http.Transport{DisableCompression: true, MaxIdleConnsPerHost: accountReaders}}
}

// Start returns once every validator is voting and has a book. If it fails,
// nothing is left running.
func Start(ctx context.Context, cfg Config) (*Network, error) {
	if err := cfg.check(); err != nil {
		return nil, err
	}
	n := &Network{Config: cfg, client: newClient(), imposed: condition{validators: make([]ailments, cfg.Workload.Network.Nodes())}}
	if cfg.Part == nil {
		n.log.Origin = cfg.Describe("local")
	}
	watching, stop := context.WithCancel(context.WithoutCancel(ctx))
	n.stopWatching = stop
	err := n.build()
	launched := time.Now()
	if err == nil {
		err = n.each(func(v *validator) error { return v.suffer(ailments{}) })
	}
	if err == nil {
		n.watch(watching)
	}
	if err == nil && !n.resumes() {
		err = n.each(func(v *validator) error {
			err := v.awaitWork(ctx, 1, n.Patience)
			v.firstStart = time.Since(launched)
			return err
		})
	}
	if err == nil && !n.resumes() {
		behind := n.await(ctx, 1, n.Patience) // so that the samples, which callers go by, show it too
		err = n.each(func(v *validator) error { return behind[v.index] })
	}
	if err != nil {
		err = fmt.Errorf("the network did not start: %w", cmp.Or(context.Cause(ctx), err))
		return nil, errors.Join(err, n.Stop(err))
	}
	if cfg.Part == nil {
		n.watchers.Go(func() { n.log.Origin.RoundTrips = TimeRoundTrips(watching, n.pathsBetweenRegions()) })
	}
	return n, nil
}

func (n *Network) build() (err error) {
	if err := n.clear(); err != nil {
		return err
	}
	if n.leash, err = newLeash(); err != nil {
		return err
	}
	if n.Part != nil {
		n.wiring = n.Part.wire(n.Workload)
	} else if n.wiring, err = wire(n.Workload, &n.ports); err != nil {
		return err
	}
	if n.relays, err = link.Start(n.Relay, n.wiring.routes, n.Workload.Seed); err != nil {
		return err
	}
	if n.index, err = ServeIndex(n.Workload, n.Genesis); err != nil {
		return err
	}
	for i := range n.Workload.Network.Nodes() {
		if n.Part == nil || slices.Contains(n.Part.Local, i) {
			n.validators = append(n.validators, n.newValidator(i, i))
		}
	}
	seatings := decrees.Seatings(n.Workload, n.Genesis)
	n.seats = seatings[len(seatings)-1].Validators
	for i, node := range n.Workload.Replaced() {
		n.validators[node].heir = n.newValidator(node, len(n.Genesis.Validators)+i)
	}
	if n.resumes() {
		return n.each(n.reviveHome)
	}
	return n.writeHomes()
}

// clear removes what an earlier run left.
func (n *Network) clear() error {
	if n.resumes() {
		return errors.Join(record.ClearNetwork(n.Dir), os.MkdirAll(filepath.Join(n.Dir, record.LogsDir), 0o755))
	}
	return errors.Join(ClearRecord(n.Dir), RemoveHomes(n.disk()), removeOurs(filepath.Join(n.Dir, secondMarksDir)))
}

// ClearRecord makes room in dir for the validators' side of a run and their logs.
func ClearRecord(dir string) error {
	logs := filepath.Join(dir, record.LogsDir)
	return errors.Join(record.ClearNetwork(dir), removeOurs(logs), os.MkdirAll(logs, 0o755))
}

// newValidator makes node i as the holder of a seat. For a founder or an observer, that is i too.
func (n *Network) newValidator(i, seat int) *validator {
	name := n.nameOf(i)
	if seat != i {
		name = validatorName(seat)
	}
	home, log := filepath.Join(n.disk(), homesDir, name), filepath.Join(n.Dir, record.LogsDir, name+".log")
	v := &validator{
		index: i, seat: seat, home: config.Home{Dir: home},
		launch: func() (*process, error) {
			command := []string{n.Node, "node"}
			isPardoning := n.pardonsLiars() && !n.Workload.Network.IsObserver(i)
			if isPardoning {
				if err := liar.PardonAll(home); err != nil {
					return nil, err
				}
			}
			if isPardoning || mayLie(n.Workload, i) {
				command = n.Liar
			}
			if n.Capped != nil {
				command = slices.Concat(n.Capped, command[1:])
			}
			cmd := n.Cores.Command(i, len(n.validators), slices.Concat(command, []string{"--home", home}))
			return n.leash.start(cmd, log, func(err error) { n.exited(fmt.Errorf("validator %d %w", seat, err)) })
		},
	}
	url := func(client *redirected, p port) (*redirected, string) {
		host := n.wiring.local(i, v.port(p)).String()
		client.client = n.client
		client.host.Store(&host)
		return client, "http://" + host
	}
	v.api, v.admin = halyardv1connect.NewExchangeClient(url(&v.hosts[0], apiPort)), halyardv1connect.NewAdminClient(url(&v.hosts[1], adminPort))
	return v
}

func (n *Network) watch(ctx context.Context) {
	for _, v := range n.validators {
		n.watchers.Go(func() { v.watch(ctx) })
		if !n.Workload.Network.IsObserver(v.index) {
			n.watchers.Go(func() { n.trace(ctx, v) })
		}
	}
	n.watchers.Go(func() {
		for watch.Sleep(ctx, sampleInterval) == nil {
			if _, err := n.relays.Stats(); err != nil {
				n.Fail(err)
				return
			}
		}
	})
}

// await waits, within patience, for each validator to be at work with its book at
// height. It returns, by validator, what is wrong with those that never were.
func (n *Network) await(ctx context.Context, height unit.Height, patience time.Duration) []error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	behind := make([]error, n.Workload.Network.Nodes())
	for _, v := range n.validators {
		i := v.index
		for behind[i] = lagging(v.sample(), height); behind[i] != nil && watch.Sleep(ctx, sampleInterval/10) == nil; {
			behind[i] = lagging(v.sample(), height)
		}
	}
	return behind
}

// Endpoint is the URL at which the clients of a region reach a validator.
func (n *Network) Endpoint(region, validator int) string {
	return "http://" + n.wiring.api(region, validator)
}

// Run moves the index and injects the faults, taking zero as the workload's time 0.
// height is the chain's at that time. It returns at the workload's end, with every fault lifted.
func (n *Network) Run(ctx context.Context, zero time.Time, height unit.Height) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return n.index.Play(ctx, zero) })
	group.Go(func() error { return n.injectFaults(ctx, zero, FaultOrder(n.Workload, n.Genesis, height)) })
	group.Go(func() error {
		ctx, cancel := context.WithDeadline(ctx, zero.Add(n.Workload.Duration()+n.Patience))
		defer cancel()
		return n.watchHeirs(ctx)
	})
	group.Go(func() error { return n.sampleAccounts(ctx, zero) })
	for _, from := range n.ProfileAt {
		group.Go(func() error { return n.profile(ctx, zero, from) })
	}
	return group.Wait()
}

// Progress sums up the latest samples of the validators that answered.
type Progress struct {
	Up         int
	Height     unit.Height // the greatest
	LowestBook unit.Height
	Resting    uint64        // in the book that is furthest on
	CPU        time.Duration // used by all validators so far
	RSS        uint64        // of all validators
}

// Since describes p, with the cores in use since an earlier Progress.
func (p Progress) Since(before Progress, elapsed time.Duration) string {
	return fmt.Sprintf("%d up, books trail by up to %d, %d resting, %.1f cores, %d MiB",
		p.Up, p.Height-min(p.LowestBook, p.Height), p.Resting, (p.CPU-before.CPU).Seconds()/elapsed.Seconds(), p.RSS>>20)
}

// Progress may be called from any goroutine.
func (n *Network) Progress() Progress {
	var latest []record.Sample
	for _, v := range n.validators {
		latest = append(latest, v.sample())
	}
	return Sum(latest)
}

// Samples returns those taken after a time. It may be called from any goroutine.
func (n *Network) Samples(after unit.Time) (samples []record.Sample) {
	for _, v := range n.validators {
		samples = append(samples, v.samplesAfter(after)...)
	}
	return samples
}

// Sum sums up one sample of each validator.
func Sum(latest []record.Sample) (p Progress) {
	var highestBook unit.Height
	for _, s := range latest {
		p.CPU, p.RSS = p.CPU+s.CPU, p.RSS+s.RSS
		if !s.Up {
			continue
		}
		if p.Up++; p.Up == 1 || s.BookHeight < p.LowestBook {
			p.LowestBook = s.BookHeight
		}
		if s.HasBook && s.BookHeight > highestBook {
			highestBook, p.Resting = s.BookHeight, s.Resting
		}
		p.Height = max(p.Height, s.Height)
	}
	return p
}

// Stop ends every process and saves the network's side of the record. failure is
// what cut the run short, or nil. Without one, a validator that does not stop
// cleanly when asked becomes the record's failure.
func (n *Network) Stop(failure error) error {
	n.stopWatching()
	n.watchers.Wait()
	unclean := n.each(func(v *validator) error { return v.stop(failure == nil) })
	if n.leash != nil {
		n.leash.release()
	}
	if n.index != nil {
		n.index.Close()
	}
	if n.relays != nil {
		n.log.Relays = closeRelays(n.relays)
	}
	n.client.CloseIdleConnections()
	n.ports.Release()

	if exit := n.firstExit.Load(); exit != nil {
		failure = *exit
	}
	if failure = cmp.Or(failure, unclean); failure != nil {
		n.log.Failure = failure.Error()
	}
	return record.WriteNetwork(n.Dir, &n.log, n.Samples(0))
}

func closeRelays(fleet *link.Fleet) record.Relays {
	r := record.Relays{Processes: fleet.Processes()}
	if stats, err := fleet.Stats(); err == nil { // a dead relay has failed the run already
		late := &stats.Lateness
		r.Writes, r.Bytes = stats.Writes, stats.Bytes
		r.LatenessP50, r.LatenessP99, r.LatenessMax = late.Quantile(0.5), late.Quantile(0.99), late.Max
	}
	r.CPU = fleet.Close()
	return r
}

// RemoveHomes frees the disk that a stopped network's validators used. Their logs stay.
func RemoveHomes(dir string) error { return removeOurs(filepath.Join(dir, homesDir)) }

// removeOurs removes what is named for a validator in dir, and dir itself if that was
// all. The user chose where the record goes, and may keep other logs there.
func removeOurs(dir string) error {
	entries, _ := os.ReadDir(dir) // it need not exist
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), validatorPrefix) || strings.HasPrefix(entry.Name(), observerPrefix) {
			if err := os.RemoveAll(filepath.Join(dir, entry.Name())); err != nil {
				return err
			}
		}
	}
	_ = os.Remove(dir)
	return nil
}

// each calls do for all validators at once, and names those for which it fails.
func (n *Network) each(do func(*validator) error) error {
	errs := make([]error, len(n.validators))
	var running sync.WaitGroup
	for i, v := range n.validators {
		running.Go(func() {
			if err := do(v); err != nil {
				errs[i] = fmt.Errorf("validator %d: %w", v.index, err)
			}
		})
	}
	running.Wait()
	return errors.Join(errs...)
}
