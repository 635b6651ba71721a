package main

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/halyard-exchange/halyard/lab/sim/checker"
	"github.com/halyard-exchange/halyard/lab/sim/dice"
)

// A fault is done to some machines and later undone. Faults overlap. In most
// seeds they may strike more than f: that may halt the chain, but must break nothing.
type fault struct {
	name     string
	do, undo func(*machine)
}

func cure(m *machine) { m.ailing = ailments{} }

func (w *world) faults() []fault {
	slowed := func(which ...int) func(*machine) {
		return func(m *machine) {
			for _, i := range which {
				m.ailing.delay[i] = dice.Between(100*time.Millisecond, 4*time.Second)
			}
		}
	}
	return []fault{
		{"late orders", slowed(orders), cure},
		{"late messages", slowed(control, orders, annex), cure},
		{"no orders", func(m *machine) { m.ailing.loss[orders] = 1 }, cure},
		{"loss", func(m *machine) {
			m.ailing.loss = [meshes]float64{rand.Float64() / 2, rand.Float64(), rand.Float64() / 2}
		}, cure},
		{"late blocks", func(m *machine) { m.ailing.lateBlocks = dice.Between(0, 3*time.Second) }, cure},
		{"slow disk", func(m *machine) { m.ailing.slowSync = dice.Between(0, 800*time.Millisecond) }, cure},
		{"partition", func(m *machine) { m.side++ }, func(m *machine) { m.side-- }},
		{"pause", func(m *machine) { m.paused = true }, func(m *machine) { m.paused = false }},
		{"crash", (*machine).crash, (*machine).start},
		{"crash in a write", func(m *machine) { m.doomed = true }, func(m *machine) { m.doomed = false; m.start() }},
		{"lost book", (*machine).loseBook, (*machine).start},
		{"wipe", (*machine).wipe, (*machine).start},
		{"clock skew", func(m *machine) { m.clock.steer(dice.Between(-4*time.Second, 4*time.Second)) }, func(m *machine) { m.clock.steer(ordinarySkew()) }},
	}
}

// storm returns once the last fault has been undone. Each seed has only some
// kinds of fault, so that they meet more often than in a mixture of all.
func (w *world) storm() {
	faults := w.faults()
	always := dice.OneOf(faults...)
	faults = append(slices.DeleteFunc(faults, func(f fault) bool { return f.name != "crash" && dice.Chance(0.5) }), always)
	gap, end := dice.OneOf(time.Second, 3*time.Second, 6*time.Second), dice.Between(8*time.Second, 20*time.Second)
	if w.withinF {
		end += checker.LongestStall
	}
	var raging sync.WaitGroup
	for time.Sleep(dice.Between(0, 3*time.Second)); w.age() < end; time.Sleep(dice.Between(0, 2*gap)) {
		raging.Go(func() { w.inflict(dice.OneOf(faults...)) })
	}
	raging.Wait()
	w.calm = true
	w.note("calm")
}

func (w *world) inflict(f fault) {
	victims, length := w.victims(), dice.Between(0, dice.OneOf(time.Second, 4*time.Second, 12*time.Second))
	if len(victims) == 0 {
		return
	}
	w.note("%s: %v for %v", f.name, victims, length.Round(time.Millisecond))
	w.count("faults: " + f.name)
	if len(victims) == len(w.machines) {
		w.count("faults: " + f.name + ", of all")
	}
	var undone sync.WaitGroup
	defer undone.Wait()
	stagger := dice.OneOf(0, 3*time.Second)
	for _, m := range victims {
		f.do(m)
		undone.Go(func() {
			time.Sleep(length + dice.Between(0, stagger))
			f.undo(m)
			w.change()
		})
	}
	w.change()
}

func (w *world) victims() []*machine {
	if w.withinF {
		return slices.DeleteFunc(slices.Clone(w.faulty), func(*machine) bool { return dice.Chance(0.3) })
	}
	switch rand.IntN(10) {
	case 0:
		return w.machines
	case 1, 2, 3:
		return slices.DeleteFunc(slices.Clone(w.machines), func(*machine) bool { return dice.Chance(0.5) })
	case 4, 5, 6:
		return w.minority()
	}
	return []*machine{dice.OneOf(w.machines...)}
}
