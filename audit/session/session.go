// Package session trades with a lab run's guest accounts through all its validators, asks
// them all about it, and records everything. It judges nothing, and waits on no validator for long.
//
// If the run has observers, it uses those in place of the validators. It then asks the validators only
// what their operators would: their status, and the lies that they have caught.
package session

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/halyard-exchange/halyard/audit/record"
	"github.com/halyard-exchange/halyard/audit/wire"
)

const (
	// Trading stops quietFor before the load does, and each validator's recount starts recountFor before.
	quietFor   = 24 * time.Second
	recountFor = 18 * time.Second
	minGuests  = 12
)

// Config describes a session.
type Config struct {
	record.Plan
	ZeroAfter time.Duration // the lab's flag: from the genesis to time 0
	Record    *record.Writer
	Say       func(format string, args ...any)
}

type session struct {
	Config
	client   *http.Client
	tasks    sync.WaitGroup
	genesis  wire.Genesis
	verifier *wire.Verifier
	market   wire.Market
	zero     time.Time
	first    int64 // the first height followed

	accounts, natives, wallets []*account
	addresses                  []wire.Address

	height, index atomic.Int64 // the newest height heard of, and the index in ticks
	followed      atomic.Int64 // the newest height whose outcomes were proved
	lastCut       atomic.Int64 // the time of the newest block whose fills were proved
	signed        atomic.Int64
	deposits      atomic.Int64

	mu   sync.Mutex
	sent map[wire.Kind][]sentAction
}

// Run waits for the network, and returns just before the load ends, or soon after ctx does.
func Run(ctx context.Context, cfg Config) error {
	if cfg.Guests < minGuests {
		return fmt.Errorf("the workload needs accounts.guests = %d", minGuests)
	}
	s := &session{Config: cfg, sent: map[wire.Kind][]sentAction{},
		client: &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 8, IdleConnTimeout: 20 * time.Second}}}
	if err := s.begin(ctx); err != nil {
		return err
	}
	end := s.zero.Add(s.Duration)
	reading, stopReading := context.WithDeadline(ctx, end)
	defer stopReading()
	trading, stopTrading := context.WithDeadline(ctx, end.Add(-quietFor))
	defer stopTrading()
	s.read(reading)
	s.trade(trading)
	s.every(reading, 10*time.Second, func(context.Context) {
		s.Say("%v: height %d, outcomes proved to %d, %d envelopes signed", time.Since(s.zero).Round(time.Second), s.height.Load(), s.followed.Load(), s.signed.Load())
	})
	if sleep(reading, time.Until(end.Add(-recountFor))) {
		for _, v := range s.Servers() {
			s.tasks.Go(func() { s.recount(reading, v) })
		}
	}
	s.tasks.Wait()
	return nil
}

// begin learns the genesis, waits for time 0, and writes the record's first entry.
func (s *session) begin(ctx context.Context) error {
	s.Say("waiting for over a third of %d nodes to give one genesis", len(s.Servers()))
	text := s.agreedGenesis(ctx)
	if text == nil {
		return ctx.Err()
	}
	err := json.Unmarshal(text, &s.genesis)
	founded, timeErr := time.Parse(time.RFC3339, s.genesis.Time)
	if err := errors.Join(err, timeErr); err != nil {
		return fmt.Errorf("genesis: %w", err)
	}
	if s.verifier, err = wire.NewVerifier(&s.genesis); err != nil {
		return err
	}
	s.market, s.zero = s.genesis.Markets[s.marketIndex()], founded.Add(s.ZeroAfter)
	if !s.StartsAt.IsZero() {
		s.zero = s.StartsAt
	}
	s.index.Store(int64(s.market.Price / s.market.Tick))
	s.openAccounts()
	s.Say("time 0 is %s", s.zero.Format(time.TimeOnly))
	for wait := time.Until(s.zero); s.first == 0; wait = time.Second / 10 {
		if !sleep(ctx, wait) {
			return ctx.Err()
		}
		var status struct{ Height wire.Int }
		decode(s.post(ctx, s.anyServer(), "GetStatus", fields{}), &status)
		s.first = int64(status.Height)
	}
	s.height.Store(s.first)
	s.Record.Add(record.Entry{Start: &record.Start{Plan: s.Plan, Genesis: text, Zero: s.zero.UnixMicro(), Height: s.first, Accounts: s.addresses}})
	return nil
}

func (s *session) agreedGenesis(ctx context.Context) []byte {
	for sleep(ctx, time.Second) {
		votes := map[string]int{}
		for _, v := range s.Servers() {
			var answer struct{ JSON string }
			if decode(s.post(ctx, v, "GetGenesis", fields{}), &answer) {
				votes[answer.JSON]++
				if 3*votes[answer.JSON] > len(s.Servers()) {
					return []byte(answer.JSON)
				}
			}
		}
	}
	return nil
}

// marketIndex is that of the guests' market, which is the last.
func (s *session) marketIndex() int64 { return int64(len(s.genesis.Markets) - 1) }

func (s *session) anyServer() int { return oneOf(s.Servers()...) }

func (s *session) anyValidator() int { return rand.N(s.Validators()) }

// every starts f at once and then at each interval, without waiting for the last to end.
func (s *session) every(ctx context.Context, interval time.Duration, f func(context.Context)) {
	s.tasks.Go(func() {
		for more := true; more; more = sleep(ctx, interval) {
			s.tasks.Go(func() { f(ctx) })
		}
	})
}

func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err() == nil
}

func now() int64 { return time.Now().UnixMicro() }

func oneOf[T any](items ...T) T { return items[rand.N(len(items))] }

func raise(n *atomic.Int64, to int64) {
	for old := n.Load(); old < to && !n.CompareAndSwap(old, to); {
		old = n.Load()
	}
}
