package trader

import (
	"context"
	"fmt"
	"math"
	"time"

	"github.com/spf13/cobra"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/internal/cli/usage"
	"github.com/halyard-exchange/halyard/protocol/envelope"
)

type twapFlags struct {
	orderFlags
	over, every time.Duration
}

func twapCommand() *cobra.Command {
	var f twapFlags
	cmd := define(&cobra.Command{
		Use:   "twap buy|sell SIZE MARKET --over DURATION",
		Short: "Trade in slices over time",
		Long: `Place an order that the validators trade in equal slices, the first at once. It goes on
when this command has ended; "halyard orders" shows it, and "halyard cancel" ends it.

Each slice trades within --slippage of the index at that time. A slice that cannot is
made up for by later ones, and what the last leaves is dropped.`,
		Example: `  halyard twap buy 2 BTC --over 1h
  halyard twap sell 30 ETH --over 10m --every 5s --slippage 0.1% --price 3100 --reduce-only`,
		Args: usage.Arguments(3, 3),
	}, needsSigner, f.run)
	flags := cmd.Flags()
	flags.DurationVar(&f.over, "over", 0, "the time from the first slice to the last")
	flags.DurationVar(&f.every, "every", 30*time.Second, "the time between slices, in whole seconds")
	flags.StringVar(&f.slippage, "slippage", "1%", "how far a slice may trade from the index, as a `PERCENT`")
	flags.StringVar(&f.price, "price", "", "the worst `PRICE` at which to trade, wherever the index goes")
	flags.BoolVar(&f.reduceOnly, "reduce-only", false, "only ever shrink the position")
	flags.BoolVar(&f.wait, "wait", false, "wait until it ends")
	return cmd
}

func (f *twapFlags) run(ctx context.Context, s *session, args []string) error {
	schedule, err := f.schedule()
	if err != nil {
		return err
	}
	terms, err := f.terms(s, args[0], args[1], args[2])
	if err != nil {
		return err
	}
	if terms.Size == envelope.WholePosition {
		return fmt.Errorf("%w: a TWAP is cut into slices, so its size must be a number; `halyard account` shows the position", usage.Err)
	}
	o := client.TWAP(terms.Market, terms.Side, terms.Size, schedule)
	o.ReduceOnly = f.reduceOnly
	if f.price != "" {
		if o.Price, err = parsePrice(&s.genesis.Markets[o.Market], f.price); err != nil {
			return err
		}
	}
	return f.place(ctx, s, client.Place(o))
}

func (f *twapFlags) schedule() (envelope.Schedule, error) {
	seconds := f.every / time.Second
	if f.every%time.Second != 0 || seconds < 1 || seconds > math.MaxUint16 {
		return envelope.Schedule{}, fmt.Errorf("%w: --every is a whole number of seconds, from 1s to 18h", usage.Err)
	}
	slices := 1 + f.over/f.every
	if slices < 2 || slices > math.MaxUint16 {
		return envelope.Schedule{}, fmt.Errorf("%w: --over must be from 1 to 65,534 times --every, which is %v", usage.Err, f.every)
	}
	slippage, err := parseSlippage("slippage", f.slippage)
	return envelope.Schedule{Slices: uint16(slices), Seconds: uint16(seconds), Slippage: slippage}, err
}
