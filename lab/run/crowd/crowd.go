// Package crowd loads one validator as a crowd of Hyperliquid's bots would.
//
// Each bot has its own account and WebSocket, follows a market and its own
// orders, and signs every request afresh. The load is open-loop: a request is due
// at a random time whatever became of the last, and is timed from then.
//
// Every answer is checked, and afterwards held against what the bot's feed and
// the ledger said. This speaks only the public API, and shares no code with its server.
package crowd

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/signature"
)

// Options describe a run.
type Options struct {
	URL     string // of the validator
	Prices  string // the address at which to serve prices, as given to Found
	Genesis *genesis.Genesis
	Bots    int
	// Listeners are further sockets, whose accounts do not trade.
	Listeners int
	Rate      float64 // requests a second, of all bots together
	// HTTPShare of the bots send by POST /exchange, and the rest on their sockets.
	HTTPShare float64
	// Requests in the Warmup are checked, but only those of the Duration are timed.
	Warmup, Duration time.Duration
	// Beside, if any, is called when the warm-up ends, and is waited for.
	Beside func(context.Context) error
}

const (
	joiningAtOnce = 32
	// patience is for a validator to start, and for a feed to tell what an answer has told.
	patience = time.Minute
	poll     = 100 * time.Millisecond
)

// Key is that of a bot. Anyone can derive it, so it must never guard real money.
func Key(bot int) *signature.WalletKey {
	return new(signature.WalletKey(sha256.Sum256(fmt.Appendf(nil, "halyard-lab/run/crowd/%d", bot))))
}

type crowd struct {
	Options
	http  *http.Client
	tally *tally
}

// Run plays the load. What the validator does wrong once all have joined is in
// the report's Faults; the error is for a run that could not be made, or from Beside.
func Run(ctx context.Context, o Options) (*Report, error) {
	if o.Bots < 1 || o.Rate <= 0 || o.Duration <= 0 {
		return nil, errors.New("bad_flag: the bots, the rate and the duration must be above 0")
	}
	transport := &http.Transport{MaxIdleConnsPerHost: 8 * o.Bots}
	defer transport.CloseIdleConnections()
	c := &crowd{Options: o, http: &http.Client{Transport: transport, Timeout: answerPatience}, tally: newTally()}
	prices, err := c.servePrices()
	if err != nil {
		return nil, err
	}
	defer prices.Close()
	if err := eventually(ctx, func() error { return c.checkPriced(ctx) }); err != nil {
		return nil, fmt.Errorf("%s does not serve: %w", o.URL, err)
	}

	var listeners sync.WaitGroup
	defer listeners.Wait()
	ctx, leave := context.WithCancel(ctx)
	defer leave()
	bots := make([]*bot, o.Bots+max(o.Listeners, 0))
	err = forEach(bots, func(i int) error {
		if bots[i] = newBot(c, i); i >= o.Bots {
			return bots[i].listenOnly(ctx, &listeners)
		}
		return bots[i].join(ctx, &listeners)
	})
	if err != nil {
		return nil, fmt.Errorf("joining: %w", err)
	}

	bots = bots[:o.Bots]
	err = c.play(ctx, bots)
	settled, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	_ = forEach(bots, func(i int) error { // each failure is a fault
		c.tally.fault(eventually(settled, func() error { return bots[i].audit(ctx) }))
		return nil
	})
	return c.tally.report(o), errors.Join(err, ctx.Err())
}

func (c *crowd) play(ctx context.Context, bots []*bot) error {
	start := time.Now()
	from, until := start.Add(c.Warmup), start.Add(c.Warmup+c.Duration)
	c.tally.time(from, until)
	var traders sync.WaitGroup
	defer traders.Wait()
	for _, b := range bots {
		traders.Go(func() { b.trade(ctx, start, until) })
	}
	if c.Beside == nil || !sleepUntil(ctx, from) {
		return nil
	}
	return c.Beside(ctx)
}

func forEach(bots []*bot, do func(int) error) error {
	var group errgroup.Group
	group.SetLimit(joiningAtOnce)
	for i := range bots {
		group.Go(func() error { return do(i) })
	}
	return group.Wait()
}

// eventually returns the last error of try, unless it succeeds within patience.
func eventually(ctx context.Context, try func() error) error {
	for deadline := time.Now().Add(patience); ; {
		if err := try(); err == nil || time.Now().After(deadline) || !sleepUntil(ctx, time.Now().Add(poll)) {
			return err
		}
	}
}

func sleepUntil(ctx context.Context, t time.Time) bool {
	select {
	case <-time.After(time.Until(t)):
		return true
	case <-ctx.Done():
		return false
	}
}
