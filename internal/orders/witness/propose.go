package witness

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/milestone"
	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/internal/orders/voter"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// maxAttempts is how many cuts a proposer tries before it gives up.
	maxAttempts = 3
	// ownBookWait is how long a proposer waits for its book to follow the last
	// block, before it borrows a cut instead.
	ownBookWait = 150 * time.Millisecond
	// fetchWait is how long a witness has to deliver a result before others are asked too.
	fetchWait = 150 * time.Millisecond
	// loanWait is how long a borrower waits for any lender.
	loanWait = 500 * time.Millisecond
	// refusalWait is how long signatures are awaited once f+1 have refused.
	refusalWait = 900 * time.Millisecond
	// A cut has stalled if it has no certificate after refusalWait, nor after
	// stallFactor times as long as the proposer took to witness it itself.
	stallFactor = 3
	// retryTime is the least time that another attempt needs. With less left, a stalled cut is awaited.
	retryTime = 500 * time.Millisecond
	// An early round is given up after earlyLife.
	earlyLife = 3 * time.Second
	// A cut that has been witnessed is proposed if it is no older than cutLife when the turn begins. Witnesses allow maxBehind.
	cutLife = 2500 * time.Millisecond
	// A cut is old if most lanes have batches that it leaves out, and that have waited for oldAfter.
	oldAfter = 700 * time.Millisecond
)

// answer is a *loan, *verdict or *result, and its sender.
type answer struct {
	from    unit.Validator
	message any
}

// answers queues them for the proposer. Each sender has room for a fixed
// number, so that liars cannot crowd out the honest. A result may be as large
// as a block, so one is taken only from a witness that has been asked for it.
type answers struct {
	queue   chan answer
	sent    []atomic.Int32 // by sender
	fetched []atomic.Bool  // by sender: it has been asked for a result, and has not given one since
}

// answersEach is a loan, a verdict and a result for each attempt, and for a cut that is taken over.
const answersEach = 3 * (maxAttempts + 1)

func newAnswers(validators int) *answers {
	return &answers{
		queue:   make(chan answer, validators*answersEach),
		sent:    make([]atomic.Int32, validators),
		fetched: make([]atomic.Bool, validators),
	}
}

func (s *Service) answered(from unit.Validator, message any) {
	a := s.answers.Load()
	if a == nil {
		return
	}
	if _, isResult := message.(*result); isResult {
		asked := a.fetched[from].Swap(false)
		if !asked {
			return
		}
	}
	count := a.sent[from].Add(1)
	if count <= answersEach {
		a.queue <- answer{from, message}
	}
}

// early is a round that was begun before its block's parent had committed.
type early struct {
	slot
	stop context.CancelFunc
	done chan struct{}
	// These are set before done is closed.
	txs     [][]byte
	err     error
	cutTime unit.Time // of its last attempt
}

// Prepare begins the round for the block after expected, if this validator is
// the next to propose. That is either a proposal that awaits its votes, or the
// head while another's turn is being passed over. It returns at once.
func (s *Service) Prepare(expected voter.Head) {
	if !s.proposing.TryLock() {
		return
	}
	defer s.proposing.Unlock()
	live, next := s.serving.Load(), slotAfter(expected)
	if live == nil || s.Genesis.IsProtocol1(next.Height) || (s.early != nil && s.early.slot == next) {
		return
	}
	if self, height := int(s.Self), uint64(next.Height); !live.turns.OpensNext(self, height) && !live.turns.MayPropose(self, height) {
		return
	}
	s.abandon()
	usual, release := context.WithTimeout(live.ctx, earlyLife)
	ctx, stop := s.withMatchTime(usual, next.Height)
	e := &early{slot: next, stop: stop, done: make(chan struct{})}
	s.early = e
	go func() {
		defer close(e.done)
		defer release()
		if s.isCalm() { // Otherwise the round may need all the time that there is.
			s.awaitCutTime(ctx, expected)
		}
		e.txs, e.err = s.round(ctx, expected)
		e.cutTime = s.lastRequest
	}()
}

func (s *Service) abandon() {
	if s.early != nil {
		s.early.stop()
		<-s.early.done
		s.early = nil
	}
}

// Propose returns the transactions of the block after the head, from the round
// that Prepare began if that will do. It fails if it has no block when
// ctx ends, or after the allowance for its match if ctx has a deadline.
func (s *Service) Propose(ctx context.Context) ([][]byte, error) {
	s.proposing.Lock()
	defer s.proposing.Unlock()
	defer s.abandon()
	head := s.Head.Load()
	txs, err := s.blockAfter(ctx, head)
	s.noteProposal(txs)
	return txs, err
}

func (s *Service) blockAfter(ctx context.Context, head voter.Head) ([][]byte, error) {
	ctx, cancel := s.withMatchTime(ctx, head.Height+1)
	defer cancel()
	if e := s.early; e != nil && e.slot == slotAfter(head) {
		defer context.AfterFunc(ctx, e.stop)()
		turnBegan := time.Now()
		<-e.done
		isFinal := e.txs != nil || errors.Is(e.err, errFewSigned) // After any other failure there is another round.
		// A fresher cut would have every book undo this match and make a larger one, while no block commits.
		if isFinal && turnBegan.Sub(e.cutTime.Clock()) < cutLife {
			return e.txs, e.err
		}
	}
	s.abandon()
	return s.round(ctx, head)
}

// round gets the block after head witnessed.
func (s *Service) round(ctx context.Context, head voter.Head) ([][]byte, error) {
	if err := watch.Sleep(ctx, time.Until(head.Earliest().Clock())); err != nil {
		return nil, fmt.Errorf("waiting out the block interval: %w", context.Cause(ctx))
	}
	a := newAnswers(len(s.Genesis.Validators))
	s.answers.Store(a)
	defer s.answers.Store(nil)

	if q := s.inheritance(head); q != nil {
		if txs, err := s.gather(ctx, head, &request{q.slot, q.Time, s.Self, q.Cut}, a, false); err == nil {
			return txs, nil
		}
	}

	var failures error
	var own []block.Cut // those of this validator's own cuts that have been tried
	for attempt := 0; attempt < maxAttempts && ctx.Err() == nil; attempt++ {
		source, cut := s.findCut(ctx, head, own, a.queue)
		if source == s.Self {
			own = append(own, cut)
		}
		began := time.Now()
		s.lastRequest = s.requestTime(head, unit.TimeOf(began))
		alone := attempt == 0 && source == s.Self && s.isCalm()
		txs, err := s.gather(ctx, head, &request{slotAfter(head), s.lastRequest, source, cut}, a, alone)
		if errors.Is(err, errFewSigned) {
			return nil, err // Another cut would have no more witnesses, and the empty block must be in time.
		}
		switch {
		case source == s.Self, ctx.Err() != nil && time.Since(began) < refusalWait: // the cut had no fair trial
		case err == nil:
			s.lenders.served(source)
		default:
			s.lenders.failed(source, len(s.Genesis.Validators)/3)
		}
		if err == nil {
			return txs, nil
		}
		failures = errors.Join(failures, fmt.Errorf("validator %d's cut: %w", source, err))
	}
	return nil, errors.Join(failures, context.Cause(ctx))
}

// requestTime is the time for a cut that is taken now. It names the request, so it differs from the last one's.
// It is later too, unless the clock has been set back.
func (s *Service) requestTime(head voter.Head, now unit.Time) unit.Time {
	earliest := max(now, head.Earliest())
	if s.lastRequest > earliest+maxAhead {
		return earliest
	}
	return max(earliest, s.lastRequest+1)
}

// inheritance returns the request of an earlier proposer that had the block after head witnessed and then lied.
//
// The books still hold its match. A fresher cut would have them undo that and match more, and each lie would make the
// next round slower. After any other failure, the cut itself may be to blame. A stale cut is not worth a block.
func (s *Service) inheritance(head voter.Head) *takenUp {
	q := s.lastMatched(slotAfter(head)).Load()
	if q == nil || q.slot != slotAfter(head) || !s.Outlook.IsLiar(q.proposer) {
		return nil
	}
	if time.Since(q.Time.Clock()) >= cutLife || s.Lanes.LeftWaiting(q.Cut) >= oldAfter {
		return nil
	}
	return q
}

// findCut picks the cut for one attempt, given the validator's own cuts that have
// failed. While it is current it tries its own cut and then its fallback. Otherwise,
// and after those, it borrows. Its own are also the last resort.
func (s *Service) findCut(
	ctx context.Context, head voter.Head, failed []block.Cut, answers <-chan answer,
) (unit.Validator, block.Cut) {
	nextOwn := s.firstCut
	if len(failed) > 0 {
		nextOwn = s.fallback
	}
	const ownCuts = 2
	if len(failed) < ownCuts && !s.Lanes.Behind() && s.bookIsCurrent(ctx, head) {
		cut := nextOwn(head)
		if len(failed) == 0 || !slices.Equal(cut, failed[0]) {
			return s.Self, cut
		}
	}
	if lender, cut, ok := s.borrow(ctx, head, answers); ok {
		return lender, cut
	}
	return s.Self, nextOwn(head)
}

// loanLooksFalse reports whether this validator has caught up since it borrowed a
// cut, and still cannot read that cut. A lying lender can name batches that nobody
// has, and witnesses cannot tell those from late ones.
func (s *Service) loanLooksFalse(head voter.Head, q *request) bool {
	if taken := s.lastMatched(q.slot).Load(); taken != nil && taken.Time == q.Time {
		return false
	}
	book := s.Replica.Position.Load()
	bookIsReady := book.At(head.Height) || book.Expects(head.Height, q.Parent)
	return bookIsReady && !s.Lanes.Behind()
}

func (s *Service) isCalm() bool {
	return s.Outlook.IsCalm() && s.timing.readsPromptly() && !s.WaitsForLaggards()
}

// fallbackMayDoBetter reports whether a stalled cut is worth giving up. It is if a witness has refused it, and so
// has sent what it lacked. It is also if some validator lacks only the batches that the fallback leaves out, since liars
// may have given those to this validator alone. Otherwise the witnesses are only slow, and should be left to finish.
func (s *Service) fallbackMayDoBetter(head voter.Head, cut block.Cut, t *tally) bool {
	if t.refusing > 0 {
		return true
	}
	inBoth := slices.Clone(cut)
	for i, tip := range s.fallback(head) {
		if tip.Before(cut[i]) {
			inBoth[i] = tip
		}
	}
	return s.Lanes.HoldsOnlyPart(head.State.Cut(), inBoth, cut)
}

func (s *Service) bookIsCurrent(ctx context.Context, head voter.Head) bool {
	ctx, cancel := context.WithTimeout(ctx, ownBookWait)
	defer cancel()
	if at := s.Replica.Position.Load(); at.Height+2 < head.Height {
		return false
	}
	_, current := s.parentOf(ctx, slotAfter(head))
	return current
}

// borrow asks everyone for a cut. Only those whose book and gossip are current offer one.
func (s *Service) borrow(ctx context.Context, head voter.Head, answers <-chan answer) (unit.Validator, block.Cut, bool) {
	ctx, cancel := context.WithTimeout(ctx, loanWait)
	defer cancel()
	s.Control.Broadcast(mesh.KindBorrow, (&borrow{slotAfter(head)}).Append(nil))
	offers := map[unit.Validator]block.Cut{}
	for {
		select {
		case a := <-answers:
			if l, ok := a.message.(*loan); ok && l.slot == slotAfter(head) && !s.lenders.shuns(a.from) && !s.Outlook.IsLiar(a.from) {
				if offers[a.from] = l.Cut; s.lenders.takeAtOnce(a.from) {
					return a.from, l.Cut, true
				}
			}
		case <-ctx.Done():
			if len(offers) == 0 {
				s.lenders = lenders{} // the shunned may be all that there is
				return 0, nil, false
			}
			lender := slices.Sorted(maps.Keys(offers))[rand.IntN(len(offers))]
			return lender, offers[lender], true
		}
	}
}

// gather asks everyone to witness a cut, and collects the block. If alone is set, this validator's own match is
// enough, and the block then has no certificate.
func (s *Service) gather(
	ctx context.Context, head voter.Head, q *request, answers *answers, alone bool,
) ([][]byte, error) {
	msg := q.Append(nil)
	s.Control.Broadcast(mesh.KindRequest, msg)
	s.send(s.Self, mesh.KindRequest, msg)

	t, began := newTally(s.Genesis, q.Time), time.Now()
	askNext := func() {
		if witness, ok := t.nextToAsk(); ok {
			answers.fetched[witness].Store(true)
			s.send(witness, mesh.KindFetch, (&fetch{t.leader.header}).Append(nil))
		}
	}
	impatience := time.NewTicker(fetchWait)
	defer impatience.Stop()
	var stalled <-chan time.Time // nil until this validator has signed
	var loanDue <-chan time.Time // nil unless the cut is borrowed
	if q.Source != s.Self {
		loanDue = time.After(refusalWait)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var signingOver <-chan struct{} // nil until there is a block that could do with more signatures
	saved := make(chan bool, 1)
	// Laggards can sign an old cut, and may be the first to. Only the later signatures would show that they are not needed.
	wantsAll := s.WaitsForLaggards() && s.Lanes.NeedsLaggard(head.State.Cut())
	for {
		select {
		case a := <-answers.queue:
			switch m := a.message.(type) {
			case *verdict:
				t.count(a.from, m)
				if a.from == s.Self && m.Request == q.Time && m.Signed {
					took := time.Since(began)
					if own := s.desks[s.Self].signed.Load(); alone && own != nil && own.Header.Hash() == m.Header {
						s.timing.roundEnded(took)
						return block.Txs(&own.Header, own.EncodedBody, nil), nil
					}
					stalled = time.After(max(refusalWait, stallFactor*took) - took)
				}
			case *result:
				t.keep(m)
			}
		case <-signingOver:
			signingOver = make(chan struct{}) // The closed one would fire again, and nil would begin the wait anew.
			txs := t.txs()
			if s.headerToSave(txs) != nil && s.needsMoreSigners(head, q.Cut) {
				return nil, errFewSigned
			}
			go func() { saved <- s.awaitSaved(ctx, &head, txs) }()
		case isSaved := <-saved:
			if isSaved {
				milestone.Certified.Passed(t.request)
				return t.txs(), nil
			}
		case <-impatience.C:
			for range max(1, t.leader.asked) { // doubling, so that f who sign and do not deliver cost log f waits
				askNext()
			}
		case <-loanDue:
			if !t.certified() && hasTimeToRetry(ctx) && s.loanLooksFalse(head, q) {
				return nil, errors.New("its batches did not come")
			}
		case <-stalled:
			if !t.certified() && hasTimeToRetry(ctx) && s.fallbackMayDoBetter(head, q.Cut, t) {
				return nil, fmt.Errorf("it stalled when power %d had signed and %d refused", t.leader.power, t.refusing)
			}
		case <-ctx.Done():
			return nil, fmt.Errorf("in the time allowed, power %d signed and %d refused", t.leader.power, t.refusing)
		}
		if t.leader.asked == 0 && (!alone || t.certified()) {
			askNext()
		}
		txs := t.txs()
		if txs != nil && !wantsAll && s.headerToSave(txs) == nil {
			milestone.Certified.Passed(t.request)
			return txs, nil
		}
		if txs != nil && signingOver == nil {
			var wait time.Duration
			if wantsAll || s.needsMoreSigners(head, q.Cut) {
				wait = signingTimeLeft(time.Since(began))
			}
			signingOver = s.endOfSigning(ctx, head, wait)
		}
		if t.lost(time.Since(began) < refusalWait) {
			return nil, errors.New("the witnesses refused it")
		}
	}
}
