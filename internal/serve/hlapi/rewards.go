package hlapi

import (
	"cmp"
	"context"

	"github.com/halyard-exchange/halyard/protocol/eip712"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/hyperliquid"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// An approveBuilderFee that can have no effect is answered with a note. Its limit holds, since that builder can then charge nothing.
// A refusal would do harm: ccxt signs one with whatever key it has, and would ask again before each order and each cancel.

// approvalBeforeProtocol4 is nil for any other request.
func (s *Server) approvalBeforeProtocol4(r *hyperliquid.Request) *success {
	if r.Type != eip712.ApproveBuilderFee {
		return nil
	}
	if state, height := s.Node.Ledger(); state.ProtocolAt(height+1) >= genesis.Protocol4 {
		return nil
	}
	return withNote("This network has no builder fees until protocol 4: nothing was recorded, and no builder can charge this account.")
}

// isApprovalByWallet reports whether the gate has refused e as one that an API wallet signed.
func isApprovalByWallet(e *envelope.Envelope, verdict error) bool {
	return e != nil && e.Request.Type == eip712.ApproveBuilderFee && refusal.CodeOf(verdict) == refusal.UnknownAccount
}

const walletCannotApprove = "An API wallet cannot approve or revoke a builder, so nothing has changed. Sign with the account's own key."

func withNote(note string) *success {
	reply := newSuccess("default")
	reply.Note = note
	return reply
}

// approvedRates are those for orders that name their builder.
func approvedRates(r request, each func(builder unit.Address, rate unit.Decimal)) {
	for _, a := range r.state.Rewards(r.user).Builders {
		if a.Key == (unit.Address{}) {
			each(a.Builder, a.Rate)
		}
	}
}

func (s *presenter) maxBuilderFee(_ context.Context, r request) (any, error) {
	wanted, err := unit.ParseAddress(cmp.Or(r.Builder, unit.Address{}.String()))
	if err != nil {
		return nil, refusal.Errorf(refusal.BadRequest, "builder: %v", err)
	}
	var fee int64
	approvedRates(r, func(builder unit.Address, rate unit.Decimal) {
		if builder == wanted {
			fee = int64(rate / envelope.BuilderFeeUnit)
		}
	})
	return fee, nil
}

func approvedBuilders(_ *presenter, r request) any {
	builders := []unit.Address{}
	approvedRates(r, func(builder unit.Address, _ unit.Decimal) { builders = append(builders, builder) })
	return builders
}

func (s *presenter) referral(_ context.Context, r request) (any, error) {
	now, err := s.History.Valuation(r.user)
	earned := r.state.Rewards(r.user)
	totals := func() object {
		rewards := object{"unclaimedRewards": dollars(earned.Unclaimed), "claimedRewards": dollars(earned.Claimed), "builderRewards": dollars(earned.AsBuilder)}
		return s.addTotal(rewards, r.present, "cumVlm", now.Volume, &now)
	}
	reply := totals()
	reply["referredBy"], reply["referrerState"] = nil, object{"stage": "needToCreateCode"}
	reply["rewardHistory"], reply["tokenToState"] = []any{}, []any{}
	if earned.Referrer != (unit.Address{}) {
		reply["referredBy"] = object{"referrer": earned.Referrer, "code": earned.ReferrerCode}
	}
	if earned.Code != "" {
		reply["referrerState"] = object{"stage": "ready", "data": object{"code": earned.Code, "nReferrals": earned.Referred, "referralStates": []any{}}}
	}
	if earned.AsBuilder+earned.AsReferrer > 0 {
		reply["tokenToState"] = [][2]any{{0, totals()}}
	}
	return reply, err
}
