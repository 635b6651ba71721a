package report

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"math/big"
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/milestone"
	"github.com/halyard-exchange/halyard/lab/record"
	"github.com/halyard-exchange/halyard/lab/workload"
	"github.com/halyard-exchange/halyard/lab/workload/keyring"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A history joins what clients sent to what they learnt, in one pass over their log.
// Its times are from time 0. It counts and forgets each message once no more can be learnt of it.
type history struct {
	cuts     map[unit.Height]time.Duration // the time of each block's cut
	workload *workload.Workload
	zero     unit.Time
	faults   faultSchedule

	accounts  []account // by number, less 1
	byAddress map[unit.Address]*account
	requests  requestTable
	resigned  map[uint64]*record.Sent  // by number
	sent      uint64                   // the highest number of a request yet
	fills     map[unit.Height]*big.Int // a bit for each sequence that a client holds
	commitAt  map[unit.Height]time.Duration
	// firstFillAt is when a client first held a trade of each block.
	firstFillAt map[unit.Height]time.Duration

	tallies                 []tally // by phase
	outside                 tally   // takes what belongs to no phase
	commits, tradingCommits []time.Duration
	cancelOnly              []period
	crossings               []record.Crossing
	dust                    dustCount
	timeline                timeline
}

// A period is the time for which one cancel-only block was the latest block with a cut.
type period struct{ from, to time.Duration }

func readHistory(
	ctx context.Context, run *record.Run, faultOrder []int, entries iter.Seq2[record.Entry, error],
) (*history, error) {
	w := run.Workload
	h := &history{
		workload:    w,
		zero:        run.Zero,
		accounts:    make([]account, len(w.Population)),
		byAddress:   map[unit.Address]*account{},
		requests:    requestTable{},
		resigned:    map[uint64]*record.Sent{},
		faults:      newFaultSchedule(w, faultOrder),
		fills:       map[unit.Height]*big.Int{},
		commitAt:    map[unit.Height]time.Duration{},
		firstFillAt: map[unit.Height]time.Duration{},
		cuts:        map[unit.Height]time.Duration{},
		outside:     newTally(),
		dust:        newDustCount(),
		timeline:    newTimeline(w.Duration()),
	}
	for i, address := range keyring.Addresses(w) {
		h.accounts[i] = account{Account: &w.Population[i], key: milestone.AccountKey(address)}
		h.byAddress[address] = &h.accounts[i]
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
	h.countTheRest()
	h.timeline.addCommits(h.commits, w.Duration())
	return h, nil
}

func (h *history) since(t unit.Time) time.Duration { return (t - h.zero).Duration() }

func (h *history) tallyAt(t time.Duration) *tally {
	if i := h.workload.PhaseAt(t); i >= 0 {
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
		h.tallyAt(h.since(e.At)).failovers[e.Cause.String()]++
		if a := h.account(e.Account); a != nil {
			a.failovers = append(a.failovers, e)
		}
	case *record.Gap:
		if a := h.account(e.Account); a != nil && e.From < e.To {
			a.lastGap = e.At
		}
	case *record.Forgery:
		if len(e.Proof) == 0 {
			h.tallyAt(h.since(e.At)).forgeries++
		}
	}
	return nil
}

func (h *history) addCommit(e *record.Commit) {
	if _, known := h.commitAt[e.Height]; known {
		return // the clients of another machine had it first
	}
	at := h.since(e.At)
	h.commitAt[e.Height] = at
	h.commits = append(h.commits, at)
	if e.Header == nil {
		return
	}
	h.tradingCommits = append(h.tradingCommits, at)
	h.dust.commit(e.Header)
	h.cuts[e.Header.Height] = h.since(e.Header.Time)

	// The latest period runs to the end of the run until another block ends it.
	if last := len(h.cancelOnly) - 1; last >= 0 {
		h.cancelOnly[last].to = min(h.cancelOnly[last].to, at)
	}
	if e.Header.CancelOnly {
		h.cancelOnly = append(h.cancelOnly, period{at, h.workload.Duration()})
	}
}

func (h *history) cancelOnlyIn(phase workload.Phase) (c CancelOnly) {
	var total time.Duration
	for _, p := range h.cancelOnly {
		if phase.Start <= p.from && p.from < phase.End() {
			c.Blocks++
		}
		total += max(0, min(p.to, phase.End())-max(p.from, phase.Start))
	}
	c.Seconds = round(total.Seconds(), 1)
	return c
}

// account is nil if the workload has none of that number.
func (h *history) account(number uint32) *account {
	if number == 0 || int(number) > len(h.accounts) {
		return nil
	}
	return &h.accounts[number-1]
}

func (h *history) addSent(s *record.Sent) error {
	if s.Source == workload.FromResigning {
		return h.addResigned(s)
	}
	h.sent = max(h.sent, s.Request)
	if s.Source == workload.FromFlood {
		return nil
	}
	a := h.account(s.Account)
	if a == nil || !h.isValidator(s.Validator) {
		return fmt.Errorf("request %d of the record is damaged", s.Request)
	}
	scheduled := h.since(s.Scheduled)
	late := (s.At - s.Scheduled).Duration()
	h.tallyAt(scheduled).lateness.add(late)
	h.timeline.at(scheduled).lateness.add(late)
	if s.Source == workload.FromTransfer || s.Source == workload.FromVariety {
		return nil // not one of the format's messages
	}
	if len(a.ids) > 0 && s.Nonce <= a.ids[len(a.ids)-1] {
		return fmt.Errorf("request %d of the record is out of order", s.Request)
	}
	if len(a.messages) >= a.sweepAt {
		h.sweep(a)
	}

	h.requests.set(s.Request, request{firstID: s.Nonce, account: s.Account, messages: uint32(len(s.Actions))})
	hasCancel := slices.ContainsFunc(s.Actions, func(a envelope.Action) bool { return a.Kind == envelope.Cancel })
	for i := range s.Actions {
		m := message{
			scheduled: scheduled, late: delayOf(late), validator: s.Validator,
			isCrossing: slices.Contains(s.Crossing, byte(i)), hasCancelBeside: hasCancel,
		}
		if action := &s.Actions[i]; action.Kind == envelope.Cancel {
			m.isCancel = true
			// A sound validator that never answers is not excused by its silence.
			m.reachedSound = !h.faults.excuses(s.Validator, m.sentAt(), m.sentAt())
			if order := a.find(action.Target); order != nil {
				order.partner = s.ID(i)
				m.partner = action.Target
			}
		}
		a.ids = append(a.ids, s.ID(i))
		a.messages = append(a.messages, m)
	}
	return nil
}

func (h *history) isValidator(v unit.Validator) bool { return int(v) < h.workload.Network.Nodes() }

func (h *history) addReceipts(e *record.Receipts) error {
	if !h.isValidator(e.Validator) {
		return fmt.Errorf("the record has receipts from validator %d, which does not exist", e.Validator)
	}
	for _, item := range e.Items {
		if resigned := h.resigned[item.Request]; resigned != nil {
			h.addResignedReceipt(resigned, e, item.Refusal)
			continue
		}
		if item.Request > h.sent {
			return fmt.Errorf("the record has a receipt for request %d, which was not sent", item.Request)
		}
		r := h.requests.get(item.Request)
		if r.account == 0 {
			continue
		}
		messages := h.account(r.account).messagesOf(r)
		for i := range messages {
			h.addReceipt(&messages[i], e, item.Refusal)
		}
	}
	return nil
}

func (h *history) addReceipt(m *message, e *record.Receipts, code refusal.Code) {
	at := h.since(e.At)
	if code == refusal.Replayed || code == refusal.PlacementsShed && m.isCancel {
		code = refusal.None // both codes say that the validator has this message
	}
	slot := &m.receipts[0]
	if slot.present {
		slot = &m.receipts[1]
	}
	*slot = receipt{after: delayOf(at - m.scheduled), validator: e.Validator, refusal: code, present: true}

	if code == refusal.None {
		m.received = true
	} else {
		m.refusal = code
		m.refusedByHonest = m.refusedByHonest || !h.faults.lies(e.Validator, at)
	}
	if m.isCancel && !m.reachedSound {
		m.reachedSound = !h.faults.excuses(e.Validator, m.sentAt(), at)
	}
}

// find returns a party's account and order. Nothing of a flood is ever found.
func (h *history) find(p block.Party) (*account, *message) {
	a := h.byAddress[p.Account]
	if a == nil {
		return nil, nil
	}
	return a, a.find(p.Order)
}

// staleAfter is how long before a taker its maker's cancel must have been scheduled for
// their fill to be stale.
const staleAfter = 2 * time.Second

// noteFill reports whether this is the first time that any client holds a fill.
func (h *history) noteFill(height unit.Height, sequence uint32) (first bool) {
	if h.fills[height] == nil {
		h.fills[height] = new(big.Int)
	}
	held := h.fills[height]
	first = held.Bit(int(sequence)) == 0
	held.SetBit(held, int(sequence), 1)
	return first
}

func (h *history) addFill(d *record.Delivery, f *record.HeldFill) {
	first := h.noteFill(d.Height, f.Sequence)
	makerAccount, maker := h.find(f.Maker)
	takerAccount, taker := h.find(f.Taker)
	for _, m := range []*message{maker, taker} {
		if m != nil && first {
			m.held += f.Size
		}
	}
	if !f.HasBothOrders() {
		if first {
			h.tallyAt(h.since(d.At)).liquidationFills++
		}
		return
	}
	if _, known := h.firstFillAt[d.Height]; !known {
		h.firstFillAt[d.Height] = h.since(d.At)
	}
	if taker == nil {
		return
	}
	t := h.tallyAt(taker.scheduled)
	if f.ByTaker && taker.isCrossing && !taker.filled {
		taker.filled = true
		t.addCrossing(h, straggler{message: *taker, account: takerAccount, id: f.Taker.Order}, d)
	}
	if !first || maker == nil {
		return
	}
	t.fills++
	h.timeline.at(h.since(d.At)).fills++
	cancel := makerAccount.partnerOf(maker)
	if cancel == nil || cancel.scheduled >= taker.scheduled-staleAfter {
		return
	}
	if cancel.reachedSound {
		t.staleFills++
		t.stragglers.stale.add(straggler{message: *cancel, account: makerAccount, id: maker.partner})
	} else {
		t.excusedFills++
	}
}

func (h *history) addStatement(d *record.Delivery, s *block.Statement) {
	a := h.byAddress[s.Account]
	if a == nil {
		return
	}
	if a.Role == workload.Flooder {
		h.dust.add(d.Height, s)
		return
	}
	at := h.since(d.At)
	blockTime, known := h.cuts[d.Height]
	if !known {
		blockTime = at
	}
	for _, outcome := range s.Outcomes {
		m := a.find(outcome.ID)
		if m == nil {
			m = a.originalOf(outcome.ID)
		}
		if m == nil {
			continue
		}
		if !m.settled && outcome.Status == block.Cancelled {
			m.overtaken = outcome.Envelope == unit.Fingerprint{} && outcome.Filled == 0
		}
		m.settle(at, outcome.Reason)
		m.status = outcome.Status
		m.final = outcome.Filled
		if outcome.Status.Ends() {
			m.endedAt = blockTime
		}
		if outcome.Status != block.Cancelled {
			continue
		}
		// A cancel that succeeds shows only as its order's outcome.
		if cancel := a.partnerOf(m); cancel != nil {
			cancel.settle(at, refusal.None)
		}
	}
}

// settle takes a committed outcome of the message. Only its first counts.
func (m *message) settle(at time.Duration, reason refusal.Code) {
	if !m.settled {
		m.settled = true
		m.learntAt = at
		m.reason = reason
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
