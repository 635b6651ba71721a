package backfill

// This file takes one turn of one lender: a copy on the node's own disk, a peer, or an observer that follows the node.

import (
	"context"
	"errors"
	"time"

	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/internal/store/coldstore"
	"github.com/halyard-exchange/halyard/protocol/handover"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

const (
	// followerPageWait bounds how long a stranger can take over one page of many pieces.
	followerPageWait = 4 * pieceWait
	// maxInVain is how long another node may take over one part without giving an item. A liar could otherwise
	// draw a round out for hours, by claiming each block that lies between two that are lacking.
	maxInVain = 30 * time.Second
)

// errNotKept says that an item was true, and is still lacking. The archive may have pruned it at once.
var errNotKept = errors.New("the archive has not kept it")

// A Follower puts a request to an observer that follows this node. It returns what AnswerGetPage gave there, or nil once ctx ends.
type Follower func(ctx context.Context, request []byte) []byte

// A Copy is an archive that the node does not run on. It may be damaged, or have come from anybody.
type Copy struct {
	Archive *archive.Archive
	Txs     archive.TxsSource
	// IsBelieved says that the operator has restored it, and so vouches for what no block proves.
	IsBelieved bool
	Close      func()
}

// A pageSource reports false if it gives no page in time.
type pageSource func(context.Context, getPage) (page, bool)

type lenderKind uint8

const (
	aPeer lenderKind = iota
	aFollower
	aCopy
)

// A lender is one of those, for the length of a round.
type lender struct {
	kind       lenderKind
	peer       unit.Validator // if it is one
	fetch      pageSource
	isBelieved bool // see Copy

	silentAt time.Time // when it last gave no answer, unless it has given one since
	holdings map[*search]*holding
}

// A holding is what a lender has said about the items of one search.
type holding struct {
	mayHave  archive.Spans
	claimed  uint64        // the last number that it has said that it holds
	inVain   time.Duration // how long it has taken since it last gave an item
	isUnsure bool          // It may have some that are no longer in mayHave, and cannot give them now.
}

func (l *lender) isSilent() bool { return !l.silentAt.IsZero() }

func (l *lender) of(s *search) *holding {
	if l.holdings == nil {
		l.holdings = map[*search]*holding{}
	}
	if l.holdings[s] == nil {
		l.holdings[s] = &holding{mayHave: archive.Everything()}
	}
	return l.holdings[s]
}

func (b *Backfill) gatherLenders(r *round) {
	r.lenders = []*lender{{kind: aCopy, fetch: b.fetchOwn}}
	if b.OpenCopies != nil {
		r.copies = b.OpenCopies()
	}
	for _, c := range r.copies {
		r.lenders = append(r.lenders, &lender{kind: aCopy, fetch: c.fetch, isBelieved: c.IsBelieved})
	}
	for _, peer := range b.sources() {
		r.lenders = append(r.lenders, &lender{kind: aPeer, peer: peer, fetch: b.peerSource(peer)})
	}
	if b.Followers != nil {
		for _, follower := range b.Followers() {
			r.lenders = append(r.lenders, &lender{kind: aFollower, fetch: follower.fetch})
		}
	}
}

// borrow asks a lender for a page that ends with a lacking item. It stores what is true of that, or else finds out
// where the lender's own items resume.
func (b *Backfill) borrow(ctx context.Context, s *search, l *lender, lack archive.Span) error {
	held, began := l.of(s), time.Now()
	if l.kind == aPeer {
		s.turn = l.peer
	}
	items, answered := l.ask(ctx, getPage{Part: s.part, From: lack.Low, To: lack.High})
	if !answered {
		return nil
	}
	items = items[:min(uint64(len(items)), lack.High-lack.Low+1)]
	var refusal error
	isGiven := len(items) > 0 && len(items[0]) > 0
	if !isGiven {
		l.locate(ctx, s, lack.High, items)
	} else if refusal = b.store(ctx, s, lack.High, items, l); refusal != nil && !isRefusal(refusal) {
		held.mayHave, held.isUnsure = held.mayHave.Without(1, lack.High), true
		return b.unlessStoreFailed(refusal)
	}
	if s.part == archive.Receipts {
		s.restsUntil = time.Now().Add(receiptsRest * time.Since(began))
	}
	left, err := b.lackUpTo(s, lack.High)
	if err != nil && !errors.Is(err, errStillLooking) {
		return err
	}
	if held.inVain += time.Since(began); isGiven && left.High < lack.High {
		held.inVain = 0
		b.noteGain(s, l)
		return nil // Any item that was refused is now the first of a page, and is judged as that.
	}
	if isGiven && refusal == nil {
		refusal = errNotKept
	}
	b.takeRefusal(s, l, lack.High, uint64(len(items)), refusal)
	return nil
}

func isRefusal(err error) bool {
	return errors.Is(err, errRefused) && !errors.Is(err, coldstore.ErrUnavailable)
}

// takeRefusal sees to it that a lender is not asked again for a page whose first item, of the number top, was not stored.
func (b *Backfill) takeRefusal(s *search, l *lender, top, count uint64, why error) {
	held := l.of(s)
	untied, isUntied := errors.AsType[untiedError](why)
	isTracing := errors.Is(why, handover.ErrUntraced)
	switch {
	case l.kind != aCopy && held.inVain > maxInVain:
		held.mayHave, held.isUnsure = nil, held.isUnsure || isTracing
	case why == nil || isTracing:
	case isUntied:
		held.mayHave = held.mayHave.Without(untied.nextToTry(s.part)+1, top)
	case errors.Is(why, errUnvouched), errors.Is(why, errNotKept):
		held.mayHave = held.mayHave.Without(top-count+1, top)
	case l.kind == aCopy || errors.Is(why, errGivenUp): // That must not hide what lies below.
		held.mayHave = held.mayHave.Without(top, top)
	default:
		b.Logger.Warn("a peer sent false history", "validator", l.peer, "is_observer", l.kind == aFollower, "part", s.part, "err", why)
		held.mayHave = nil
	}
}

// locate follows a page that lacks its first item, of the number top. An empty page says that the lender cannot tell yet.
func (l *lender) locate(ctx context.Context, s *search, top uint64, items page) {
	held := l.of(s)
	held.isUnsure = held.isUnsure || len(items) == 0
	if held.claimed == top && l.kind != aCopy { // It could otherwise claim every number in turn.
		held.mayHave = held.mayHave.Without(1, top)
		return
	}
	below := top - max(items.lackingAtTop(), 1)
	if held.claimed = 0; below > 0 {
		located, answered := l.ask(ctx, getPage{Part: s.part, Locate: true, From: 1, To: below})
		if !answered {
			return
		}
		if len(located) == 1 {
			held.claimed = min(wire.Uint[uint64](wire.NewReader(located[0])), below)
		}
	}
	held.mayHave = held.mayHave.Without(held.claimed+1, top)
}

func (l *lender) ask(ctx context.Context, g getPage) (items page, answered bool) {
	items, answered = l.fetch(ctx, g)
	if l.silentAt = (time.Time{}); !answered {
		l.silentAt = time.Now()
	}
	return items, answered
}

// peerSource has the peer rest after a slow page.
func (b *Backfill) peerSource(peer unit.Validator) pageSource {
	return func(ctx context.Context, g getPage) (page, bool) {
		began := time.Now()
		defer func() { b.ranking.Of(peer).TookTurn(began, time.Now(), len(b.sources())-1) }()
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
	if g.Part != archive.Blocks && g.Part != archive.Headers {
		return nil, true
	}
	if g.Locate { // Only a block in a gap is of use.
		gap, _ := b.gapUpTo(g.To) // The archive reports its own damage.
		g.Part, g.To = archive.Records, gap.High
	}
	return pageOf(b.archive, b.txs, &g), true
}
