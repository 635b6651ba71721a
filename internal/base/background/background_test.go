package background

import (
	"io"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// A second of writing meets a match halfway through.
func TestWorkPausesForAMatchButTakesAtMostFourTimesAsLong(t *testing.T) {
	for _, c := range []struct{ from, lasts, want time.Duration }{
		{time.Hour, 0, time.Second},
		{500 * time.Millisecond, 200 * time.Millisecond, 1200 * time.Millisecond},
		{500 * time.Millisecond, time.Hour, 3500 * time.Millisecond},
		{0, time.Hour, 4 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			w := &writer{to: io.Discard, pacer: Pacer{fakeDemand: func() demand {
				if time.Since(began) >= c.from && time.Since(began) < c.from+c.lasts {
					return queueing
				}
				return coreIdle
			}}}
			for range 1000 {
				if n, err := w.Write([]byte{1}); n != 1 || err != nil {
					t.Fatal(n, err)
				}
				time.Sleep(time.Millisecond)
			}
			if took := time.Since(began); took > c.want || took < c.want-10*time.Millisecond {
				t.Errorf("beside a match of %v from %v, a second of writing took %v, not %v", c.lasts, c.from, took, c.want)
			}
		})
	}
}

func TestWorkThatHasBecomeUrgentNoLongerPauses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		isUrgent := false
		w := &writer{to: io.Discard, isUrgent: func() bool { return isUrgent }, pacer: Pacer{fakeDemand: func() demand { return queueing }}}
		paused := func() time.Duration {
			began := time.Now()
			for range 100 {
				_, _ = w.Write([]byte{1})
				time.Sleep(time.Millisecond)
			}
			return time.Since(began) - 100*time.Millisecond
		}
		before := paused()
		isUrgent = true
		if after := paused(); before < 200*time.Millisecond || after != 0 {
			t.Errorf("100 ms of work paused for %v, and for %v once it was urgent", before, after)
		}
	})
}

func TestWorkOnABusyHostKeepsSomeRestForAMatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		now, before := noCoreIdle, Worked()
		p := Pacer{fakeDemand: func() demand { return now }}
		for range 1000 {
			p.Pause()
			time.Sleep(time.Millisecond)
		}
		now = queueing
		began := time.Now()
		if p.Pause(); time.Since(began) < keptRest {
			t.Errorf("it paused for only %v of a match", time.Since(began))
		}
		if worked := Worked() - before; worked != time.Second {
			t.Errorf("a second of work counted as %v", worked)
		}
	})
}

func TestTheCoresAreWantedOnlyWhileOthersWouldLeaveNoneIdle(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	var p Pacer
	isEver := func(wanted bool) bool {
		for range 1000 {
			if time.Sleep(time.Millisecond); (p.demand() != coreIdle) == wanted {
				return true
			}
		}
		return false
	}
	if !isEver(false) {
		t.Error("the cores are wanted in an idle process")
	}

	var stop atomic.Bool
	var spinning sync.WaitGroup
	defer spinning.Wait()
	defer stop.Store(true)
	spinning.Go(func() {
		for !stop.Load() {
			runtime.KeepAlive(&stop)
		}
	})
	if !isEver(true) {
		t.Error("the last idle core is not wanted")
	}
}

type restingFile struct{}

func (restingFile) Write(p []byte) (int, error) {
	time.Sleep(4 * time.Millisecond)
	return len(p), nil
}

func TestWaitingForTheDiskOrForACoreEarnsNoRest(t *testing.T) {
	for name, c := range map[string]struct {
		to          io.Writer
		step, earns time.Duration
	}{
		"the disk": {restingFile{}, time.Millisecond, restPerWork*time.Millisecond + 4*time.Millisecond},
		"a core":   {io.Discard, 50 * time.Millisecond, restPerWork * longestStep},
	} {
		synctest.Test(t, func(t *testing.T) {
			const writes = 100
			w, began := FileWriter(c.to, nil).(*writer), time.Now()
			w.pacer.fakeDemand = func() demand { return queueing }
			for range writes {
				_, _ = w.Write([]byte{1})
				time.Sleep(c.step)
			}
			if took, most := time.Since(began), writes*(c.step+c.earns); took > most {
				t.Errorf("writes that waited for %s took %v, and not %v", name, took, most)
			}
		})
	}
}
