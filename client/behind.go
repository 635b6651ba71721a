package client

import (
	"context"

	"connectrpc.com/connect"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/halyardv1"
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
	request := &halyardv1.GetFillRequest{Height: uint64(at.Height), Sequence: at.Sequence, WithOrders: true}
	err = c.ask(ctx, func(ctx context.Context, conn *Conn) error {
		response, err := conn.API().GetFill(ctx, connect.NewRequest(request))
		if err != nil {
			return refusalIn(err)
		}
		b, err := conn.verify(response.Msg.Block, at.Height)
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
		signed.MakerOrder, signed.TakerOrder = body.OrdersOf(int(at.Sequence))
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
			return refusalIn(err)
		}
		b, err := conn.verify(response.Msg.Block, height)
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
