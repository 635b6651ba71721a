package hlapi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/orders/gate"
	"github.com/halyard-exchange/halyard/internal/store/history"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// The book passes over a used ID in silence. So a request that another validator
// took first looks just like one that is slow, and only the history tells them apart.

// lookupRate bounds those lookups a second. When blocks are slow every request
// is suspect; those beyond the rate wait on, and at worst are called unknown.
const lookupRate = 50

// duplicate refuses a request whose nonce has been used, without saying that nothing came of it.
func duplicate(id unit.ID) *failure {
	return refuse(refusal.Replayed, fmt.Sprintf("Invalid nonce: duplicate nonce. This copy changed nothing, "+
		"but the first request with that nonce may have taken effect, under id %d: look before you sign it again.", id))
}

// duplicateModification is duplicate for a modification that was sent on, whose cancel runs even under a used ID.
func duplicateModification(id unit.ID) *failure {
	return refuse(refusal.Replayed, fmt.Sprintf("Invalid nonce: duplicate nonce. This copy placed no order, "+
		"but the first request with that nonce may have, under id %d: look before you sign it again.", id))
}

// A usage is what the history shows of a request's IDs. It cannot tell which request used them.
type usage struct {
	by     unit.Height      // a height by which one of them had placed an order or moved money, or 0
	all    bool             // every one of them had been used, or cancelled, by then
	orders map[unit.ID]bool // those that placed an order
}

// noteLostIDs completes the results of the orders that t's block passed over, if earlier orders had their IDs.
// The others stay unknown: a cancel may have overtaken them, or the block may have been too early for them.
func (s *Server) noteLostIDs(ctx context.Context, t *ticket) {
	if !slices.ContainsFunc(t.results, func(r result) bool { return r.passedOver }) {
		return
	}
	used := s.searchWithinRate(ctx, t.Envelope)
	for i := range t.results {
		if r := &t.results[i]; r.passedOver && used.orders[t.ID(i)] {
			r.decided, r.foreign = true, true
		}
	}
}

// mayBeARepeat takes the place of a refusal when the history cannot rule out that a first copy took effect.
func mayBeARepeat(whyRefused string) *failure {
	const text = "Outcome unknown: this copy changed nothing, but this validator cannot tell whether an earlier one took effect. " +
		"If you sent it before, look before you sign it again. This copy was refused with: "
	return &failure{Status: "err", Code: unknownOutcome, Response: text + whyRefused}
}

// canMeetARepeat reports whether a request that has taken effect can be refused so later, as its account or the time changes.
func canMeetARepeat(code refusal.Code) bool {
	switch code {
	case refusal.UnknownAccount, refusal.KeyNotAllowed, refusal.InsufficientMargin, refusal.RateLimited,
		refusal.Expired, refusal.NonceTooOld, refusal.BookReset:
		return true
	}
	return false
}

// findFirstCopy is search for a request that the gate has refused. The refusals that a repeat can meet are not held
// to lookupRate, or a flood would put everyone's in doubt. They cost a connection its credit, and take turns with queries.
func (s *Server) findFirstCopy(ctx context.Context, e *envelope.Envelope, code refusal.Code) (by unit.Height, isSure bool) {
	if code == refusal.UnknownAccount && !isInHistory(e) {
		_, wasIdle := s.findClosedAccount(ctx, e.Account, e.Nonce.Time())
		return 0, wasIdle
	}
	if canMeetARepeat(code) || gate.RestsOnIndex(e, code) || s.placesInSettledMarket(e) {
		used, isWhole := s.search(ctx, e)
		state, _ := s.Node.Ledger()
		// The cancel in a modification can take effect alone, and the history does not say whose cancel ended an order.
		return used.by, isWhole && !e.Request.Type.Modifies() && !state.MayHaveBeenForAnother(&e.Seal)
	}
	if state, _ := s.Node.Ledger(); e.Nonce.Time() < state.Time() {
		by = s.searchWithinRate(ctx, e).by
	}
	return by, true
}

// placesInSettledMarket reports whether a request is refused for a settlement, which may have come after a first copy.
func (s *Server) placesInSettledMarket(e *envelope.Envelope) bool {
	markets := s.terms().Markets
	return slices.ContainsFunc(e.Actions, func(a envelope.Action) bool {
		return a.Kind == envelope.Place && int(a.Order.Market) < len(markets) && markets[a.Order.Market].IsSettled()
	})
}

// searchWithinRate is search within lookupRate. Beyond that it finds nothing.
func (s *Server) searchWithinRate(ctx context.Context, e *envelope.Envelope) (used usage) {
	if isInHistory(e) && s.lookups.Allow() {
		used, _ = s.search(ctx, e)
	}
	return used
}

func isInHistory(e *envelope.Envelope) bool {
	kind := e.Actions[0].Kind
	return slices.Contains([]envelope.Kind{envelope.Place, envelope.Transfer, envelope.Withdraw, envelope.OpenSubaccount, envelope.OpenVault, envelope.VaultDeposit}, kind)
}

// search looks for e's IDs in the history, and reports whether it has found all that there is to find.
func (s *Server) search(ctx context.Context, e *envelope.Envelope) (used usage, isWhole bool) {
	if !isInHistory(e) {
		return usage{}, false
	}
	err := s.askHistory(ctx, func(ctx context.Context, upTo unit.Height) error {
		if e.Actions[0].Kind == envelope.Place {
			orders, err := s.History.OrdersWithIDs(ctx, e.Account, e.Nonce, len(e.Actions))
			used = s.usageOf(orders, len(e.Actions))
			return err
		}
		list, err := s.History.Transfers(ctx, e.Account, s.since(e.Nonce.Time()))
		for _, t := range list.Items {
			if t.ID == e.Nonce && t.From == e.Account {
				used = usage{by: t.Height, all: true}
				return nil
			}
		}
		return cmp.Or(err, checkAll(list, upTo))
	})
	return used, err == nil
}

// usageOf sums up the orders that were found under count IDs.
func (s *Server) usageOf(orders []history.Order, count int) usage {
	used := usage{all: len(orders) == count, orders: map[unit.ID]bool{}}
	var latest unit.Height
	for i := range orders {
		o := &orders[i]
		latest = max(latest, cmp.Or(o.Height, s.Archive.Height())) // an open order has no height
		if o.Known {                                               // else a cancel used the ID, and the request may be on its first way
			used.orders[o.ID] = true
		}
	}
	if len(used.orders) > 0 {
		used.by = latest
	}
	return used
}

// findClosedAccount looks for an account that an address had when a request was signed. It gives the ID of a payment with
// that nonce, or else reports whether it is sure that there was no account: none closes without a payment or a fill.
func (s *Server) findClosedAccount(ctx context.Context, address unit.Address, signedAt unit.Time) (paid unit.ID, wasIdle bool) {
	err := s.askHistory(ctx, func(ctx context.Context, upTo unit.Height) error {
		transfers, err := s.History.Transfers(ctx, address, s.since(signedAt))
		if err != nil {
			return err
		}
		for _, t := range transfers.Items {
			if t.From == address && t.ID.Time()/unit.Millisecond == signedAt/unit.Millisecond {
				paid = t.ID
				return nil
			}
		}
		fills, err := s.History.Fills(ctx, address, s.since(signedAt))
		wasIdle = len(transfers.Items) == 0 && len(fills.Items) == 0
		return cmp.Or(err, checkAll(transfers, upTo), checkAll(fills, upTo))
	})
	return paid, wasIdle && err == nil
}

// since is the span in which a block can have taken a request that was signed at that time.
func (s *Server) since(signedAt unit.Time) history.Page {
	return history.Page{From: max(0, signedAt-s.genesis.Rules.NonceAhead), Oldest: true}
}

var errNotAll = errors.New("the list is not all of its span")

// checkAll is checkCovered, which also counts what has been pruned or is on a later page.
func checkAll[T any](list history.List[T], upTo unit.Height) error {
	isPruned := slices.ContainsFunc(list.Gaps, func(g history.Gap) bool { return g.Cause == history.Pruned })
	if isPruned || list.Next != nil {
		return errNotAll
	}
	return checkCovered(list, upTo)
}

// askHistory runs read in a query's turn, and again while the history trails. upTo is the height that it must take in.
func (s *Server) askHistory(ctx context.Context, read func(ctx context.Context, upTo unit.Height) error) error {
	const attempts, pause = 5, 100 * time.Millisecond
	_, upTo := s.Node.Ledger()
	for attempt := 1; ; attempt++ {
		err := s.Port.Query(ctx, func(ctx context.Context) error { return read(ctx, upTo) })
		if refusal.CodeOf(err) != refusal.CatchingUp || attempt == attempts || watch.Sleep(ctx, pause) != nil {
			return err
		}
	}
}
