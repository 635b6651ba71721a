package node

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/consensus/engine"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/halyardv1/halyardv1connect"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A booksFate is what becomes of the saved books of the validators that a test stops.
type booksFate string

const (
	booksKept    booksFate = "saved books kept"
	booksRemoved booksFate = "saved books removed"
)

// befall does it to validators that are stopped.
func (fate booksFate) befall(t *testing.T, configs ...Config) {
	t.Helper()
	if fate == booksKept {
		return
	}
	for _, cfg := range configs {
		if err := os.RemoveAll(filepath.Join(cfg.Dir, bookDir)); err != nil {
			t.Fatal(err)
		}
	}
}

// withAndWithoutSavedBooks runs a test once for each fate, side by side.
func withAndWithoutSavedBooks(t *testing.T, test func(*testing.T, booksFate)) {
	for _, fate := range []booksFate{booksKept, booksRemoved} {
		t.Run(string(fate), func(t *testing.T) {
			t.Parallel()
			test(t, fate)
		})
	}
}

// A partialMesh sends nothing to some peers.
type partialMesh struct {
	mesh.Network
	validators int
	leftOut    []int
}

func (m partialMesh) Send(to int, kind mesh.Kind, msg []byte) bool {
	return slices.Contains(m.leftOut, to) || m.Network.Send(to, kind, msg)
}

func (m partialMesh) Broadcast(kind mesh.Kind, msg []byte) {
	for to := range m.validators {
		m.Send(to, kind, msg)
	}
}

// A liar gives a batch to two honest validators, which are the fewest that can commit a cut that reads it. The liar
// leaves before the batch has been passed on, one of the two crashes, and nothing of the other's ever gets through.
func TestTheBookSurvivesACrashOfItsOnlyHonestWitness(t *testing.T) {
	t.Parallel()
	const validators, mute, soleWitness, liar = 4, 1, 2, 3
	configs := localNetwork(t, validators)
	apis := make([]halyardv1connect.ExchangeClient, validators)
	stops := make([]func(), validators)
	for v, cfg := range configs {
		if v == mute {
			cfg.Taps.Orders = func(m mesh.Network) mesh.Network { return stingyMesh{m, []mesh.Kind{mesh.KindRelay}} }
		}
		if v == soleWitness || v == liar {
			cfg.Taps.Orders = func(m mesh.Network) mesh.Network { return partialMesh{m, validators, []int{0}} }
		} else {
			cfg.Taps.App = func(app engine.App, parts Parts) engine.App {
				go reportPrice(t.Context(), parts, 100_000)
				return app
			}
		}
		apis[v], stops[v] = launch(t, cfg)
	}
	quoteThrough := func(v int) {
		quote := testkit.Place(envelope.Order{Side: unit.Sell, Price: 100_000, Size: 100, Expiry: 10_000})
		e := testkit.Sign(testkit.Key("ana"), unit.ID(unit.TimeOf(time.Now())), quote)
		request := &pb.SubmitRequest{Envelopes: [][]byte{e.Raw}}
		await(t, "a receipt", apis[v].Submit, request, func(r *pb.SubmitResponse) bool { return isReceived(r.Receipts[0]) })
	}
	awaitOrders := func(v int, orders uint64) {
		await(t, "the book", apis[v].GetStatus, &pb.GetStatusRequest{}, func(s *pb.GetStatusResponse) bool {
			if orders == 2 && s.HasBook && s.BookOrders == 0 {
				t.Fatal("the book was reset")
			}
			return s.HasBook && uint64(s.BookOrders) == orders
		})
	}
	quoteThrough(0)
	for v := range validators {
		awaitOrders(v, 1)
	}

	quoteThrough(liar)
	awaitOrders(soleWitness, 2)
	stops[soleWitness]()
	stops[liar]()
	launch(t, configs[soleWitness])
	for v := range liar {
		awaitOrders(v, 2)
	}
}
