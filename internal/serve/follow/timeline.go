package follow

// This file keeps an observer on the present timeline, after a restart has given blocks up.

import (
	"bufio"
	"bytes"
	"context"
	"fmt"

	cmt "github.com/cometbft/cometbft/types"

	"github.com/halyard-exchange/halyard/internal/consensus/engine"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/handover"
	"github.com/halyard-exchange/halyard/protocol/timeline"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// ownHeader returns that of the observer's newest block, or nil.
func (f *Follower) ownHeader() *cmt.Header {
	if f.newest == nil && f.cfg.Newest != nil {
		if header, err := handover.ParseHeader(f.cfg.Genesis.ChainID, f.cfg.Newest()); err == nil {
			f.newest = &header
		}
	}
	return f.newest
}

// isGivenUpBy reports whether a header, if it is true, shows that the observer's newest block was given up. It must have one.
func (f *Follower) isGivenUpBy(shown *cmt.Header) bool {
	own := f.ownHeader()
	if !timeline.MayOpen(own) || f.cfg.Head.Load().State.ProtocolAt(unit.Height(own.Height)) < genesis.Protocol4 {
		return timeline.GivesUp(shown, own)
	}
	opening, err := f.cfg.Commits.Prove(f.cfg.Newest(), nil)
	return err == nil && timeline.PlaceOf(shown, shown.Hash()).GivesUp(timeline.PlaceOfOpening(own, unit.TimeOf(opening.Voted)))
}

// checkTimeline refuses a proven block that was given up, and stops the Follower if its own newest was.
func (f *Follower) checkTimeline(b engine.Proven) error {
	own := f.ownHeader()
	if own == nil {
		return nil
	}
	if !f.isOutlived(b) && f.isGivenUpBy(b.Header) {
		return fatal{engine.ErrGivenUp}
	}
	hasRestarted := timeline.MayOpen(own) || timeline.MayOpen(b.Header) || timeline.Of(own).Count+timeline.Of(b.Header).Count > 0
	if !hasRestarted || b.Header.Height <= own.Height {
		return nil
	}
	isOthersChild := b.Header.Height == own.Height+1 && !bytes.Equal(b.Header.LastBlockID.Hash, own.Hash())
	if isOthersChild || b.Header.Time.Before(own.Time) {
		return lie(fmt.Errorf("block %d is of another timeline", b.Height))
	}
	return nil
}

// isGivenUp asks an upstream that has brought no block for its newest, if it is current and at another height.
// The chain may have restarted from an earlier block, and take long to come back to this one.
func (f *Follower) isGivenUp(ctx context.Context, u *upstream) bool {
	height := u.height.Load()
	if u.standing() == down || height == 0 || f.ownHeader() == nil || unit.Height(height) == f.cfg.Head.Load().Height {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, blockWait)
	defer cancel()
	response, err := u.open(ctx, fmt.Sprint("/blocks/", height), nil)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	kind, message, err := readFrame(bufio.NewReader(response.Body))
	if err != nil || kind == previewFrame {
		return false
	}
	if b, err := f.prove(message); err == nil && !f.isOutlived(b) {
		return f.isGivenUpBy(b.Header)
	}
	// If a change of seats was given up, the chain has other validators than are expected here.
	b, err := wire.DecodeMessage[Block](message)
	if err != nil || f.cfg.Seats == nil {
		return false
	}
	header, err := handover.ParseHeader(f.cfg.Genesis.ChainID, b.Commit)
	return err == nil && f.isGivenUpBy(&header) && f.cfg.Seats.IsWitnessed(&header, b.Commit)
}

func (f *Follower) isOutlived(b engine.Proven) bool {
	return f.cfg.Seats != nil && f.cfg.Seats.IsOutlived(unit.Height(b.Height))
}
