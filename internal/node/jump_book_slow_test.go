package node

// A jump makes the saved book useless. The book that is fetched afterwards must take its place on the disk.

import (
	"sync/atomic"
	"testing"

	"github.com/halyard-exchange/halyard/internal/consensus/engine"
	"github.com/halyard-exchange/halyard/internal/mesh"
)

func TestTheBookOfAValidatorThatJumpedOutlivesARestartOfAll(t *testing.T) {
	restartAfterAJump(t, 0, 1)
}

func TestTheBookOfAValidatorThatJumpedIsEnoughByItself(t *testing.T) {
	restartAfterAJump(t, 0, 1, 2)
}

// The book of validator 3 goes to validator 0 as a copy. All the others then lose theirs again.
func TestABookThatCameAsACopyIsEnoughByItself(t *testing.T) {
	n := newComebackNetwork(t)
	for v := range n.configs {
		n.configs[v].Taps.Control = func(m mesh.Network) mesh.Network { return anchorless{m} }
	}
	n.start(everyValidator...)
	n.ready(everyValidator...)
	orders := n.placeOneOfEach()
	n.requireOrders(orders, 3)

	// Validator 1 asks for a book but fetches none, and so cannot be the second to vouch for a checkpoint.
	n.stop(everyValidator...)
	booksRemoved.befall(t, n.configs[:3]...)
	askingInVain := n.configs[1].Taps.Control
	n.configs[1].Taps.Control = func(m mesh.Network) mesh.Network {
		return stingyMesh{askingInVain(m), []mesh.Kind{mesh.KindCopyGet, mesh.KindGet, mesh.KindBookless}}
	}
	n.start(0, 1, 3)
	n.requireOrders(orders, 0)

	n.stop(everyValidator...)
	n.configs[1].Taps.Control = askingInVain
	booksRemoved.befall(t, n.configs[1], n.configs[3])
	n.start(everyValidator...)
	n.requireOrders(orders, everyValidator...)
}

// An anchorless validator gives no peer its signature of an anchor. So the test ends before the next, however slowly it runs.
type anchorless struct{ mesh.Network }

func (m anchorless) Broadcast(kind mesh.Kind, msg []byte) {
	if kind != mesh.KindAnchor {
		m.Network.Broadcast(kind, msg)
	}
}

// restartAfterAJump has validator 3 jump. All then stop, some lose their saved books, and every order must come back.
func restartAfterAJump(t *testing.T, losers ...int) {
	n := newComebackNetwork(t)
	for v := range n.configs {
		n.configs[v].Taps.Control = func(m mesh.Network) mesh.Network { return anchorless{m} }
	}
	n.start(everyValidator...)
	n.ready(everyValidator...)
	n.do(0, "ana", comebackQuote(), "resting")
	n.pass(3, 3)
	n.stop(3)
	n.placeOneOfEach()
	placedBy := n.status(0).GetHeight()
	n.pass(0, 40)

	var landedOn atomic.Uint64 // the height at which its last life began
	usual := n.configs[3]
	n.configs[3] = jumping(usual)
	n.configs[3].Settings.StateSyncAfter = 8
	slowAtFirst := n.configs[3].Taps.App
	n.configs[3].Taps.App = func(app engine.App, parts Parts) engine.App {
		height, _ := app.Last()
		landedOn.Store(height)
		return slowAtFirst(app, parts)
	}
	n.start(3)
	n.setUp("a jump", func() bool { return landedOn.Load() > placedBy })
	n.ready(3)
	n.do(0, "ana", comebackQuote(), "resting")
	orders := n.openOrders(0)
	n.requireOrders(orders, 3)

	n.stop(everyValidator...)
	n.configs[3] = usual
	n.neverSeek(3)
	for _, v := range losers {
		booksRemoved.befall(t, n.configs[v])
	}
	n.start(everyValidator...)
	n.requireOrders(orders, everyValidator...)
}
