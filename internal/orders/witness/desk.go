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
	"github.com/halyard-exchange/halyard/internal/orders/replica"
	"github.com/halyard-exchange/halyard/internal/orders/voter"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// A cut's time may be this far from the witness's clock. Ahead is the
	// tighter, because the next block must wait for a time set in the future.
	maxAhead  = 500 * unit.Millisecond
	maxBehind = 3 * unit.Second
	// maxQuestions bounds the work that a proposer can ask for in one round. An honest one asks again only if its
	// early cut has lost its parent or grown old.
	maxQuestions = 3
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

// errAbstain says that a witness cannot tell, or it was not asked properly.
var errAbstain = errors.New("abstaining")

// desk serves one proposer, one question at a time. A new question replaces
// the one in hand, so a peer can queue no work.
type desk struct {
	*Service
	proposer unit.Validator
	inbox    *watch.Value[*question] // the newest
	heights  [2]deskHeight           // see of

	turn      turn // only serve uses these
	questions int
}

// A deskHeight is what a desk keeps of its proposer's requests for one height.
type deskHeight struct {
	heard      atomic.Pointer[hearing]
	firstMatch atomic.Pointer[timedMatch] // of the proposer's latest turn
	matches    int                        // those of the turn's questions whose cuts were matched; only serve uses it
}

// of keeps two heights apart, since one proposer may have a round of the open height and also open the next.
// What it returns may be of another height.
func (d *desk) of(height unit.Height) *deskHeight { return &d.heights[height%2] }

// A question is a request and the time at which it came, which may be long before the desk is free for it.
type question struct {
	*Request
	asked  unit.Time
	name   unit.Hash                  // see floors.go
	answer func(*match.Result, error) // is called once at most, and must not block
}

type turn struct {
	height uint64
	round  int32
}

func newDesk(s *Service, proposer unit.Validator) *desk {
	return &desk{Service: s, proposer: proposer, inbox: watch.New[*question](nil)}
}

// ask gives the desk a request. No answer comes if a later request replaces it before it is taken up.
func (d *desk) ask(request *Request, answer func(*match.Result, error)) {
	d.inbox.Store(&question{request, unit.TimeOf(time.Now()), d.hear(request), answer})
}

func (d *desk) serve(ctx context.Context, turns Turns) error {
	var last *question
	for {
		q, err := d.inbox.Await(ctx, func(newest *question) bool { return newest != last })
		if err != nil {
			return err
		}
		last = q
		work, stop := context.WithTimeout(ctx, maxWork)
		go func() {
			_, _ = d.inbox.Await(work, func(newest *question) bool { return newest != q })
			stop()
		}()
		d.witness(work, turns, q)
		stop()
	}
}

// ready waits until this validator can work on a block, checks that the
// proposer is entitled to ask, and returns what the block would follow.
func (d *desk) ready(ctx context.Context, turns Turns, q *question) (voter.Head, bool) {
	if d.Genesis.IsProtocol1(q.Height) || !d.awaitBook(ctx) || !d.awaitTurn(ctx, turns, q.Height) {
		return voter.Head{}, false
	}
	var now turn
	if now.height, now.round = turns.Round(); now != d.turn {
		d.turn = now
		d.questions = 0
		d.heights[0].matches, d.heights[1].matches = 0, 0
	}
	if d.questions++; d.questions > maxQuestions {
		return voter.Head{}, false
	}
	d.Lanes.Name(q.name)
	return d.parentOf(ctx, q.slot)
}

// awaitBook reports whether this validator has a book, or gets one before ctx ends. If most are fetching theirs, the
// proposal waits for the first of them, and nobody asks again. A proposer does not wait, since it can offer an empty block.
func (d *desk) awaitBook(ctx context.Context) bool {
	at, _ := d.Replica.Position.Await(ctx, func(p replica.Position) bool { return p.HasBook || d.proposer == d.Self })
	return at.HasBook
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

func (d *desk) witness(ctx context.Context, turns Turns, q *question) {
	milestone.Asked.Passed(q.Height, q.Time)
	head, ok := d.ready(ctx, turns, q)
	if !ok {
		q.answer(nil, errAbstain)
		return
	}
	matched, took, err := d.match(ctx, turns, head, q)
	if errors.Is(err, replica.ErrMoved) { // the parent's trial was undone, but it may still commit
		d.of(q.Height).matches--
		if head, ok = d.parentOf(ctx, q.slot); ok {
			matched, took, err = d.match(ctx, turns, head, q)
		}
	}
	if err != nil {
		q.answer(nil, err)
		d.refuse(ctx, head, q.Request, err)
		return
	}
	d.Lanes.Spread(head.State.Cut(), q.Cut)
	d.noteWitnessed(matched.Header.Hash())
	q.answer(matched, nil)
	d.giveWord(&matched.Header)
	if took >= longMatch {
		d.prepareNext(ctx, turns, voter.Head{Height: q.Height, State: matched.State})
	}
}

// refuse logs why a cut was not witnessed.
func (d *desk) refuse(ctx context.Context, head voter.Head, q *Request, why error) {
	if errors.Is(why, errAbstain) || errors.Is(why, replica.ErrMoved) {
		return
	}
	d.Logger.Info("refused to witness", "height", q.Height, "proposer", d.proposer, "why", why)
	d.remindIfNotLevel(ctx, head, q, why)
}

// prepareNext begins the block after a block that has only been witnessed, if
// that is this validator's. It waits for the block before to commit, since a
// book holds only two that have not.
//
// In a small network one validator may have several heights in a row.
// It does not begin on its own block here, since that would drop the block unproposed. Nor does it at a height that
// has lost a round, where the block may fail too, and every book would have matched two in vain.
func (d *desk) prepareNext(ctx context.Context, turns Turns, witnessed voter.Head) {
	if open, round := turns.Round(); d.proposer == d.Self || open == uint64(witnessed.Height) && round > 0 {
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

// match judges a question's cut, and matches it while its batches are saved. It then saves the outcomes. It also
// returns how long the matching took.
func (d *desk) match(ctx context.Context, turns Turns, head voter.Head, q *question) (*match.Result, time.Duration, error) {
	milestone.Ready.Passed(q.Height, q.Time)
	d.restart.followClock()
	switch {
	case len(q.Cut) != len(head.State.NextCut()):
		return nil, 0, errors.New("the cut is not for this validator set")
	case q.Time < head.Earliest():
		return nil, 0, errors.New("the cut comes too soon after the last")
	case q.Time > q.asked+maxAhead || q.Time < q.asked-maxBehind:
		return nil, 0, fmt.Errorf("the cut's time is %v from this clock", (q.Time - q.asked).Duration())
	case d.restartForbids(head, q.Time):
		return nil, 0, errAbstain
	}
	from := head.State.Cut()
	span, err := d.Lanes.Read(ctx, from, q.Cut, d.proposer)
	if ctx.Err() != nil {
		return nil, 0, errAbstain
	}
	if err != nil {
		return nil, 0, err
	}
	milestone.Read.Passed(q.Height, q.Time)
	if err := d.judge(head, q.Cut); err != nil {
		return nil, 0, err
	}
	d.of(q.Height).matches++
	if d.of(q.Height).matches == 1 {
		defer d.timeMatch(q.Request)()
	}
	awaitSaved := d.Lanes.Save(q.Height, from, q.Cut)
	began := time.Now()
	resumeGossip := d.claimCores(turns, q.Height)
	matched, err := d.Replica.Try(q.Parent, replica.InputOf(q.Height, q.Time, q.Cut, span))
	resumeGossip()
	took := time.Since(began)
	milestone.Computed.Passed(q.Height, q.Time)
	if err == nil && d.passesAssured(head, &matched.Header, q.Cut) {
		err = errPassesAssured
	}
	if err == nil {
		d.Rehearse(d.proposer, head.State, matched.Result) // The check runs while the outcomes are written.
		d.savingOutcomes.Lock()
		err = d.SaveOutcomes(matched)
		d.savingOutcomes.Unlock()
	}
	if err := errors.Join(err, awaitSaved()); err != nil {
		return nil, 0, err
	}
	d.timing.matched(took, time.Since(began))
	d.restart.witnessed(q.Time)
	milestone.Matched.Passed(q.Height, q.Time)
	return matched, took, nil
}

// claimCores has gossip give way to the match of a proposer's first cut. The next proposer goes on
// verifying, because its own cut may be due as soon as the match ends, and would leave out all that had waited.
func (d *desk) claimCores(turns Turns, height unit.Height) (release func()) {
	if d.of(height).matches > 1 || turns.Opens(int(d.Self), uint64(height+1)) {
		return func() {}
	}
	return d.Lanes.GiveWay()
}

// judge checks what no voter can: that a cut's batches have been verified here, and that their lanes have credit for them.
func (d *desk) judge(head voter.Head, to block.Cut) error {
	if !hasFloors(head) {
		return d.judgeLevel(head.State.Cut(), to, head.State.Budget().Credits())
	}
	oneHonest := head.State.Charters().TermsAt(head.Height + 1).Validators.OneHonest()
	err := d.Lanes.CheckCredit(head.State.Cut(), to, head.State.Budget().Credits(), d.Lanes.Claimed(oneHonest))
	if errors.Is(err, lane.ErrUnverified) {
		return errAbstain
	}
	return err
}
