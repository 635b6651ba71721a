package client

import (
	"context"

	"connectrpc.com/connect"

	"github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/halyardv1/halyardv1connect"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

type exchange = halyardv1connect.ExchangeClient

// A method is one of the API's calls that has one answer.
type method[Request, Response any] func(exchange, context.Context, *connect.Request[Request]) (*connect.Response[Response], error)

func (m method[Request, Response]) call(ctx context.Context, conn *Conn, request *Request) (*Response, error) {
	response, err := m(conn.API(), ctx, connect.NewRequest(request))
	if err != nil {
		return nil, refusalIn(err)
	}
	return response.Msg, nil
}

// A dated answer says as of which block it is.
type dated[Response any] interface {
	*Response
	GetHeight() uint64
}

// query asks about the present, with failover. Its answer is not verified, but is not older than a block that the Client has proved.
func query[Request, Response any, D dated[Response]](
	ctx context.Context, c *Client, m method[Request, Response], request *Request,
) (answer *Response, err error) {
	err = c.askAboutNow(ctx, func(ctx context.Context, conn *Conn, proved unit.Height) error {
		response, err := m.call(ctx, conn, request)
		if err != nil {
			return err
		}
		if height := unit.Height(D(response).GetHeight()); height < proved {
			return behind(height, proved)
		}
		answer = response
		return nil
	})
	return answer, err
}

// Status is one validator's word on itself, however far behind it is.
func (c *Client) Status(ctx context.Context) (status *halyardv1.GetStatusResponse, err error) {
	err = c.ask(ctx, func(ctx context.Context, conn *Conn) error {
		response, err := conn.API().GetStatus(ctx, connect.NewRequest(&halyardv1.GetStatusRequest{}))
		if err == nil {
			status = response.Msg
		}
		return refusalIn(err)
	})
	return status, err
}

// Markets is one validator's word on the markets and their index prices.
func (c *Client) Markets(ctx context.Context) (*halyardv1.GetMarketsResponse, error) {
	return query(ctx, c, exchange.GetMarkets, &halyardv1.GetMarketsRequest{})
}

// Depth is one validator's word on the best levels of a market's book.
func (c *Client) Depth(ctx context.Context, market string, levels uint32) (*halyardv1.GetDepthResponse, error) {
	return query(ctx, c, exchange.GetDepth, &halyardv1.GetDepthRequest{Market: market, Levels: levels})
}

// Holdings is one validator's word on an account's money, positions and keys.
func (c *Client) Holdings(ctx context.Context, account unit.Address) (*halyardv1.GetAccountResponse, error) {
	return query(ctx, c, exchange.GetAccount, &halyardv1.GetAccountRequest{Account: account.String()})
}

// Approval is one validator's word on whether an address is somebody's API wallet.
func (c *Client) Approval(ctx context.Context, address unit.Address) (*halyardv1.GetApprovalResponse, error) {
	return query(ctx, c, exchange.GetApproval, &halyardv1.GetAccountRequest{Account: address.String()})
}

// OpenOrders is one validator's word on a page of an account's open orders.
func (c *Client) OpenOrders(ctx context.Context, request *halyardv1.GetOpenOrdersRequest) (*halyardv1.GetOpenOrdersResponse, error) {
	return query(ctx, c, exchange.GetOpenOrders, request)
}

// Block fetches and checks the block at a height.
func (c *Client) Block(ctx context.Context, height unit.Height) (b Block, err error) {
	err = c.ask(ctx, func(ctx context.Context, conn *Conn) (err error) {
		b, err = conn.Block(ctx, height)
		return err
	})
	return b, err
}
