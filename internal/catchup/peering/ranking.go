package peering

// This file chooses the peer to ask, says how long to wait for it, and scores what it does. Up to f peers may stall or
// lie, so none may be able to keep an asker to itself for longer than it is the quickest with true answers.

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

// refusalPenalty is added to what a peer is expected to take.
const refusalPenalty = 200 * time.Millisecond

// Terms suit a Ranking to what is being fetched.
type Terms struct {
	// Untried is what a peer is expected to take until it has been asked. An asker keeps to a peer that is
	// quicker than this, and looks further otherwise. With 0 it tries every one.
	Untried time.Duration
	// A peer is late after Slack times what it is expected to take, within these limits.
	Slack                       int
	LeastPatience, MostPatience time.Duration
}

// A Ranking is what an asker has learnt of its peers. Its user locks it, together with every Peer.
type Ranking struct {
	terms Terms
	all   []*Peer // in a random order, so that ties spread the askers over the donors
}

// A Peer is how one of them has done so far.
type Peer struct {
	Number unit.Validator

	terms      *Terms
	expected   time.Duration // from asking to receiving
	tried      bool          // It has answered, or been late.
	lied       bool
	restsUntil time.Time
}

// NewRanking knows no peer.
func NewRanking(terms Terms) *Ranking { return &Ranking{terms: terms} }

// Of ranks a peer as untried, unless it is ranked already.
func (r *Ranking) Of(number unit.Validator) *Peer {
	if i := slices.IndexFunc(r.all, func(p *Peer) bool { return p.Number == number }); i >= 0 {
		return r.all[i]
	}
	p := &Peer{Number: number, terms: &r.terms, expected: r.terms.Untried}
	r.all = slices.Insert(r.all, rand.IntN(len(r.all)+1), p)
	return p
}

// Soonest is the eligible peer that should be the first to answer, or nil. One that has lied is never chosen.
func (r *Ranking) Soonest(eligible func(*Peer) bool) (best *Peer) {
	for _, p := range r.all {
		if !p.lied && eligible(p) && (best == nil || p.expected < best.expected) {
			best = p
		}
	}
	return best
}

// NextInTurn is for a question that every peer must get. Of some peers in rising order, it
// returns the first after the last one asked that is not resting.
func (r *Ranking) NextInTurn(among []unit.Validator, last unit.Validator, now time.Time) (_ unit.Validator, found bool) {
	first, _ := slices.BinarySearch(among, last+1)
	for i := range among {
		if number := among[(first+i)%len(among)]; !now.Before(r.Of(number).restsUntil) {
			return number, true
		}
	}
	return last, false
}

// TookTurn has a slow peer rest for long enough to give so many others as much time each.
// So liars that stall get no more than their share of the time, however long they make an answer last.
func (p *Peer) TookTurn(began, ended time.Time, others int) {
	if took := ended.Sub(began); took > p.Patience() {
		p.restsUntil = ended.Add(took * time.Duration(others))
	}
}

// IsTried reports whether the peer has answered, or been late.
func (p *Peer) IsTried() bool { return p.tried }

// Patience is the time after which the peer is late.
func (p *Peer) Patience() time.Duration {
	return min(max(time.Duration(p.terms.Slack)*p.expected, p.terms.LeastPatience), p.terms.MostPatience)
}

// Answered scores a true answer.
func (p *Peer) Answered(took time.Duration) {
	if !p.tried {
		p.expected, p.tried = took, true
	}
	p.expected = (3*p.expected + took) / 4
}

// WasLate scores a wait in vain.
func (p *Peer) WasLate(waited time.Duration) {
	p.expected = max(p.expected+waited, 4*waited)
	p.tried = true
}

// Refused scores a peer's word that it has no answer.
func (p *Peer) Refused() { p.expected += refusalPenalty }

// Lied scores a false answer.
func (p *Peer) Lied() { p.lied = true }

// HasLied reports whether the peer has ever given a false answer.
func (p *Peer) HasLied() bool { return p.lied }
