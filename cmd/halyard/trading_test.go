package main

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/halyardv1/halyardv1connect"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// In each turn so many buys and sells cross, and each trader replaces so many quotes.
	pairsAtOnce, quotesAtOnce = 20, 100
	orderSize                 = 100
	// longestGap between blocks allows for a proposer's timeout, on a loaded laptop.
	longestGap = 10 * time.Second
)

// trading is load on a network, and a record of what its clients were told. A
// buyer and a seller cross in one market and quote in another, as fast as blocks come.
type trading struct {
	*user
	genesis   *genesis.Genesis
	endpoints []string
	traders   [2]*client.Client // by side
	resting   *client.Ticket    // far from the price, from the start

	ctx              context.Context
	stopping         atomic.Bool
	crossing, others sync.WaitGroup
	turns            atomic.Int64
	halts            chan chan struct{}  // begins one between two turns, until the inner one is closed
	halted           [2][]*client.Ticket // the orders of halts, by side
	traded           unit.Lots           // by each side, as its orders' outcomes say
	commands         period              // see withoutAQuorum

	mu     sync.Mutex
	fills  []client.Fill // as they were streamed
	newest client.Block
	gaps   []period // between blocks, from the first fill on
}

type period struct{ from, to unit.Time }

func startTrading(u *user, network string, custodian ed25519.PrivateKey) *trading {
	t := u.t
	ctx, cancel := context.WithTimeout(t.Context(), 2*patience)
	l := &trading{user: u, ctx: ctx, halts: make(chan chan struct{})}
	t.Cleanup(func() { cancel(); l.crossing.Wait(); l.others.Wait() })
	var directory config.Directory
	must(t, json.Unmarshal([]byte(read(t, filepath.Join(network, "network.json"))), &directory))
	g, err := config.ReadGenesis(filepath.Join(network, directory.Genesis))
	must(t, err)
	l.genesis, l.endpoints = g, directory.Endpoints

	const collateral = 10_000_000 * unit.USD
	var accounts []unit.Address
	for side := range l.traders {
		key := config.NewKey()
		l.traders[side] = l.connect(key, slices.Concat(l.endpoints[side:], l.endpoints[:side])...)
		accounts = append(accounts, signature.KeyOf(key).Address())
	}
	soon, done := context.WithTimeout(ctx, patience/2)
	defer done()
	for i, account := range accounts {
		number := uint64(i + 1)
		r, err := l.traders[0].Do(soon, client.Deposit(number, account, collateral, client.Attest(g.AttestedChain(), 0, custodian, number, account, collateral)))
		if err != nil || r.Status != block.Done {
			t.Fatalf("deposit %d: %+v, %v", number, r, err)
		}
	}
	u.await("the seller's deposit", func() bool { _, err := l.traders[1].Holdings(ctx, l.traders[1].Account()); return err == nil })
	tickets, err := l.traders[0].Send(ctx, client.Place(envelope.Order{Price: g.Markets[0].StartPrice() * 98 / 100, Size: 100, Expiry: 100_000}))
	must(t, err)
	l.resting = tickets[0]

	blocks, err := os.Create(filepath.Join(u.home, "height"))
	must(t, err)
	l.background(&l.others, func() error { defer blocks.Close(); return l.record(blocks) })
	l.background(&l.crossing, l.cross)
	return l
}

func (l *trading) connect(key ed25519.PrivateKey, endpoints ...string) *client.Client {
	c, err := client.New(client.Config{Genesis: l.genesis, Endpoints: endpoints, Key: key, Lifetime: 10 * time.Minute})
	must(l.t, err)
	l.t.Cleanup(c.Close)
	return c
}

func (l *trading) background(group *sync.WaitGroup, work func() error) {
	group.Go(func() {
		if err := work(); err != nil && l.t.Context().Err() == nil {
			l.t.Error(err)
		}
	})
}

// cross requires every order to fill, and to fill once.
func (l *trading) cross() error {
	for ; !l.stopping.Load(); l.turns.Add(1) {
		select {
		case over := <-l.halts:
			if err := l.crossThroughHalt(over); err != nil {
				return err
			}
		default:
		}
		var tickets []*client.Ticket
		for side := range l.traders {
			sent, err := l.sendTurn(unit.Side(side), 0)
			if err != nil {
				return err
			}
			tickets = append(tickets, sent...)
		}
		for _, ticket := range tickets {
			if r, err := ticket.Wait(l.ctx); err != nil || r.Status != block.Filled || r.Filled != orderSize {
				return fmt.Errorf("an order ended as %+v, %v", r, err)
			}
		}
		l.traded += pairsAtOnce * orderSize
	}
	return nil
}

// sendTurn replaces one side's quotes, and gives the tickets of its orders that cross in a market.
func (l *trading) sendTurn(side unit.Side, market unit.Market) ([]*client.Ticket, error) {
	order := client.Place(envelope.Order{Market: market, Side: side, Price: l.genesis.Markets[market].StartPrice(), Size: orderSize})
	sent, err := l.traders[side].Send(l.ctx, append(l.quotes(side), slices.Repeat([]envelope.Action{order}, pairsAtOnce)...)...)
	return sent[max(0, len(sent)-pairsAtOnce):], err
}

func (l *trading) quotes(side unit.Side) []envelope.Action {
	const market = 1
	actions := []envelope.Action{client.CancelMarket(market)}
	for away := range unit.Ticks(quotesAtOnce) {
		price := l.genesis.Markets[market].StartPrice() + []unit.Ticks{unit.Buy: -1 - away, unit.Sell: 1 + away}[side]
		actions = append(actions, client.Place(envelope.Order{Market: market, Side: side, Price: price, Size: 100}))
	}
	return actions
}

// record follows every block with its proof, and adds a byte to blocks for each.
func (l *trading) record(blocks *os.File) error {
	for b, err := range l.traders[0].Fills(l.ctx, client.Subscription{From: client.Cursor{Height: 1}}) {
		if err != nil {
			return err
		}
		l.mu.Lock()
		if len(l.fills) > 0 && b.Height > l.newest.Height {
			l.gaps = append(l.gaps, period{l.newest.Time, b.Time})
		}
		l.fills, l.newest = append(l.fills, b.Fills...), b.Block
		l.mu.Unlock()
		if _, err := blocks.Write([]byte{0}); err != nil {
			return err
		}
	}
	return nil
}

// through requires trading before, during and after something.
func (l *trading) through(what string, do func()) {
	l.t.Helper()
	turn := func(when string) {
		from := l.turns.Load()
		l.await("trading "+when+" "+what, func() bool { return l.turns.Load() > from || l.t.Failed() })
	}
	turn("before")
	began, from := time.Now(), l.turns.Load()
	do()
	l.t.Logf("%s took %v, and %d turns of trading", what, time.Since(began).Round(time.Millisecond), l.turns.Load()-from)
	if turn("after"); l.t.Failed() {
		l.t.FailNow()
	}
}

// finish stops the load, and holds every validator to what the clients were told.
func (l *trading) finish() {
	l.stopping.Store(true)
	l.crossing.Wait()
	var fills []client.Fill
	var newest client.Block
	l.await("the stream to show as much as was traded", func() bool {
		l.mu.Lock()
		defer l.mu.Unlock()
		fills, newest = l.fills, l.newest
		return sizeOf(slices.DeleteFunc(slices.Clone(fills), func(f client.Fill) bool { return f.Market == haltMarket })) >= l.traded
	})
	l.traded += l.judgeHalted(fills)
	l.mu.Lock()
	var gap time.Duration
	for _, p := range l.gaps {
		gap = max(gap, (p.to-p.from).Duration()-l.delayByCommands(p))
	}
	l.t.Logf("%d fills in %d blocks, at most %v apart", len(fills), newest.Height, gap)
	if sizeOf(fills) != l.traded || gap > longestGap {
		l.t.Errorf("orders filled %d lots, the stream shows %d, and blocks were up to %v apart", l.traded, sizeOf(fills), gap)
	}
	l.mu.Unlock()
	select {
	case <-l.resting.Done():
		r, err := l.resting.Wait(l.ctx)
		l.t.Errorf("the resting order did not survive: %+v, %v", r, err)
	default:
	}
	for _, endpoint := range l.endpoints {
		l.audit(endpoint, fills, newest.Height)
	}
}

func (l *trading) audit(endpoint string, want []client.Fill, height unit.Height) {
	c := l.connect(nil, endpoint)
	var past []*client.Fills
	l.await(endpoint+" to have every block", func() bool {
		head, err := c.Head(l.ctx)
		if err == nil && head.Height >= height {
			past, err = c.PastFills(l.ctx, 1, height)
		}
		return err == nil && past != nil
	})
	var got []client.Fill
	for _, b := range past {
		got = append(got, b.Fills...)
	}
	if !slices.Equal(got, want) {
		l.t.Errorf("%s has %d fills that are not just the %d that were streamed", endpoint, len(got), len(want))
	}
	exchange := halyardv1connect.NewExchangeClient(http.DefaultClient, endpoint)
	l.await(endpoint+" to see all up, with one book and no liar", func() bool {
		network, err := exchange.GetNetwork(l.ctx, connect.NewRequest(&halyardv1.GetNetworkRequest{}))
		if err != nil {
			return false
		}
		sitting := slices.DeleteFunc(network.Msg.Validators, func(v *halyardv1.NetworkValidator) bool { return v.Power == 0 })
		return slices.EqualFunc(sitting, l.endpoints, func(v *halyardv1.NetworkValidator, api string) bool {
			return v.State == "up" && v.Book == "agrees" && !v.CaughtLying && v.Api == api
		})
	})
}

func sizeOf(fills []client.Fill) (size unit.Lots) {
	for _, f := range fills {
		size += f.Size
	}
	return size
}
