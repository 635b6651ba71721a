package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/halyard-exchange/halyard/protocol/refusal"
)

const (
	firstPause   = 100 * time.Millisecond // after every validator has failed once
	maxDoublings = 3                      // of the pause and the patience, as rounds go by
)

// rota goes round the validators, from the preferred one, for one call or stream.
type rota struct {
	client   *Client
	index    int // in client.conns
	failures int // in a row
}

func (c *Client) newRota() *rota { return &rota{client: c, index: int(c.preferred.Load())} }

func (r *rota) conn() *Conn { return r.client.conns[r.index] }

// rounds is how many times in a row every validator has failed.
func (r *rota) rounds() int { return r.failures / len(r.client.conns) }

// patience grows when all fail, so that a slow link gets through in the end.
func (r *rota) patience() time.Duration {
	return r.client.config.Patience << min(r.rounds(), maxDoublings)
}

// next moves on from a validator that failed.
func (r *rota) next(reason error) {
	r.client.config.Logger.Info("trying the next validator", "after", r.conn().endpoint, "reason", reason)
	r.client.config.Trace.Failed(r.index, reason)
	r.index = (r.index + 1) % len(r.client.conns)
	r.failures++
}

// pace pauses at the end of a round. It returns an error if ctx has ended.
func (r *rota) pace(ctx context.Context) error {
	if r.failures%len(r.client.conns) == 0 {
		select {
		case <-time.After(firstPause << min(r.rounds()-1, maxDoublings)):
		case <-ctx.Done():
		}
	}
	return context.Cause(ctx)
}

// demote stops preferring a validator, if it still is preferred.
func (c *Client) demote(index int, reason error) {
	next := (index + 1) % len(c.conns)
	moved := c.preferred.CompareAndSwap(int64(index), int64(next))
	if moved && next != index {
		c.config.Trace.Moved(index, next, reason)
	}
}

// blamesRequest reports whether err is a refusal that any validator should repeat.
func blamesRequest(err error) bool {
	code := refusal.CodeOf(err)
	return code != refusal.None && !code.Retryable()
}

// ask calls validators in turn until one succeeds, trying each at most once.
// A refusal may come of lag or lying, so it stands only when a second validator
// refuses too, or none is left to ask.
func (c *Client) ask(ctx context.Context, call func(context.Context, *Conn) error) error {
	ctx, cancel := c.during(ctx)
	defer cancel()
	var refused, failed error
	for r := c.newRota(); r.rounds() == 0; {
		attempt, cancel := context.WithTimeout(ctx, r.patience())
		err := call(attempt, r.conn())
		cancel()
		switch {
		case err == nil, errors.Is(err, ErrFork), blamesRequest(err) && blamesRequest(refused):
			return err
		case ctx.Err() != nil:
			return context.Cause(ctx)
		case blamesRequest(err):
			refused = err
		case refusal.CodeOf(err) != refusal.None:
			refused = cmp.Or(refused, err)
			c.demote(r.index, err)
		default:
			failed = fmt.Errorf("%w: no validator answered well; %s: %w", ErrUnreachable, r.conn().endpoint, err)
			c.demote(r.index, err)
		}
		r.next(err)
	}
	return cmp.Or(refused, failed)
}
