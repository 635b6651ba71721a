package admission

// This file fetches the memory that a later call will read. Most of the Queue's time is the wait for that, and its
// callers take turns. Unlike the Queue's other methods, any goroutine may call these at any time. They change nothing.

import (
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
)

// Expect comes before a verdict on e, or the news that a lane has it.
func (q *Queue) Expect(e *envelope.Envelope) {
	q.ExpectCommitted(e)
	keys := q.keysAtTick.Load()
	if keys == nil {
		return
	}
	account := accountKey(e.Account)
	for i := range e.Actions {
		switch a := &e.Actions[i]; a.Kind {
		case envelope.Place:
			keys.fetch(orderKey(account, e.ID(i)))
		case envelope.Cancel:
			keys.fetch(orderKey(account, a.Target))
		}
	}
}

// ExpectCommitted comes before the news that a block has taken e.
func (q *Queue) ExpectCommitted(e *envelope.Envelope) { q.copies.fetch([]*envelope.Envelope{e}) }

// ExpectOutcomes comes before Followed or Fetched.
func (q *Queue) ExpectOutcomes(statements []block.Statement) {
	keys := q.keysAtTick.Load()
	if keys == nil {
		return
	}
	for i := range statements {
		account := accountKey(statements[i].Account)
		for j := range statements[i].Outcomes {
			keys.fetch(orderKey(account, statements[i].Outcomes[j].ID))
		}
	}
}
