package report

import (
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/lab/record"
	"github.com/halyard-exchange/halyard/lab/workload"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A message is one placement or one cancel, with all that its client has learnt of it.
//
// An overload leaves tens of millions of messages unanswered, and they must be kept until the log
// ends. A message therefore holds no pointer, so that the garbage collector need not look at it.
type message struct {
	scheduled time.Duration
	// partner is the ID of an order's cancel, or of a cancel's order. It is 0 if there is none.
	partner unit.ID
	// endedAt is the time of the block that ended an order.
	endedAt time.Duration
	// learntAt is when the client held the message's first outcome.
	learntAt time.Duration
	// final is an order's filled size by its latest outcome, and held is the size of the fills that clients hold.
	final, held unit.Lots

	late      delay
	receipts  [2]receipt // the first and the latest
	validator unit.Validator

	status  block.Status // of the latest outcome
	reason  refusal.Code // of the first outcome
	refusal refusal.Code // of the latest receipt that refused it

	isCancel, isCrossing bool
	hasCancelBeside      bool // its envelope has one, and so its receipt waits
	received             bool // by any validator
	refusedByHonest      bool
	reachedSound         bool // see faultSchedule.excuses
	settled              bool // it has a committed outcome
	overtaken            bool // an order's first outcome was caused by its cancel, before any block had read the order
	filled               bool // the client of a crossing IOC holds a fill
	counted              bool
}

// A delay is a time since a message's scheduled send, in tenths of a millisecond.
type delay int32

func delayOf(d time.Duration) delay     { return delay(d.Round(tenth) / tenth) }
func (d delay) duration() time.Duration { return time.Duration(d) * tenth }

type receipt struct {
	after     delay
	validator unit.Validator
	refusal   refusal.Code
	present   bool
}

func (m *message) sentAt() time.Duration { return m.scheduled + m.late.duration() }

// committed reports whether a block has read the message itself. A cancel gives its order an
// outcome even if every validator refused that order, and such an outcome is not the order's own.
func (m *message) committed() bool {
	if m.overtaken {
		return m.received
	}
	return m.settled || m.held > 0
}

// noRoom lists the reasons by which a block sheds load.
var noRoom = []refusal.Code{
	refusal.TooManyOrders, refusal.RateLimited, refusal.BlockFull, refusal.NonceTooOld, refusal.CancelOnly,
}

// accepted reports whether the message has a committed outcome other than a lack of room.
func (m *message) accepted() bool { return m.committed() && !slices.Contains(noRoom, m.reason) }

// isComplete reports whether the log can say nothing more that would change how the message counts.
func (m *message) isComplete() bool {
	if m.isCancel {
		return m.settled
	}
	awaitsItsFill := m.isCrossing && m.final > 0 && !m.filled
	return m.accepted() && m.status.Ends() && m.held >= m.final && !awaitsItsFill
}

// An account has the messages of one trader that are not yet counted, in order of ID.
type account struct {
	*workload.Account
	key       int64 // in the validators' traces
	ids       []unit.ID
	messages  []message
	sweepAt   int // the number of messages at which the complete ones are next counted and dropped
	failovers []*record.Failover
	lastGap   unit.Time           // when its client last went on without some blocks, as a visitor does when it comes back
	originals map[unit.ID]unit.ID // of the cancels that were signed again, by their new IDs
}

// find returns nil if the message was never sent, or has been counted and dropped. The pointer is
// good until the account's next message is added.
func (a *account) find(id unit.ID) *message {
	i, found := slices.BinarySearch(a.ids, id)
	if !found {
		return nil
	}
	return &a.messages[i]
}

func (a *account) partnerOf(m *message) *message {
	if m.partner == 0 {
		return nil
	}
	return a.find(m.partner)
}

// messagesOf returns those of a request's messages that are still kept.
func (a *account) messagesOf(r request) []message {
	from, _ := slices.BinarySearch(a.ids, r.firstID)
	to := from
	for to < len(a.ids) && a.ids[to] < r.firstID+unit.ID(r.messages) {
		to++
	}
	return a.messages[from:to]
}

// dropCounted forgets the messages that have been counted.
func (a *account) dropCounted() {
	kept := 0
	for i := range a.messages {
		if !a.messages[i].counted {
			a.ids[kept] = a.ids[i]
			a.messages[kept] = a.messages[i]
			kept++
		}
	}
	a.ids = a.ids[:kept]
	a.messages = a.messages[:kept]
}

// A request says where to find the messages that a receipt is about.
type request struct {
	firstID  unit.ID
	account  uint32 // 0 if none of its messages counts, as in a flood
	messages uint32
}

// A requestTable holds the latest requests by number, in pages. It keeps 33 million, which is
// minutes of the heaviest load and far longer than a receipt can take.
type requestTable map[uint64]*[requestsPerPage]request

const (
	requestsPerPage = 1 << 16
	requestPages    = 512
)

func (t requestTable) set(number uint64, r request) {
	page := number / requestsPerPage
	if t[page] == nil {
		t[page] = new([requestsPerPage]request)
		delete(t, page-requestPages)
	}
	t[page][number%requestsPerPage] = r
}

func (t requestTable) get(number uint64) request {
	page := t[number/requestsPerPage]
	if page == nil {
		return request{}
	}
	return page[number%requestsPerPage]
}
