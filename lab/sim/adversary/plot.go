package main

import (
	"crypto/ed25519"
	"reflect"
	"slices"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/lab/sim/adversary/forge"
	"github.com/halyard-exchange/halyard/lab/sim/dice"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// remembered is how many of the newest messages of each form the liars keep.
const remembered = 32

// A plot is the one mind behind all the liars. It knows their keys and all that they have heard.
type plot struct {
	*world
	forger  *forge.Forger
	subject []*forge.Kind                    // what most of the lies are about
	memory  map[reflect.Type][]forge.Message // by form, oldest first
	stories map[*machine]*story
	act     *act // nil while the liars behave
}

// An act is a stretch of time in which the liars keep to a few tactics.
type act struct {
	tactics []*tactic
	// sides divides the honest validators, so that several tactics can have the same victims.
	sides [2][]*machine
	// backsAll has the liars vote at once, unread, for every proposal that they hear.
	backsAll bool
	// keepsStories has what they say of their lanes agree with the batches that they made for each victim.
	keepsStories bool
	censors      *censorship // or nil
	// mutes has them send nothing of what the honest validators inside them would.
	mutes bool
	muted *machine // one liar that does so, or nil
}

// A story is the liars' lanes as they were made up for one victim.
type story struct {
	batches map[unit.Hash]*lane.Batch
	tips    map[unit.Validator]block.Tip // the furthest of each lane
}

func newPlot(w *world) *plot {
	p := &plot{world: w, memory: map[reflect.Type][]forge.Message{}, stories: map[*machine]*story{}}
	keys := map[unit.Validator]ed25519.PrivateKey{}
	for _, liar := range w.liars() {
		keys[liar.id] = liar.key
	}
	p.forger = forge.NewForger(w.genesis, keys)
	for _, m := range w.honest() {
		p.meet(m)
	}
	return p
}

// meet gives the liars one more validator to lie to.
func (p *plot) meet(m *machine) {
	p.stories[m] = &story{batches: map[unit.Hash]*lane.Batch{}, tips: map[unit.Validator]block.Tip{}}
}

// beginAct ends the act before, with whatever it had yet to send.
func (p *plot) beginAct() {
	a := &act{backsAll: dice.Chance(0.15), keepsStories: dice.Chance(0.6), mutes: dice.Chance(0.08)}
	honest := dice.Shuffled(p.honest())
	split := dice.Between(1, len(honest)-1)
	a.sides = [2][]*machine{honest[:split], honest[split:]}
	p.act = a
	p.note("a new act; backs all: %v, keeps stories: %v, mutes: %v", a.backsAll, a.keepsStories, a.mutes)
	if dice.Chance(0.2) {
		a.censors = &censorship{lanes: dice.OneOf(honest, honest, a.sides[0]), stall: dice.OneOf(0, dice.Between(0, 2*time.Second))}
		p.note("  tactic: censor the lanes of %v, after %v", a.censors.lanes, a.censors.stall)
	}
	for range dice.Between(1, 8) {
		when := dice.OneOf(onSending, onSending, onSending, onHearing, onTimer, onTimer)
		p.adopt(a, drawKind(p.subject), when, dice.Chance(0.3))
	}
	// A liar can do most in its own turn to propose, and has few of those. So each is often put to a new use.
	if dice.Chance(0.5) {
		p.adopt(a, dice.OneOf(forge.Block, forge.Block, forge.Request), onSending, true)
	} else if dice.Chance(0.6) {
		probe := p.drawProbe(a, dice.OneOf(forge.Block, forge.Block, drawKind(p.subject)))
		p.note("  tactic: %v", probe)
		a.tactics = append(a.tactics, probe)
	}
}

// adopt adds a tactic to an act. A restless one is drawn afresh about once a second, but for its kind, its trigger
// and what is left of its allowance.
func (p *plot) adopt(a *act, kind *forge.Kind, when trigger, restless bool) {
	t := p.drawTactic(a, kind, when)
	p.note("  tactic: %v", t)
	a.tactics = append(a.tactics, t)
	if when == onTimer {
		go p.lieUnprompted(a, t)
	}
	if !restless {
		return
	}
	go func() {
		for time.Sleep(time.Second); p.act == a; time.Sleep(time.Second) {
			next := p.drawTactic(a, kind, when)
			next.messages = t.messages
			next.bytes = t.bytes
			next.copies = min(next.copies, max(1, t.messages/100))
			*t = *next
			p.note("  changed to: %v", t)
		}
	}()
}

func (p *plot) remember(m forge.Message) {
	kept := p.memory[m.Kind.Form]
	if !slices.ContainsFunc(kept, func(k forge.Message) bool { return slices.Equal(k.Data, m.Data) }) {
		p.memory[m.Kind.Form] = append(kept[max(0, len(kept)-remembered+1):], m)
	}
}

// recall returns one of the last few messages of a form, or nil if the liars have seen none.
func (p *plot) recall(form reflect.Type, few int) *forge.Message {
	kept := p.memory[form]
	if len(kept) == 0 {
		return nil
	}
	return new(dice.OneOf(kept[max(0, len(kept)-few):]...))
}

// tacticsFor lists the tactics that are set off by such a message.
func (a *act) tacticsFor(when trigger, kind *forge.Kind, liar *machine) (tactics []*tactic) {
	for _, t := range a.tactics {
		if t.trigger == when && t.kind.Form == kind.Form && slices.Contains(t.liars, liar) {
			tactics = append(tactics, t)
		}
	}
	return tactics
}

// sending decides what becomes of a message that the honest validator inside a liar has sent.
// blocks is nil on a link that carries no blocks.
func (p *plot) sending(liar, to *machine, m forge.Message, blocks *forge.Assembler) {
	a := p.act
	if a != nil && (a.mutes || a.muted == liar) || p.row != nil && p.row.withholds(liar, to, m) {
		return
	}
	if blocks != nil {
		whole, piece := blocks.Add(m)
		waitsForWhole := piece && a != nil && len(a.tacticsFor(onSending, forge.Block, liar)) > 0
		switch {
		case waitsForWhole && whole == nil:
			return
		case waitsForWhole:
			m = *whole
		case whole != nil:
			p.remember(*whole)
		}
	}
	if a == nil || to.liar {
		p.remember(m)
		deliver(liar, to, m)
		return
	}
	withheld := false
	for _, t := range a.tacticsFor(onSending, m.Kind, liar) {
		if p.lie(a, t, liar, to, &m) && t.withholds {
			withheld = true
		}
	}
	p.remember(m)
	if !withheld {
		deliver(liar, to, p.inKeeping(a, liar, to, m))
	}
}

// hearing lets the liars react to a message from an honest validator.
func (p *plot) hearing(liar, from *machine, m forge.Message, blocks *forge.Assembler) {
	if blocks != nil {
		if whole, _ := blocks.Add(m); whole != nil {
			defer p.hearing(liar, from, *whole, nil)
		}
	}
	p.remember(m)
	a := p.act
	if a == nil {
		return
	}
	if m.Kind == forge.Pull && a.keepsStories {
		go p.answerPull(a, liar, from, m.Wants())
	}
	if m.Kind == forge.Propose && a.backsAll {
		for _, to := range p.honest() {
			go p.back([]*machine{liar}, to, m)
		}
	}
	for _, t := range a.tacticsFor(onHearing, m.Kind, liar) {
		for _, victim := range t.victims {
			p.lie(a, t, liar, victim, &m)
		}
	}
}

func (p *plot) lieUnprompted(a *act, t *tactic) {
	for ; p.act == a; time.Sleep(dice.Between(t.every/2, t.every*3/2)) {
		clear(t.told)
		for _, liar := range t.liars {
			latest := p.recall(t.kind.Form, 1)
			for _, victim := range t.victims {
				p.lie(a, t, liar, victim, latest)
			}
		}
	}
}

func deliver(from, to *machine, m forge.Message) {
	for _, packet := range m.Packets() {
		from.transmit(to, packet)
	}
}

// back sends both votes of each voter for the block that m proposes, if it proposes one.
func (p *plot) back(voters []*machine, to *machine, m forge.Message) {
	proposal := m.Proposal()
	if proposal == nil {
		return
	}
	for _, voter := range voters {
		for _, step := range []cmtproto.SignedMsgType{cmtproto.PrevoteType, cmtproto.PrecommitType} {
			if vote := p.forger.VoteFor(proposal, step, voter.id); vote != nil {
				deliver(voter, to, *vote)
			}
		}
	}
}

// add notes a batch that was made up for the victim, whether or not it has been sent yet.
func (s *story) add(m forge.Message, liar *machine) {
	b, err := lane.Parse(m.Data)
	if err != nil || b.Origin != liar.id {
		return
	}
	s.batches[b.Hash] = b
	if s.tips[b.Origin].Before(b.Tip()) {
		s.tips[b.Origin] = b.Tip()
	}
}

// inKeeping makes a message that speaks of lanes agree with the story that its receiver has been told.
func (p *plot) inKeeping(a *act, liar, to *machine, m forge.Message) forge.Message {
	tips := p.stories[to].tips
	if !a.keepsStories || len(tips) == 0 || !m.Kind.SpeaksOfLanes() {
		return m
	}
	draft := p.forger.Open(&m, m.Kind, liar.id, false)
	draft.NameBatches(tips)
	return *draft.Seal(forge.Throughout)
}

// answerPull serves a victim the made-up batches that it asks for by hash.
func (p *plot) answerPull(a *act, liar, victim *machine, wants []lane.Want) {
	const mostServed, gap = 1024, 500 * time.Microsecond
	batches, served := p.stories[victim].batches, 0
	for _, want := range wants {
		b := batches[want.To.Hash]
		for ; b != nil && want.From.Before(b.Tip()) && served < mostServed && p.act == a; b = batches[b.Previous] {
			deliver(liar, victim, forge.Message{Kind: forge.Relay, Data: b.Raw})
			served++
			time.Sleep(gap)
		}
	}
}
