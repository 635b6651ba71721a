// Package devnet runs a whole network on one machine, for trying Halyard out
// and for developing against it: real validator processes on loopback, a
// simulated price feed, a faucet and a few trading bots.
package devnet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/devnet/bots"
	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/internal/orders/feed"
	"github.com/halyard-exchange/halyard/internal/store/seating"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/halyardv1/halyardv1connect"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Bounds on a devnet's size.
const (
	DefaultValidators = 4
	MaxValidators     = 150
	MaxObservers      = 32
)

const (
	priceInterval = 500 * time.Millisecond
	readyPoll     = 100 * time.Millisecond
	readyPatience = 5 * time.Minute
)

// ErrOptions is wrapped by every complaint about Options.
var ErrOptions = errors.New("bad_flag")

// Options describe a devnet.
type Options struct {
	Dir        string            // resumed if it holds a devnet
	Binary     string            // the halyard executable
	Validators int               // 0 for as many as Dir holds, or else DefaultValidators
	Observers  int               // with any, traders are told only of these
	APIPort    int               // observer i, or else validator i, serves traders on APIPort+i; 0 for any free ports
	Funds      []genesis.Account // in the genesis of a new devnet
	Bots       bool
	Out        io.Writer // for progress, and news of validators that stop

	// Contracts, if set, is the built contracts/ folder of the source. The devnet then runs an EVM chain and a bridge to it.
	Contracts string
	// FundingInterval is that of a new devnet. 0 leaves the default.
	FundingInterval time.Duration
	// DecreeNotice, unless it is 0, is that of a new devnet.
	DecreeNotice unit.Height
	// Protocol, unless it is 0, is the one with which a new devnet begins.
	Protocol genesis.Protocol
	// RoundTrip, if not 0, gives a new devnet the block interval of a network with those distances.
	RoundTrip time.Duration
	// MainnetReplay has a new devnet accept what is signed for Hyperliquid's mainnet.
	MainnetReplay bool

	// Ready is called once, when every validator is trading.
	Ready func(*genesis.Genesis, config.Directory)
}

// Run runs a devnet until ctx ends, and leaves no process behind.
func Run(ctx context.Context, o Options) error {
	if o.Validators < 0 || o.Validators > MaxValidators {
		return fmt.Errorf("%w: --validators must be from 1 to %d", ErrOptions, MaxValidators)
	}
	if o.Observers < 0 || o.Observers > MaxObservers {
		return fmt.Errorf("%w: --observers must be from 0 to %d", ErrOptions, MaxObservers)
	}
	claim, err := lock(o.Dir)
	if err != nil {
		return err
	}
	defer claim.Close()
	g, err := o.stored()
	if err != nil {
		return err
	}
	n, verb := cmp.Or(o.Validators, DefaultValidators), "Starting"
	if g != nil {
		n, verb = len(g.Validators), "Resuming"
		if err := o.upgrade(g); err != nil {
			return err
		}
	}
	s, err := findSites(n, o.Observers, o.APIPort)
	if err != nil {
		return err
	}
	defer s.release()
	if g == nil {
		if g, err = o.found(s); err != nil {
			return err
		}
	}
	if o.Contracts != "" {
		chain, err := o.startChain(ctx, g, s)
		if err != nil {
			return err
		}
		defer chain.Stop()
	}
	if err := o.placeObservers(s); err != nil {
		return err
	}
	if err := o.move(s); err != nil {
		return err
	}
	fmt.Fprintf(o.Out, "%s %s in %s ...\n", verb, g.ChainID, o.Dir)
	d := &devnet{Options: o, genesis: g, sites: s, directory: s.directory(), exited: make(chan *process, n+o.Observers)}
	if err := d.run(ctx); ctx.Err() == nil {
		return err
	}
	fmt.Fprintln(o.Out, "\nStopped. The same command resumes this devnet.")
	return nil
}

type devnet struct {
	Options
	genesis   *genesis.Genesis
	sites     *sites
	directory config.Directory
	processes []*process
	exited    chan *process
	apis      []string // of the processes
}

func (d *devnet) run(ctx context.Context) error {
	defer func() { stopAll(d.processes) }()
	var services sync.WaitGroup
	defer services.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()

	if _, err := d.directory.Write(d.Dir); err != nil {
		return err
	}
	faucet, err := openFaucet(d.Dir, d.genesis, d.directory.Endpoints)
	if err != nil {
		return err
	}
	defer faucet.client.Close()
	services.Go(func() { d.serve(ctx, faucet) })
	if err := d.startNodes(); err != nil {
		return err
	}
	starting, started := context.WithCancel(ctx)
	services.Go(func() { d.giveGoAheads(starting) })
	err = d.awaitTrading(ctx)
	if started(); err != nil {
		return err
	}
	if d.Contracts != "" {
		if err := d.startBridge(ctx, &services, faucet.key); err != nil {
			return err
		}
	}
	botsFailed := make(chan error, 1)
	if d.Bots {
		services.Go(func() { botsFailed <- d.runBots(ctx) })
	}
	d.Ready(d.genesis, d.directory)
	return d.watch(ctx, botsFailed)
}

// startNodes starts the validators that have not retired, and then the observers.
func (d *devnet) startNodes() error {
	validators, seats := len(d.genesis.Validators), d.newestSeats()
	for i, at := range slices.Concat(d.sites.listens, d.sites.observers) {
		name, home := fmt.Sprint("validator ", i), config.HomeOf(d.Dir, i)
		if i >= validators {
			name, home = fmt.Sprint("observer ", i-validators), observerHome(d.Dir, i-validators)
		} else if seats.IsRetired(unit.Validator(i)) {
			fmt.Fprintf(d.Out, "A decree has retired %s, so it is not started.\n", name)
			continue
		}
		p, err := startProcess(d.Binary, home, name, validators+d.Observers, d.exited)
		if err != nil {
			return err
		}
		d.processes, d.apis = append(d.processes, p), append(d.apis, "http://"+at.API)
	}
	return nil
}

// newestSeats are those after the last handover that any validator has seen. A leaver may have been down at its own.
func (d *devnet) newestSeats() genesis.Validators {
	newest, since := d.genesis.Validators, unit.Height(0)
	for i := range d.genesis.Validators {
		seats, err := seating.Open(filepath.Join(config.HomeOf(d.Dir, i), seating.FileName), d.genesis, slog.New(slog.DiscardHandler))
		if err == nil && seats.Reached() > since {
			since = seats.Reached()
			newest = seats.Charters().TermsAt(since).Validators
		}
	}
	return newest
}

// serve runs the price feed and the faucet.
func (d *devnet) serve(ctx context.Context, faucet http.Handler) {
	prices, mux := feed.NewServer(d.genesis), http.NewServeMux()
	mux.Handle("GET /prices", prices)
	mux.Handle("POST /fund", faucet)
	terms := d.followTerms(ctx)
	pinned := newPins(terms)
	mux.Handle("POST /index", pinned)
	server := &http.Server{Handler: mux, ReadHeaderTimeout: 10 * time.Second}
	defer server.Close()
	go server.Serve(d.sites.services)
	for ticks := time.Tick(priceInterval); ; {
		newest := terms()
		prices.SetUnder(newest, pinned.over(index(newest, time.Now())))
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
	}
}

// followTerms keeps up with the network's decrees until ctx ends, so that the feed prices the markets that they list.
func (d *devnet) followTerms(ctx context.Context) func() *genesis.Genesis {
	terms := watch.New(d.genesis)
	go func() {
		c, err := client.New(client.Config{Genesis: d.genesis, Endpoints: d.directory.Endpoints})
		if err != nil {
			return // The faucet's client has failed in the same way.
		}
		defer c.Close()
		for watch.Sleep(ctx, 2*time.Second) == nil {
			if charters, _, err := c.Charters(ctx); err == nil {
				terms.Store(charters.Newest())
			}
		}
	}()
	return terms.Load
}

// awaitTrading waits until each node's book has followed a block made in
// this run, so that the first order sent finds everything working.
func (d *devnet) awaitTrading(ctx context.Context) error {
	began, deadline := time.Now(), time.After(readyPatience)
	for i, api := range d.apis {
		for !d.trading(ctx, api, began) {
			select {
			case <-ctx.Done():
				return ctx.Err()
			case p := <-d.exited:
				return errors.New(p.obituary())
			case <-deadline:
				late := d.processes[i]
				return fmt.Errorf("%s is not trading after %v: see %s", late.name, readyPatience, late.logPath())
			case <-time.After(readyPoll):
			}
		}
	}
	return nil
}

func (d *devnet) trading(ctx context.Context, endpoint string, since time.Time) bool {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	exchange := halyardv1connect.NewExchangeClient(http.DefaultClient, endpoint)
	response, err := exchange.GetStatus(ctx, connect.NewRequest(&halyardv1.GetStatusRequest{}))
	if err != nil {
		return false
	}
	s := response.Msg
	// A network that resumes resets its book, and then refuses IDs up to a floor.
	current := s.Time > max(since.UnixMicro(), int64(s.IdFloor))
	atWork := s.Witnessing || s.Observer && s.HasBook
	return atWork && !s.CatchingUp && current && d.knowsAll(ctx, exchange) && priced(ctx, exchange)
}

// priced reports whether every index is fresh. Until then no money can move.
func priced(ctx context.Context, exchange halyardv1connect.ExchangeClient) bool {
	response, err := exchange.GetMarkets(ctx, connect.NewRequest(&halyardv1.GetMarketsRequest{}))
	return err == nil && !slices.ContainsFunc(response.Msg.Markets, (*halyardv1.Market).GetStale)
}

// knowsAll reports whether a validator has heard where all the others that the devnet runs are. A
// trading screen that it served sooner could not fail over to them.
func (d *devnet) knowsAll(ctx context.Context, exchange halyardv1connect.ExchangeClient) bool {
	response, err := exchange.GetNetwork(ctx, connect.NewRequest(&halyardv1.GetNetworkRequest{}))
	unheard := func(v *halyardv1.NetworkValidator) bool {
		return v.LastHeard == 0 && v.Power > 0 && int(v.Index) < len(d.genesis.Validators)
	}
	return err == nil && !slices.ContainsFunc(response.Msg.Validators, unheard)
}

// watch carries on when a validator stops: killing one is a thing to try.
func (d *devnet) watch(ctx context.Context, botsFailed <-chan error) error {
	for running := len(d.processes); running > 0; {
		select {
		case <-ctx.Done():
			return nil
		case err := <-botsFailed:
			if ctx.Err() == nil {
				fmt.Fprintf(d.Out, "\nThe bots stopped: %v\n", err)
			}
		case p := <-d.exited:
			running--
			fmt.Fprintf(d.Out, "\n%s\nTo bring it back, in another terminal: %s node --home %s\n", p.obituary(), d.Binary, p.home)
		}
	}
	return errors.New("all the validators that the devnet started have stopped")
}

// botAccounts are funded even in a devnet that begins without bots, as it may resume with them.
func botAccounts(chainID string) (accounts []genesis.Account) {
	for _, address := range bots.Accounts(chainID) {
		accounts = append(accounts, genesis.Account{Address: address, Collateral: bots.Collateral})
	}
	return accounts
}

func (d *devnet) runBots(ctx context.Context) error {
	log, err := os.Create(filepath.Join(d.Dir, botsLogFile))
	if err != nil {
		return err
	}
	defer log.Close()
	return bots.Run(ctx, d.genesis, d.directory.Endpoints, slog.New(slog.NewTextHandler(log, nil)))
}
