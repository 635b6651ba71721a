package liar

import (
	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/internal/orders/witness"
	"github.com/halyard-exchange/halyard/lab/workload"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// controlTap is the control mesh, on which a liar spoils honest proposers' witness
// rounds. It serves its accomplices well.
type controlTap struct {
	mesh.Network
	*liar
}

func (l *liar) tapControl(m mesh.Network) mesh.Network {
	l.control.Store(&m)
	return controlTap{m, l}
}

// Handle lets the liar answer first. It does no work, so its answer is the quickest.
func (t controlTap) Handle(kind mesh.Kind, handle func(from int, msg []byte)) {
	t.Network.Handle(kind, func(from int, msg []byte) {
		if t.hearBoast(kind, msg) {
			return
		}
		if !t.intercept(from, kind, msg) {
			handle(from, msg)
		}
	})
}

func (t controlTap) intercept(from int, kind mesh.Kind, msg []byte) bool {
	switch {
	case kind != mesh.KindRequest && kind != mesh.KindBorrow, t.isAccomplice(from):
	case kind == mesh.KindRequest && t.tries(workload.FalseWitness):
		if q, err := wire.Decode[witness.Request](msg); err == nil {
			t.Network.Send(from, mesh.KindVerdict, t.falseVerdict(q).Append(nil))
		}
	case kind == mesh.KindBorrow && t.head.Load() != nil && t.tries(workload.FalseLoan):
		if q, err := wire.Decode[witness.Borrow](msg); err == nil {
			loan := witness.Loan{Cut: t.phantomCut()}
			loan.Height, loan.Parent = q.Height, q.Parent
			t.Network.Send(from, mesh.KindLoan, loan.Append(nil))
		}
		return true
	}
	return false
}

// falseVerdict signs a header that no block has. All liars sign the same one.
func (t controlTap) falseVerdict(q *witness.Request) *witness.Verdict {
	header := unit.Sum(q.Append(nil))
	return &witness.Verdict{
		Request: q.Time, Signed: true, Header: header,
		Signature: signature.Sign(t.home.Key, block.WitnessMessage(t.genesis.ChainID, header)),
	}
}

// phantomCut is a true cut but for one batch that nobody has. Witnesses cannot refuse
// it, since they cannot tell it from one that has yet to reach them.
func (t controlTap) phantomCut() block.Cut {
	cut := t.lanes.Lanes.Choose(t.head.Load().Load().State.Cut(), nil, lane.MaxBlockWork)
	own := &cut[t.self]
	own.Number, own.Hash = own.Number+1, unit.Sum(own.Hash[:])
	return cut
}

func (t controlTap) Send(to int, kind mesh.Kind, msg []byte) bool {
	switch {
	case kind != mesh.KindVerdict && kind != mesh.KindLoan && kind != mesh.KindResult, t.isAccomplice(to):
	case t.tries(workload.AbsentWitness), kind == mesh.KindResult && t.tries(workload.WithholdResult):
		return true
	}
	return t.Network.Send(to, kind, msg)
}
