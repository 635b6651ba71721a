package main

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/halyard-exchange/halyard/lab/sim/adversary/forge"
	"github.com/halyard-exchange/halyard/lab/sim/dice"
)

// A tactic is one way of lying about one kind of message. It is drawn at random from general operators, and
// then pursued hard for a whole act. No tactic is written with any particular defect in mind.
type tactic struct {
	operator operator
	kind     *forge.Kind

	// Who lies to whom, and when.
	liars   []*machine
	victims []*machine
	camp    map[*machine]int // victims in one camp are told the same thing
	trigger trigger
	rate    float64       // the share of occasions that are taken
	lot     byte          // which occasions those are
	every   time.Duration // between occasions, if the trigger is a timer

	// What is made of the message.
	withholds  bool // the original is kept from the victims
	stale      bool // an earlier message stands in for it
	keepAuthor bool
	move       *move
	fills      bool
	mutations  int
	reencodes  bool
	misroutes  bool
	depth      forge.Depth
	choice     forge.Choice
	wanders    bool // the choice and the move are made afresh at each occasion
	careful    bool // only what passes the checks that need no state is sent

	// How it is sent.
	copies int
	series bool // each copy follows from the one before; otherwise each is mutated afresh
	order  order
	delay  time.Duration
	gap    time.Duration // between copies
	backed bool          // all the liars vote for any block in it

	// What is left of its allowance, which keeps a seed to seconds of processor time.
	messages, bytes int
	told            map[occasion][]forge.Message
}

type operator string

const (
	drop     operator = "drop"
	delay    operator = "delay"
	replay   operator = "replay"
	reencode operator = "re-encode"
	mutate   operator = "mutate"
	misplace operator = "misplace"
	misroute operator = "misroute"
	flood    operator = "flood"
	chain    operator = "chain"
)

// operators lists each as often as it is to be drawn.
var operators = []operator{
	drop, drop, delay, delay, replay, replay, reencode, reencode, mutate, mutate, mutate, mutate, mutate,
	misplace, misplace, misplace, misroute, flood, flood, flood, chain, chain,
}

type trigger string

const (
	onSending trigger = "as it sends one"
	onHearing trigger = "as it hears one"
	onTimer   trigger = "unprompted"
)

// A move makes a message about another height or round than the one it was made for.
type move struct {
	forge.Position      // added to the message's own
	ownTurn        bool // and then on to the next round that is the liar's to propose
}

func drawMove() *move {
	by := forge.Position{
		Height: dice.OneOf[int64](-2, -1, 0, 0, 1, 1, 2, 3, 4, 30),
		Round:  dice.OneOf[int64](-1, 0, 0, 0, 0, 0, 1, 2, 30),
	}
	return &move{by, dice.Chance(0.7)}
}

type order string

const (
	inOrder   order = "in order"
	reversed  order = "reversed"
	anyOrder  order = "shuffled"
	firstLast order = "with the first one last"
)

func (p *plot) drawTactic(a *act, kind *forge.Kind, when trigger) *tactic {
	t := &tactic{
		operator: dice.OneOf(operators...), kind: kind, trigger: when,
		rate: dice.OneOf(1, 1, 1, 0.5, 0.2), every: dice.OneOf[time.Duration](50, 200, 1000) * time.Millisecond,
		lot: byte(rand.Int()), withholds: dice.Chance(0.7), keepAuthor: dice.Chance(0.1),
		depth:  dice.OneOf(forge.Throughout, forge.Header, rand.N(forge.Throughout+1)),
		choice: forge.Choice(rand.Uint64()), wanders: dice.Chance(0.4), careful: dice.Chance(0.8),
		copies: 1, order: inOrder, backed: dice.Chance(0.6),
		messages: 2000, bytes: 24 << 20, told: map[occasion][]forge.Message{},
	}
	for t.operator == drop && when != onSending {
		t.operator = dice.OneOf(operators...)
	}
	t.drawCast(p, a)
	t.addOperator(t.operator)
	if t.copies > 0 && dice.Chance(0.3) {
		t.addOperator(dice.OneOf(delay, replay, reencode, mutate, misplace))
	}
	// What the liars have heard is about the past by the time that they repeat it, unless they move it.
	if t.trigger != onSending && dice.Chance(0.5) {
		t.addOperator(misplace)
	}
	return t
}

// drawProbe makes a tactic that tries as many different mutations as it can. Each victim gets its own, and the
// victims are so few that the chain goes on at its usual pace and brings the next occasion soon.
func (p *plot) drawProbe(a *act, kind *forge.Kind) *tactic {
	usual := p.drawTactic(a, kind, onSending)
	t := &tactic{
		operator: mutate, kind: kind, trigger: onSending, rate: 1,
		liars: p.liars(), victims: dice.Shuffled(p.honest())[:dice.Between(1, p.few())], camp: map[*machine]int{},
		withholds: true, mutations: 1, depth: usual.depth, wanders: true, careful: true, copies: 1, order: inOrder,
		messages: usual.messages, bytes: usual.bytes, told: usual.told,
	}
	for i, victim := range t.victims {
		t.camp[victim] = i
	}
	return t
}

// few is how many validators of equal power the others can decide a block without.
func (w *world) few() int { return (len(w.machines) - 1) / 3 }

func drawKind(subject []*forge.Kind) *forge.Kind {
	if dice.Chance(0.2) {
		subject = forge.Kinds
	}
	total := 0
	for _, kind := range subject {
		total += kind.Weight
	}
	lot := rand.IntN(total)
	for _, kind := range subject {
		lot -= kind.Weight
		if lot < 0 {
			return kind
		}
	}
	panic("unreachable")
}

// drawCast chooses the liars who use the tactic, their victims, and which victims hear the same story.
func (t *tactic) drawCast(p *plot, a *act) {
	t.liars = p.liars()
	if dice.Chance(0.2) {
		t.liars = []*machine{dice.OneOf(t.liars...)}
	}
	everyone := dice.Shuffled(p.honest())
	few := everyone[:p.few()]
	t.victims = dice.OneOf(everyone, everyone, everyone, a.sides[0], a.sides[1], few, few, few[:1])
	camps := dice.OneOf(1, 1, 2, len(t.victims), len(t.victims))
	t.camp = map[*machine]int{}
	for i, victim := range t.victims {
		t.camp[victim] = i % camps
	}
}

func (t *tactic) addOperator(o operator) {
	switch o {
	case drop:
		t.withholds = true
		t.copies = 0
	case delay:
		t.delay = dice.Between(0, dice.OneOf(300*time.Millisecond, 3*time.Second, 6*time.Second))
	case replay:
		t.stale = true
	case reencode:
		t.reencodes = true
	case mutate:
		t.mutations += dice.OneOf(1, 1, 1, 2, 3)
		t.fills = t.fills || dice.Chance(0.1)
	case misplace:
		t.move = drawMove()
	case misroute:
		t.misroutes = true
	case flood, chain:
		t.series = o == chain
		t.mutations = 1
		t.fills = dice.Chance(0.5)
		t.copies = dice.OneOf(1<<dice.Between(2, 12), 1<<12)
		t.messages = dice.OneOf(16_000, 100_000, 100_000)
		t.order = dice.OneOf(inOrder, inOrder, reversed, anyOrder, firstLast)
		t.gap = dice.OneOf(0, 100*time.Microsecond, time.Millisecond)
	}
}

// alters reports whether the tactic changes a message, or only when and to whom it is sent.
func (t *tactic) alters() bool { return t.mutations > 0 || t.reencodes || t.fills }

func (t *tactic) String() string {
	gist := fmt.Sprintf("%s %v, %s, by %v to %v, rate %v", t.operator, t.kind, t.trigger, t.liars, t.camp, t.rate)
	words := []string{gist}
	add := func(applies bool, word string) {
		if applies {
			words = append(words, word)
		}
	}
	add(t.withholds && t.trigger == onSending, "in place of the original")
	if t.copies == 0 {
		return gist
	}
	add(t.stale, "stale")
	add(t.keepAuthor, "in its author's name")
	add(t.move != nil, fmt.Sprintf("moved by %+v", t.move))
	add(t.fills, "filled")
	add(t.mutations > 0, fmt.Sprint(t.mutations, " mutations"))
	add(t.reencodes, "re-encoded")
	add(t.wanders, "wandering")
	add(true, t.depth.String())
	add(t.copies > 1, fmt.Sprint(t.copies, " copies ", t.order, ", ", t.gap, " apart"))
	add(t.delay > 0, fmt.Sprint("after ", t.delay))
	add(t.backed, "backed")
	return strings.Join(words, ", ")
}
