package gossip

// This file tells admission what the book does: which orders are open, and which envelopes blocks have taken.

import (
	"context"
	"iter"
	"runtime"
	"slices"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/internal/orders/admission"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// maxBookNews bounds the blocks that admission has yet to hear of. Beyond it the book waits.
	maxBookNews = 64
	// It also waits while those blocks have maxUnheardOutcomes, since each keeps about 500 bytes of its block in memory.
	maxUnheardOutcomes = 1 << 20

	// Traders wait while admission hears of a block, so it hears of one in parts of this size.
	outcomesAtOnce  = 1024
	envelopesAtOnce = 512

	// A new book's orders are counted in parts of ordersAtOnce, of which partsAhead may wait.
	ordersAtOnce = 4096
	partsAhead   = 64
)

var messagesTaken = promauto.NewCounter(prometheus.CounterOpts{
	Name: "halyard_messages_total", Help: "Orders, cancels and other actions, in the blocks that a validator's book followed.",
})

type listedOrder struct {
	account unit.Address
	id      unit.ID
	name    unit.ClientID
	market  unit.Market
	isGuard bool
}

// followBook passes the book's news to admission, off the matcher's goroutine, for which every block waits.
func (p *Publisher) followBook(ctx context.Context) {
	defer close(p.stopped)
	for {
		select {
		case tell := <-p.bookNews:
			tell()
		case <-ctx.Done():
			return
		}
	}
}

func (p *Publisher) postBookNews(tell func()) {
	select {
	case p.bookNews <- tell:
	case <-p.stopped:
	}
}

func (p *Publisher) awaitRoomForNews() {
	for p.unheardOutcomes.Load() >= maxUnheardOutcomes {
		select {
		case <-p.heardWake:
		case <-p.stopped:
			return
		}
	}
}

// Unheeded says that the block of the next Took may have left cancels of those envelopes undone.
func (p *Publisher) Unheeded(envelopes []*envelope.Envelope) {
	p.postBookNews(func() {
		for part := range slices.Chunk(envelopes, envelopesAtOnce) {
			p.write(func(unit.Time) { p.queue.Unheeded(part) })
		}
	})
}

// Took says that the book has followed a block with that time, which took those envelopes and had those outcomes.
// Terms has those of each outcome, by its sequence in the block.
func (p *Publisher) Took(cutTime unit.Time, envelopes []*envelope.Envelope, statements []block.Statement, terms []match.Terms) {
	outcomes := int64(len(terms))
	p.awaitRoomForNews()
	p.unheardOutcomes.Add(outcomes)
	p.postBookNews(func() {
		defer p.heardWake.raise()
		defer p.unheardOutcomes.Add(-outcomes)
		for part := range slices.Chunk(envelopes, envelopesAtOnce) {
			p.tookEnvelopes(cutTime, part)
		}
		for part := range p.inParts(statements) {
			p.write(func(unit.Time) { p.queue.Followed(part, terms) })
			// Go would otherwise preempt this goroutine, most likely with the lock held. Traders, verification
			// and the next commit would all wait until it had a core again.
			if keepsUp := len(p.bookNews) == 0; keepsUp {
				runtime.Gosched()
			}
		}
		p.write(func(unit.Time) { p.queue.Reached(cutTime) })
	})
}

// inParts yields the statements of about outcomesAtOnce at a time, once admission has fetched what it will need for them.
func (p *Publisher) inParts(statements []block.Statement) iter.Seq[[]block.Statement] {
	return func(yield func([]block.Statement) bool) {
		for len(statements) > 0 {
			count := 0
			for outcomes := 0; count < len(statements) && outcomes < outcomesAtOnce; count++ {
				outcomes += 1 + len(statements[count].Outcomes)
			}
			if p.queue.ExpectOutcomes(statements[:count]); !yield(statements[:count]) {
				return
			}
			statements = statements[count:]
		}
	}
}

func (p *Publisher) tookEnvelopes(cutTime unit.Time, envelopes []*envelope.Envelope) {
	rules := &p.cfg.Genesis.Rules
	var premature []*envelope.Envelope
	messages := 0
	for _, e := range envelopes {
		p.queue.ExpectCommitted(e)
		messages += len(e.Actions)
		if admission.HeededFrom(e, rules) > cutTime {
			premature = append(premature, e)
		}
	}
	messagesTaken.Add(float64(messages))
	p.write(func(unit.Time) {
		p.queue.Committed(envelopes)
		for _, e := range premature {
			p.queue.CommittedTooSoon(e, admission.HeededFrom(e, rules))
		}
		p.assurance.news.Store(struct{}{})
	})
}

// Fetched gives the statements of a block with that time. They came from a peer, because the book has not followed the block.
func (p *Publisher) Fetched(cutTime unit.Time, statements []block.Statement) {
	p.postBookNews(func() {
		for part := range p.inParts(statements) {
			p.write(func(now unit.Time) { p.queue.Fetched(cutTime, part, now) })
		}
	})
}

// Summarise reads a book that is about to replace this validator's. It is given a function that
// lists every open order. Once the book is in place, the caller calls what Summarise returned.
func (p *Publisher) Summarise(list func(add func(unit.Address, unit.ID, unit.ClientID, unit.Market, bool))) (adopted func(cutTime unit.Time)) {
	summary := SummaryOf(list)
	return func(cutTime unit.Time) { p.Adopt(summary, cutTime) }
}

// SummaryOf is the first half of Summarise, which needs no Publisher.
// The orders are counted on another goroutine, beside the restoring of the book that lists them.
func SummaryOf(list func(add func(unit.Address, unit.ID, unit.ClientID, unit.Market, bool))) *admission.Book {
	const ordersAhead = 12
	summary := admission.NewBook()
	parts := make(chan []listedOrder, partsAhead)
	var counting sync.WaitGroup
	counting.Go(func() {
		for part := range parts {
			for i, o := range part {
				later := &part[min(i+ordersAhead, len(part)-1)]
				summary.Expect(later.account, later.id)
				summary.Add(o.account, o.id, o.name, o.market, o.isGuard)
			}
		}
	})
	var part []listedOrder
	list(func(account unit.Address, id unit.ID, name unit.ClientID, market unit.Market, isGuard bool) {
		part = append(part, listedOrder{account, id, name, market, isGuard})
		if len(part) == ordersAtOnce {
			parts <- part
			part = make([]listedOrder, 0, ordersAtOnce)
		}
	})
	parts <- part
	close(parts)
	counting.Wait()
	return summary
}

// Adopt is the second half of Summarise.
func (p *Publisher) Adopt(summary *admission.Book, cutTime unit.Time) {
	p.postBookNews(func() {
		p.write(func(now unit.Time) { p.queue.Adopt(summary, cutTime, now) })
	})
}
