package api

import (
	"cmp"
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"

	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/protocol/block"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// listedHeights is how far back a list starts if it is given no cursor.
	listedHeights = 256
	// A list ends once it has listBytes, or has searched for listTime.
	listBytes = 1 << 20
	listTime  = 250 * time.Millisecond

	// maxBlockPage bounds the limit of GetBlock, and maxWholeFills the blocks that it gives with no limit.
	maxBlockPage  = 5000
	maxWholeFills = block.MaxMatches
)

func (x *exchange) GetBlock(ctx context.Context, request *connect.Request[pb.GetBlockRequest]) (*connect.Response[pb.GetBlockResponse], error) {
	render, err := newRenderer(x.charters, request.Msg.Format)
	if err != nil {
		return nil, err
	}
	if request.Msg.Limit > maxBlockPage {
		return nil, refusal.Errorf(refusal.BadRequest, "a page of %d fills; ask for at most %d", request.Msg.Limit, maxBlockPage)
	}
	if request.Msg.Height == 0 { // which means the newest
		if _, err := x.confirmCurrent(ctx); err != nil {
			return nil, err
		}
	}
	return query(ctx, x, func(ctx context.Context) (*pb.GetBlockResponse, error) {
		height := cmp.Or(unit.Height(request.Msg.Height), x.archive.Height(), 1)
		record, err := x.committed(ctx, height)
		if err != nil {
			return nil, err
		}
		response := &pb.GetBlockResponse{Block: render.block(record)}
		if !request.Msg.HeaderOnly {
			if err := addContents(ctx, response, render, record, request.Msg); err != nil {
				return nil, err
			}
		}
		if request.Msg.WithTxs {
			response.Txs, err = x.node.Txs(height)
		}
		return response, err
	})
}

// addContents gives the page of a block's fills that was asked for. The first page has its withdrawals too.
func addContents(ctx context.Context, response *pb.GetBlockResponse, render renderer, record *archive.Record, asked *pb.GetBlockRequest) error {
	if asked.Limit == 0 && len(record.Fills) > maxWholeFills {
		const text = "block %d has %d fills, and one answer holds %d; set limit and from_sequence, or use ListFills"
		return refusal.Errorf(refusal.TooLarge, text, record.Height, len(record.Fills), maxWholeFills)
	}
	limit := cmp.Or(int(asked.Limit), maxWholeFills)
	sequences, next := cut(cursor{}, filter{}.fills(record, asked.FromSequence, limit+1), limit)
	withdrawals := 0
	if asked.FromSequence == 0 {
		withdrawals = len(record.Withdrawals)
	}
	if err := leaseOf(ctx).reserve(render.fillsBytes(record, len(sequences)+withdrawals)); err != nil {
		return err
	}
	response.NextSequence = next.sequence
	response.Fills, response.FillLeaves = render.fills(record, sequences)
	response.Withdrawals, response.WithdrawalLeaves = render.withdrawals(record, 0, withdrawals)
	return nil
}

func (x *exchange) committed(ctx context.Context, height unit.Height) (*archive.Record, error) {
	if err := x.checkMayRead(ctx, height); err != nil {
		return nil, err
	}
	record, err := x.archive.Block(height)
	if errors.Is(err, archive.ErrNotYet) {
		return nil, refusal.Errorf(refusal.NotKept, "block %d is still to come; this validator is at %d", height, x.archive.Height())
	}
	return record, err
}

func (x *exchange) GetFill(ctx context.Context, request *connect.Request[pb.GetFillRequest]) (*connect.Response[pb.GetFillResponse], error) {
	height, sequence := unit.Height(request.Msg.Height), request.Msg.Sequence
	if height == 0 {
		return nil, refusal.Errorf(refusal.BadRequest, "heights start at 1")
	}
	return query(ctx, x, func(ctx context.Context) (*pb.GetFillResponse, error) {
		record, err := x.committed(ctx, height)
		if err != nil {
			return nil, err
		}
		if int(sequence) >= len(record.Fills) {
			return nil, refusal.Errorf(refusal.BadRequest, "block %d has %d fills, numbered from 0", height, len(record.Fills))
		}
		render := renderer{charters: x.charters, decoded: true, leaves: true, proofs: true}
		fills, leaves := render.fills(record, []uint32{sequence})
		response := &pb.GetFillResponse{Fill: fills[0], Leaf: leaves[0], Block: render.block(record)}
		if request.Msg.WithOrders {
			return response, x.addOrders(response, height, sequence, request.Msg.AllowUnmatched)
		}
		return response, nil
	})
}

// GetWithdrawal gives any receipt that the node has. It denies one only at a confirmed height.
func (x *exchange) GetWithdrawal(ctx context.Context, request *connect.Request[pb.GetWithdrawalRequest]) (*connect.Response[pb.GetWithdrawalResponse], error) {
	response, err := x.getWithdrawal(ctx, request)
	if !errors.Is(err, archive.ErrNoWithdrawal) {
		return response, err
	}
	height, err := x.confirmCurrent(ctx)
	if err != nil {
		return nil, err
	}
	if response, err = x.getWithdrawal(ctx, request); errors.Is(err, archive.ErrNoWithdrawal) {
		return nil, &refusalAt{refusal.Errorf(refusal.NotKept, "this validator has no such withdrawal up to height %d", height), height}
	}
	return response, err
}

func (x *exchange) getWithdrawal(ctx context.Context, request *connect.Request[pb.GetWithdrawalRequest]) (*connect.Response[pb.GetWithdrawalResponse], error) {
	return query(ctx, x, func(ctx context.Context) (*pb.GetWithdrawalResponse, error) {
		mayLackIt := x.archive.MayLackReceipt(request.Msg.Number)
		record, index, err := x.findWithdrawal(request.Msg)
		if errors.Is(err, archive.ErrNoWithdrawal) && mayLackIt {
			return nil, refusal.Errorf(refusal.CatchingUp, "this node has missed some receipts, and has not got them since; ask another")
		} else if err != nil {
			return nil, err
		}
		render := renderer{charters: x.charters, decoded: true, leaves: true, proofs: true}
		withdrawals, leaves := render.withdrawals(record, index, index+1)
		return &pb.GetWithdrawalResponse{Withdrawal: withdrawals[0], Leaf: leaves[0], Block: render.block(record)}, nil
	})
}

func (x *exchange) findWithdrawal(request *pb.GetWithdrawalRequest) (*archive.Record, int, error) {
	if request.Number != 0 {
		return x.archive.Withdrawal(request.Number)
	}
	account, err := parseAddress(request.Account)
	if err != nil {
		return nil, 0, err
	}
	number, err := x.archive.WithdrawalNumber(account, unit.ID(request.Id))
	if err != nil {
		return nil, 0, err
	}
	return x.archive.Withdrawal(number)
}

func (x *exchange) ListFills(ctx context.Context, request *connect.Request[pb.FillsRequest]) (*connect.Response[pb.ListFillsResponse], error) {
	s, err := x.subscribe(ctx, request.Msg.Accounts, request.Msg.Markets, request.Msg.Format)
	if err != nil {
		return nil, err
	}
	span, err := x.spanFrom(ctx, request.Msg.From, x.archive.AwaitBlock)
	if err != nil {
		return nil, err
	}
	return query(ctx, x, func(ctx context.Context) (*pb.ListFillsResponse, error) {
		if err := x.checkMayRead(ctx, span.start.height); err != nil {
			return nil, err
		}
		l, err := list(span, s.fillPage, func(p *pb.FillsPage) bool { return len(p.Fills)+len(p.Leaves) > 0 })
		return &pb.ListFillsResponse{Pages: l.pages, Next: l.next.message(), More: span.remains(l.next)}, err
	})
}

func (x *exchange) ListOutcomes(ctx context.Context, request *connect.Request[pb.OutcomesRequest]) (*connect.Response[pb.ListOutcomesResponse], error) {
	s, err := x.subscribeToOutcomes(ctx, request.Msg)
	if err != nil {
		return nil, err
	}
	span, err := x.spanFrom(ctx, request.Msg.From, x.awaitOutcomes)
	if err != nil {
		return nil, err
	}
	return query(ctx, x, func(ctx context.Context) (*pb.ListOutcomesResponse, error) {
		if err := x.checkMayRead(ctx, span.start.height); err != nil {
			return nil, err
		}
		l, err := list(span, s.outcomePage, func(p *pb.OutcomesPage) bool { return len(p.Outcomes)+len(p.Leaves) > 0 })
		return &pb.ListOutcomesResponse{Pages: l.pages, Next: l.next.message(), More: span.remains(l.next)}, err
	})
}

// A span is the blocks that a list is to cover: from a cursor to the present.
type span struct {
	start   cursor
	present unit.Height
	// behind says that the validator is catching up, so that present is only the newest block that it has.
	behind bool
}

// remains reports whether committed blocks may be left to read from a cursor on.
func (s span) remains(next cursor) bool { return s.behind || next.height <= s.present }

// spanFrom refuses unless the list can either give some of its span, or say truly that there is none.
// await waits for what the list needs of a block.
func (x *exchange) spanFrom(ctx context.Context, from *pb.Cursor, await func(context.Context, unit.Height) error) (span, error) {
	present, notCurrent := x.confirmCurrent(ctx)
	s := span{start: cursor{unit.Height(from.GetHeight()), from.GetSequence()}, present: present}
	if notCurrent != nil {
		s.present, s.behind = x.archive.Height(), true
		if s.start.height == 0 || s.start.height > s.present {
			return s, notCurrent
		}
	}
	if s.start.height == 0 {
		s.start = cursor{height: max(present, listedHeights) - listedHeights + 1}
	}
	if s.start.height > s.present {
		return s, nil
	}
	return s, await(ctx, s.start.height)
}

// listing is a run of pages with no gap before next.
type listing[P any] struct {
	pages []P
	next  cursor
}

// list reads the pages that a stream would send without waiting, and keeps the
// useful ones. It stops before a gap; a call that starts in one is refused.
func list[P any](s span, pageAt func(cursor) (P, error), useful func(P) bool) (listing[P], error) {
	l, size := listing[P]{next: s.start}, int64(0)
	isFirst := true // of its height
	for deadline := time.Now().Add(listTime); l.next == s.start || size < listBytes && time.Now().Before(deadline); {
		page, err := pageAt(l.next)
		_, notKept := errors.AsType[*archive.NotKeptError](err)
		switch {
		case errors.Is(err, archive.ErrNotYet), (notKept || lacksRoom(err)) && l.next != s.start:
			return l, nil
		case err != nil:
			return l, err
		}
		next := placeInHeight(page, l.next, isFirst)
		l.next, isFirst = next, next.height != l.next.height
		if useful(page) {
			l.pages, size = append(l.pages, page), size+sizeOf(page)
		}
	}
	return l, nil
}
