package engine

// This file keeps out what earlier timelines have left behind, and stops a validator that is on one.

import (
	"bytes"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	sm "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"

	"github.com/halyard-exchange/halyard/internal/consensus/engine/comet"
	"github.com/halyard-exchange/halyard/internal/consensus/engine/intake"
	"github.com/halyard-exchange/halyard/protocol/handover"
	"github.com/halyard-exchange/halyard/protocol/timeline"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// ErrGivenUp is wrapped by the failure of a node whose newest block the network has given up. It must start again without its data.
var ErrGivenUp = errors.New("the network has restarted from an earlier block, and has given this node's newest blocks up")

// ErrMisled is wrapped by the failure of a validator that waits for a block which has been given up. It should simply be started again.
var ErrMisled = errors.New("a peer has shown the commit of a block that was given up")

var errOfEarlierTimeline = errors.New("it is from before the last restart, and was given up")

// A presentTimeline is the one that goes on after some block. It is immutable.
//
// A vote names no timeline, so those for given-up blocks stay validly signed, at heights that the chain has yet to reach.
// Only their dates tell. With them one liar could halt the chain, or make honest validators seem to have voted twice.
type presentTimeline struct {
	timeline.List
	opened int64     // the height of its opening block
	began  time.Time // or zero, for the timeline of the genesis

	header types.Header   // of that block, or zero at the genesis
	place  timeline.Place // likewise
	// restored is the SignedHeader of that block, if the stores have only its commit. See restore.go.
	restored []byte
}

// A Lookout keeps the latest timeline that a peer has proved. By it a validator that is still fetching earlier blocks tells
// which were given up. It outlives an Engine, so that one which has set its blocks aside does not fetch them again.
type Lookout struct {
	heard atomic.Pointer[presentTimeline]
}

// latestTimeline is that of the open height, unless a peer has proved a later one.
func (e *Engine) latestTimeline() *presentTimeline {
	own, heard := e.timeline.Load(), e.cfg.Lookout.heard.Load()
	if heard != nil && heard.place.Follows(own.place) && !e.hasOutlived(heard.place.Height) {
		return heard
	}
	return own
}

func (e *Engine) hasOutlived(height unit.Height) bool {
	return e.cfg.Ancestry != nil && e.cfg.Ancestry.IsOutlived(height)
}

// followTimeline takes the app's hash after the block of a height.
func (e *Engine) followTimeline(height int64, appHash []byte) {
	present := new(presentTimeline)
	if meta := e.stores.Blocks.LoadBlockMeta(height); meta != nil {
		present.header, present.place = meta.Header, timeline.PlaceOf(&meta.Header, meta.BlockID.Hash)
	} else if height > 0 && e.cfg.ProveLast != nil {
		commit, _, _ := e.cfg.ProveLast() // The stores were restored from this proof.
		if header, err := handover.ParseHeader(e.cfg.ChainID, commit); err == nil {
			present.header, present.place, present.restored = header, timeline.PlaceOf(&header, header.Hash()), commit
		}
	}
	if _, present.List = timeline.Split(appHash); present.Count > 0 {
		start := present.Last()
		present.opened, present.began = int64(start.Kept)+1, start.Began.Clock()
		if start.Began == 0 { // The next header will say.
			present.began, _ = sm.MedianTime(e.stores.Blocks.LoadSeenCommit(height), e.commits.at(height).validators)
		}
		if present.opened == present.header.Height {
			present.place = timeline.PlaceOfOpening(&present.header, unit.TimeOf(present.began))
		}
	}
	e.timeline.Store(present)
}

// gaveUp reports whether something that was signed for a height at that date is of an earlier timeline.
// It cannot tell while the chain's time is ahead of this validator's clock, as when it has inherited a wrong date.
func (t *presentTimeline) gaveUp(height int64, signed time.Time) bool {
	return t.Count > 0 && height > t.opened && intake.Predates(signed, t.began) && !intake.Predates(time.Now(), t.began)
}

// isGivenUp reports whether a peer's message is a vote or a proposal of an earlier timeline.
func (e *Engine) isGivenUp(m p2p.Envelope) bool {
	switch m := m.Message.(type) {
	case *cmtcons.Vote:
		return m.Vote != nil && e.latestTimeline().gaveUp(m.Vote.Height, m.Vote.Timestamp)
	case *cmtcons.Proposal:
		return e.latestTimeline().gaveUp(m.Proposal.Height, m.Proposal.Timestamp)
	}
	return false
}

// checkPresent refuses the votes, in the form of a commit, of an earlier timeline. It takes old dates on a third of the power, which is more than liars have.
func (e *Engine) checkPresent(encoded *cmtproto.Commit) error {
	present := e.latestTimeline()
	if present.Count == 0 || encoded == nil {
		return nil
	}
	validators := e.commits.at(encoded.Height).validators
	var earlier int64
	for i, vote := range encoded.Signatures[:min(len(encoded.Signatures), validators.Size())] {
		if vote.BlockIdFlag == cmtproto.BlockIDFlagCommit && present.gaveUp(encoded.Height, vote.Timestamp) {
			earlier += validators.Validators[i].VotingPower
		}
	}
	if 3*earlier >= validators.TotalVotingPower() {
		return errOfEarlierTimeline
	}
	return nil
}

// checkTimelineOf refuses a fetched block that was given up. It stops the engine if that shows that the newest one here was.
func (e *Engine) checkTimelineOf(b *proved) error {
	if err := e.checkPresent(b.sent.Commit); err != nil {
		return err
	}
	own, place := e.timeline.Load(), timeline.PlaceOf(&b.Header, b.commit.BlockID.Hash)
	if place.GivesUp(own.place) {
		e.fail(ErrGivenUp)
		return ErrGivenUp
	}
	if timeline.MayOpen(&b.Header) {
		if b.Height != own.header.Height+1 || !e.opens(&b.Header) {
			return nil // Further on, the protocol is not known.
		}
		if !bytes.Equal(b.LastBlockID.Hash, own.header.Hash()) {
			return errors.New("it opens a timeline after another block than the newest here")
		}
		voted, _ := sm.MedianTime(b.commit, e.commits.at(b.Height).validators) // The commit has been checked.
		place = timeline.PlaceOfOpening(&b.Header, unit.TimeOf(voted))
	}
	if e.latestTimeline().place.GivesUp(place) {
		return errOfEarlierTimeline
	}
	return nil
}

// sift takes out of a peer's answer what is of an earlier timeline. It reports false if the peer is still on one, or this validator is.
func (e *Engine) sift(a *answer) (isOfUse bool) {
	if e.Heed(a.Newest) {
		return false
	}
	present := e.latestTimeline()
	a.Votes = slices.DeleteFunc(a.Votes, func(vote *cmtproto.Vote) bool { return present.gaveUp(vote.Height, vote.Timestamp) })
	if a.Proposal != nil && present.gaveUp(a.Proposal.Height, a.Proposal.Timestamp) {
		a.Proposal = nil
	}
	return e.checkPresent(a.Commit) == nil && e.checkPresent(a.Lock) == nil
}

// checkStillProven stops the engine if a commit that the status poll has believed turns out to be of an earlier timeline.
func (e *Engine) checkStillProven(believed *cmtproto.Commit) {
	if believed.Height > e.timeline.Load().header.Height && e.checkPresent(believed) != nil {
		e.fail(ErrMisled)
	}
}

// newestHeader returns the newest SignedHeader for a peer that is on another timeline, and otherwise nil.
func (e *Engine) newestHeader(askers timeline.ID) []byte {
	present := e.timeline.Load()
	if askers == present.Newest() {
		return nil
	} else if present.restored != nil {
		return present.restored
	}
	newest, _ := e.decided(&present.header, nil) // Without a commit there is nothing to show.
	return newest.Commit
}

// Heed takes anyone's SignedHeader. It stops the engine, and reports true, if that shows that the newest block here was given up.
func (e *Engine) Heed(signed []byte) (hasFailed bool) {
	if len(signed) == 0 {
		return false
	}
	header, err := handover.ParseHeader(e.cfg.ChainID, signed)
	if err != nil {
		return false
	}
	shown := timeline.PlaceOf(&header, header.Hash())
	isNews, givesUp := shown.Follows(e.latestTimeline().place), shown.GivesUp(e.timeline.Load().place)
	if !isNews && !givesUp {
		return false
	}
	isProven := !e.hasOutlived(shown.Height) && comet.Catch(func() error { _, err := e.commits.checkHeader(signed); return err }) == nil
	if start := shown.Timelines.Last(); isProven && isNews {
		e.cfg.Lookout.heard.Store(&presentTimeline{List: shown.Timelines, opened: int64(start.Kept) + 1, began: start.Began.Clock(), header: header, place: shown})
	}
	// If a change of seats was given up, the chain has other validators than are expected here.
	if givesUp && (isProven || e.cfg.IsWitnessed != nil && e.cfg.IsWitnessed(&header, signed)) {
		e.fail(ErrGivenUp)
		return true
	}
	return false
}
