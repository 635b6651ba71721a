package api

// This file answers about vaults, rewards and the validators' pay.

import (
	"cmp"
	"context"

	"connectrpc.com/connect"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/store/history"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// vaultsPerPage bounds a page of vaults or of holders. usualVaultPage is that of a request with no limit.
const vaultsPerPage, usualVaultPage = 1000, 100

func parseVaultPage(from string, limit uint32) (unit.Address, int, error) {
	if limit > vaultsPerPage {
		return unit.Address{}, 0, refusal.Errorf(refusal.BadRequest, "a page of %d; ask for at most %d", limit, vaultsPerPage)
	}
	first, err := parseAddress(cmp.Or(from, unit.Address{}.String()))
	return first, cmp.Or(int(limit), usualVaultPage), err
}

func (x *exchange) ListVaults(ctx context.Context, request *connect.Request[pb.ListVaultsRequest]) (*connect.Response[pb.ListVaultsResponse], error) {
	from, limit, err := parseVaultPage(request.Msg.From, request.Msg.Limit)
	if err != nil {
		return nil, err
	}
	return queryNow(ctx, x, func(context.Context) (*pb.ListVaultsResponse, error) {
		state, height := x.node.Ledger()
		response := &pb.ListVaultsResponse{Height: uint64(height)}
		for address := range state.Vaults(from) {
			if len(response.Vaults) == limit {
				response.Next = address.String()
				break
			}
			v, _ := state.Vault(address)
			response.Vaults = append(response.Vaults, describeVault(&v))
		}
		return response, nil
	})
}

func (x *exchange) GetVault(ctx context.Context, request *connect.Request[pb.GetVaultRequest]) (*connect.Response[pb.GetVaultResponse], error) {
	address, errVault := parseAddress(request.Msg.Vault)
	from, limit, errPage := parseVaultPage(request.Msg.From, request.Msg.Limit)
	if err := cmp.Or(errVault, errPage); err != nil {
		return nil, err
	}
	return queryNow(ctx, x, func(ctx context.Context) (*pb.GetVaultResponse, error) {
		state, height := x.node.Ledger()
		v, exists := state.Vault(address)
		if !exists {
			return nil, &refusalAt{refusal.Errorf(refusal.UnknownVault, "there is no vault %v at height %d", address, height), height}
		}
		response := &pb.GetVaultResponse{Height: uint64(height), Vault: describeVault(&v)}
		for h := range state.Holders(address, from) {
			if len(response.Holders) == limit {
				response.Next = h.Holder.String()
				break
			}
			response.Holders = append(response.Holders, describeHolding(&h))
		}
		if !request.Msg.WithReturns {
			return response, nil
		}
		return response, x.addReturns(ctx, response, address)
	})
}

func (x *exchange) addReturns(ctx context.Context, response *pb.GetVaultResponse, vault unit.Address) error {
	valuations, err := x.node.History().Valuations(ctx, vault)
	if err != nil {
		return err
	}
	drawdown, err := x.node.History().Drawdown(vault)
	for _, r := range history.ReturnsOf(valuations) {
		response.Returns = append(response.Returns, &pb.VaultReturn{Time: int64(r.Time), Growth: r.Growth.String(), Drawdown: r.Drawdown.String()})
		drawdown.Worst = max(drawdown.Worst, r.Drawdown) // An earlier release may have taken that sample.
	}
	response.WorstDrawdown, response.Unseen = drawdown.Worst.String(), int64(drawdown.Unseen)
	return err
}

func describeVault(v *ledger.VaultView) *pb.Vault {
	return &pb.Vault{
		Address: v.Address.String(), Leader: v.Leader.String(), Name: v.Name, Description: v.Description, Opened: int64(v.Opened),
		Lock: int64(v.Terms.Lock), Commission: v.Terms.Commission.String(), CostLimit: v.Terms.CostLimit.String(), LossLimit: v.Terms.LossLimit.String(),
		Equity: v.Equity.String(), SharePrice: v.SharePrice.String(), Holders: uint64(v.Holders), LeaderShare: v.LeaderShare.String(),
		TakesDeposits: v.TakesDeposits, AlwaysCloses: v.AlwaysCloses, Closed: v.Closed,
		CostRoom: max(v.CostRoom, 0).String(), PriceFloor: v.PriceFloor.String(),
	}
}

func describeHolding(h *ledger.HoldingView) *pb.VaultHolding {
	return &pb.VaultHolding{
		Vault: h.Vault.String(), Holder: h.Holder.String(), Value: h.Value.String(), Mark: h.Basis.String(), Commission: h.Commission.String(),
		Redeemable: h.Redeemable.String(), Since: int64(h.Since), LockedUntil: int64(h.LockedUntil),
		Depositing: moneyIfAny(h.Depositing), Withdrawing: moneyIfAny(h.Withdrawing),
	}
}

// addMoneyElsewhere adds what an account has outside itself.
func addMoneyElsewhere(response *pb.GetAccountResponse, state *ledger.State, account unit.Address) {
	response.IsVault, response.UnclaimedRewards = state.IsVault(account), moneyIfAny(state.Rewards(account).Unclaimed)
	for _, h := range state.Holdings(account) {
		response.VaultHoldings = append(response.VaultHoldings, describeHolding(&h))
	}
}

func (x *exchange) GetRewards(ctx context.Context, request *connect.Request[pb.GetAccountRequest]) (*connect.Response[pb.GetRewardsResponse], error) {
	address, err := parseAddress(request.Msg.Account)
	if err != nil {
		return nil, err
	}
	return queryNow(ctx, x, func(context.Context) (*pb.GetRewardsResponse, error) {
		state, height := x.node.Ledger()
		r := state.Rewards(address)
		response := &pb.GetRewardsResponse{
			Height: uint64(height), Referrer: addressIfAny(r.Referrer), Code: r.Code, Referred: uint64(r.Referred),
			AsBuilder: r.AsBuilder.String(), AsReferrer: r.AsReferrer.String(), Unclaimed: r.Unclaimed.String(),
		}
		for _, a := range r.Builders {
			response.Builders = append(response.Builders, &pb.BuilderApproval{Builder: a.Builder.String(), Rate: a.Rate.String(), Key: addressIfAny(a.Key)})
		}
		return response, nil
	})
}

func (x *exchange) GetPay(ctx context.Context, _ *connect.Request[pb.GetPayRequest]) (*connect.Response[pb.GetPayResponse], error) {
	return queryNow(ctx, x, func(context.Context) (*pb.GetPayResponse, error) {
		state, height := x.node.Ledger()
		terms := state.Terms()
		shares := terms.FeeShares()
		response := &pb.GetPayResponse{Height: uint64(height), ValidatorsShare: shares.Validators.String(), ReferrersShare: shares.Referrers.String()}
		for seat, p := range state.Pay() {
			response.Seats = append(response.Seats, &pb.SeatPay{
				Name: terms.Validators[seat].Name, Payee: addressIfAny(p.Payee), Owed: p.Owed.String(), Paid: p.Paid.String(), Forgone: p.Forgone.String(),
				BlocksWorked: p.BlocksWorked, BlocksMissed: p.BlocksMissed,
			})
		}
		return response, nil
	})
}
