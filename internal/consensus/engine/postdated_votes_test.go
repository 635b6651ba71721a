package engine

import (
	"sync/atomic"
	"testing"
	"time"
)

// A genesis that is dated ahead has the same effect as clocks that once were: every vote inherits the date.
func TestAValidatorStaysCurrentThoughTheVotesInheritAFutureDate(t *testing.T) {
	w := newNetwork(t, 4)
	ahead := time.Now().Add(time.Hour)
	for i := range w.configs {
		w.configs[i].GenesisTime = ahead
	}
	// The peers' answers soon make it current again, so the test looks just after each block has been applied.
	var engine atomic.Pointer[Engine]
	var stayedCurrent atomic.Bool
	var since time.Time // of the first block in a row after which it was current
	w.apps[0].onCommit = func() {
		switch e := engine.Load(); {
		case e == nil || e.Syncing():
			since = time.Time{}
		case since.IsZero():
			since = time.Now()
		case time.Since(since) > 5*time.Second:
			stayedCurrent.Store(true)
		}
	}
	w.start(w.all()...)
	engine.Store(w.engines[0])
	await(t, "it to stay current from block to block", stayedCurrent.Load)
}
