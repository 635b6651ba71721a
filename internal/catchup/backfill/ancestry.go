package backfill

// This file fetches the headers that tie old blocks to later ones; see handover.Lineage. A node needs them to believe an
// old block (ties.go), and keeps those that lead to its receipts so that clients can believe them.

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/protocol/handover"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// tracedAhead is how many of the blocks that the node is about to apply are traced beforehand.
	tracedAhead = 8 * handover.Stride
	// tryPassEvery is how often a node that has needed no receiptPass looks whether it does now.
	tryPassEvery = 2 * time.Second
)

var errLacksHeaders = errors.New("the headers that lead to it cannot be had")

// askForHeaders extends a lineage by a peer's headers from one height towards another. It returns them if all are true.
func (b *Backfill) askForHeaders(ctx context.Context, peer unit.Validator, l *handover.Lineage, from, to unit.Height) page {
	headers, _ := b.peerSource(peer)(ctx, getPage{Part: archive.Headers, From: uint64(to), To: uint64(from)})
	if l.Extend(headers...) != nil {
		return nil
	}
	return headers
}

// askNextForHeaders is askForHeaders of the peer whose turn it is. It reports false if there is nobody to ask now.
func (b *Backfill) askNextForHeaders(ctx context.Context, l *handover.Lineage, from, to unit.Height) (headers page, asked bool) {
	isAway := func(peer unit.Validator) bool { return !b.Control.Connected(int(peer)) }
	if b.headersTurn, asked = b.ranking.NextInTurn(slices.DeleteFunc(b.sources(), isAway), b.headersTurn, time.Now()); asked {
		headers = b.askForHeaders(ctx, b.headersTurn, l, from, to)
	}
	return headers, asked
}

// traceAhead takes a step towards the first of the next blocks that is outlived and untraced, for which the engine
// or the follower will wait. It reports whether it asked anybody.
func (b *Backfill) traceAhead(ctx context.Context) (asked bool) {
	if b.retired == nil {
		return false
	}
	head := b.Head.Load().Height
	for height := head + 1; height < min(head+tracedAhead, b.retired.Reached()); height++ {
		if l := b.retired.Lineage(); b.retired.IsOutlived(height) && l.Nearest(height) != height {
			_, asked = b.askNextForHeaders(ctx, l, l.Nearest(height), height)
			break
		}
	}
	return asked
}

// A tracer ties the records of one page to a lineage, by the node's own headers and then by those of the page's source.
type tracer struct {
	archive      *archive.Archive
	lineage      *handover.Lineage
	source       pageSource
	keepsHeaders bool // The source's are kept for ever.

	spent time.Duration
}

// tie returns nil if headers lead from the lineage to a record. Otherwise it returns errLacksHeaders,
// handover.ErrNoAncestor, or handover.ErrUntraced if it has run out of time or the source is silent.
func (t *tracer) tie(ctx context.Context, record *archive.Record) error {
	for from := t.lineage.Nearest(record.Height); from != record.Height; from = t.lineage.Nearest(record.Height) {
		if t.spent > slowPage || ctx.Err() != nil {
			return handover.ErrUntraced
		}
		began := time.Now()
		answered := t.extend(ctx, from, record.Height)
		t.spent += time.Since(began)
		if !answered {
			return handover.ErrUntraced
		} else if t.lineage.Nearest(record.Height) >= from {
			return errLacksHeaders
		}
	}
	if t.lineage.Extend(record.Commit) != nil { // This also traces its parent, which comes next in a page of blocks.
		return handover.ErrNoAncestor
	}
	return nil
}

func (t *tracer) extend(ctx context.Context, from, to unit.Height) (answered bool) {
	own, _ := t.archive.Ancestry(from, to) // What cannot be read is asked for.
	if len(own) > 0 && t.lineage.Extend(own...) == nil {
		return true
	}
	headers, answered := t.source(ctx, getPage{Part: archive.Headers, From: uint64(to), To: uint64(from)})
	if t.lineage.Extend(headers...) == nil && t.keepsHeaders {
		_, _ = t.archive.KeepAncestry(from, to, headers) // If the disk has failed, so does the storing of the page.
	}
	return answered
}

// A receiptPass goes down through the withdrawals, and sees that the headers which lead to each are kept.
// The archive does that for the blocks that the node applies, so one whole pass after each start is enough.
type receiptPass struct {
	lineage         *handover.Lineage // of the node's own head; nil between passes
	top, next, last uint64            // numbers of withdrawals
	from            unit.Height       // of the next header that is needed
	inVain          int               // questions in a row
	hasSkipped      bool
	notBefore       time.Time
	isOver          bool
	isAwaited       bool // see expectReceiptPass
}

// expectReceiptPass keeps a node that prunes from losing the last copy of a header before its pass has ended or failed.
// Until then it does not say that it is whole, on which the next operator would replace a disk. And before its first pass
// it holds its blocks, which it would else drop within seconds of being told to prune.
func (b *Backfill) expectReceiptPass() {
	if !b.archive.Prunes() || b.loaded.State.Withdrawals() == 0 {
		return
	}
	b.receiptPass = receiptPass{from: b.loaded.Height, isAwaited: true}
	if done, _ := b.archive.SettledTo(archive.Headers); done == 0 { // The pass reports an error.
		b.archive.HoldBlocks()
	}
}

func (b *Backfill) stopAwaitingReceiptPass() {
	b.receiptPass.isAwaited = false
	b.archive.ReleaseBlocks()
}

// traceReceipts takes a step of the pass, and reports whether there was one to take.
func (b *Backfill) traceReceipts(ctx context.Context) (stepped bool, err error) {
	p := &b.receiptPass
	switch {
	case p.isOver || time.Now().Before(p.notBefore):
		return false, nil
	case p.lineage == nil:
		p.notBefore = time.Now().Add(tryPassEvery)
		return false, b.beginReceiptPass()
	case p.next < p.last && p.hasSkipped:
		p.lineage = nil
		return false, nil
	case p.next < p.last:
		*p = receiptPass{top: p.top, isOver: true}
		b.stopAwaitingReceiptPass()
		return false, b.archive.SetUnsettled(archive.Headers, archive.Everything().Without(1, p.top))
	}

	height, err := b.archive.WithdrawalHeight(p.next)
	if err != nil || p.inVain > len(b.sources()) {
		p.next, p.inVain, p.hasSkipped = p.next-1, 0, true
		p.notBefore = time.Now().Add(b.longestPause)
		b.stopAwaitingReceiptPass()
		return false, nil // The archive reports its own damage.
	}
	if p.from <= height {
		p.next--
		return true, nil
	}
	p.from = p.lineage.Nearest(p.from) // which is another only if a peer's needless headers have crowded its hash out
	turn := b.headersTurn
	headers, _ := b.archive.Ancestry(p.from, height) // What cannot be read is asked for.
	if len(headers) == 0 || p.lineage.Extend(headers...) != nil {
		if headers, stepped = b.askNextForHeaders(ctx, p.lineage, p.from, height); !stepped {
			return false, nil
		}
		p.inVain++
	}
	reached, err := b.archive.KeepAncestry(p.from, height, headers)
	if err == nil && reached < p.from {
		if p.from-reached >= handover.MaxAncestry {
			b.headersTurn = turn // That peer is asked again, since it may be the only one with the blocks of protocol 1.
		}
		p.from, p.inVain = reached, 0
	}
	return true, err
}

// beginReceiptPass does nothing while the archive has every block, and so every header, and is to keep them on its own disk.
// Nor does it under protocol 1, whose headers have no links.
func (b *Backfill) beginReceiptPass() error {
	head := b.Head.Load()
	if head.State.Withdrawals() == 0 {
		return nil
	}
	if wholeFrom, err := b.archive.WholeFrom(false); err != nil || wholeFrom == 1 && !b.archive.Prunes() && !b.archive.HasStore() {
		return err
	}
	record, err := b.archive.Block(head.Height)
	if err != nil {
		if len(b.Status().Gone) > 0 { // It may never come.
			b.stopAwaitingReceiptPass()
		}
		return nil // The node has just jumped to it.
	}
	header, err := handover.ParseHeader(b.Genesis.ChainID, record.Commit)
	if err != nil || !handover.HasLinks(&header) {
		b.receiptPass.isAwaited = false // Blocks are still held, since the upgrade may be a few away.
		return nil
	}
	// The last that was done is done again. The way to all earlier ones joins its way, in which a jump may have left a hole.
	done, err := b.archive.SettledTo(archive.Headers)
	top := head.State.Withdrawals()
	b.receiptPass = receiptPass{
		lineage: handover.NewLineage(header), from: head.Height, top: top, next: top, last: max(done, 1), isAwaited: b.receiptPass.isAwaited,
	}
	return err
}
