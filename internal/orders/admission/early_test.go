package admission

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestAnOrderWakesOnlyItsOwnEarlyCancels(t *testing.T) {
	r := newRig(t)
	r.haltWithRoom(0)
	order := r.envelope(1, place)
	first, second := r.envelope(1, cancel(7), cancel(order.Nonce)), r.envelope(1, cancel(7))
	for id := range unit.ID(1000) {
		_ = r.offer(r.envelope(1, cancel(100+id)))
	}
	_, _ = r.offer(first), r.offer(second)
	r.hear(order)
	require.Len(t, r.early.woken, 1)
	require.Empty(t, r.early.watched)
	r.wait(tick)
	require.Equal(t, []*envelope.Envelope{first}, r.carried)

	r.halted, r.terms.CancelOnly = false, true
	r.wait(inFlightTime + 2*unit.Second)
	r.rest(1, 7)
	r.wait(tick)
	require.Equal(t, []*envelope.Envelope{first, second}, r.carried)
	r.wait(lateOrderTime)
	require.Empty(t, r.early.asleep)
	require.Zero(t, r.early.checked)
}

func TestOnlyTheNewestWideCancelOfASignerIsKept(t *testing.T) {
	r := newRig(t)
	r.haltWithRoom(0)
	order := r.envelope(1, place)
	replay, ofAnotherKey, lapsing := r.envelope(1, cancelAll), r.envelope(1, cancelAll), r.lapsing(1, cancelAll)
	ofAnotherKey.Signer = account(9)
	var newest *envelope.Envelope
	for range 1000 {
		newest = r.envelope(1, cancelAll)
		_ = r.offer(newest)
	}
	_, _, _ = r.offer(replay), r.offer(ofAnotherKey), r.offer(lapsing)
	kept, _ := r.Keep(r.envelope(1, cancelAll), false, r.now)
	require.False(t, kept, "a forgery could take the place")

	var outstanding []*envelope.Envelope
	for _, c := range r.Outstanding() {
		outstanding = append(outstanding, c.Envelope)
	}
	require.Equal(t, []*envelope.Envelope{newest, ofAnotherKey, lapsing}, outstanding)
	r.hear(order)
	r.wait(tick)
	require.True(t, r.hasCarried(newest))
}

// BenchmarkTickWithIdleCancels times a second of ticks, in each of which an order is heard.
func BenchmarkTickWithIdleCancels(b *testing.B) {
	for _, kept := range []unit.ID{1_000, 100_000} {
		b.Run(fmt.Sprint(kept, " kept"), func(b *testing.B) {
			r := newRig(nil)
			r.haltWithRoom(0)
			for id := range kept {
				_ = r.Offer(r.envelope(int(id%1000), cancel(1+id)), r.now)
			}
			for b.Loop() {
				for range unit.Second / tick {
					r.hear(r.envelope(1, place))
					r.wait(tick)
				}
			}
		})
	}
}
