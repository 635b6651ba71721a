package main

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/lab/sim/adversary/forge"
	"github.com/halyard-exchange/halyard/lab/sim/dice"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// An occasion is one message that a tactic may act on, for one camp of victims.
type occasion struct {
	liar    *machine
	message unit.Hash
	camp    int
}

// lie applies a tactic to a message, or to a blank one if that is nil. It reports false if the tactic spares
// this receiver or lets this occasion pass.
func (p *plot) lie(a *act, t *tactic, liar, to *machine, original *forge.Message) bool {
	camp, isVictim := t.camp[to]
	if !isVictim {
		return false
	}
	at := occasion{liar: liar, camp: camp}
	if original != nil {
		at.message = unit.Sum(original.Data)
	}
	// The hash decides, so that an occasion is taken for all victims or for none.
	if float64(at.message[0]^t.lot) >= 256*t.rate {
		return false
	}
	p.count(fmt.Sprint("occasions taken to ", t.operator))
	p.count(fmt.Sprint("lies about ", t.kind))
	if t.copies == 0 || t.messages <= 0 || t.bytes <= 0 {
		return t.copies == 0 || t.copies > 1
	}
	lies, made := t.told[at]
	if !made {
		lies = p.compose(t, liar, original)
		t.told[at] = lies
	}
	for _, m := range lies {
		t.messages--
		t.bytes -= len(m.Data)
		if m.Kind.Form == forge.Push.Form {
			p.stories[to].add(m, liar)
		}
	}
	if len(lies) == 1 && t.delay == 0 {
		p.tell(a, *t, liar, to, lies) // ahead of the original
	} else {
		go p.tell(a, *t, liar, to, lies)
	}
	return true
}

// compose makes what one camp is told on one occasion. A careful tactic whose choice gives only nonsense,
// or changes nothing, makes another choice.
func (p *plot) compose(t *tactic, liar *machine, original *forge.Message) []forge.Message {
	const choices = 16
	if t.wanders {
		t.choice = forge.Choice(rand.Uint64())
		if t.move != nil {
			t.move = drawMove()
		}
	}
	for range choices {
		lies := p.composeCopies(t, liar, original)
		if len(lies) > 0 || !t.careful || !t.alters() {
			return lies
		}
		t.choice = forge.Choice(rand.Uint64())
	}
	return nil
}

// sample is how many of a careful tactic's copies must be plausible and different, for the rest to be trusted.
const sample = 12

func (p *plot) composeCopies(t *tactic, liar *machine, original *forge.Message) (lies []forge.Message) {
	// The allowance is shared, so that the first victim does not use up a flood that is meant for all.
	share := len(t.victims)
	copies, room := min(t.copies, max(1, t.messages/share*2)), t.bytes/share*2
	seen := map[unit.Hash]bool{}
	if t.alters() && original != nil {
		seen[unit.Sum(original.Data)] = true
	}
	var draft *forge.Draft
	for len(lies) < copies && room > 0 {
		if t.series && draft != nil {
			draft.Advance()
		} else {
			draft = p.draft(t, liar, original, len(lies) == 0)
		}
		m := draft.Seal(t.depth)
		if m == nil {
			return lies
		}
		if t.careful && len(lies) < sample {
			hash := unit.Sum(m.Data)
			if seen[hash] || !p.forger.Plausible(*m) {
				return nil
			}
			seen[hash] = true
		}
		lies = append(lies, *m)
		room -= len(m.Data)
	}
	return lies
}

// draft applies the tactic's operators to a message.
func (p *plot) draft(t *tactic, liar *machine, original *forge.Message, noted bool) *forge.Draft {
	draft := p.forger.Open(original, t.kind, liar.id, t.keepAuthor)
	at := draft.Position()
	if t.stale {
		earlier := p.recall(t.kind.Form, dice.OneOf(2, 2, remembered))
		draft = p.forger.Open(earlier, t.kind, liar.id, t.keepAuthor)
		if t.depth > forge.Unsealed {
			draft.MoveTo(at) // passed off as current
		}
	}
	if t.move != nil {
		draft.MoveTo(p.moved(at, t.move, liar))
	}
	if t.fills {
		draft.Fill()
	}
	for i := range t.mutations {
		what := draft.Mutate(t.choice+forge.Choice(i), p.recall(t.kind.Form, remembered))
		if noted && t.kind.Form == forge.Block.Form || noted && t.copies > 1 {
			p.note("  %v mutates a %v of %v: %s", liar, t.kind, at, what)
		}
	}
	if t.reencodes {
		draft.Reencode(t.choice)
	}
	return draft
}

func (p *plot) moved(at forge.Position, by *move, liar *machine) forge.Position {
	at.Height += by.Height
	at.Round += by.Round
	if by.ownTurn && at.Height > 0 && at.Round >= 0 {
		// This goes by the open height's order. For any other height it is a guess.
		for more := range int64(len(p.machines)) {
			if round := at.Round + more; p.turn.Rota != nil && p.turn.Rota.Proposer(int32(round&math.MaxInt32)) == int(liar.id) {
				at.Round = round
				break
			}
		}
	}
	return at
}

// tell sends one victim its lies, for as long as the act lasts.
func (p *plot) tell(a *act, t tactic, liar, to *machine, lies []forge.Message) {
	if t.delay > 0 {
		time.Sleep(t.delay)
	}
	for i, m := range inThatOrder(t.order, lies) {
		if t.order == firstLast && i == len(lies)-1 {
			time.Sleep(dice.Between(0, 5*time.Second))
		}
		for _, packet := range m.Packets() {
			if t.misroutes {
				packet = forge.Misroute(packet)
			}
			if len(lies) > 1 {
				liar.awaitRoom(to, packet.Link)
			}
			if p.act != a {
				return
			}
			liar.transmit(to, packet)
			p.count("false packets sent")
		}
		if t.backed && i < 4 && p.act == a {
			p.back(p.liars(), to, m)
		}
		if t.gap > 0 {
			time.Sleep(t.gap)
		}
	}
}

func inThatOrder(o order, lies []forge.Message) []forge.Message {
	switch {
	case len(lies) < 2:
	case o == anyOrder:
		return dice.Shuffled(lies)
	case o == firstLast:
		return slices.Concat(lies[1:], lies[:1])
	case o == reversed:
		lies = slices.Clone(lies)
		slices.Reverse(lies)
	}
	return lies
}
