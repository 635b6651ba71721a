package client

import (
	"context"
	"time"

	"connectrpc.com/connect"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// A SignedFill is a proved fill, with the orders that its block carries for it.
type SignedFill struct {
	Fill
	// MakerOrder and TakerOrder are as their accounts signed them. Each is nil if that side had
	// no order, as in a liquidation. To check a signature oneself, see envelope.Excerpt.Enlist.
	MakerOrder, TakerOrder *envelope.Excerpt
}

// SignedFill fetches anyone's fill with the orders behind it, and checks that the block holds just those.
func (c *Client) SignedFill(ctx context.Context, at Cursor) (signed SignedFill, err error) {
	request := &halyardv1.GetFillRequest{Height: uint64(at.Height), Sequence: at.Sequence, WithOrders: true, AllowUnmatched: true}
	err = c.ask(ctx, func(ctx context.Context, conn *Conn) error {
		response, err := conn.API().GetFill(ctx, connect.NewRequest(request))
		if err != nil {
			return refusalIn(err)
		}
		b, err := conn.verify(ctx, response.Msg.Block, at.Height)
		if err != nil {
			return err
		}
		if signed.Fill, err = b.Fill(response.Msg.Leaf); err != nil {
			return err
		}
		if signed.Cursor != at {
			return badProof("fill %v came in place of fill %v", signed.Cursor, at)
		}
		body, err := b.Body(response.Msg.Body)
		if err != nil {
			return err
		}
		signed.MakerOrder, signed.TakerOrder = body.OrdersOf(int(at.Sequence) - body.Unmatched(int(b.Header.Fills.Count)))
		return nil
	})
	if err != nil {
		return SignedFill{}, err
	}
	return signed, nil
}

// Body checks that encoded is b's body.
func (b *Block) Body(encoded []byte) (*block.Body, error) {
	if b.Empty || unit.Sum(encoded) != b.Header.Body {
		return nil, badProof("block %d has another body", b.Height)
	}
	body, err := wire.Decode[block.Body](encoded)
	if err != nil {
		return nil, badProof("block %d: its body is %v", b.Height, err)
	}
	return body, nil
}

// Index fetches and checks every market's index price at a height.
// An empty block did nothing, and has none: the prices are then nil.
func (c *Client) Index(ctx context.Context, height unit.Height) (byMarket []block.IndexPrice, err error) {
	request := &halyardv1.GetIndexRequest{Height: uint64(height)}
	err = c.ask(ctx, func(ctx context.Context, conn *Conn) error {
		response, err := conn.API().GetIndex(ctx, connect.NewRequest(request))
		if err != nil {
			return failureIn(err)
		}
		b, err := conn.verify(ctx, response.Msg.Block, height)
		if err != nil || b.Empty {
			return err
		}
		byMarket, err = b.Index(response.Msg.Index)
		return err
	})
	return byMarket, err
}

// Index checks that encoded is the index of the ledger after b.
func (b *Block) Index(encoded []byte) ([]block.IndexPrice, error) {
	index, err := wire.Decode[block.Index](encoded)
	if err != nil || b.Empty || index.Root() != b.Header.Ledger {
		return nil, badProof("block %d has another index", b.Height)
	}
	return index.Prices, nil
}

const (
	// maxIndexAge is the age, by the Client's clock, beyond which an index is too old to price an order by.
	maxIndexAge = 15 * time.Second
	// maxEmptyBlocks is how many empty blocks CurrentIndex goes back past.
	maxEmptyBlocks = 32
)

// CurrentIndex gives every market's index price as of the newest block that has one, with proof. Take
// the reference of a market order from here: Markets is one validator's word, and would let it choose the limit.
func (c *Client) CurrentIndex(ctx context.Context) (byMarket []block.IndexPrice, err error) {
	b, err := c.Head(ctx)
	for empties := 0; err == nil && b.Empty && b.Height > 1 && empties < maxEmptyBlocks; empties++ {
		b, err = c.Block(ctx, b.Height-1)
	}
	if err != nil {
		return nil, err
	}
	if b.Empty || time.Since(b.Time.Clock()) > maxIndexAge {
		return nil, refusal.Errorf(refusal.StalePrices, "no block of the last %v proves an index price; is the network trading, and this clock right?", maxIndexAge)
	}
	return c.Index(ctx, b.Height)
}

// AccountActions fetches and checks the account actions that succeeded in the block at a height, such as its deposits.
func (c *Client) AccountActions(ctx context.Context, height unit.Height) (actions []envelope.Excerpt, err error) {
	request := &halyardv1.GetBlockRequest{Height: uint64(height), Format: halyardv1.Format_FORMAT_PROVED, HeaderOnly: true, WithTxs: true}
	err = c.ask(ctx, func(ctx context.Context, conn *Conn) error {
		response, err := conn.API().GetBlock(ctx, connect.NewRequest(request))
		if err != nil {
			return failureIn(err)
		}
		b, err := conn.verify(ctx, response.Msg.Block, height)
		if err != nil || b.Empty {
			return err
		}
		if len(response.Msg.Txs) != block.TxCount {
			return badProof("block %d came without its body", b.Height)
		}
		const bodyTx = 1
		body, err := b.Body(response.Msg.Txs[bodyTx])
		if err == nil {
			actions = body.Actions
		}
		return err
	})
	return actions, err
}
