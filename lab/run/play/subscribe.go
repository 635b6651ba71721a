package play

import (
	"context"
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/lab/workload"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A feed is one of the two streams that a client reads. They move apart when a
// validator's book trails its ledger.
type feed int

const (
	fillFeed feed = iota
	outcomeFeed
	feeds
)

// mergeAt is the number of subscriptions to one feed at which a line merges them.
const mergeAt = 4

// A place is how far an account has read in a feed.
type place struct {
	next         unit.Height
	readTo       unit.Time     // of the last block that it has read
	subscription *subscription // the newest that has served it; nil if it needs one
	toldBy       *subscription // which told it of the height before next
	notKept      int           // how often it has been refused as not kept since it last read a height
	behind       int           // and as catching up
}

func (p *place) needsSubscription() bool {
	return p.subscription == nil || p.subscription.ctx.Err() != nil
}

// A subscription reads one feed over one line, for a fixed set of accounts.
//
// Accounts that join a line get a new one, so that their catching up delays nobody.
// When a line has too many it opens one for all its accounts, which takes each over on
// drawing level with it. Until then both run, and whichever is first tells the account
// of a height. A subscription ends when no account has a use for it.
type subscription struct {
	line      *line
	feed      feed
	serial    int // greater in a line's newer subscriptions
	merging   bool
	accounts  []*account
	byAddress map[unit.Address]*account
	ctx       context.Context
	end       context.CancelFunc
}

// reads reports whether an account follows commits. Of flooders only those of dust do,
// so that the report can tell their resting orders from the rest.
func (p *Player) reads(a *account) bool {
	if a.Role == workload.Flooder {
		return p.Workload.Events[a.Event].(workload.Flood).Style == workload.Dust
	}
	return a.Role != workload.Counterparty
}

// serves reports whether a is on s's line, and has not moved on to a newer subscription.
func (s *subscription) serves(a *account) bool {
	current := a.places[s.feed].subscription
	return current != nil && current.line == s.line && current.serial <= s.serial
}

func (s *subscription) useless() bool {
	for _, a := range s.accounts {
		if s.serves(a) {
			return s.ctx.Err() != nil
		}
	}
	return true
}

// subscribe brings every line's subscriptions to a feed up to date with its accounts, but for visitors.
func (p *Player) subscribe(f feed) {
	joiners, crowded := map[*line][]*account{}, map[*line][]*account{}
	hasChanged := p.hasMoved[f]
	p.hasMoved[f] = false
	for _, l := range p.lines {
		before := len(l.subscriptions[f])
		if l.prune(f); len(l.subscriptions[f]) >= mergeAt && !l.merging(f) {
			crowded[l] = nil
		}
		hasChanged = hasChanged || len(l.subscriptions[f]) < before
	}
	if !hasChanged && len(crowded) == 0 {
		return // Every send would wait for the pass over all accounts.
	}
	for _, a := range p.accounts {
		l := a.lines[0]
		if a.visit != nil || !p.reads(a) || l.down() {
			continue
		}
		if a.places[f].needsSubscription() {
			joiners[l] = append(joiners[l], a)
		} else if members, ok := crowded[l]; ok {
			crowded[l] = append(members, a)
		}
	}
	for l, accounts := range crowded {
		if len(accounts) > 0 {
			s := p.openSubscription(l, f, accounts)
			s.merging, l.subscriptions[f] = true, append(l.subscriptions[f], s)
		}
	}
	for l, accounts := range joiners {
		s := p.openSubscription(l, f, accounts)
		l.subscriptions[f] = append(l.subscriptions[f], s)
		for _, a := range accounts {
			a.places[f].subscription = s
		}
	}
}

func (l *line) prune(f feed) {
	hasEnded := func(s *subscription) bool {
		if s.useless() {
			s.end()
		}
		return s.ctx.Err() != nil
	}
	l.subscriptions[f], l.visits[f] = slices.DeleteFunc(l.subscriptions[f], hasEnded), slices.DeleteFunc(l.visits[f], hasEnded)
}

// merging reports whether a merge has yet to replace the subscriptions before it.
func (l *line) merging(f feed) bool {
	return slices.ContainsFunc(l.subscriptions[f][1:], func(s *subscription) bool { return s.merging })
}

func (p *Player) openSubscription(l *line, f feed, accounts []*account) *subscription {
	l.subscribed++
	s := &subscription{line: l, feed: f, serial: l.subscribed, accounts: accounts, byAddress: map[unit.Address]*account{}}
	s.ctx, s.end = context.WithCancel(l.ctx)
	from := accounts[0].places[f].next
	for _, a := range accounts {
		s.byAddress[a.address] = a
		from = min(from, a.places[f].next)
	}
	p.workers.Go(func() { p.read(s, from) })
	return s
}

// advance moves the accounts that were waiting for height past it.
// It also takes over those that an older subscription has just told of that height.
func (s *subscription) advance(height unit.Height, cut unit.Time, now time.Time) {
	for _, a := range s.accounts {
		if !s.serves(a) {
			continue
		}
		place := &a.places[s.feed]
		if place.next == height {
			place.next, place.toldBy, place.notKept, place.behind = height+1, s, 0, 0
			if s.feed == fillFeed {
				a.heard = now
				a.route.Cuts(place.readTo, cut, now)
			}
			place.readTo = max(place.readTo, cut)
		}
		if place.next == height+1 {
			place.subscription = s
		}
	}
}

// told returns the account at an address if advance has just moved it past that height, and else nil.
func (s *subscription) told(address unit.Address, height unit.Height) *account {
	a := s.byAddress[address]
	if a == nil || a.places[s.feed].toldBy != s || a.places[s.feed].next != height+1 {
		return nil
	}
	return a
}
