package node

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/consensus/engine"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/internal/orders/voter"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// The first anchor that needs signatures is that of this height.
const firstSignedAnchor = "256"

// Three validators of four lose their books, and one of those stays down. The fourth's book must become everyone's,
// with what happened before its anchor and since. If its copy is false, the book must be reset instead.
func TestOneHonestBookIsEnough(t *testing.T) {
	const holder = 3
	for name, c := range map[string]struct {
		mishap func(n *comebackNetwork, anchorBook string)
		reset  bool
	}{
		"the holder never stops": {mishap: func(*comebackNetwork, string) {}},
		"the holder restarts too": {mishap: func(n *comebackNetwork, _ string) {
			n.stop(holder)
			n.start(holder)
		}},
		"the others lose all their data, and have to jump": {mishap: func(n *comebackNetwork, _ string) { n.wipe(0, 1, 2) }},
		"the holder's anchor is not the one that was signed": {reset: true, mishap: func(n *comebackNetwork, anchorBook string) {
			book, err := os.ReadFile(anchorBook)
			if err != nil {
				n.t.Fatal(err)
			}
			book[len(book)/2]++
			if err := os.WriteFile(anchorBook, book, 0o600); err != nil {
				n.t.Fatal(err)
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			n := newComebackNetwork(t)
			for v := range n.configs {
				n.configs[v].Record = n.configs[v].RecordPath() // It is kept with the keys, so it outlives the data.
			}
			n.configs[holder].Settings.KeepBlocks = 128
			n.start(0, 1, 2, 3)
			n.ready(0, 1, 2, 3)
			before := n.do(holder, "ana", comebackQuote(), "resting")
			cancelled := n.do(holder, "ana", comebackQuote(), "resting")

			anchors := filepath.Join(n.configs[holder].Dir, bookDir, anchorDir)
			n.setUp("a signed anchor", func() bool {
				_, err := os.Stat(filepath.Join(anchors, "0.ledger"))
				return os.IsNotExist(err)
			})
			since := n.do(holder, "ana", comebackQuote(), "resting")
			n.do(holder, "ana", envelope.Action{Kind: envelope.Cancel, Target: unit.ID(cancelled.Id)}, "cancelled")
			n.pass(holder, 8)

			n.stop(0, 1, 2)
			booksRemoved.befall(t, n.configs[:holder]...)
			c.mishap(n, filepath.Join(anchors, firstSignedAnchor+".book"))
			n.start(0, 1)
			time.Sleep(time.Second)
			began := time.Now()
			if !n.trades(holder, 60*time.Second) {
				t.Fatalf("trading has not resumed:%s", n.describe(0, 1, holder))
			}
			t.Logf("trading resumed after %v", time.Since(began).Round(time.Second))

			n.ready(0, 1, holder)
			want := []uint64{before.Id, since.Id}
			if c.reset {
				want = nil
			}
			for _, v := range []int{0, 1, holder} {
				var open []uint64
				question := &pb.GetOpenOrdersRequest{Account: testkit.Address("ana").String()}
				for _, o := range await(t, "the open orders", n.apis[v].GetOpenOrders, question, nil).Orders {
					open = append(open, o.Id)
				}
				slices.Sort(open)
				if !slices.Equal(open, want) {
					t.Errorf("validator %d has the orders %v, want %v", v, open, want)
				}
			}
		})
	}
}

// A stingyMesh sends no message of some kinds.
type stingyMesh struct {
	mesh.Network
	withheld []mesh.Kind
}

func (m stingyMesh) Send(to int, kind mesh.Kind, msg []byte) bool {
	return slices.Contains(m.withheld, kind) || m.Network.Send(to, kind, msg)
}

func (m stingyMesh) Broadcast(kind mesh.Kind, msg []byte) {
	if !slices.Contains(m.withheld, kind) {
		m.Network.Broadcast(kind, msg)
	}
}

// A lateMesh passes on signed checkpoints only when their other signers have ceased to offer them.
type lateMesh struct {
	mesh.Network
	parts *atomic.Pointer[Parts]
}

func (m lateMesh) Broadcast(kind mesh.Kind, msg []byte) {
	const delay = 32 // blocks, in which four more checkpoints are written
	if kind != mesh.KindCertified {
		m.Network.Broadcast(kind, msg)
		return
	}
	head := m.parts.Load().Head
	due := head.Load().Height + delay
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
		defer cancel()
		if _, err := head.Await(ctx, func(h voter.Head) bool { return h.Height >= due }); err == nil {
			m.Network.Broadcast(kind, msg)
		}
	}()
}

// Two validators of four lose their books. A liar has one, and witnesses with the last honest holder, so trading goes
// on. It vouches to nobody, and offers a copy that it never sends. The two must get the book all the same.
func TestALiarCannotKeepOthersFromTheLastHonestBook(t *testing.T) {
	const liar, holder = 2, 3
	mean := []mesh.Kind{mesh.KindOffer, mesh.KindChunk, mesh.KindCopyChunk, mesh.KindAnchor}
	silent := slices.Concat(mean, []mesh.Kind{mesh.KindCertified})
	for name, withheld := range map[string][]mesh.Kind{
		"it signs a checkpoint for the holder alone":                 silent,
		"it signs nothing":                                           slices.Concat(silent, []mesh.Kind{mesh.KindAttestation}),
		"it passes on signed checkpoints late, and never sends them": slices.Concat(mean, []mesh.Kind{mesh.KindAttestation}),
	} {
		t.Run(name, func(t *testing.T) {
			n := newComebackNetwork(t)
			var liarsParts atomic.Pointer[Parts]
			n.configs[liar].Taps.App = func(app engine.App, parts Parts) engine.App {
				liarsParts.Store(&parts)
				return app
			}
			stingy := func(m mesh.Network) mesh.Network { return stingyMesh{lateMesh{m, &liarsParts}, withheld} }
			n.configs[liar].Taps.Control, n.configs[liar].Taps.Orders = stingy, stingy
			n.start(0, 1, 2, 3)
			n.ready(0, 1, 2, 3)
			n.do(holder, "ana", comebackQuote(), "resting")

			n.stop(0, 1)
			booksRemoved.befall(t, n.configs[:liar]...)
			n.start(0, 1)
			began := time.Now()
			for v := range liar {
				if !comebackWithin(90*time.Second, func() bool { return n.status(v).GetHasBook() }) {
					t.Fatalf("validator %d has had no book for 90 s:%s", v, n.describe(0, 1, holder))
				}
				if orders := n.status(v).GetBookOrders(); orders != 1 {
					t.Errorf("validator %d's book has %d orders, want 1", v, orders)
				}
			}
			t.Logf("both had the book after %v", time.Since(began).Round(time.Second))
			if !n.trades(holder, 15*time.Second) {
				t.Errorf("trading has not resumed:%s", n.describe(0, 1, holder))
			}
		})
	}
}
