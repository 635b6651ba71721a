package hlapi

import (
	"context"
	"fmt"
	"slices"

	"github.com/halyard-exchange/halyard/internal/store/history"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// under wraps a list of an account's events as their channel does.
func under[D any](field string, t topic) func([]D) any {
	return func(items []D) any { return object{"user": t.user, field: items} }
}

func snapshot(field string, t topic, items any) object {
	return object{"user": t.user, "isSnapshot": true, field: items}
}

func (s *presenter) fundingEvents(h *happenings, t topic) ([]any, error) {
	return inMessages(h.block.FundingPayments(t.user), s.describeFunding, under[object]("fundings", t)), nil
}

func (s *presenter) fundingBacklog(ctx context.Context, t topic, upTo unit.Height) (any, error) {
	payments, err := backlogOf(ctx, s.History.FundingPayments, t.user, upTo)
	return snapshot("fundings", t, each(payments, s.describeFunding)), err
}

const ledgerUpdatesField = "nonFundingLedgerUpdates"

func (s *presenter) transferEvents(h *happenings, t topic) ([]any, error) {
	return inMessages(h.transfers[t.user], describeTransfer, under[object](ledgerUpdatesField, t)), nil
}

func (s *presenter) transferBacklog(ctx context.Context, t topic, upTo unit.Height) (any, error) {
	transfers, err := backlogOf(ctx, s.payments(), t.user, upTo)
	return snapshot(ledgerUpdatesField, t, each(transfers, describeTransfer)), err
}

// orderHistoryEvents is orderEvents in the long form of historicalOrders.
func (s *presenter) orderHistoryEvents(h *happenings, t topic) ([]any, error) {
	if h.updates.Reset {
		return nil, errFeedBroken
	}
	return inMessages(withTerms(h.updates.Orders(t.user)), s.describeUpdate, under[update]("orderHistory", t)), nil
}

// orderHistoryBacklog gives the last orders to end, and then the newest of those that are open.
func (s *presenter) orderHistoryBacklog(ctx context.Context, t topic, upTo unit.Height) (any, error) {
	open, err := s.openAfter(ctx, t.user, upTo)
	if err != nil {
		return nil, err
	}
	if slices.ContainsFunc(open, func(o openOrder) bool { return o.isUncertain }) {
		return nil, errCannotRewind
	}
	open = slices.DeleteFunc(open, func(o openOrder) bool { return o.IsTWAP() })
	slices.Reverse(open)
	attachChildren(open)
	open = open[:min(len(open), backlogItems)]
	slices.Reverse(open)
	ended, err := backlogOf(ctx, only(s.History.Orders, isListed), t.user, upTo)
	return snapshot("orderHistory", t, append(each(ended, s.describeUpdate), each(open, s.describeOpenUpdate)...)), err
}

// maxNotices bounds the notifications about one account in one block. A last one counts the rest.
const maxNotices = 16

// notices tells a person what a block did to an account unasked: a liquidation, a
// deleveraging, or the end of an open order by a rule.
func (s *presenter) notices(h *happenings, t topic) ([]any, error) {
	var notices []any
	count := 0
	notify := func(text func() string) {
		count++
		if count <= maxNotices {
			notices = append(notices, object{"notification": text()})
		}
	}
	for _, f := range h.block.Fills(t.user) {
		if forced := f.Kind == block.Deleverage || (f.Kind == block.Liquidation && f.Taker); forced {
			notify(func() string { return s.forcedFillNotice(&f) })
		}
	}
	for _, o := range withTerms(h.updates.Orders(t.user)) {
		if wasEndedByRule(&o) {
			notify(func() string {
				return fmt.Sprintf("%s order %d was canceled: %s.", s.coin(o.Market), o.ID, s.whyEnded(&o))
			})
		}
	}
	if count > maxNotices {
		notices = append(notices, object{"notification": fmt.Sprintf("And %d more: see userFills and orderUpdates.", count-maxNotices)})
	}
	return notices, nil
}

// wasEndedByRule reports whether a block has dropped an order that was open before it.
func wasEndedByRule(o *history.Order) bool {
	return o.Status == block.Dropped && o.Envelope.IsZero() // only an order's first outcome names its envelope
}

func (s *describer) forcedFillNotice(f *history.Fill) string {
	m := s.spec(f.Market)
	what, verb := "Liquidated", "bought"
	if s.isSettlement(f) {
		what = "Settled"
	} else if !f.Taker {
		what = "Auto-deleveraged"
	}
	if f.Side() == unit.Sell {
		verb = "sold"
	}
	return fmt.Sprintf("%s: %s %s %s at %s.", what, verb, m.FormatSize(f.Size), m.Name, m.FormatPrice(f.Price))
}
