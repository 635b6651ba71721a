package archive

// This file finds what lies below the items that a cold store has lost.

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/halyard-exchange/halyard/internal/store/coldstore"
)

const (
	// lostRunLife is how long a run is remembered after it last grew. Its files may be put back.
	lostRunLife = 10 * time.Minute
	maxLostRuns = 256
)

// A lostRun is some items of a part, of which the store has lost all that are held.
type lostRun struct {
	part      Part
	low, high uint64
	seenAt    time.Time
}

// lostRuns lets a search go on where one that ran out of time has stopped.
type lostRuns struct {
	mu  sync.Mutex
	all []lostRun
}

// below is the highest number, up to top, that is in no run.
func (l *lostRuns) below(part Part, top uint64) uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.all = slices.DeleteFunc(l.all, func(r lostRun) bool { return time.Since(r.seenAt) > lostRunLife })
	for {
		i := slices.IndexFunc(l.all, func(r lostRun) bool { return r.part == part && r.low <= top && top <= r.high })
		if i < 0 {
			return top
		}
		top = l.all[i].low - 1
	}
}

func (l *lostRuns) note(run lostRun) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.all = append(l.all[max(len(l.all)-maxLostRuns, 0):], run)
}

// LastGiven is LastExported, but passes over the items that the cold store has lost. If that takes too long it returns
// one of those, and the next call goes on from there. What cannot be read is not here.
func (a *Archive) LastGiven(part Part, top uint64, txs TxsSource, patience time.Duration) uint64 {
	held, _ := a.LastExported(part, top)
	if !a.hasStore || a.Usage().Lost == 0 {
		return held
	}
	for first, began := held, time.Now(); held != 0; {
		if _, err := a.Export(part, held, txs); !errors.Is(err, coldstore.ErrLost) {
			break
		}
		if held != first && time.Since(began) >= patience {
			a.lostRuns.note(lostRun{part, held, top, time.Now()})
			break
		}
		held, _ = a.LastExported(part, a.lostRuns.below(part, held-1))
	}
	return held
}

// DoubtsStore is volume.Set.HasDoubts for all of the archive's volumes.
func (a *Archive) DoubtsStore() bool {
	for _, c := range slices.Concat(a.ledgerStore.classes, a.bookStore.classes) {
		if c.volumes.HasDoubts() {
			return true
		}
	}
	return false
}

// SurveyStore is volume.Set.Survey for all of the archive's volumes.
func (a *Archive) SurveyStore(ctx context.Context) error {
	for _, c := range slices.Concat(a.ledgerStore.classes, a.bookStore.classes) {
		if err := c.volumes.Survey(ctx); err != nil {
			return err
		}
	}
	return nil
}
