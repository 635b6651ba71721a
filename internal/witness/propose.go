package witness

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/halyard-exchange/halyard/internal/milestone"
	"github.com/halyard-exchange/halyard/internal/replica"
	"github.com/halyard-exchange/halyard/internal/voter"
	"github.com/halyard-exchange/halyard/internal/watch"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// maxAttempts is how many cuts a proposer tries before it gives up.
	maxAttempts = 3
	// ownBookWait is how long a proposer waits for its book to follow the last
	// block, before it borrows a cut instead.
	ownBookWait = 150 * time.Millisecond
	// fetchWait is how long a witness has to deliver a result before the next is asked too.
	fetchWait = 150 * time.Millisecond
	// loanWait is how long a borrower waits for any lender.
	loanWait = 500 * time.Millisecond
	// refusalWait is how long signatures are awaited once f+1 have refused.
	refusalWait = 900 * time.Millisecond
)

// answer is a *loan, *verdict or *result, and its sender.
type answer struct {
	from    unit.Validator
	message any
}

// answers queues them for the proposer. Each sender has room for a fixed
// number, so that liars cannot crowd out the honest.
type answers struct {
	queue chan answer
	sent  []atomic.Int32 // by sender
}

const answersEach = 3 * maxAttempts

func newAnswers(validators int) *answers {
	return &answers{make(chan answer, validators*answersEach), make([]atomic.Int32, validators)}
}

func (s *Service) answered(from unit.Validator, message any) {
	if a := s.answers.Load(); a != nil && a.sent[from].Add(1) <= answersEach {
		a.queue <- answer{from, message}
	}
}

// Propose runs the round for the block after the head, and returns that
// block's transactions. It fails if it has no certificate when ctx ends. Calls
// must not overlap.
func (s *Service) Propose(ctx context.Context) ([][]byte, error) {
	head := s.Head.Load()
	if err := watch.Sleep(ctx, time.Until(head.Earliest().Clock())); err != nil {
		return nil, fmt.Errorf("waiting out the block interval: %w", err)
	}
	a := newAnswers(len(s.Genesis.Validators))
	s.answers.Store(a)
	defer s.answers.Store(nil)

	var failures error
	for attempt := 0; attempt < maxAttempts && ctx.Err() == nil; attempt++ {
		source, cut := s.findCut(ctx, head, attempt, a.queue)
		txs, err := s.gather(ctx, head, source, cut, a.queue)
		if err == nil {
			return txs, nil
		}
		failures = errors.Join(failures, fmt.Errorf("validator %d's cut: %w", source, err))
		s.shun(source)
	}
	return nil, errors.Join(failures, ctx.Err())
}

// findCut prefers this validator's own cut, unless that has failed or there is
// reason to think that it will. Its own is also the last resort.
func (s *Service) findCut(ctx context.Context, head voter.Head, attempt int, answers <-chan answer) (unit.Validator, block.Cut) {
	if attempt > 0 || s.Lanes.Behind() || !s.bookIsCurrent(ctx, head) {
		if lender, cut, ok := s.borrow(ctx, head, answers); ok {
			return lender, cut
		}
	}
	return s.Self, s.choose(head)
}

func (s *Service) bookIsCurrent(ctx context.Context, head voter.Head) bool {
	ctx, cancel := context.WithTimeout(ctx, ownBookWait)
	defer cancel()
	at, _ := s.Replica.Position.Await(ctx, func(p replica.Position) bool { return !p.At(head.Height - 1) })
	return at.At(head.Height)
}

// borrow asks everyone for a cut, and takes the first offered: that of the
// nearest validator whose book and gossip are current.
func (s *Service) borrow(ctx context.Context, head voter.Head, answers <-chan answer) (unit.Validator, block.Cut, bool) {
	ctx, cancel := context.WithTimeout(ctx, loanWait)
	defer cancel()
	s.Control.Broadcast(kindBorrow, (&borrow{head.Height + 1}).Append(nil))
	for {
		select {
		case a := <-answers:
			if l, ok := a.message.(*loan); ok && l.Height == head.Height+1 && !slices.Contains(s.shunned, a.from) {
				return a.from, l.Cut, true
			}
		case <-ctx.Done():
			s.shunned = nil // they may be all that there is
			return 0, nil, false
		}
	}
}

// shun stops borrowing from a lender whose cut failed. A liar would otherwise
// only have to be the nearest. At most f are shunned at a time.
func (s *Service) shun(lender unit.Validator) {
	if lender != s.Self {
		s.shunned = append(s.shunned, lender)
		s.shunned = s.shunned[max(0, len(s.shunned)-len(s.Genesis.Validators)/3):]
	}
}

// gather asks everyone to witness a cut, and collects the block.
func (s *Service) gather(ctx context.Context, head voter.Head, source unit.Validator, cut block.Cut, answers <-chan answer) ([][]byte, error) {
	s.lastRequest = max(unit.TimeOf(time.Now()), head.Earliest(), s.lastRequest+1)
	msg := (&request{head.Height + 1, s.lastRequest, source, cut}).Append(nil)
	s.Control.Broadcast(kindRequest, msg)
	s.send(s.Self, kindRequest, msg)

	t, began := newTally(s.Genesis, s.lastRequest), time.Now()
	askNext := func() {
		if witness, ok := t.nextToAsk(); ok {
			s.send(witness, kindFetch, (&fetch{t.leader.header}).Append(nil))
		}
	}
	impatience := time.NewTicker(fetchWait)
	defer impatience.Stop()
	for {
		select {
		case a := <-answers:
			switch m := a.message.(type) {
			case *verdict:
				t.count(a.from, m)
			case *result:
				t.keep(m)
			}
		case <-impatience.C:
			askNext()
		case <-ctx.Done():
			return nil, fmt.Errorf("in the time allowed, power %d signed and %d refused", t.leader.power, t.refusing)
		}
		if t.leader.asked == 0 {
			askNext()
		}
		if txs := t.txs(); txs != nil {
			milestone.Certified.Passed(t.request)
			return txs, nil
		}
		if t.lost(time.Since(began) < refusalWait) {
			return nil, errors.New("the witnesses refused it")
		}
	}
}
