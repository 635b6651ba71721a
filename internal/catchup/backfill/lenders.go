package backfill

// This file is about those whom a rescue asks: the node's peers, the observers that follow it, and copies on its own disk.

import (
	"context"
	"time"

	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// followerPageWait bounds how long a stranger can make the searches wait for one page of many pieces.
const followerPageWait = 4 * pieceWait

// A Follower puts a request to an observer that follows this node. It returns what AnswerGetPage gave there, or nil once ctx ends.
type Follower func(ctx context.Context, request []byte) []byte

// A Copy is an archive that the node does not run on. It may be damaged, or have come from anybody.
type Copy struct {
	Archive *archive.Archive
	Txs     archive.TxsSource
	Close   func()
}

// A pageSource reports false if it gives no page in time.
type pageSource func(context.Context, getPage) (page, bool)

// peerSource has the peer rest from the searches after a slow page.
func (b *Backfill) peerSource(peer unit.Validator) pageSource {
	return func(ctx context.Context, g getPage) (page, bool) {
		began := time.Now()
		defer func() { b.restIfSlow(peer, began, time.Now()) }()
		return b.fetch(ctx, peer, g)
	}
}

func (ask Follower) fetch(ctx context.Context, g getPage) (page, bool) {
	deadline := time.Now().Add(followerPageWait)
	return joinPieces(g, func(g getPage) *piece {
		ctx, cancel := context.WithTimeout(ctx, min(pieceWait, time.Until(deadline)))
		defer cancel()
		answer, err := wire.DecodeMessage[piece](ask(ctx, g.Append(nil)))
		if err != nil || answer.getPage != g {
			return nil
		}
		return answer
	})
}

func (c Copy) fetch(_ context.Context, g getPage) (page, bool) {
	return pageOf(c.Archive, c.Txs, &g), true
}

// fetchOwn is the pageSource of the node itself. After a restore it may have the record of a block in a gap, and its engine
// the transactions. Until that block is stored whole, it is not offered to peers.
func (b *Backfill) fetchOwn(_ context.Context, g getPage) (page, bool) {
	if g.Locate && g.Part != archive.Blocks {
		return nil, true
	} else if g.Locate {
		g.Part = archive.Records
	}
	return pageOf(b.archive, b.txs, &g), true
}

type lenderKind uint8

const (
	aPeer lenderKind = iota
	aFollower
	aCopy
)

// A lender is one of those, for the length of a round.
type lender struct {
	kind  lenderKind
	fetch pageSource

	left     uint64        // of the part in hand: the highest number about which it has yet to be asked, or 0
	inVain   time.Duration // likewise: how long it has taken since it last gave an item
	isSilent bool          // It is asked nothing more.
}

func (l *lender) isOutOfTime() bool { return l.kind != aCopy && l.inVain > maxInVain }

// borrow takes one step down through what a lender has.
func (b *Backfill) borrow(ctx context.Context, s *search, l *lender) (hasGained bool, err error) {
	if _, l.left, err = b.soughtUpTo(s, l.left); err != nil || l.left == 0 { // Others may have given much since its last turn.
		return false, err
	}
	began := time.Now()
	step, err := b.stepDown(ctx, s, l.fetch, l.left)
	l.left, l.isSilent = step.left, step.isSilent
	l.inVain += time.Since(began)
	if l.isOutOfTime() {
		l.left = 0
	}
	if err != nil || !step.gotPage {
		return false, err
	}
	_, lacking, err := b.soughtUpTo(s, step.left)
	switch {
	case lacking < step.left:
		l.left, l.inVain = lacking, 0
		hasGained = err == nil
	case l.isOutOfTime():
	case !step.isRefused() && !comesFromTheBook(s.part): // Its item is still being traced.
	case l.kind == aCopy && len(step.items) > 0: // Its damage must not hide what lies below.
		l.left -= max(step.items.lackingAtTop(), 1)
	default:
		l.left = 0
	}
	return hasGained, err
}
