package node

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/internal/serve/census"
	"github.com/halyard-exchange/halyard/lab/sim/simtest"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// An oldTalker's bulletins are those of 0.2.0, while isOld is set.
type oldTalker struct {
	mesh.Network
	isOld *atomic.Bool
}

func (o oldTalker) Broadcast(kind mesh.Kind, msg []byte) {
	if kind == mesh.KindBulletin && o.isOld.Load() {
		var b census.Bulletin
		b.Read(wire.NewReader(msg))
		b.NewestProtocol = genesis.Protocol2
		msg = b.Append(nil)
	}
	o.Network.Broadcast(kind, msg)
}

// A messageCounter counts the messages of validator 3 that reach a handler.
type messageCounter struct {
	mesh.Network
	heard *atomic.Int64
}

func (c messageCounter) Handle(kind mesh.Kind, handler func(int, []byte)) {
	c.Network.Handle(kind, func(from int, msg []byte) {
		if from == 3 && kind != mesh.KindBulletin {
			c.heard.Add(1)
		}
		handler(from, msg)
	})
}

func TestAPeerOfRelease020IsRefusedUntilItIsUpgraded(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		n := newSimulatedComeback(t)
		var isOld atomic.Bool
		var heard atomic.Int64
		count := func(m mesh.Network) mesh.Network { return messageCounter{m, &heard} }
		n.configs[0].Taps.Control, n.configs[0].Taps.Orders = count, count
		n.configs[3].Taps.Control = func(m mesh.Network) mesh.Network { return oldTalker{m, &isOld} }
		n.start(everyValidator...)
		n.ready(everyValidator...)

		isOld.Store(true)
		time.Sleep(2 * time.Second)
		before := heard.Load()
		n.fill(0)
		require.Equal(t, before, heard.Load())

		isOld.Store(false)
		n.fill(3)
		require.Greater(t, heard.Load(), before)
	})
}
