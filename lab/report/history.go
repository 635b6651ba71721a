package report

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/lab/keyring"
	"github.com/halyard-exchange/halyard/lab/record"
	"github.com/halyard-exchange/halyard/lab/workload"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A history joins what clients sent to what they learnt, in one pass over their log.
// Its times are from time 0.
type history struct {
	cuts     map[unit.Height]time.Duration // the time of each block's cut
	workload *workload.Workload
	zero     unit.Time

	numbers  map[unit.Address]int // of accounts
	requests []request            // by number
	actions  [][]action           // by account number, less 1; each by rising ID
	fills    map[fillKey]bool
	commitAt map[unit.Height]time.Duration

	tallies                 []tally // by phase
	outside                 tally   // takes what belongs to no phase
	commits, tradingCommits []time.Duration
	dust                    dustCount
	timeline                timeline
}

type fillKey struct {
	height   unit.Height
	sequence uint32
}

type request struct {
	scheduled time.Duration
	tally     *tally
	received  bool
	refusal   refusal.Code // the last, if any validator refused it
}

// An action is one message. A run at full scale has 40 million, so it is small.
type action struct {
	id      unit.ID
	request uint32
	cancel  int32 // of an order: the index of its cancel among the account's actions, or 0

	isCancel, isCrossing bool
	settled, filled      bool
	reason               refusal.Code // why a block dropped or refused it on arrival
}

func readHistory(ctx context.Context, run *record.Run, entries iter.Seq2[record.Entry, error]) (*history, error) {
	w := run.Workload
	h := &history{
		workload: w,
		zero:     run.Zero,
		numbers:  map[unit.Address]int{},
		actions:  make([][]action, len(w.Population)),
		fills:    map[fillKey]bool{},
		commitAt: map[unit.Height]time.Duration{},
		cuts:     map[unit.Height]time.Duration{},
		outside:  newTally(),
		dust:     newDustCount(),
		timeline: newTimeline(w.Duration()),
	}
	for _, a := range w.Population {
		h.numbers[signature.KeyOf(keyring.Account(w.Seed, a.Number)).Address()] = a.Number
	}
	for range w.Phases {
		h.tallies = append(h.tallies, newTally())
	}
	for entry, err := range entries {
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return nil, err
		}
		if err := h.add(entry); err != nil {
			return nil, err
		}
	}
	h.countActions()
	h.timeline.addCommits(h.commits, w.Duration())
	return h, nil
}

func (h *history) since(t unit.Time) time.Duration { return (t - h.zero).Duration() }

func (h *history) tallyAt(t unit.Time) *tally {
	if i := h.workload.PhaseAt(h.since(t)); i >= 0 {
		return &h.tallies[i]
	}
	return &h.outside
}

func (h *history) add(entry record.Entry) error {
	switch e := entry.(type) {
	case *record.Sent:
		return h.addSent(e)
	case *record.Receipts:
		return h.addReceipts(e)
	case *record.Commit:
		h.addCommit(e)
	case *record.Delivery:
		for i := range e.Fills {
			h.addFill(e, &e.Fills[i])
		}
		for i := range e.Statements {
			h.addStatement(e, &e.Statements[i])
		}
	case *record.Failover:
		h.tallyAt(e.At).failovers[e.Cause.String()]++
	case *record.Forgery:
		h.tallyAt(e.At).forgeries++
	}
	return nil
}

func (h *history) addCommit(e *record.Commit) {
	if _, known := h.commitAt[e.Height]; known {
		return // the clients of another machine had it first
	}
	h.commitAt[e.Height] = h.since(e.At)
	if h.commits = append(h.commits, h.since(e.At)); e.Header != nil {
		h.tradingCommits = append(h.tradingCommits, h.since(e.At))
		h.dust.commit(e.Header)
		h.cuts[e.Header.Height] = h.since(e.Header.Time)
	}
}

func (h *history) addSent(s *record.Sent) error {
	for uint64(len(h.requests)) <= s.Request {
		h.requests = append(h.requests, request{})
	}
	if s.Source == workload.FromFlood {
		return nil
	}
	e, err := envelope.Decode(s.Envelope)
	if err != nil || s.Account == 0 || int(s.Account) > len(h.actions) {
		return fmt.Errorf("request %d of the record is damaged", s.Request)
	}
	t := h.tallyAt(s.Scheduled)
	h.requests[s.Request] = request{scheduled: h.since(s.Scheduled), tally: t}
	t.lateness.add((s.At - s.Scheduled).Duration())
	h.timeline.at(h.since(s.Scheduled)).lateness.add((s.At - s.Scheduled).Duration())
	if s.Source == workload.FromTransfer {
		return nil // not a message
	}
	actions := h.actions[s.Account-1]
	for i, a := range e.Actions {
		if order := find(actions, a.Target); order != nil {
			order.cancel = int32(len(actions))
		}
		actions = append(actions, action{
			id: e.ID(i), request: uint32(s.Request), isCancel: a.Kind == envelope.Cancel, isCrossing: slices.Contains(s.Crossing, byte(i)),
		})
	}
	h.actions[s.Account-1] = actions
	return nil
}

// find returns the action with that ID, or nil. No action has the ID 0.
func find(actions []action, id unit.ID) *action {
	if id == 0 {
		return nil
	}
	if i, ok := slices.BinarySearchFunc(actions, id, func(a action, id unit.ID) int { return cmp.Compare(a.id, id) }); ok {
		return &actions[i]
	}
	return nil
}

// actionsOf is empty for a flooder, so nothing of a flood is ever found.
func (h *history) actionsOf(address unit.Address) []action {
	if number, ok := h.numbers[address]; ok {
		return h.actions[number-1]
	}
	return nil
}

func (h *history) addReceipts(e *record.Receipts) error {
	for _, item := range e.Items {
		if item.Request >= uint64(len(h.requests)) {
			return fmt.Errorf("the record has a receipt for request %d, which was not sent", item.Request)
		}
		if r := &h.requests[item.Request]; item.Refusal == refusal.None {
			r.received = true
		} else {
			r.refusal = item.Refusal
		}
	}
	return nil
}

// staleAfter is how long before a taker its maker's cancel must have been scheduled for
// their fill to be stale.
const staleAfter = 2 * time.Second

func (h *history) addFill(d *record.Delivery, f *record.HeldFill) {
	key := fillKey{d.Height, f.Sequence}
	first := !h.fills[key]
	h.fills[key] = true
	if f.Kind != block.Trade {
		if first {
			h.tallyAt(d.At).liquidationFills++
		}
		return
	}
	taker := find(h.actionsOf(f.Taker.Account), f.Taker.Order)
	if taker == nil {
		return
	}
	sent := &h.requests[taker.request]
	if f.ByTaker && taker.isCrossing && !taker.filled {
		taker.filled = true
		sent.tally.crossings = append(sent.tally.crossings, crossing{d.Height, sent.scheduled, h.since(d.At)})
		sent.tally.fillLatency.add(h.since(d.At) - sent.scheduled)
		h.timeline.at(sent.scheduled).fillLatency.add(h.since(d.At) - sent.scheduled)
	}
	makers := h.actionsOf(f.Maker.Account)
	if maker := find(makers, f.Maker.Order); first && maker != nil {
		sent.tally.fills++
		h.timeline.at(h.since(d.At)).fills++
		if maker.cancel != 0 && h.requests[makers[maker.cancel].request].scheduled < sent.scheduled-staleAfter {
			sent.tally.staleFills++
		}
	}
}

func (h *history) addStatement(d *record.Delivery, s *block.Statement) {
	if number, ok := h.numbers[s.Account]; ok && h.workload.Account(number).Role == workload.Flooder {
		h.dust.add(d.Height, s)
		return
	}
	actions := h.actionsOf(s.Account)
	for _, outcome := range s.Outcomes {
		a := find(actions, outcome.ID)
		if a == nil {
			continue
		}
		h.settle(a, d.At, outcome.Reason)
		// A cancel that succeeds shows only as its order's outcome.
		if outcome.Status == block.Cancelled && a.cancel != 0 {
			h.settle(&actions[a.cancel], d.At, refusal.None)
		}
	}
}

// settle notes an action's first committed outcome.
func (h *history) settle(a *action, at unit.Time, reason refusal.Code) {
	if a.settled {
		return
	}
	a.settled, a.reason = true, reason
	h.timeline.at(h.since(at)).settled++
	if sent := &h.requests[a.request]; a.isCancel {
		sent.tally.cancelLatency.add(h.since(at) - sent.scheduled)
		h.timeline.at(sent.scheduled).cancelLatency.add(h.since(at) - sent.scheduled)
	}
}

// intervals returns the gaps between commits that overlap a phase. A halt that outlasts
// the run counts up to the run's end.
func (h *history) intervals(commits []time.Duration, p workload.Phase) (gaps times) {
	var last time.Duration
	for i, at := range commits {
		if i > 0 && at > p.Start && last < p.End() {
			gaps.add(at - last)
		}
		last = at
	}
	if last < p.End() {
		gaps.add(h.workload.Duration() - last)
	}
	return gaps
}
