package play

import (
	"slices"

	"github.com/halyard-exchange/halyard/lab/record"
	"github.com/halyard-exchange/halyard/lab/workload"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Most of a large venue's accounts are idle, and their owners are not connected. A validator would not stream to a
// million anyway. So the traders beyond the busiest are visitors: one connects to send a request, reads on until
// that must have had its answer, and leaves. The record has a gap for the heights that it was away.

const (
	// residents is how many traders stay connected throughout. It is the brief's number, and fits one filter.
	residents = 20_000
	// visitLength is how far past its last request a visitor reads, by the blocks' own times.
	visitLength = 3 * unit.Second
	// visitorTicks is after how many of the watcher's ticks the new visitors of a line get a subscription.
	// It is less than a block takes among several regions, so they wait for nothing.
	visitorTicks = 12
)

// A visit is what a visitor that is connected waits for.
type visit struct {
	lastSent   unit.Time
	unanswered int // orders of the preload
}

func (p *Player) isVisitor(a *account) bool {
	return a.Role == workload.Trader && a.Number > residents && a.bot == nil
}

// welcome connects a visitor that is about to send r, unless it is connected. It returns the gap that this ends, if any.
func (p *Player) welcome(a *account, r *request) (gap *record.Gap) {
	if a.visit == nil {
		validators := a.Validators
		if len(a.lines) > 0 { // It may have failed over.
			validators = a.validators()
		}
		p.connect(a, validators, r.sent)
		head, _ := p.prover.head()
		gap = &record.Gap{
			At: unit.TimeOf(r.sent), Account: uint32(a.Number), Validator: a.validator(), From: a.places[fillFeed].next, To: head + 1, Fills: true,
		}
		a.visit, a.places = new(visit), [feeds]place{{next: head + 1}, {next: head + 1}}
		p.accounts = append(p.accounts, a)
	}
	a.visit.lastSent = unit.TimeOf(r.sent)
	if r.source == workload.FromPreload {
		a.visit.unanswered += r.messages
	}
	return gap
}

// notePreloaded counts some of an account's preloaded orders as answered.
func (p *Player) notePreloaded(a *account, orders int) {
	p.progress.Preloaded += orders
	if a.visit != nil {
		a.visit.unanswered -= orders
	}
}

// dismissVisitors disconnects those that have nothing more to wait for.
func (p *Player) dismissVisitors() {
	p.accounts = slices.DeleteFunc(p.accounts, func(a *account) bool {
		if a.visit == nil || a.visit.unanswered > 0 || len(a.takers) > 0 || len(a.doubts.queue) > 0 ||
			min(a.places[fillFeed].readTo, a.places[outcomeFeed].readTo) < a.visit.lastSent+visitLength {
			return false
		}
		a.visit, a.recent = nil, nil
		a.places[fillFeed].subscription, a.places[outcomeFeed].subscription = nil, nil
		return true
	})
}

// subscribeVisitors gives the visitors that lack a subscription to a feed one for each line. It is never
// merged, since it ends when they have left, and the residents' would otherwise be opened again and again.
func (p *Player) subscribeVisitors(f feed) {
	joiners := map[*line][]*account{}
	for _, a := range p.accounts {
		if a.visit != nil && a.places[f].needsSubscription() && !a.lines[0].down() {
			joiners[a.lines[0]] = append(joiners[a.lines[0]], a)
		}
	}
	for l, all := range joiners {
		for accounts := range slices.Chunk(all, residents) {
			s := p.openSubscription(l, f, accounts)
			l.visits[f] = append(l.visits[f], s)
			for _, a := range accounts {
				a.places[f].subscription = s
			}
		}
	}
}
