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
			isMatching := func() bool { return time.Since(began) >= c.from && time.Since(began) < c.from+c.lasts }
			w := &writer{to: io.Discard, pacer: Pacer{isCrowded: isMatching}}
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

func TestTheCoresAreWantedOnlyWhileOthersWouldLeaveNoneIdle(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	var p Pacer
	isEver := func(wanted bool) bool {
		for range 1000 {
			if time.Sleep(time.Millisecond); p.coresAreWanted() == wanted {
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
