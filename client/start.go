package client

// This file finds the block from which a Client follows its account.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// connectToSend is Connect for a Client that has something to send. Every node takes cancels, even in a halt,
// so nothing but a proved block is needed to send those. It fails if the wait has left nothing worth sending.
func (c *Client) connectToSend(ctx context.Context, actions []envelope.Action) error {
	if slices.ContainsFunc(actions, func(a envelope.Action) bool { return a.Kind.IsCancel() }) {
		return c.connectFrom(ctx, anyProvedBlock)
	}
	called := time.Now()
	if err := c.Connect(ctx); err != nil {
		return err
	}
	outlastsStaleness := func(a envelope.Action) bool { return a.Kind != envelope.Place || a.Order.Replaces != 0 }
	if waited := time.Since(called); waited >= c.config.StaleAfter && !slices.ContainsFunc(actions, outlastsStaleness) {
		return fmt.Errorf("%w: it took %v to reach a validator, so the orders were stale; nothing was sent", ErrUnreachable, waited.Round(time.Millisecond))
	}
	return nil
}

// A need says which block a Client may start from.
type need bool

const (
	anyProvedBlock need = false // To start from an old block is slower, but no outcome is missed.
	theLastBlock   need = true  // An order's expiry is counted from it.
)

// startBlock is LastBlock if that comes soon, as it does past one silent node. Otherwise it asks all nodes at once,
// and gives the best that any can prove, or LastBlock beginning with that node.
func (c *Client) startBlock(ctx context.Context, needed need) (Block, error) {
	prompt, cancel := context.WithTimeout(ctx, c.config.Patience*3/2)
	defer cancel()
	b, err := c.LastBlock(prompt)
	askedAll := prompt.Err() == nil
	if errors.Is(err, ErrFork) || err == nil && c.isRecent(b) || askedAll && needed == theLastBlock {
		return b, err
	}
	b, err = c.newestClaimed(ctx, b)
	if err != nil || b.Height > 0 && needed == anyProvedBlock {
		return b, err
	}
	return c.LastBlock(ctx)
}

// newestClaimed asks all nodes at once for their own newest blocks, and gives the highest of those and one that is known.
// The node that gave it is preferred from then on. It waits for no more once a block is recent, and fails only on a fork.
func (c *Client) newestClaimed(ctx context.Context, known Block) (Block, error) {
	ctx, cancel := context.WithTimeout(ctx, c.config.Patience)
	defer cancel()
	type answer struct {
		index int
		block Block
		err   error
	}
	answers := make(chan answer, len(c.conns))
	for index, conn := range c.conns {
		go func() {
			b, err := conn.claimedBlock(ctx)
			answers <- answer{index, b, err}
		}()
	}
	newest := known
	var fork error
	for range c.conns {
		a := <-answers
		if errors.Is(a.err, ErrFork) {
			fork = a.err
		}
		if a.err == nil && a.block.Height >= newest.Height {
			newest = a.block
			c.preferred.Store(int64(a.index))
		}
		if c.isRecent(newest) {
			cancel()
		}
	}
	return newest, fork
}

// isRecent judges by our own clock.
func (c *Client) isRecent(b Block) bool { return time.Since(b.Time.Clock()) <= 2*c.config.Patience }

// claimedBlock is the node's newest block, however far behind that may be.
func (c *Conn) claimedBlock(ctx context.Context) (Block, error) {
	status, err := c.API().GetStatus(ctx, connect.NewRequest(&halyardv1.GetStatusRequest{}))
	if err != nil {
		return Block{}, refusalIn(err)
	}
	return c.Block(ctx, unit.Height(status.Msg.Height))
}
