package witness

// If no more than f+1 of those who vote have fresh gossip, no fresh cut can be saved by f+2 in time (saved.go). Cuts
// then stop at what a laggard holds too, so that trading goes on at its pace.
//
// Adverts cannot show when that is so, since liars may hold everything and save nothing. The sign is a height at which a
// block with too few signatures fails, and an empty one commits. It is over once blocks have done without laggards for a while.

import (
	"context"
	"errors"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/orders/voter"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// A cut waits for laggards for at most firstLagLimit. Each empty block in a row doubles the limit.
	firstLagLimit   = 4 * time.Second
	maxLagDoublings = 4
	// Fresh cuts return once no block has needed a laggard for resumeAfter. One block shows too little, since a liar may sign just its own.
	resumeAfter = 5 * time.Second
	// While gossip is prompt, a block commits well within slowCommit of its parent's commit.
	// The time of the parent's cut would not do, since a liar can backdate it.
	slowCommit = 2500 * time.Millisecond
	// A proposer that wants f+2 signatures gives its witnesses at least leastSigningTime.
	leastSigningTime = 300 * time.Millisecond
)

var errFewSigned = errors.New("a block has failed at this height, and fewer than f+2 have signed this one")

// WaitsForLaggards reports whether cuts may be as old as a laggard's gossip, through no fault of their proposers.
func (s *Service) WaitsForLaggards() bool { return s.laggardNeeded.Load() != nil }

func lagLimit(head voter.Head) time.Duration { return firstLagLimit << min(head.Idle, maxLagDoublings) }

// needsMoreSigners reports whether an empty block is better than one of that cut which only f+1 have signed. It is so
// after a long stall, and as soon as such a block has failed if this one too would wait for a laggard.
func (s *Service) needsMoreSigners(parent voter.Head, cut block.Cut) bool {
	height, from := parent.Height+1, parent.State.Cut()
	if !s.mayLeaveSavingToVoters(height) {
		return true
	}
	return s.hasVotedOn(height) && s.Lanes.NeedsLaggard(from) && !s.Lanes.IsHeld(from, cut)
}

// signingTimeLeft is how much longer to wait for more signatures, if they are wanted, when f+1 took that long.
func signingTimeLeft(took time.Duration) time.Duration { return max(leastSigningTime-took, took/2) }

// endOfSigning gives a channel that is closed when a certified block has waited that long for more signatures, and its
// parent's height has been decided. The block cannot be proposed sooner. With f+2 signatures a validator that lacks its
// batches can prevote at once, and with only f+1 it must first wait for the prevotes of f+2 others.
func (s *Service) endOfSigning(ctx context.Context, parent voter.Head, wait time.Duration) <-chan struct{} {
	ended := make(chan struct{})
	go func() {
		if watch.Sleep(ctx, wait) != nil {
			return
		}
		if _, err := s.Head.Await(ctx, func(h voter.Head) bool { return h.Height >= parent.Height }); err == nil {
			close(ended)
		}
	}()
	return ended
}

// Committing is told of each block and its maker before the head moves on to it. It begins, prolongs or ends the wait
// for laggards. Proposals do not count, since even a liar that is passed over can send one.
func (s *Service) Committing(maker unit.Validator, txs [][]byte, now time.Time) {
	head := s.Head.Load()
	parentCommitted := s.lastCommit.Swap(&now)
	hasGivenUp := len(txs) == 0 && s.hasVotedOn(head.Height+1)
	if !hasGivenUp && !s.WaitsForLaggards() {
		return
	}
	isSlow := parentCommitted != nil && now.Sub(*parentCommitted) >= slowCommit // A fresh cut may have waited for a laggard.
	isSign := hasGivenUp || isSlow || s.restsOnLaggard(head, txs)
	if isSign && s.Lanes.NeedsLaggard(head.State.Cut()) {
		if !s.quorumKeepsUpWithout(maker, head.State.Cut()) {
			s.laggardNeeded.Store(&now)
		}
		return
	}
	if last := s.laggardNeeded.Load(); last != nil && now.Sub(*last) >= resumeAfter {
		s.laggardNeeded.Store(nil)
	}
}

// quorumKeepsUpWithout reports whether a block's maker may be one of f liars that only pretend to lag. Its block then
// shows nothing. Where a laggard is really needed, the blocks of those who keep up show it too.
func (s *Service) quorumKeepsUpWithout(maker unit.Validator, from block.Cut) bool {
	validators := s.Genesis.Validators
	var power int64
	for v := range unit.Validator(len(validators)) {
		if v != maker && !s.Lanes.Lags(v, from) {
			power += validators[v].Power
		}
	}
	return power >= validators.Quorum()
}

// restsOnLaggard reports whether a block has an old cut, and has not been signed by f+2 validators that keep up.
func (s *Service) restsOnLaggard(head voter.Head, txs [][]byte) bool {
	if len(txs) != block.TxCount {
		return false
	}
	b, err := block.Decode(txs)
	validators := s.Genesis.Validators
	if err != nil || len(b.Body.Cut) != len(validators) || s.Lanes.LeftWaiting(b.Body.Cut) < oldAfter {
		return false
	}
	var power int64
	for _, e := range b.Certificate {
		if int(e.Validator) < len(validators) && !s.Lanes.Lags(e.Validator, head.State.Cut()) {
			power += validators[e.Validator].Power
		}
	}
	return power < validators.TwoHonest()
}
