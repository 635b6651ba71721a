package backfill

// This file decides whom to ask next, and for what.
//
// A round has a list of lenders, and for each the numbers that it may still have. Every answer stores an item or takes
// numbers off that list. The round ends when no lender that answers may have anything that is lacking.

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// The pause between two rounds that gain nothing doubles, from leastPause to askAgainAfter.
	leastPause    = time.Second
	askAgainAfter = 30 * time.Second
	// stuckAfter is how long peers that do not answer may keep the node from voting. They may be still connecting.
	stuckAfter = pieceWait
	// receiptsRest is how many times as long as a page of receipts took they wait, while there is other work.
	// Each receipt needs its own headers, and blocks bring their receipts with none.
	receiptsRest = 4
	// newestBlocks is how many go before the old ones that are scarce.
	newestBlocks = 4 * pageItems
)

// A verdict says why a search gets no further.
type verdict uint8

const (
	mayGain verdict = iota
	stuck           // All who answer have been asked in vain. A silent peer or a cold store may yet give more.
	gone            // Every peer has answered.
)

func (s *search) standing() verdict {
	if s.lacking != s.inVainAt {
		return mayGain
	}
	return s.verdict
}

type rounds struct {
	round        *round    // nil between two
	movedAt      time.Time // when anything was last gained, or found to be lacking
	nextAt       time.Time // when a round is due though nothing has changed
	pause        time.Duration
	longestPause time.Duration // askAgainAfter, except in tests
	lostInVain   int           // see Status
}

type round struct {
	lenders    []*lender // the node itself and its copies, then peers, then followers
	copies     []Copy
	began      time.Time
	lost       int     // how many files the cold store had lost by then
	lastResort *lender // who was last asked as that
	// readsCopy says that the last step asked a copy for something that has no verdict.
	readsCopy bool
	gained    map[bool]bool // by search.isOfLost
}

// stepRound reports whether there is more to do at once.
func (b *Backfill) stepRound(ctx context.Context) (isBusy bool, err error) {
	if b.round == nil && !b.beginRound() {
		return false, nil
	}
	b.round.readsCopy = false
	defer func() { b.isUnsure.Store(b.round != nil && b.round.readsCopy) }()
	// Those who are slow, and strangers, get only the time that nobody else has a use for.
	for _, pick := range []func(*search, archive.Span) (*lender, archive.Span, error){b.pickPrompt, b.pickLastResort} {
		for _, s := range b.searches {
			asked, err := b.askOne(ctx, s, pick)
			if isBusy = isBusy || asked; errors.Is(err, errStillLooking) {
				isBusy = true
			} else if err != nil {
				return false, err
			}
		}
		if isBusy {
			return true, nil
		}
	}
	return true, b.endRound()
}

// askOne gives one lender its turn. It reports false if there is none to ask, or that one was silent and still is.
func (b *Backfill) askOne(ctx context.Context, s *search, pick func(*search, archive.Span) (*lender, archive.Span, error)) (asked bool, err error) {
	if s.lacking == 0 {
		return false, nil
	}
	if s.part == archive.Records { // A record is taken alone only from among blocks that nobody gives whole.
		if l, _, err := b.firstThatMayHave(b.searches[0], archive.Everything()[0], b.round.answering()); l != nil || err != nil {
			return false, err
		}
	}
	for _, within := range b.priorities(s) {
		l, lack, err := pick(s, within)
		if err != nil {
			return false, err
		}
		if l != nil {
			wasSilent := l.isSilent()
			err := b.borrow(ctx, s, l, lack)
			b.round.readsCopy = b.round.readsCopy || l.kind == aCopy && l != b.round.lenders[0] && s.standing() == mayGain
			return !wasSilent || !l.isSilent(), err
		}
	}
	return false, nil
}

// priorities puts first what the fewest hold: the newest heights, which no copy, cold store or stopped node has yet,
// and then the old ones that most peers have pruned.
func (b *Backfill) priorities(s *search) []archive.Span {
	isPruned := s.part == archive.Blocks || s.part == archive.Endings
	if b.ScarceUpTo == nil || !isPruned || b.loaded.Height <= newestBlocks {
		return archive.Everything()
	}
	newest := archive.Span{Low: uint64(b.loaded.Height - newestBlocks), High: math.MaxInt64}
	return []archive.Span{newest, {Low: 1, High: uint64(b.ScarceUpTo())}, archive.Everything()[0]}
}

// pickPrompt chooses a copy, or else the next peer that is not resting.
func (b *Backfill) pickPrompt(s *search, within archive.Span) (*lender, archive.Span, error) {
	now := time.Now()
	if now.Before(s.restsUntil) {
		return nil, archive.Span{}, nil
	}
	var copies, later, earlier []*lender
	for _, l := range b.round.lenders {
		switch {
		case l.kind == aCopy:
			copies = append(copies, l)
		case l.kind != aPeer || !b.isDue(l, now):
		case l.peer > s.turn:
			later = append(later, l)
		default:
			earlier = append(earlier, l)
		}
	}
	return b.firstThatMayHave(s, within, slices.Concat(copies, later, earlier))
}

// isDue reports whether a peer is connected, and has rested after a slow answer or after none.
func (b *Backfill) isDue(l *lender, now time.Time) bool {
	if !b.Control.Connected(int(l.peer)) {
		l.silentAt = cmp.Or(l.silentAt, now)
		return false
	}
	_, isRested := b.ranking.NextInTurn([]unit.Validator{l.peer}, l.peer, now)
	return isRested && now.Sub(l.silentAt) > leastPause
}

// pickLastResort chooses the next of all the lenders that answer.
func (b *Backfill) pickLastResort(s *search, within archive.Span) (*lender, archive.Span, error) {
	r, all := b.round, b.round.answering()
	next := slices.Index(all, r.lastResort) + 1
	l, lack, err := b.firstThatMayHave(s, within, slices.Concat(all[next:], all[:next]))
	r.lastResort = cmp.Or(l, r.lastResort)
	return l, lack, err
}

func (r *round) answering() []*lender {
	return slices.DeleteFunc(slices.Clone(r.lenders), (*lender).isSilent)
}

func (b *Backfill) firstThatMayHave(s *search, within archive.Span, lenders []*lender) (*lender, archive.Span, error) {
	for _, l := range lenders {
		held := l.of(s)
		lack, err := b.highestLack(s, held.mayHave.Within(within))
		if err == nil && s.part == archive.Blocks && !s.isOfLost { // Those above are here, and need no second look in this round.
			held.mayHave = held.mayHave.Without(max(lack.High+1, within.Low), within.High)
		}
		if err != nil || lack.High != 0 {
			return l, lack, err
		}
	}
	return nil, archive.Span{}, nil
}

// beginRound does so if something is lacking that is news, or is due to be asked for again.
func (b *Backfill) beginRound() bool {
	lost := b.archive.Usage().Lost
	b.lostInVain = min(b.lostInVain, lost)
	lacks := lost > 0 || slices.ContainsFunc(b.searches, func(s *search) bool { return s.lacking != 0 })
	if slices.ContainsFunc(b.searches, func(s *search) bool { return s.lacking != 0 && s.lacking != s.inVainAt }) {
		b.movedAt, b.pause = time.Now(), 0
	} else if !lacks || time.Now().Before(b.nextAt) {
		return false
	}
	b.round = &round{began: time.Now(), lost: lost, gained: map[bool]bool{}}
	b.gatherLenders(b.round)
	return true
}

// noteGain takes back the verdicts, since the lenders may now have other things too.
func (b *Backfill) noteGain(s *search, l *lender) {
	if !b.round.gained[s.isOfLost] && (l.kind != aPeer || s.standing() != mayGain) {
		b.Logger.Info("rescued some of the past", "part", s.part)
	}
	b.round.gained[s.isOfLost], b.movedAt = true, time.Now()
	for _, other := range b.searches {
		if other.isOfLost == s.isOfLost {
			other.inVainAt, other.verdict = 0, mayGain
		}
	}
}

// endRound gives a verdict on the searches that it has not helped. For the others, another round follows at once.
func (b *Backfill) endRound() error {
	r := b.round
	defer b.closeRound()
	peers := slices.DeleteFunc(slices.Clone(r.lenders), func(l *lender) bool { return l.kind != aPeer })
	isCutOff := !slices.ContainsFunc(peers, func(l *lender) bool { return !l.isSilent() })
	areLostGone := !r.gained[true]
	for _, s := range b.searches {
		if r.gained[s.isOfLost] {
			continue
		}
		silent, _, err := b.firstThatMayHave(s, archive.Everything()[0], peers)
		if err != nil && !errors.Is(err, errStillLooking) {
			return err
		}
		switch s.inVainAt = s.lacking; {
		case silent == nil && !slices.ContainsFunc(peers, func(l *lender) bool { return l.of(s).isUnsure }):
			s.verdict = gone
		case isCutOff || time.Since(b.movedAt) < stuckAfter:
			s.verdict, b.pause = mayGain, 0
		default:
			s.verdict = stuck
		}
		areLostGone = areLostGone && (!s.isOfLost || s.verdict == gone)
	}
	b.pause = min(max(2*b.pause, leastPause), b.longestPause)
	b.nextAt = time.Now().Add(b.pause)
	if len(r.gained) == 0 && !isCutOff { // Rounds in vain take at most half of the time.
		b.nextAt = time.Now().Add(max(b.pause, time.Since(r.began)))
	}
	replaced, err := b.archive.ForgetReplaced()
	if replaced > 0 {
		b.Logger.Info("fetched again what the cold store had lost", "files", replaced)
	}
	if areLostGone {
		b.lostInVain = max(r.lost-replaced, 0)
	}
	return b.unlessStoreFailed(err)
}

// closeRound does nothing between rounds.
func (b *Backfill) closeRound() {
	if b.round != nil {
		for _, c := range b.round.copies {
			c.Close()
		}
	}
	b.round = nil
}
