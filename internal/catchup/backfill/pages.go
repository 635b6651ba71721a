package backfill

// This file carries pages of the past between nodes. round.go says which to ask for, and check.go checks them.

import (
	"bytes"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/catchup/peering"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/internal/store/coldstore"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

const (
	// A page has at most pageItems. It is sent in pieces of pieceBytes, and needs several only if it is one large item.
	pageItems  = 256
	pieceBytes = 2 << 20
	// MaxAnswerBytes bounds what AnswerGetPage returns: a piece, and the request that it answers.
	MaxAnswerBytes = pieceBytes + 1<<10
	// maxPageBytes is more than the largest block takes with its fills and notes.
	maxPageBytes = 128 << 20
	// pieceWait is how long a peer has for a piece before the next peer is asked.
	pieceWait = 4 * time.Second
	// pageGap is the least time between one peer's requests, so that filling a
	// gap, or pretending to, takes little from trading.
	pageGap = 100 * time.Millisecond
	// pageTime is how long items are added to a page, each of which may take a round trip to a cold store.
	pageTime = 500 * time.Millisecond
)

// A pager is both sides of the exchange of pages. One goroutine may fetch.
type pager struct {
	peering.Node
	archive   *archive.Archive
	txs       archive.TxsSource
	serving   atomic.Bool // A node that is starting or stopping cannot tell what it lacks, and so says nothing.
	isUnsure  atomic.Bool // It is reading a copy, and so does not say yet that it lacks anything.
	pieces    chan sentPiece
	asked     *watch.Value[unit.Validator] // whose piece is awaited
	lastTook  time.Duration                // the wait for the last piece that came
	notBefore []time.Time                  // by peer; each belongs to whoever has set that peer's answering
	answering []atomic.Bool
	kept      keptPages
}

type sentPiece struct {
	*piece
	from unit.Validator
}

func newPager(node peering.Node, a *archive.Archive, txs archive.TxsSource, peers int) *pager {
	p := &pager{
		Node: node, archive: a, txs: txs,
		pieces: make(chan sentPiece, 1), asked: watch.New(node.Self), notBefore: make([]time.Time, peers),
		answering: make([]atomic.Bool, peers),
	}
	node.Control.Handle(mesh.KindGetPage, mesh.Decoded(p.onGetPage))
	node.Orders.Handle(mesh.KindPage, mesh.Decoded(p.onPiece))
	return p
}

// onGetPage answers in the background if a page may have to come from a cold store. The peer's later messages,
// which include the witness round, wait for this one's handler.
func (p *pager) onGetPage(from unit.Validator, g *getPage) {
	if !p.archive.HasStore() {
		p.answer(from, g)
	} else if p.answering[from].CompareAndSwap(false, true) {
		go func() {
			defer p.answering[from].Store(false)
			p.answer(from, g)
		}()
	}
}

// answer spends at most half of its time on any one peer, however large the items that it asks for.
func (p *pager) answer(from unit.Validator, g *getPage) {
	began := time.Now()
	if !p.serving.Load() || began.Before(p.notBefore[from]) || p.Orders.Queued(int(from)) > pieceBytes {
		return
	}
	answer := p.kept.pieceOf(g, func() page {
		items := pageOf(p.archive, p.txs, g)
		if lacking := slices.IndexFunc(items, func(item []byte) bool { return item == nil }); lacking >= 0 && p.isUnsure.Load() {
			return items[:lacking]
		}
		return items
	})
	p.notBefore[from] = began.Add(max(pageGap/2, 2*time.Since(began)))
	if p.serving.Load() {
		p.Orders.Send(int(from), mesh.KindPage, answer)
	}
}

// AnswerGetPage answers an observer's message of mesh.KindGetPage. It returns nil if that is malformed.
// This node's own backfill has sought every part up to soughtTo.
func AnswerGetPage(a *archive.Archive, txs archive.TxsSource, soughtTo unit.Height, request []byte) []byte {
	g, err := wire.DecodeMessage[getPage](request)
	if err != nil {
		return nil
	}
	items := pageOf(a, txs, g)
	// An observer may have no other upstream, and would call gone an item that this node is about to fetch.
	lacking := slices.IndexFunc(items, func(item []byte) bool { return item == nil })
	if comesFromTheBook(g.Part) && lacking >= 0 && g.To-uint64(lacking) > uint64(soughtTo) {
		items = items[:lacking]
	}
	return pieceOf(g, items)
}

func pieceOf(g *getPage, items page) []byte {
	whole := items.Append(nil)
	rest := whole[min(g.Offset, uint64(len(whole))):]
	answer := piece{getPage: *g, More: len(rest) > pieceBytes, Bytes: rest[:min(len(rest), pieceBytes)]}
	return answer.Append(nil)
}

func pageOf(a *archive.Archive, txs archive.TxsSource, g *getPage) (items page) {
	if g.Hashes {
		return nil
	}
	if g.Locate {
		return page{wire.AppendUint(nil, a.LastGiven(g.Part, g.To))}
	}
	if g.Part == archive.Headers {
		items, _ = a.Ancestry(unit.Height(g.To), unit.Height(g.From)) // What cannot be read is not here.
		return items
	}
	const framingBytes = 8 * pageItems
	room := pieceBytes - framingBytes
	var last []byte
	began := time.Now()
	for number := g.To; number >= max(g.From, 1) && len(items) < pageItems && room > 0; number-- {
		height := unit.Height(number)
		mayYetCome := comesFromTheBook(g.Part) && (height > a.BookHeight() || a.HasWitnessed(height))
		if len(items) > 0 && time.Since(began) > pageTime {
			break
		}
		item, err := a.Export(g.Part, number, txs) // What cannot be read is not here. The archive reports its own damage.
		if coldstore.IsDown(err) {
			break // It is not lacking, and the asker must not call it gone.
		}
		if item == nil && mayYetCome {
			break // To say that it is lacking could make the asker call it gone.
		}
		room -= len(item)
		if room < 0 && len(items) > 0 {
			break
		}
		switch {
		case item == nil:
			items = append(items, nil)
		case g.Part != archive.Receipts || !bytes.Equal(item, last): // One block's receipts are all the same item.
			items = append(items, item)
		}
		last = item
	}
	return items
}

func (p *pager) onPiece(from unit.Validator, answer *piece) {
	if from == p.asked.Load() {
		select {
		case p.pieces <- sentPiece{answer, from}:
		default:
		}
	}
}

// fetch asks a peer for a page. It reports false if the peer is out of reach or gives no page in time.
func (p *pager) fetch(ctx context.Context, peer unit.Validator, g getPage) (page, bool) {
	return joinPieces(g, func(g getPage) *piece { return p.fetchPiece(ctx, peer, g) })
}

// joinPieces asks for each piece of a page in turn. fetchPiece returns nil if one does not come.
func joinPieces(g getPage, fetchPiece func(getPage) *piece) (page, bool) {
	var whole []byte
	for len(whole) < maxPageBytes {
		g.Offset = uint64(len(whole))
		answer := fetchPiece(g)
		if answer == nil || answer.More && len(answer.Bytes) < pieceBytes {
			return nil, false
		}
		whole = append(whole, answer.Bytes...)
		if !answer.More {
			items, err := wire.Decode[page](whole)
			if err != nil {
				return nil, false
			}
			return *items, true
		}
	}
	return nil, false
}

func (p *pager) fetchPiece(ctx context.Context, peer unit.Validator, g getPage) *piece {
	// The rest is at least as long as the peer's last answer can have taken to make, so the peer will take the request.
	if watch.Sleep(ctx, max(pageGap, p.lastTook)) != nil {
		return nil
	}
	p.lastTook = 0
	p.asked.Store(peer)
	began := time.Now()
	if !p.Control.Send(int(peer), mesh.KindGetPage, g.Append(nil)) {
		return nil
	}
	for timeout := time.After(pieceWait); ; {
		select {
		case answer := <-p.pieces:
			if answer.from == peer && answer.getPage == g {
				p.lastTook = time.Since(began)
				return answer.piece
			}
		case <-timeout:
			return nil
		case <-ctx.Done():
			return nil
		}
	}
}
