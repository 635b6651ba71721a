package api

import (
	"context"
	"fmt"
	"net/http"
	"testing"

	index "github.com/halyard-exchange/halyard/internal/store/history"
	"github.com/halyard-exchange/halyard/internal/testkit"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// openIndex opens an index, which does not run yet.
func (v *validator) openIndex() {
	v.OpenHistory()
}

func TestHistorySaysWhenItIsNotWhole(t *testing.T) {
	v := start(t, nil)
	v.openIndex()
	c, ana := v.client(), testkit.Address("ana").String()
	ask := v.sign("ana", order(unit.Sell, 2, 100_000))
	submit(t, c, ask.Raw, v.sign("ben", order(unit.Buy, 2, 100_000)).Raw)
	v.Commit()
	mine, byID := &pb.AccountHistoryRequest{Account: ana}, &pb.GetOrderRequest{Account: ana, Id: uint64(ask.ID(0))}

	gaps := call(t, c.ListAccountFills, mine).Coverage.Gaps
	equal(t, "the gap before the index has run", fmt.Sprint(len(gaps), gaps[0].Cause, gaps[0].To), "1trailing0")
	equal(t, "the order by then", refusalIn(failure(t, c.GetOrder, byID)).GetCode(), "catching_up")

	ctx, cancel := context.WithCancel(t.Context())
	ended := make(chan error)
	go func() { ended <- v.History().Run(ctx) }()
	defer func() { cancel(); <-ended }()
	for blocks, book := v.History().Height(); min(blocks, book) < 1; blocks, book = v.History().Height() {
		call(t, c.ListOrders, mine) // which waits a moment
	}
	fills := call(t, c.ListAccountFills, mine)
	equal(t, "gaps", len(fills.Coverage.Gaps), 0)
	f, o, day := fills.Fills[0], call(t, c.GetOrder, byID).Order, call(t, c.GetDay, &pb.GetDayRequest{}).Markets
	equal(t, "the fill", fmt.Sprint([]any{f.Side, f.Size, f.Price, f.Taker, f.StartPosition}), "[sell 0.02 1000 false 0]")
	equal(t, "the order", fmt.Sprint([]any{o.Status, o.Market, o.Filled, o.TimeInForce}), "[filled M0 0.02 limit]")
	equal(t, "the day", fmt.Sprint([]any{day[0].Open, day[0].Value, day[1].Open, day[1].Value}), "[1000 20  0]")

	for code, err := range map[string]error{
		"unknown_market": failure(t, c.ListTrades, &pb.MarketHistoryRequest{Market: "nope"}),
		"bad_request":    failure(t, c.ListFunding, &pb.ListFundingRequest{Market: "M0", Account: ana}),
	} {
		equal(t, "the refusal", refusalIn(err).GetCode(), code)
	}
	v.Behind.Store(true)
	equal(t, "while the archive trails the chain", refusalIn(failure(t, c.ListAccountFills, mine)).GetCode(), "catching_up")
}

func TestABookThatTrailsCallsNoOrderOpen(t *testing.T) {
	v := start(t, nil)
	v.openIndex()
	ctx, cancel := context.WithCancel(t.Context())
	ended := make(chan error)
	go func() { ended <- v.History().Run(ctx) }()
	defer func() { cancel(); <-ended }()
	c, ana := v.client(), testkit.Address("ana").String()
	filled, open := v.sign("ana", order(unit.Sell, 2, 100_000)), v.sign("ana", order(unit.Sell, 2, 100_100))
	submit(t, c, filled.Raw, open.Raw, v.sign("ben", order(unit.Buy, 2, 100_000)).Raw)
	v.Commit()
	for _, book := v.History().Height(); book < 1; _, book = v.History().Height() {
		call(t, c.ListOrders, &pb.AccountHistoryRequest{Account: ana}) // which waits a moment
	}
	byID := func(id unit.ID) *pb.GetOrderRequest { return &pb.GetOrderRequest{Account: ana, Id: uint64(id)} }

	v.Lag.Store(int64(maxBookLag - 1))
	equal(t, "while the book keeps pace", call(t, c.GetOrder, byID(open.ID(0))).Order.Status, "resting")
	v.Lag.Store(int64(maxBookLag))
	equal(t, "once it trails", refusalIn(failure(t, c.GetOrder, byID(open.ID(0)))).GetCode(), "catching_up")
	equal(t, "an order that has ended", call(t, c.GetOrder, byID(filled.ID(0))).Order.Status, "filled")
}

func TestANodeThatIsBehindDeniesNoMarket(t *testing.T) {
	v := start(t, nil)
	c := v.client()
	for behind, code := range map[bool]string{false: "unknown_market", true: "catching_up"} {
		v.Behind.Store(behind)
		for _, err := range []error{
			failure(t, c.GetDepth, &pb.GetDepthRequest{Market: "KITE"}),
			failure(t, c.ListTrades, &pb.MarketHistoryRequest{Market: "KITE"}),
			failure(t, c.ListFills, &pb.FillsRequest{Markets: []string{"KITE"}}),
		} {
			equal(t, "the refusal", refusalIn(err).GetCode(), code)
		}
	}
}

// lateBlockNode commits a block after a question's height has been confirmed, and before its history is read.
type lateBlockNode struct{ *validator }

func (n lateBlockNode) History() *index.Index {
	n.Commit()
	return n.validator.History()
}

func TestAnOpenOrderIsGivenWithTheHeightOfItsBook(t *testing.T) {
	v := start(t, func(x *exchange, _ *http.Server) { x.node = lateBlockNode{x.node.(*validator)} })
	v.openIndex()
	c, ask := v.client(), v.sign("ana", order(unit.Sell, 4, 100_000))
	v.Commit(ask)
	equal(t, "the taker", submit(t, c, v.sign("ben", order(unit.Buy, 2, 100_000)).Raw), "received")
	answer := call(t, c.GetOrder, &pb.GetOrderRequest{Account: testkit.Address("ana").String(), Id: uint64(ask.ID(0))})
	equal(t, "filled", answer.Order.Filled, "0.02")
	equal(t, "the height", answer.Height, uint64(v.Archive.Height()))
}
