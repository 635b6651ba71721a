package backfill

// This file seeks what the searches could not get. The last copy of it may be with an observer, in data that this node
// has set aside, or with a peer that has since got it from one of those. So from time to time all of them are swept.

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/internal/catchup/peering"
	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/internal/store/coldstore"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// stalledAfter is how long the searches may get nowhere before a round begins. A peer that is down can stall them for ever.
	stalledAfter = pieceWait
	// leastPause follows a round that had a new reason. It doubles after each that had none, up to askAgainAfter.
	leastPause = time.Second
	// maxInVain is how long another node may take over one part without giving an item. A liar could otherwise
	// draw a round out for hours, by claiming each block that lies between two that are lacking.
	maxInVain = 30 * time.Second
)

// rescueOrder begins with blocks, which bring their receipts.
var rescueOrder = []archive.Part{archive.Blocks, archive.Records, archive.Receipts, archive.Statements, archive.Terms, archive.Endings}

// A rescue goes in rounds. One in which nothing is lacking asks nobody.
type rescue struct {
	round           *round // nil between rounds
	isOwed          bool   // Something has been given up, or rescued, since the last round began.
	pause           time.Duration
	notBefore       time.Time // for a round that is not owed, or for the next step of the one in hand
	movedAt         time.Time // when a search last got anywhere
	wasInVain       bool      // A whole round since then has gained nothing.
	hasSoughtScarce bool
}

// A round sweeps every lender for one part after another.
type round struct {
	parts      []archive.Part // that in hand, and those to come
	onlyCopies bool
	scarceUpTo uint64 // If it is not 0, the round is for the heights up to this: see scarce.go.
	isAwaited  bool   // The node does not say that it is whole before the round ends.
	began      time.Time

	lenders []*lender // nil until something is found to be lacking
	copies  []Copy
	ranking *peering.Ranking // by the index in lenders
	turn    unit.Validator   // likewise

	isSweeping bool // for the part in hand
	hasGained  bool
}

func (r *round) part() archive.Part { return r.parts[0] }

// review is told each new status, and reports whether the rescue keeps the node from being whole.
func (r *rescue) review(last, next Status) (isAwaited bool) {
	if !slices.Equal(last.Fetching, next.Fetching) {
		r.movedAt, r.wasInVain = time.Now(), false
	}
	r.isOwed = r.isOwed || len(next.Gone) > 0 && !slices.Equal(last.Gone, next.Gone)
	return r.isOwed || r.round != nil && r.round.isAwaited
}

// takeFromCopies is a round that asks nobody else. It precedes the answering of peers, lest those be told that all is lost.
func (b *Backfill) takeFromCopies(ctx context.Context) error {
	if b.HasCopies == nil || !b.HasCopies() {
		return nil
	}
	b.rescue.round = &round{parts: rescueOrder, onlyCopies: true, began: time.Now()}
	for b.rescue.round != nil && ctx.Err() == nil {
		b.traceAhead(ctx)
		if err := b.stepRound(ctx); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// rescueSome takes a step of the rescue, and reports whether one was due.
func (b *Backfill) rescueSome(ctx context.Context) (stepped bool, err error) {
	r, began := &b.rescue, time.Now()
	isRested := !began.Before(r.notBefore)
	if r.round == nil {
		searchesAreStill := len(b.Status().Fetching) == 0 || began.Sub(r.movedAt) > stalledAfter
		if !searchesAreStill || !isRested && !r.isOwed {
			return false, nil
		}
		r.round = &round{parts: rescueOrder, isAwaited: r.isOwed, began: began}
		r.isOwed = false
	} else if !isRested {
		return false, nil
	}
	r.notBefore = began
	err = b.stepRound(ctx)
	if took := time.Since(began); took > slowPage && r.round != nil && len(b.Status().Fetching) > 0 {
		r.notBefore = time.Now().Add(took) // Strangers that stall leave the searches half of the time.
	}
	return r.round != nil, err
}

// stepRound gives one lender its turn, or ends the round. A part that needs the node's own cold store waits for the next.
func (b *Backfill) stepRound(ctx context.Context) error {
	r := b.rescue.round
	err := b.stepPart(ctx, r)
	if errors.Is(err, coldstore.ErrUnavailable) {
		r.parts, r.isSweeping = r.parts[1:], false
		return nil
	}
	return err
}

func (b *Backfill) stepPart(ctx context.Context, r *round) error {
	for len(r.parts) > 0 {
		if !r.isSweeping {
			if err := b.beginPart(r); err != nil {
				return err
			}
		}
		if l, others := r.nextLender(); l != nil {
			began := time.Now()
			hasGained, err := b.borrow(ctx, b.searchFor(r.part()), l)
			if hasGained {
				r.hasGained, b.rescue.isOwed, b.rescue.wasInVain = true, true, false
			}
			r.ranking.Of(r.turn).TookTurn(began, time.Now(), others)
			return err
		}
		if r.hasGained {
			b.Logger.Info("rescued some of the past", "part", r.part())
		}
		r.parts, r.isSweeping = r.parts[1:], false
	}
	b.endRound()
	return nil
}

func (b *Backfill) beginPart(r *round) error {
	top := cmp.Or(r.scarceUpTo, uint64(b.lastToSeek()))
	if r.part() == archive.Receipts {
		top = b.loaded.State.Withdrawals()
	}
	_, lacking, err := b.lackingUpTo(r.part(), top)
	if err != nil {
		return err
	}
	if lacking != 0 && r.ranking == nil {
		b.gatherLenders(r)
	}
	for _, l := range r.lenders {
		l.left, l.inVain = lacking, 0
	}
	r.isSweeping, r.hasGained = true, false
	return nil
}

func (b *Backfill) gatherLenders(r *round) {
	r.ranking = peering.NewRanking(pageTerms)
	if b.OpenCopies != nil {
		r.copies = b.OpenCopies()
	}
	r.lenders = append(r.lenders, &lender{kind: aCopy, fetch: b.fetchOwn})
	for _, c := range r.copies {
		r.lenders = append(r.lenders, &lender{kind: aCopy, fetch: c.fetch})
	}
	if r.onlyCopies {
		return
	}
	for _, peer := range b.sources() {
		if b.Control.Connected(int(peer)) {
			r.lenders = append(r.lenders, &lender{kind: aPeer, fetch: b.peerSource(peer)})
		}
	}
	if b.Followers != nil {
		for _, follower := range b.Followers() {
			r.lenders = append(r.lenders, &lender{kind: aFollower, fetch: follower.fetch})
		}
	}
}

// nextLender returns nil if none is left to be asked about the part in hand. It also says how many others are.
func (r *round) nextLender() (_ *lender, others int) {
	var unfinished []unit.Validator
	for i, l := range r.lenders {
		if l.left != 0 && !l.isSilent {
			unfinished = append(unfinished, unit.Validator(i))
		}
	}
	if len(unfinished) == 0 {
		return nil, 0
	}
	var found bool
	if r.turn, found = r.ranking.NextInTurn(unfinished, r.turn, time.Now()); !found { // All are slow, so none need rest.
		after, _ := slices.BinarySearch(unfinished, r.turn+1)
		r.turn = unfinished[after%len(unfinished)]
	}
	return r.lenders[r.turn], len(unfinished) - 1
}

// endRound does nothing between rounds.
func (b *Backfill) endRound() {
	r := &b.rescue
	if r.round == nil {
		return
	}
	for _, c := range r.round.copies {
		c.Close()
	}
	wasCutOff := r.round.ranking != nil && !slices.ContainsFunc(r.round.lenders, func(l *lender) bool { return l.kind == aPeer && !l.isSilent })
	r.wasInVain = !r.isOwed && !wasCutOff && r.round.scarceUpTo == 0 && r.round.began.After(r.movedAt)
	if r.round.isAwaited || r.round.lenders == nil {
		r.pause = 0
	}
	r.pause = min(max(2*r.pause, leastPause), b.askAgainAfter)
	r.notBefore = time.Now().Add(max(r.pause, time.Since(r.round.began)))
	r.round = nil
}
