package client

import (
	"context"
	"time"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/explain"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A QuoteLevel is one order of a mass quote.
type QuoteLevel struct {
	Side  unit.Side
	Price unit.Ticks
	Size  unit.Lots
}

// MaxQuoteLevels is how many levels fit under one signature, and so reach the book together.
const MaxQuoteLevels = envelope.MaxActions - 1

// Quote replaces all the account's quotes in a market with post-only orders at those levels, which may be none.
// A quote is a post-only order that has no trigger, is not reduce-only and is in no bracket.
// Pass all the actions to one Send. The first Ticket is the cancel's, and then each level has its own.
func Quote(m unit.Market, levels ...QuoteLevel) []envelope.Action {
	actions := append(make([]envelope.Action, 0, 1+len(levels)), envelope.Action{Kind: envelope.Quote, Order: envelope.Order{Market: m}})
	for _, l := range levels {
		actions = append(actions, Place(envelope.Order{Market: m, Side: l.Side, TimeInForce: envelope.PostOnly, Price: l.Price, Size: l.Size}))
	}
	return actions
}

// Protect has the book pull all the account's quotes once they have filled limit within one window, and take
// no others for pause, or for 5 s on most networks if that is longer. All three as zero switch that off.
func Protect(limit unit.Micros, window, pause time.Duration) envelope.Action {
	return envelope.Protection{Limit: limit, Window: unit.Time(window.Microseconds()), Pause: unit.Time(pause.Microseconds())}.Action()
}

// CancelQuotesAfter is CancelAfter for a second switch, which cancels quotes alone.
func CancelQuotesAfter(deadline time.Time) envelope.Action {
	a := CancelAfter(deadline)
	a.Kind = envelope.CancelQuotesAfter
	return a
}

// KeepQuotesAlive renews the switch for quotes three times in each timeout, which must be a second or more. So the quotes
// are cancelled within timeout of when this program, or its way to every validator, fails. It returns when ctx
// or the Client ends, or if a block refuses a renewal, and leaves the switch set.
func (c *Client) KeepQuotesAlive(ctx context.Context, timeout time.Duration) error {
	if c.signer == nil || timeout < time.Second {
		return refusal.Errorf(refusal.BadRequest, "keeping quotes alive needs a key, and a timeout of a second or more")
	}
	for ticks := time.Tick(timeout / 3); ; {
		attempt, cancel := context.WithTimeout(ctx, timeout/3)
		_ = c.Connect(attempt) // for the time. Do tries again, and says why it fails.
		renewal := CancelQuotesAfter(c.Now().Add(timeout))
		result, err := c.Do(attempt, renewal)
		cancel()
		if err != nil {
			c.config.Logger.Warn("a renewal of the switch for quotes is in doubt", "reason", err)
		} else if result.Status == block.Refused && result.Reason != refusal.Replaced && !result.Inferred {
			return refusal.Errorf(result.Reason, "%s", explain.Refusal(c.Genesis(), &renewal, result.Reason))
		}
		select {
		case <-ticks:
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-c.life.Done():
			return context.Cause(c.life)
		}
	}
}
