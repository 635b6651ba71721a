package gate

// This file keeps one sender of bad signatures or of replays from using up what the cancels of others need.

import (
	"context"
	"net/netip"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/time/rate"
)

const (
	// The reserve is as large as the gate's doubt, and it takes reserveShares addresses to use it up.
	reserveShares = 32
	// reservedAddresses bounds the addresses whose use of it is remembered.
	reservedAddresses = 1 << 12
)

type addressKey struct{}

// FromAddress says who is charged for a call's part of the reserve. A call without that has no part in it.
func FromAddress(ctx context.Context, who netip.Addr) context.Context {
	return context.WithValue(ctx, addressKey{}, who)
}

// A reserve has a share for each address.
type reserve struct {
	all *rate.Limiter

	mu     sync.Mutex
	shares *simplelru.LRU[netip.Addr, *rate.Limiter]
}

func newReserve() *reserve {
	shares, _ := simplelru.NewLRU[netip.Addr, *rate.Limiter](reservedAddresses, nil) // fails only for a size below 1
	return &reserve{all: rate.NewLimiter(doubtedRate, doubtedBurst), shares: shares}
}

func (r *reserve) pays(ctx context.Context, count int, now time.Time) bool {
	who, hasAddress := ctx.Value(addressKey{}).(netip.Addr)
	if !hasAddress {
		return false
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	share, known := r.shares.Get(who)
	if !known {
		share = rate.NewLimiter(doubtedRate/reserveShares, doubtedBurst/reserveShares)
		r.shares.Add(who, share)
	}
	return share.AllowN(now, count) && r.all.AllowN(now, count)
}

// checksOnDoubt reports whether the gate will make so many checks for a request that its caller's credit does not cover.
func (g *Gate) checksOnDoubt(ctx context.Context, checks int, hasCancel bool) bool {
	now := time.Now()
	if g.doubt.AllowN(now, checks) {
		return true
	}
	return hasCancel && g.reserve.pays(ctx, checks, now)
}
