package liar

import (
	"bytes"
	"crypto/ed25519"
	"maps"
	"slices"
	"sync"
	"time"

	cmtconsensus "github.com/cometbft/cometbft/consensus"
	cmted25519 "github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/halyard-exchange/halyard/internal/consensus/engine"
	"github.com/halyard-exchange/halyard/lab/workload"
	"github.com/halyard-exchange/halyard/protocol/handover"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// consensus stands between the liar's engine and its peers. The engine itself stays
// honest: the liar drops what it would rather not have said, and signs the rest itself.
type consensus struct {
	p2p.Reactor
	*liar
	index map[p2p.ID]int

	mu      sync.Mutex
	peers   map[int]p2p.Peer
	backed  map[round][]string // the blocks that it has voted for outside its engine
	schism  *schism
	silence step // the last in which it withheld a vote
	shown   step // see showsUp
	shownAt time.Time
}

type round struct {
	height int64
	number int32
}

type step struct {
	round
	kind cmtproto.SignedMsgType
}

func newConsensus(l *liar) *consensus {
	c := &consensus{liar: l, index: map[p2p.ID]int{}, peers: map[int]p2p.Peer{}, backed: map[round][]string{}}
	for v, member := range l.allSeats {
		c.index[p2p.PubKeyToID(cmted25519.PubKey(member.Key[:]))] = v
	}
	return c
}

func (c *consensus) tap(honest p2p.Reactor) p2p.Reactor {
	c.Reactor = honest
	return c
}

// A tappedPeer is a peer as the engine sees it. Two for one connection are equal.
type tappedPeer struct {
	p2p.Peer
	consensus *consensus
}

func (p tappedPeer) Send(e p2p.Envelope) bool    { return p.consensus.swallows(e) || p.Peer.Send(e) }
func (p tappedPeer) TrySend(e p2p.Envelope) bool { return p.consensus.swallows(e) || p.Peer.TrySend(e) }

func (c *consensus) AddPeer(peer p2p.Peer) {
	c.mu.Lock()
	c.peers[c.index[peer.ID()]] = peer
	c.mu.Unlock()
	c.Reactor.AddPeer(tappedPeer{peer, c})
}

func (c *consensus) Receive(e p2p.Envelope) {
	if e.ChannelID == engine.WishChannel {
		return // so that its engine always sends the parts, from which a schism makes its blocks
	}
	if m, ok := e.Message.(*cmtcons.Proposal); ok {
		c.mu.Lock()
		c.see(&m.Proposal)
		c.mu.Unlock()
	}
	e.Src = tappedPeer{e.Src, c}
	c.Reactor.Receive(e)
}

// swallows reports whether a message of the engine's is not to be sent.
func (c *consensus) swallows(e p2p.Envelope) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if e.ChannelID == engine.SketchChannel {
		return c.schism != nil // or it would tell everyone the same story
	}
	switch m := e.Message.(type) {
	case *cmtcons.Proposal:
		if c.schism.is(round{m.Proposal.Height, m.Proposal.Round}) {
			c.schism.begin(&m.Proposal)
			return true
		}
		c.see(&m.Proposal)
	case *cmtcons.BlockPart:
		if c.schism.is(round{m.Height, m.Round}) {
			if c.schism.add(&m.Part) {
				c.schism.divide(c, c.schism)
			}
			return true
		}
	case *cmtcons.Vote:
		return bytes.Equal(m.Vote.ValidatorAddress, c.address(c.self)) && c.swallowsOwn(m.Vote)
	}
	return false
}

// swallowsOwn also keeps a liar that votes for all from ever voting nil, which would
// prove nothing but that it voted twice.
func (c *consensus) swallowsOwn(vote *cmtproto.Vote) bool {
	at := step{round{vote.Height, vote.Round}, vote.Type}
	if lie, isWithheld := c.withheldAs(vote.Type); isWithheld && !c.showsUp(at, vote) {
		if at != c.silence {
			c.silence = at
			c.count(lie, 1)
		}
		return true
	}
	return len(c.backed[at.round]) > 0 || c.does(workload.VoteAll) && len(vote.BlockID.Hash) == 0
}

// showsUp reports whether a vote is sent after all. A validator that never votes soon gets no turns, so a liar that still
// needs one votes just often enough to be given it.
func (c *consensus) showsUp(at step, vote *cmtproto.Vote) bool {
	const every = 3 * time.Second
	if len(vote.BlockID.Hash) > 0 && time.Since(c.shownAt) >= every && c.needsATurn() {
		c.shown, c.shownAt = at, time.Now()
	}
	return at == c.shown
}

// see votes for a proposal at once, unread, if the liar votes for all. A false witness that does so too takes every other height.
func (c *consensus) see(p *cmtproto.Proposal) {
	at := round{p.Height, p.Round}
	mayPerjure := len(c.backed[at]) == 0 && (p.Height%2 == 0 || !c.does(workload.VoteAll))
	if mayPerjure && c.tries(workload.FalseWitness) {
		c.perjure(p)
	} else if !slices.Contains(c.backed[at], string(p.BlockID.Hash)) && c.tries(workload.VoteAll) {
		c.sendTo(c.everyone(), c.back(p, c.self)...)
	}
}

// back signs both votes for a proposal, in the name of each voter.
func (c *consensus) back(p *cmtproto.Proposal, voters ...int) (votes []p2p.Envelope) {
	const keptHeights = 16
	maps.DeleteFunc(c.backed, func(r round, _ []string) bool { return r.height < p.Height-keptHeights })
	at := round{p.Height, p.Round}
	c.backed[at] = append(c.backed[at], string(p.BlockID.Hash))
	set := handover.New(c.genesis.ChainID, handover.Sitting(c.seatsAt(unit.Height(p.Height)))).Newest().Validators
	for _, v := range voters {
		index, _ := set.GetByAddress(c.address(v))
		if index < 0 {
			continue // it has no seat at that height
		}
		for _, kind := range []cmtproto.SignedMsgType{cmtproto.PrevoteType, cmtproto.PrecommitType} {
			vote := &cmtproto.Vote{
				Type: kind, Height: p.Height, Round: p.Round, BlockID: p.BlockID, Timestamp: time.Now().UTC(),
				ValidatorAddress: c.address(v), ValidatorIndex: index,
			}
			vote.Signature = ed25519.Sign(c.plot.Load().keysOf(v).Consensus, types.VoteSignBytes(c.genesis.ChainID, vote))
			votes = append(votes, p2p.Envelope{ChannelID: cmtconsensus.VoteChannel, Message: &cmtcons.Vote{Vote: vote}})
		}
	}
	return votes
}

func (c *consensus) address(v int) []byte {
	return cmted25519.PubKey(c.allSeats[v].Key[:]).Address()
}

func (c *consensus) everyone() []int { return slices.Collect(maps.Keys(c.peers)) }

func (c *consensus) sendTo(validators []int, messages ...p2p.Envelope) {
	for _, v := range validators {
		for _, m := range messages {
			if peer := c.peers[v]; peer != nil {
				peer.TrySend(m)
			}
		}
	}
}
