package liar

// A witness's word is its prevote, and a proposer's request is the only other message of witnessing.

import (
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/internal/orders/witness"
	"github.com/halyard-exchange/halyard/lab/workload"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// controlTap is the control mesh, on which liars hear of each other's lies.
type controlTap struct {
	mesh.Network
	*liar
}

func (l *liar) tapControl(m mesh.Network) mesh.Network {
	l.control.Store(&m)
	return controlTap{m, l}
}

func (t controlTap) Handle(kind mesh.Kind, handle func(from int, msg []byte)) {
	t.Network.Handle(kind, func(from int, msg []byte) {
		if !t.hearBoast(kind, msg) {
			handle(from, msg)
		}
	})
}

// phantomCut asks for a match of a true cut but for one batch that nobody has. Witnesses cannot refuse it, since they
// cannot tell that batch from one that has yet to reach them.
func (t *turn) phantomCut() ([][]byte, bool) {
	q := witness.Request{Time: unit.TimeOf(time.Now()), Cut: t.lanes.Lanes.Choose(t.state.Cut(), nil, lane.MaxBlockWork)}
	q.Height, q.Parent = t.height, t.state.Root()
	own := &q.Cut[t.self]
	own.Number, own.Hash = own.Number+1, unit.Sum(own.Hash[:])
	(*t.control.Load()).Broadcast(mesh.KindRequest, q.Append(nil))
	return t.stallBeyond()
}

// perjure prevotes at once for a block that does not exist, in place of the one proposed. All liars name the same one.
func (c *consensus) perjure(p *cmtproto.Proposal) {
	phantom := *p
	hash := unit.Sum(p.BlockID.Hash)
	phantom.BlockID.Hash = hash[:]
	c.sendTo(c.everyone(), c.back(&phantom, c.self)[0])
}

// withheldAs is the lie by which a vote of that kind is not sent, if this liar tells one.
func (l *liar) withheldAs(kind cmtproto.SignedMsgType) (workload.Behaviour, bool) {
	if l.does(workload.VoteNone) {
		return workload.VoteNone, true
	}
	lie := workload.AbsentWitness
	if kind == cmtproto.PrecommitType {
		lie = workload.WithholdPrecommit
	}
	return lie, l.does(lie)
}
