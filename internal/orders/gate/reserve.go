package gate

// This file keeps one sender of bad signatures from using up all the checks that no credit covers.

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

// A reserve pays for the signatures of cancels once the gate's doubt is spent.
type reserve struct {
	all *rate.Limiter

	mu     sync.Mutex
	shares *simplelru.LRU[netip.Addr, *rate.Limiter]
}

func newReserve() *reserve {
	shares, _ := simplelru.NewLRU[netip.Addr, *rate.Limiter](reservedAddresses, nil) // fails only for a size below 1
	return &reserve{all: rate.NewLimiter(doubtedRate, doubtedBurst), shares: shares}
}

func (r *reserve) pays(who netip.Addr, checks int, now time.Time) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	share, known := r.shares.Get(who)
	if !known {
		share = rate.NewLimiter(doubtedRate/reserveShares, doubtedBurst/reserveShares)
		r.shares.Add(who, share)
	}
	return share.AllowN(now, checks) && r.all.AllowN(now, checks)
}

// checksOnDoubt reports whether the gate will make so many checks for a request that its caller's credit does not cover.
func (g *Gate) checksOnDoubt(ctx context.Context, checks int, hasCancel bool) bool {
	now := time.Now()
	if g.doubt.AllowN(now, checks) {
		return true
	}
	who, hasAddress := ctx.Value(addressKey{}).(netip.Addr)
	return hasCancel && hasAddress && g.reserve.pays(who, checks, now)
}
