package client

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/protocol/block"
)

func TestABlockThatIsTooLargeForTheSessionComesFromTheStreams(t *testing.T) {
	chain := ordinaryChain()
	serving := &validator{chain: chain, largeBlock: 3}
	c, failure := connected(t, patient, serving, &validator{chain: chain})
	order, later := send(t, c, Place(bid)), send(t, c, Place(bid))
	fills := slices.Repeat([]block.Fill{trade(low, trader, 10)}, 3)
	chain.commit(contents{statements: among()})
	chain.commit(contents{fills: fills, statements: among(order.opening(block.Outcome{Status: block.Filled}))})
	chain.commit(contents{statements: among(later.opening(block.Outcome{Status: block.Expired}))})
	chain.commit(contents{empty: true})

	expect(t, order.Wait, ending{height: 3, status: block.Filled})
	expect(t, later.Wait, ending{height: 4, status: block.Expired})
	require.Len(t, must(collect(t, 2, c.Fills(deadline(t), mine))), len(fills))
	require.Nil(t, failure.Load(), "the validator is not blamed")
	require.EqualValues(t, 2, serving.sessions.Load())
}

func TestAStreamIsWaitedForWhileALargeBlocksFillsComeAtAFairPace(t *testing.T) {
	const patience, lasts = 2 * time.Second, time.Minute
	endsAfter := func(eachFill time.Duration) (took time.Duration) {
		synctest.Test(t, func(t *testing.T) {
			w := &watchdog{client: &Client{conns: make([]*Conn, 1)}, patience: patience}
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			began := time.Now()
			go func() {
				for ; time.Since(began) < lasts && ctx.Err() == nil; time.Sleep(100 * eachFill) {
					w.checkedFills.Add(100)
				}
			}()
			require.ErrorIs(t, w.watch(ctx), ErrStalled)
			took = time.Since(began)
			time.Sleep(lasts)
		})
		return took
	}
	require.Equal(t, lasts+patience, endsAfter(slowestFill/2))
	require.Equal(t, patience, endsAfter(2*slowestFill))
}
