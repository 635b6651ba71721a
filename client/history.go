package client

import (
	"context"

	"github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// History is one validator's word, a page at a time. A nil range asks for the
// newest 100. A page is whole only if its Coverage has no Gaps; for the next one,
// set the range's After to the Coverage's Next. Any validator can go on from there.

// historyOpinions is how many validators may be asked for a page that another might have whole.
const historyOpinions = 3

// A covered answer is a page of history.
type covered[Response any] interface {
	*Response
	GetCoverage() *halyardv1.Coverage
}

// queryHistory is query for a page of history. If the page has a gap that another validator may not have, it asks
// others too, and gives the page with the fewest. If the range runs up to now, a page that ends before a
// proved block must say so by a gap.
func queryHistory[Request, Response any, C covered[Response]](
	ctx context.Context, c *Client, m method[Request, Response], request *Request,
) (best *Response, err error) {
	errGaps := refusal.Errorf(refusal.NotKept, "the validator's history has gaps")
	opinions := 0
	ranged, isRanged := any(request).(interface{ GetRange() *halyardv1.Range })
	upToNow := !isRanged || ranged.GetRange().GetTo() == 0
	err = c.askAboutNow(ctx, func(ctx context.Context, conn *Conn, proved unit.Height) error {
		page, err := m.call(ctx, conn, request)
		if err != nil {
			return err
		}
		coverage := C(page).GetCoverage()
		gaps := localGaps(coverage)
		if height := unit.Height(coverage.GetHeight()); upToNow && height < proved && gaps == 0 {
			return behind(height, proved)
		}
		if best == nil || gaps < localGaps(C(best).GetCoverage()) {
			best = page
		}
		opinions++
		if gaps > 0 && opinions < historyOpinions {
			return errGaps
		}
		return nil
	})
	if best == nil {
		return nil, err
	}
	return best, nil
}

// localGaps counts the gaps that are one validator's own.
func localGaps(coverage *halyardv1.Coverage) (count int) {
	for _, gap := range coverage.GetGaps() {
		if gap.Cause == "missed" || gap.Cause == "trailing" {
			count++
		}
	}
	return count
}

// FillHistory is a page of an account's fills. PastFills gives them with proof.
func (c *Client) FillHistory(ctx context.Context, account unit.Address, r *halyardv1.Range) (*halyardv1.ListAccountFillsResponse, error) {
	return queryHistory(ctx, c, exchange.ListAccountFills, &halyardv1.AccountHistoryRequest{Account: account.String(), Range: r})
}

// TradeHistory is a page of a market's fills.
func (c *Client) TradeHistory(ctx context.Context, market string, r *halyardv1.Range) (*halyardv1.ListTradesResponse, error) {
	return queryHistory(ctx, c, exchange.ListTrades, &halyardv1.MarketHistoryRequest{Market: market, Range: r})
}

// OrderHistory is a page of an account's finished orders.
func (c *Client) OrderHistory(ctx context.Context, account unit.Address, r *halyardv1.Range) (*halyardv1.ListOrdersResponse, error) {
	return queryHistory(ctx, c, exchange.ListOrders, &halyardv1.AccountHistoryRequest{Account: account.String(), Range: r})
}

// FindOrder is one validator's word on an order, open or finished. It is nil if
// no block so far has had that order.
func (c *Client) FindOrder(ctx context.Context, request *halyardv1.GetOrderRequest) (*halyardv1.Order, error) {
	response, err := query(ctx, c, exchange.GetOrder, request)
	return response.GetOrder(), err
}

// Candles is a page of a market's candles.
func (c *Client) Candles(ctx context.Context, request *halyardv1.ListCandlesRequest) (*halyardv1.ListCandlesResponse, error) {
	return queryHistory(ctx, c, exchange.ListCandles, request)
}

// Day sums up each market's last 24 hours.
func (c *Client) Day(ctx context.Context) (*halyardv1.GetDayResponse, error) {
	return queryHistory(ctx, c, exchange.GetDay, &halyardv1.GetDayRequest{})
}

// FundingRates is a page of a market's payments of funding.
func (c *Client) FundingRates(ctx context.Context, market string, r *halyardv1.Range) (*halyardv1.ListFundingResponse, error) {
	return queryHistory(ctx, c, exchange.ListFunding, &halyardv1.ListFundingRequest{Market: market, Range: r})
}

// FundingPayments is a page of the funding that an account paid or received.
func (c *Client) FundingPayments(ctx context.Context, account unit.Address, r *halyardv1.Range) (*halyardv1.ListFundingResponse, error) {
	return queryHistory(ctx, c, exchange.ListFunding, &halyardv1.ListFundingRequest{Account: account.String(), Range: r})
}

// TransferHistory is a page of an account's deposits, withdrawals and transfers.
func (c *Client) TransferHistory(ctx context.Context, account unit.Address, r *halyardv1.Range) (*halyardv1.ListTransfersResponse, error) {
	return queryHistory(ctx, c, exchange.ListTransfers, &halyardv1.AccountHistoryRequest{Account: account.String(), Range: r})
}
