package main

import (
	"fmt"
	"time"

	"github.com/halyard-exchange/halyard/lab/sim/checker"
	"github.com/halyard-exchange/halyard/lab/sim/dice"
)

func (m *machine) clockError() int64 { return int64(m.ahead) }

// useClock gives this goroutine another wall clock for a while. Nil is the true one.
func useClock(clockError func() int64) (restore func()) {
	own := swapClock(clockError)
	return func() { swapClock(own) }
}

// runWrongClocks has the wall clocks of some validators step away together, as with one bad source of time, and come
// back. They may be any number short of a quorum. Nobody lies: to the others, a wrong clock is as bad as a liar's date.
// Some restart while their clocks are wrong, and up to f others may be down throughout.
func (w *world) runWrongClocks() {
	w.count("seeds with wrong clocks")
	if dice.Chance(0.3) {
		w.corrupt(false)
	}
	w.begin()
	usual := w.judge.measurePace()
	for _, m := range w.liars() {
		m.crash()
	}
	for range dice.Between(1, 3) {
		var wrong []*machine
		room := dice.Between(1, w.genesis.Validators.Quorum()-1)
		for _, m := range dice.Shuffled(w.honest()) {
			if powerOf(wrong)+m.power <= room {
				wrong = append(wrong, m)
			}
		}
		step := dice.OneOf[time.Duration](1, 1, -1) * dice.Between(time.Second, dice.OneOf(10*time.Second, time.Hour, 365*24*time.Hour))
		w.note("the clocks of %v step by %v", wrong, step)
		for _, m := range wrong {
			m.ahead = step
			if dice.Chance(0.25) {
				w.crash(m, false)
				m.start()
			}
		}
		time.Sleep(dice.Between(100*time.Millisecond, 10*time.Second))
		w.note("every clock is right again")
		for _, m := range wrong {
			m.ahead = 0
		}
		time.Sleep(dice.Between(0, 3*time.Second))
	}
	w.judge.requireRecovery(usual)
	w.judge.compareBooks()
}

// runFastClock has f validators down, and the clock of one more ahead by up to the 15 s that the guarantees allow.
// An index then needs that one's reports, and orders must still fill.
func (w *world) runFastClock() {
	w.corrupt(false)
	w.begin()
	go w.reportOften()
	usual := w.judge.measurePace()
	for _, m := range w.liars() {
		m.crash()
	}
	fast := dice.OneOf(w.honest()...)
	fast.ahead = dice.Between(5500*time.Millisecond, 15*time.Second)
	w.note("the clock of %v is %v ahead", fast, fast.ahead)
	time.Sleep(w.genesis.Rules.ReportLife.Duration() + 2*time.Second)
	if _, fills := w.judge.watch(10 * time.Second); fills == 0 || w.judge.Top().State.Stale(0) {
		w.fail("trading: there is no price, or no fill, while one clock is %v ahead", fast.ahead)
	}
	fast.ahead = 0
	w.judge.requireRecovery(usual)
}

// runDrift has the clocks of half the validators drift ahead together: first by so little that the others still vote for
// their cuts, and then by more. The others' clocks are right, and nobody lies, so orders must still fill.
func (w *world) runDrift() {
	const settlesWithin, watchFor = 10 * time.Second, 15 * time.Second
	w.begin()
	go w.reportOften()
	w.judge.measurePace()
	fast := dice.Shuffled(w.machines)[:len(w.machines)/2]
	for _, ahead := range []time.Duration{4500 * time.Millisecond, 7 * time.Second} {
		w.note("the clocks of %v are %v ahead", fast, ahead)
		for _, m := range fast {
			m.ahead = ahead
		}
		end := time.Now().Add(settlesWithin)
		stall := w.longestStall(func() bool { return time.Now().After(end) })
		if stall > checker.LongestStall {
			w.fail("trading: no cut committed for %v after half the clocks had drifted ahead", checker.LongestStall)
		}
		w.counts[fmt.Sprintf("milliseconds of stall, with half the clocks %v ahead", ahead)] = int(stall.Milliseconds())
	}
	if _, fills := w.judge.watch(watchFor); fills == 0 {
		w.fail("trading: nothing filled for %v after half the clocks had drifted ahead", watchFor)
	}
}
