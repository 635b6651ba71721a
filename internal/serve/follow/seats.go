package follow

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/consensus/engine"
	"github.com/halyard-exchange/halyard/internal/store/seating"
	"github.com/halyard-exchange/halyard/protocol/handover"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// This file tells an observer of the changes of validators that it has not seen in blocks; see package seating.

const (
	// askForSeatsEvery is the pace of questions while the observer is behind, or lacks a handover.
	askForSeatsEvery = time.Second
	seatsWait        = 10 * time.Second
	// A block that retired keys could have signed waits for ancestryWait, and is looked at again every ancestryPoll.
	ancestryWait, ancestryPoll = 2 * time.Second, 20 * time.Millisecond
)

func (s *Server) serveSeats(c *call) error {
	if s.Seats == nil {
		return c.reply(nil)
	}
	return c.replyLarge(maxFrameBytes, func() ([]byte, error) { return s.Seats.Answer(c.request), nil })
}

// askForSeats returns only an error of the observer's own disk. Another upstream may give what this one has not.
func (f *Follower) askForSeats(ctx context.Context, u *upstream) error {
	if f.cfg.Seats == nil {
		return nil
	}
	answer, err := u.call(ctx, seatsWait, "/seats", f.cfg.Seats.Question(), seating.MaxBytes)
	if err != nil {
		return nil
	}
	if err = f.cfg.Seats.Learn(answer); errors.Is(err, seating.ErrFalse) {
		f.cfg.Upstreams.leave(u, lie(err))
		return nil
	}
	return err
}

// askStranger lets a node that may have been seated by decree prove that, on a connection that is used for nothing else.
// The answer proves itself from the genesis, whoever gives it.
func (f *Follower) askStranger(ctx context.Context, hostPort string) error {
	stranger, err := f.cfg.Upstreams.newUpstream(Address{HostPort: hostPort}, errNoSeat)
	if err != nil {
		return err
	}
	defer stranger.client.CloseIdleConnections()
	return f.askForSeats(ctx, stranger)
}

// SeekSeats asks the upstreams in turn, whenever the observer may have missed a change, until ctx ends.
func (f *Follower) SeekSeats(ctx context.Context) error {
	for turn := 0; ctx.Err() == nil; turn++ {
		u := f.cfg.Upstreams.all[turn%len(f.cfg.Upstreams.all)]
		mayHaveMissed := f.Behind() || f.cfg.Seats.Lacks(f.cfg.Head.Load().Height)
		var err error
		if u.showsUnknownKey() {
			err = f.askStranger(ctx, u.address.Load().HostPort)
		} else if mayHaveMissed && u.standing() != down {
			err = f.askForSeats(ctx, u)
		}
		if err != nil {
			return err
		}
		_ = watch.Sleep(ctx, askForSeatsEvery) // the loop looks at ctx
	}
	return ctx.Err()
}

// checkAncestry refuses a block that retired keys have signed, or still may have.
func (f *Follower) checkAncestry(b engine.Proven) error {
	if f.cfg.Seats == nil {
		return nil
	}
	err := f.cfg.Seats.CheckAncestry(unit.Height(b.Height), b.Hash)
	if err == nil {
		return nil
	}
	if err = fmt.Errorf("block %d: %w", b.Height, err); errors.Is(err, handover.ErrUntraced) {
		return err
	}
	return lie(err)
}

// awaitAncestry is checkAncestry for the next block, which it gives the backfill time to trace unless a jump is due.
func (f *Follower) awaitAncestry(ctx context.Context, b engine.Proven) error {
	err := f.checkAncestry(b)
	if errors.Is(err, handover.ErrUntraced) && f.seemsFarBehind(b.Voted) {
		return errFarBehind
	}
	for waited := time.Duration(0); errors.Is(err, handover.ErrUntraced) && waited < ancestryWait; waited += ancestryPoll {
		if watch.Sleep(ctx, ancestryPoll) != nil {
			return context.Cause(ctx)
		}
		err = f.checkAncestry(b)
	}
	if errors.Is(err, handover.ErrUntraced) {
		f.cfg.Logger.Warn("waiting for an upstream to prove an old block", "err", err)
	}
	return err
}
