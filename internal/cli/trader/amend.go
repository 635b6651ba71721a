package trader

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/internal/cli/usage"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func shrinkCommand() *cobra.Command {
	return define(&cobra.Command{
		Use:   "shrink ID SIZE MARKET",
		Short: "Make an order smaller, and keep its place in the queue",
		Long: `Let an order fill at most SIZE in all, counting what it has filled. It keeps its ID and
its place in the queue, and is cancelled if too little is left. MARKET gives SIZE its unit.`,
		Example: "  halyard shrink 1798761600000000 0.01 BTC",
		Args:    usage.Arguments(3, 3),
	}, needsSigner, func(ctx context.Context, s *session, args []string) error {
		id, err := parseNumber[unit.ID](args[0], "an order's ID")
		if err != nil {
			return err
		}
		_, m, err := s.market(args[2])
		if err != nil {
			return err
		}
		size, err := parseSize(m, args[1])
		if args[1] == "0" {
			return fmt.Errorf("%w; `halyard cancel` removes an order", err)
		} else if err != nil {
			return err
		}
		if err := s.checkMarketOf(ctx, id, m.Name); err != nil {
			return err
		}
		result, err := s.perform(ctx, client.Shrink(id, size))
		if err != nil {
			return err
		}
		doubt, err := s.checkOrderWasFound(ctx, id, result.ID, result)
		if err != nil {
			return err
		}
		const text = "Order %d may fill at most %s %s in all (height %d).%s"
		return doneInPart(s.report(viewOutcome(result), text, id, m.FormatSize(size), m.Name, result.Height, doubt))
	})
}

// checkMarketOf fails if an order is open in another market, whose lots would mean another size.
// An order's market never changes, so any book that has the order can tell, even in a halt. Only a current one can say that it is not open.
func (s *session) checkMarketOf(ctx context.Context, id unit.ID, market string) error {
	for _, unconfirmed := range []bool{true, false} {
		open, err := s.client.OpenOrders(ctx, &halyardv1.GetOpenOrdersRequest{
			Account: s.client.Account().String(), AfterId: uint64(max(id, 1) - 1), Limit: 1, Unconfirmed: unconfirmed,
		})
		if err != nil {
			return fmt.Errorf("%w\nNothing was sent, since no validator could say whether order %d is in %s. `halyard cancel` needs no market", err, id, market)
		}
		for _, o := range open.Orders {
			switch {
			case unit.ID(o.Id) != id:
			case o.Market != market:
				return refusal.Errorf(refusal.BadRequest, "order %d is in %s, and not in %s", id, Printable(o.Market), market)
			default:
				return nil
			}
		}
	}
	return nil
}

// optionFlags are those of `order` that make its envelope.Options.
type optionFlags struct {
	onlyWhatIsLeft, orKeepOld, acrossOwner bool
	selfTrade                              string

	parsed envelope.Options
}

var selfTradeRules = map[string]envelope.Options{"cancel-maker": 0, "cancel-taker": envelope.CancelTaker, "cancel-both": envelope.CancelBoth}

func (f *optionFlags) define(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.BoolVar(&f.onlyWhatIsLeft, "only-what-is-left", false, "with --replace: be no larger than what is left of the old order")
	flags.BoolVar(&f.orKeepOld, "or-keep-old", false, "with --replace: leave the old order as it is unless the new one trades or rests")
	flags.StringVar(&f.selfTrade, "self-trade", "cancel-maker", "the `RULE` for meeting an order of your own: cancel-maker, cancel-taker or cancel-both")
	flags.BoolVar(&f.acrossOwner, "across-owner", false, "count the orders of the owner and all its subaccounts as your own")
}

func (f *optionFlags) parse(order *orderFlags) error {
	var isKnown bool
	if f.parsed, isKnown = selfTradeRules[f.selfTrade]; !isKnown {
		return fmt.Errorf("%w: --self-trade is cancel-maker, cancel-taker or cancel-both", usage.Err)
	}
	if f.acrossOwner {
		f.parsed |= envelope.AcrossOwner
	}
	if f.onlyWhatIsLeft {
		f.parsed |= envelope.OnlyWhatIsLeft
	}
	if f.orKeepOld {
		f.parsed |= envelope.OrKeepOld
	}
	switch {
	case f.orKeepOld && (order.replace == 0 || order.ioc || order.fok):
		return fmt.Errorf("%w: --or-keep-old needs --replace, and does not go with --ioc or --fok", usage.Err)
	case f.onlyWhatIsLeft && (order.replace == 0 || order.reduceOnly || order.fok):
		return fmt.Errorf("%w: --only-what-is-left needs --replace, and does not go with --reduce-only or --fok", usage.Err)
	case f.parsed != 0 && order.stop+order.takeProfit != "":
		return fmt.Errorf("%w: an order with a trigger takes none of --only-what-is-left, --or-keep-old, --self-trade and --across-owner", usage.Err)
	}
	return nil
}

// before puts the options, if there are any, in front of an order and its exits.
func (f *optionFlags) before(actions []envelope.Action) []envelope.Action {
	if f.parsed == 0 {
		return actions
	}
	return append(client.PlaceWith(f.parsed, actions[0].Order), actions[1:]...)
}

// describe is a sentence to follow the order's outcome, or is empty.
func (f *optionFlags) describe() string {
	return when(f.onlyWhatIsLeft, " It is smaller than that if less was left of the old order: see `halyard orders`.")
}
