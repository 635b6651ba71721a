package client

import (
	"context"
	"iter"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Prices is one block, and every market's index price after it.
type Prices struct {
	Block
	ByMarket []block.IndexPrice // nil if the block is empty, and so has changed none
}

// Prices yields every block from a height on, or for 0 from the next, with its proved index. It fails over and ends as Fills does.
func (c *Client) Prices(ctx context.Context, from unit.Height) iter.Seq2[*Prices, error] {
	return follower[*Prices]{client: c, sub: Subscription{From: Cursor{Height: from}}, stream: (*Conn).prices}.all(ctx)
}

func (p *Prices) from(Cursor) *Prices { return p }

func (c *Conn) prices(ctx context.Context, sub Subscription) iter.Seq2[*Prices, error] {
	return func(yield func(*Prices, error) bool) {
		height := sub.From.Height
		for message, err := range receive(ctx, c.API().StreamIndex, &halyardv1.StreamIndexRequest{FromHeight: uint64(height)}) {
			p := new(Prices)
			if err == nil {
				p.Block, err = c.verify(ctx, message.Block, height)
			}
			if err == nil && !p.Empty {
				p.ByMarket, err = p.Index(message.Index)
			}
			if err != nil {
				yield(nil, err)
				return
			}
			height++
			if !yield(p, nil) {
				return
			}
		}
	}
}
