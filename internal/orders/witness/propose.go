package witness

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/milestone"
	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/internal/orders/voter"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

const (
	// An early block is given up if it is not ready after earlyLife.
	earlyLife = 3 * time.Second
	// An early block is proposed if its cut is no older than cutLife when the turn begins. Witnesses allow maxBehind.
	cutLife = 2500 * time.Millisecond
	// A proposer does not wait for a replay of over longReplay blocks. After a crash of all, the next may have ended its own.
	longReplay = 16
)

var errNoBook = errors.New("this validator's book has not followed the last block")

// early is a block that was begun before its parent had committed.
type early struct {
	slot
	stop context.CancelFunc
	done chan struct{}
	// These are set before done is closed, unless it failed.
	txs     [][]byte
	cutTime unit.Time
}

// Prepare begins the block after expected, if this validator is
// the next to propose. That is either a proposal that awaits its votes, or the
// head while another's turn is being given up. It returns at once.
func (s *Service) Prepare(expected voter.Head) {
	if !s.proposing.TryLock() {
		return
	}
	defer s.proposing.Unlock()
	live, next := s.serving.Load(), slotAfter(expected)
	if live == nil || s.Genesis.IsProtocol1(next.Height) || (s.early != nil && s.early.slot == next) {
		return
	}
	if self, height := int(s.Self), uint64(next.Height); !live.turns.OpensNext(self, height) && !live.turns.MayPropose(self, height) {
		return
	}
	s.abandon()
	usual, release := context.WithTimeout(live.ctx, earlyLife)
	ctx, stop := s.withMatchTime(usual, next.Height)
	e := &early{slot: next, stop: stop, done: make(chan struct{})}
	s.early = e
	go func() {
		defer close(e.done)
		defer release()
		defer s.Lanes.Hurry()()
		s.awaitCutTime(ctx, expected)
		if ctx.Err() == nil && !s.Lanes.Behind() { // Otherwise every book would match a cut that is short, and the turn is likely to be declined.
			e.txs, e.cutTime, _ = s.makeBlock(ctx, expected) // Propose tries again, and says why it fails.
		}
	}()
}

func (s *Service) abandon() {
	if s.early != nil {
		s.early.stop()
		<-s.early.done
		s.early = nil
	}
}

// Propose returns the transactions of the block after the head, which is the one that Prepare began if that will do.
// It fails if it has no block when ctx ends, or after the allowance for its match if ctx has a deadline.
func (s *Service) Propose(ctx context.Context) ([][]byte, error) {
	s.proposing.Lock()
	defer s.proposing.Unlock()
	defer s.abandon()
	head := s.Head.Load()
	ctx, cancel := s.withMatchTime(ctx, head.Height+1)
	defer cancel()
	if e := s.early; e != nil && e.slot == slotAfter(head) {
		defer context.AfterFunc(ctx, e.stop)()
		turnBegan := time.Now()
		<-e.done
		// A fresher cut would have every book undo this match and make a larger one, while no block commits.
		if e.txs != nil && turnBegan.Sub(e.cutTime.Clock()) < cutLife {
			s.noteOwnProposal(e.txs)
			return e.txs, nil
		}
	}
	s.abandon()
	txs, _, err := s.makeBlock(ctx, head)
	if err == nil {
		s.noteOwnProposal(txs)
	}
	return txs, err
}

// noteOwnProposal stands in for NoteProposed, which hears only of the others'. This validator may open the next height too.
func (s *Service) noteOwnProposal(txs [][]byte) {
	if header, err := wire.Decode[block.Header](txs[0]); err == nil {
		s.timing.proposed(header, s.regionOf(s.Self), time.Now())
		s.ownCuts.proposed(header.Height, header.Time)
	}
}

// makeBlock takes a cut after head, asks everyone to witness it, and returns this validator's own match.
func (s *Service) makeBlock(ctx context.Context, head voter.Head) (txs [][]byte, cutTime unit.Time, err error) {
	if s.Replica.Position.Load().Unreplayed > longReplay {
		return nil, 0, errNoBook
	}
	if _, isCurrent := s.parentOf(ctx, slotAfter(head)); !isCurrent {
		return nil, 0, errNoBook
	}
	if err := s.awaitEarliest(ctx, head); err != nil {
		return nil, 0, fmt.Errorf("no cut is due yet: %w", err)
	}
	q, taken := s.nextRequest(head)
	s.Control.Broadcast(mesh.KindRequest, q.Append(nil))
	milestone.Cut.Passed(q.Height, q.Time)
	matched, refused := make(chan *match.Result, 1), make(chan error, 1)
	s.desks[s.Self].ask(q, func(own *match.Result, err error) {
		if err != nil {
			refused <- err
			return
		}
		matched <- own
	})
	select {
	case own := <-matched:
		// The engine holds back only the proposals of others. Only the match shows whether the block is cancel-only.
		if err := s.checkFloors(head, q.Cut, own.Header.CancelOnly, taken); err != nil {
			return nil, 0, err
		}
		return block.Txs(&own.Header, own.EncodedBody, nil), q.Time, nil
	case err := <-refused:
		return nil, 0, err
	case <-ctx.Done():
		return nil, 0, fmt.Errorf("its own match is not ready: %w", context.Cause(ctx))
	}
}

// awaitEarliest waits out the block interval, and the halt that follows a restart (protocol3_restart.go).
func (s *Service) awaitEarliest(ctx context.Context, head voter.Head) error {
	err := watch.Sleep(ctx, time.Until(head.Earliest().Clock()))
	for s.restart.followClock(); err == nil && s.restartForbids(head, unit.TimeOf(time.Now())); {
		err = watch.Sleep(ctx, turnPoll)
	}
	return err
}
