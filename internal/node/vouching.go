package node

// This file asks the validators for their word on what no block proves, alike for a validator and an observer.

import (
	"context"
	"iter"
	"slices"

	"github.com/halyard-exchange/halyard/internal/catchup/peering"
	"github.com/halyard-exchange/halyard/internal/catchup/vouch"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/internal/serve/api"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

var _ api.Voucher = shared{}

// askValidators is vouch.Service.Ask.
func (n *node) askValidators(ctx context.Context, question []byte) (answer []byte, wasHeard bool) {
	if n.observer == nil {
		return n.vouching.Ask(ctx, question)
	}
	self := peering.Node{Genesis: n.Genesis, Seats: n.seats, Head: n.voter.Head}
	for relayed := range n.relay(ctx, question) {
		if answer, wasHeard = vouch.Believe(self, question, relayed), true; answer != nil {
			break
		}
	}
	return answer, wasHeard
}

// VouchedHash troubles the validators only for a block whose commit is no longer a proof.
func (s shared) VouchedHash(ctx context.Context, height unit.Height) []byte {
	if !s.seats.IsOutlived(height) {
		return nil
	}
	question := block.HashQuestion(height)
	for encoded := range s.relay(ctx, question) {
		v, err := wire.DecodeMessage[block.Vouched](encoded)
		if seats := s.sitting(); err == nil && v.Power(s.Genesis.ChainID, seats, question) >= seats.Quorum() {
			return v.Append(nil)
		}
	}
	return nil
}

func (n *node) relay(ctx context.Context, question []byte) iter.Seq[[]byte] {
	if n.observer == nil {
		return slices.Values([][]byte{n.vouching.Relay(ctx, question)})
	}
	return n.observer.upstreams.AskEach(ctx, mesh.KindAskVouch, question)
}
