package main

import "time"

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
	if chance(0.3) {
		w.corrupt(false)
	}
	w.begin()
	usual := w.judge.measurePace()
	for _, m := range w.liars() {
		m.crash()
	}
	for range between(1, 3) {
		var wrong []*machine
		room := between(1, w.genesis.Validators.Quorum()-1)
		for _, m := range shuffled(w.honest()) {
			if powerOf(wrong)+m.power <= room {
				wrong = append(wrong, m)
			}
		}
		step := oneOf[time.Duration](1, 1, -1) * between(time.Second, oneOf(10*time.Second, time.Hour, 365*24*time.Hour))
		w.note("the clocks of %v step by %v", wrong, step)
		for _, m := range wrong {
			m.ahead = step
			if chance(0.25) {
				w.crash(m, false)
				m.start()
			}
		}
		time.Sleep(between(100*time.Millisecond, 10*time.Second))
		w.note("every clock is right again")
		for _, m := range wrong {
			m.ahead = 0
		}
		time.Sleep(between(0, 3*time.Second))
	}
	w.judge.requireRecovery(usual)
	w.judge.compareBooks()
}
