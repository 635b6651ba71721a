package engine

// This file tells the sign guard what is known of the chain from elsewhere than the peers' answers.

import (
	"github.com/halyard-exchange/halyard/internal/consensus/engine/comet"
	"github.com/halyard-exchange/halyard/internal/consensus/signguard"
)

// Show takes the Commit of a Decided that anyone holds. A validator that may have gone back to before that block then
// signs nothing against it. Any other takes no notice, and does not even check it.
func (e *Engine) Show(commit []byte) error {
	if !e.poll.isDoubted() {
		return nil
	}
	signed, err := e.commits.checkHeader(commit)
	if err != nil {
		return err
	}
	return comet.Catch(func() error {
		// A block is dated after all its ancestors. So one that is not was given up, and the chain has gone on without it.
		own := e.stores.Blocks.LoadBlockMeta(e.stores.Blocks.Height())
		if own == nil || signed.Time.After(own.Header.Time) {
			e.poll.show(signed.Height, signed.Commit.BlockID.Hash)
		}
		return nil
	})
}

func (p *statusPoll) isDoubted() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.guard.Disk() == signguard.Doubted
}

func (p *statusPoll) show(height int64, hash []byte) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.guard.Show(height, hash)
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
