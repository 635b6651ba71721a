package api

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"math"
	"strings"

	"connectrpc.com/connect"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/store/history"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// History is asked by queryNow: the index knows how far it trails the archive,
// but not how far the archive trails the chain.

var transferNames = map[envelope.Kind]string{
	envelope.Deposit: "deposit", envelope.Withdraw: "withdrawal", envelope.Transfer: "transfer", envelope.OpenSubaccount: "open_subaccount",
	envelope.OpenVault: "open_vault", envelope.VaultDeposit: "vault_deposit", envelope.VaultWithdraw: "vault_withdrawal",
	envelope.VaultDistribute: "vault_distribution", envelope.ClaimRewards: "rewards",
}

func nameOfTransfer(t *ledger.Transfer) string {
	if t.IssuesShares() {
		return "vault_shares_issued"
	}
	return transferNames[t.Kind]
}

// listHistory reads a page of the history of a subject, and describes each item.
func listHistory[Subject, Item, Message any](ctx context.Context, subject Subject, r *pb.Range,
	read func(context.Context, Subject, history.Page) (history.List[Item], error), describe func(*Item) *Message,
) ([]*Message, *pb.Coverage, error) {
	if r.GetLimit() > history.MaxLimit {
		return nil, nil, refusal.Errorf(refusal.BadRequest, "a page of %d; ask for at most %d", r.Limit, history.MaxLimit)
	}
	l, err := read(ctx, subject, history.Page{
		From: unit.Time(r.GetFrom()), To: unit.Time(r.GetTo()), Limit: int(r.GetLimit()), Oldest: r.GetOldestFirst(), After: r.GetAfter(),
	})
	if err != nil {
		return nil, nil, err
	}
	if err := Reserve(ctx, len(l.Items)); err != nil {
		return nil, nil, err
	}
	messages := make([]*Message, len(l.Items))
	for i := range l.Items {
		messages[i] = describe(&l.Items[i])
	}
	return messages, &pb.Coverage{Next: l.Next, Height: uint64(l.Height), Gaps: describeGaps(l.Gaps)}, nil
}

func describeGaps(gaps []history.Gap) (described []*pb.Gap) {
	for _, g := range gaps {
		if g.To == math.MaxInt64 {
			g.To = 0
		}
		described = append(described, &pb.Gap{From: int64(g.From), To: int64(g.To), Cause: g.Cause.String()})
	}
	return described
}

func (x *exchange) ListAccountFills(ctx context.Context, request *connect.Request[pb.AccountHistoryRequest]) (*connect.Response[pb.ListAccountFillsResponse], error) {
	account, err := parseAddress(request.Msg.Account)
	if err != nil {
		return nil, err
	}
	return queryNow(ctx, x, func(ctx context.Context) (*pb.ListAccountFillsResponse, error) {
		fills, coverage, err := listHistory(ctx, account, request.Msg.Range, x.node.History().Fills, x.describeAccountFill)
		return &pb.ListAccountFillsResponse{Fills: fills, Coverage: coverage}, err
	})
}

func (x *exchange) describeAccountFill(f *history.Fill) *pb.AccountFill {
	m := &x.terms().Markets[f.Market]
	fill := &pb.AccountFill{
		Height: uint64(f.Height), Sequence: f.Sequence, Time: int64(f.Time), Kind: f.Kind.String(), Market: m.Name,
		Side: f.Side().String(), Taker: f.Taker, Price: m.FormatPrice(f.Price), Size: m.FormatSize(f.Size),
		OrderId: uint64(f.Order), Detailed: f.Detailed, Cause: f.Kind.Cause(x.charters(), f.Market, f.Height, f.Fee),
	}
	fill.Fee, fill.Haircut = describeFee(f.Kind, f.Fee, f.Taker)
	fill.BuilderFee = moneyIfAny(f.BuilderFee)
	if f.IsForWithdrawal() {
		fill.Cause = "vault_withdrawal"
	}
	if f.Detailed {
		fill.ClientId, fill.StartPosition, fill.ClosedPnl = clientID(f.ClientID), m.FormatSize(f.StartPosition), f.ClosedPnL.String()
	}
	return fill
}

func (x *exchange) ListTrades(ctx context.Context, request *connect.Request[pb.MarketHistoryRequest]) (*connect.Response[pb.ListTradesResponse], error) {
	market, err := x.parseMarket(ctx, request.Msg.Market)
	if err != nil {
		return nil, err
	}
	m := &x.terms().Markets[market]
	return queryNow(ctx, x, func(ctx context.Context) (*pb.ListTradesResponse, error) {
		causes := tradeCauses{exchange: x}
		trades, coverage, err := listHistory(ctx, market, request.Msg.Range, x.node.History().Trades, func(t *history.Trade) *pb.Trade {
			return &pb.Trade{
				Height: uint64(t.Height), Sequence: t.Sequence, Time: int64(t.Time), Kind: t.Kind.String(), TakerSide: t.TakerSide.String(),
				Price: m.FormatPrice(t.Price), Size: m.FormatSize(t.Size), Maker: t.Maker.String(), Taker: t.Taker.String(),
				Cause: causes.of(ctx, t),
			}
		})
		return &pb.ListTradesResponse{Trades: trades, Coverage: coverage}, cmp.Or(err, causes.err)
	})
}

func (x *exchange) ListOrders(ctx context.Context, request *connect.Request[pb.AccountHistoryRequest]) (*connect.Response[pb.ListOrdersResponse], error) {
	account, err := parseAddress(request.Msg.Account)
	if err != nil {
		return nil, err
	}
	return queryNow(ctx, x, func(ctx context.Context) (*pb.ListOrdersResponse, error) {
		orders, coverage, err := listHistory(ctx, account, request.Msg.Range, x.node.History().Orders, x.describePastOrder)
		return &pb.ListOrdersResponse{Orders: orders, Coverage: coverage}, err
	})
}

func (x *exchange) GetOrder(ctx context.Context, request *connect.Request[pb.GetOrderRequest]) (*connect.Response[pb.GetOrderResponse], error) {
	account, err := parseAddress(request.Msg.Account)
	if err != nil {
		return nil, err
	}
	height, noBook := x.confirmBook(ctx)
	if noBook != nil && !errors.Is(noBook, errBookBehind) {
		return nil, noBook
	}
	return readInTurn(ctx, x, x.searches, func(ctx context.Context) (*pb.GetOrderResponse, error) {
		order, found, err := x.findOrder(ctx, account, request.Msg)
		isFinal := found && order.Status.Ends() && request.Msg.Id != 0 // a client ID may since have been used again
		switch {
		case noBook != nil && !isFinal:
			return nil, noBook
		case !found:
			return &pb.GetOrderResponse{Height: uint64(height)}, err
		}
		return &pb.GetOrderResponse{Order: x.describePastOrder(&order), Height: uint64(max(height, order.Height, order.OpenAt))}, nil
	})
}

func (x *exchange) findOrder(ctx context.Context, account unit.Address, request *pb.GetOrderRequest) (history.Order, bool, error) {
	if request.Id != 0 {
		return x.node.History().Order(ctx, account, unit.ID(request.Id))
	}
	name, err := hex.DecodeString(strings.TrimPrefix(request.ClientId, "0x"))
	if err != nil || len(name) != len(unit.ClientID{}) {
		return history.Order{}, false, refusal.Errorf(refusal.BadRequest, "give the order's ID, or its client ID as 32 hex digits")
	}
	return x.node.History().OrderByClientID(ctx, account, unit.ClientID(name))
}

func (x *exchange) describePastOrder(o *history.Order) *pb.Order {
	order := &pb.Order{
		Id: uint64(o.ID), ClientId: clientID(o.ClientID), Status: o.Status.String(), Reason: o.Reason.String(),
		Height: uint64(o.Height), Sequence: o.Sequence, Time: int64(o.Time),
	}
	if m := &x.terms().Markets[o.Market]; o.Known {
		order.Market, order.Side, order.TimeInForce, order.ReduceOnly = m.Name, o.Side.String(), timeInForceNames[o.TimeInForce], o.ReduceOnly
		order.Price, order.Size, order.Filled = describeLimit(m, &o.Terms), m.FormatSize(o.ShownSize()), m.FormatSize(o.Filled)
		order.Link = linkNames[o.Link]
		order.WholePosition = o.ClosesWholePosition()
		order.Trigger, order.TriggerPrice = triggerNames[o.Trigger], describeTriggerPrice(m, &o.Terms)
		order.Schedule = describeSchedule(&o.Terms)
	}
	return order
}

func (x *exchange) ListCandles(ctx context.Context, request *connect.Request[pb.ListCandlesRequest]) (*connect.Response[pb.ListCandlesResponse], error) {
	market, err := x.parseMarket(ctx, request.Msg.Market)
	if err != nil {
		return nil, err
	}
	read := func(ctx context.Context, market unit.Market, p history.Page) (history.List[history.Candle], error) {
		return x.node.History().Candles(ctx, market, unit.Time(request.Msg.IntervalSeconds)*unit.Second, p)
	}
	return queryNow(ctx, x, func(ctx context.Context) (*pb.ListCandlesResponse, error) {
		candles, coverage, err := listHistory(ctx, market, request.Msg.Range, read, func(c *history.Candle) *pb.Candle {
			return describeCandle(&x.terms().Markets[market], c)
		})
		return &pb.ListCandlesResponse{Candles: candles, Coverage: coverage}, err
	})
}

func (x *exchange) GetDay(ctx context.Context, _ *connect.Request[pb.GetDayRequest]) (*connect.Response[pb.GetDayResponse], error) {
	return queryNow(ctx, x, func(ctx context.Context) (*pb.GetDayResponse, error) {
		days, err := x.node.History().Days(ctx)
		response := &pb.GetDayResponse{Coverage: &pb.Coverage{Height: uint64(days.Height), Gaps: describeGaps(days.Gaps)}}
		state, _ := x.node.Ledger()
		for i := range min(len(days.Items), len(state.Terms().Markets)) {
			response.Markets = append(response.Markets, describeCandle(&x.terms().Markets[i], &days.Items[i]))
		}
		return response, err
	})
}

func describeCandle(m *genesis.Market, c *history.Candle) *pb.Candle {
	return &pb.Candle{
		Start: int64(c.Start), Open: priceIfAny(m, c.Open), High: priceIfAny(m, c.High), Low: priceIfAny(m, c.Low), Close: priceIfAny(m, c.Close),
		Volume: m.FormatSize(c.Volume), Value: c.Value.String(), Trades: c.Trades,
	}
}

func (x *exchange) ListFunding(ctx context.Context, request *connect.Request[pb.ListFundingRequest]) (*connect.Response[pb.ListFundingResponse], error) {
	return queryNow(ctx, x, func(ctx context.Context) (*pb.ListFundingResponse, error) {
		funding, coverage, err := x.listFunding(ctx, request.Msg)
		return &pb.ListFundingResponse{Funding: funding, Coverage: coverage}, err
	})
}

func (x *exchange) listFunding(ctx context.Context, request *pb.ListFundingRequest) ([]*pb.Funding, *pb.Coverage, error) {
	if (request.Market == "") == (request.Account == "") {
		return nil, nil, refusal.Errorf(refusal.BadRequest, "name either a market, for its rates, or an account, for its payments")
	}
	if request.Account == "" {
		market, err := x.parseMarket(ctx, request.Market)
		if err != nil {
			return nil, nil, err
		}
		return listHistory(ctx, market, request.Range, x.node.History().FundingRates, x.describeFunding)
	}
	account, err := parseAddress(request.Account)
	if err != nil {
		return nil, nil, err
	}
	return listHistory(ctx, account, request.Range, x.node.History().FundingPayments, func(p *history.FundingPayment) *pb.Funding {
		funding := x.describeFunding(&p.FundingRate)
		funding.Position, funding.Amount = x.terms().Markets[p.Market].FormatSize(p.Position), p.Amount.String()
		return funding
	})
}

func (x *exchange) describeFunding(f *history.FundingRate) *pb.Funding {
	m := &x.terms().Markets[f.Market]
	return &pb.Funding{
		Height: uint64(f.Height), Time: int64(f.Time), Market: m.Name,
		Rate: f.Rate().String(), ExactRate: f.ExactRate(), Premium: f.Premium.String(), IndexPrice: m.FormatPrice(f.Price),
	}
}

func (x *exchange) ListTransfers(ctx context.Context, request *connect.Request[pb.AccountHistoryRequest]) (*connect.Response[pb.ListTransfersResponse], error) {
	account, err := parseAddress(request.Msg.Account)
	if err != nil {
		return nil, err
	}
	return queryNow(ctx, x, func(ctx context.Context) (*pb.ListTransfersResponse, error) {
		transfers, coverage, err := listHistory(ctx, account, request.Msg.Range, x.node.History().Transfers, func(t *history.Transfer) *pb.Transfer {
			return &pb.Transfer{
				Height: uint64(t.Height), Time: int64(t.Time), Kind: nameOfTransfer(&t.Transfer), Id: uint64(t.ID), From: addressIfAny(t.From), To: addressIfAny(t.To),
				Amount: t.Amount.String(), Number: t.Number, Destination: printable(t.Destination),
				Commission: moneyIfAny(t.Redeemed.Commission), ClosingCost: moneyIfAny(t.Redeemed.ClosingCost),
			}
		})
		return &pb.ListTransfersResponse{Transfers: transfers, Coverage: coverage}, err
	})
}

func addressIfAny(a unit.Address) string {
	if a == (unit.Address{}) {
		return ""
	}
	return a.String()
}
