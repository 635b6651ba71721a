package api

import (
	"cmp"
	"context"

	"connectrpc.com/connect"

	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// How much of the book one call returns.
const (
	defaultLevels = 20
	maxLevels     = 10_000
	defaultOrders = 1_000
	maxOrders     = 10_000
)

var (
	timeInForceNames = map[envelope.TimeInForce]string{envelope.Limit: "limit", envelope.PostOnly: "post_only", envelope.IOC: "ioc", envelope.FOK: "fok"}
	triggerNames     = map[envelope.Trigger]string{envelope.Stop: "stop", envelope.TakeProfit: "take_profit"}
	linkNames        = map[envelope.Link]string{
		envelope.Entry: "entry", envelope.EntryExit: "entry_exit", envelope.PositionExit: "position_exit",
	}
)

func (x *exchange) GetDepth(ctx context.Context, request *connect.Request[pb.GetDepthRequest]) (*connect.Response[pb.GetDepthResponse], error) {
	market, err := x.parseMarket(ctx, request.Msg.Market)
	if err != nil {
		return nil, err
	}
	levels := cmp.Or(request.Msg.Levels, defaultLevels)
	if levels > maxLevels {
		return nil, refusal.Errorf(refusal.BadRequest, "%d levels; ask for at most %d", levels, maxLevels)
	}
	return queryBook(ctx, x, func(ctx context.Context) (*pb.GetDepthResponse, error) {
		bids, asks, height, err := x.node.Depth(market, int(levels))
		m := &x.terms().Markets[market]
		return &pb.GetDepthResponse{Height: uint64(height), Bids: describeLevels(m, bids), Asks: describeLevels(m, asks)}, err
	})
}

func describeLevels(m *genesis.Market, levels []block.Level) []*pb.Level {
	described := make([]*pb.Level, len(levels))
	for i, l := range levels {
		described[i] = &pb.Level{Price: m.FormatPrice(l.Price), Size: m.FormatSize(l.Size)}
	}
	return described
}

func (x *exchange) GetOpenOrders(ctx context.Context, request *connect.Request[pb.GetOpenOrdersRequest]) (*connect.Response[pb.GetOpenOrdersResponse], error) {
	account, err := parseAddress(request.Msg.Account)
	if err != nil {
		return nil, err
	}
	var markets []string
	if request.Msg.Market != "" {
		markets = append(markets, request.Msg.Market)
	}
	wanted, err := x.parseFilter(ctx, nil, markets)
	if err != nil {
		return nil, err
	}
	limit := cmp.Or(request.Msg.Limit, defaultOrders)
	if limit > maxOrders {
		return nil, refusal.Errorf(refusal.BadRequest, "a page of %d orders; ask for at most %d", limit, maxOrders)
	}
	answer := queryBook[pb.GetOpenOrdersResponse]
	if request.Msg.Unconfirmed {
		answer = query[pb.GetOpenOrdersResponse]
	}
	return answer(ctx, x, func(ctx context.Context) (*pb.GetOpenOrdersResponse, error) {
		orders, height, err := x.node.OpenOrders(account)
		if err := Reserve(ctx, min(len(orders), int(limit))); err != nil {
			return nil, err
		}
		page := &pb.GetOpenOrdersResponse{Height: uint64(height)}
		for i := range orders {
			o := &orders[i]
			if o.ID <= unit.ID(request.Msg.AfterId) || !wanted.wantsMarket(o.Order.Market) {
				continue
			}
			if len(page.Orders) == int(limit) {
				page.NextAfterId = page.Orders[limit-1].Id
				break
			}
			page.Orders = append(page.Orders, describeOrder(&x.terms().Markets[o.Order.Market], o))
		}
		return page, err
	})
}

func describeOrder(m *genesis.Market, open *match.OpenOrder) *pb.OpenOrder {
	o := &open.Order
	terms := match.TermsOf(o)
	var signer string
	if o.Trigger != envelope.NoTrigger {
		signer = open.Signer.String()
	}
	return &pb.OpenOrder{
		Id: uint64(open.ID), ClientId: clientID(o.ClientID), Market: m.Name, Side: o.Side.String(),
		Price: describeLimit(m, &terms), Size: m.FormatSize(terms.ShownSize()), Filled: m.FormatSize(open.Filled),
		TimeInForce: timeInForceNames[o.TimeInForce], ReduceOnly: o.ReduceOnly, Expiry: uint64(o.Expiry),
		Trigger: triggerNames[o.Trigger], TriggerPrice: describeTriggerPrice(m, &terms), Armed: open.Armed,
		Link: linkNames[o.Link], Bracket: uint64(open.Bracket), Waiting: open.Waiting,
		WholePosition: o.ClosesWholePosition(), Schedule: describeSchedule(&terms), Signer: signer,
	}
}

// describeLimit is empty for a TWAP that has no limit.
func describeLimit(m *genesis.Market, t *match.Terms) string {
	if t.IsTWAP() && t.Price == envelope.NoLimit(t.Side) {
		return ""
	}
	return m.FormatPrice(t.Price)
}

func describeTriggerPrice(m *genesis.Market, t *match.Terms) string {
	if !t.Trigger.IsPrice() {
		return ""
	}
	return priceIfAny(m, t.TriggerPrice)
}

func describeSchedule(t *match.Terms) *pb.Schedule {
	if !t.IsTWAP() {
		return nil
	}
	s := t.Schedule()
	return &pb.Schedule{Slices: uint32(s.Slices), IntervalSeconds: uint32(s.Seconds), Slippage: s.Slippage.String(), Uneven: s.Uneven}
}
