package client

import (
	"context"
	"slices"

	"connectrpc.com/connect"

	"github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/halyardv1/halyardv1connect"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

type exchange = halyardv1connect.ExchangeClient

// query makes one call, with failover. Its answer is not verified.
func query[Request, Response any](ctx context.Context, c *Client,
	method func(exchange, context.Context, *connect.Request[Request]) (*connect.Response[Response], error), request *Request,
) (answer *Response, err error) {
	err = c.ask(ctx, func(ctx context.Context, conn *Conn) error {
		response, err := method(conn.API(), ctx, connect.NewRequest(request))
		if err == nil {
			answer = response.Msg
		}
		return refusalIn(err)
	})
	return answer, err
}

// Status is one validator's word on itself.
func (c *Client) Status(ctx context.Context) (*halyardv1.GetStatusResponse, error) {
	return query(ctx, c, exchange.GetStatus, &halyardv1.GetStatusRequest{})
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

// PastFills gives the blocks between two heights, inclusive, in which any of
// the accounts traded, or anyone if none is named. Each fill is verified, but a
// validator can leave some out; Fills with a Complete subscription is the remedy.
func (c *Client) PastFills(ctx context.Context, from, to unit.Height, accounts ...unit.Address) (all []*Fills, err error) {
	wanted := newAccountSet(accounts)
	for at, more := (Cursor{Height: max(from, 1)}), true; more && at.Height <= to; {
		err := c.ask(ctx, func(ctx context.Context, conn *Conn) error {
			found, next, unread, err := conn.listFills(ctx, at, to, wanted)
			if err == nil {
				all, at, more = append(all, found...), next, unread
			}
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	return joinPages(all), nil
}

func (c *Conn) listFills(ctx context.Context, at Cursor, to unit.Height, wanted accountSet) (found []*Fills, next Cursor, more bool, err error) {
	response, err := c.API().ListFills(ctx, connect.NewRequest(&halyardv1.FillsRequest{
		From:     &halyardv1.Cursor{Height: uint64(at.Height), Sequence: at.Sequence},
		Accounts: wanted.names(), Format: halyardv1.Format_FORMAT_PROVED,
	}))
	if err != nil {
		return nil, at, false, refusalIn(err)
	}
	start, list := at, response.Msg
	var b Block
	for _, page := range list.Pages {
		if page.GetHeight() > uint64(to) {
			break
		}
		if page.GetBlock() != nil {
			if b, err = c.verify(page.Block, unit.Height(page.Height)); err != nil {
				return nil, at, false, err
			}
		}
		fills := &Fills{Block: b}
		for _, leaf := range page.GetLeaves() {
			fill, err := b.Fill(leaf)
			if err != nil {
				return nil, at, false, err
			}
			if fill.Before(at) || !(wanted.has(fill.Maker.Account) || wanted.has(fill.Taker.Account)) {
				return nil, at, false, badProof("fill %v is repeated, out of order or not asked for", fill.Cursor)
			}
			fills.Fills, at = append(fills.Fills, fill), Cursor{fill.Height, fill.Sequence + 1}
		}
		found = append(found, fills)
	}
	next = Cursor{unit.Height(list.GetNext().GetHeight()), list.GetNext().GetSequence()}
	if list.More && (next.Before(at) || next == start) {
		return nil, at, false, badProof("the list of fills does not move on from %v", at)
	}
	return found, next, list.More, nil
}

// joinPages makes one Fills of each height's pages, and drops empty ones.
func joinPages(pages []*Fills) (blocks []*Fills) {
	for _, page := range slices.DeleteFunc(pages, func(f *Fills) bool { return len(f.Fills) == 0 }) {
		if n := len(blocks); n > 0 && blocks[n-1].Height == page.Height {
			blocks[n-1].Fills = append(blocks[n-1].Fills, page.Fills...)
		} else {
			blocks = append(blocks, page)
		}
	}
	return blocks
}
