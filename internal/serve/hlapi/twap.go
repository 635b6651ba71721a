package hlapi

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/internal/store/history"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/eip712"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// In Halyard a TWAP is an order, and its twapId is that order's ID. Hyperliquid
// lists TWAPs apart from orders, and so does this API.

// maxTWAPs is the most that one reply lists of those that run, and of those that have ended.
const maxTWAPs = 1000

// twapAnswer is the answer to a twapOrder or a twapCancel, which failed if f is not nil.
func twapAnswer(e *envelope.Envelope, f *failure, height unit.Height) *success {
	var status any
	switch cancels := e.Request.Type == eip712.TWAPCancel; {
	case f != nil && cancels && f.refusal == refusal.OrderClosed:
		status = itemStatus{Error: "TWAP was never placed, already canceled, or filled.", Code: f.Code}
	case f != nil:
		status = itemStatus{Error: f.Response, Code: f.Code}
	case cancels:
		status = "success"
	default:
		status = object{"running": object{"twapId": e.ID(0)}}
	}
	reply := newSuccess(string(e.Request.Type))
	reply.Response.Data = object{"status": status}
	reply.Height = uint64(height)
	return reply
}

// twapProblem is problem for a twapOrder or a twapCancel. A TWAP that traded and ended in its first block has one too,
// since the only other answer that the clients know would call it running.
func (r *result) twapProblem(x *explainer) *failure {
	e := x.request
	if f := r.problem(x, 0); f != nil || e.Request.Type == eip712.TWAPCancel || !r.Status.Ends() {
		return f
	}
	m, code := x.spec(e.Actions[0].Order.Market), cmp.Or(r.Reason, refusal.OrderClosed)
	const text = "TWAP %d filled %s at %s in block %d, and ended there (%v). That trade stands, and no more will follow."
	return refuse(code, fmt.Sprintf(text, e.ID(0), sz(m, r.traded.size), averagePrice(m, r.traded.value, r.traded.size), r.height, code))
}

type twapState struct {
	Coin        string       `json:"coin"`
	User        unit.Address `json:"user"`
	Side        string       `json:"side"`
	Sz          string       `json:"sz"`
	ExecutedSz  string       `json:"executedSz"`
	ExecutedNtl *dollars     `json:"executedNtl,omitempty"` // left out if it is not known
	Minutes     int64        `json:"minutes"`               // rounded up, for one that was signed natively
	ReduceOnly  bool         `json:"reduceOnly"`
	Randomize   bool         `json:"randomize"`
	Timestamp   int64        `json:"timestamp"`
	// No TWAP here has these, but typed clients need the nulls.
	StopPx  *string `json:"stopPx"`
	Trigger object  `json:"trigger"`
}

func (s *describer) describeTWAP(o *history.Order, value *dollars) twapState {
	m, schedule := s.spec(o.Market), o.Schedule()
	return twapState{
		Coin: s.coin(o.Market), User: o.Account, Side: side(o.Side), Sz: sz(m, o.Size),
		ExecutedSz: sz(m, o.Filled), ExecutedNtl: value,
		Minutes:    int64((schedule.Duration() + minute - 1) / minute),
		ReduceOnly: o.ReduceOnly, Randomize: schedule.Uneven, Timestamp: millis(o.ID.Time()),
	}
}

// describeTWAPs gives each TWAP's state. The book knows only how much has filled, so the
// value comes from the account's latest slice fills, up to a limit.
func (s *presenter) describeTWAPs(ctx context.Context, user unit.Address, twaps []history.Order, limit int) ([]twapState, error) {
	var fills history.List[history.Fill]
	if slices.ContainsFunc(twaps, func(o history.Order) bool { return o.Filled > 0 }) {
		oldest := slices.Min(each(twaps, func(o *history.Order) unit.Time { return o.ID.Time() }))
		var err error
		fills, err = s.History.SliceFills(ctx, user, history.Page{From: oldest, Limit: limit})
		if err != nil {
			return nil, err
		}
	}
	byTWAP := map[unit.ID][]history.Fill{}
	for _, f := range slices.Backward(fills.Items) {
		byTWAP[f.Order] = append(byTWAP[f.Order], f)
	}
	return each(twaps, func(o *history.Order) twapState {
		return s.describeTWAP(o, s.executedValue(o, byTWAP[o.ID], &fills))
	}), nil
}

// executedValue is the value of a TWAP's first fills, as far as the book has counted them, or nil if some may be missing.
// own are its fills, oldest first, from list, which has the newest first.
func (s *describer) executedValue(twap *history.Order, own []history.Fill, list *history.List[history.Fill]) *dollars {
	if twap.Filled == 0 {
		return new(dollars)
	}
	var sum traded
	var summedUpTo unit.Time
	for i := 0; i < len(own) && sum.size < twap.Filled; i++ { // the history may be ahead of the book
		f := &own[i]
		sum = traded{sum.size + f.Size, sum.value.Add(valueOf(s.spec(f.Market), f.Price, f.Size))}
		summedUpTo = f.Time
	}
	if sum.size != twap.Filled {
		return nil
	}
	start := twap.ID.Time()
	cutShort := list.Next != nil && list.Items[len(list.Items)-1].Time >= start
	hasGap := slices.ContainsFunc(list.Gaps, func(g history.Gap) bool { return g.From <= summedUpTo && g.To >= start })
	if twap.Status.IsOpen() && (cutShort || hasGap) { // a later fill may have been counted in place of one that is missing
		return nil
	}
	return new(dollars(sum.value.Micros()))
}

// runningTWAPs lists an account's TWAPs that are in the book, oldest first.
func (s *presenter) runningTWAPs(user unit.Address) (twaps []history.Order, err error) {
	if err := s.checkBook(); err != nil {
		return nil, err
	}
	open, _, err := s.Node.OpenOrders(user)
	for i := range open {
		if o := &open[i]; o.Order.IsTWAP() && len(twaps) < maxTWAPs {
			outcome := block.Outcome{ID: o.ID, Filled: o.Filled, Status: block.Armed}
			twaps = append(twaps, history.Order{Account: user, Outcome: outcome, Terms: match.TermsOf(&o.Order)})
		}
	}
	return twaps, err
}

// twapStates pairs the ID of each running TWAP with its state.
func (s *presenter) twapStates(user unit.Address) ([][2]any, error) {
	twaps, err := s.runningTWAPs(user)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(s.stopped, accountsBudget) // the feed must not wait long for the history
	defer cancel()
	states, err := s.describeTWAPs(ctx, user, twaps, history.MaxLimit)
	pairs := make([][2]any, len(states))
	for i := range states {
		pairs[i] = [2]any{twaps[i].ID, states[i]}
	}
	return pairs, err
}

func (s *presenter) showTWAPStates(_ present, t topic) (any, error) {
	states, err := s.twapStates(t.user)
	return object{"dex": "", "user": t.user, "states": states}, err
}

// A twapEvent is the start or the end of a TWAP.
type twapEvent struct {
	Time   int64     `json:"time"` // in seconds
	State  twapState `json:"state"`
	Status object    `json:"status"`
	TwapID unit.ID   `json:"twapId"`
}

// startOf is a TWAP as it was when it began.
func startOf(o history.Order) history.Order {
	o.Place = history.Place{Time: o.ID.Time()}
	o.Outcome = block.Outcome{ID: o.ID, Status: block.Armed}
	return o
}

func (s *describer) twapStatus(o *history.Order) object {
	switch {
	case o.Status.IsOpen():
		return object{"status": "activated"}
	case o.Status == block.Cancelled, o.Reason == refusal.PositionClosed:
		return object{"status": "terminated"}
	case o.Status == block.Dropped && o.Reason != refusal.NoLiquidity:
		return object{"status": "error", "description": o.Reason.String() + ": " + s.whyEnded(o)}
	}
	return object{"status": "finished"}
}

func (s *presenter) describeTWAPEvents(ctx context.Context, user unit.Address, twaps []history.Order, limit int) ([]twapEvent, error) {
	states, err := s.describeTWAPs(ctx, user, twaps, limit)
	events := make([]twapEvent, len(states))
	for i := range states {
		o := &twaps[i]
		events[i] = twapEvent{Time: int64(o.Time / unit.Second), State: states[i], Status: s.twapStatus(o), TwapID: o.ID}
	}
	return events, err
}

// pastTWAPEvents lists starts and ends up to a height, newest first. running are the TWAPs that ran then.
func (s *presenter) pastTWAPEvents(ctx context.Context, user unit.Address, running []history.Order, upTo unit.Height) ([]twapEvent, error) {
	endedByThen := only(s.History.TWAPs, func(o *history.Order) bool { return o.Height <= upTo })
	ended, err := whole(ctx, endedByThen, user, history.Page{Limit: maxTWAPs}, s.Archive.BookHeight())
	if err != nil {
		return nil, err
	}
	var twaps []history.Order
	started := map[unit.ID]bool{}
	for _, o := range append(ended.Items, running...) {
		if o.Status.Ends() {
			twaps = append(twaps, o)
		}
		if !started[o.ID] {
			started[o.ID] = true
			twaps = append(twaps, startOf(o))
		}
	}
	slices.SortStableFunc(twaps, func(x, y history.Order) int { return int(y.Time - x.Time) })
	return s.describeTWAPEvents(ctx, user, twaps, history.MaxLimit)
}

// twapHistory reads the book before the history, so that a TWAP which ends meanwhile is not lost.
func (s *presenter) twapHistory(ctx context.Context, r request) (any, error) {
	running, err := s.runningTWAPs(r.user)
	if err != nil {
		return nil, err
	}
	return s.pastTWAPEvents(ctx, r.user, running, math.MaxUint64)
}

func (s *presenter) twapHistoryBacklog(ctx context.Context, t topic, upTo unit.Height) (any, error) {
	open, err := s.openAfter(ctx, t.user, upTo)
	if err != nil {
		return nil, err
	}
	var running []history.Order
	for _, o := range open {
		if o.IsTWAP() && len(running) < maxTWAPs {
			o.Account = t.user
			running = append(running, o.Order)
		}
	}
	events, err := s.pastTWAPEvents(ctx, t.user, running, upTo)
	slices.Reverse(events)
	return object{"user": t.user, "isSnapshot": true, "history": events}, err
}

// newTWAPEvents lists the starts and ends in one block. No event may be left out, so once a block has spent
// its budget on them it reads few fills for each. Otherwise many long TWAPs, ended together, could stall the feed.
func (s *presenter) newTWAPEvents(h *happenings, user unit.Address) ([]twapEvent, error) {
	var twaps []history.Order
	for _, o := range h.updates.Orders(user) {
		isFirst := !o.Envelope.IsZero()
		if o.IsTWAP() && isFirst != o.Status.Ends() { // it is not a slice's outcome, nor a refusal
			twaps = append(twaps, o)
		}
	}
	limit := history.MaxLimit
	if h.spentOnTWAPs > accountsBudget {
		limit = backlogItems
	}
	began := time.Now()
	events, err := s.describeTWAPEvents(h.ctx, user, twaps, limit)
	h.spentOnTWAPs += time.Since(began)
	return events, err
}

func (s *presenter) twapHistoryEvents(h *happenings, t topic) ([]any, error) {
	if h.updates.Reset {
		return nil, errFeedBroken
	}
	events, err := s.newTWAPEvents(h, t.user)
	if len(events) == 0 {
		return nil, err
	}
	return []any{object{"user": t.user, "history": events}}, err
}

type sliceFill struct {
	Fill   fill    `json:"fill"`
	TwapID unit.ID `json:"twapId"`
}

func (s *describer) describeSliceFill(f *history.Fill) sliceFill {
	return sliceFill{s.describeFill(f), f.Order}
}

func (s *presenter) userTwapSliceFills(ctx context.Context, r request) (any, error) {
	fills, err := latest(ctx, s.History.SliceFills, r.user, maxListed, r)
	return each(fills, s.describeSliceFill), err
}

func (s *presenter) userTwapSliceFillsByTime(ctx context.Context, r request) (any, error) {
	fills, err := inSpan(ctx, s.History.SliceFills, r.user, r)
	return each(fills, s.describeSliceFill), err
}

func (s *presenter) sliceFillEvents(h *happenings, t topic) ([]any, error) {
	fills := slices.DeleteFunc(h.block.Fills(t.user), func(f history.Fill) bool { return !f.Slice })
	wrap := func(fills []sliceFill) any { return object{"user": t.user, "twapSliceFills": fills} }
	return inMessages(fills, s.describeSliceFill, wrap), nil
}

func (s *presenter) sliceFillBacklog(ctx context.Context, t topic, upTo unit.Height) (any, error) {
	fills, err := backlogOf(ctx, s.History.SliceFills, t.user, upTo)
	return snapshot("twapSliceFills", t, each(fills, s.describeSliceFill)), err
}
