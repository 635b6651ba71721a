package client

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"iter"
	"slices"

	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// maxBookOrders bounds one snapshot or one block's changes, and so the memory that a liar can take with either.
const maxBookOrders = 1 << 22

// A BookOrder is a bid or an ask that is in the depth.
type BookOrder struct {
	// Arrival names the order in a copy of the book, and is the same at every validator. At one price, the lowest fills first.
	Arrival  uint64
	Account  unit.Address
	ID       unit.ID
	ClientID unit.ClientID
	Side     unit.Side
	Price    unit.Ticks
	Size     unit.Lots // what is left; 0 in a change that removes the order
}

// A BookUpdate is a market's whole book after a block, or else what that block changed.
type BookUpdate struct {
	Height   unit.Height
	Snapshot bool
	Orders   []BookOrder
}

// BookOrders yields a snapshot of a market's orders, and then the changes of every later block, on one validator's word.
// If that one fails, another goes on with a new snapshot. So a Book that is given every update never has a gap.
// It yields an error, and stops, if ctx ends, the Client is closed, or the market is not open.
func (c *Client) BookOrders(ctx context.Context, market string) iter.Seq2[*BookUpdate, error] {
	return func(yield func(*BookUpdate, error) bool) {
		_, m, err := c.Market(ctx, market)
		if err != nil {
			yield(nil, err)
			return
		}
		presentFollower[*BookUpdate]{
			client:   c,
			read:     func(ctx context.Context, conn *Conn) iter.Seq2[*BookUpdate, error] { return conn.BookOrders(ctx, m) },
			heightOf: func(u *BookUpdate) unit.Height { return u.Height },
		}.all(ctx)(yield)
	}
}

// BookOrders yields this validator's snapshot of a market, and then each block's changes, until it yields an error.
func (c *Conn) BookOrders(ctx context.Context, m *genesis.Market) iter.Seq2[*BookUpdate, error] {
	return func(yield func(*BookUpdate, error) bool) {
		var update *BookUpdate
		for page, err := range receive(ctx, c.API().StreamBookOrders, &halyardv1.BookOrdersRequest{Market: m.Name}) {
			if update == nil {
				update = &BookUpdate{Height: unit.Height(page.GetHeight()), Snapshot: true}
			}
			if err == nil {
				err = update.add(m, page)
			}
			if err != nil {
				yield(nil, err)
				return
			}
			if page.More {
				continue
			}
			next := &BookUpdate{Height: update.Height + 1}
			if !yield(update, nil) {
				return
			}
			update = next
		}
	}
}

func (u *BookUpdate) add(m *genesis.Market, page *halyardv1.BookOrdersPage) error {
	if unit.Height(page.Height) != u.Height || page.Snapshot != u.Snapshot {
		return badProof("a page of the book at block %d came out of turn, where block %d was due", page.Height, u.Height)
	}
	if len(u.Orders)+len(page.Orders) > maxBookOrders {
		return badProof("block %d came with over %d orders", u.Height, maxBookOrders)
	}
	for _, described := range page.Orders {
		o, err := parseBookOrder(m, described)
		if err != nil {
			return badProof("an order of block %d cannot be read: %q", u.Height, err)
		}
		u.Orders = append(u.Orders, o)
	}
	return nil
}

func parseBookOrder(m *genesis.Market, described *halyardv1.BookOrder) (BookOrder, error) {
	account, badAccount := unit.ParseAddress(described.Account)
	price, badPrice := m.ParsePrice(described.Price)
	size, badSize := m.ParseSize(described.Size)
	name, badName := hex.DecodeString(described.ClientId)
	o := BookOrder{Arrival: described.Arrival, Account: account, ID: unit.ID(described.Id), Side: unit.Buy, Price: price, Size: size}
	copy(o.ClientID[:], name)
	if described.Side == unit.Sell.String() {
		o.Side = unit.Sell
	}
	return o, errors.Join(badAccount, badPrice, badSize, badName)
}

// A Book is a copy of one market's orders. The zero Book is ready for a snapshot. It is not safe for concurrent use.
type Book struct {
	Height unit.Height
	orders map[uint64]BookOrder
}

// Apply takes the next update of BookOrders.
func (b *Book) Apply(u *BookUpdate) {
	if u.Snapshot {
		b.orders = make(map[uint64]BookOrder, len(u.Orders))
	}
	b.Height = u.Height
	for _, o := range u.Orders {
		if o.Size > 0 {
			b.orders[o.Arrival] = o
		} else {
			delete(b.orders, o.Arrival)
		}
	}
}

// Side lists the bids or the asks as they would fill. It sorts them anew each time.
func (b *Book) Side(side unit.Side) (orders []BookOrder) {
	for _, o := range b.orders {
		if o.Side == side {
			orders = append(orders, o)
		}
	}
	slices.SortFunc(orders, func(x, y BookOrder) int {
		byPrice := cmp.Compare(x.Price, y.Price)
		if side == unit.Buy {
			byPrice = -byPrice
		}
		return cmp.Or(byPrice, cmp.Compare(x.Arrival, y.Arrival))
	})
	return orders
}
