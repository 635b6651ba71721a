package trader

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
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

// defaultLifetime is that of a resting order placed by hand.
const defaultLifetime = 24 * time.Hour

type orderFlags struct {
	price, slippage, stop, takeProfit, clientID string
	withStop, withTakeProfit, exitSlippage      string
	postOnly, ioc, fok, reduceOnly, wait        bool
	lifetime                                    time.Duration
	replace                                     uint64
	options                                     optionFlags
}

func orderCommand() *cobra.Command {
	var f orderFlags
	cmd := define(&cobra.Command{
		Use:   "order buy|sell SIZE MARKET",
		Short: "Place an order",
		Long: `Place an order, and wait for the committed block that says what became of it.

With --price it is a limit order, and what does not trade at once rests on the book.
Without, it is a market order: it trades at once, within --slippage of the index
price (or of its trigger), and the rest is dropped. Every fill and outcome printed
has been checked against the validators' signatures.

--with-stop and --with-take-profit attach exits to the order. They are armed once
it has filled. To attach exits to a position that you hold, give --stop,
--take-profit or both with a SIZE of "all", which is the position as it is when the
exit fires; or give both with a number and --reduce-only. An exit that fills ends
the other, and every reduce-only order ends with its position.`,
		Example: `  halyard order buy 0.01 BTC
  halyard order sell 0.5 ETH --price 3300 --post-only --lifetime 2h
  halyard order sell 0.01 BTC --stop 60000 --reduce-only
  halyard order buy 0.01 BTC --with-stop 60000 --with-take-profit 70000
  halyard order sell all BTC --stop 60000 --take-profit 70000
  halyard order buy 0.02 BTC --price 64100 --replace 1798761600000000`,
		Args: usage.Arguments(3, 3),
	}, needsSigner, f.run)
	flags := cmd.Flags()
	flags.StringVar(&f.price, "price", "", "the worst `PRICE` at which to trade, in dollars")
	flags.StringVar(&f.slippage, "slippage", "1%", "how far a market order may trade from the index, as a `PERCENT`")
	flags.BoolVar(&f.postOnly, "post-only", false, "rest, or be dropped if it would trade at once")
	flags.BoolVar(&f.ioc, "ioc", false, "immediate or cancel: never rest")
	flags.BoolVar(&f.fok, "fok", false, "fill or kill: trade in full at once, or not at all")
	flags.BoolVar(&f.reduceOnly, "reduce-only", false, "only ever shrink the position")
	flags.StringVar(&f.stop, "stop", "", "wait until the index moves against you to this `PRICE`")
	flags.StringVar(&f.takeProfit, "take-profit", "", "wait until the index moves in your favour to this `PRICE`")
	flags.StringVar(&f.withStop, "with-stop", "", "attach a stop-loss at this `PRICE`")
	flags.StringVar(&f.withTakeProfit, "with-take-profit", "", "attach a take-profit at this `PRICE`")
	flags.StringVar(&f.exitSlippage, "exit-slippage", "10%",
		"how far an attached exit may trade from its trigger, as a `PERCENT`")
	flags.DurationVar(&f.lifetime, "lifetime", 0, "expire after about this long (default 24h)")
	flags.StringVar(&f.clientID, "client-id", "", "your own `NAME` for the order: up to 16 bytes, or 32 hex digits")
	flags.Uint64Var(&f.replace, "replace", 0, "cancel the order with this `ID`, and place this one only if that succeeds")
	f.options.define(cmd)
	flags.BoolVar(&f.wait, "wait", false, "if it rests, wait until it ends")
	return cmd
}

func (f *orderFlags) run(ctx context.Context, s *session, args []string) error {
	if s.cmd.Flags().Changed("replace") && f.replace == 0 {
		return fmt.Errorf("%w: --replace needs an order's ID, and none is 0", usage.Err)
	}
	if err := f.options.parse(f); err != nil {
		return err
	}
	if f.guardsPosition(args) {
		return f.guardPosition(ctx, s, args)
	}
	if err := cmp.Or(s.atMostOne("post-only", "ioc", "fok"), s.atMostOne("stop", "take-profit"), s.atMostOne("price", "slippage")); err != nil {
		return err
	}
	o, err := f.order(ctx, s, args[0], args[1], args[2])
	if err != nil {
		return err
	}
	actions, err := f.withExits(s, o)
	if err != nil {
		return err
	}
	return f.place(ctx, s, actions...)
}

// place sends an order with any exits, and reports what became of them.
func (f *orderFlags) place(ctx context.Context, s *session, actions ...envelope.Action) error {
	if err := s.client.Connect(ctx); err != nil {
		return err
	}
	before := s.verifier.Place().Height
	tickets, err := s.sendAll(ctx, f.options.before(actions)...)
	if err != nil {
		return err
	}
	tickets = tickets[len(tickets)-len(actions):]
	ticket := tickets[0]
	result, err := s.awaitOrder(ctx, ticket, f.options.parsed, before)
	if err != nil {
		return err
	}
	first := result
	var laterEnd *client.Result
	if f.wait && !result.Status.Ends() {
		fmt.Fprintf(s.cmd.ErrOrStderr(), "Order %d is %v. Waiting for it to end; Ctrl-C leaves it open.\n", ticket.ID, result.Status)
		if !s.cmd.Flags().Changed("timeout") {
			ctx = s.cmd.Context()
		}
		if result, err = await(ctx, ticket, ticket.Wait); err != nil {
			return err
		}
		laterEnd = &result
	}
	exits, aboutExits, exitsErr := s.awaitExits(ctx, tickets[1:], laterEnd)
	fills := s.fillsOf(ctx, first.Height, &result)
	endedBadly := first.Status.Ends() || result.Status == block.Dropped || result.Status == block.Refused || result.Inferred
	if endedBadly && result.Filled == 0 && !result.MayHaveFilledMore {
		describe := s.failure
		if ticket.IsEdit && first.Status.Ends() { // It has left its old order alone.
			describe = s.ownFailure
		}
		failure := describe(&ticket.Action, result, fmt.Sprint("order ", ticket.ID))
		return errors.Join(failure, s.checkSelfTrades(ctx, &ticket.Action.Order, f.options.parsed, first, result), exitsErr)
	}
	return doneInPart(errors.Join(s.reportOrder(&ticket.Action.Order, result, fills, exits, f.options.describe()+aboutExits), exitsErr))
}

// checkSelfTrades fails if an order that filled nothing may have removed one of the account's own resting orders.
// It reads every block from the order's first outcome to its last, since a slice or a trigger can do that and have no outcome.
func (s *session) checkSelfTrades(ctx context.Context, o *envelope.Order, options envelope.Options, first, last client.Result) error {
	neverMetTheBook := first.Inferred || o.TimeInForce == envelope.PostOnly
	if neverMetTheBook {
		return nil
	}
	accounts, isOwn := []unit.Address{first.Account}, map[unit.Address]bool{first.Account: true}
	if options.Has(envelope.AcrossOwner) {
		// Nothing lists an owner's subaccounts, so everyone's outcomes are read. Only the owner's key can remove another account's order.
		accounts, isOwn[s.signer] = nil, true
		for n := range math.MaxUint16 + 1 {
			isOwn[s.signer.Subaccount(uint16(n))] = true
		}
	}
	outcomes, err := s.wholeOutcomes(ctx, first.Height, last.Height, accounts...)
	var removals []error
	for _, own := range outcomes {
		isThisOrder := own.Account == first.Account && own.ID == first.ID
		if own.Reason == refusal.SelfTrade && isOwn[own.Account] && !isThisOrder {
			removals = append(removals, fmt.Errorf("your order %d was removed at height %d, because a newer order of yours met it (self_trade)", own.ID, own.Height))
		}
	}
	if err != nil {
		doubt := fmt.Errorf("it may have met and removed an order of your own: see `halyard orders`. Its blocks could not be read: %v", err)
		if len(removals) == 0 {
			return fmt.Errorf("%w: %w", client.ErrUnknownOutcome, doubt)
		}
		removals = append(removals, doubt)
	}
	return doneInPart(errors.Join(removals...))
}

var errOutcomesLost = errors.New("no validator has the outcomes")

// wholeOutcomes is all the outcomes in those blocks of some accounts, or of everyone. If it fails, it gives those that it has read.
func (s *session) wholeOutcomes(ctx context.Context, from, to unit.Height, accounts ...unit.Address) (outcomes []client.Outcome, err error) {
	ctx, cancel := context.WithTimeoutCause(ctx, countingTime, fmt.Errorf("%w: blocks %d to %d took over %v", errTimeout, from, to, countingTime))
	defer cancel()
	whole := client.Subscription{From: client.Cursor{Height: from}, Accounts: accounts, Complete: true}
	for b, err := range s.client.Outcomes(ctx, whole) {
		if err != nil {
			return outcomes, err
		}
		if b.Lost {
			break
		}
		outcomes = append(outcomes, b.Outcomes...)
		if b.Height >= to {
			return outcomes, nil
		}
	}
	return outcomes, errOutcomesLost
}

func (s *session) atMostOne(flags ...string) error {
	given := slices.DeleteFunc(flags, func(name string) bool { return !s.cmd.Flags().Changed(name) })
	if len(given) > 1 {
		return fmt.Errorf("%w: --%s and --%s do not go together", usage.Err, given[0], given[1])
	}
	return nil
}

// terms reads the arguments, and the flags that say nothing of prices.
func (f *orderFlags) terms(s *session, side, size, market string) (o envelope.Order, err error) {
	o = envelope.Order{ReduceOnly: f.reduceOnly, Replaces: unit.ID(f.replace), TimeInForce: f.timeInForce()}
	if side = strings.ToLower(side); side == "sell" {
		o.Side = unit.Sell
	} else if side != "buy" {
		return o, fmt.Errorf("%w: %q is neither buy nor sell; try `halyard order buy 0.01 BTC`", usage.Err, side)
	}
	if _, notNumber := unit.ParseSteps(size, 1); notNumber != nil {
		if _, _, err := s.market(size); err == nil { // "buy BTC 0.01" can only mean one thing
			size, market = market, size
		}
	}
	var m *genesis.Market
	if o.Market, m, err = s.market(market); err != nil {
		return o, err
	}
	if strings.EqualFold(size, wholePosition) {
		o.Size = envelope.WholePosition
		return o, nil
	}
	if o.Size, err = parseSize(m, size); err != nil {
		return o, err
	}
	o.ClientID, err = parseClientID(f.clientID)
	return o, err
}

func (f *orderFlags) order(ctx context.Context, s *session, side, size, market string) (envelope.Order, error) {
	o, err := f.terms(s, side, size, market)
	if err != nil {
		return o, err
	}
	m := &s.genesis.Markets[o.Market]
	if trigger := f.stop + f.takeProfit; trigger != "" {
		if o.Trigger = envelope.Stop; f.stop == "" {
			o.Trigger = envelope.TakeProfit
		}
		if o.TriggerPrice, err = parsePrice(m, trigger); err != nil {
			return o, err
		}
	}
	if s.cmd.Flags().Changed("price") {
		o.Price, err = parsePrice(m, f.price)
	} else {
		o.Price, err = f.slippageBound(ctx, s, &o)
	}
	if err == nil && s.cmd.Flags().Changed("lifetime") {
		o.Expiry, err = s.client.Expiry(ctx, f.lifetime)
	}
	return o, err
}

func (f *orderFlags) timeInForce() envelope.TimeInForce {
	switch {
	case f.postOnly:
		return envelope.PostOnly
	case f.fok:
		return envelope.FOK
	case f.ioc, f.price == "":
		return envelope.IOC
	}
	return envelope.Limit
}

// slippageBound is the limit price of a market order.
func (f *orderFlags) slippageBound(ctx context.Context, s *session, o *envelope.Order) (unit.Ticks, error) {
	if f.postOnly {
		return 0, fmt.Errorf("%w: --post-only needs a --price", usage.Err)
	}
	slippage, err := parseSlippage("slippage", f.slippage)
	if err != nil {
		return 0, err
	}
	reference := o.TriggerPrice
	if o.Trigger == envelope.NoTrigger {
		if reference, err = s.indexPrice(ctx, o.Market); err != nil {
			return 0, err
		}
	}
	return client.MarketOrder(o.Market, o.Side, o.Size, reference, slippage).Price, nil
}

// indexPrice is proved, since whoever could choose it would choose the order's limit.
func (s *session) indexPrice(ctx context.Context, m unit.Market) (unit.Ticks, error) {
	if s.client.Signer() != nil {
		// The order will need a session, and both that and the index wait for the validators to confirm the newest block.
		var connecting sync.WaitGroup
		defer connecting.Wait()
		connecting.Go(func() { _ = s.client.Connect(ctx) }) // Send tries again, and says why it fails.
	}
	prices, err := s.client.CurrentIndex(ctx)
	if err != nil {
		return 0, err
	}
	if int(m) >= len(prices) {
		return 0, notOpenYet(&s.genesis.Markets[m])
	}
	return prices[m].Price, nil
}

// countingTime bounds the reading of whole blocks in search of an order's fills or self-trades.
const countingTime = 10 * time.Second

// earlierBlocks is how far each step of the search for an order's missing fills goes back.
const earlierBlocks = 16

// fillsOf fetches an order's fills since it was placed. If a validator's list does not add up to the proved
// total, or there is no such total, it reads whole blocks, from which nothing can be hidden, and settles the total.
// The order stands whatever happens here, so a failure is only a warning.
func (s *session) fillsOf(ctx context.Context, placed unit.Height, result *client.Result) []fillView {
	if result.Filled == 0 && !result.MayHaveFilledMore {
		return []fillView{}
	}
	isOwn := func(party block.Party) bool { return party.Account == result.Account && party.Order == result.ID }
	viewAndAdd := func(blocks []*client.Fills) (views []fillView, total unit.Lots) {
		views, _ = s.viewFills(blocks, func(f *client.Fill) bool { // The order's market is known.
			ofOrder := isOwn(f.Maker) || isOwn(f.Taker)
			if ofOrder {
				total += f.Size
			}
			return ofOrder
		})
		return views, total
	}

	views, total := viewAndAdd(s.listedFills(ctx, placed, result.Height, result.Account))
	if total >= result.Filled && !result.MayHaveFilledMore {
		return views
	}
	whole, err := s.wholeFills(ctx, placed, result.Height, result.Account)
	if err == nil {
		views, total = viewAndAdd(whole)
		result.MayHaveFilledMore = false
	}
	// A validator can hide the outcome that placed the order, which then seems younger than it is.
	searching, stop := context.WithTimeout(ctx, countingTime)
	defer stop()
	for from := placed; err == nil && total < result.Filled && from > 1; {
		to := from - 1
		from -= min(earlierBlocks, to)
		var earlier []*client.Fills
		earlier, err = s.wholeFills(searching, from, to, result.Account)
		whole = append(earlier, whole...)
		views, total = viewAndAdd(whole)
	}
	if err != nil {
		fmt.Fprintln(s.cmd.ErrOrStderr(), "warning: the list of fills may be short:", Printable(err.Error()))
	}
	result.Filled = max(result.Filled, total)
	return views
}

// listedFills is a validator's word on an account's fills in those blocks. A failure only leaves the list short.
func (s *session) listedFills(ctx context.Context, from, to unit.Height, account unit.Address) []*client.Fills {
	if from == to { // The client's session has brought that block's fills already.
		for b, err := range s.client.Fills(ctx, client.Subscription{From: client.Cursor{Height: from}, Accounts: []unit.Address{account}}) {
			if err == nil {
				return []*client.Fills{b}
			}
		}
	}
	listed, _ := s.client.PastFills(ctx, from, to, account)
	return listed
}

// wholeFills is PastFills with proof that none is left out.
func (s *session) wholeFills(ctx context.Context, from, to unit.Height, account unit.Address) (blocks []*client.Fills, err error) {
	ctx, cancel := context.WithTimeoutCause(ctx, countingTime, fmt.Errorf("%w: blocks %d to %d could not be read in %v", errTimeout, from, to, countingTime))
	defer cancel()
	whole := client.Subscription{From: client.Cursor{Height: from}, Accounts: []unit.Address{account}, Complete: true}
	for b, err := range s.client.Fills(ctx, whole) {
		if err != nil {
			return nil, err
		}
		if len(b.Fills) > 0 {
			blocks = append(blocks, b)
		}
		if b.Height == to {
			break
		}
	}
	return blocks, nil
}

// reportOrder prints an order's outcome, its fills, and its exits.
func (s *session) reportOrder(o *envelope.Order, result client.Result, fills []fillView, exits []exitView, aboutExits string) error {
	m := &s.genesis.Markets[o.Market]
	var text strings.Builder
	text.WriteString(describeFills(result.Account, o.Side, fills))
	fmt.Fprintf(&text, "Order %d %s%s", result.ID, s.describeOrder(m, o, result), aboutExits)
	price := m.FormatPrice(o.Price)
	if o.IsTWAP() && o.Price == envelope.NoLimit(o.Side) {
		price = ""
	}
	return s.report(struct {
		outcomeView
		Market string      `json:"market"`
		Side   string      `json:"side"`
		Price  string      `json:"price"`
		Size   string      `json:"size"`
		Filled string      `json:"filled"`
		Expiry unit.Height `json:"expiry,string"`
		Fills  []fillView  `json:"fills"`
		Exits  []exitView  `json:"exits,omitempty"`

		MayHaveFilledMore bool `json:"mayHaveFilledMore,omitempty"`
	}{
		viewOutcome(result), m.Name, o.Side.String(), price, m.FormatSize(o.Size),
		m.FormatSize(result.Filled), o.Expiry, fills, exits, result.MayHaveFilledMore,
	}, "%s", text.String())
}

// describeFills gives a line for each fill of one of the account's orders.
func describeFills(account unit.Address, side unit.Side, fills []fillView) string {
	var text strings.Builder
	for _, f := range fills {
		_, role, own := f.part(account)
		fmt.Fprintf(&text, "%s %s %s at %s as %s, fee %v (height %d, sequence %d)\n",
			[]string{unit.Buy: "Bought", unit.Sell: "Sold"}[side], f.Size, f.Market, f.Price, role, own.Fee, f.Height, f.Sequence)
	}
	return text.String()
}

func (s *session) describeOrder(m *genesis.Market, o *envelope.Order, r client.Result) string {
	left := fmt.Sprintf("%v %s %s at %s", o.Side, formatSizeLeft(m, o, r.Filled), m.Name, m.FormatPrice(o.Price))
	switch r.Status {
	case block.Resting:
		return fmt.Sprintf("is resting: %s (height %d, expires at %d).", left, r.Height, o.Expiry)
	case block.Armed:
		if o.IsTWAP() {
			schedule := o.Schedule()
			return fmt.Sprintf("is running: %v %s %s in %d slices, %d s apart (height %d).",
				o.Side, m.FormatSize(o.Size), m.Name, schedule.Slices, schedule.Seconds, r.Height)
		}
		direction := "falls"
		if o.TriggersOnRise() {
			direction = "rises"
		}
		return fmt.Sprintf("is armed: %s or better, once the index %s to %s (height %d, expires at %d).", left, direction, m.FormatPrice(o.TriggerPrice), r.Height, o.Expiry)
	case block.Filled:
		return fmt.Sprintf("is filled (height %d).", r.Height)
	}
	return fmt.Sprintf("is %v with %s%s of %s filled (height %d)%s.", r.Status, when(r.MayHaveFilledMore, "at least "), m.FormatSize(r.Filled), formatSizeLeft(m, o, 0), r.Height,
		when(r.Reason != refusal.None, fmt.Sprintf(": %v: %s", r.Reason, s.explain(&envelope.Action{Kind: envelope.Place, Order: *o}, r.Reason))))
}

func cancelCommand() *cobra.Command {
	var market, clientID string
	var all bool
	cmd := define(&cobra.Command{
		Use:   "cancel ID... | --market MARKET | --client-id NAME | --all",
		Short: "Cancel orders",
		Long: `Cancel orders, and wait for the committed block that says so. From that block on they
cannot fill. A cancel that loses a race with a fill removes what is left.

A cancel of many lists the orders that its block removed. That can include some that
another cancel ended in the same block. It leaves out any that later blocks remove: those
that were still on their way, and those of a sweep that was too long for one block.`,
		Example: "  halyard cancel 1798761600000000\n  halyard cancel --market BTC\n  halyard cancel --all",
	}, needsSigner, func(ctx context.Context, s *session, args []string) error {
		if err := s.atMostOne("market", "client-id", "all"); err != nil {
			return err
		}
		switch {
		case (len(args) > 0) == (all || market != "" || clientID != ""):
			return fmt.Errorf("%w: give orders' IDs, or else one of --market, --client-id and --all; `halyard orders` lists what is open", usage.Err)
		case all:
			return s.cancelMany(ctx, client.CancelAll())
		case market != "":
			m, _, err := s.market(market)
			if err != nil {
				return err
			}
			return s.cancelMany(ctx, client.CancelMarket(m))
		case clientID != "":
			id, err := parseClientID(clientID)
			if err != nil {
				return err
			}
			return s.cancelMany(ctx, client.CancelByClientID(id))
		}
		return s.cancelEach(ctx, args)
	})
	cmd.Flags().StringVar(&market, "market", "", "cancel all your orders in this `MARKET`")
	cmd.Flags().StringVar(&clientID, "client-id", "", "cancel your orders with this `NAME`")
	cmd.Flags().BoolVar(&all, "all", false, "cancel all your orders")
	return cmd
}

// cancelMany performs a cancel of many orders, and lists those that its block cancelled.
func (s *session) cancelMany(ctx context.Context, action envelope.Action) error {
	result, err := s.perform(ctx, action)
	if err != nil {
		return err
	}
	return doneInPart(s.reportCancelled(ctx, action, result))
}

// reportCancelled lists the orders that were cancelled in the block of a cancel of many.
// No block says that these are all: a long sweep goes on in later blocks, and an order may still be on its way.
func (s *session) reportCancelled(ctx context.Context, action envelope.Action, result client.Result) error {
	cancelled := []outcomeView{}
	for b, err := range s.client.Outcomes(ctx, client.Subscription{From: client.Cursor{Height: result.Height}, Accounts: []unit.Address{result.Account}, Complete: true}) {
		if err != nil {
			return fmt.Errorf("%w\nThe cancel was done at height %d, but its orders could not be listed", err, result.Height)
		}
		if b.Lost {
			return fmt.Errorf("the cancel was done at height %d, but no validator could list its orders", result.Height)
		}
		for _, o := range b.Outcomes {
			if mayHaveEnded(action, result.ID, o.Outcome) {
				cancelled = append(cancelled, viewOutcome(client.Result{Outcome: o}))
			}
		}
		break
	}
	return s.report(map[string]any{"outcomes": append(cancelled, viewOutcome(result)), "more_may_follow": true},
		"Cancelled %d order%s so far (height %d). Any other that this cancel reaches cannot fill, and ends in a later block.",
		len(cancelled), when(len(cancelled) != 1, "s"), result.Height)
}

// mayHaveEnded reports whether an outcome can be the work of the cancel of many orders that has that ID.
// An outcome names no market, so that is not compared.
func mayHaveEnded(cancel envelope.Action, id unit.ID, o block.Outcome) bool {
	isPlainlyCancelled := o.Status == block.Cancelled && o.Reason == refusal.None
	hasOtherName := cancel.Kind == envelope.CancelByClientID && o.ClientID != cancel.Order.ClientID
	return isPlainlyCancelled && o.ID < id && !hasOtherName
}

func (s *session) cancelEach(ctx context.Context, ids []string) error {
	actions := make([]envelope.Action, len(ids))
	for i, text := range ids {
		id, err := parseNumber[unit.ID](text, "an order's ID")
		if err != nil {
			return err
		}
		actions[i] = client.Cancel(id)
	}
	tickets, err := s.sendAll(ctx, actions...)
	if err != nil {
		return err
	}
	var views []outcomeView
	var lines []string
	var failures []error
	for _, t := range tickets {
		result, err := awaitFirst(ctx, t)
		if err == nil && result.Status != block.Cancelled {
			err = s.failure(&t.Action, result, fmt.Sprint("the cancel of order ", t.Action.Target))
		}
		var doubt string
		if err == nil {
			doubt, err = s.checkOrderWasFound(ctx, t.Action.Target, t.ID, result)
		}
		if failures = append(failures, err); err == nil {
			views = append(views, viewOutcome(result))
			lines = append(lines, fmt.Sprintf("Order %d is cancelled%s (height %d).", result.ID, when(result.Filled > 0, ", after it had partly filled"), result.Height)+doubt)
		}
	}
	if len(views) == 0 {
		return errors.Join(failures...)
	}
	failures = append(failures, s.report(map[string]any{"outcomes": views}, "%s", strings.Join(lines, "\n")))
	return doneInPart(errors.Join(failures...))
}
