package hosts

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/halyard-exchange/halyard/lab/judge/report"
	"github.com/halyard-exchange/halyard/lab/record"
	"github.com/halyard-exchange/halyard/lab/run/network"
	"github.com/halyard-exchange/halyard/lab/run/play"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// The folders of a host and of a shard. The collector's record is beside them.
const (
	hostDir  = "host"
	shardDir = "shard"
)

// linger is how long a machine keeps its last notice up for the others to see.
const linger = 2 * time.Second

// Config is what one machine needs besides the Plan.
type Config struct {
	// Config gives every role its Dir, Patience and Say, and says how a host runs its
	// validators. Join sets the Genesis, Fail and Part.
	network.Config
	Name   string // this machine's, in the plan
	Disk   string // the folder for validators' homes, if not in Dir
	Resume bool   // this host is back from a loss of power

	// ZeroAfter, unless 0, puts time 0 that long after the collector starts. Otherwise
	// it follows the preload at once.
	ZeroAfter time.Duration
	// Timed is told time 0, and Figures the report as soon as the collector has it.
	Timed   func(zero time.Time)
	Figures func(*report.Report)
}

// A member is this machine.
type member struct {
	*Plan
	Config
	self   *machine
	began  time.Time
	board  *board
	client *http.Client

	net    atomic.Pointer[network.Network] // once a host has one
	player atomic.Pointer[play.Player]     // once a shard has one
	logged chan struct{}                   // closed when a shard's log is whole

	mu      sync.Mutex
	trouble []string
	origin  record.Origin // this machine's part
}

// Join plays this machine's roles until the collector has all that it needs. On the
// collector it returns the report, and cfg.Dir then holds a record that can be checked,
// though it may say that the run failed after the load.
func (p *Plan) Join(ctx context.Context, cfg Config) (r *report.Report, err error) {
	dialer := &net.Dialer{Timeout: dialTimeout}
	me := &member{
		Plan: p, Config: cfg, self: p.find(cfg.Name), began: time.Now(), board: newBoard(), logged: make(chan struct{}),
		client: &http.Client{Transport: &http.Transport{DialContext: dialer.DialContext, DisableCompression: true, MaxIdleConnsPerHost: fetchers}},
	}
	defer me.client.CloseIdleConnections()
	switch {
	case me.self == nil:
		return nil, fmt.Errorf("%q is none of the run's machines", cfg.Name)
	case cfg.Resume && (me.self.accounts > 0 || me.self == p.collector):
		return nil, errors.New("only a machine that runs nothing but validators can resume")
	}
	me.origin = cfg.Describe(cfg.Name)
	server, err := me.serve()
	if err != nil {
		return nil, err
	}
	defer server.Close()

	group, roles := errgroup.WithContext(ctx)
	role := func(has bool, play func(context.Context) error) {
		if has {
			group.Go(func() error { return play(roles) })
		}
	}
	role(len(me.self.validators) > 0, me.host)
	role(me.self.accounts > 0, me.shard)
	role(me.self == p.collector, func(ctx context.Context) (err error) { r, err = me.collect(ctx); return err })
	role(true, me.measureRoundTrips)
	role(true, me.stay)
	if err = group.Wait(); err != nil {
		me.board.fail(err)
	}
	if err != nil || me.self == p.collector {
		time.Sleep(linger)
	}
	return r, err
}

// measureRoundTrips times a request to one host of each region, once all hosts are up.
func (me *member) measureRoundTrips(ctx context.Context) error {
	if _, err := open.await(ctx, me, me.collector); err != nil {
		return err
	}
	net := me.workload.Network
	urls := map[network.Path]string{}
	for _, host := range me.hosts {
		if host != me.self {
			region := net.Regions[net.RegionOf[host.validators[0]]]
			urls[network.Path{From: me.Name, To: region}] = fmt.Sprintf("http://%v", host.board)
		}
	}
	trips := network.TimeRoundTrips(ctx, urls)
	me.mu.Lock()
	defer me.mu.Unlock()
	me.origin.RoundTrips = trips
	return nil
}

// stay returns when the collector has all that it needs of this machine, or fails.
func (me *member) stay(ctx context.Context) error {
	last := gathered
	if len(me.self.validators) == 0 {
		last = drained
	}
	_, err := last.await(ctx, me, me.collector)
	return err
}

func (me *member) serve() (*http.Server, error) {
	address := netip.AddrPortFrom(network.Binding(me.self.board.Addr()), me.self.board.Port())
	listener, err := net.Listen("tcp4", address.String())
	if err != nil {
		return nil, err
	}
	mux, prefix := http.NewServeMux(), "/"+me.id+"/"
	mux.Handle("GET "+prefix+"{notice}", me.board)
	mux.HandleFunc("GET "+prefix+statusPath, me.serveStatus)
	mux.HandleFunc("GET "+prefix+logPath, me.serveLog)
	for _, folder := range sharedFolders {
		path := prefix + filesPath + folder + "/"
		mux.Handle("GET "+path, http.StripPrefix(path, http.FileServerFS(os.DirFS(filepath.Join(me.Dir, hostDir, folder)))))
	}
	mux.HandleFunc("/", func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, "it was started with another workload or other machines", http.StatusConflict)
	})
	server := &http.Server{Handler: mux, ReadHeaderTimeout: dialTimeout}
	go server.Serve(listener) // until Close
	return server, nil
}

func (me *member) serveStatus(w http.ResponseWriter, r *http.Request) {
	s := status{Began: unit.TimeOf(me.began), Now: unit.TimeOf(time.Now())}
	if net := me.net.Load(); net != nil {
		after, _ := strconv.ParseInt(r.FormValue("after"), 10, 64) // without one, all samples
		s.Samples = net.Samples(unit.Time(after))
	}
	if player := me.player.Load(); player != nil {
		s.Clients = new(player.Progress())
	}
	me.mu.Lock()
	s.Origin = me.origin
	s.Trouble = slices.Clone(me.trouble)
	me.mu.Unlock()
	answer(w, s)
}

// genesis waits for the collector to found the chain.
func (me *member) genesis(ctx context.Context) (*genesis.Genesis, error) {
	at, err := founded.await(ctx, me, me.collector)
	if err != nil {
		return nil, err
	}
	return network.Genesis(me.workload, at)
}

func (me *member) timing(ctx context.Context) (timing, error) {
	t, err := timed.await(ctx, me, me.collector)
	if err == nil {
		me.Timed(t.Zero)
	}
	return t, err
}

// forEach calls do for all the machines at once. The first error ends the others' context.
func forEach(ctx context.Context, machines []*machine, do func(context.Context, int, *machine) error) error {
	group, each := errgroup.WithContext(ctx)
	for i, m := range machines {
		group.Go(func() error { return do(each, i, m) })
	}
	err := group.Wait()
	return cmp.Or(context.Cause(ctx), err)
}
