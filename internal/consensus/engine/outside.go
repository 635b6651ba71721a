package engine

// This file tells the sign guard what is known of the chain from elsewhere than the peers' answers.

import (
	"github.com/cometbft/cometbft/types"

	"github.com/halyard-exchange/halyard/internal/consensus/engine/comet"
	"github.com/halyard-exchange/halyard/protocol/timeline"
)

// Show takes the Commit of a Decided that anyone holds. A validator that may have gone back to before that block then
// signs nothing against it.
// The commit is checked by signers, which may know of later validators than the engine does.
func (e *Engine) Show(commit []byte, signers *Commits) error {
	if !e.HeedsCommits() {
		return nil
	}
	signed, err := signers.checkHeader(commit)
	if err != nil {
		return err
	}
	return comet.Catch(func() error {
		shown, own := timeline.PlaceOf(signed.Header, signed.Hash()), e.timeline.Load()
		switch {
		case shown.Height <= own.place.Height && shown.GivesUp(own.place):
			e.poll.showLaterTimeline(signed.Height)
		// A block is dated after all its ancestors. So one that is not was given up, and the chain has gone on without it.
		case signed.Time.After(own.header.Time) && e.checkPresent(signed.Commit.ToProto()) == nil:
			e.poll.show(signed.Commit, e.self)
		}
		return nil
	})
}

// HeedsCommits reports false for a validator that is intact and current. Show then checks nothing.
func (e *Engine) HeedsCommits() bool {
	isCurrent, _ := e.poll.standing()
	return !isCurrent || e.IsInDoubt()
}

// IsInDoubt reports whether the validator may have forgotten what it signed at its open height, or above.
func (e *Engine) IsInDoubt() bool {
	e.poll.mu.Lock()
	defer e.poll.mu.Unlock()
	return e.poll.guard.MayHaveForgotten()
}

func (p *statusPoll) show(commit *types.Commit, self int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if own := p.precommitIn(commit, self); own != nil {
		p.guard.ShowOwn(own)
		p.status.SetDisk(p.guard.Disk())
	}
	p.guard.Show(commit.Height, commit.BlockID.Hash)
}

func (p *statusPoll) showLaterTimeline(height int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.guard.ShowLaterTimeline(height)
}

// reviewSeats needs p.mu.
func (p *statusPoll) reviewSeats() {
	p.guard.EndAt(p.seating.until(p.firstOpen))
	if p.lastDecided != nil {
		height, hash := p.lastDecided()
		p.guard.Prove(int64(height), hash)
		p.status.Prove(int64(height))
	}
	p.status.SetEveryPeerSuffices(p.guard.EveryPeerSuffices())
}
