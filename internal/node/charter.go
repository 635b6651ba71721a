package node

import (
	"github.com/halyard-exchange/halyard/internal/serve/census"
	"github.com/halyard-exchange/halyard/internal/serve/health"
	"github.com/halyard-exchange/halyard/protocol/genesis"
)

// warnEvery is how many blocks pass between two warnings that the node will have to stop.
const warnEvery = 32

// finishBlock has the newest block saved. It then stops the node, with genesis.ErrUpgradeNeeded, if the
// next block is of a protocol that this binary lacks. So such a node never judges, signs or stores a block by the wrong rules.
func (n *node) finishBlock() error {
	head := n.voter.Head.Load()
	if err := n.saver.Applied(head.Height, head.State); err != nil {
		return err
	}
	charters := head.State.Charters()
	last := charters.Last()
	protocol, begins := charters.Protocol(last), charters[last].Height
	switch {
	case begins == head.Height:
		n.Logger.Info("a charter has begun", "charter", last, "protocol", protocol, "height", begins)
	case protocol > genesis.Newest && (begins-head.Height)%warnEvery == 0:
		n.Logger.Warn("this binary lacks the next protocol, and will stop before it begins: upgrade now",
			"protocol", protocol, "height", begins, "blocks_left", begins-head.Height)
	}
	return charters.CheckProtocol(head.Height + 1)
}

func (n *node) describeProtocols(view census.View) health.Protocols {
	head := n.voter.Head.Load()
	p := health.Protocols{
		Protocol: head.State.ProtocolAt(head.Height + 1), Newest: genesis.Newest, PowerByNewest: view.PowerByProtocol(view.Seats),
	}
	p.Pending, p.PendingHeight = head.State.Charters().Pending(head.Height + 1)
	return p
}
