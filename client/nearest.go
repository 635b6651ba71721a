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

	"github.com/halyard-exchange/halyard/protocol/halyardv1"
)

// LeftFor is how long a Client prefers any other validator to one that it has left.
const LeftFor = 10 * time.Minute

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

// successor is the validator to move to: the first other one that has not been left lately, or else the one that was left
// longest ago. So moves in quick succession go round them all, and those that come now and then do not drift down the list.
func (c *Client) successor(index int, now time.Time) int {
	oldest, oldestLeft := index, now
	for i, conn := range c.conns {
		switch left := conn.left.Load(); {
		case i == index:
		case left == nil || now.Sub(*left) >= LeftFor:
			return i
		case oldest == index || left.Before(oldestLeft):
			oldest, oldestLeft = i, *left
		}
	}
	return oldest
}
