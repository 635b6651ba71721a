package trader

import (
	"cmp"
	"context"
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"math"
	"math/big"
	"sort"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	"github.com/halyard-exchange/halyard/internal/cli/usage"
	"github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func historyCommand() *cobra.Command {
	return usage.Family("history", "Look back at fills, orders, trades, candles, funding and transfers",
		"Look back, newest first, on one validator's word. A list that may be short says so.\n`halyard fills` gives fills with proof.",
		accountHistory("fills", "List an account's fills, with the profit that each closed", listFillHistory),
		accountHistory("orders", "List an account's finished orders", listOrderHistory),
		accountHistory("funding", "List the funding that an account paid or received", listFundingPayments),
		accountHistory("transfers", "List an account's deposits, withdrawals and transfers", listTransfers),
		marketHistory("trades", "List a market's trades", listTrades),
		marketHistory("rates", "List a market's funding rates", listFundingRates),
		candlesCommand(), findOrderCommand())
}

// A historyPage is a response of any of the lists.
type historyPage interface {
	proto.Message
	GetCoverage() *halyardv1.Coverage
}

// A lister fetches a page about a subject, and lays it out.
type lister[Subject any] func(context.Context, *session, Subject, *halyardv1.Range) (historyPage, *table, error)

func accountHistory(name, short string, list lister[unit.Address]) *cobra.Command {
	return defineHistory(&cobra.Command{Use: name + " [ACCOUNT]", Short: short, Args: usage.Arguments(0, 1)}, (*session).account, list)
}

func marketHistory(name, short string, list lister[string]) *cobra.Command {
	return defineHistory(&cobra.Command{Use: name + " MARKET", Short: short, Args: usage.Arguments(1, 1)}, func(s *session, name string) (string, error) {
		_, m, err := s.market(name)
		if err != nil {
			return "", err
		}
		return m.Name, nil
	}, list)
}

func defineHistory[Subject any](cmd *cobra.Command, parse func(*session, string) (Subject, error), list lister[Subject]) *cobra.Command {
	r, flags := new(halyardv1.Range), cmd.Flags()
	from := flags.String("from", "", "the earliest `TIME`, such as 2025-06-01, 2025-06-01T12:00:00Z, or 2h for that long ago")
	to := flags.String("to", "", "the latest `TIME`; a date includes that whole day")
	flags.Uint32Var(&r.Limit, "limit", 20, "how many to show")
	flags.BoolVar(&r.OldestFirst, "oldest", false, "show the oldest first")
	flags.BytesBase64Var(&r.After, "after", nil, "go on from the `CURSOR` that the page before gave")
	return define(cmd, needsNetwork, func(ctx context.Context, s *session, args []string) error {
		subject, err := parse(s, optional(args, 0))
		if err = cmp.Or(err, parseMoment(*from, &r.From), parseLastMoment(*to, &r.To)); err != nil {
			return err
		}
		page, t, err := list(ctx, s, subject, r)
		if err != nil {
			return err
		}
		return s.report(page, "%s%s", t.or("Nothing found."), describeCoverage(page.GetCoverage()))
	})
}

func parseMoment(text string, at *int64) error {
	if text == "" {
		return nil
	}
	if ago, err := time.ParseDuration(text); err == nil {
		*at = time.Now().Add(-ago).UnixMicro()
		return nil
	}
	if date, err := time.Parse(time.DateOnly, text); err == nil {
		*at = startOfDay(date, time.Local).UnixMicro()
		return nil
	}
	for _, layout := range []string{time.RFC3339, time.DateTime} {
		if t, err := time.ParseInLocation(layout, text, time.Local); err == nil {
			*at = t.UnixMicro()
			return nil
		}
	}
	return fmt.Errorf("%w: %q is not a time such as 2025-06-01, 2025-06-01T12:00:00Z or 2h", usage.Err, text)
}

// startOfDay is the first moment that has a date, given in UTC, in a zone. Where clocks change at midnight a day
// has no 00:00, or has two, and time.Date may then choose a moment of the day before, or the second.
func startOfDay(date time.Time, zone *time.Location) time.Time {
	const day = 24 * 60 * 60 // more than any zone's offset
	earliest := date.Unix() - day
	seconds := sort.Search(2*day, func(i int) bool {
		year, month, dayOfMonth := time.Unix(earliest+int64(i), 0).In(zone).Date()
		return !time.Date(year, month, dayOfMonth, 0, 0, 0, 0, time.UTC).Before(date)
	})
	return time.Unix(earliest+int64(seconds), 0)
}

var gapCauses = map[string]string{
	"missed":          "this validator was away or had no book; try another with --via",
	"trailing":        "this validator's index is behind",
	"pruned":          "this validator keeps nothing so old",
	"unfilled_pruned": "of so long ago, this validator keeps only the orders that filled",
	"book_reset":      "the book was reset, which ended every open order without a record",
}

func describeCoverage(c *halyardv1.Coverage) string {
	var text strings.Builder
	for _, g := range c.GetGaps() {
		fmt.Fprintf(&text, "\nIncomplete from %s to %s: %s.", momentOr(g.From, "the start"), momentOr(g.To, "now"), cmp.Or(gapCauses[g.Cause], g.Cause))
	}
	if len(c.GetNext()) > 0 {
		fmt.Fprintf(&text, "\nThere is more: add --after %s", base64.StdEncoding.EncodeToString(c.Next))
	}
	return text.String()
}

func momentOr(at int64, none string) string {
	if at <= 1 {
		return none
	}
	return clock(unit.Time(at))
}

func listFillHistory(ctx context.Context, s *session, account unit.Address, r *halyardv1.Range) (historyPage, *table, error) {
	page, err := s.client.FillHistory(ctx, account, r)
	t := newTable("TIME", "FILL", "MARKET", "SIDE", "SIZE", "PRICE", "AS", "FEE", "CLOSED PNL", "ORDER")
	for _, f := range page.GetFills() {
		role := cmp.Or(when(f.Taker, "taker"), "maker") + when(cmp.Or(f.Cause, f.Kind) != "trade", ", "+cmp.Or(f.Cause, f.Kind))
		role += when(f.Haircut != "", ", haircut "+f.Haircut)
		t.add(clock(unit.Time(f.Time)), fmt.Sprint(f.Height, "/", f.Sequence), f.Market, f.Side, f.Size, f.Price, role, f.Fee, cmp.Or(f.ClosedPnl, "?"), f.OrderId)
	}
	return page, t, err
}

func listOrderHistory(ctx context.Context, s *session, account unit.Address, r *halyardv1.Range) (historyPage, *table, error) {
	page, err := s.client.OrderHistory(ctx, account, r)
	return page, orderTable(page.GetOrders()...), err
}

func orderTable(orders ...*halyardv1.Order) *table {
	t := newTable("ENDED", "ID", "MARKET", "SIDE", "SIZE", "PRICE", "FILLED", "STATUS", "CLIENT ID")
	for _, o := range orders {
		t.add(momentOr(o.Time, "-"), o.Id, o.Market, o.Side, listedSize(o.Size, o.WholePosition), o.Price, o.Filled, o.Status+when(o.Reason != "", ": "+o.Reason), formatClientID(o.ClientId))
	}
	return t
}

func findOrderCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "order [ID]", Short: "Show what became of one order", Args: usage.Arguments(0, 1)}
	name := cmd.Flags().String("client-id", "", "find it by this `NAME` in place of its ID")
	owner := cmd.Flags().String("account", "", "whose it is: an `ACCOUNT` (default: the key's)")
	return define(cmd, needsNetwork, func(ctx context.Context, s *session, args []string) error {
		if (len(args) == 0) == (*name == "") {
			return fmt.Errorf("%w: give either an ID or --client-id", usage.Err)
		}
		account, badAccount := s.account(*owner)
		id, badID := parseNumber[uint64](cmp.Or(optional(args, 0), "0"), "an order's ID")
		clientID, badName := parseClientID(*name)
		if err := cmp.Or(badAccount, badID, badName); err != nil {
			return err
		}
		order, err := s.client.FindOrder(ctx, &halyardv1.GetOrderRequest{Account: account.String(), Id: id, ClientId: hex.EncodeToString(clientID[:])})
		if err != nil {
			return err
		} else if order == nil {
			return s.report(new(halyardv1.GetOrderResponse), "No block so far has had that order.")
		}
		return s.report(&halyardv1.GetOrderResponse{Order: order}, "%s", orderTable(order).or(""))
	})
}

func listFundingPayments(ctx context.Context, s *session, account unit.Address, r *halyardv1.Range) (historyPage, *table, error) {
	page, err := s.client.FundingPayments(ctx, account, r)
	t := newTable("TIME", "MARKET", "POSITION", "RATE", "RECEIVED")
	for _, f := range page.GetFunding() {
		t.add(clock(unit.Time(f.Time)), f.Market, f.Position, fundingPercent(f), f.Amount)
	}
	return page, t, err
}

// fundingPercent has enough digits to work a payment out from.
func fundingPercent(f *halyardv1.Funding) string {
	share, isExact := new(big.Rat).SetString(f.ExactRate)
	if !isExact {
		return percent(f.Rate)
	}
	digits := share.Mul(share, big.NewRat(100, 1)).FloatString(10)
	return strings.TrimSuffix(strings.TrimRight(digits, "0"), ".") + "%"
}

func listFundingRates(ctx context.Context, s *session, market string, r *halyardv1.Range) (historyPage, *table, error) {
	page, err := s.client.FundingRates(ctx, market, r)
	t := newTable("TIME", "RATE", "PREMIUM", "INDEX")
	for _, f := range page.GetFunding() {
		t.add(clock(unit.Time(f.Time)), fundingPercent(f), percent(f.Premium), f.IndexPrice)
	}
	return page, t, err
}

func listTransfers(ctx context.Context, s *session, account unit.Address, r *halyardv1.Range) (historyPage, *table, error) {
	page, err := s.client.TransferHistory(ctx, account, r)
	t := newTable("TIME", "KIND", "AMOUNT", "FROM OR TO")
	for _, x := range page.GetTransfers() {
		if x.To == account.String() {
			t.add(clock(unit.Time(x.Time)), x.Kind, x.Amount, cmp.Or(x.From, x.Destination))
		} else {
			t.add(clock(unit.Time(x.Time)), x.Kind, "-"+x.Amount, cmp.Or(x.To, strconv.QuoteToASCII(x.Destination)))
		}
	}
	return page, t, err
}

func listTrades(ctx context.Context, s *session, market string, r *halyardv1.Range) (historyPage, *table, error) {
	page, err := s.client.TradeHistory(ctx, market, r)
	t := newTable("TIME", "FILL", "TAKER", "SIZE", "PRICE", "KIND")
	for _, x := range page.GetTrades() {
		t.add(clock(unit.Time(x.Time)), fmt.Sprint(x.Height, "/", x.Sequence), x.TakerSide, x.Size, x.Price, cmp.Or(x.Cause, x.Kind))
	}
	return page, t, err
}

func candlesCommand() *cobra.Command {
	var interval time.Duration
	cmd := marketHistory("candles", "List a market's candles", func(ctx context.Context, s *session, market string, r *halyardv1.Range) (historyPage, *table, error) {
		seconds := uint32(min(max(interval/time.Second, 0), math.MaxUint32))
		page, err := s.client.Candles(ctx, &halyardv1.ListCandlesRequest{Market: market, IntervalSeconds: seconds, Range: r})
		t := newTable("START", "OPEN", "HIGH", "LOW", "CLOSE", "VOLUME", "TRADES")
		for _, c := range page.GetCandles() {
			t.add(clock(unit.Time(c.Start)), c.Open, c.High, c.Low, c.Close, c.Volume, c.Trades)
		}
		return page, t, err
	})
	cmd.Flags().DurationVar(&interval, "interval", time.Minute, "each candle's length, such as 5s, 15m, 4h or 24h")
	return cmd
}
