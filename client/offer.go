package client

// This file carries what the outbox says is due to the validators, and their answers back.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/halyard-exchange/halyard/client/homing"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
)

// dispatch sends what the outbox says is due, for the Client's life. It waits for no
// answer, so that a validator that sits on one request holds up no later cancel.
func (c *Client) dispatch() {
	var offers sync.WaitGroup
	defer offers.Wait()
	for c.life.Err() == nil {
		due, next := c.takeDue()
		for _, o := range due {
			patience := c.config.Patience << min(o.parcels[0].failures/len(c.conns), maxDoublings)
			finish := c.begin(o)
			offers.Go(func() {
				ctx, cancel := context.WithTimeout(c.life, patience)
				defer cancel()
				finish(ctx)
			})
		}
		select {
		case <-c.outboxChanged:
		case <-time.After(time.Until(next)):
		case <-c.life.Done():
		}
	}
}

// An offer is some parcels on their way to one validator.
type offer struct {
	to      int // in Client.conns
	parcels []*parcel
}

func (o offer) isBackup() bool {
	return !slices.ContainsFunc(o.parcels, func(p *parcel) bool { return !p.goesAsBackup })
}

func (o offer) envelopes() []*envelope.Envelope {
	envelopes := make([]*envelope.Envelope, len(o.parcels))
	for i, p := range o.parcels {
		envelopes[i] = p.envelope
	}
	return envelopes
}

// runs splits an offer wherever envelopes that end orders meet others, since a response waits for all of its receipts.
// It does so too where backups meet others, since a request has one flag.
func (o offer) runs() (runs []offer) {
	for rest := o.parcels; len(rest) > 0; {
		isOtherKind := func(p *parcel) bool {
			return p.envelope.EndsOrders() != rest[0].envelope.EndsOrders() || p.goesAsBackup != rest[0].goesAsBackup
		}
		count := slices.IndexFunc(rest, isOtherKind)
		if count < 0 {
			count = len(rest)
		}
		runs = append(runs, offer{o.to, rest[:count]})
		rest = rest[count:]
	}
	return runs
}

var errDoubted = errors.New("it refused an envelope that another validator took, or might have")

// takeDue returns the offers that are due, and when more will be.
func (c *Client) takeDue() (offers []offer, next time.Time) {
	c.tickets.mu.Lock()
	defer c.tickets.mu.Unlock()
	c.outbox.follow(int(c.preferred.Load()), time.Now())
	due, next := c.outbox.take(time.Now())
	for _, index := range c.outbox.takeDoubted(int(c.preferred.Load()), time.Now()) {
		c.demote(index, errDoubted)
	}
	byValidator := map[int][]*parcel{}
	for _, p := range due {
		if !p.awaitedBy.IsZero() {
			silent := p.offeredTo()
			c.config.Logger.Info("sending again for want of an outcome", "after", c.conns[silent].endpoint)
			if c.preferred.Load() == int64(silent) && c.outbox.mayLeaveSilent(p, time.Now()) {
				c.demote(silent, fmt.Errorf("%w: it received an envelope that no block has taken", ErrNoOutcome))
			}
		}
		p.goesAsBackup = c.outbox.isBackup(p)
		index := c.outbox.choose(p, int(c.preferred.Load()))
		byValidator[index] = append(byValidator[index], p)
	}
	for index, all := range byValidator {
		for parcels := range slices.Chunk(c.outbox.withEarlierLinks(all, index, time.Now()), maxEnvelopes) {
			offers = append(offers, offer{index, parcels})
		}
	}
	return offers, next
}

// begin puts an offer in line on the session, if that is with its validator, so offers leave in the order of the calls.
// Any other validator, such as one that is asked for a second opinion, gets a call of its own. Finish does the rest.
func (c *Client) begin(o offer) (finish func(context.Context)) {
	conn := c.conns[o.to]
	call := func(ctx context.Context) {
		receipts, err := conn.submit(ctx, o.envelopes(), o.isBackup())
		c.answered(o, receipts, err)
	}
	s := c.session.Load()
	if s == nil || s.conn != conn || c.sessionIsBusy.Load() || isClosed(s.ended) {
		return call
	}
	runs := o.runs()
	requests := make([]*request, len(runs))
	for i, run := range runs {
		requests[i] = s.enqueue(run.envelopes(), run.isBackup())
	}
	return func(ctx context.Context) {
		if s.failsToOpen(ctx) {
			call(ctx)
			return
		}
		var answers sync.WaitGroup
		defer answers.Wait()
		for i, run := range runs {
			answers.Go(func() {
				receipts, err := s.await(ctx, requests[i])
				if errors.Is(err, context.DeadlineExceeded) {
					s.leave() // the envelopes go to another validator now, and their outcomes should not wait for this one
				}
				c.answered(run, receipts, err)
			})
		}
	}
}

// answered tells the outbox what a validator said to an offer.
func (c *Client) answered(o offer, receipts Receipts, err error) {
	if c.life.Err() != nil {
		return
	}
	for i, refused := range receipts.Refusals {
		c.config.Trace.Answered(o.to, o.parcels[i].envelope, refused)
	}
	if err != nil {
		endpoint := c.conns[o.to].endpoint
		c.config.Trace.Failed(o.to, err)
		c.config.Logger.Info("trying the next validator", "after", endpoint, "reason", err)
		failure := fmt.Errorf("%w: %s: %w", ErrUnreachable, endpoint, err)
		receipts.Refusals = slices.Repeat([]error{failure}, len(o.parcels))
	}
	if receipts.Slow {
		c.leaveSlow(o.to)
	}
	blamesValidator := func(err error) bool { return err != nil && !blamesRequest(err) }
	c.updateOutbox(func(now time.Time) {
		if i := slices.IndexFunc(receipts.Refusals, blamesValidator); i >= 0 && c.preferred.Load() == int64(o.to) {
			c.onRoute(func(r *homing.Route) { r.Trouble(o.to, now) })
			if reason := receipts.Refusals[i]; !saysBusy(refusal.CodeOf(reason)) || c.outbox.mayLeaveBusy(now) {
				c.demote(o.to, reason)
			}
		}
		for i, p := range o.parcels {
			c.outbox.answered(p, receipts.Refusals[i], now)
		}
	})
}
