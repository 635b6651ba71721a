package gossip

import (
	"encoding/binary"
	"runtime"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// One liar sends batches of orders from an account that does not exist, for a place in its lane that blocks have passed.
// The store keeps none of them. But admission notes every order in them, and forgets only as the time of cuts advances.
func TestALiarsOrdersDoNotFillMemoryWhileNoCutCommits(t *testing.T) {
	t.Run("control: cuts commit", func(t *testing.T) { hearOrdersForLong(t, true) })
	t.Run("only empty blocks do", func(t *testing.T) { hearOrdersForLong(t, false) })
}

func hearOrdersForLong(t *testing.T, cutsCommit bool) {
	const (
		liar, victim      = 3, 0
		batchesEachStep   = 30 // of 1,280 orders, four times a second
		warmUp, floodsFor = 8 * time.Second, 24 * time.Second
	)
	net := newNetwork(t, 4, nil)
	g := net.nodes[victim]
	cut := make(block.Cut, 4)
	cut[liar] = block.Tip{Incarnation: 2, Number: 1}
	ledger := datedLedger{net.ledger.at(cut), unit.TimeOf(time.Now())}
	height := unit.Height(1)
	g.Committed(height, ledger, nil, 0)
	g.Followed(height, cut)
	g.Took(ledger.time, nil, nil, nil)

	key, account := testkit.Key("nobody"), testkit.Address("nobody")
	var orders uint64
	var sent int
	flood := func(span time.Duration) (heap int64) {
		for range span / (250 * time.Millisecond) {
			next := time.Now().Add(250 * time.Millisecond)
			for range batchesEachStep {
				contents := new(lane.Contents)
				for range 10 {
					actions := make([]envelope.Action, envelope.MaxActions)
					for i := range actions {
						orders++
						actions[i] = testkit.Place(envelope.Order{Side: unit.Buy, Price: 1, Size: 1, Expiry: 1})
						binary.BigEndian.PutUint64(actions[i].Order.ClientID[:], orders)
					}
					e, err := envelope.Sign(net.genesis.ChainID, key, account, unit.ID(orders), actions...)
					if err != nil {
						t.Fatal(err)
					}
					contents.Envelopes = append(contents.Envelopes, e)
				}
				b := lane.Seal(net.genesis.ChainID, net.orders.Keys[liar], lane.Header{Origin: liar, Incarnation: 1, Number: 1}, contents)
				net.nodes[liar].cfg.Orders.Send(victim, mesh.KindRelay, b.Raw)
				sent += len(b.Raw)
			}
			time.Sleep(time.Until(next))
			if height++; cutsCommit {
				ledger.time = unit.TimeOf(time.Now())
			}
			g.Committed(height, ledger, nil, 0)
			g.Followed(height, cut)
			g.Took(ledger.time, nil, nil, nil)
		}
		time.Sleep(300 * time.Millisecond)
		var memory runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&memory)
		return int64(memory.HeapAlloc)
	}
	before := flood(warmUp)
	sent = 0
	grown := flood(floodsFor) - before
	if stats := g.Stats(); stats.Kept > 0 || stats.Void+stats.Forged > 0 {
		t.Fatalf("the batches should be sound, and be dropped: %+v", stats)
	}
	if t.Logf("the heap grew by %d MiB", grown>>20); grown > 64<<20 {
		t.Errorf("%d MiB of batches in %v left %d MiB more in the heap, though none was kept", sent>>20, floodsFor, grown>>20)
	}
}
