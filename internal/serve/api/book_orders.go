package api

import (
	"cmp"
	"context"
	"slices"

	"connectrpc.com/connect"

	"github.com/halyard-exchange/halyard/internal/core/book"
	"github.com/halyard-exchange/halyard/internal/orders/mirror"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// maxOrderFeeds bounds the order-by-order subscriptions of both APIs together.
	maxOrderFeeds  = 1024
	ordersPerPage  = 2000
	bookOrderBytes = 160
)

var errTooManyOrderFeeds = refusal.Errorf(refusal.Overloaded,
	"a node serves %d order-by-order feeds, and %d to one address; try another", maxOrderFeeds, maxOrderFeeds/shares)

var errSettledInEmptyBlock = refusal.Errorf(refusal.CatchingUp,
	"this market has been settled in an empty block, and the next block that is not empty will end its orders; subscribe again")

// followOrders subscribes to a market's orders, from the present until ctx ends. It must end, even after an error.
func (x *exchange) followOrders(ctx context.Context, market unit.Market) (*mirror.Snapshot, *mirror.Subscription, error) {
	feeds := x.orderFeeds.ShareOf(ctx)
	if !feeds.TryAcquire(1) {
		return nil, nil, errTooManyOrderFeeds
	}
	context.AfterFunc(ctx, func() { feeds.Release(1) })
	height, err := x.confirmBook(ctx)
	if err != nil {
		return nil, nil, err
	}
	snapshot, updates, err := x.node.Mirrors().Subscribe(ctx, market, height)
	if err != nil {
		return nil, nil, err
	}
	markets := x.charters().TermsAt(snapshot.Height).Markets
	if isSettled := int(market) < len(markets) && markets[market].IsSettled(); isSettled && !snapshot.IsEmpty() {
		return nil, nil, errSettledInEmptyBlock
	}
	return snapshot, updates, nil
}

func (x *exchange) StreamBookOrders(ctx context.Context, request *connect.Request[pb.BookOrdersRequest], stream *connect.ServerStream[pb.BookOrdersPage]) error {
	market, err := x.parseMarket(ctx, request.Msg.Market)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	snapshot, updates, err := x.followOrders(ctx, market)
	if err != nil {
		return err
	}
	m := &x.terms().Markets[market]
	call := prolong(ctx, x.stallTimeout)
	call.release(call.claim())
	for orders := range snapshot.Pages(ordersPerPage) {
		build := func() (*pb.BookOrdersPage, error) {
			if err := call.answer.reserve(len(orders) * bookOrderBytes); err != nil {
				return nil, err
			}
			return snapshotPage(m, snapshot.Height, orders), nil
		}
		if err := cmp.Or(sendRendered(ctx, x, call, stream, build), updates.Err()); err != nil {
			return err
		}
	}
	for {
		update, err := updates.Next()
		if err != nil {
			return err
		}
		for _, page := range mirror.Render(update, func() []*pb.BookOrdersPage { return updatePages(m, update) }) {
			if err := sendRendered(ctx, x, call, stream, func() (*pb.BookOrdersPage, error) { return page, nil }); err != nil {
				return err
			}
		}
		if x.node.BookLag() >= maxBookLag {
			return errBookBehind
		}
	}
}

func snapshotPage(m *genesis.Market, height unit.Height, orders []book.Queued) *pb.BookOrdersPage {
	page := &pb.BookOrdersPage{Height: uint64(height), Snapshot: true, More: len(orders) == ordersPerPage}
	for i := range orders {
		page.Orders = append(page.Orders, describeQueued(m, &orders[i]))
	}
	return page
}

// updatePages returns at least one page.
func updatePages(m *genesis.Market, update *mirror.Update) (pages []*pb.BookOrdersPage) {
	if len(update.Changes) == 0 {
		return []*pb.BookOrdersPage{{Height: uint64(update.Height)}}
	}
	for changes := range slices.Chunk(update.Changes, ordersPerPage) {
		page := &pb.BookOrdersPage{Height: uint64(update.Height), More: true}
		for i := range changes {
			page.Orders = append(page.Orders, describeQueued(m, &changes[i].Queued))
		}
		pages = append(pages, page)
	}
	pages[len(pages)-1].More = false
	return pages
}

func describeQueued(m *genesis.Market, q *book.Queued) *pb.BookOrder {
	return &pb.BookOrder{
		Arrival: q.Arrival, Account: q.Account.String(), Id: uint64(q.ID), ClientId: clientID(q.ClientID),
		Side: q.Side.String(), Price: m.FormatPrice(q.Price), Size: m.FormatSize(q.Left),
	}
}
