package engine

// A validator can be locked on a block that it does not have: its record outlives its log, and if the record is lost
// too, it takes a peer's lock for its own. It then prevotes for no other block. If nobody else that is honest has seen
// the polka, nobody proposes that block again, and a chain that needs this validator's vote would halt for good.
//
// Over a third of the power has honestly prevoted for the block, and keeps it as a candidate. So the validator fetches
// it from them, and proposes it in its own turn. A proposer may offer any block, so none of this bears on safety.

import (
	"errors"
	"slices"
	"time"

	"github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/halyard-exchange/halyard/internal/consensus/engine/comet"
)

// adoptLostLock makes the block of the sign guard's lock the one to propose, unless CometBFT knows of a polka that is
// at least as late. If the block is not here, it has it fetched. It is called as a round begins.
func (l *locks) adoptLostLock() {
	state := comet.RoundState(l.state)
	lock := l.guardsLock()
	if lock.GetHeight() != state.Height || lock.Round <= state.ValidRound {
		return
	}
	if lock.Round >= state.Round {
		return // A proposal may cite only an earlier round.
	}
	id, err := types.BlockIDFromProto(&lock.BlockID)
	if err != nil {
		return
	}
	if c, found := l.candidates.inMemory(*id); found {
		comet.SetValidBlock(l.state, lock.Round, c.block, c.parts)
		return
	}
	l.seekCandidate(lock.Height, *id)
}

// forwardShownPolka sends every peer the prevotes behind a lock that this validator has just taken for its own. The
// next proposer can then offer the block, and the chain need not wait for this validator's turn.
func (l *locks) forwardShownPolka(shown *cmtproto.Commit) {
	for _, vote := range l.validPrevotes(shown) {
		l.sendToAll(p2p.Envelope{ChannelID: consensus.VoteChannel, Message: &cmtcons.Vote{Vote: vote}})
	}
}

// takeCandidate keeps a block that a peer has sent, if it is the one that was sought.
func (l *locks) takeCandidate(height int64, id types.BlockID, encoded []byte) error {
	parts := comet.Split(encoded)
	if !parts.HasHeader(id.PartSetHeader) {
		return errors.New("it is not the block that was asked for")
	}
	block, err := l.rules.Check(height, parts)
	if err != nil {
		return err
	}
	return l.candidates.keep(candidate{block, parts})
}

// A search is for one candidate. Nobody says who has it, so the peers are asked in turn.
type search struct {
	height int64
	id     types.BlockID
	asked  time.Time
	next   int   // in Config.Peers
	owing  []int // the peers that may answer, once each
}

// seekCandidate begins a search, unless that one is under way.
func (f *fetcher) seekCandidate(height int64, id types.BlockID) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.search == nil || !f.search.id.Equals(id) {
		f.search = &search{height: height, id: id}
	}
}

// askForCandidate asks the next peer if it is time to. It needs f.mu.
func (f *fetcher) askForCandidate(open int64) {
	s := f.search
	if s == nil || time.Since(s.asked) < fetchWait {
		return
	}
	if s.height < open {
		f.search = nil
		return
	}
	for range f.cfg.Peers {
		v := f.cfg.Peers[s.next].Index
		s.next = (s.next + 1) % len(f.cfg.Peers)
		peer := f.Switch.Peers().Get(f.cfg.peerID(v))
		if peer == nil {
			continue
		}
		peer.TrySend(pack(getBlockChannel, &getBlock{Height: s.height, Candidate: s.id.PartSetHeader.Hash}))
		s.asked = time.Now()
		if !slices.Contains(s.owing, v) {
			s.owing = append(s.owing, v)
		}
		return
	}
}

func (f *fetcher) receiveCandidate(from int, encoded []byte) {
	s := f.searchOwedBy(from)
	if s == nil {
		return
	}
	if err := f.takeCandidate(s.height, s.id, encoded); err != nil {
		f.cfg.Logger.Warn("could not take the locked block from a peer", "validator", from, "height", s.height, "err", err)
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.search == s {
		f.search = nil
	}
}

// searchOwedBy notes that a peer has answered. It returns nil if that peer owed no answer.
func (f *fetcher) searchOwedBy(peer int) *search {
	f.mu.Lock()
	defer f.mu.Unlock()
	s := f.search
	if s == nil || !slices.Contains(s.owing, peer) {
		return nil
	}
	s.owing = slices.DeleteFunc(s.owing, func(v int) bool { return v == peer })
	return s
}
