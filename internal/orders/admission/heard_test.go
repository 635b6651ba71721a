package admission

import (
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A liar's strays leave the store as empty blocks pass, so it can go on sending batches that are kept.
func TestWhatIsHeardOfALaneIsBoundedWhileNoCutCommits(t *testing.T) {
	r := newRig(t)
	r.halt()
	orders := slices.Repeat([]envelope.Action{place}, envelope.MaxActions)
	flood := func() (buckets int) {
		for range 2 * maxHeardKeys / len(orders) {
			r.hear(r.envelope(2, orders...))
		}
		r.wait(10 * tick)
		return len(r.orders.keys.buckets)
	}
	if first, second := flood(), flood(); second > first {
		t.Errorf("the table grew from %d buckets to %d", first, second)
	}

	r.lastID = 0
	unnoted := r.envelope(1, place)
	r.hear(unnoted)
	if !r.isUseful(r.envelope(1, cancel(unnoted.Nonce))) {
		t.Error("a cancel of an order that came beyond the bound is taken for useless")
	}
}

// What is heard is forgotten by the time of cuts. A validator whose clock was an hour ahead kept an hour of all orders.
func TestWhatIsHeardIsForgottenThoughTheClockIsAhead(t *testing.T) {
	const hour = 3600 * unit.Second
	r := newRig(t)
	r.healthyFor(unit.Second, 0)
	order := r.envelope(1, place)
	r.Heard(1, r.now, []*envelope.Envelope{order}, r.now+hour)
	r.healthyFor(60*unit.Second, hour)
	if r.orders.keys.has(orderKey(accountKey(order.Account), order.Nonce)) {
		t.Error("an order that no block has taken is still remembered a minute later")
	}
}
