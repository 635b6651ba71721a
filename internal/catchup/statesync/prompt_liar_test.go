package statesync

import (
	"context"
	"runtime"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/catchup/peering"
	"github.com/halyard-exchange/halyard/internal/catchup/transfer"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/internal/testkit/bubble"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A haltedChain has the block of its head, and none that would lead there.
type haltedChain struct{ root unit.Hash }

const haltedAt = 1000

func (haltedChain) Behind() (uint64, bool)                    { return haltedAt, true }
func (haltedChain) NextBlockIsGone() bool                     { return true }
func (haltedChain) PrepareJump(context.Context, uint64) error { return nil }

func (c haltedChain) BlockAhead(context.Context, uint64) ([][]byte, []byte, error) {
	return nil, c.root[:], nil
}

// dripJunk has a liar offer a false ledger at once, and send it as slowly as the seeker will bear.
func dripJunk(t *testing.T, liar *Service) {
	const chunks = 64
	offerAtOnce(t, liar, haltedAt, make([]byte, chunks*transfer.ChunkBytes))
	drip(t, liar, 3*time.Second)
}

// Bug 123. Honest peers need a second to write out their ledger, and discard it when nobody has asked for a minute.
// A liar offers one at once, so it is the only donor whenever the seeker comes to choose.
func TestALiarThatOffersItsLedgerFirstDoesNotHoldUpAJump(t *testing.T) {
	// Go's race detector can crash if two goroutines of one bubble wake from their timers on different cores.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	for name, test := range map[string]struct {
		honest int
		lies   bool
		within time.Duration
	}{
		"control: nobody lies":      {honest: 2, within: 5 * time.Second},
		"a third have the ledger":   {honest: 2, lies: true, within: 5 * time.Second},
		"one survivor alone has it": {honest: 1, lies: true, within: 5 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				g := testkit.Genesis(4, 1, "ana")
				state := ledger.New(g)
				all := newLedgerNetwork(t, g)
				seeker := all[0]
				for _, donor := range all[1 : 1+test.honest] {
					go serveSlowly(t, donor, Snapshot{haltedAt, state})
				}
				if test.lies {
					dripJunk(t, all[3])
				}
				t.Cleanup(func() { time.Sleep(time.Minute) }) // for the goroutines that are asleep

				ctx, cancel := context.WithTimeout(t.Context(), 20*time.Minute)
				defer cancel()
				began := time.Now()
				_, err := seeker.Seek(ctx, haltedChain{state.Root()}, 256)
				if took := time.Since(began); err != nil || took > test.within {
					t.Errorf("the search ended after %v with the error %v", took, err)
				}
			})
		})
	}
}

// serveSlowly is Serve on a halted chain, with a ledger that takes a second to write.
func serveSlowly(t *testing.T, donor *Service, head Snapshot) {
	defer donor.shelf.Stock()
	for watch.Sleep(t.Context(), peering.AskEvery/2) == nil {
		item := donor.prepare(head, true)
		if item != nil {
			time.Sleep(time.Second)
		}
		donor.restock(item)
	}
}
