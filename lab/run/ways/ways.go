// Package ways times a fill through each way into the exchange, on a devnet of its own.
//
// Every way trades at once with the others, for an empty account and for a large one. Most of a fill's time is the
// wait for a block, which is the same for all. So what a way adds is its mean time less that of the bare API.
package ways

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"text/tabwriter"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Options describe a run.
type Options struct {
	Dir        string // for the devnet, which must be new
	Binary     string // the halyard executable
	TypeScript string // the built script that drives that client, or empty to leave it out
	Orders     int    // how many are timed for each account
	Resting    int    // how many orders a large account keeps open
}

// warmUps is how many orders each account sends before any is timed.
const warmUps = 5

// A trader sends one crossing order, and returns once it holds the fill. It says how long that took.
type trader func(ctx context.Context, side unit.Side) (time.Duration, error)

// A way opens a trader for an account, which lasts as long as ctx.
type way struct {
	name     string
	byWallet bool
	open     func(ctx context.Context, v *venue, a *account) (trader, error)
}

// A Row is the times of one way, for one size of account, in rising order.
type Row struct {
	Way     string
	Resting int
	Times   []time.Duration
}

// Run returns a row for each way and size of account. The first is the bare API's, for an empty account.
func Run(ctx context.Context, o Options) ([]Row, error) {
	var accounts []*account
	for _, w := range o.ways() {
		for _, resting := range []int{0, o.Resting} {
			accounts = append(accounts, newAccount(len(accounts), w, resting))
		}
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	v, err := openVenue(ctx, o, accounts)
	if err != nil {
		return nil, err
	}
	defer v.close()

	rows := make([]Row, len(accounts))
	group, ctx := errgroup.WithContext(ctx)
	for i, a := range accounts {
		group.Go(func() error {
			times, err := v.timeOrders(ctx, a)
			if err != nil {
				return fmt.Errorf("%s, with %d resting orders: %w", a.way.name, a.resting, err)
			}
			rows[i] = Row{a.way.name, a.resting, times}
			return nil
		})
	}
	return rows, group.Wait()
}

func (v *venue) timeOrders(ctx context.Context, a *account) (times []time.Duration, err error) {
	ctx, end := context.WithCancel(ctx)
	defer end()
	trade, err := a.way.open(ctx, v, a)
	if err != nil {
		return nil, err
	}
	for i := range warmUps + v.Orders {
		// Without a pause, every order would come at the same moment of a block.
		if err := watch.Sleep(ctx, rand.N(2*v.genesis.Rules.BlockInterval.Duration())); err != nil {
			return nil, err
		}
		took, err := trade(ctx, []unit.Side{unit.Buy, unit.Sell}[i%2])
		if err != nil {
			return nil, err
		}
		times = append(times, took)
	}
	return slices.Sorted(slices.Values(times[warmUps:])), nil
}

// timed makes a trader of a function that only trades.
func timed(trade func(context.Context, unit.Side) error) trader {
	return func(ctx context.Context, side unit.Side) (time.Duration, error) {
		began := time.Now()
		err := trade(ctx, side)
		return time.Since(began), err
	}
}

var errNotFilled = errors.New("an order did not fill")

func (r Row) mean() (mean time.Duration) {
	for _, took := range r.Times {
		mean += took / time.Duration(len(r.Times))
	}
	return mean
}

// Print writes what Run returned as a table.
func Print(out io.Writer, rows []Row) error {
	ms := func(d time.Duration) float64 { return d.Seconds() * 1000 }
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "way\tresting\tp50 ms\tp99\tmean\tadds")
	for _, r := range rows {
		n := len(r.Times)
		fmt.Fprintf(table, "%s\t%d\t%.0f\t%.0f\t%.1f\t%+.1f\n",
			r.Way, r.Resting, ms(r.Times[n/2]), ms(r.Times[n*99/100]), ms(r.mean()), ms(r.mean()-rows[0].mean()))
	}
	return table.Flush()
}
