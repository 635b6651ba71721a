package witness

import (
	"context"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/orders/gossip"
	"github.com/halyard-exchange/halyard/internal/orders/voter"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/internal/testkit/bubble"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// lateLanes have a cut's batches only once their lag has passed.
type lateLanes struct {
	Lanes
	lag time.Duration
}

func (l lateLanes) Read(ctx context.Context, _, _ block.Cut, _ unit.Validator) (gossip.Span, error) {
	return gossip.Span{}, watch.Sleep(ctx, l.lag)
}

func (lateLanes) PassesAssured(_, _ block.Cut, _ lane.Credits) bool { return false }

func (lateLanes) Save(unit.Height, block.Cut, block.Cut) func() error {
	return func() error { return nil }
}

// Promise P46: a validator that has seen none of a block's orders validates it without stalling, if f+2 others have them.
// With fewer it waits until it has saved the orders, and no longer. The last validator gets them 3 s late.
func TestALaggardVotesWithoutTheOrders(t *testing.T) {
	const lag = 3 * time.Second
	vote := func(validators, witnesses int, want time.Duration) {
		bubble.Test(t, func(t *testing.T) {
			g := testkit.Genesis(validators, 1)
			state := ledger.New(g)
			laggard := &Service{
				Config:    Config{Genesis: g, Self: unit.Validator(validators - 1), Lanes: lateLanes{lag: lag}, Head: watch.New(voter.Head{State: state})},
				savings:   make(chan saving),
				witnessed: watch.New(witnessedHeaders{}),
			}
			ctx, stop := context.WithTimeout(t.Context(), time.Minute)
			defer stop()
			var group errgroup.Group
			group.Go(func() error { return laggard.serveSavings(ctx, &group) })

			body := block.Body{Cut: state.Cut()}
			body.Cut = append(block.Cut{{Number: 1}}, body.Cut[1:]...)
			encoded := body.Append(nil)
			header := block.Header{Height: 1, Parent: state.Root(), Body: unit.Sum(encoded)}
			var certificate block.Certificate
			for v := range unit.Validator(witnesses) {
				certificate = append(certificate, block.Endorsement{Validator: v})
			}

			offered := time.Now()
			if !laggard.AwaitSaved(ctx, block.Txs(&header, encoded, certificate)) {
				t.Fatal("the laggard never votes, even with the orders")
			}
			if waited := time.Since(offered); waited != want {
				t.Errorf("with %d witnesses of %d, the laggard's vote waited %v, not %v", witnesses, validators, waited, want)
			}
		})
	}
	const beforeFetching = 100 * time.Millisecond
	vote(4, 3, 0)
	vote(60, 21, 0) // 19 are down and 20 lag
	vote(4, 2, beforeFetching+lag)
	vote(60, 20, beforeFetching+lag)
}
