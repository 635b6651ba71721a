package network

import (
	"context"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/orders/feed"
	"github.com/halyard-exchange/halyard/lab/workload"
	"github.com/halyard-exchange/halyard/lab/workload/decrees"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// An Index publishes the workload's prices to every validator, with no delay. It
// holds the first prices through the preload, and the last after the run.
type Index struct {
	URL      string
	workload *workload.Workload
	feed     *feed.Server
	Close    func()

	mu     sync.Mutex
	prices []unit.Ticks
}

// ServeIndex publishes the first prices on a loopback port.
func ServeIndex(w *workload.Workload, g *genesis.Genesis) (*Index, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	x := &Index{URL: "ws://" + listener.Addr().String(), workload: w, feed: feed.NewServer(decrees.AllMarkets(w, g))}
	x.move(w.Index[0])
	ctx, cancel := context.WithCancel(context.Background())
	server := &http.Server{Handler: x.feed, BaseContext: func(net.Listener) context.Context { return ctx }}
	x.Close = func() {
		cancel()
		_ = server.Close()
	}
	go server.Serve(listener) // until Close
	go x.keepFresh(ctx)
	return x, nil
}

// keepFresh repeats the prices, so that an index that stands still is not taken for a dead one.
func (x *Index) keepFresh(ctx context.Context) {
	for watch.Sleep(ctx, feed.MaxAge/5) == nil {
		x.mu.Lock()
		x.feed.Set(x.prices)
		x.mu.Unlock()
	}
}

// Play moves the prices as the workload does, taking zero as its time 0.
func (x *Index) Play(ctx context.Context, zero time.Time) error {
	for _, step := range x.workload.Index {
		if watch.Sleep(ctx, time.Until(zero.Add(step.At))) != nil {
			return context.Cause(ctx)
		}
		x.move(step)
	}
	return nil
}

func (x *Index) move(step workload.IndexStep) {
	all := step.Prices
	if x.workload.Variety.Teams > 0 {
		all = append(slices.Clip(all), workload.WildPrice(step.At), workload.StartPrice)
	}
	for _, like := range x.workload.Listings() {
		all = append(slices.Clip(all), all[like-1])
	}
	prices, tick := make([]unit.Ticks, len(all)), x.workload.Markets.Tick
	for i, price := range all {
		prices[i] = max(1, unit.Ticks((price+tick/2)/tick))
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	x.prices = prices
	x.feed.Set(prices)
}

// Prices are the present ones, by market. The caller must not change them.
func (x *Index) Prices() []unit.Ticks {
	x.mu.Lock()
	defer x.mu.Unlock()
	return x.prices
}
