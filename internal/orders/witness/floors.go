package witness

// This file is the voter's rule: a validator proposes or prevotes for a cut only if that reaches the floors which it
// had one Grace before it heard of the cut. See package floor, and the engine's fairness.go for the waiver.
//
// A request names its batches and its parent by their hashes, so whatever takes quotes in its block existed when it was
// heard. Only the slices of TWAPs go by the cut's date, so a cut counts as heard no sooner than that.
// The rule needs no book and none of the cut's batches, and it waits for no disk.

import (
	"context"
	"fmt"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/core/floor"
	"github.com/halyard-exchange/halyard/internal/orders/voter"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// hasFloors reports whether floors bind the block after head.
func hasFloors(head voter.Head) bool { return floor.Binds(head.State.ProtocolAt(head.Height + 1)) }

// A hearing is when a proposer's newest request for a height came. It is immutable.
type hearing struct {
	name        unit.Hash
	at          floor.Instant
	height      unit.Height
	isPremature bool // its cut was then
}

// nameOf stands for a proposer's request, as heard in one round.
func nameOf(q *Request, proposer unit.Validator, round int32) unit.Hash {
	return unit.Sum(wire.AppendInt(wire.AppendUint(q.Append(nil), proposer), int64(round)))
}

// hear starts the stopwatch for a request, and returns its name. A request for a height that is not open counts for round 0.
func (d *desk) hear(q *Request) unit.Hash {
	var round int32
	if live := d.serving.Load(); live != nil {
		if height, open := live.turns.Round(); height == uint64(q.Height) {
			round = open
		}
	}
	heard := &hearing{nameOf(q, d.proposer, round), d.Lanes.Now(), q.Height, IsPremature(q.Time)}
	d.of(q.Height).heard.Store(heard)
	return heard.name
}

// heardAt is when this validator heard of a cut that is proposed in that round, which is now unless it was announced.
// A third of the claims may have named it sooner, so whoever raises a floor here brings word of the cut too.
// An announcement counts for its round and the next, so a row of liars cannot pass one old cut along.
func (d *desk) heardAt(q *Request, round int32) floor.Instant {
	now := d.Lanes.Now()
	at := now
	for r := max(round-1, 0); r <= round; r++ {
		name := nameOf(q, d.proposer, r)
		if own := d.of(q.Height).heard.Load(); own != nil && own.name == name {
			at = min(at, own.at)
		}
		if named, ok := d.Lanes.Named(name); ok {
			at = min(at, named)
		}
	}
	age := max(unit.TimeOf(time.Now())-max(q.Time, 0), 0)
	return max(at, now-floor.Instant(age))
}

// checkFloors says why a block after head breaks the rule, if its cut was heard of at that instant. An empty one has no cut.
func (s *Service) checkFloors(head voter.Head, cut block.Cut, isCancelOnly bool, heard floor.Instant) error {
	if err := s.checkNotice(head, cut); err != nil || cut == nil || !hasFloors(head) {
		return err
	}
	floors := s.Lanes.FloorsAt(heard - floor.Grace)
	origin, isShort := floor.Missed(floors, head.State.NextCut(), cut, isCancelOnly)
	if isShort {
		return fmt.Errorf("the cut leaves out batch %d of lane %d, which may have cancels that were called received", floors[origin].Number, origin)
	}
	return nil
}

// AwaitFair reports whether a block that is proposed in that turn meets this validator's floors, or comes to before ctx
// ends. It returns false only when ctx has ended. The voter refuses a block whose header or cut is false.
func (s *Service) AwaitFair(ctx context.Context, height unit.Height, round int32, proposer int, txs [][]byte) bool {
	q, isCancelOnly := requestBehind(txs)
	heard := s.Lanes.Now()
	switch {
	case len(txs) == 0:
		q = &Request{slot: slot{Height: height}}
	case q == nil:
		return true
	case proposer >= 0:
		heard = s.desks[proposer].heardAt(q, round)
	}
	if round == 1 && len(txs) > 0 { // The cut may be the opener's; see adopt.go.
		if proposers := s.Outlook(height).Proposers; proposers != nil {
			heard = min(heard, s.desks[proposers[0]].heardAt(q, 0))
		}
	}
	head, err := s.Head.Await(ctx, func(h voter.Head) bool { return h.Height+1 >= q.Height })
	if err != nil {
		return false
	}
	why := s.checkFloors(head, q.Cut, isCancelOnly, heard)
	if why != nil && ctx.Err() == nil {
		s.Logger.Info("withholding a prevote", "height", q.Height, "round", round, "proposer", proposer, "why", why)
	}
	// A floor ends when gossip hears that the parent took another branch, which may be a moment after the head moves.
	for why != nil && watch.Sleep(ctx, turnPoll) == nil {
		why = s.checkFloors(head, q.Cut, isCancelOnly, heard)
	}
	return why == nil
}

// requestBehind is the request that would have announced a block. It is nil if the block has no cut, or is malformed.
func requestBehind(txs [][]byte) (q *Request, isCancelOnly bool) {
	if len(txs) != block.TxCount {
		return nil, false
	}
	header, err := wire.Decode[block.Header](txs[0])
	if err != nil || header.Reset {
		return nil, false
	}
	cut := wire.List[block.Tip](wire.NewReader(txs[1]), genesis.MaxValidators) // A body begins with it.
	return &Request{slot: slot{header.Height, header.Parent}, Time: header.Time, Cut: cut}, header.CancelOnly
}

// Waiver is the power whose prevotes for a block at that height let a validator disregard its floors.
func (s *Service) Waiver(height uint64) int64 {
	return floor.ThresholdsOf(s.Head.Load().State.Charters().TermsAt(unit.Height(height)).Validators).Waiver
}
