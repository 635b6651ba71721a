package rig

import (
	"context"
	"crypto/ed25519"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/lab/run/network"
	"github.com/halyard-exchange/halyard/lab/workload"
	"github.com/halyard-exchange/halyard/lab/workload/keyring"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// The requests of each tick are signed together, as one round.
	tick = 5 * time.Millisecond
	// mostAhead is how long before it is due a round may be signed.
	mostAhead = 40 * time.Second
)

// A load turns a workload's messages into signed requests, and hands each to its lane when it is due.
type load struct {
	workload    *workload.Workload
	genesis     *genesis.Genesis
	index       *network.Index
	peers       []*mesh.Mesh
	preloadRate float64

	begin, zero time.Time   // of the preload, and of the workload
	height      unit.Height // at begin

	lateness atomic.Int64 // the most milliseconds by which a round has been late
}

// A request is one envelope, before and after it is signed.
type request struct {
	account int
	nonce   unit.ID
	actions []envelope.Action // nil once it is signed, since the rounds that wait would take gigabytes
	count   int               // of its actions
	raw     []byte
}

type round struct {
	due      time.Time
	requests []request
	signed   chan struct{} // closed when they are
}

// send plays the whole workload, unless ctx ends first.
func (l *load) send(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	toSign, toPush := make(chan *round, mostAhead/tick), make(chan *round, mostAhead/tick)
	keys := make([]func() ed25519.PrivateKey, len(l.workload.Population)+1)
	for i := range keys {
		keys[i] = sync.OnceValue(func() ed25519.PrivateKey { return keyring.Account(l.workload.Seed, i) })
	}
	for range max(runtime.GOMAXPROCS(0)-1, 1) {
		group.Go(func() error { return l.sign(ctx, toSign, keys) })
	}
	group.Go(func() error {
		defer close(toSign)
		defer close(toPush)
		l.compose(func(r *round) bool {
			select {
			case toPush <- r:
				toSign <- r // which has room, as toPush had
				return true
			case <-ctx.Done():
				return false
			}
		})
		return nil
	})
	l.push(ctx, toPush)
	return group.Wait()
}

// compose yields a round for every tick.
func (l *load) compose(yield func(*round) bool) {
	nonces := make([]unit.ID, len(l.workload.Population)+1) // the next of each account
	ids := []unit.ID{0}                                     // of the workload's orders, which it numbers from 1
	current := &round{due: l.begin, signed: make(chan struct{})}
	add := func(r workload.Request, at time.Time) bool {
		for at.After(current.due) {
			if !yield(current) {
				return false
			}
			current = &round{due: current.due.Add(tick), signed: make(chan struct{})}
		}
		q := request{account: r.Account, nonce: max(nonces[r.Account], unit.ID(unit.TimeOf(at))), count: len(r.Messages)}
		nonces[r.Account] = q.nonce + unit.ID(q.count)
		q.actions = make([]envelope.Action, q.count)
		for i, m := range r.Messages {
			if m.Kind == workload.Cancel {
				q.actions[i] = envelope.Action{Kind: envelope.Cancel, Target: ids[m.Order]}
			} else {
				q.actions[i] = envelope.Action{Kind: envelope.Place, Order: l.orderOf(m)}
				ids = append(ids, q.nonce+unit.ID(i))
			}
		}
		current.requests = append(current.requests, q)
		return true
	}
	stream := l.workload.Stream()
	for r := range stream.Preload() {
		if !add(r, l.begin.Add(time.Duration(float64(len(ids))/l.preloadRate*float64(time.Second)))) {
			return
		}
	}
	for r := range stream.Run() {
		if !add(r, l.zero.Add(r.At)) {
			return
		}
	}
	yield(current)
}

var timesInForce = [...]envelope.TimeInForce{
	workload.PostOnly: envelope.PostOnly, workload.Limit: envelope.Limit, workload.IOC: envelope.IOC, workload.ReduceOnly: envelope.IOC,
}

func (l *load) orderOf(m workload.Message) envelope.Order {
	blocks := (l.zero.Sub(l.begin) + m.Expires) / l.genesis.Rules.BlockInterval.Duration()
	return envelope.Order{
		Market: unit.Market(m.Market - 1), Side: unit.Side(m.Side), TimeInForce: timesInForce[m.Kind], ReduceOnly: m.Kind == workload.ReduceOnly,
		Price: unit.Ticks(m.Price), Size: unit.Lots(m.Size), Expiry: l.height + 1 + unit.Height(blocks),
	}
}

func (l *load) sign(ctx context.Context, rounds <-chan *round, keys []func() ed25519.PrivateKey) error {
	for r := range rounds {
		for i := 0; i < len(r.requests) && ctx.Err() == nil; i++ {
			q := &r.requests[i]
			key := keys[q.account]()
			e, err := envelope.Sign(l.genesis.ChainID, key, unit.Key(key[ed25519.SeedSize:]).Address(), q.nonce, q.actions...)
			if err != nil {
				return err
			}
			q.raw, q.actions = e.Raw, nil
		}
		close(r.signed)
	}
	return nil
}

// push gives each request to its account's lane. A lane seals every ticksPerSeal ticks, and the lanes take turns.
func (l *load) push(ctx context.Context, rounds <-chan *round) {
	lanes := make([]*origin, len(l.peers))
	for i, peer := range l.peers {
		lanes[i] = newOrigin(l, unit.Validator(i+1), peer)
	}
	ticks := 0
	for r := range rounds {
		select {
		case <-r.signed:
		case <-ctx.Done():
		}
		if ctx.Err() != nil || watch.Sleep(ctx, time.Until(r.due)) != nil {
			return
		}
		l.lateness.Store(max(l.lateness.Load(), time.Since(r.due).Milliseconds()))
		for _, q := range r.requests {
			lane := lanes[q.account%len(lanes)]
			lane.waiting = append(lane.waiting, q)
		}
		for i := ticks % ticksPerSeal; i < len(lanes); i += ticksPerSeal {
			lanes[i].seal()
		}
		ticks++
	}
}
