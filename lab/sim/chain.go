package main

import (
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/internal/consensus/rota"
	"github.com/halyard-exchange/halyard/internal/node"
	"github.com/halyard-exchange/halyard/lab/sim/dice"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A chain stands in for what CometBFT's validators agree on. Being one object,
// it cannot fork. It decides a block only once a quorum that can reach each
// other has checked it, and is otherwise as awkward as CometBFT may be.
type chain struct {
	*world
	decided     []*proposal // by height, from 1
	lastDecided time.Time
	round       *round
	// earlier had a quorum's votes in a round of this height that then failed.
	earlier *proposal

	rotas   []*rota.Rota               // by height, from 1
	lastAye [genesis.MaxValidators]int // the last height at which each has voted for a block
	mishaps float64                    // how often a round fails for no reason, until the calm
}

type proposal struct {
	author unit.Validator
	txs    [][]byte
	time   time.Time
	honest bool
	ayes   map[unit.Validator]bool // who has voted for it, in any round
}

type round struct {
	height, number  int
	proposal        *proposal
	isDeclined      bool                    // by its proposer
	votes           map[unit.Validator]bool // for the proposal, or else for nil
	done            map[unit.Validator]bool // who is done waiting, or has the block
	closing, closed bool
}

// stragglerWait is how long a round that a quorum has voted in waits for more votes.
const stragglerWait = 400 * time.Millisecond

func newChain(w *world) *chain {
	c := &chain{world: w, lastDecided: w.genesis.Time, mishaps: dice.OneOf(0, 0.05, 0.3)}
	c.rotas = append(c.rotas, rota.First(rota.Network{Validators: w.genesis.Validators, Draw: w.genesis.Turns()}, 1))
	c.open(0)
	return c
}

func (c *chain) proposer(height, round int) *machine {
	return c.machines[c.rotas[height-1].Proposer(int32(round))]
}

func (c *chain) open(number int) {
	c.round = &round{height: len(c.decided) + 1, number: number, votes: map[unit.Validator]bool{}, done: map[unit.Validator]bool{}}
	c.change()
}

func (c *chain) mishap() bool { return !c.calm && dice.Chance(c.mishaps) }

// quorate reports whether m can reach a quorum.
func (c *chain) quorate(m *machine) bool {
	return c.power(func(peer *machine) bool { return peer.awake() && peer.side == m.side }) >= c.genesis.Validators.Quorum()
}

// offers reports whether m can learn of the block of that height.
func (c *chain) offers(m *machine, height int) bool {
	holds := func(peer *machine) bool { return peer.awake() && peer.side == m.side && peer.stored >= height }
	return height <= len(c.decided) && (slices.ContainsFunc(c.machines, holds) || c.quorate(m))
}

func (c *chain) vote(r *round, voter unit.Validator, yes bool) {
	if _, voted := r.votes[voter]; voted || r.closed {
		return
	}
	r.votes[voter] = yes
	if yes {
		r.proposal.ayes[voter] = true
		c.lastAye[voter] = r.height
	}
	quorum := c.genesis.Validators.Quorum()
	ayes := c.power(func(m *machine) bool { return r.votes[m.id] })
	nays := c.power(func(m *machine) bool { yes, voted := r.votes[m.id]; return voted && !yes })
	switch {
	case ayes >= quorum && !c.mishap():
		c.close(r, r.proposal)
	case ayes >= quorum:
		if c.close(r, nil); c.round.height == r.height {
			c.earlier = r.proposal
		}
	case nays >= quorum:
		c.close(r, nil)
	case ayes+nays >= quorum && !r.closing:
		r.closing = true
		time.AfterFunc(stragglerWait, func() { c.close(r, nil) })
	}
}

// close ends a round, with a block or without. Late votes may yet decide an earlier round's.
func (c *chain) close(r *round, winner *proposal) {
	if r.closed {
		return
	}
	r.closed = true
	if c.earlier != nil && dice.Chance(0.3) {
		winner = c.earlier
	}
	if winner == nil {
		c.count("rounds that failed")
		c.note("round %d of height %d failed", r.number, r.height)
		c.open(r.number + 1)
		return
	}
	if winner == c.earlier {
		c.count("blocks from an earlier round")
	}
	c.judge.decided(unit.Height(r.height), winner) // others run meanwhile, and must not see the block yet
	c.rotas = append(c.rotas, c.rotas[r.height-1].After(rota.Block{
		Height: unit.Height(r.height), Maker: int(winner.author), Time: unit.TimeOf(c.lastDecided),
		IsEmpty: len(winner.txs) == 0, Ledger: node.RotaLedger(c.judge.Top().State),
	}))
	c.lastDecided = now()
	c.decided, c.earlier = append(c.decided, winner), nil
	c.open(0)
}
