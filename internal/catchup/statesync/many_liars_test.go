package statesync

import (
	"bytes"
	"context"
	"io"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/catchup/transfer"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/internal/testkit/bubble"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A prunedChain is a haltedChain that has no block but that of its head.
type prunedChain struct{ haltedChain }

func (c prunedChain) BlockAhead(ctx context.Context, height uint64) ([][]byte, []byte, error) {
	if height != haltedAt {
		<-ctx.Done()
		return nil, nil, ctx.Err()
	}
	return c.haltedChain.BlockAhead(ctx, height)
}

// offerAtOnce has a liar offer those bytes as the ledger of a height, with no time taken to write them.
func offerAtOnce(t *testing.T, liar *Service, height unit.Height, contents []byte) {
	item, err := transfer.WriteFile(liar.Dir, height, func(w io.Writer) error {
		_, err := w.Write(contents)
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	liar.restock(item)
	t.Cleanup(func() { liar.shelf.Stock() })
}

// drip has a liar send one chunk in each interval, from when the seeker asks for the first.
func drip(t *testing.T, liar *Service, interval time.Duration) {
	var dripping atomic.Bool
	liar.Control.Handle(mesh.KindLedgerGet, mesh.Decoded(func(seeker unit.Validator, g *transfer.Get) {
		if g.Index != 0 || dripping.Swap(true) {
			return
		}
		defer dripping.Store(false)
		for next := *g; t.Context().Err() == nil; next.Index++ {
			chunk := liar.shelf.Chunk(&next)
			if chunk == nil {
				return
			}
			time.Sleep(interval)
			liar.Orders.Send(int(seeker), mesh.KindLedgerChunk, chunk)
		}
	}))
}

// Bug 141. Of 60 validators, one honest survivor has the ledger. The liars come before it in every order.
func TestLiarsDoNotHoldUpALoneSurvivorsLedgerInTurn(t *testing.T) {
	// Go's race detector can crash if two goroutines of one bubble wake from their timers on different cores.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const liars = 19
	junkOf := func(liar *Service) []byte { return bytes.Repeat([]byte{byte(liar.Self)}, 100) }
	for name, lie := range map[string]func(t *testing.T, liar *Service, trueLedger []byte){
		"control: nobody lies": func(*testing.T, *Service, []byte) {},
		"they send junk at once": func(t *testing.T, liar *Service, _ []byte) {
			offerAtOnce(t, liar, haltedAt, junkOf(liar))
		},
		"they drip junk": func(t *testing.T, liar *Service, _ []byte) {
			offerAtOnce(t, liar, haltedAt, junkOf(liar))
			drip(t, liar, 19*time.Second)
		},
		"they offer heights whose blocks are gone": func(t *testing.T, liar *Service, _ []byte) {
			offerAtOnce(t, liar, haltedAt-unit.Height(liar.Self), junkOf(liar))
		},
		"some offer the true ledger and keep it back": func(t *testing.T, liar *Service, trueLedger []byte) {
			if liar.Self > liars/2 {
				return // With the survivor they must stay under a third of the power.
			}
			offerAtOnce(t, liar, haltedAt, trueLedger)
			liar.Control.Handle(mesh.KindLedgerGet, func(int, []byte) {})
		},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				g := testkit.Genesis(60, 1, "ana")
				state := ledger.New(g)
				var trueLedger bytes.Buffer
				if err := WriteLedger(&trueLedger, state); err != nil {
					t.Fatal(err)
				}
				all := newLedgerNetwork(t, g)
				for _, liar := range all[1 : 1+liars] {
					lie(t, liar, trueLedger.Bytes())
				}
				go serveSlowly(t, all[1+liars], Snapshot{haltedAt, state})
				t.Cleanup(func() { time.Sleep(time.Minute) }) // for the goroutines that are asleep

				ctx, cancel := context.WithTimeout(t.Context(), 20*time.Minute)
				defer cancel()
				began := time.Now()
				got, err := all[0].Seek(ctx, prunedChain{haltedChain{state.Root()}}, 256)
				took := time.Since(began)
				t.Logf("took %v", took)
				if err != nil || took > 10*time.Second {
					t.Fatalf("the search ended after %v with the error %v", took, err)
				}
				if got.Height != haltedAt || got.State.Root() != state.Root() {
					t.Errorf("it took a false ledger, of height %d", got.Height)
				}
			})
		})
	}
}
