package engine

// This file signs go-aheads, and passes them on with the status poll. Rule 10 of package signguard says what they are worth.

import (
	"crypto/ed25519"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

const (
	// goAheadLife is how far from a validator's clock a go-ahead or an opening block may be dated. It keeps either
	// from being replayed at a later restart from the same block.
	goAheadLife = 30 * time.Second
	// signAgainAfter is the age at which a validator renews its own go-ahead.
	signAgainAfter = time.Second
	// maxPassedOn bounds the go-aheads in one answer.
	maxPassedOn = 16
	// maxGoAheadBytes bounds an encoded one.
	maxGoAheadBytes = 96
)

// A goAhead is a node key's signature on its validator's newest block. The block's hash is not sent: a go-ahead is of
// use only to a validator that has the same.
type goAhead struct {
	Validator unit.Validator
	Height    int64
	Date      unit.Time
	Signature signature.Signature
}

func (g *goAhead) message(chainID string, hash []byte) []byte {
	return signature.Message("halyard/go-ahead", chainID, append(wire.AppendInt(wire.AppendInt(nil, g.Height), g.Date), hash...))
}

func (g *goAhead) Append(b []byte) []byte {
	return append(wire.AppendInt(wire.AppendInt(wire.AppendUint(b, g.Validator), g.Height), g.Date), g.Signature[:]...)
}

func (g *goAhead) Read(r *wire.Reader) {
	g.Validator, g.Height, g.Date = wire.UpTo(r, unit.Validator(genesis.MaxValidators)), wire.Int[int64](r), wire.Int[unit.Time](r)
	r.Fill(g.Signature[:])
}

func isFresh(date time.Time) bool { return time.Since(date).Abs() < goAheadLife }

// goAheads are the newest that a status poll has of each validator.
type goAheads struct {
	chainID string
	self    unit.Validator
	key     ed25519.PrivateKey
	seats   []Validator
	held    map[unit.Validator]goAhead
}

// GoAhead gives a validator that may have forgotten what it signed its operator's word that the block at that height,
// which it has, is the newest that was ever decided. Or else the later ones end at givenUpTo, and are given up.
// It returns once that word is on record.
func (e *Engine) GoAhead(height, givenUpTo uint64) error {
	return e.poll.goAhead(int64(height), int64(givenUpTo))
}

func (p *statusPoll) goAhead(height, givenUpTo int64) error {
	defer p.poke()
	p.recording.Lock()
	defer p.recording.Unlock()
	p.mu.Lock()
	err := p.guard.GoAhead(height, givenUpTo)
	learnt := p.guard.Learnt()
	p.mu.Unlock()
	if err != nil {
		return err
	}
	return p.record(learnt)
}

// passOnGoAheads returns this validator's own, if it has one, and some of the others'. It needs p.mu.
func (p *statusPoll) passOnGoAheads() (some []goAhead) {
	g, height := &p.goAheads, p.guard.Open()-1
	for _, held := range g.held {
		if held.Validator != g.self && held.Height == height && isFresh(held.Date.Clock()) {
			some = append(some, held)
		}
	}
	rand.Shuffle(len(some), func(i, j int) { some[i], some[j] = some[j], some[i] })
	some = some[:min(len(some), maxPassedOn-1)]
	if !p.guard.HasGoAhead() || p.awaitsSigner {
		return some
	}
	own, found := g.held[g.self]
	if !found || own.Height != height || time.Since(own.Date.Clock()).Abs() > signAgainAfter {
		own = goAhead{Validator: g.self, Height: height, Date: unit.TimeOf(time.Now())}
		own.Signature = signature.Signature(ed25519.Sign(g.key, own.message(g.chainID, p.hashOf(height))))
		g.held[g.self] = own
	}
	return append(some, own)
}

// hearGoAheads keeps those that are for this validator's newest block, and are news. It needs p.mu.
func (p *statusPoll) hearGoAheads(heard []goAhead) {
	g, height := &p.goAheads, p.guard.Open()-1
	for _, offered := range heard {
		v := int(offered.Validator)
		held, found := g.held[offered.Validator]
		isNews := !found || held.Height != height || offered.Date.Clock().Sub(held.Date.Clock()) > goAheadLife/3
		if offered.Validator == g.self || v >= len(g.seats) || offered.Height != height || !isNews || !isFresh(offered.Date.Clock()) {
			continue
		}
		if !ed25519.Verify(g.seats[v].nodeKey(), offered.message(g.chainID, p.hashOf(height)), offered.Signature[:]) {
			return // The peer lies, or is on another chain. Its other signatures are not worth checking.
		}
		g.held[offered.Validator] = offered
		p.guard.HearGoAhead(v, offered.Date.Clock().Add(goAheadLife))
	}
}

// hashOf returns nil for the genesis. A restored engine may have only the commit of its newest block.
func (n pollNeeds) hashOf(height int64) []byte {
	if commit := n.blocks.LoadSeenCommit(height); commit != nil {
		return commit.BlockID.Hash
	}
	return nil
}

// wantsTimeline reports whether the validator is for an opening block at that height. If so, it also hashes the go-aheads that it holds.
func (p *statusPoll) wantsTimeline(height int64) (certificate unit.Hash, isWanted bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.guard.Open() != height || !p.guard.WantsTimeline(time.Now()) {
		return certificate, false
	}
	var held []goAhead
	for _, g := range p.goAheads.held {
		held = append(held, g)
	}
	slices.SortFunc(held, func(a, b goAhead) int { return int(a.Validator) - int(b.Validator) })
	return unit.Sum(wire.AppendList(nil, held)), true
}
