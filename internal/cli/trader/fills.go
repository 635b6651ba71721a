package trader

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/internal/cli/usage"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// searchedHeights is how far back `fills` looks unless told: about 18 hours.
const searchedHeights = 1 << 17

// fillView is a fill as the API's JSON has it, with its block's time.
type fillView struct {
	Height    unit.Height `json:"height,string"`
	Sequence  uint32      `json:"sequence"`
	Time      unit.Time   `json:"time,string"`
	Kind      string      `json:"kind"`
	Cause     string      `json:"cause"`
	Market    string      `json:"market"`
	TakerSide string      `json:"takerSide"`
	Price     string      `json:"price"`
	Size      string      `json:"size"`
	Maker     partyView   `json:"maker"`
	Taker     partyView   `json:"taker"`

	takerSide unit.Side
}

type partyView struct {
	Account unit.Address `json:"account"`
	Order   unit.ID      `json:"orderId,string"`
	Fee     unit.Micros  `json:"fee"`
	Haircut *unit.Micros `json:"haircut,omitempty"` // only in a deleveraging
}

func viewParty(kind block.FillKind, p block.Party, taker bool) partyView {
	fee, haircut := kind.SplitFee(p.Fee, taker)
	view := partyView{Account: p.Account, Order: p.Order, Fee: fee}
	if kind == block.Deleverage {
		view.Haircut = &haircut
	}
	return view
}

// part is what an account did in a fill.
func (f *fillView) part(account unit.Address) (side unit.Side, role string, own partyView) {
	switch {
	case f.Maker.Account == account && f.Cause == block.Settlement:
		return f.takerSide.Opposite(), "settled", f.Maker
	case f.Cause == block.Settlement:
		return f.takerSide, "settled", f.Taker
	case f.Maker.Account == account && f.Kind == block.Deleverage.String():
		return f.takerSide.Opposite(), "deleveraged", f.Maker
	case f.Maker.Account == account:
		return f.takerSide.Opposite(), "maker", f.Maker
	case f.Kind != block.Trade.String():
		return f.takerSide, "liquidated", f.Taker
	}
	return f.takerSide, "taker", f.Taker
}

func (s *session) viewFills(blocks []*client.Fills, keep func(*client.Fill) bool) ([]fillView, error) {
	views := []fillView{}
	for _, b := range blocks {
		for _, f := range b.Fills {
			if !keep(&f) {
				continue
			}
			m, err := s.marketNumbered(f.Market)
			if err != nil {
				return nil, err
			}
			if f.Kind == block.Deleverage && f.Height > s.chartersAsOf { // a decree may have settled its market since
				if err := s.learnTerms(); err != nil {
					return nil, err
				}
			}
			cause := f.Kind.Cause(s.charters, f.Market, f.Height, f.Maker.Fee, f.Taker.Fee)
			views = append(views, fillView{
				f.Height, f.Sequence, b.Time, f.Kind.String(), cause, m.Name, f.TakerSide.String(),
				m.FormatPrice(f.Price), m.FormatSize(f.Size),
				viewParty(f.Kind, f.Maker, false), viewParty(f.Kind, f.Taker, true), f.TakerSide,
			})
		}
	}
	return views, nil
}

type fillsFlags struct {
	all, follow bool
	market      string
	limit       int
	from        uint64
	depth       unit.Height // how far back the search goes, unless from is given

	accounts []unit.Address // none with --all
	keep     func(*client.Fill) bool
}

func fillsCommand() *cobra.Command {
	f := fillsFlags{depth: searchedHeights}
	cmd := define(&cobra.Command{
		Use:   "fills [ACCOUNT]",
		Short: "List or follow fills",
		Long: `List an account's latest fills, oldest first. Each has been checked against the
validators' signatures, and has the same height and sequence at all of them. A validator
that lies can leave some out of one account's list: compare another's with --via.

Without --from, the search goes back at least 9 hours. If that leaves the list
short it says so, in JSON with more_may_exist and searched_from.`,
		Example: "  halyard fills\n  halyard fills bob --via 2 --json\n  halyard fills --all --market BTC --follow",
		Args:    usage.Arguments(0, 1),
	}, needsNetwork, f.run)
	flags := cmd.Flags()
	flags.BoolVar(&f.all, "all", false, "everyone's fills")
	flags.StringVar(&f.market, "market", "", "only this `MARKET`")
	flags.IntVar(&f.limit, "limit", 20, "how many of the latest to list")
	flags.Uint64Var(&f.from, "from", 0, "list all from this `HEIGHT` on")
	flags.BoolVarP(&f.follow, "follow", "f", false, "print fills as they happen (with --json, one a line)")
	return cmd
}

func (f *fillsFlags) run(ctx context.Context, s *session, args []string) error {
	if err := f.choose(s, optional(args, 0)); err != nil {
		return err
	}
	if f.follow {
		return f.tail(s)
	}
	fills, from, err := f.search(ctx, s)
	if err != nil {
		return err
	}
	t := newTable(f.heading()...)
	for i := range fills {
		t.add(f.row(&fills[i])...)
	}
	view, text := map[string]any{"fills": fills}, t.or("No fills.")
	stoppedShort := f.from == 0 && from > 1 && len(fills) < f.limit
	if stoppedShort {
		view["more_may_exist"] = true
		view["searched_from"] = fmt.Sprint(from)
		text += fmt.Sprintf("\nThe search stopped at height %d; --from looks further back.", from)
	} else if len(fills) == 0 && from > 1 {
		text = fmt.Sprintf("No fills since height %d.", from)
	}
	return s.report(view, "%s", text)
}

func (f *fillsFlags) choose(s *session, who string) error {
	if f.limit < 1 || (f.all && who != "") {
		return fmt.Errorf("%w: --limit must be above zero, and --all takes no account", usage.Err)
	}
	if !f.all {
		account, err := s.account(who)
		if err != nil {
			return err
		}
		f.accounts = []unit.Address{account}
	}
	f.keep = func(*client.Fill) bool { return true }
	if f.market != "" {
		m, _, err := s.market(f.market)
		if err != nil {
			return err
		}
		f.keep = func(fill *client.Fill) bool { return fill.Market == m }
	}
	return s.atMostOne("from", "limit")
}

// search reads back in growing steps until it has enough. It also gives the
// lowest height that it read.
func (f *fillsFlags) search(ctx context.Context, s *session) (fills []fillView, from unit.Height, err error) {
	head, err := s.client.Head(ctx)
	if err != nil {
		return nil, 0, err
	}
	if f.from != 0 {
		blocks, err := s.client.PastFills(ctx, unit.Height(f.from), head.Height, f.accounts...)
		if err == nil {
			fills, err = s.viewFills(blocks, f.keep)
		}
		return fills, unit.Height(f.from), err
	}
	from, fills = head.Height+1, []fillView{}
	for step := unit.Height(8); len(fills) < f.limit && from > 1 && step < s.genesis.Rules.Blocks(f.depth); step *= 2 {
		to := from - 1
		from -= min(step, to)
		blocks, err := s.client.PastFills(ctx, from, to, f.accounts...)
		gone, isGone := errors.AsType[*client.NotKeptError](err)
		if isGone && from < gone.KeptFrom && gone.KeptFrom <= to {
			from = gone.KeptFrom
			blocks, err = s.client.PastFills(ctx, from, to, f.accounts...)
			_, isGone = errors.AsType[*client.NotKeptError](err)
		}
		if isGone && to < head.Height { // What has been found is reported as a search that stopped short.
			from = to + 1
			break
		}
		if err != nil {
			return nil, 0, err
		}
		earlier, err := s.viewFills(blocks, f.keep)
		if err != nil {
			return nil, 0, err
		}
		fills = slices.Insert(fills, 0, earlier...)
	}
	return fills[max(0, len(fills)-f.limit):], from, nil
}

// tail prints fills until it is interrupted.
func (f *fillsFlags) tail(s *session) error {
	const columns = "%-19v  %-8v  %-4v  %-6v  %-4v  %-12v  %-10v  %-11v  %-10v  %v\n"
	ctx := s.cmd.Context()
	if !s.json {
		var heading []any
		for _, title := range f.heading() {
			heading = append(heading, title)
		}
		fmt.Fprintf(s.out, columns, heading...)
	}
	for b, err := range s.client.Fills(ctx, client.Subscription{From: client.Cursor{Height: unit.Height(f.from)}, Accounts: f.accounts}) {
		if ctx.Err() != nil {
			break
		} else if err != nil {
			return err
		}
		fills, err := s.viewFills([]*client.Fills{b}, f.keep)
		if err != nil {
			return err
		}
		for _, fill := range fills {
			if s.json {
				err = json.NewEncoder(s.out).Encode(fill)
			} else {
				_, err = fmt.Fprintf(s.out, columns, f.row(&fill)...)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

func (f *fillsFlags) heading() []string {
	common := []string{"TIME", "HEIGHT", "SEQ", "MARKET", "SIDE", "SIZE", "PRICE"}
	if f.all {
		return append(common, "KIND", "MAKER", "TAKER")
	}
	return append(common, "ROLE", "FEE", "ORDER")
}

func (f *fillsFlags) row(fill *fillView) []any {
	common := []any{clock(fill.Time), fill.Height, fill.Sequence, fill.Market}
	if f.all {
		const shown = len("0x12345678")
		return append(common, fill.TakerSide, fill.Size, fill.Price, fill.Cause, fill.Maker.Account.String()[:shown], fill.Taker.Account.String()[:shown])
	}
	side, role, own := fill.part(f.accounts[0])
	order := when(own.Order != 0, fmt.Sprint(own.Order))
	if own.Haircut != nil && fill.Cause != block.Settlement { // a deleveraging has no order, so the column is free
		order = fmt.Sprintf("none; haircut %v", *own.Haircut)
	}
	return append(common, side, fill.Size, fill.Price, role, own.Fee, order)
}
