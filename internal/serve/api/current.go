package api

// This file is where both APIs ask whether this node may speak of the present.

import (
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"

	"github.com/halyard-exchange/halyard/internal/orders/gate"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// confirmCurrent is called once for each question about the present, before the question takes a turn.
// It returns the height that the answer must take in, which the archive has reached, or refuses with catching_up.
func (x *exchange) confirmCurrent(ctx context.Context) (unit.Height, error) {
	if err := x.confirmLedger(ctx); err != nil {
		return 0, err
	}
	_, height := x.node.Ledger()
	return height, x.archive.AwaitBlock(ctx, height) // the ledger gets a block a moment before the archive
}

// confirmLedger waits until the ledger has every block that was committed before the call.
func (x *exchange) confirmLedger(ctx context.Context) error {
	if x.node.CatchingUp() {
		return gate.ErrCatchingUp
	}
	_, err := x.node.Confirm(ctx)
	return err
}

// An UnhurriedConfirmer is a Node whose Confirm costs other validators work, and less of it if the caller can wait.
type UnhurriedConfirmer interface {
	ConfirmUnhurried(context.Context) (unit.Height, error)
}

// confirmRefusals is confirmLedger for envelopes that were refused, which is what spam brings.
func (x *exchange) confirmRefusals(ctx context.Context) error {
	node, canWait := x.node.(UnhurriedConfirmer)
	if !canWait || x.node.CatchingUp() {
		return x.confirmLedger(ctx)
	}
	_, err := node.ConfirmUnhurried(ctx)
	return err
}

// statusPatience is how long GetStatus waits to be confirmed. It must answer promptly, and can say that it is not.
const statusPatience = 750 * time.Millisecond

// isCurrent is confirmCurrent for a status.
func (x *exchange) isCurrent(ctx context.Context) bool {
	patience, cancel := context.WithTimeout(ctx, statusPatience)
	defer cancel()
	_, err := x.confirmCurrent(patience)
	return err == nil
}

// confirmBook is confirmCurrent for a question about the book, which follows the blocks at its own pace.
func (x *exchange) confirmBook(ctx context.Context) (unit.Height, error) {
	height, err := x.confirmCurrent(ctx)
	if err != nil {
		return 0, err
	}
	return height, x.awaitBookAt(ctx, height)
}

// awaitBookAt waits until the book has followed a block that the ledger has, unless it is too far behind.
func (x *exchange) awaitBookAt(ctx context.Context, height unit.Height) error {
	lag := x.node.BookLag()
	if lag >= maxBookLag {
		return errBookBehind
	}
	if x.archive.BookHeight() >= height {
		return nil
	}
	patience, cancel := context.WithTimeout(ctx, maxBookLag-lag)
	defer cancel()
	err := x.archive.AwaitBookHeight(patience, height)
	if errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil {
		return errBookBehind
	}
	return err
}

// queryNow is a query about the present, which a validator that is behind cannot
// answer. The past, being final, it can serve as far as it has it.
func queryNow[R any](ctx context.Context, x *exchange, read func(context.Context) (*R, error)) (*connect.Response[R], error) {
	if _, err := x.confirmCurrent(ctx); err != nil {
		return nil, err
	}
	return query(ctx, x, read)
}

// queryBook is a query about the present book.
func queryBook[R any](ctx context.Context, x *exchange, read func(context.Context) (*R, error)) (*connect.Response[R], error) {
	if _, err := x.confirmBook(ctx); err != nil {
		return nil, err
	}
	return query(ctx, x, read)
}

// nextBlock is where a stream or a session starts if it has no cursor. At a
// validator that is behind, the next block to arrive may be long past.
func (x *exchange) nextBlock(ctx context.Context) (unit.Height, error) {
	height, err := x.confirmCurrent(ctx)
	return height + 1, err
}

// A Leaver is a Node whose seat may retire.
type Leaver interface {
	// IsLeaving reports whether its lane has closed, or soon will. Whoever then submits on a stream is sent to another node.
	IsLeaving() bool
}

func (x *exchange) isLeaving() bool {
	leaver, mayLeave := x.node.(Leaver)
	return mayLeave && leaver.IsLeaving()
}

// A Straggler is a Node that knows when it commits blocks later than the others.
type Straggler interface {
	// IsSlow reports whether it has lately. Its receipts then advise traders to move.
	IsSlow() bool
	// TrailsFor is how long it has been behind them while it was running, without a break.
	TrailsFor() time.Duration
}

func (x *exchange) isSlow() bool {
	straggler, canTell := x.node.(Straggler)
	return canTell && straggler.IsSlow()
}
