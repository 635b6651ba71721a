package witness

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/milestone"
	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/internal/orders/replica"
	"github.com/halyard-exchange/halyard/internal/orders/voter"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// A cut's time may be this far from the witness's clock. Ahead is the
	// tighter, because the next block must wait for a time set in the future.
	maxAhead  = 500 * unit.Millisecond
	maxBehind = 3 * unit.Second
	// maxQuestions bounds the work that a proposer can ask for in one round.
	maxQuestions = 2 * maxAttempts
	// maxWork is how long a witness waits for what it needs to answer one question. A match that has begun is finished.
	maxWork = 5 * time.Second
	// A question from a round not yet reached here is held for as long as an early round may last. The proposer
	// does not ask again, and so would spend its turn waiting for a witness that had dropped the question.
	turnPoll  = 20 * time.Millisecond
	turnPolls = int(earlyLife / turnPoll)
	// After a longMatch the next round does not wait for the proposal, while books
	// would stand idle and the next block grow. After a shorter one its block would
	// only be ready too soon, and grow stale waiting for the vote on this one.
	longMatch = 125 * time.Millisecond
)

// errAbstain is a witness's silence: it cannot tell, or it was not asked properly.
var errAbstain = errors.New("abstaining")

// desk serves one proposer, one question at a time. A new question replaces
// the one in hand, so a peer can queue no work.
type desk struct {
	*Service
	proposer   unit.Validator
	inbox      *watch.Value[any]            // the newest *borrow or *arrival
	signed     atomic.Pointer[match.Result] // until it is fetched or its height is decided
	firstMatch atomic.Pointer[timedMatch]   // of the proposer's latest turn

	turn      turn // only serve uses these
	questions int
	matches   int // those of the questions whose cuts were matched
}

// An arrival is a request and the time at which it came, which may be long before the desk is free for it.
type arrival struct {
	*request
	at unit.Time
}

type turn struct {
	height uint64
	round  int32
}

func newDesk(s *Service, proposer unit.Validator) *desk {
	return &desk{Service: s, proposer: proposer, inbox: watch.New[any](nil)}
}

func (d *desk) serve(ctx context.Context, turns Turns) error {
	var last any
	for {
		question, err := d.inbox.Await(ctx, func(q any) bool { return q != last })
		if err != nil {
			return err
		}
		last = question
		current, stop := context.WithCancel(ctx)
		go func() {
			_, _ = d.inbox.Await(current, func(q any) bool { return q != question })
			stop()
		}()
		work, stopWork := context.WithTimeout(current, maxWork)
		switch q := question.(type) {
		case *borrow:
			d.lend(work, turns, q)
		case *arrival:
			d.witness(work, turns, q.request, q.at)
			d.holdSigned(current)
		}
		stopWork()
		stop()
	}
}

// ready waits until this validator can work on a block, checks that the
// proposer is entitled to ask, and returns what the block would follow.
func (d *desk) ready(ctx context.Context, turns Turns, s slot) (voter.Head, bool) {
	if d.Genesis.IsProtocol1(s.Height) || !d.awaitTurn(ctx, turns, s.Height) {
		return voter.Head{}, false
	}
	var now turn
	if now.height, now.round = turns.Round(); now != d.turn {
		d.turn = now
		d.questions = 0
		d.matches = 0
	}
	if d.questions++; d.questions > maxQuestions {
		return voter.Head{}, false
	}
	return d.parentOf(ctx, s)
}

// awaitTurn reports whether it is the proposer's turn at that height, or about
// to be. The proposer may be a block or a round ahead of this validator.
func (d *desk) awaitTurn(ctx context.Context, turns Turns, height unit.Height) bool {
	proposer := int(d.proposer)
	if _, err := d.Head.Await(ctx, func(h voter.Head) bool { return h.Height+2 >= height }); err != nil {
		return false
	}
	if turns.OpensNext(proposer, uint64(height)) {
		return true
	}
	_, err := d.Head.Await(ctx, func(h voter.Head) bool { return h.Height+1 >= height })
	for polls := 0; err == nil && polls < turnPolls && d.Head.Load().Height < height; polls++ {
		if turns.MayPropose(proposer, uint64(height)) {
			return true
		}
		err = watch.Sleep(ctx, turnPoll)
	}
	return false
}

func (d *desk) lend(ctx context.Context, turns Turns, q *borrow) {
	if head, ok := d.ready(ctx, turns, q.slot); ok && !d.Lanes.Behind() {
		d.send(d.proposer, mesh.KindLoan, (&loan{q.slot, d.choose(head)}).Append(nil))
	}
}

func (d *desk) witness(ctx context.Context, turns Turns, q *request, asked unit.Time) {
	milestone.Asked.Passed(q.Time)
	head, ok := d.ready(ctx, turns, q.slot)
	if !ok {
		return
	}
	matched, took, err := d.match(ctx, turns, head, q, asked)
	if errors.Is(err, replica.ErrMoved) { // the parent's trial was undone, but it may still commit
		d.matches--
		if head, ok = d.parentOf(ctx, q.slot); ok {
			matched, took, err = d.match(ctx, turns, head, q, asked)
		}
	}
	if errors.Is(err, errAbstain) || errors.Is(err, replica.ErrMoved) {
		return
	}
	if err != nil {
		d.Logger.Info("refused to witness", "height", q.Height, "proposer", d.proposer, "why", err)
		d.send(d.proposer, mesh.KindVerdict, (&verdict{Request: q.Time}).Append(nil))
		return
	}
	d.timing.matched(took)
	d.Lanes.Spread(head.State.Cut(), q.Cut)
	d.signed.Store(matched)
	d.Rehearse(d.proposer, head.State, matched.Result)
	hash := matched.Header.Hash()
	d.noteSigned(hash)
	sig := signature.Sign(d.Key, block.WitnessMessage(d.Genesis.ChainID, hash))
	d.send(d.proposer, mesh.KindVerdict, (&verdict{q.Time, true, hash, sig}).Append(nil))
	if took >= longMatch {
		d.prepareNext(ctx, turns, voter.Head{Height: q.Height, State: matched.State})
	}
}

// holdSigned keeps the block that has just been signed, if any, for the proposer to fetch. It returns when that
// height is decided, and at the latest after maxWork and the time that slower witnesses may need.
func (d *desk) holdSigned(ctx context.Context) {
	matched := d.signed.Load()
	if matched == nil {
		return
	}
	defer d.signed.Store(nil)
	height := matched.Header.Height
	ctx, cancel := context.WithTimeout(ctx, maxWork+slowestWitness*d.matchTime(height))
	defer cancel()
	_, _ = d.Head.Await(ctx, func(h voter.Head) bool { return h.Height >= height })
}

// prepareNext begins the round after a block that has only been witnessed, if
// that is this validator's. It waits for the block before to commit, since a
// book holds only two that have not.
//
// Behind proposers that are passed over, one validator has several heights in a row.
// It does not begin on its own block here, since that would drop the block unproposed.
func (d *desk) prepareNext(ctx context.Context, turns Turns, witnessed voter.Head) {
	if d.proposer == d.Self {
		return
	}
	for open, _ := turns.Round(); open < uint64(witnessed.Height); open, _ = turns.Round() {
		if watch.Sleep(ctx, turnPoll) != nil {
			return
		}
	}
	at, err := d.Replica.Position.Await(ctx, func(p replica.Position) bool { return !p.HasBook || p.Height+1 >= witnessed.Height })
	if err == nil && at.Expects(witnessed.Height, witnessed.State.Root()) && d.Head.Load().Height < witnessed.Height {
		d.Prepare(witnessed)
	}
}

// match judges the cut of a request that arrived at the time asked, and matches
// it while its batches are saved. It then saves the outcomes. It also returns how long the matching took.
func (d *desk) match(
	ctx context.Context, turns Turns, head voter.Head, q *request, asked unit.Time,
) (*match.Result, time.Duration, error) {
	d.restart.followClock()
	switch n := len(d.Genesis.Validators); {
	case len(q.Cut) != n || int(q.Source) >= n:
		return nil, 0, errors.New("the cut is not for this validator set")
	case q.Time < head.Earliest():
		return nil, 0, errors.New("the cut comes too soon after the last")
	case q.Time > asked+maxAhead || q.Time < asked-maxBehind:
		return nil, 0, fmt.Errorf("the cut's time is %v from this clock", (q.Time - asked).Duration())
	case d.restart.forbids(head.State, q.Time):
		return nil, 0, errAbstain
	}
	from := head.State.Cut()
	beganReading := time.Now()
	span, err := d.Lanes.Read(ctx, from, q.Cut, q.Source)
	if ctx.Err() != nil {
		return nil, 0, errAbstain
	}
	if err != nil {
		return nil, 0, err
	}
	readTook := time.Since(beganReading)
	milestone.Read.Passed(q.Time)
	if err := d.judge(from, q.Cut, head.State.Budget().Credits()); err != nil {
		return nil, 0, err
	}
	d.lastMatched(q.slot).Store(&takenUp{*q, d.proposer})
	d.matches++
	if d.matches == 1 {
		defer d.timeMatch(q.Height)()
	}
	awaitSaved := d.Lanes.Save(q.Height, from, q.Cut)
	began := time.Now()
	resumeGossip := d.claimCores(turns, q.Height)
	matched, err := d.Replica.Try(q.Parent, replica.InputOf(q.Height, q.Time, q.Cut, span))
	resumeGossip()
	took := time.Since(began)
	if err == nil {
		err = d.SaveOutcomes(matched)
	}
	if err := errors.Join(err, awaitSaved()); err != nil {
		return nil, 0, err
	}
	d.restart.witnessed(q.Time)
	d.timing.read(readTook)
	milestone.Matched.Passed(q.Time)
	return matched, took, nil
}

// claimCores has gossip give way to the match of a proposer's first cut. The next proposer goes on
// verifying, because its own cut may be due as soon as the match ends, and would leave out all that had waited.
func (d *desk) claimCores(turns Turns, height unit.Height) (release func()) {
	if d.matches > 1 || turns.Opens(int(d.Self), uint64(height+1)) {
		return func() {}
	}
	return d.Lanes.GiveWay()
}

// judge checks that a cut is level. Nothing ever waives that check: a cut that
// could leave out old cancels would let liars take the quotes that they name.
func (d *desk) judge(from, to block.Cut, credits lane.Credits) error {
	err := d.Lanes.Judge(from, to, credits)
	if err == nil {
		return nil
	}
	if errors.Is(err, lane.ErrUnverified) || d.Lanes.Behind() {
		return errAbstain
	}
	d.Lanes.Remind(d.proposer, from, to, credits)
	return err
}

// deliver sends the proposer the block that this witness signed, once.
func (d *desk) deliver(header unit.Hash) {
	if m := d.signed.Load(); m != nil && m.Header.Hash() == header && d.signed.CompareAndSwap(m, nil) {
		d.send(d.proposer, mesh.KindResult, (&result{m.Header, m.EncodedBody}).Append(nil))
	}
}
