package trader

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"iter"

	"github.com/spf13/cobra"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/internal/cli/usage"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func watchCommand() *cobra.Command {
	return usage.Family("watch", "Follow a book order by order, the index, or an account's margin and rate",
		"Print what each block changes, until interrupted. With --json, each line is one block.",
		define(&cobra.Command{
			Use: "book MARKET", Short: "List every order of a market, and then each change", Args: usage.Arguments(1, 1),
			Long: "List every order of a market as it would fill, and then each change. At one price the lowest arrival fills first.\n" +
				"A size of 0 removes an order. After a change of validator there is a new snapshot, which replaces all that came before.",
			Example: "  halyard watch book BTC --json",
		}, needsNetwork, watchBook),
		define(&cobra.Command{
			Use: "index MARKET", Short: "Follow a market's index price, with proof", Args: usage.Arguments(1, 1),
		}, needsNetwork, watchIndex),
		define(&cobra.Command{
			Use: "account [ACCOUNT]", Short: "Follow an account's margin, and what is left of its rate", Args: usage.Arguments(0, 1),
		}, needsNetwork, watchAccount))
}

// printEach prints a stream until the command is interrupted. The timeout is only for reaching the network.
// describe gives an item as JSON and as text, and either may be empty.
func printEach[T any](ctx context.Context, s *session, stream iter.Seq2[T, error], describe func(T) (json.RawMessage, string)) error {
	if _, err := s.client.Head(ctx); err != nil {
		return err
	}
	for item, err := range stream {
		if s.cmd.Context().Err() != nil {
			break
		}
		if err != nil {
			return err
		}
		value, text := describe(item)
		if s.json && value != nil {
			line, err := json.Marshal(value)
			if err != nil {
				return err
			}
			text = printableJSON(string(line))
		}
		if text == "" {
			continue
		}
		if _, err := fmt.Fprintln(s.out, Printable(text)); err != nil {
			return err
		}
	}
	return nil
}

func watchBook(ctx context.Context, s *session, args []string) error {
	_, m, err := s.market(args[0])
	if err != nil {
		return err
	}
	return printEach(ctx, s, s.client.BookOrders(s.cmd.Context(), m.Name), func(u *client.BookUpdate) (json.RawMessage, string) {
		page := describeBookUpdate(m, u)
		if s.json {
			return asJSON(page), ""
		}
		if !u.Snapshot && len(u.Orders) == 0 {
			return nil, ""
		}
		t := newTable("SIDE", "PRICE", "SIZE", "ARRIVAL", "ACCOUNT", "ID")
		for _, o := range page.Orders {
			t.add(o.Side, o.Price, o.Size, o.Arrival, o.Account, o.Id)
		}
		title := "Changes in block"
		if u.Snapshot {
			title = "All orders at height"
		}
		return nil, fmt.Sprintf("%s %d\n%s\n", title, u.Height, t.or("The book is empty."))
	})
}

func describeBookUpdate(m *genesis.Market, u *client.BookUpdate) *halyardv1.BookOrdersPage {
	page := &halyardv1.BookOrdersPage{Height: uint64(u.Height), Snapshot: u.Snapshot}
	for _, o := range u.Orders {
		page.Orders = append(page.Orders, &halyardv1.BookOrder{
			Arrival: o.Arrival, Account: o.Account.String(), Id: uint64(o.ID),
			ClientId: when(o.ClientID != unit.ClientID{}, hex.EncodeToString(o.ClientID[:])),
			Side:     o.Side.String(), Price: m.FormatPrice(o.Price), Size: m.FormatSize(o.Size),
		})
	}
	return page
}

func watchIndex(ctx context.Context, s *session, args []string) error {
	market, m, err := s.market(args[0])
	if err != nil {
		return err
	}
	return printEach(ctx, s, s.client.Prices(s.cmd.Context(), 0), func(p *client.Prices) (json.RawMessage, string) {
		if int(market) >= len(p.ByMarket) { // the block is empty, or the market is not open yet
			return nil, ""
		}
		index := &halyardv1.IndexPrice{Market: m.Name, Price: m.FormatPrice(p.ByMarket[market].Price), Stale: p.ByMarket[market].Stale}
		value := fmt.Appendf(nil, `{"height":"%d","time":"%d","index":%s}`, p.Height, p.Time, asJSON(index))
		return value, fmt.Sprintf("%s  height %d  %s %s%s", clock(p.Time), p.Height, m.Name, index.Price, when(index.Stale, " (stale)"))
	})
}

func watchAccount(ctx context.Context, s *session, args []string) error {
	address, err := s.account(optional(args, 0))
	if err != nil {
		return err
	}
	return printEach(ctx, s, s.client.WatchAccount(s.cmd.Context(), address), func(u *halyardv1.AccountUpdate) (json.RawMessage, string) {
		a, rate := u.GetAccount(), u.GetRate()
		return asJSON(u), fmt.Sprintf("height %d  equity %s  margin used %s  maintenance %s  free %s  actions left %d of %d",
			a.GetHeight(), cents(a.GetEquity()), cents(a.GetInitialMargin()), cents(a.GetMaintenanceMargin()), cents(a.GetFree()),
			rate.GetActionsLeft(), rate.GetMaxActions())
	})
}
