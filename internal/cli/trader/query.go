package trader

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/halyard-exchange/halyard/internal/cli/usage"
	"github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func marketsCommand() *cobra.Command {
	return define(&cobra.Command{
		Use: "markets [MARKET]", Short: "List the markets, with their prices and rules", Args: usage.Arguments(0, 1),
	}, needsNetwork, func(ctx context.Context, s *session, args []string) error {
		response, err := s.client.Markets(ctx)
		if err != nil {
			return err
		}
		if len(args) > 0 {
			_, wanted, err := s.market(args[0])
			if err != nil {
				return err
			}
			response.Markets = slices.DeleteFunc(response.Markets, func(m *halyardv1.Market) bool { return m.Name != wanted.Name })
			if len(response.Markets) == 0 {
				return notOpenYet(wanted)
			}
		}
		t := newTable("MARKET", "INDEX", "OPEN INTEREST", "FUNDING", "TICK", "LOT", "LEVERAGE", "BAND", "MAKER FEE", "TAKER FEE")
		for _, m := range response.Markets {
			t.add(m.Name, m.IndexPrice+noteOnIndex(m), m.OpenInterest, percent(m.FundingRate), m.Tick, m.Lot,
				fmt.Sprint(m.MaxLeverage, "x"), percent(m.Band), percent(m.MakerFee), percent(m.TakerFee))
		}
		paused := when(response.WithdrawalsPausedUntil != 0, "\nWithdrawals are paused for a few minutes, after a sharp move.")
		return s.report(response, "%s\n\nInsurance fund: %s USD (height %d)%s%s",
			t.or("No markets."), cents(response.InsuranceFund), response.Height, paused, comingMargins(response.Markets)+otherFees(response))
	})
}

// otherFees has a line for each fee that belongs to no market.
func otherFees(r *halyardv1.GetMarketsResponse) string {
	text := when(r.WithdrawalFee != "", "\nA withdrawal costs "+Printable(r.WithdrawalFee)+" USD.")
	for i, t := range r.FeeTiers {
		text += "\n" + Printable(fmt.Sprintf("Fee tier %d, from %s USD of volume: maker %s, taker %s.", i+1, t.Volume, percent(t.MakerFee), percent(t.TakerFee)))
	}
	return text
}

func noteOnIndex(m *halyardv1.Market) string {
	switch {
	case m.Settled:
		return " (settled)"
	case m.SettlementPrice != "":
		return " (settles at " + m.SettlementPrice + ")"
	}
	return when(m.Stale, " (stale)")
}

func comingMargins(markets []*halyardv1.Market) (lines string) {
	for _, m := range markets {
		for _, next := range m.ScheduledMargins {
			lines += fmt.Sprintf("\n%s's margins become %s initial and %s maintenance at %s: see `halyard decree list`.",
				m.Name, percent(next.InitialMargin), percent(next.MaintenanceMargin), unit.Time(next.From).Clock().Format(time.RFC3339))
		}
	}
	return lines
}

func bookCommand() *cobra.Command {
	var levels uint32
	cmd := define(&cobra.Command{
		Use: "book MARKET", Short: "Show a market's order book", Example: "  halyard book BTC --levels 5", Args: usage.Arguments(1, 1),
	}, needsNetwork, func(ctx context.Context, s *session, args []string) error {
		_, m, err := s.market(args[0])
		if err != nil {
			return err
		}
		depth, err := s.client.Depth(ctx, m.Name, levels)
		if err != nil {
			return err
		}
		t := newTable("", "PRICE", "SIZE")
		for _, level := range slices.Backward(depth.Asks) {
			t.add("ask", level.Price, level.Size)
		}
		if len(depth.Asks) > 0 && len(depth.Bids) > 0 {
			t.add("", "-----", "")
		}
		for _, level := range depth.Bids {
			t.add("bid", level.Price, level.Size)
		}
		return s.report(depth, "%s at height %d\n%s", m.Name, depth.Height, t.or("The book is empty."))
	})
	cmd.Flags().Uint32Var(&levels, "levels", 10, "how many prices to show on each side")
	return cmd
}

func accountCommand() *cobra.Command {
	return define(&cobra.Command{
		Use: "account [ACCOUNT]", Short: "Show an account's money, positions and API keys",
		Long:    "Show an account, by default your own. Give an address, a key's name, or a subaccount such as alice/1.",
		Example: "  halyard account\n  halyard account alice/1 --json", Args: usage.Arguments(0, 1),
	}, needsNetwork, func(ctx context.Context, s *session, args []string) error {
		address, err := s.account(optional(args, 0))
		if err != nil {
			return err
		}
		a, err := s.client.Holdings(ctx, address)
		if err != nil {
			return err
		}
		money := newTable("EQUITY", "BALANCE", "MARGIN USED", "MAINTENANCE", "FREE", "WITHDRAWABLE")
		money.add(cents(a.Equity), cents(a.Balance),
			cents(a.InitialMargin), cents(a.MaintenanceMargin), cents(a.Free), cents(a.Withdrawable))
		keys := newTable("\nAPI KEY", "UNTIL")
		for _, key := range a.Keys {
			keys.add(key.Address, clock(unit.Time(key.Until)))
		}
		belonging := when(a.Owner != a.Account, ", a "+cmp.Or(when(a.IsVault, "vault"), "subaccount")+" of "+a.Owner+",")
		elsewhere := when(len(a.VaultHoldings) > 0, "\n\n"+holdingsTable("VAULT", a.VaultHoldings).or("")) +
			when(a.UnclaimedRewards != "", "\n\nIt has rewards of "+cents(a.UnclaimedRewards)+" to claim.")
		return s.report(a, "Account %s%s at height %d, in USD\n\n%s\n\n%s", a.Account, belonging, a.Height,
			money.or(""), strings.TrimSpace(positionTable(a.Positions).or("No positions.")+"\n"+keys.or(""))+elsewhere+
				when(a.Volume != "", fmt.Sprintf("\n\nIts owner's recent volume is %s, which earns fee tier %d.", cents(a.Volume), a.FeeTier)))
	})
}

func positionTable(positions []*halyardv1.Position) *table {
	t := newTable("MARKET", "SIZE", "ENTRY", "INDEX", "PROFIT", "FUNDING", "LIQUIDATION", "MARGIN")
	for _, p := range positions {
		margin := fmt.Sprint(p.Leverage, "x cross")
		if p.Isolated {
			margin = fmt.Sprint(p.Leverage, "x isolated, ", cents(p.Margin))
		}
		t.add(p.Market, p.Size, p.EntryPrice, p.IndexPrice, cents(p.UnrealizedPnl), cents(p.Funding), cmp.Or(p.LiquidationPrice, "none"), margin)
	}
	return t
}

func ordersCommand() *cobra.Command {
	var request halyardv1.GetOpenOrdersRequest
	cmd := define(&cobra.Command{
		Use: "orders [ACCOUNT]", Short: "List an account's open orders", Example: "  halyard orders --market BTC", Args: usage.Arguments(0, 1),
	}, needsNetwork, func(ctx context.Context, s *session, args []string) error {
		address, err := s.account(optional(args, 0))
		if err != nil {
			return err
		}
		if request.Account = address.String(); request.Market != "" {
			_, m, err := s.market(request.Market)
			if err != nil {
				return err
			}
			request.Market = m.Name
		}
		response, err := s.client.OpenOrders(ctx, &request)
		if err != nil {
			return err
		}
		t := newTable("ID", "MARKET", "SIDE", "SIZE", "FILLED", "PRICE", "EXPIRY", "TYPE", "CLIENT ID")
		for _, o := range response.Orders {
			kind := o.TimeInForce + when(o.ReduceOnly, ", reduce_only") + when(o.Armed, ", "+o.Trigger+" at "+o.TriggerPrice)
			if s := o.Schedule; s != nil {
				kind = fmt.Sprintf("twap of %d slices, %d s apart%s", s.Slices, s.IntervalSeconds, when(o.ReduceOnly, ", reduce_only"))
			}
			kind += describeLink(o)
			size := listedSize(o.Size, o.WholePosition)
			t.add(o.Id, o.Market, o.Side, size, o.Filled, o.Price, o.Expiry, kind, formatClientID(o.ClientId))
		}
		return s.report(response, "%s%s", t.or("No open orders."), when(response.NextAfterId != 0, fmt.Sprint("\nThere are more: add --after ", response.NextAfterId)))
	})
	cmd.Flags().StringVar(&request.Market, "market", "", "only this `MARKET`")
	cmd.Flags().Uint32Var(&request.Limit, "limit", 1000, "the most to list")
	cmd.Flags().Uint64Var(&request.AfterId, "after", 0, "only orders with a greater `ID`")
	return cmd
}
