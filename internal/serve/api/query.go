package api

import (
	"cmp"
	"context"
	"math"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/halyard-exchange/halyard/internal/base/milestone"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/store/coldstore"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// query runs a costly read when its turn comes, so that readers cannot take the
// cores that consensus needs.
func query[R any](ctx context.Context, x *exchange, read func(context.Context) (*R, error)) (*connect.Response[R], error) {
	return readInTurn(ctx, x, x.queries, read)
}

// readInTurn builds a response on its call's lease.
func readInTurn[R any](ctx context.Context, x *exchange, among *Turns, read func(context.Context) (*R, error)) (*connect.Response[R], error) {
	var response *R
	err := x.answer(ctx, among, func(ctx context.Context) error {
		built, err := read(ctx)
		if err != nil {
			return err
		}
		// A read that has reserved too little is counted here, before it leaves its turn.
		if err := leaseOf(ctx).cover(sizeOf(built)); err != nil {
			return err
		}
		response = built
		return nil
	})
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(response), nil
}

func sizeOf(message any) int64 { return int64(proto.Size(message.(proto.Message))) }

// answer runs a query's read in its turn, and again if it had to wait for room.
//
// It never waits for the cold store in a turn that answers about the present need. If read turns out
// to need the store, it is run again among the store's own turns. So it must use the context that it is given.
func (x *exchange) answer(ctx context.Context, among *Turns, read func(context.Context) error) error {
	return leaseOf(ctx).build(ctx, queryWait, func() error {
		local, neededStore := coldstore.Forbid(ctx)
		err := readOnce(local, among, read)
		if neededStore() {
			leaseOf(ctx).size = 0
			err = readOnce(ctx, x.storeReads, read)
		}
		return err
	})
}

func readOnce(ctx context.Context, among *Turns, read func(context.Context) error) (err error) {
	wait, cancel := context.WithTimeout(ctx, queryWait)
	defer cancel()
	if !among.run(wait, leaseOf(ctx).inTurnOf(among, func() { err = read(ctx) })) {
		return cmp.Or(ctx.Err(), refusal.Errorf(refusal.Overloaded, "too many queries are waiting; try another validator"))
	}
	return err
}

// checkMayRead must come before a query reads blocks from a height on.
func (x *exchange) checkMayRead(ctx context.Context, from unit.Height) error {
	if x.isStored(from) {
		return coldstore.CheckAllowed(ctx)
	}
	return nil
}

func (x *exchange) GetGenesis(ctx context.Context, _ *connect.Request[pb.GetGenesisRequest]) (*connect.Response[pb.GetGenesisResponse], error) {
	return query(ctx, x, func(context.Context) (*pb.GetGenesisResponse, error) { return x.genesisResponse() })
}

func describeGenesis(g *genesis.Genesis) (*pb.GetGenesisResponse, error) {
	text, err := g.Marshal()
	return &pb.GetGenesisResponse{ChainId: g.ChainID, Hash: g.Hash().String(), Json: string(text)}, err
}

func (x *exchange) GetStatus(ctx context.Context, _ *connect.Request[pb.GetStatusRequest]) (*connect.Response[pb.GetStatusResponse], error) {
	current := x.isCurrent(ctx)
	s := x.node.Status()
	state, _ := x.node.Ledger()
	outcomesServedFor := x.archive.OutcomesServedFor(x.genesis.Rules.BlockInterval.Duration())
	pending, pendingHeight := state.Charters().Pending(s.Height + 1)
	status := &pb.GetStatusResponse{
		ChainId: x.genesis.ChainID, Validator: uint32(s.Validator), Observer: s.Observer,
		Height: uint64(s.Height), Time: int64(s.Time), LedgerRoot: s.LedgerRoot.String(), Clock: time.Now().UnixMicro(),
		CatchingUp: !current, Voting: s.Voting, Witnessing: s.Witnessing,
		HasBook: s.HasBook, BookHeight: uint64(s.BookHeight), BookOrders: s.Book.Orders, BookDigest: s.Book.Digest,
		ServedBytes: servedBytes.Load(),
		Peers:       uint32(s.Peers), ReceivedBytes: s.ReceivedBytes, SentBytes: s.SentBytes, IdFloor: uint64(state.Floor()),
		KeepOutcomesSeconds: uint64(outcomesServedFor / time.Second), Milestones: milestones(),
		LedgerRecords: uint64(state.Records()), Gossip: s.Gossip,
		Protocol: uint32(state.ProtocolAt(s.Height + 1)), NewestProtocol: uint32(genesis.Newest),
		PendingProtocol: uint32(pending), PendingHeight: uint64(pendingHeight),
	}
	if list := x.archive.Timelines(x.genesis.ChainID); list.Count > 0 {
		status.Timelines, status.Timeline, status.TimelineKept = list.Count, list.Newest().String(), uint64(list.Last().Kept)
	}
	return connect.NewResponse(status), nil
}

func milestones() (all []*pb.Milestone) {
	for _, m := range milestone.All {
		count, total := m.Totals()
		all = append(all, &pb.Milestone{Name: m.Name, Count: count, TotalUs: int64(total)})
	}
	return all
}

func (x *exchange) GetMarkets(ctx context.Context, _ *connect.Request[pb.GetMarketsRequest]) (*connect.Response[pb.GetMarketsResponse], error) {
	return queryNow(ctx, x, func(context.Context) (*pb.GetMarketsResponse, error) { return x.describeMarkets(), nil })
}

func (x *exchange) describeMarkets() *pb.GetMarketsResponse {
	state, height := x.node.Ledger()
	funds, newest := state.Funds(), state.Charters().Newest()
	response := &pb.GetMarketsResponse{
		Height: uint64(height), InsuranceFund: funds.Insurance.String(), Treasury: funds.Treasury.String(), Custody: funds.Custody.String(), Held: moneyIfAny(funds.Held),
		WithdrawalRoom: funds.WithdrawalRoom.String(), Settling: funds.Settling, WithdrawalFee: moneyIfAny(state.Terms().WithdrawalFee),
	}
	for _, t := range state.Terms().FeeTiers {
		response.FeeTiers = append(response.FeeTiers, &pb.FeeTier{Volume: t.Volume.String(), MakerFee: t.MakerFee.String(), TakerFee: t.TakerFee.String()})
	}
	if state.Time() < funds.WithdrawalsResume {
		response.WithdrawalsPausedUntil = int64(funds.WithdrawalsResume)
	}
	for i := range state.Terms().Markets {
		m, view := state.Spec(unit.Market(i)), state.Market(unit.Market(i))
		response.Markets = append(response.Markets, &pb.Market{
			Index: uint32(i), Name: m.Name, Tick: m.Tick.String(), Lot: m.Lot.String(),
			IndexPrice: m.FormatPrice(view.Price), Stale: view.Stale, OpenInterest: m.FormatSize(view.OpenInterest),
			InitialMargin: m.InitialMargin.String(), MaintenanceMargin: m.MaintenanceMargin.String(), MaxLeverage: uint32(m.MaxLeverage()),
			Band: m.Band.String(), MakerFee: m.MakerFee.String(), TakerFee: m.TakerFee.String(),
			FundingRate: view.FundingRate.String(), NextFundingTime: int64(view.NextFunding),
			Premium: view.Premium.String(), LastPremium: view.LastPremium.String(),
			OpenInterestCap: m.OpenInterestCap.String(), Tiers: describeTiers(m), MinMargin: m.MinMargin.String(),
			InsuranceAvailable:   view.Insured.String(),
			LongVolatilityMargin: view.LongVolatility.String(), ShortVolatilityMargin: view.ShortVolatility.String(),
			Settled: m.IsSettled(), SettlementPrice: settlementPrice(&newest.Markets[i]), ScheduledMargins: describeScheduled(&newest.Markets[i], state.MarginsTime()),
		})
	}
	return response
}

func describeTiers(m *genesis.Market) (tiers []*pb.MarginTier) {
	for _, t := range m.Tiers {
		tiers = append(tiers, &pb.MarginTier{
			Above: t.Above.String(), InitialMargin: t.InitialMargin.String(), MaintenanceMargin: t.MaintenanceMargin.String(),
		})
	}
	return tiers
}

func (x *exchange) GetAccount(ctx context.Context, request *connect.Request[pb.GetAccountRequest]) (*connect.Response[pb.GetAccountResponse], error) {
	address, err := parseAddress(request.Msg.Account)
	if err != nil {
		return nil, err
	}
	if !request.Msg.WithKeyedSubaccounts {
		return queryNow(ctx, x, func(ctx context.Context) (*pb.GetAccountResponse, error) { return x.account(address) })
	}
	if _, err := x.confirmCurrent(ctx); err != nil {
		return nil, err
	}
	return readInTurn(ctx, x, x.searches, func(context.Context) (*pb.GetAccountResponse, error) { return x.accountWithKeyedSubaccounts(address) })
}

// accountWithKeyedSubaccounts looks up every subaccount that the owner could have, since the ledger keeps no list of them.
func (x *exchange) accountWithKeyedSubaccounts(address unit.Address) (*pb.GetAccountResponse, error) {
	state, height := x.node.Ledger()
	view, ok := state.View(address)
	if !ok {
		return nil, noSuchAccount(address, height)
	}
	response, owner := describeAccount(state, height, &view), cmp.Or(view.Owner, address)
	keyed := new(pb.Subaccounts)
	for n := range math.MaxUint16 + 1 {
		if subaccount, exists := state.View(owner.Subaccount(uint16(n))); exists && len(subaccount.Keys) > 0 {
			keyed.Addresses = append(keyed.Addresses, subaccount.Address.String())
		}
	}
	response.KeyedSubaccounts = keyed
	return response, nil
}

func (x *exchange) account(address unit.Address) (*pb.GetAccountResponse, error) {
	state, height := x.node.Ledger()
	if view, ok := state.View(address); ok {
		return describeAccount(state, height, &view), nil
	}
	return nil, noSuchAccount(address, height)
}

func noSuchAccount(address unit.Address, height unit.Height) error {
	unknown := refusal.Errorf(refusal.UnknownAccount, "there is no account %v at height %d: a deposit opens one", address, height)
	return &refusalAt{unknown, height}
}

func describeAccount(state *ledger.State, height unit.Height, v *ledger.AccountView) *pb.GetAccountResponse {
	response := &pb.GetAccountResponse{
		Height: uint64(height), Account: v.Address.String(), Owner: cmp.Or(v.Owner, v.Address).String(),
		Collateral: v.Collateral.String(), Balance: v.Balance.String(),
		Equity: v.Equity.String(), CrossEquity: v.CrossEquity.String(),
		InitialMargin: v.InitialMargin.String(), MaintenanceMargin: v.MaintenanceMargin.String(),
		Free: v.Free.String(), Withdrawable: v.MayWithdraw.String(), Transferable: v.MayTransfer.String(),
		WithdrawalsSuspended: v.WithdrawalsSuspended, FundingUnlisted: state.IsCallingRoll(),
		MaxOpenOrders: uint32(v.MaxOpenOrders), MaxActionsPerSecond: uint32(v.MessageRate),
		Volume: moneyIfAny(v.Volume), FeeTier: uint32(v.FeeTier),
	}
	for _, p := range v.Positions {
		m := state.Spec(p.Market)
		response.Positions = append(response.Positions, &pb.Position{
			Market: m.Name, Size: m.FormatSize(p.Size), Cost: p.Cost.String(),
			EntryPrice: priceIfAny(m, p.EntryPrice), IndexPrice: m.FormatPrice(state.Price(p.Market)),
			LiquidationPrice: priceIfAny(m, p.LiquidationPrice),
			UnrealizedPnl:    p.Unrealised.String(), Funding: (-p.FundingOwed).String(),
			Leverage: cmp.Or(uint32(p.Leverage), uint32(m.MaxLeverage())), Isolated: p.Isolated,
			Margin: p.Margin.String(), InitialMargin: p.InitialMargin.String(),
		})
	}
	addMoneyElsewhere(response, state, v.Address)
	for _, key := range v.Keys {
		response.Keys = append(response.Keys, &pb.Key{Address: key.Address.String(), Until: int64(key.Until), Name: printable(key.Name)})
	}
	return response
}

func moneyIfAny(amount unit.Micros) string {
	if amount == 0 {
		return ""
	}
	return amount.String()
}

func priceIfAny(m *genesis.Market, price unit.Ticks) string {
	if price == 0 {
		return ""
	}
	return m.FormatPrice(price)
}
