package api

// This file is the one way in which an answer gets its memory, in both APIs.
//
// An answer is built in a turn, and reserves its size before it is built. If the budget has no room, the builder stops at
// once, gives up its turn, waits for the room, and starts again. The memory is held until the answer has been written,
// but once a query's answer is encoded, only that encoding counts.
// So a reader that is slow or stuck holds a part of its own address's share, and no turn.

import (
	"context"
	"errors"
	"fmt"
	"time"
)

const (
	// maxAnswerBytes bounds the memory of all answers, pages and updates that are being built or written.
	maxAnswerBytes = 256 << 20
	// copiesOfAnswer is an answer's memory over its encoded size: its values, its encoding, and the transport's copy of that.
	copiesOfAnswer = 4
	// roomWait is how long a stream or a session waits for room. By then the stuck streams that held it have been dropped.
	roomWait = stallTimeout + 5*time.Second

	// itemBytes is about the size of one fill, order or other readable item in JSON, which is its larger encoding.
	itemBytes = 400
)

// A lease is the memory of the one answer that a call is building or writing. One goroutine may use it at a time.
type lease struct {
	share Share
	// An answer of up to free bytes is outside the budget, so that whoever exhausts that cannot keep out small ones.
	free int64

	size int64 // of the answer so far, encoded
	held int64 // of the budget

	// turn is the set in which the answer has its turn. Without one, only what is free may be built.
	turn *Turns
}

type leaseKey struct{}

func leaseOf(ctx context.Context) *lease { return ctx.Value(leaseKey{}).(*lease) }

// withLease gives a call a lease, which the caller must release.
func withLease(ctx context.Context, budget *Bound, free int64) (context.Context, *lease) {
	l := &lease{share: budget.ShareOf(ctx), free: free}
	return context.WithValue(ctx, leaseKey{}, l), l
}

// noRoom stops the building of an answer, which has come to so many bytes.
type noRoom int64

func (n noRoom) Error() string { return fmt.Sprintf("no room for an answer of %d bytes", int64(n)) }

func lacksRoom(err error) bool {
	_, is := errors.AsType[noRoom](err)
	return is
}

// Reserve must come before a query's read makes so many more items. The read must return any error as it is.
// Outside a query it does nothing, and nor does GiveWay.
func Reserve(ctx context.Context, items int) error {
	if l, isQuery := ctx.Value(leaseKey{}).(*lease); isQuery && l.turn != nil {
		return l.reserve(items * itemBytes)
	}
	return nil
}

// GiveWay lets the queries that wait for a turn go first. A long read calls it between its steps.
func GiveWay(ctx context.Context) {
	if l, isQuery := ctx.Value(leaseKey{}).(*lease); isQuery && l.turn != nil {
		l.turn.giveWay()
	}
}

// reserve must come before so many more bytes of the answer are built.
func (l *lease) reserve(bytes int) error { return l.cover(l.size + int64(bytes)) }

// cover makes sure that the lease has room for an answer of that size in all.
func (l *lease) cover(size int64) error {
	if size > l.free && l.turn == nil {
		return noRoom(size)
	}
	if cost := l.costOf(size); cost > l.held {
		if !l.share.tryGrow(l.held, cost-l.held) {
			return noRoom(size)
		}
		l.held = cost
	}
	l.size = max(l.size, size)
	return nil
}

// costOf is at most half of the budget, so that the largest answer can be had. One so large is nearly all raw bytes, of which there are fewer copies.
func (l *lease) costOf(size int64) int64 {
	if size <= l.free {
		return 0
	}
	return min(copiesOfAnswer*size, max(l.share.bound.total/2, 1))
}

// shrink gives back all but so many bytes, which are all that is left of the answer.
func (l *lease) shrink(bytes int64) {
	if l.held > bytes {
		l.share.Release(l.held - bytes)
		l.held = bytes
	}
}

// release follows the writing of the answer.
func (l *lease) release() {
	if l.held > 0 {
		l.share.Release(l.held)
	}
	l.size, l.held = 0, 0
}

// inTurnOf is a builder as the task of one of those turns.
func (l *lease) inTurnOf(among *Turns, build func()) (task func()) {
	return func() {
		l.turn = among
		defer func() { l.turn = nil }()
		build()
	}
}

// build runs attempt, which takes its own turn, until it has room or has waited for that long. A failure leaves nothing held.
func (l *lease) build(ctx context.Context, patience time.Duration, attempt func() error) error {
	for deadline := time.Now().Add(patience); ; {
		l.size = 0
		err := attempt()
		if err == nil {
			return nil
		}
		l.release()
		size, isShort := errors.AsType[noRoom](err)
		if !isShort {
			return err
		}
		if err := l.await(ctx, deadline, int64(size)); err != nil {
			return err
		}
	}
}

// await needs a lease that holds nothing, so that no two can wait for each other.
func (l *lease) await(ctx context.Context, deadline time.Time, size int64) error {
	wait, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	cost := l.costOf(size)
	switch {
	case wait.Err() == nil && l.share.acquire(wait, cost):
		l.held = cost
		return nil
	case ctx.Err() != nil:
		return context.Cause(ctx)
	}
	return errBusy
}
