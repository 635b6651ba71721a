package hlapi

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"slices"
	"strconv"
	"strings"

	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/internal/serve/api"
	"github.com/halyard-exchange/halyard/internal/store/history"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// maxOpenOrders bounds a reply that has no pages, to about 5 MB.
const maxOpenOrders = 1 << 14

type order struct {
	Coin       string  `json:"coin"`
	Side       string  `json:"side"`
	LimitPx    string  `json:"limitPx"`
	Sz         string  `json:"sz"`                 // what is left
	OrigSz     string  `json:"origSz"`             // what is left and what has filled
	SignedSz   string  `json:"signedSz,omitempty"` // Halyard's own: of an open order that has been cut
	Oid        unit.ID `json:"oid"`
	Cloid      *string `json:"cloid"`
	Timestamp  int64   `json:"timestamp"` // when it was signed
	Tif        string  `json:"tif"`
	ReduceOnly bool    `json:"reduceOnly"`
	OrderType  string  `json:"orderType"`
	IsTrigger  bool    `json:"isTrigger"`
	TriggerPx  string  `json:"triggerPx"`

	TriggerCondition string  `json:"triggerCondition"`
	IsPositionTpsl   bool    `json:"isPositionTpsl"`
	Children         []order `json:"children"` // the exits that wait for this order to fill
}

type update struct {
	Order     order       `json:"order"`
	Status    string      `json:"status"`
	Timestamp int64       `json:"statusTimestamp"`
	Reason    string      `json:"reason,omitempty"` // Halyard's, for an order that was dropped
	Height    unit.Height `json:"height,omitempty"`
	// Explanation is of Reason, and only in orderStatus.
	Explanation string `json:"explanation,omitempty"`
}

// A briefOrder is an order where Hyperliquid gives its short form, which leaves out two fields
// if they are not set. The long form's other fields stay, since ccxt reads an order's type from them.
type briefOrder struct {
	order
	Cloid      *string `json:"cloid,omitempty"`
	ReduceOnly bool    `json:"reduceOnly,omitempty"`
}

func brief(o order) briefOrder { return briefOrder{o, o.Cloid, o.ReduceOnly} }

type briefUpdate struct {
	update
	Order briefOrder `json:"order"`
}

func (s *describer) describeBriefUpdate(o *history.Order) briefUpdate {
	u := s.describeUpdate(o)
	return briefUpdate{u, brief(u.Order)}
}

var (
	tifNames     = map[envelope.TimeInForce]string{envelope.Limit: "Gtc", envelope.PostOnly: "Alo", envelope.IOC: "Ioc", envelope.FOK: "Ioc"}
	triggerNames = map[envelope.Trigger]string{envelope.Stop: "Stop ", envelope.TakeProfit: "Take Profit "}
)

// describeOrder gives every field even of an order that a cancel ended before it
// was heard of, since typed clients need them all. Its coin is then empty and its numbers are 0.
// Its side and type mean nothing, but must be among those that the clients know.
func (s *describer) describeOrder(o *history.Order) order {
	if !o.Known {
		return order{
			Oid: o.ID, Timestamp: millis(o.ID.Time()), LimitPx: "0.0", Sz: "0.0", OrigSz: "0.0", TriggerPx: "0.0",
			Side: "B", Tif: "Gtc", OrderType: "Limit", TriggerCondition: "N/A", Children: []order{},
		}
	}
	if o.IsTWAP() { // which only orderStatus gives, for the oid in a slice's fill
		plain := *o
		plain.Trigger, plain.TriggerPrice, plain.Price = envelope.NoTrigger, 0, 0
		return s.describeOrder(&plain)
	}
	m, kind := s.spec(o.Market), "Limit"
	if o.Trigger != envelope.NoTrigger && !o.TimeInForce.Rests() {
		kind = "Market"
	}
	signedSz := ""
	if o.Cut > 0 {
		signedSz = sz(m, o.ShownSize()+o.Cut)
	}
	size := max(o.ShownSize(), o.Filled) // An exit of the whole position can trade before it has a size of its own.
	return order{
		Coin: s.coin(o.Market), Side: side(o.Side), LimitPx: px(m, o.Price),
		Sz: sz(m, size-o.Filled), OrigSz: sz(m, size), SignedSz: signedSz,
		Oid: o.ID, Cloid: cloid(o.ClientID), Timestamp: millis(o.ID.Time()), Tif: tifNames[o.TimeInForce], ReduceOnly: o.ReduceOnly,
		OrderType: triggerNames[o.Trigger] + kind, IsTrigger: o.Trigger != envelope.NoTrigger, TriggerPx: px(m, o.TriggerPrice),
		TriggerCondition: triggerCondition(m, o), IsPositionTpsl: o.Link == envelope.PositionExit, Children: []order{},
	}
}

func (s *describer) describeUpdate(o *history.Order) update {
	u := update{Order: s.describeOrder(o), Status: statusName(o), Timestamp: millis(o.Time), Reason: o.Reason.String(), Height: o.Height}
	if o.Height == 0 { // it is from the book, which keeps no such time
		u.Timestamp = u.Order.Timestamp
	}
	return u
}

// statusName keeps to the four names that every client knows, and those for exits. An order that
// rested, was armed or traded before it was dropped counts as canceled.
func statusName(o *history.Order) string {
	switch o.Status {
	case block.Resting, block.Armed, block.Waiting:
		return "open"
	case block.Filled:
		return "filled"
	}
	if name, ok := exitStatuses[o.Reason]; ok {
		return name
	}
	isFirstOutcome := !o.Envelope.IsZero()
	if o.Status == block.Dropped && isFirstOutcome && o.Filled == 0 {
		return "rejected"
	}
	return "canceled"
}

// isListed is false of an order that a cancel ended before it was heard of, and of a TWAP, which is listed apart.
func isListed(o *history.Order) bool { return o.Known && !o.IsTWAP() }

// withTerms leaves out the orders that are not listed.
func withTerms(orders []history.Order) []history.Order {
	return slices.DeleteFunc(orders, func(o history.Order) bool { return !isListed(&o) })
}

// open lists an account's open orders, newest first.
func (s *presenter) open(user unit.Address) ([]openOrder, error) {
	if err := s.checkBook(); err != nil {
		return nil, err
	}
	open, _, err := s.Node.OpenOrders(user)
	if len(open) > maxOpenOrders {
		return nil, refusal.Errorf(refusal.TooLarge, "the account has over %d open orders; the native GetOpenOrders has pages", maxOpenOrders)
	}
	open = slices.DeleteFunc(open, func(o match.OpenOrder) bool { return o.Order.IsTWAP() })
	slices.Reverse(open)
	listed := each(open, fromBook)
	attachChildren(listed)
	return listed, err
}

func fromBook(o *match.OpenOrder) openOrder {
	outcome := block.Outcome{ID: o.ID, Filled: o.Filled, ClientID: o.Order.ClientID, Status: o.Status()}
	return openOrder{Order: history.Order{Outcome: outcome, Terms: match.TermsOf(&o.Order), Cut: o.Cut}, bracket: o.Bracket}
}

// openToList is open for a query that lists them all.
func (s *presenter) openToList(ctx context.Context, user unit.Address) ([]openOrder, error) {
	open, err := s.open(user)
	if err := cmp.Or(err, api.Reserve(ctx, len(open))); err != nil {
		return nil, err
	}
	return open, nil
}

func (s *presenter) openOrders(ctx context.Context, r request) (any, error) {
	open, err := s.openToList(ctx, r.user)
	return each(open, func(o *openOrder) briefOrder { return brief(s.describeOpen(o)) }), err
}

func (s *presenter) frontendOpenOrders(ctx context.Context, r request) (any, error) {
	open, err := s.openToList(ctx, r.user)
	return each(open, s.describeOpen), err
}

// historicalOrders lists the open orders and then the last to end. It reads
// them in that order, so that one which ends meanwhile is not lost.
func (s *presenter) historicalOrders(ctx context.Context, r request) (any, error) {
	open, err := s.openToList(ctx, r.user)
	if err != nil {
		return nil, err
	}
	r.confirmed = max(r.confirmed, s.Archive.BookHeight()) // the history must have whatever has left the book
	finished, err := latest(ctx, only(s.History.Orders, isListed), r.user, maxListed, r)
	ended := map[unit.ID]bool{}
	for i := range finished {
		ended[finished[i].ID] = true
	}
	open = slices.DeleteFunc(open, func(o openOrder) bool { return ended[o.ID] })
	return append(each(open, s.describeOpenUpdate), each(finished, s.describeUpdate)...), err
}

func (s *presenter) orderStatus(ctx context.Context, r request) (any, error) {
	if err := s.checkBook(); err != nil {
		return nil, err
	}
	o, found, err := s.findOrder(ctx, r.user, strings.Trim(string(r.Oid), `"`))
	switch {
	case err != nil && !errors.Is(err, history.ErrForgotten):
		return nil, err
	case !found:
		return object{"status": "unknownOid"}, nil
	case wasNeverPlaced(&o.Outcome):
		const text = "this account never had an order with this oid, and now cannot: a cancel has used it up. Another account's order with it is not affected"
		return object{"status": "unknownOid", "inForce": true, "explanation": text}, nil
	}
	listed, err := s.withChildren(r.user, o)
	described := s.describeOpenUpdate(listed)
	if o.Reason != refusal.None {
		described.Explanation = s.whyEnded(&o)
	}
	return object{"status": "order", "order": described}, err
}

func (s *presenter) findOrder(ctx context.Context, user unit.Address, oid string) (history.Order, bool, error) {
	if id, err := strconv.ParseUint(oid, 10, 64); err == nil {
		return s.History.Order(ctx, user, unit.ID(id))
	}
	digits, prefixed := strings.CutPrefix(oid, "0x")
	if name, err := hex.DecodeString(digits); prefixed && err == nil && len(name) == len(unit.ClientID{}) {
		return s.History.OrderByClientID(ctx, user, unit.ClientID(name))
	}
	return history.Order{}, false, refusal.Errorf(refusal.BadRequest, "an oid is a number, or a cloid of 0x and 32 hex digits")
}
