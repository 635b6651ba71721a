package api

import (
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"

	"github.com/halyard-exchange/halyard/internal/store/archive"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func (x *exchange) StreamBlocks(ctx context.Context, request *connect.Request[pb.StreamBlocksRequest], stream *connect.ServerStream[pb.Block]) error {
	s, err := x.subscribe(ctx, nil, nil, request.Msg.Format)
	if err != nil {
		return err
	}
	return follow(ctx, x, stream, s, &pb.Cursor{Height: request.Msg.FromHeight}, x.archive.AwaitBlock, s.blockPage)
}

func (x *exchange) StreamFills(ctx context.Context, request *connect.Request[pb.FillsRequest], stream *connect.ServerStream[pb.FillsPage]) error {
	s, err := x.subscribe(ctx, request.Msg.Accounts, request.Msg.Markets, request.Msg.Format)
	if err != nil {
		return err
	}
	return follow(ctx, x, stream, s, request.Msg.From, x.archive.AwaitBlock, s.fillPage)
}

func (x *exchange) StreamOutcomes(ctx context.Context, request *connect.Request[pb.OutcomesRequest], stream *connect.ServerStream[pb.OutcomesPage]) error {
	s, err := x.subscribeToOutcomes(ctx, request.Msg)
	if err != nil {
		return err
	}
	return follow(ctx, x, stream, s, request.Msg.From, x.awaitOutcomes, s.outcomePage)
}

func (x *exchange) StreamDepth(ctx context.Context, request *connect.Request[pb.DepthRequest], stream *connect.ServerStream[pb.DepthPage]) error {
	s, err := x.subscribe(ctx, nil, request.Msg.Markets, pb.Format_FORMAT_DECODED)
	if err != nil {
		return err
	}
	return follow(ctx, x, stream, s, request.Msg.From, x.awaitDepth, s.depthPage)
}

func (x *exchange) StreamIndex(ctx context.Context, request *connect.Request[pb.StreamIndexRequest], stream *connect.ServerStream[pb.GetIndexResponse]) error {
	pageAt := func(at cursor) (*pb.GetIndexResponse, error) {
		record, err := x.archive.Block(at.height)
		if err != nil {
			return nil, err
		}
		return x.describeIndex(record), nil
	}
	return follow(ctx, x, stream, subscription{}, &pb.Cursor{Height: request.Msg.FromHeight}, x.archive.AwaitBlock, pageAt)
}

// maxBookLag is how long after a commit a subscriber is kept waiting for the book.
const maxBookLag = 2 * time.Second

var errBookBehind = refusal.Errorf(refusal.CatchingUp, "this validator's book is missing or behind its blocks; go to another")

// awaitBook waits for what a block did to the book, but refuses once the book
// lags: the block's witnesses have that already, so the subscriber should move.
func (x *exchange) awaitBook(ctx context.Context, height unit.Height) error {
	if err := x.archive.AwaitBlock(ctx, height); err != nil {
		return err
	}
	for lag := x.node.BookLag(); lag < maxBookLag; lag = x.node.BookLag() {
		patience, cancel := context.WithTimeout(ctx, maxBookLag-lag)
		err := x.archive.AwaitBook(patience, height)
		cancel()
		if !errors.Is(err, context.DeadlineExceeded) || ctx.Err() != nil {
			return err
		}
	}
	record, err := x.archive.Block(height)
	if err == nil {
		_, err = x.archive.Book(record) // what it already has, it still serves
	}
	if errors.Is(err, archive.ErrNotYet) {
		return errBookBehind
	}
	return err
}

// awaitDepth is awaitBook, but it also gives the book a chance to follow an empty block. It does not refuse if the book
// fails to, since empty blocks are what commits while no validator has one. The block's page then says that it is incomplete.
func (x *exchange) awaitDepth(ctx context.Context, height unit.Height) error {
	if err := x.awaitBook(ctx, height); err != nil {
		return err
	}
	if record, err := x.archive.Block(height); err != nil || !record.Empty() {
		return err
	}
	patience, cancel := context.WithTimeout(ctx, maxBookLag-x.node.BookLag())
	defer cancel()
	_ = x.archive.AwaitBookHeight(patience, height) // the page shows whether it came
	return ctx.Err()
}

var errNoOutcomes = refusal.Errorf(refusal.CatchingUp, "neither this validator's book nor its peers have given it the outcomes yet; resume at another")

// awaitOutcomes waits for a block's statements, which come from a peer if the
// book trails. It refuses if that fails too.
func (x *exchange) awaitOutcomes(ctx context.Context, height unit.Height) error {
	if err := x.archive.AwaitBlock(ctx, height); err != nil {
		return err
	}
	patience, cancel := context.WithTimeout(ctx, maxBookLag)
	defer cancel()
	err := x.archive.AwaitOutcomes(patience, height)
	if errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil {
		return errNoOutcomes
	}
	return err
}

func (x *exchange) subscribe(ctx context.Context, accounts, markets []string, format pb.Format) (s subscription, err error) {
	s.archive, s.lease = x.archive, leaseOf(ctx)
	if s.filter, err = x.parseFilter(ctx, accounts, markets); err == nil {
		s.render, err = newRenderer(x.charters, format)
	}
	return s, err
}

func (x *exchange) subscribeToOutcomes(ctx context.Context, request *pb.OutcomesRequest) (subscription, error) {
	s, err := x.subscribe(ctx, request.Accounts, nil, request.Format)
	s.filter.complete = request.Complete && s.render.leaves
	return s, err
}

// follow sends the pages of each height in turn, until the call ends. History
// and live blocks take this one path, so there is no seam at which a page could
// be lost or repeated, and all that a subscriber holds is its cursor and the pages of one turn.
func follow[P any](
	ctx context.Context, x *exchange, stream *connect.ServerStream[P], s subscription, from *pb.Cursor,
	await func(context.Context, unit.Height) error, pageAt func(cursor) (*P, error),
) error {
	accounts := int64(len(s.filter.accounts))
	followed := x.followed.ShareOf(ctx)
	if !followed.TryAcquire(accounts) {
		return refusal.Errorf(refusal.Overloaded, "this validator's streams, or this address's, already follow too many accounts; try another")
	}
	defer followed.Release(accounts)

	at := cursor{unit.Height(from.GetHeight()), from.GetSequence()}
	if at.height == 0 {
		next, err := x.nextBlock(ctx)
		if err != nil {
			return err
		}
		at = cursor{height: next}
	}
	// The headers go now, so a client that has them knows that its start is fixed.
	call := prolong(ctx, x.stallTimeout)
	call.release(call.claim()) // the request is now the filter, counted above
	if err := send[P](call, stream, nil); err != nil {
		return err
	}
	r := &pageReader[P]{pageAt: pageAt, lease: call.answer, at: at, isFirst: true}
	for {
		pages, err := r.await(ctx, x, s.filter, await)
		if err != nil {
			return err
		}
		if err := sendLeased(call, stream, pages...); err != nil {
			return err
		}
	}
}

// A pageReader is a stream's place in the archive.
type pageReader[P any] struct {
	pageAt  func(cursor) (*P, error)
	lease   *lease
	at      cursor
	isFirst bool // The stream has had no page of that height.
}

// await makes the next pages, in their turn, once the archive has what the first needs.
// To wait for a block's outcomes is to read the block, out of turn. So for an old one it waits only if it must.
func (r *pageReader[P]) await(ctx context.Context, x *exchange, f filter, await func(context.Context, unit.Height) error) ([]*P, error) {
	read := func() (pages []*P, err error) {
		err = x.inTurn(ctx, r.at.height, f, func(end unit.Height) (err error) {
			pages, err = r.read(func(h unit.Height) bool { return h < end && x.isOld(h) })
			return err
		})
		return pages, err
	}
	if x.isOld(r.at.height) {
		pages, err := read()
		if !errors.Is(err, archive.ErrNotYet) {
			return pages, err
		}
	}
	if err := await(ctx, r.at.height); err != nil {
		return nil, err
	}
	return read()
}

// read makes one page, and more for as long as they are small, come quickly, and are of heights that the turn covers.
func (r *pageReader[P]) read(isCovered func(unit.Height) bool) (pages []*P, _ error) {
	for size, began := int64(0), time.Now(); ; {
		page, err := r.pageAt(r.at)
		if err == nil {
			size += sizeOf(page)
			err = r.lease.cover(size)
		}
		if err != nil && len(pages) > 0 {
			return pages, nil // The next read meets the error.
		} else if err != nil {
			return nil, err
		}
		next := placeInHeight(page, r.at, r.isFirst)
		r.at, r.isFirst = next, next.height != r.at.height
		pages = append(pages, page)
		if size >= r.lease.free/2 || time.Since(began) >= listTime || !isCovered(next.height) {
			return pages, nil
		}
	}
}

// placeInHeight takes the block's description off a page unless it is the first of its height, and returns the cursor after the page.
func placeInHeight(page any, at cursor, isFirst bool) cursor {
	var header **pb.Block
	var next *pb.Cursor
	switch p := page.(type) {
	case *pb.FillsPage:
		header, next = &p.Block, p.Next
	case *pb.OutcomesPage:
		header, next = &p.Block, p.Next
	case *pb.DepthPage:
		header, next = &p.Block, p.Next
	default: // a block is always one page
		return at.nextHeight()
	}
	if !isFirst {
		*header = nil
	}
	return cursor{unit.Height(next.Height), next.Sequence}
}

// sendLeased sends the pages that the call's lease holds, and then releases that.
func sendLeased[P any](call longCall, stream *connect.ServerStream[P], pages ...*P) error {
	defer call.answer.release()
	return sendAll(call, stream, pages)
}

// sendRendered builds and sends one message of what is in memory. A message that is made once for all subscribers is counted for each.
func sendRendered[P any](ctx context.Context, x *exchange, call longCall, stream *connect.ServerStream[P], build func() (*P, error)) error {
	var message *P
	err := x.render(ctx, func() error {
		built, err := build()
		if err != nil {
			return err
		}
		if err := call.answer.cover(sizeOf(built)); err != nil {
			return err
		}
		message = built
		return nil
	})
	if err != nil {
		return err
	}
	return sendLeased(call, stream, message)
}
