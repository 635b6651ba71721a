package node

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/mesh"
)

// A slowToSeek loses its requests for a checkpoint for a while. That stands in for the 12 to 26 s
// that a book takes to come back at the peak, in which its validator already votes.
type slowToSeek struct {
	mesh.Network
	slow *atomic.Bool
}

func (s slowToSeek) Send(to int, kind mesh.Kind, msg []byte) bool {
	return kind == mesh.KindWant && s.slow.Load() || s.Network.Send(to, kind, msg)
}

// Three validators crash in turn. Each is back and voting before the next goes, so at most f are ever down, and
// blocks never stop. Validator 3 holds the whole book throughout.
func TestCrashesOfOneValidatorAtATimeDoNotEndTrading(t *testing.T) {
	withAndWithoutSavedBooks(t, crashOneAtATime)
}

func crashOneAtATime(t *testing.T, fate booksFate) {
	for name, c := range map[string]struct{ slow, lastReturns bool }{
		"control: each has its book before the next crashes": {false, false},
		"the last stays down":                                {true, false},
		"the last comes back":                                {true, true},
	} {
		t.Run(name, func(t *testing.T) {
			n := newComebackNetwork(t)
			var slow atomic.Bool
			for v := range n.configs {
				n.configs[v].Taps.Control = func(m mesh.Network) mesh.Network { return slowToSeek{m, &slow} }
			}
			n.start(0, 1, 2, 3)
			n.ready(0, 1, 2, 3)
			n.do(3, "ana", comebackQuote(), "resting")

			slow.Store(c.slow)
			for v := range 2 {
				n.stop(v)
				fate.befall(t, n.configs[v])
				n.start(v)
				n.setUp("it to vote", func() bool { return n.status(v).GetVoting() && (c.slow || n.status(v).GetWitnessing()) })
			}
			n.stop(2)
			fate.befall(t, n.configs[2])
			slow.Store(false)
			if c.lastReturns {
				n.start(2)
			}

			from := n.status(3).GetHeight()
			time.Sleep(time.Second)
			if !n.trades(3, 40*time.Second) {
				t.Fatalf("only one validator of four is down, but the %d blocks of the last 40 s were all empty:%s",
					n.status(3).GetHeight()-from, n.describe(0, 1, 3))
			}
			if orders := n.status(3).GetBookOrders(); orders != 1 {
				t.Errorf("never more than one validator was down, and validator 3 never stopped, but its book was reset to %d orders", orders)
			}
		})
	}
}
