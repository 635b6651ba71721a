package trader

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/internal/cli/usage"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// wholePosition is the SIZE of an exit that closes all of a position.
const wholePosition = "all"

// guardsPosition reports whether the command asks for the exits of a position, and not for one order.
func (f *orderFlags) guardsPosition(args []string) bool {
	isPair := f.stop != "" && f.takeProfit != "" && f.reduceOnly
	return isPair || strings.EqualFold(args[1], wholePosition) || strings.EqualFold(args[2], wholePosition)
}

// exits returns a market exit for each of the two trigger prices that is given.
func (f *orderFlags) exits(
	s *session, market unit.Market, side unit.Side, stop, takeProfit string,
) ([]envelope.Order, error) {
	slippage, err := parseSlippage("exit-slippage", f.exitSlippage)
	if err != nil {
		return nil, err
	}
	var exits []envelope.Order
	for trigger, text := range []string{envelope.Stop: stop, envelope.TakeProfit: takeProfit} {
		if text == "" {
			continue
		}
		price, err := parsePrice(&s.genesis.Markets[market], text)
		if err != nil {
			return nil, err
		}
		exits = append(exits, client.MarketExit(market, side, envelope.Trigger(trigger), price, slippage))
	}
	return exits, nil
}

// withExits returns the actions that place an order, and the exits that the flags attach to it.
func (f *orderFlags) withExits(s *session, o envelope.Order) ([]envelope.Action, error) {
	if f.withStop == "" && f.withTakeProfit == "" {
		if s.cmd.Flags().Changed("exit-slippage") {
			return nil, fmt.Errorf("%w: --exit-slippage is only for attached exits; this order takes --slippage or --price", usage.Err)
		}
		return []envelope.Action{client.Place(o)}, nil
	}
	if o.ReduceOnly {
		return nil, fmt.Errorf("%w: a reduce-only order opens no position, and so can have no exits", usage.Err)
	}
	exits, err := f.exits(s, o.Market, o.Side.Opposite(), f.withStop, f.withTakeProfit)
	return client.Bracket(o, exits...), err
}

// guardPosition attaches a stop-loss, a take-profit or both to the position.
func (f *orderFlags) guardPosition(ctx context.Context, s *session, args []string) error {
	others := []string{
		"price", "slippage", "post-only", "ioc", "fok",
		"with-stop", "with-take-profit", "client-id", "lifetime", "wait",
	}
	for _, name := range others {
		if s.cmd.Flags().Changed(name) {
			return fmt.Errorf("%w: --%s does not go with the exits of a position", usage.Err, name)
		}
	}
	if f.stop == "" && f.takeProfit == "" {
		return fmt.Errorf("%w: a size of %s needs --stop, --take-profit or both", usage.Err, wholePosition)
	}
	if f.stop != "" && f.takeProfit != "" && f.replace != 0 {
		return fmt.Errorf("%w: --replace takes one exit at a time", usage.Err)
	}
	terms, err := f.terms(s, args[0], args[1], args[2])
	if err != nil {
		return err
	}
	exits, err := f.exits(s, terms.Market, terms.Side, f.stop, f.takeProfit)
	if err != nil {
		return err
	}
	for i := range exits {
		exits[i].Size = terms.Size
		exits[i].Replaces = terms.Replaces
	}
	actions := client.PositionExits(exits...)
	if terms.Replaces != 0 {
		actions[0].Order.Link = envelope.Unlinked // so that it takes over the old exit's sibling
	}
	tickets, err := s.sendAll(ctx, actions...)
	if err != nil {
		return err
	}
	views, text, err := s.awaitExits(ctx, tickets, nil)
	if len(views) == 0 {
		if result, unknown := tickets[0].First(ctx); unknown == nil { // One block takes all the exits, and may have fired one.
			err = errors.Join(err, s.checkSelfTrades(ctx, &tickets[0].Action.Order, f.options.parsed, result, result))
		}
		return err
	}
	return doneInPart(errors.Join(err, s.report(map[string]any{"exits": views}, "%s", strings.TrimPrefix(text, "\n"))))
}

// exitView is an exit as --json prints it. It has fills if it has traded.
type exitView struct {
	outcomeView
	Fills []fillView `json:"fills,omitempty"`
}

// awaitExits waits for the block that takes each exit. It gives an error for each exit that has
// failed, and describes those that have not failed or have traded, each on a new line.
// If their entry has ended in a later block, entryEnd is that outcome, and they are described as that block left them.
func (s *session) awaitExits(ctx context.Context, tickets []*client.Ticket, entryEnd *client.Result) ([]exitView, string, error) {
	var views []exitView
	var text strings.Builder
	var failures []error
	for _, t := range tickets {
		o := &t.Action.Order
		name := "stop-loss"
		if o.Trigger == envelope.TakeProfit {
			name = "take-profit"
		}
		result, err := awaitFirst(ctx, t)
		placed := result.Height
		if err == nil && entryEnd != nil {
			result, err = s.exitAtEndOfEntry(ctx, t, entryEnd)
		}
		if err != nil {
			failures = append(failures, err)
			continue
		}
		hasNothingToGuard := entryEnd != nil && entryEnd.Filled == 0 && !entryEnd.MayHaveFilledMore
		if exitHasFailed(result) && !hasNothingToGuard {
			failures = append(failures, s.failure(&t.Action, result, fmt.Sprintf("the %s, order %d,", name, t.ID)))
			if result.Filled == 0 {
				continue
			}
		}
		fills := s.fillsOf(ctx, placed, &result)
		views = append(views, exitView{viewOutcome(result), fills})
		m := &s.genesis.Markets[o.Market]
		text.WriteString("\n" + describeFills(result.Account, o.Side, fills))
		if o.Link == envelope.EntryExit && result.Status.IsOpen() && result.Filled == 0 {
			fmt.Fprintf(&text, "Order %d is its %s, at %s.", t.ID, name, m.FormatPrice(o.TriggerPrice))
		} else {
			fmt.Fprintf(&text, "Order %d %s", t.ID, s.describeOrder(m, o, result))
		}
	}
	return views, text.String(), errors.Join(failures...)
}

// exitAtEndOfEntry is an exit's last outcome if it has ended by the block that ended its entry, and otherwise its first.
// It reads that block, since the client may tell of the entry before it has come to the exit.
func (s *session) exitAtEndOfEntry(ctx context.Context, exit *client.Ticket, entryEnd *client.Result) (client.Result, error) {
	hasEnded := entryEnd.Reason == refusal.BookReset
	select {
	case <-exit.Done():
		hasEnded = true
	default:
	}
	if !hasEnded {
		outcomes, err := s.wholeOutcomes(ctx, entryEnd.Height, entryEnd.Height, entryEnd.Account)
		if err != nil {
			return client.Result{}, fmt.Errorf("its exit, order %d, may have ended: see `halyard orders`. Block %d could not be read: %v", exit.ID, entryEnd.Height, err)
		}
		hasEnded = slices.ContainsFunc(outcomes, func(o client.Outcome) bool { return o.ID == exit.ID && o.Status.Ends() })
	}
	if hasEnded {
		return await(ctx, exit, exit.Wait)
	}
	return await(ctx, exit, exit.First)
}

// exitHasFailed reports whether an exit has ended without doing its work, while that was still needed.
func exitHasFailed(r client.Result) bool {
	isNoLongerNeeded := r.Reason == refusal.SiblingFilled || r.Reason == refusal.PositionClosed
	return !r.Status.IsOpen() && r.Status != block.Filled && !isNoLongerNeeded
}

// formatSizeLeft is how much of an order has yet to fill.
func formatSizeLeft(m *genesis.Market, o *envelope.Order, filled unit.Lots) string {
	if o.ClosesWholePosition() {
		return wholePosition
	}
	return m.FormatSize(o.Size - filled)
}

// listedSize is the size of an order that the API lists.
func listedSize(size string, isWholePosition bool) string {
	if isWholePosition {
		return wholePosition
	}
	return size
}

// describeLink ends the description of an open order's type.
func describeLink(o *halyardv1.OpenOrder) string {
	switch {
	case o.Link == "entry":
		return ", with exits"
	case o.Waiting:
		return fmt.Sprintf(", %s at %s once its entry fills", o.Trigger, o.TriggerPrice)
	}
	return ""
}
