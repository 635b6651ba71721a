package client

// This file takes a Client back to a nearer validator, by the rule of package homing.

import (
	"context"
	"errors"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/halyard-exchange/halyard/client/homing"
	"github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// ErrNearerIsReady is why a Client leaves a validator that has served it well.
var ErrNearerIsReady = errors.New("one that is listed before it is ready again")

// faultOf classes a reason to leave a validator.
func faultOf(reason error) homing.Fault {
	switch {
	case errors.Is(reason, ErrBadProof):
		return homing.Lied
	case errors.Is(reason, ErrNoOutcome), errors.Is(reason, errDoubted):
		return homing.Mishandled
	}
	return homing.Failed
}

// onRoute uses the route under its lock.
func (c *Client) onRoute(use func(*homing.Route)) {
	c.moving.Lock()
	defer c.moving.Unlock()
	use(&c.route)
}

// seekHome looks for a nearer validator that is ready, for the Client's life.
func (c *Client) seekHome() {
	for {
		select {
		case <-time.After(c.config.Patience / 2):
		case <-c.life.Done():
			return
		}
		var to int
		var isDue bool
		from, looked := int(c.preferred.Load()), time.Now()
		c.onRoute(func(r *homing.Route) { to, isDue = r.Look(from, looked) })
		if isDue && c.isReady(c.conns[to]) {
			c.updateOutbox(func(now time.Time) { c.goBack(from, to, looked, now) })
		}
	}
}

func (c *Client) isReady(conn *Conn) bool {
	defer conn.Close()
	ctx, cancel := context.WithTimeout(c.life, c.config.Patience)
	defer cancel()
	proved := unit.Height(c.head.Load())
	status, err := conn.API().GetStatus(ctx, connect.NewRequest(&halyardv1.GetStatusRequest{}))
	return err == nil && homing.IsReady(status.Msg, proved)
}

// goBack moves the session, unless anything has gone wrong since the Client looked. It needs the tracker's lock.
//
// A near validator could bring a later envelope to a block before a far one brings an earlier. So the new session exists
// before anything can be offered to its validator, and begins with copies of all that is still on its way.
func (c *Client) goBack(from, to int, looked, now time.Time) {
	old := c.session.Load()
	if old == nil || old.conn != c.conns[from] || isClosed(old.ended) || c.sessionIsBusy.Load() {
		return
	}
	var moved bool
	c.onRoute(func(r *homing.Route) { moved = r.IsCalm(looked) && c.preferred.CompareAndSwap(int64(from), int64(to)) })
	if !moved {
		return
	}
	s := c.newSession(c.conns[to])
	for envelopes := range slices.Chunk(c.outbox.copyUnsettled(now), maxEnvelopes) {
		s.enqueue(envelopes, false) // No ticket depends on the answer.
	}
	c.session.Store(s)
	old.end(errPassedOver)
	c.config.Trace.Moved(from, to, ErrNearerIsReady)
}
