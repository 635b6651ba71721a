package hlapi

import (
	"fmt"
	"time"

	"github.com/halyard-exchange/halyard/internal/store/history"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/explain"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// An explainer words the refusals that blocks made of one request. To each rule it adds the account's
// or the market's figure. That is of the newest block, which may be later than the one that refused.
type explainer struct {
	*presenter
	request *envelope.Envelope
	figures map[figure]string // so that a batch works each out once
}

type figure struct {
	code   refusal.Code
	market unit.Market
	side   unit.Side
}

func (s *presenter) explainerOf(e *envelope.Envelope) *explainer {
	return &explainer{presenter: s, request: e}
}

// refusal is that of action i by the block of a height.
func (x *explainer) refusal(i int, code refusal.Code, height unit.Height) *failure {
	a := &x.request.Actions[i]
	text := withStockText(code, fmt.Sprintf("in block %d: %s%s", height, explain.Refusal(x.terms(), a, code), x.figureFor(a, code)))
	switch {
	case code == refusal.InsufficientFunds && a.Kind == envelope.Withdraw:
		text = "Insufficient balance for withdrawal. (" + text + ")"
	case code == refusal.InsufficientFunds && a.Kind == envelope.Transfer:
		text = "Insufficient balance for token transfer. (" + text + ")"
	}
	return refuse(code, text)
}

// figureFor is a sentence to append, or is empty.
func (x *explainer) figureFor(a *envelope.Action, code refusal.Code) string {
	key := figure{code, a.Order.Market, a.Order.Side}
	if text, ok := x.figures[key]; ok {
		return text
	}
	p, err := x.now()
	if err != nil {
		return ""
	}
	text := x.accountFigure(p, a, code)
	if _, exists := explain.MarketOf(p.state.Terms(), a); text == "" && exists && a.Kind == envelope.Place {
		text = x.orderFigure(p, &a.Order, code)
	}
	if text != "" {
		text = ". " + text
	}
	if x.figures == nil {
		x.figures = map[figure]string{}
	}
	x.figures[key] = text
	return text
}

func (x *explainer) accountFigure(p present, a *envelope.Action, code refusal.Code) string {
	account := x.request.Account
	tooMuch := code == refusal.InsufficientFunds || code == refusal.BelowMinimum || code == refusal.WithdrawalLimit
	switch {
	case code == refusal.TooManyOrders:
		orders, _, _ := p.state.Limits(account)
		return fmt.Sprintf("This account may now have %d", orders)
	case code == refusal.RateLimited && !a.Kind.IsAccount():
		_, rate, _ := p.state.Limits(account)
		return fmt.Sprintf("This account may now send %d", rate)
	case code == refusal.WithdrawalsPaused:
		return "They resume at " + p.state.Funds().WithdrawalsResume.Clock().UTC().Format(time.RFC3339)
	case tooMuch && a.Kind == envelope.Withdraw:
		view, _ := p.state.View(account)
		return fmt.Sprintf("This account may now withdraw $%v", view.MayWithdraw)
	case tooMuch && (a.Kind == envelope.Transfer || a.Kind == envelope.OpenSubaccount):
		view, _ := p.state.View(account)
		return fmt.Sprintf("This account may now send $%v", view.MayTransfer)
	case tooMuch && a.Kind == envelope.MoveMargin && a.Account.Amount > 0:
		view, _ := p.state.View(account)
		return fmt.Sprintf("This account may now add $%v", view.Withdrawable)
	}
	return ""
}

func (x *explainer) orderFigure(p present, o *envelope.Order, code refusal.Code) string {
	m := x.spec(o.Market)
	switch code {
	case refusal.InsufficientMargin:
		largest := p.state.LargestOrder(x.request.Account, o.Market, o.Side)
		return fmt.Sprintf("With no other orders, this account could now %v %s %s at the index", o.Side, m.FormatSize(largest), m.Name)
	case refusal.OutsideBand:
		return "The index is now " + m.FormatPrice(p.state.Price(o.Market))
	case refusal.WouldCross, refusal.NoLiquidity:
		d, err := x.depth(p, o.Market, shownLevels)
		if err != nil {
			return ""
		}
		name := [...]string{unit.Buy: "ask", unit.Sell: "bid"}[o.Side]
		if best := d.best(m)[o.Side.Opposite()]; best != nil {
			return fmt.Sprintf("The best %s is now %s", name, best.Px)
		}
		return "There is now no " + name
	}
	return ""
}

// whyEnded explains the Reason of an order that a rule ended.
func (s *describer) whyEnded(o *history.Order) string {
	placed := envelope.Action{Kind: envelope.Place, Order: envelope.Order{Market: o.Market, Side: o.Side, Trigger: o.Trigger}}
	return explain.Refusal(s.terms(), &placed, o.Reason)
}
