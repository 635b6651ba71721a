package trader

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/internal/cli/usage"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func quoteCommand() *cobra.Command {
	var sides [2][]string
	cmd := define(&cobra.Command{
		Use:   "quote MARKET [--bid SIZE@PRICE]... [--ask SIZE@PRICE]...",
		Short: "Replace all your quotes in a market",
		Long: `Replace all your quotes in a market with post-only orders, in one block. With no levels
it only removes them. A quote is a post-only order that has no trigger, is not reduce-only
and has no exits, so your other orders stay.`,
		Example: "  halyard quote BTC --bid 0.01@63990 --bid 0.02@63980 --ask 0.01@64010",
		Args:    usage.Arguments(1, 1),
	}, needsSigner, func(ctx context.Context, s *session, args []string) error {
		market, m, err := s.market(args[0])
		if err != nil {
			return err
		}
		var levels []client.QuoteLevel
		for side, texts := range sides {
			for _, text := range texts {
				level, err := parseLevel(m, unit.Side(side), text)
				if err != nil {
					return err
				}
				levels = append(levels, level)
			}
		}
		if len(levels) > client.MaxQuoteLevels {
			return refusal.Errorf(refusal.TooLarge, "%d levels; give at most %d", len(levels), client.MaxQuoteLevels)
		}
		return s.quote(ctx, m, client.Quote(market, levels...))
	})
	cmd.Flags().StringArrayVar(&sides[unit.Buy], "bid", nil, "buy `SIZE@PRICE`")
	cmd.Flags().StringArrayVar(&sides[unit.Sell], "ask", nil, "sell `SIZE@PRICE`")
	return cmd
}

func parseLevel(m *genesis.Market, side unit.Side, text string) (level client.QuoteLevel, err error) {
	size, price, found := strings.Cut(text, "@")
	if !found {
		return level, fmt.Errorf("%w: %q is not SIZE@PRICE, such as 0.01@64000", usage.Err, text)
	}
	level.Side = side
	if level.Size, err = parseSize(m, size); err != nil {
		return level, err
	}
	level.Price, err = parsePrice(m, price)
	return level, err
}

// quote sends a mass quote, and reports on each of its levels.
func (s *session) quote(ctx context.Context, m *genesis.Market, actions []envelope.Action) error {
	tickets, err := s.sendAll(ctx, actions...)
	if err != nil {
		return err
	}
	var views []outcomeView
	var lines []string
	var failures []error
	for i, t := range tickets {
		result, err := awaitFirst(ctx, t)
		isTaken := result.Status == block.Done || result.Status == block.Resting || result.Filled > 0
		if err == nil && !isTaken {
			err = s.failure(&t.Action, result, fmt.Sprint("action ", t.ID))
		}
		switch {
		case err != nil && i == 0:
			return err
		case err != nil:
			failures = append(failures, err)
			continue
		case i == 0:
			lines = append(lines, fmt.Sprintf("Your earlier quotes in %s are cancelled (height %d).", m.Name, result.Height))
		default:
			lines = append(lines, fmt.Sprintf("Order %d %s", t.ID, s.describeOrder(m, &t.Action.Order, result)))
		}
		views = append(views, viewOutcome(result))
	}
	failures = append(failures, s.report(map[string]any{"outcomes": views}, "%s", strings.Join(lines, "\n")))
	return doneInPart(errors.Join(failures...))
}

func deadManCommand() *cobra.Command {
	var quotesAlone bool
	cmd := define(&cobra.Command{
		Use:     "deadman DURATION|off",
		Short:   "Cancel all your orders after a time, unless you run this again",
		Example: "  halyard deadman 30s\n  halyard deadman off\n  halyard deadman 10s --quotes",
		Args:    usage.Arguments(1, 1),
	}, needsSigner, func(ctx context.Context, s *session, args []string) error {
		set, orders := client.CancelAfter, "orders"
		if quotesAlone {
			set, orders = client.CancelQuotesAfter, "quotes"
		}
		if args[0] == "off" {
			return s.announce(ctx, set(time.Time{}), "The dead-man switch%s is off", when(quotesAlone, " for quotes"))
		}
		wait, err := time.ParseDuration(args[0])
		if err != nil || wait <= 0 {
			return fmt.Errorf("%w: %q is neither off nor a time such as 30s or 5m", usage.Err, args[0])
		}
		_, _ = s.client.LastBlock(ctx) // for the time. Sending tries again, and says why it fails.
		deadline := s.client.Now().Add(wait)
		return s.announce(ctx, set(deadline), "All your %s will be cancelled at %s, unless you renew this", orders, clock(unit.TimeOf(deadline)))
	})
	cmd.Flags().BoolVar(&quotesAlone, "quotes", false, "set the second switch, which cancels only plain post-only orders")
	return cmd
}

func protectCommand() *cobra.Command {
	var window, pause time.Duration
	cmd := define(&cobra.Command{
		Use:   "protect USD|off",
		Short: "Pull all your quotes if they fill too much at once",
		Long: `Pull your quotes in every market, before the next taker, once they have filled USD within
one window. New ones are then cancelled for a pause. Your other orders stay.`,
		Example: "  halyard protect 50000 --window 1s --pause 10s\n  halyard protect off",
		Args:    usage.Arguments(1, 1),
	}, needsSigner, func(ctx context.Context, s *session, args []string) error {
		if args[0] == "off" {
			return s.announce(ctx, client.Protect(0, 0, 0), "Protection is off")
		}
		limit, err := parseUSD(args[0])
		if err != nil {
			return err
		}
		action := client.Protect(limit, window, pause)
		if limit == 0 || !action.Protection().IsValid() {
			return fmt.Errorf("%w: %s", usage.Err, s.explain(&action, refusal.BadRequest))
		}
		return s.announce(ctx, action, "Your quotes will be pulled once they fill %v USD within %v", limit, window)
	})
	cmd.Flags().DurationVar(&window, "window", time.Second, "how long fills add up")
	cmd.Flags().DurationVar(&pause, "pause", 5*time.Second, "how long no quote is taken afterwards")
	return cmd
}
