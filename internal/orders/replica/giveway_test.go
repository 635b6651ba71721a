package replica

import (
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/watch"
)

func TestACheckpointPausesForAMatchButTakesAtMostTwiceAsLong(t *testing.T) {
	for match, want := range map[time.Duration]time.Duration{200 * time.Millisecond: 1200 * time.Millisecond, time.Hour: 2 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			r := &Replica{isMatching: watch.New(false)}
			w, began := r.yielding(io.Discard), time.Now()
			for step := range 100 {
				time.Sleep(10 * time.Millisecond)
				if step == 50 {
					r.isMatching.Store(true)
					defer time.AfterFunc(match, func() { r.isMatching.Store(false) }).Stop()
				}
				if n, err := w.Write([]byte{1}); n != 1 || err != nil {
					t.Fatal(n, err)
				}
			}
			if took := time.Since(began); took != want {
				t.Errorf("beside a match of %v, a second of writing took %v", match, took)
			}
		})
	}
}
