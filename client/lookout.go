package client

// This file keeps a Client that only asks or watches from missing a rollback. Only a proved block shows one, and an answer
// about the present has none. So such a Client proves the newest block of the validator that answers, once in each Patience.

import (
	"context"
	"errors"
	"sync"
	"time"
)

// lookForRollback begins to prove a validator's newest block, unless a new one has been proved lately.
// The function that it returns waits for that, and fails only with ErrFork: any other failure costs only this look.
func (c *Client) lookForRollback(ctx context.Context, conn *Conn) (await func() error) {
	last, now := c.provedAt.Load(), time.Now()
	if last != nil && now.Sub(*last) < c.config.Patience || !c.provedAt.CompareAndSwap(last, &now) {
		return c.config.Verifier.RolledBack
	}
	fork := make(chan error, 1)
	go func() {
		defer close(fork)
		ctx, cancel := context.WithTimeout(ctx, c.config.Patience)
		defer cancel()
		_, err := conn.Block(ctx, 0)
		if err != nil {
			c.provedAt.CompareAndSwap(&now, last)
		}
		if errors.Is(err, ErrFork) {
			fork <- err
		}
	}()
	return sync.OnceValue(func() error { return <-fork })
}

// keepLookingForRollback looks in each Patience, until ctx ends or it finds one.
func (c *Client) keepLookingForRollback(ctx context.Context, conn *Conn) error {
	for {
		select {
		case <-time.After(c.config.Patience):
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		if err := c.lookForRollback(ctx, conn)(); err != nil {
			return err
		}
	}
}
