// Command tree runs a devnet with its bots, and a crowd of observers that are given only its hubs as seeds, each in a
// process of its own. It reports how long after its votes a block reaches the farthest of them, before and after it has
// killed some, and fails if that is over the limit. Run it with "make tree".
//
// With -genesis and -seeds it runs only the crowd, below a network that is already running. Several machines can do that at once.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/devnet"
	"github.com/halyard-exchange/halyard/internal/devnet/ports"
	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/internal/serve/health"
	"github.com/halyard-exchange/halyard/protocol/genesis"
)

var (
	binary     = flag.String("halyard", "bin/halyard", "the node's binary")
	outDir     = flag.String("out", "out/tree", "the folder for the nodes, which is replaced, and is kept if the run fails")
	validators = flag.Int("validators", 4, "how many validate")
	hubs       = flag.Int("hubs", 4, "how many observers the validators admit")
	observers  = flag.Int("observers", 100, "how many more find their own parents")
	kill       = flag.Float64("kill", 0.1, "the share of those that are killed at once")
	phase      = flag.Duration("phase", 20*time.Second, "how long to measure before the kill, and after it")
	limit      = flag.Duration("limit", time.Second, "the longest that a block may take to reach any observer")
	seed       = flag.Uint64("seed", 1, "of the draw of those to kill")

	genesisFile = flag.String("genesis", "", "that of a running network, in place of the devnet")
	seeds       = flag.String("seeds", "", "the follow ports of that network's hubs, as HOST:PORT,...")
	firstPort   = flag.Int("first-port", 12000, "with -genesis: the first of the crowd's follow ports, which other machines dial")
	calmAfter   = flag.Duration("calm-after", 0, "begin to measure this long after the start, so that machines that start together kill together")
)

const (
	startEvery = 50 * time.Millisecond
	// sampleEvery is shorter than the blocks over which an observer reports its worst delay.
	sampleEvery = 2 * time.Second
	// settle lets the blocks that were fetched at the start drop out of that.
	settle   = 12 * time.Second
	patience = 3 * time.Minute
)

// An observer is one of the crowd.
type observer struct {
	admin    string
	cmd      *exec.Cmd
	lifeline io.Closer
}

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	err := os.RemoveAll(*outDir)
	if err == nil {
		err = run(ctx)
	}
	if err == nil {
		err = os.RemoveAll(*outDir)
	}
	if err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context) error {
	if (*genesisFile == "") != (*seeds == "") {
		return errors.New("-genesis and -seeds go together")
	}
	if *genesisFile != "" {
		return growAndPrune(ctx, *genesisFile, strings.Split(*seeds, ","))
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	network, ready := filepath.Join(*outDir, "devnet"), make(chan struct{})
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		return devnet.Run(ctx, devnet.Options{
			Dir: network, Binary: *binary, Validators: *validators, Observers: *hubs, Bots: true, Out: os.Stderr,
			Ready: func(*genesis.Genesis, config.Directory) { close(ready) },
		})
	})
	group.Go(func() error {
		defer stop()
		select {
		case <-ready:
			return growBelowDevnet(ctx, network)
		case <-ctx.Done():
			return ctx.Err()
		}
	})
	return group.Wait()
}

func growBelowDevnet(ctx context.Context, network string) error {
	var seeds []string
	for hub := range *hubs {
		settings, err := config.ReadConfig(filepath.Join(network, fmt.Sprint("observer-", hub)))
		if err != nil {
			return err
		}
		seeds = append(seeds, settings.Listen.Follow)
	}
	return growAndPrune(ctx, filepath.Join(network, config.GenesisFile), seeds)
}

func growAndPrune(ctx context.Context, genesisFile string, seeds []string) error {
	began := time.Now()
	if err := os.MkdirAll(*outDir, 0o755); err != nil {
		return err
	}
	var pool ports.Pool
	defer pool.Release()
	var crowd []*observer
	defer func() {
		for _, o := range crowd {
			o.kill()
		}
	}()
	common := []string{"node", "--until-stdin-closes", "--genesis", genesisFile}
	for _, seed := range seeds {
		common = append(common, "--seed", seed)
	}
	for i := range *observers {
		o, err := start(&pool, i, common)
		if err != nil {
			return err
		}
		crowd = append(crowd, o)
		if err := watch.Sleep(ctx, startEvery); err != nil {
			return err
		}
	}
	if err := awaitAll(ctx, crowd); err != nil {
		return err
	}
	if wait := *calmAfter - time.Since(began); wait < 0 && *calmAfter > 0 {
		log.Printf("the crowd has settled %v too late to be measured with the other machines", -wait)
	} else if err := watch.Sleep(ctx, wait); err != nil {
		return err
	}
	calm := measure(ctx, "calm", crowd)
	rand.New(rand.NewPCG(*seed, 0)).Shuffle(len(crowd), func(i, j int) { crowd[i], crowd[j] = crowd[j], crowd[i] })
	killed := int(*kill * float64(len(crowd)))
	for _, o := range crowd[:killed] {
		_ = o.cmd.Process.Kill() // fails only if it has ended
	}
	return errors.Join(calm, measure(ctx, fmt.Sprintf("after %d were killed", killed), crowd[killed:]))
}

func start(pool *ports.Pool, number int, common []string) (o *observer, err error) {
	home := filepath.Join(*outDir, fmt.Sprint(number))
	o, args := new(observer), append(slices.Clone(common), "--home", home)
	for _, name := range []string{"--api", "--follow", "--admin"} {
		address, err := pool.Take()
		if err != nil {
			return nil, err
		}
		if name == "--follow" && *genesisFile != "" {
			args = append(args, name, fmt.Sprint(":", *firstPort+number))
			continue
		}
		args, o.admin = append(args, name, address.String()), address.String()
	}
	logFile, err := os.Create(home + ".log")
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	o.cmd = exec.Command(*binary, args...)
	o.cmd.Stderr = logFile
	// Each would otherwise size itself as if the machine were its own. The user's own settings come last, and win.
	o.cmd.Env = append([]string{"GOMAXPROCS=2", "GOGC=100"}, os.Environ()...)
	if o.lifeline, err = o.cmd.StdinPipe(); err != nil {
		return nil, err
	}
	return o, o.cmd.Start()
}

func (o *observer) kill() {
	_ = o.cmd.Process.Kill() // fails only if it has ended
	_ = o.cmd.Wait()
}

// reports has nil for each observer that does not answer.
func reports(crowd []*observer) []*health.Report {
	all, client := make([]*health.Report, len(crowd)), http.Client{Timeout: 5 * time.Second}
	var asking errgroup.Group
	asking.SetLimit(16)
	for i, o := range crowd {
		asking.Go(func() error {
			response, err := client.Get("http://" + o.admin + "/status")
			if err != nil {
				return err
			}
			defer response.Body.Close()
			return json.NewDecoder(response.Body).Decode(&all[i])
		})
	}
	_ = asking.Wait() // The nil says so.
	return all
}

func isServing(r *health.Report) bool { return r != nil && r.Ledger.Current && r.Book.Held }

func awaitAll(ctx context.Context, crowd []*observer) error {
	began := time.Now()
	for {
		waiting := len(slices.DeleteFunc(reports(crowd), isServing))
		if waiting == 0 {
			log.Printf("all %d serve, %v after the last was started", len(crowd), time.Since(began).Round(time.Second))
			return watch.Sleep(ctx, settle)
		}
		if time.Since(began) > patience {
			return fmt.Errorf("%d observers do not serve after %v", waiting, patience)
		}
		if err := watch.Sleep(ctx, sampleEvery); err != nil {
			return err
		}
	}
}

// measure counts every block of the phase, at every observer.
func measure(ctx context.Context, name string, crowd []*observer) error {
	worst, failing := make([]time.Duration, len(crowd)), map[int]bool{}
	var last []*health.Report
	for began := time.Now(); time.Since(began) < *phase; {
		if err := watch.Sleep(ctx, sampleEvery); err != nil {
			return err
		}
		last = reports(crowd)
		for i, r := range last {
			if isServing(r) {
				worst[i] = max(worst[i], r.Observer.WorstDelay)
			} else {
				failing[i] = true
			}
		}
	}
	tiers, parents := map[int]int{}, map[int]int{}
	for _, r := range slices.DeleteFunc(last, func(r *health.Report) bool { return !isServing(r) }) {
		tiers[r.Observer.Tier]++
		parents[r.Observer.Up()]++
	}
	slices.Sort(worst)
	farthest := worst[len(worst)-1].Round(time.Millisecond)
	log.Printf("%s: the latest block took %v to the median observer and %v to the farthest; %d of %d ceased to serve; by tier %v; by parents %v",
		name, worst[len(worst)/2].Round(time.Millisecond), farthest, len(failing), len(crowd), tiers, parents)
	if farthest > *limit || len(failing) > 0 {
		return fmt.Errorf("%s: the limit of %v is missed", name, *limit)
	}
	return nil
}
