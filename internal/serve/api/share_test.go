package api

import (
	"context"
	"net/http"
	"net/netip"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

func callFrom(t *testing.T, ip string) context.Context {
	return context.WithValue(t.Context(), visitorKey{}, netip.MustParseAddr(ip))
}

func TestAnAddressGetsAnEighthOfABound(t *testing.T) {
	bound := NewBound(80)
	greedy, other, exempt := bound.ShareOf(callFrom(t, "192.0.2.1")), bound.ShareOf(callFrom(t, "192.0.2.2")), bound.ShareOf(t.Context())
	equal(t, "its eighth", greedy.TryAcquire(4) && greedy.TryAcquire(6), true)
	equal(t, "more", greedy.TryAcquire(1), false)
	equal(t, "one large piece for another", other.TryAcquire(20), true)
	equal(t, "a large piece for the exempt", exempt.TryAcquire(20), true)
	equal(t, "one that reaches into the last quarter", exempt.TryAcquire(11), false)
	equal(t, "the rest for the exempt", exempt.TryAcquire(10) && exempt.TryAcquire(9) && exempt.TryAcquire(8) && exempt.TryAcquire(3), true)
	equal(t, "beyond the total", exempt.TryAcquire(1), false)
	greedy.Release(10)
	other.Release(20)
	exempt.Release(50)
	equal(t, "addresses remembered", len(bound.held), 0)
}

func TestAnAddressMayTakeOneLargePieceBesideItsSmallOnes(t *testing.T) {
	bound := NewBound(80)
	reader := bound.ShareOf(callFrom(t, "192.0.2.1"))
	equal(t, "pages of its streams", reader.TryAcquire(1) && reader.TryAcquire(3), true)
	equal(t, "a piece that reaches into the last quarter", reader.TryAcquire(57), false)
	equal(t, "a large answer, as it grows", reader.TryAcquire(20) && reader.tryGrow(20, 20), true)
	equal(t, "more", reader.TryAcquire(1), false)
}

func TestOneAddressReadsOldBlocksOneAtATime(t *testing.T) {
	var x *exchange
	v := start(t, func(served *exchange, _ *http.Server) { x = served })
	for range 1 + recentHeights {
		v.Apply(nil)
	}
	oneAccount := filter{accounts: map[unit.Address]bool{{1}: true}}
	runs := func(caller context.Context, height unit.Height, read func()) bool {
		ctx, _ := withLease(caller, x.answers, 0)
		return x.inTurn(ctx, height, oneAccount, func(unit.Height) error { read(); return nil }) == nil
	}
	greedy := callFrom(t, "192.0.2.1")
	equal(t, "its first read runs", runs(greedy, 1, func() {
		brief, cancel := context.WithTimeout(greedy, 50*time.Millisecond)
		defer cancel()
		equal(t, "its second read of an old block runs", runs(brief, 1, func() {}), false)
		equal(t, "its read of the newest block runs", runs(greedy, v.Archive.Height(), func() {}), true)
		equal(t, "another's read of an old block runs", runs(callFrom(t, "192.0.2.2"), 1, func() {}), true)
	}), true)
	equal(t, "lines remembered", len(x.replays.byAddress), 0)
}
