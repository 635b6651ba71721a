package client

// This file keeps a Client near home. Distance to its validator is paid twice in every fill.

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/halyard-exchange/halyard/client/homing"
	"github.com/halyard-exchange/halyard/protocol/halyardv1"
)

// LeftFor is how long a Client that must move prefers any other validator to one that it has left.
const LeftFor = homing.LeftFor

// NearestFirst returns endpoints in the order of their round trips from here, for Config.Endpoints.
// It takes at most DefaultPatience. Those that have not answered by then come last, in the order given.
func NearestFirst(ctx context.Context, endpoints []string) []string {
	ctx, cancel := context.WithTimeout(ctx, DefaultPatience)
	defer cancel()
	type timed struct {
		endpoint string
		trip     time.Duration
	}
	all := make([]timed, len(endpoints))
	var timing sync.WaitGroup
	for i, endpoint := range endpoints {
		timing.Go(func() { all[i] = timed{endpoint, roundTrip(ctx, endpoint)} })
	}
	timing.Wait()
	slices.SortStableFunc(all, func(a, b timed) int { return cmp.Compare(a.trip, b.trip) })
	sorted := make([]string, len(all))
	for i := range all {
		sorted[i] = all[i].endpoint
	}
	return sorted
}

// roundTrip is the quicker of two calls, since the first also makes the connection. It is for ever if both fail.
func roundTrip(ctx context.Context, endpoint string) time.Duration {
	quickest := time.Duration(math.MaxInt64)
	conn, err := NewConn(endpoint, nil)
	if err != nil {
		return quickest // New says what is wrong with it.
	}
	defer conn.Close()
	for range 2 {
		began := time.Now()
		if _, err := conn.API().GetStatus(ctx, connect.NewRequest(&halyardv1.GetStatusRequest{})); err == nil {
			quickest = min(quickest, time.Since(began))
		}
	}
	return quickest
}
