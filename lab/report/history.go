package report

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"math/big"
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/lab/keyring"
	"github.com/halyard-exchange/halyard/lab/record"
	"github.com/halyard-exchange/halyard/lab/workload"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A history joins what clients sent to what they learnt, in one pass over their log.
// Its times are from time 0. It counts and forgets each action once no more can be learnt of it.
type history struct {
	cuts     map[unit.Height]time.Duration // the time of each block's cut
	workload *workload.Workload
	zero     unit.Time

	accounts  []account // by number, less 1
	byAddress map[unit.Address]*account
	requests  map[uint64]*request      // those that have an action left, by number
	sent      uint64                   // the highest number yet
	fills     map[unit.Height]*big.Int // a bit for each sequence that a client holds
	commitAt  map[unit.Height]time.Duration

	tallies                 []tally // by phase
	outside                 tally   // takes what belongs to no phase
	commits, tradingCommits []time.Duration
	dust                    dustCount
	timeline                timeline
}

type account struct {
	*workload.Account
	actions   map[unit.ID]*action
	failovers []*record.Failover
}

type request struct {
	number          uint64
	account         *account
	scheduled, late time.Duration
	tally           *tally
	receipts        []receipt // its first few
	left            int32     // of its actions
	validator       unit.Validator
	received        bool
	refusal         refusal.Code // the last, if any validator refused it
}

type receipt struct {
	at        time.Duration
	validator unit.Validator
	refusal   refusal.Code
}

// maxReceipts bounds those kept of one request.
const maxReceipts = 8

// An action is one message.
type action struct {
	*request
	id     unit.ID
	cancel *action // of an order
	// An order's size filled, by the outcome that ended it and by the fills that clients hold.
	final, held unit.Lots

	isCancel, isCrossing bool
	settled, filled      bool
	status               block.Status // the latest
	reason               refusal.Code // why a block dropped or refused it on arrival
}

func readHistory(ctx context.Context, run *record.Run, entries iter.Seq2[record.Entry, error]) (*history, error) {
	w := run.Workload
	h := &history{
		workload:  w,
		zero:      run.Zero,
		accounts:  make([]account, len(w.Population)),
		byAddress: map[unit.Address]*account{},
		requests:  map[uint64]*request{},
		fills:     map[unit.Height]*big.Int{},
		commitAt:  map[unit.Height]time.Duration{},
		cuts:      map[unit.Height]time.Duration{},
		outside:   newTally(),
		dust:      newDustCount(),
		timeline:  newTimeline(w.Duration()),
	}
	for i := range w.Population {
		h.accounts[i] = account{Account: &w.Population[i], actions: map[unit.ID]*action{}}
		h.byAddress[keyring.Address(w.Seed, i+1, w.Population[i].Wallet)] = &h.accounts[i]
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
		if a := h.account(e.Account); a != nil {
			a.failovers = append(a.failovers, e)
		}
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

// account is nil if the workload has none of that number.
func (h *history) account(number uint32) *account {
	if number == 0 || int(number) > len(h.accounts) {
		return nil
	}
	return &h.accounts[number-1]
}

func (h *history) addSent(s *record.Sent) error {
	if h.sent = max(h.sent, s.Request); s.Source == workload.FromFlood {
		return nil
	}
	r := &request{
		number: s.Request, account: h.account(s.Account), scheduled: h.since(s.Scheduled), late: (s.At - s.Scheduled).Duration(),
		tally: h.tallyAt(s.Scheduled), left: int32(len(s.Actions)), validator: s.Validator,
	}
	if r.account == nil {
		return fmt.Errorf("request %d of the record is damaged", s.Request)
	}
	r.tally.lateness.add(r.late)
	h.timeline.at(r.scheduled).lateness.add(r.late)
	if s.Source == workload.FromTransfer || s.Source == workload.FromVariety {
		return nil // not one of the format's messages
	}
	h.requests[s.Request] = r
	for i := range s.Actions {
		a := &action{request: r, id: s.ID(i), isCancel: s.Actions[i].Kind == envelope.Cancel, isCrossing: slices.Contains(s.Crossing, byte(i))}
		if r.account.actions[a.id] = a; !a.isCancel {
			continue
		}
		if order := r.account.actions[s.Actions[i].Target]; order != nil {
			order.cancel = a
		}
	}
	return nil
}

// find returns a party's order, or nil. Nothing of a flood is ever found.
func (h *history) find(p block.Party) *action {
	if a := h.byAddress[p.Account]; a != nil {
		return a.actions[p.Order]
	}
	return nil
}

func (h *history) addReceipts(e *record.Receipts) error {
	for _, item := range e.Items {
		if item.Request > h.sent {
			return fmt.Errorf("the record has a receipt for request %d, which was not sent", item.Request)
		}
		r := h.requests[item.Request]
		if r == nil {
			continue
		}
		if len(r.receipts) < maxReceipts {
			r.receipts = append(r.receipts, receipt{h.since(e.At), e.Validator, item.Refusal})
		}
		if item.Refusal == refusal.None {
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
	if h.fills[d.Height] == nil {
		h.fills[d.Height] = new(big.Int)
	}
	held := h.fills[d.Height]
	first := held.Bit(int(f.Sequence)) == 0
	held.SetBit(held, int(f.Sequence), 1)
	maker, taker := h.find(f.Maker), h.find(f.Taker)
	for _, a := range []*action{maker, taker} {
		if a == nil {
			continue
		}
		if first {
			a.held += f.Size
		}
		defer h.retire(a)
	}
	if f.Kind != block.Trade {
		if first {
			h.tallyAt(d.At).liquidationFills++
		}
		return
	}
	if taker == nil {
		return
	}
	t := taker.tally
	if f.ByTaker && taker.isCrossing && !taker.filled {
		taker.filled = true
		t.addCrossing(h, taker, d)
	}
	if first && maker != nil {
		t.fills++
		h.timeline.at(h.since(d.At)).fills++
		if maker.cancel != nil && maker.cancel.scheduled < taker.scheduled-staleAfter {
			t.staleFills++
		}
	}
}

func (h *history) addStatement(d *record.Delivery, s *block.Statement) {
	account := h.byAddress[s.Account]
	if account == nil {
		return
	}
	if account.Role == workload.Flooder {
		h.dust.add(d.Height, s)
		return
	}
	for _, outcome := range s.Outcomes {
		a := account.actions[outcome.ID]
		if a == nil {
			continue
		}
		a.status, a.final = outcome.Status, outcome.Filled
		h.settle(a, d.At, outcome.Reason)
		// A cancel that succeeds shows only as its order's outcome.
		if outcome.Status == block.Cancelled && a.cancel != nil && !a.cancel.settled {
			h.settle(a.cancel, d.At, refusal.None)
		}
	}
}

// settle takes a committed outcome of an action. Only its first counts.
func (h *history) settle(a *action, at unit.Time, reason refusal.Code) {
	if !a.settled {
		a.settled, a.reason = true, reason
		h.timeline.at(h.since(at)).settled++
		if a.isCancel {
			a.tally.cancelLatency.add(h.since(at) - a.scheduled)
			h.timeline.at(a.scheduled).cancelLatency.add(h.since(at) - a.scheduled)
		}
	}
	h.retire(a)
}

// retire counts and forgets an action, unless clients may yet learn more of it.
func (h *history) retire(a *action) {
	allHeld := a.held >= a.final && (!a.isCrossing || a.filled || a.final == 0)
	if !(a.isCancel && a.settled || a.status.Ends() && allHeld) {
		return
	}
	h.count(a)
	delete(a.account.actions, a.id)
	if a.left--; a.left == 0 {
		delete(h.requests, a.number)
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
